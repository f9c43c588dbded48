//! The readings of one seat in a packed block.

use nordlicht_wire::{State, Values};

use super::Sample;
use crate::Span;
use crate::block::varint::{self, Input};
use crate::block::{Damage, column};

pub const PLACES: usize = Span::WINDOWS as usize * 8;

// A series starts with a byte of these.
/// It lacks some planes. A bitmap follows, or else the last bitmap holds.
const SOME_PLANES: u8 = 1;
const NEW_PLANES: u8 = 2;
const TIMING: u8 = 4;
const STATES: u8 = 8;
const POWER_CHANGES: u8 = 16;
const ONE_FREQUENCY: u8 = 32;
const COARSE: u8 = 64;

/// The step of meters that follow SunSpec.
const COARSE_MHZ: u16 = 10;

/// What the series of one block share.
#[derive(Default)]
pub struct Coder {
    /// The places at which the block has readings, rising.
    places: Vec<u16>,
    /// By place: its position in `places`, and its mean frequency in mHz and in coarse steps.
    planes: Vec<(u16, [u16; 2])>,
    /// Over `places`.
    bitmap: Vec<u8>,
    columns: [Vec<i32>; 2],
}

impl Coder {
    /// Takes each plane's place and mean frequency, in order.
    pub fn start(&mut self, planes: impl IntoIterator<Item = (u16, u16)>) {
        self.places.clear();
        self.planes.resize(PLACES, Default::default());
        for (place, mhz) in planes {
            let means = [mhz, mhz.saturating_add(COARSE_MHZ / 2) / COARSE_MHZ];
            self.planes[usize::from(place)] = (self.places.len() as u16, means);
            self.places.push(place);
        }
        self.bitmap.clear();
        self.bitmap.resize(self.places.len().div_ceil(8), 0);
    }

    /// Makes the next series independent of those before it.
    pub fn forget_planes(&mut self) {
        self.bitmap.fill(0);
    }

    /// `samples` are in the order of their places, and not none.
    pub fn write(&mut self, samples: &[Sample], out: &mut Vec<u8>) {
        let (start, first) = (out.len(), samples[0].values);
        out.push(0);
        let mut form = if samples.len() < self.places.len() { self.write_planes(samples, out) } else { 0 };
        let (mut timing, mut states, mut frequencies) = (0, 0, 0);
        for Sample { values, timing: code, .. } in samples {
            timing |= code;
            states |= values.state.0 ^ first.state.0;
            frequencies |= values.frequency_mhz ^ first.frequency_mhz;
        }
        let [values, changes] = &mut self.columns;
        if timing != 0 {
            form |= TIMING;
            column::write(fill(values, samples, |sample| sample.timing.into()), out);
        }
        out.push(first.state.0);
        if states != 0 {
            form |= STATES;
            let pairs = samples.iter().zip(&samples[1..]);
            changes.clear();
            changes.extend(pairs.map(|(last, next)| i32::from(last.values.state.0 ^ next.values.state.0)));
            column::write(changes, out);
        }

        let power = fill(values, samples, |sample| sample.values.power_w);
        changes.clear();
        changes.extend(power.iter().zip(&power[1..]).map(|(last, next)| next.wrapping_sub(*last)));
        let [(power, power_bytes), (changes, changes_bytes)] =
            [power, changes].map(|it| (it, column::estimate(it)));
        if changes_bytes + 2 < power_bytes {
            form |= POWER_CHANGES;
            varint::put_signed(out, first.power_w.into());
            column::write(changes, out);
        } else {
            column::write(power, out);
        }

        let mean = |sample: &Sample, unit: usize| i32::from(self.planes[usize::from(sample.place)].1[unit]);
        if frequencies == 0 {
            form |= ONE_FREQUENCY;
            out.extend(first.frequency_mhz.to_le_bytes());
        } else if samples.iter().all(|sample| sample.values.frequency_mhz % COARSE_MHZ == 0) {
            form |= COARSE;
            column::write(
                fill(values, samples, |it| i32::from(it.values.frequency_mhz / COARSE_MHZ) - mean(it, 1)),
                out,
            );
        } else {
            column::write(fill(values, samples, |it| i32::from(it.values.frequency_mhz) - mean(it, 0)), out);
        }
        out[start] = form;
    }

    fn write_planes(&mut self, samples: &[Sample], out: &mut Vec<u8>) -> u8 {
        let bitmap = &mut [0; PLACES / 8][..self.bitmap.len()];
        for sample in samples {
            let position = usize::from(self.planes[usize::from(sample.place)].0);
            bitmap[position / 8] |= 1 << (position % 8);
        }
        if *bitmap == *self.bitmap {
            return SOME_PLANES;
        }
        self.bitmap.copy_from_slice(bitmap);
        out.extend_from_slice(bitmap);
        SOME_PLANES | NEW_PLANES
    }

    /// Replaces `samples` with the next series.
    pub fn read(&mut self, input: &mut Input, samples: &mut Vec<Sample>) -> Result<(), Damage> {
        let form = input.byte()?;
        if form & NEW_PLANES != 0 {
            let bitmap = input.take(self.bitmap.len())?;
            self.bitmap.copy_from_slice(bitmap);
        }
        samples.clear();
        samples.extend(self.places.iter().map(|&place| Sample { place, ..Sample::default() }));
        if form & SOME_PLANES != 0 {
            let mut bits = (0..).map(|position| self.bitmap[position / 8] >> (position % 8) & 1);
            samples.retain(|_| bits.next() == Some(1));
        }
        let (count, column) = (samples.len(), &mut self.columns[0]);
        let later = count.checked_sub(1).ok_or(Damage::Malformed)?;
        if form & TIMING != 0 {
            column::read(input, count, column)?;
            samples.iter_mut().zip(&*column).for_each(|(sample, &timing)| sample.timing = timing as u16);
        }
        let mut state = input.byte()?;
        samples
            .iter_mut()
            .for_each(|sample| sample.values = Values { state: State(state), ..Values::default() });
        if form & STATES != 0 {
            column::read(input, later, column)?;
            for (sample, &change) in samples[1..].iter_mut().zip(&*column) {
                state ^= change as u8;
                sample.values.state = State(state);
            }
        }

        if form & POWER_CHANGES != 0 {
            let mut power_w = input.signed()? as i32;
            samples[0].values.power_w = power_w;
            column::read(input, later, column)?;
            for (sample, &change) in samples[1..].iter_mut().zip(&*column) {
                power_w = power_w.wrapping_add(change);
                sample.values.power_w = power_w;
            }
        } else {
            column::read(input, count, column)?;
            samples.iter_mut().zip(&*column).for_each(|(sample, &power_w)| sample.values.power_w = power_w);
        }

        if form & ONE_FREQUENCY != 0 {
            let mhz = u16::from_le_bytes(input.array()?);
            samples.iter_mut().for_each(|sample| sample.values.frequency_mhz = mhz);
        } else {
            let (unit, step) = if form & COARSE != 0 { (1, COARSE_MHZ) } else { (0, 1) };
            column::read(input, count, column)?;
            for (sample, &above) in samples.iter_mut().zip(&*column) {
                let mean = self.planes[usize::from(sample.place)].1[unit];
                sample.values.frequency_mhz = mean.wrapping_add(above as u16).wrapping_mul(step);
            }
        }
        Ok(())
    }
}

#[inline]
fn fill<'a>(column: &'a mut Vec<i32>, samples: &[Sample], value: impl Fn(&Sample) -> i32) -> &'a [i32] {
    column.clear();
    column.extend(samples.iter().map(value));
    column
}
