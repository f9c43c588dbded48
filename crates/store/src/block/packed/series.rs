//! The readings of one seat in a packed block.

use nordlicht_wire::{State, Values};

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

/// One seat's readings, oldest first. Each column has `len` of them.
pub struct Series {
    pub len: usize,
    /// Among the block's planes.
    pub positions: [u16; PLACES],
    /// Otherwise all `timings` are taken for 0.
    pub is_timed: bool,
    /// As in the timing column.
    pub timings: [u16; PLACES],
    pub states: [u8; PLACES],
    pub power_w: [i32; PLACES],
    pub mhz: [u16; PLACES],
    /// It has every plane.
    is_whole: bool,
}

impl Default for Series {
    fn default() -> Self {
        let (positions, timings, states, power_w, mhz) = ([0; _], [0; _], [0; _], [0; _], [0; _]);
        Self { len: 0, positions, is_timed: false, timings, states, power_w, mhz, is_whole: true }
    }
}

impl Series {
    #[inline(always)]
    pub fn choose_all(&mut self, planes: usize) {
        if !self.is_whole || self.len != planes {
            self.positions[..planes]
                .iter_mut()
                .zip(0..PLACES as u16)
                .for_each(|(it, position)| *it = position);
            (self.len, self.is_whole) = (planes, true);
        }
    }

    /// Takes for each of the block's planes whether the seat has a reading in it.
    #[inline(always)]
    pub fn choose(&mut self, planes: impl Iterator<Item = bool>) {
        self.is_whole = false;
        self.len = planes.enumerate().fold(0, |len, (position, has)| {
            self.positions[len] = position as u16;
            len + usize::from(has)
        });
    }

    /// Each reading's place, timing and values.
    #[inline(always)]
    pub fn readings(&self, coder: &Coder) -> impl Iterator<Item = (u16, u16, Values)> {
        let timed = if self.is_timed { u16::MAX } else { 0 };
        (0..self.len.min(PLACES)).map(move |at| {
            let values = Values::new(self.power_w[at], self.mhz[at], State(self.states[at]));
            (coder.places[usize::from(self.positions[at])], self.timings[at] & timed, values)
        })
    }
}

/// What the series of one block share.
#[derive(Default)]
pub struct Coder {
    /// The places at which the block has readings, rising.
    places: Vec<u16>,
    /// The mean frequency at each, in mHz and in coarse steps.
    means: [Vec<u16>; 2],
    /// Some of those, for a series that lacks planes.
    chosen_means: Vec<u16>,
    /// Over `places`.
    bitmap: Vec<u8>,
    column: Vec<i32>,
}

impl Coder {
    /// Takes each plane's place and mean frequency, in order.
    pub fn start(&mut self, planes: &[(u16, u16)]) {
        (self.places, self.means[0]) = planes.iter().copied().unzip();
        self.means[1] =
            self.means[0].iter().map(|mhz| mhz.saturating_add(COARSE_MHZ / 2) / COARSE_MHZ).collect();
        self.bitmap.clear();
        self.bitmap.resize(self.places.len().div_ceil(8), 0);
    }

    /// Makes the next series independent of those before it.
    pub fn forget_planes(&mut self) {
        self.bitmap.fill(0);
    }

    /// The series is not empty.
    #[inline(always)]
    pub fn write(&mut self, series: &Series, out: &mut Vec<u8>) {
        let (start, len) = (out.len(), series.len);
        let (states, power_w, mhz) = (&series.states[..len], &series.power_w[..len], &series.mhz[..len]);
        out.push(0);
        let mut form =
            if len < self.places.len() { self.write_planes(&series.positions[..len], out) } else { 0 };
        let Self { column: values, means, chosen_means, .. } = self;
        if series.is_timed {
            form |= TIMING;
            column::write(fill(values, series.timings[..len].iter().map(|it| i32::from(*it))), out);
        }
        out.push(states[0]);
        if states.iter().fold(0, |others, state| others | (state ^ states[0])) != 0 {
            form |= STATES;
            column::write(fill(values, states.iter().zip(&states[1..]).map(|(a, b)| i32::from(a ^ b))), out);
        }

        let changes =
            fill(values, power_w.iter().zip(&power_w[1..]).map(|(last, next)| next.wrapping_sub(*last)));
        if column::estimate(changes) + 2 < column::estimate(power_w) {
            form |= POWER_CHANGES;
            varint::put_signed(out, power_w[0].into());
            column::write(changes, out);
        } else {
            column::write(power_w, out);
        }

        if mhz.iter().all(|it| *it == mhz[0]) {
            form |= ONE_FREQUENCY;
            out.extend(mhz[0].to_le_bytes());
        } else if mhz.iter().fold(0, |rests, it| rests | (it % COARSE_MHZ)) == 0 {
            form |= COARSE;
            let pairs = mhz.iter().zip(of_series(&means[1], series, chosen_means));
            column::write(
                fill(values, pairs.map(|(it, mean)| i32::from(it / COARSE_MHZ) - i32::from(*mean))),
                out,
            );
        } else {
            let pairs = mhz.iter().zip(of_series(&means[0], series, chosen_means));
            column::write(fill(values, pairs.map(|(it, mean)| i32::from(*it) - i32::from(*mean))), out);
        }
        out[start] = form;
    }

    fn write_planes(&mut self, positions: &[u16], out: &mut Vec<u8>) -> u8 {
        let bitmap = &mut [0; PLACES / 8][..self.bitmap.len()];
        positions.iter().for_each(|position| bitmap[usize::from(position / 8)] |= 1 << (position % 8));
        if *bitmap == *self.bitmap {
            return SOME_PLANES;
        }
        self.bitmap.copy_from_slice(bitmap);
        out.extend_from_slice(bitmap);
        SOME_PLANES | NEW_PLANES
    }

    /// Replaces `series` with the next.
    #[inline(always)]
    pub fn read(&mut self, input: &mut Input, series: &mut Series) -> Result<(), Damage> {
        let (form, Self { places, means, chosen_means, bitmap, column }) = (input.byte()?, self);
        if form & NEW_PLANES != 0 {
            let new = input.take(bitmap.len())?;
            bitmap.copy_from_slice(new);
        }
        match form & SOME_PLANES {
            0 => series.choose_all(places.len()),
            _ => series
                .choose((0..places.len()).map(|position| bitmap[position / 8] >> (position % 8) & 1 == 1)),
        }
        let (len, later) = (series.len, series.len.checked_sub(1).ok_or(Damage::Malformed)?);
        series.is_timed = form & TIMING != 0;
        if series.is_timed {
            column::read(input, len, column)?;
            series.timings.iter_mut().zip(&*column).for_each(|(it, &timing)| *it = timing as u16);
        }
        let mut state = input.byte()?;
        series.states[..len].fill(state);
        if form & STATES != 0 {
            column::read(input, later, column)?;
            for (it, &change) in series.states[1..].iter_mut().zip(&*column) {
                state ^= change as u8;
                *it = state;
            }
        }

        if form & POWER_CHANGES != 0 {
            let mut power_w = input.signed()? as i32;
            series.power_w[0] = power_w;
            column::read(input, later, column)?;
            for (it, &change) in series.power_w[1..].iter_mut().zip(&*column) {
                power_w = power_w.wrapping_add(change);
                *it = power_w;
            }
        } else {
            column::read(input, len, column)?;
            series.power_w[..len].copy_from_slice(column);
        }

        if form & ONE_FREQUENCY != 0 {
            series.mhz[..len].fill(u16::from_le_bytes(input.array()?));
        } else {
            let (unit, step) = if form & COARSE != 0 { (1, COARSE_MHZ) } else { (0, 1) };
            column::read(input, len, column)?;
            let pairs = column.iter().zip(of_series(&means[unit], series, chosen_means));
            for (it, (&above, mean)) in series.mhz.iter_mut().zip(pairs) {
                *it = mean.wrapping_add(above as u16).wrapping_mul(step);
            }
        }
        Ok(())
    }
}

/// Of the `means` of all planes, those at which the series has readings.
#[inline(always)]
fn of_series<'a>(means: &'a [u16], series: &Series, chosen: &'a mut Vec<u16>) -> &'a [u16] {
    if series.len == means.len() {
        return means;
    }
    chosen.clear();
    chosen.extend(series.positions[..series.len].iter().map(|position| means[usize::from(*position)]));
    chosen
}

#[inline(always)]
fn fill(column: &mut Vec<i32>, values: impl Iterator<Item = i32>) -> &[i32] {
    column.clear();
    column.extend(values);
    column
}
