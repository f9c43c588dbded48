//! One feeder's span as a table of seats and planes, filled straight from the columns of the log's blocks.

use std::ops::Range;

use nordlicht_core::Totals;
use nordlicht_wire::Seat;

use super::series::{Content, MHZ, PLACES, Series};
use crate::block::group::{GROUP, Group, Lanes, Work, padded, perform};
use crate::block::plane::{SEATS, seats_of};
use crate::block::{Columns, decode};
use crate::{Block, Damage};

/// Keeps its buffers between spans. A *word* is 64 seats, and a *row* is one word of one plane.
#[derive(Default)]
pub struct Table {
    /// Each with its place, in that order. Medians don't add up, so the totals lack them.
    pub planes: Vec<(u16, Totals)>,
    /// The numbers of those that have readings, rising.
    pub words: Vec<u32>,
    pub fingerprint: u64,
    /// By word and then by plane: the seats that have a reading. The others' values are rubbish.
    seats: Vec<u64>,
    power_w: Vec<Group>,
    tones: Vec<Group>,
    timings: Vec<Group>,
    /// By word: the seats with any timing but 0. Without one, its `timings` are rubbish.
    timed: Vec<u64>,
    /// By word, in the block at hand: the seats that it has had, and the last watts and state of each.
    seen: Vec<u64>,
    previous: Vec<[Group; 2]>,
    /// By place: where its plane is.
    positions: Vec<u16>,
    /// The block's own memory of seats, as `crates/store/README.md` has it.
    remembered: Vec<u32>,
    columns: Columns,
}

impl Table {
    /// Makes room for the blocks, without decoding them. False if a seat has two readings in one place, equal or not.
    pub fn lay_out(&mut self, blocks: &[Block]) -> bool {
        let mut parts = Vec::from_iter(blocks.iter().flat_map(Block::planes));
        parts.sort_by_key(|part| part.place());
        self.fingerprint = parts.iter().map(|part| part.fingerprint).fold(0, u64::wrapping_add);
        self.words.clear();
        for part in &parts {
            let mut at = 0;
            for (word, _) in part.words() {
                at = self.find(word, at);
                if self.words.get(at) != Some(&(word as u32)) {
                    self.words.insert(at, word as u32);
                }
            }
        }
        let planes = || parts.chunk_by(|a, b| a.place() == b.place());
        let (count, mut twice) = (planes().count(), 0);
        self.planes.clear();
        self.positions.resize(PLACES, 0);
        self.seats.clear();
        self.seats.resize(self.words.len() * count, 0);
        for (position, parts) in planes().enumerate() {
            let mut totals = Totals::default();
            for part in parts {
                let mut at = 0;
                totals += part.totals;
                for (word, seats) in part.words() {
                    at = self.find(word, at);
                    twice |= self.seats[at * count + position] & seats;
                    self.seats[at * count + position] |= seats;
                }
            }
            self.positions[usize::from(parts[0].place())] = position as u16;
            self.planes.push((parts[0].place(), totals));
        }
        for rows in [&mut self.power_w, &mut self.tones] {
            rows.resize(rows.len().max(self.seats.len()), [0; 64]);
        }
        self.previous.resize(self.words.len(), [[0; 64]; 2]);
        self.timed.clear();
        self.timed.resize(self.words.len(), 0);
        twice == 0
    }

    /// Where the word is or belongs, which is not before `from`, and nearly always just after.
    #[inline]
    fn find(&self, word: usize, from: usize) -> usize {
        match self.words.get(from + 1) == Some(&(word as u32)) {
            true => from + 1,
            false => self.words.partition_point(|it| *it < word as u32),
        }
    }

    pub fn readings(&self) -> usize {
        self.planes.iter().map(|(_, totals)| totals.readings as usize).sum()
    }

    /// Decodes one of the blocks that it was laid out for.
    pub fn fill(&mut self, block: &Block) -> Result<(), Damage> {
        block.read_columns(&mut self.columns)?;
        perform(Fill(self, block))
    }

    #[inline(always)]
    fn fill_rows(&mut self, lanes: impl Lanes, block: &Block) -> Result<(), Damage> {
        let size = (block.readings() as usize).next_power_of_two();
        // Then no seat takes another's place in the block's memory, so a reading is later if its seat has had one.
        let is_roomy =
            self.words.last().is_none_or(|last| (*last as usize + 1) * 64 <= size.min(SEATS as usize - 1));
        self.remembered.clear();
        self.remembered.resize(if is_roomy { 0 } else { size }, SEATS - 1);
        self.seen.clear();
        self.seen.resize(self.words.len(), 0);
        // That memory starts as if the last seat of all had had this reading.
        self.previous
            .last_mut()
            .into_iter()
            .for_each(|[power_w, states]| (power_w[63], states[63]) = (0, 0xFF));
        let is_timed = self.columns.timing.iter().fold(0, |all, timing| all | timing) != 0;
        // How far it has read the columns of all readings, and those of the first ones.
        let (mut all, mut first) = (0, 0);
        for plane in block.planes() {
            let (place, mut at) = (plane.place(), 0);
            for (word, seats) in plane.words() {
                at = self.find(word, at);
                let row = at * self.planes.len() + usize::from(self.positions[usize::from(place)]);
                let later = match is_roomy {
                    true => self.seen[at] & seats,
                    false => seats_of(word, seats).fold(0, |later, seat| {
                        let last = std::mem::replace(&mut self.remembered[seat as usize & (size - 1)], seat);
                        later | u64::from(last == seat) << (seat % 64)
                    }),
                };
                let (previous, values) =
                    (&mut self.previous[at], [&mut self.power_w[row], &mut self.tones[row]]);
                fill_row(lanes, &self.columns, (all, first), (seats, later), previous, values)
                    .ok_or(Damage::Malformed)?;
                self.seen[at] |= seats;
                if is_timed || place % 8 > 0 {
                    let base = Seat { feeder: block.feeder(), index: word as u32 * 64 };
                    self.time_row(lanes, base, (place, at, row), (seats, all))?;
                }
                (all, first) =
                    (all + seats.count_ones() as usize, first + (seats & !later).count_ones() as usize);
            }
        }
        Ok(())
    }

    /// Takes the timings of some `seats` of the word that begins at `base`, which are in their column `from` there on.
    #[inline(always)]
    fn time_row(
        &mut self,
        lanes: impl Lanes,
        base: Seat,
        (place, at, row): (u16, usize, usize),
        (seats, from): (u64, usize),
    ) -> Result<(), Damage> {
        let mut timings = spread(lanes, &self.columns.timing, from, seats).ok_or(Damage::Malformed)?;
        timings.iter_mut().for_each(|timing| *timing &= 0xFFFF);
        // A seat makes no difference to a timing that has only an interval.
        let first = timings[seats.trailing_zeros() as usize % GROUP];
        let others = lanes.set(&std::array::from_fn(|seat| timings[seat] ^ first));
        for seat in seats_of(0, if first < 4 { seats & others | 1 << seats.trailing_zeros() } else { seats })
        {
            decode::check_timing(
                Seat { index: base.index + seat, ..base },
                place,
                timings[seat as usize] as u16,
            )?;
        }
        let (timed, planes) = (lanes.set(&timings), self.planes.len());
        if timed != 0 {
            if self.timed[at] == 0 {
                self.timings.resize(self.timings.len().max(self.seats.len()), [0; GROUP]);
                self.timings[at * planes..][..planes].fill([0; GROUP]);
            }
            self.timed[at] |= timed;
            self.timings[row] = lanes.select(timed, &timings, &self.timings[row]);
        }
        Ok(())
    }

    /// Those of the word `at` this position that have any reading, and those that have one in every plane.
    pub fn seats(&self, at: usize) -> (u64, u64) {
        let rows = &self.seats[at * self.planes.len()..][..self.planes.len()];
        rows.iter().fold((0, u64::MAX), |(any, all), seats| (any | seats, all & seats))
    }

    /// The watts, the tones and the timings of the word `at` this position. It may have no timings.
    #[inline(always)]
    pub fn rows(&self, at: usize) -> [&[Group]; 3] {
        let rows = at * self.planes.len()..(at + 1) * self.planes.len();
        let timings = if self.timed[at] == 0 { &[] } else { &self.timings[rows.clone()] };
        [&self.power_w[rows.clone()], &self.tones[rows], timings]
    }

    /// Replaces `series` with one seat's of that word.
    #[inline(always)]
    pub fn series(&self, at: usize, seat: usize, is_whole: bool, series: &mut Series) {
        let (rows, seat) = (at * self.planes.len()..(at + 1) * self.planes.len(), seat % 64);
        match is_whole {
            true => series.choose_all(rows.len()),
            false => series.choose(self.seats[rows].iter().map(|seats| seats >> seat & 1 == 1)),
        }
        series.is_timed = self.timed[at] >> seat & 1 == 1;
    }

    /// Picks the content of that series out.
    #[inline(always)]
    pub fn content<'a>(
        &self,
        at: usize,
        seat: usize,
        series: &Series,
        content: &'a mut Content,
    ) -> [&'a [i32]; 3] {
        for (column, rows) in content.0.iter_mut().zip(self.rows(at)).take(2 + usize::from(series.is_timed)) {
            for (value, &position) in
                column.as_flattened_mut().iter_mut().zip(&series.positions[..series.len])
            {
                *value = rows[usize::from(position)][seat % 64];
            }
        }
        content.columns()
    }

    /// How many seats have a reading in any of these planes.
    #[inline(always)]
    pub fn devices(&self, positions: Range<usize>) -> u32 {
        let any =
            |rows: &[u64]| rows[positions.clone()].iter().fold(0, |any, seats| any | seats).count_ones();
        self.seats.chunks(self.planes.len()).map(any).sum()
    }

    /// Replaces `mhz` with those of the plane at this position that are not carried.
    #[inline(always)]
    pub fn frequencies(&self, lanes: impl Lanes, position: usize, mhz: &mut Vec<u16>) {
        mhz.clear();
        for row in (position..self.seats.len()).step_by(self.planes.len()) {
            let start = mhz.len();
            mhz.extend_from_slice(&std::array::from_fn::<_, GROUP, _>(|seat| {
                (self.tones[row][seat] >> MHZ) as u16
            }));
            // Their order doesn't matter, and few seats are empty.
            let mut empty = !self.seats[row];
            if self.timed[row / self.planes.len()] != 0 {
                empty |= lanes
                    .set(&std::array::from_fn(|seat| self.timings[row][seat] & i32::from(decode::CARRIED)));
            }
            while let Some(seat) = empty.checked_ilog2() {
                mhz.swap_remove(start + seat as usize);
                empty ^= 1 << seat;
            }
        }
    }
}

struct Fill<'a>(&'a mut Table, &'a Block);

impl Work for Fill<'_> {
    type Outcome = Result<(), Damage>;

    #[inline(always)]
    fn with(self, lanes: impl Lanes) -> Self::Outcome {
        self.0.fill_rows(lanes, self.1)
    }
}

/// Decodes some `seats` of one row, of which some have `later` readings. It takes the watts and the states of the
/// `previous` ones, and gives the watts and the tones. None if a column is too short.
#[inline(always)]
fn fill_row(
    lanes: impl Lanes,
    columns: &Columns,
    (all, first): (usize, usize),
    (seats, later): (u64, u64),
    previous: &mut [Group; 2],
    [power_w, tones]: [&mut Group; 2],
) -> Option<()> {
    let (firsts, [last_w, last_states]) = (seats & !later, previous);
    let (first_w, change_w) = (
        spread(lanes, &columns.power, first, firsts)?,
        spread(lanes, &columns.power_change, all - first, later)?,
    );
    let kept = lanes.select(firsts, &first_w, last_w);
    *last_w = std::array::from_fn(|at| kept[at].wrapping_add(change_w[at]));
    *power_w = lanes.select(seats, last_w, power_w);

    let (states, changes) = (
        spread(lanes, &columns.state, first, firsts)?,
        spread(lanes, &columns.state_change, all - first, later)?,
    );
    let (kept, mhz) =
        (lanes.select(firsts, &states, last_states), spread(lanes, &columns.frequency, all, seats)?);
    *last_states = std::array::from_fn(|at| (kept[at] ^ changes[at]) & 0xFF);
    *tones =
        lanes.select(seats, &std::array::from_fn(|at| (mhz[at] & 0xFFFF) << MHZ | last_states[at]), tones);
    Some(())
}

/// Gives each of the `seats` the column's next value, `from` there on.
#[inline(always)]
fn spread(lanes: impl Lanes, column: &[i32], from: usize, seats: u64) -> Option<Group> {
    let rest = column.get(from..).filter(|rest| rest.len() >= seats.count_ones() as usize)?;
    Some(lanes.spread(padded(rest, &mut None), seats))
}
