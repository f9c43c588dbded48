//! The readings of one seat in a packed block.

use nordlicht_wire::{SeatId, State, Values};

use crate::Span;
use crate::block::fingerprint::{self, Hasher};
use crate::block::group::{GROUP, Group, Lanes};
use crate::block::varint::{self, Input};
use crate::block::{Damage, column};

pub const PLACES: usize = Span::WINDOWS as usize * 8;
/// Whole groups for so many values, and room to look one value further.
const GROUPS: usize = PLACES.div_ceil(GROUP) + 1;

pub type Column = [Group; GROUPS];

/// A *tone* is a reading's mHz above the 8 bits of its state.
pub const MHZ: u32 = 8;
const STATE: i32 = 0xFF;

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
const COARSE_MHZ: u32 = 10;

/// When one seat has readings, oldest first. Each column has `len` of them.
pub struct Series {
    pub len: usize,
    /// Among the block's planes.
    pub positions: [u16; PLACES],
    /// Otherwise all its timings are taken for 0.
    pub is_timed: bool,
    /// It has every plane.
    is_whole: bool,
}

impl Default for Series {
    fn default() -> Self {
        Self { len: 0, positions: [0; _], is_timed: false, is_whole: true }
    }
}

/// The watts, the tones and the timings of a [`Series`]. Timings are as in the timing column.
#[repr(align(64))]
pub struct Content(pub [Column; 3]);

impl Default for Content {
    fn default() -> Self {
        Self([[[0; _]; _]; _])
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

    /// Each reading's place and timing.
    #[inline(always)]
    pub fn times(&self, coder: &Coder, timings: &[i32]) -> impl Iterator<Item = (u16, u16)> {
        let timed = if self.is_timed { u16::MAX } else { 0 };
        let pairs = self.positions[..self.len].iter().zip(timings);
        let place = |position: u16| coder.places.as_flattened()[usize::from(position)] as u16;
        pairs.map(move |(&position, &timing)| (place(position), timing as u16 & timed))
    }
}

impl Content {
    #[inline(always)]
    pub fn columns(&self) -> [&[i32]; 3] {
        std::array::from_fn(|column| self.0[column].as_flattened())
    }

    #[inline(always)]
    pub fn values(&self) -> impl Iterator<Item = Values> {
        let pairs = self.0[0].as_flattened().iter().zip(self.0[1].as_flattened());
        pairs.map(|(&power_w, &tone)| values(power_w, tone))
    }
}

#[inline(always)]
fn values(power_w: i32, tone: i32) -> Values {
    Values::new(power_w, (tone >> MHZ) as u16, State(tone as u8))
}

/// What the series of one block share.
#[repr(C, align(64))]
pub struct Coder {
    /// The mean frequency of each plane, in mHz and in coarse steps.
    means: [Column; 2],
    /// Some of those, for a series that lacks planes.
    chosen_means: Column,
    column: Column,
    /// Of each plane, rising.
    places: Column,
    planes: usize,
    /// Over the planes.
    bitmap: Vec<u8>,
}

impl Default for Coder {
    fn default() -> Self {
        let column = [[0; _]; _];
        Self {
            means: [column; 2],
            chosen_means: column,
            column,
            places: column,
            planes: 0,
            bitmap: Vec::new(),
        }
    }
}

impl Coder {
    /// Takes each plane's place and mean frequency, in order.
    pub fn start(&mut self, planes: &[(u16, u16)]) {
        for (position, &(place, mhz)) in planes.iter().enumerate() {
            self.places.as_flattened_mut()[position] = place.into();
            self.means[0].as_flattened_mut()[position] = mhz.into();
            self.means[1].as_flattened_mut()[position] = coarse(mhz.saturating_add(COARSE_MHZ as u16 / 2)).0;
        }
        self.planes = planes.len();
        self.bitmap.clear();
        self.bitmap.resize(planes.len().div_ceil(8), 0);
    }

    /// Makes the next series independent of those before it.
    pub fn forget_planes(&mut self) {
        self.bitmap.fill(0);
    }

    /// The series is not empty. The columns of its [`Content`] go on to the end of a group, and one value beyond.
    #[inline(always)]
    pub fn write(
        &mut self,
        lanes: impl Lanes,
        series: &Series,
        [power_w, tones, timings]: [&[i32]; 3],
        out: &mut Vec<u8>,
    ) {
        let (start, len) = (out.len(), series.len);
        out.push(0);
        let mut form = if len < self.planes { self.write_planes(&series.positions[..len], out) } else { 0 };
        let Self { column, means, chosen_means, planes, .. } = self;
        if series.is_timed {
            form |= TIMING;
            column::write(lanes, timings, len, out);
        }
        let (first, changed) = (tones[0], any(tones, len, |tone| tone ^ tones[0]));
        out.push(first as u8);
        if changed & STATE != 0 {
            form |= STATES;
            let changes = fill(column, len - 1, [tones, &tones[1..]], |last, next| (last ^ next) & STATE);
            column::write(lanes, changes, len - 1, out);
        }

        let changes = fill(column, len - 1, [power_w, &power_w[1..]], |last, next| next.wrapping_sub(last));
        let (mut values, mut count) = (power_w, len);
        if column::estimate(lanes, changes, len - 1) + 2 < column::estimate(lanes, power_w, len) {
            form |= POWER_CHANGES;
            varint::put_signed(out, power_w[0].into());
            (values, count) = (changes, len - 1);
        }
        column::write(lanes, values, count, out);

        let mhz = |tone: i32| (tone >> MHZ) as u16;
        if changed >> MHZ == 0 {
            form |= ONE_FREQUENCY;
            out.extend(mhz(first).to_le_bytes());
        } else {
            // Nearly every fine meter shows in two readings.
            let rest = |tone| coarse(mhz(tone)).1;
            let is_coarse = rest(first) | rest(tones[len - 1]) == 0 && any(tones, len, rest) == 0;
            let pairs = [tones, of_series(&means[usize::from(is_coarse)], *planes, series, chosen_means)];
            let above = match is_coarse {
                true => fill(column, len, pairs, |tone, mean| coarse(mhz(tone)).0 - mean),
                false => fill(column, len, pairs, |tone, mean| i32::from(mhz(tone)) - mean),
            };
            form |= if is_coarse { COARSE } else { 0 };
            column::write(lanes, above, len, out);
        }
        out[start] = form;
    }

    /// Of the series that was last read.
    #[inline(always)]
    pub fn fingerprint(
        &mut self,
        (hasher, seat): (Hasher, SeatId),
        series: &Series,
        content: &Content,
    ) -> u64 {
        let places = of_series(&self.places, self.planes, series, &mut self.column).as_chunks::<GROUP>().0;
        let (timed, mut sum) = (if series.is_timed { u16::MAX } else { 0 }, 0u64);
        for index in 0..series.len.div_ceil(GROUP) {
            let [places, timings, power_w, tones] =
                [places, &content.0[2], &content.0[0], &content.0[1]].map(|it| &it[index]);
            let (mut whens, mut whats) = ([0; GROUP], [0; GROUP]);
            for at in 0..GROUP {
                whens[at] = hasher.when(places[at] as u16, seat, timings[at] as u16 & timed);
                whats[at] = fingerprint::what(values(power_w[at], tones[at]));
            }
            sum = sum.wrapping_add(fingerprint::sum(&whens[..GROUP.min(series.len - index * GROUP)], &whats));
        }
        sum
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

    /// Replaces `series` and its `content` with the next.
    #[inline(always)]
    pub fn read(
        &mut self,
        lanes: impl Lanes,
        input: &mut Input,
        series: &mut Series,
        Content([power_w, tones, timings]): &mut Content,
    ) -> Result<(), Damage> {
        let (form, Self { planes, means, chosen_means, bitmap, column, .. }) = (input.byte()?, self);
        if form & NEW_PLANES != 0 {
            let new = input.take(bitmap.len())?;
            bitmap.copy_from_slice(new);
        }
        match form & SOME_PLANES {
            0 => series.choose_all(*planes),
            _ => series.choose((0..*planes).map(|position| bitmap[position / 8] >> (position % 8) & 1 == 1)),
        }
        let (len, later) = (series.len, series.len.checked_sub(1).ok_or(Damage::Malformed)?);
        series.is_timed = form & TIMING != 0;
        if series.is_timed {
            column::read_groups(lanes, input, len, timings)?;
        }
        let (mut state, tones) = (input.byte()?, &mut tones[..len.div_ceil(GROUP)]);
        tones.fill([state.into(); GROUP]);
        if form & STATES != 0 {
            column::read_groups(lanes, input, later, column)?;
            for (it, &change) in tones.as_flattened_mut()[1..len].iter_mut().zip(column.as_flattened()) {
                state ^= change as u8;
                *it = state.into();
            }
        }

        if form & POWER_CHANGES != 0 {
            let mut sum = input.signed()? as i32;
            power_w[0][0] = sum;
            column::read_groups(lanes, input, later, column)?;
            for (it, &change) in power_w.as_flattened_mut()[1..len].iter_mut().zip(column.as_flattened()) {
                sum = sum.wrapping_add(change);
                *it = sum;
            }
        } else {
            column::read_groups(lanes, input, len, power_w)?;
        }

        if form & ONE_FREQUENCY != 0 {
            let mhz = u16::from_le_bytes(input.array()?);
            tones.as_flattened_mut().iter_mut().for_each(|tone| *tone |= i32::from(mhz) << MHZ);
        } else {
            let (unit, step) = if form & COARSE != 0 { (1, COARSE_MHZ as u16) } else { (0, 1) };
            column::read_groups(lanes, input, len, column)?;
            let means = of_series(&means[unit], *planes, series, chosen_means).as_chunks::<GROUP>().0;
            for ((tones, above), means) in tones.iter_mut().zip(&*column).zip(means) {
                let mhz = |at: usize| (means[at].wrapping_add(above[at]) as u16).wrapping_mul(step);
                (0..GROUP).for_each(|at| tones[at] |= i32::from(mhz(at)) << MHZ);
            }
        }
        Ok(())
    }
}

/// A frequency in coarse steps, and what is left over.
#[inline(always)]
fn coarse(mhz: u16) -> (i32, i32) {
    // Exact for 16 bits, and unlike a division it stays within a lane.
    let steps = (u32::from(mhz) * (1u32 << 19).div_ceil(COARSE_MHZ)) >> 19;
    (steps as i32, (u32::from(mhz) - steps * COARSE_MHZ) as i32)
}

/// Of the `means` or the places of all `planes`, those at which the series has readings.
#[inline(always)]
fn of_series<'a>(means: &'a Column, planes: usize, series: &Series, chosen: &'a mut Column) -> &'a [i32] {
    if series.len == planes {
        return means.as_flattened();
    }
    for (mean, &position) in chosen.as_flattened_mut().iter_mut().zip(&series.positions[..series.len]) {
        *mean = means.as_flattened()[usize::from(position)];
    }
    chosen.as_flattened()
}

/// Makes `len` values from so many pairs. It does whole groups, which need no loop for a remainder.
#[inline(always)]
fn fill<'a>(
    column: &'a mut Column,
    len: usize,
    pairs: [&[i32]; 2],
    make: impl Fn(i32, i32) -> i32,
) -> &'a [i32] {
    for (index, group) in column[..len.div_ceil(GROUP)].iter_mut().enumerate() {
        let [a, b] = [&pairs[0].as_chunks::<GROUP>().0[index], &pairs[1].as_chunks::<GROUP>().0[index]];
        group.iter_mut().zip(a.iter().zip(b)).for_each(|(value, (&a, &b))| *value = make(a, b));
    }
    column.as_flattened()
}

/// The bits that `bits` gives for any of the first `len` values. It does whole groups too.
#[inline(always)]
pub fn any(values: &[i32], len: usize, bits: impl Fn(i32) -> i32) -> i32 {
    let mut all = 0;
    for (index, group) in values.as_chunks::<GROUP>().0[..len.div_ceil(GROUP)].iter().enumerate() {
        let left = (len - index * GROUP) as i32;
        for (at, &value) in (0..GROUP as i32).zip(group) {
            all |= bits(value) & (at - left) >> 31;
        }
    }
    all
}
