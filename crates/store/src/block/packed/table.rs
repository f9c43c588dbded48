//! One feeder's span as a table of seats and planes, filled straight from the columns of the log's blocks.

use multiversion::multiversion;
use nordlicht_core::Totals;
use nordlicht_wire::Seat;

use super::series::{PLACES, Series};
use crate::block::plane::{SEATS, seats_of};
use crate::block::{Columns, decode};
use crate::{Block, Damage};

/// A reading's watts in the lower half, and above them its mHz in 16 bits and its state in 8.
type Cell = u64;

const MHZ: u32 = 32;
const STATE: u32 = 48;

/// Keeps its buffers between spans. A *word* is 64 seats, and a *row* is one word of one plane.
#[derive(Default)]
pub struct Table {
    /// Each with its place, in that order. Medians don't add up, so the totals lack them.
    pub planes: Vec<(u16, Totals)>,
    /// The numbers of those that have readings, rising.
    pub words: Vec<u32>,
    pub fingerprint: u64,
    /// By word and then by plane: the seats that have a reading. The other cells hold rubbish.
    seats: Vec<u64>,
    cells: Vec<[Cell; 64]>,
    timings: Vec<[u16; 64]>,
    /// By word: the seats with any timing but 0. Without one, its `timings` are rubbish.
    timed: Vec<u64>,
    /// By word, in the block at hand: the seats that it has had, and the last watts and state of each.
    previous: Vec<(u64, [Cell; 64])>,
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
        self.cells.resize(self.cells.len().max(self.seats.len()), [0; 64]);
        self.previous.resize(self.words.len(), (0, [0; 64]));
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
        let size = (block.readings() as usize).next_power_of_two();
        // Then no seat takes another's place in the block's memory, so a reading is later if its seat has had one.
        let is_roomy =
            self.words.last().is_none_or(|last| (*last as usize + 1) * 64 <= size.min(SEATS as usize - 1));
        self.remembered.clear();
        self.remembered.resize(if is_roomy { 0 } else { size }, SEATS - 1);
        self.previous.iter_mut().for_each(|(seen, cells)| (*seen, cells[63]) = (0, 0xFF << STATE));
        let is_timed = self.columns.timing.iter().fold(0, |all, timing| all | timing) != 0;
        // How far it has read the columns of all readings, and those of the first ones.
        let (mut all, mut first) = (0, 0);
        for plane in block.planes() {
            let (place, mut at) = (plane.place(), 0);
            for (word, seats) in plane.words() {
                at = self.find(word, at);
                let row = at * self.planes.len() + usize::from(self.positions[usize::from(place)]);
                let later = match is_roomy {
                    true => self.previous[at].0 & seats,
                    false => seats_of(word, seats).fold(0, |later, seat| {
                        let last = std::mem::replace(&mut self.remembered[seat as usize & (size - 1)], seat);
                        later | u64::from(last == seat) << (seat % 64)
                    }),
                };
                let (seen, previous) = &mut self.previous[at];
                fill_row(&self.columns, (all, first), (seats, later), previous, &mut self.cells[row])
                    .ok_or(Damage::Malformed)?;
                *seen |= seats;
                if is_timed || place % 8 > 0 {
                    self.time_row(
                        Seat { feeder: block.feeder(), index: word as u32 * 64 },
                        (place, row),
                        seats,
                        all,
                    )?;
                }
                (all, first) =
                    (all + seats.count_ones() as usize, first + (seats & !later).count_ones() as usize);
            }
        }
        Ok(())
    }

    /// Takes the timings of some `seats` of the word that begins at `base`, which are in their column `from` there on.
    fn time_row(
        &mut self,
        base: Seat,
        (place, row): (u16, usize),
        seats: u64,
        from: usize,
    ) -> Result<(), Damage> {
        let (planes, at) = (self.planes.len(), row / self.planes.len());
        for (seat, &timing) in seats_of(0, seats).zip(&self.columns.timing[from..]) {
            decode::check_timing(Seat { index: base.index + seat, ..base }, place, timing as u16)?;
            if timing as u16 != 0 {
                if self.timed[at] == 0 {
                    self.timings.resize(self.timings.len().max(self.seats.len()), [0; 64]);
                    self.timings[at * planes..][..planes].fill([0; 64]);
                }
                self.timed[at] |= 1 << seat;
                self.timings[row][seat as usize % 64] = timing as u16;
            }
        }
        Ok(())
    }

    /// Those of the word `at` this position that have any reading, and those that have one in every plane.
    pub fn seats(&self, at: usize) -> (u64, u64) {
        let rows = &self.seats[at * self.planes.len()..][..self.planes.len()];
        rows.iter().fold((0, u64::MAX), |(any, all), seats| (any | seats, all & seats))
    }

    /// Replaces `series` with one seat's of the word `at` this position.
    #[inline(always)]
    pub fn series(&self, at: usize, seat: usize, is_whole: bool, series: &mut Series) {
        let (rows, seat) = (at * self.planes.len()..(at + 1) * self.planes.len(), seat % 64);
        match is_whole {
            true => series.choose_all(rows.len()),
            false => series.choose(self.seats[rows.clone()].iter().map(|seats| seats >> seat & 1 == 1)),
        }
        let (cells, len) = (&self.cells[rows.clone()], series.len.min(PLACES));
        for index in 0..len {
            let cell = cells[usize::from(series.positions[index])][seat];
            series.power_w[index] = cell as i32;
            series.mhz[index] = (cell >> MHZ) as u16;
            series.states[index] = (cell >> STATE) as u8;
        }
        series.is_timed = self.timed[at] >> seat & 1 == 1;
        for index in 0..if series.is_timed { len } else { 0 } {
            series.timings[index] = self.timings[rows.start + usize::from(series.positions[index])][seat];
        }
    }

    /// Replaces `mhz` with those of the plane at this position that are not carried.
    #[inline(always)]
    pub fn frequencies(&self, position: usize, mhz: &mut Vec<u16>) {
        mhz.clear();
        for row in (position..self.seats.len()).step_by(self.planes.len()) {
            let start = mhz.len();
            mhz.extend(self.cells[row].map(|cell| (cell >> MHZ) as u16));
            // Their order doesn't matter, and few seats are empty.
            let mut empty = !self.seats[row];
            for seat in seats_of(0, self.timed[row / self.planes.len()]) {
                empty |= u64::from(self.timings[row][seat as usize] & decode::CARRIED != 0) << seat;
            }
            while let Some(seat) = empty.checked_ilog2() {
                mhz.swap_remove(start + seat as usize);
                empty ^= 1 << seat;
            }
        }
    }
}

/// Decodes some `seats` of one row, the first readings and then the `later` ones, so that no branch tells them apart.
/// None if a column is too short.
#[multiversion(targets = "simd")]
fn fill_row(
    columns: &Columns,
    (all, first): (usize, usize),
    (seats, later): (u64, u64),
    previous: &mut [Cell; 64],
    cells: &mut [Cell; 64],
) -> Option<()> {
    let mhz = columns.frequency.get(all..all + seats.count_ones() as usize)?;
    let mut take = |mut left: u64, from: usize, [power_w, states]: [&[i32]; 2], is_later: bool| {
        let own = from..from + left.count_ones() as usize;
        for (&power_w, &state) in power_w.get(own.clone())?.iter().zip(states.get(own)?) {
            let (seat, below) = (left.trailing_zeros() as usize % 64, !left & left.wrapping_sub(1));
            let last = if is_later { previous[seat] } else { 0 };
            let state = (last >> STATE) as u8 ^ state as u8;
            previous[seat] =
                Cell::from((last as u32).wrapping_add_signed(power_w)) | Cell::from(state) << STATE;
            cells[seat] =
                previous[seat] | Cell::from(*mhz.get((seats & below).count_ones() as usize)? as u16) << MHZ;
            left &= left.wrapping_sub(1);
        }
        Some(())
    };
    take(seats & !later, first, [&columns.power, &columns.state], false)?;
    take(later, all - first, [&columns.power_change, &columns.state_change], true)
}
