//! Sorting an hour's readings by device, in bounded memory. What doesn't fit waits in a nameless temporary file.

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use nordlicht_store::Row;
use nordlicht_wire::{Interval, State, Values, WINDOW_MS, Window};

/// 32 MB, and as much again while they are sorted.
pub const RUN_RECORDS: usize = 1 << 21;
/// What is read of a run at a time. An hour of the largest feeder has about a thousand runs.
const PIECE_BYTES: u64 = 64 << 10;

/// A reading in 16 bytes, which sort by its device's rank, then by its time, and last by whether it is late.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Record(u128);

impl Record {
    /// The row is of the hour from `start`.
    pub fn new(rank: u32, start: Window, row: &Row, is_late: bool) -> Self {
        let Values { power_w, frequency_mhz, state, is_carried } = row.values;
        let place = u64::from(rank) << 32 | (row.time_ms() - start.start_ms());
        let flags = (row.interval as u64) << 2 | u64::from(is_carried) << 1 | u64::from(is_late);
        let values =
            u64::from(power_w as u32) << 32 | u64::from(frequency_mhz) << 16 | u64::from(state.0) << 8;
        Self(u128::from(place) << 64 | u128::from(values | flags))
    }

    fn rank(self) -> usize {
        (self.0 >> 96) as usize
    }

    pub fn is_late(self) -> bool {
        self.0 & 1 == 1
    }

    /// Without its seat.
    pub fn row(self, start: Window) -> Row {
        let (ms, bits) = (u64::from((self.0 >> 64) as u32), self.0 as u64);
        let values = Values {
            power_w: (bits >> 32) as i32,
            frequency_mhz: (bits >> 16) as u16,
            state: State((bits >> 8) as u8),
            is_carried: bits & 2 != 0,
        };
        let (window, offset_ms) = (start.plus(ms / WINDOW_MS), (ms % WINDOW_MS) as u8);
        Row { window, seat: 0, offset_ms, interval: Interval::from_bits(bits as u8 >> 2), values }
    }
}

pub struct Sorter {
    ranks: usize,
    run_records: usize,
    fresh: Vec<Record>,
    /// The last run, as it is in the file.
    ranked: Vec<[u8; 16]>,
    file: Option<File>,
    runs: Vec<Run>,
}

/// Records in the order of their ranks.
struct Run {
    /// The bytes of the file that are yet to be read.
    rest: Range<u64>,
    piece: Vec<[u8; 16]>,
    taken: usize,
}

impl Sorter {
    pub fn new(ranks: usize, run_records: usize) -> Self {
        Self { ranks, run_records, fresh: Vec::new(), ranked: Vec::new(), file: None, runs: Vec::new() }
    }

    pub fn push(&mut self, record: Record) -> io::Result<()> {
        self.fresh.push(record);
        if self.fresh.len() < self.run_records { Ok(()) } else { self.spill() }
    }

    /// A counting sort. It keeps each device's records in the order of their coming, which is nearly that of time.
    fn rank_fresh(&mut self) {
        let mut places = vec![0; self.ranks];
        self.fresh.iter().for_each(|record| places[record.rank()] += 1);
        places.iter_mut().fold(0, |before, place| before + std::mem::replace(place, before));
        self.ranked.resize(self.fresh.len(), [0; 16]);
        for record in self.fresh.drain(..) {
            self.ranked[places[record.rank()]] = record.0.to_ne_bytes();
            places[record.rank()] += 1;
        }
    }

    fn spill(&mut self) -> io::Result<()> {
        self.rank_fresh();
        let (mut file, bytes) =
            (self.file.take().map_or_else(tempfile::tempfile, Ok)?, self.ranked.as_flattened());
        file.write_all(bytes)?;
        let start = self.runs.last().map_or(0, |run| run.rest.end);
        self.runs.push(Run { rest: start..start + bytes.len() as u64, piece: Vec::new(), taken: 0 });
        self.file = Some(file);
        Ok(())
    }

    /// Gives every rank its records, oldest first. A reading comes once, and is late only if all its copies are.
    pub fn finish(
        mut self,
        mut take: impl FnMut(usize, &[Record]) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        self.rank_fresh();
        let Self { ranks, ranked, file, mut runs, fresh: mut own, .. } = self;
        runs.push(Run { rest: 0..0, piece: ranked, taken: 0 });
        for rank in 0..ranks {
            own.clear();
            runs.iter_mut().try_for_each(|run| run.take(rank, file.as_ref(), &mut own))?;
            own.sort();
            own.dedup_by_key(|record| record.0 >> 1);
            take(rank, &own)?;
        }
        assert!(runs.iter().all(|run| run.rest.is_empty() && run.taken == run.piece.len()));
        Ok(())
    }
}

impl Run {
    fn take(&mut self, rank: usize, file: Option<&File>, out: &mut Vec<Record>) -> io::Result<()> {
        loop {
            let (records, before) = (self.piece[self.taken..].iter(), out.len());
            out.extend(records.map(|it| Record(u128::from_ne_bytes(*it))).take_while(|it| it.rank() == rank));
            self.taken += out.len() - before;
            let is_used_up = self.taken == self.piece.len();
            let Some(file) = file.filter(|_| is_used_up && !self.rest.is_empty()) else { return Ok(()) };
            let bytes = PIECE_BYTES.min(self.rest.end - self.rest.start);
            self.piece.resize(bytes as usize / size_of::<Record>(), [0; 16]);
            file.read_exact_at(self.piece.as_flattened_mut(), self.rest.start)?;
            (self.rest.start, self.taken) = (self.rest.start + bytes, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn every_reading_comes_back_once_and_in_order_whatever_fits_in_memory() {
        let start = Window(9_000_000_000);
        let reading = |number: u64| {
            let bits = (number % 7000).wrapping_mul(0x9E37_79B9_7F4A_7C15);
            let values = Values {
                power_w: (bits >> 7) as i32,
                frequency_mhz: (bits >> 21) as u16,
                state: State((bits >> 33) as u8),
                is_carried: bits >> 41 & 1 == 1,
            };
            let (window, offset_ms) = (start.plus((bits >> 45) % 18_000), (bits % 200) as u8);
            let row =
                Row { window, seat: 0, offset_ms, interval: Interval::from_bits((bits >> 9) as u8), values };
            ([1, 1, 1, 2, 5][(bits >> 13) as usize % 5], row, !number.is_multiple_of(3))
        };
        let mut expected = BTreeMap::new();
        for (rank, row, is_late) in (0..12_000).map(reading) {
            *expected.entry((rank, row.time_ms(), row)).or_insert(true) &= is_late;
        }
        for run_records in [7, 6000, RUN_RECORDS] {
            let (mut sorter, mut found) = (Sorter::new(7, run_records), Vec::new());
            for (rank, row, is_late) in (0..12_000).map(reading) {
                sorter.push(Record::new(rank, start, &row, is_late)).unwrap();
            }
            let take = |rank, records: &[Record]| {
                let rows = records.iter().map(|it| (it.row(start), it.is_late()));
                found.extend(rows.map(|(row, is_late)| ((rank as u32, row.time_ms(), row), is_late)));
                Ok(())
            };
            sorter.finish(take).unwrap();
            assert!(found.is_sorted_by_key(|((rank, time_ms, _), _)| (rank, time_ms)));
            found.sort();
            assert_eq!(found, Vec::from_iter(expected.clone()));
        }
    }
}
