//! Tallies every reading by feeder and window, and lists those that the judge must see one by one.

use nordlicht_wire::{Class, FULL_ACTIVATION, HORIZON_WINDOWS, Reading, WINDOW_MS};
use rustc_hash::FxHashMap;

use super::Watch;
use super::histogram::Histogram;
use crate::devices::{FeederWindow, Listed, Overdue, Wait};
use crate::{Entry, MILLISECOND, Micros, Outcome, Part, SECOND, Tally};

/// Unacked readings beyond this many are only counted, and the judge then has only bounds for their windows.
const MAX_UNACKED_LISTED: usize = 1_000_000;
/// A drill that ends with readings held has failed anyway, and may hold hundreds of millions.
const MAX_HELD_LISTED: usize = 100_000;
const RECENT: usize = 8;
const OVERDUE: Micros = 2 * SECOND;
/// A reading may rightly be refused from a second before the horizon, as clocks and links differ.
const SURELY_IN_TIME: Micros = (HORIZON_WINDOWS * WINDOW_MS) as Micros * MILLISECOND - SECOND;

/// What links a device's timestamps to the host's clock.
pub struct Clock {
    /// Host time minus the device's cluster time, at its last valid sample.
    skew: Micros,
    /// The timestamp of its first reading from time 0 on.
    counted_from_ms: u64,
}

impl Default for Clock {
    fn default() -> Self {
        Self { skew: 0, counted_from_ms: u64::MAX }
    }
}

#[derive(Default)]
struct Cell {
    sampled: Tally,
    acked: Tally,
    /// The sum of when its samples say that the window started, each less `row.start_us`.
    start_sum: Micros,
    load_watt_eighths: i64,
    row: FeederWindow,
}

#[derive(Default)]
pub struct Readings {
    cells: Vec<Cell>,
    index: FxHashMap<(u16, u64), u32>,
    /// By feeder: the low bits of some recent windows, each with its cell. The index is too large to stay cached.
    recent: Vec<[(u32, u32); RECENT]>,
    listed: Vec<Listed>,
    unacked_listed: usize,
    acks: Histogram,
    sampled: u64,
    acked: u64,
    refused: u64,
    overdue: Vec<Overdue>,
}

impl Readings {
    #[inline]
    fn cell(&mut self, reading: &Reading) -> &mut Cell {
        let (feeder, window) = (reading.head.seat.feeder, reading.head.window().0);
        let cell = match self.recent.get(usize::from(feeder)).map(|recent| recent[window as usize % RECENT]) {
            Some((known, cell)) if known == window as u32 && cell != u32::MAX => cell,
            _ => self.look_up(feeder, window),
        };
        &mut self.cells[cell as usize]
    }

    #[cold]
    fn look_up(&mut self, feeder: u16, window: u64) -> u32 {
        let cell = *self.index.entry((feeder, window)).or_insert_with(|| {
            self.cells.push(Cell {
                row: FeederWindow { feeder, window, ..FeederWindow::default() },
                ..Cell::default()
            });
            self.cells.len() as u32 - 1
        });
        self.recent.resize(self.recent.len().max(usize::from(feeder) + 1), [(0, u32::MAX); RECENT]);
        self.recent[usize::from(feeder)][window as usize % RECENT] = (window as u32, cell);
        cell
    }

    #[inline]
    pub fn sampled(&mut self, watch: &mut Watch, reading: &Reading, at: Micros, counted: bool, true_w: i32) {
        let head = &reading.head;
        watch.clock.skew = at - head.time_ms as Micros * MILLISECOND;
        // A correction of its clock may schedule a sample before the last one.
        if counted || head.time_ms >= watch.clock.counted_from_ms {
            self.sampled += 1;
            watch.clock.counted_from_ms = watch.clock.counted_from_ms.min(head.time_ms);
        }
        let cell = self.cell(reading);
        let start = at - Micros::from(head.offset_ms()) * MILLISECOND;
        if cell.sampled.readings == 0 {
            cell.row.start_us = start;
        }
        cell.start_sum += start - cell.row.start_us;
        cell.sampled += Tally::of(&Entry::of(reading));
        cell.load_watt_eighths += i64::from(true_w) * i64::from(head.interval.eighths());
        let state = reading.values.state;
        let battery = watch.owed() & (state.class() == Class::Battery);
        let order = if battery & state.following() { watch.obedience.order } else { 0 };
        cell.row.batteries += u32::from(battery);
        cell.row.batteries_full_up += u32::from(order == FULL_ACTIVATION);
        cell.row.batteries_full_down += u32::from(order == -FULL_ACTIVATION);
    }

    #[inline]
    pub fn settled(&mut self, watch: &Watch, now: Micros, reading: &Reading, outcome: Outcome) {
        let sampled_us = reading.head.time_ms as Micros * MILLISECOND + watch.clock.skew;
        let age = now - sampled_us;
        let counted = reading.head.time_ms >= watch.clock.counted_from_ms;
        if age > OVERDUE && outcome != Outcome::Unreachable {
            self.note_overdue(sampled_us + OVERDUE, now);
        }
        let cell = self.cell(reading);
        let row = &mut cell.row;
        match outcome {
            Outcome::Acked => {
                cell.acked += Tally::of(&Entry::of(reading));
                row.last_acked_us = Some(now);
                if counted {
                    self.acked += 1;
                    self.acks.add(age, 1);
                }
            }
            Outcome::Forgotten => row.forgotten += 1,
            Outcome::Held => row.held += 1,
            Outcome::Unreachable => row.unreachable += 1,
            Outcome::TooOld | Outcome::FutureDated | Outcome::Invalid | Outcome::NotEnrolled => {
                row.refused += 1;
                row.refused_valid += u32::from(reading.values.is_valid() && age < SURELY_IN_TIME);
                self.refused += u64::from(counted);
            }
        }
        let unacked = outcome != Outcome::Acked;
        let most = if outcome == Outcome::Held { MAX_HELD_LISTED } else { MAX_UNACKED_LISTED };
        if watch.traced || unacked && self.unacked_listed < most {
            self.unacked_listed += usize::from(unacked);
            self.list(reading, sampled_us, outcome, now);
        }
    }

    /// Readings settle in the order of time, so a new stretch can only swallow the last few.
    fn note_overdue(&mut self, mut from_us: Micros, mut until_us: Micros) {
        while let Some(last) = self.overdue.pop_if(|last| last.until_us >= from_us) {
            (from_us, until_us) = (from_us.min(last.from_us), until_us.max(last.until_us));
        }
        self.overdue.push(Overdue { from_us, until_us });
    }

    fn list(
        &mut self,
        Reading { head, values }: &Reading,
        sampled_us: Micros,
        outcome: Outcome,
        now: Micros,
    ) {
        self.listed.push(Listed {
            feeder: head.seat.feeder,
            window: head.window().0,
            seat: head.seat.index,
            slot: head.slot(),
            interval_ms: head.interval.ms(),
            power_w: values.power_w,
            frequency_mhz: values.frequency_mhz,
            state: values.state.0,
            sampled_us,
            outcome,
            settled_us: now,
        });
    }

    pub fn finish(self, part: &mut Part) {
        part.windows.extend(self.cells.into_iter().map(|cell| FeederWindow {
            start_us: cell.row.start_us + cell.start_sum / cell.sampled.readings.max(1),
            sampled: cell.sampled.readings,
            sampled_watt_eighths: cell.sampled.watt_eighths,
            sampled_frequency_sum_mhz: cell.sampled.frequency_sum_mhz,
            sampled_checksum: cell.sampled.checksum,
            acked: cell.acked.readings,
            acked_watt_eighths: cell.acked.watt_eighths,
            acked_frequency_sum_mhz: cell.acked.frequency_sum_mhz,
            acked_checksum: cell.acked.checksum,
            load_w: cell.load_watt_eighths / 8,
            ..cell.row
        }));
        part.windows.sort_unstable_by_key(|row| (row.feeder, row.window));
        part.readings = self.listed;
        part.delays.extend(self.acks.rows(Wait::Ack));
        let summary = &mut part.summary;
        (summary.sampled, summary.acked, summary.refused) = (self.sampled, self.acked, self.refused);
        part.overdue = self.overdue;
    }
}
