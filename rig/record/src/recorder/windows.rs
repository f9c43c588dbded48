//! Tallies every reading by feeder and window.
//!
//! The rows are too many to stay in the cache. So each feeder's newest windows are summed up in a small table
//! first.

use std::collections::BTreeMap;

use nordlicht_wire::{FeederId, Reading};

use crate::devices::FeederWindow;
use crate::{Entry, Micros, Tally};

/// How many windows the table has room for.
const RECENT: usize = 64;

/// A window in the high bits, and a feeder in the low 16.
type Key = u64;

#[inline(always)]
fn key(reading: &Reading) -> Key {
    reading.head.window().0 << FeederId::BITS | u64::from(reading.head.seat.feeder)
}

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub struct Sampled {
    key: Key,
    readings: u32,
    watt_eighths: i64,
    frequency_sum_mhz: i64,
    checksum: u64,
    /// The sum of when its samples say that the window started, each less [`Windows::origin`].
    start_sum: Micros,
    pub load_watt_eighths: i64,
    pub batteries: u32,
    pub batteries_full_up: u32,
    pub batteries_full_down: u32,
}

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Acked {
    key: Key,
    tally: Tally,
    last_us: Micros,
    late: i64,
}

/// Until the end, a row's `start_us` and `load_w` hold the sums of [`Sampled`].
#[derive(Default)]
struct Rows(BTreeMap<Key, FeederWindow>);

impl Rows {
    fn get(&mut self, key: Key) -> &mut FeederWindow {
        let (feeder, window) = (key as FeederId, key >> FeederId::BITS);
        self.0.entry(key).or_insert_with(|| FeederWindow {
            feeder,
            window,
            acked_late: Some(0),
            ..FeederWindow::default()
        })
    }

    #[cold]
    fn add_sampled(&mut self, sums: &Sampled) {
        let Some(row) = (sums.readings > 0).then(|| self.get(sums.key)) else { return };
        row.sampled += i64::from(sums.readings);
        row.sampled_watt_eighths += sums.watt_eighths;
        row.sampled_frequency_sum_mhz += sums.frequency_sum_mhz;
        row.sampled_checksum = row.sampled_checksum.wrapping_add(sums.checksum);
        row.start_us += sums.start_sum;
        row.load_w += sums.load_watt_eighths;
        row.batteries += sums.batteries;
        row.batteries_full_up += sums.batteries_full_up;
        row.batteries_full_down += sums.batteries_full_down;
    }

    #[cold]
    fn add_acked(&mut self, Acked { key, tally, last_us, late }: &Acked) {
        let Some(row) = (tally.readings > 0).then(|| self.get(*key)) else { return };
        row.acked += tally.readings;
        row.acked_watt_eighths += tally.watt_eighths;
        row.acked_frequency_sum_mhz += tally.frequency_sum_mhz;
        row.acked_checksum = row.acked_checksum.wrapping_add(tally.checksum);
        *row.acked_late.get_or_insert(0) += late;
        row.last_acked_us = row.last_acked_us.max(Some(*last_us));
    }
}

/// A `feeder` is its number among the recorder's own. It only picks a place in the table.
#[derive(Default)]
pub struct Windows {
    sampled: Vec<Sampled>,
    acked: Vec<Acked>,
    rows: Rows,
    /// The start of the first sample's window. It keeps the sums of starts small.
    origin: Option<Micros>,
}

impl Windows {
    pub fn new(feeders: usize) -> Self {
        let (sampled, acked) =
            (vec![Sampled::default(); RECENT * feeders], vec![Acked::default(); RECENT * feeders]);
        Self { sampled, acked, ..Self::default() }
    }

    #[inline(always)]
    fn place(feeder: u16, key: Key) -> usize {
        usize::from(feeder) * RECENT + (key >> FeederId::BITS) as usize % RECENT
    }

    /// Counts a reading whose window, by its device's clock, began at `start`. The caller adds the rest.
    #[inline(always)]
    pub fn sampled(&mut self, feeder: u16, reading: &Reading, start: Micros) -> &mut Sampled {
        let (key, tally) = (key(reading), Tally::of(&Entry::of(reading)));
        let place = Self::place(feeder, key);
        let sums = &mut self.sampled[place];
        if sums.key != key {
            self.rows.add_sampled(sums);
            *sums = Sampled { key, ..Sampled::default() };
        }
        sums.readings += 1;
        sums.watt_eighths += tally.watt_eighths;
        sums.frequency_sum_mhz += tally.frequency_sum_mhz;
        sums.checksum = sums.checksum.wrapping_add(tally.checksum);
        sums.start_sum += start - *self.origin.get_or_insert(start);
        sums
    }

    #[inline(always)]
    pub fn acked(&mut self, feeder: u16, reading: &Reading, now: Micros, age: Micros) {
        let (key, place) = (key(reading), Self::place(feeder, key(reading)));
        let sums = &mut self.acked[place];
        if sums.key != key {
            self.rows.add_acked(sums);
            *sums = Acked { key, tally: Tally::default(), last_us: now, late: 0 };
        }
        sums.tally += Tally::of(&Entry::of(reading));
        sums.late += i64::from(age > FeederWindow::PROMPT);
        sums.last_us = sums.last_us.max(now);
    }

    /// For counting the outcomes other than an ack.
    pub fn row(&mut self, reading: &Reading) -> &mut FeederWindow {
        self.rows.get(key(reading))
    }

    pub fn finish(mut self) -> Vec<FeederWindow> {
        self.sampled.iter().for_each(|sums| self.rows.add_sampled(sums));
        self.acked.iter().for_each(|sums| self.rows.add_acked(sums));
        let finished = |row: FeederWindow| FeederWindow {
            start_us: self.origin.unwrap_or(0) + row.start_us / row.sampled.max(1),
            load_w: row.load_w / 8,
            ..row
        };
        let mut rows: Vec<_> = self.rows.0.into_values().map(finished).collect();
        rows.sort_unstable_by_key(|row| (row.feeder, row.window));
        rows
    }
}
