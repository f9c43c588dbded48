//! Tallies every reading by feeder and window.
//!
//! The rows are too many to stay in the cache. So each feeder's newest windows are summed up in a small table
//! first.

use std::collections::BTreeMap;

use nordlicht_wire::{FeederId, Reading, WINDOW_MS, Window};

use crate::devices::FeederWindow;
use crate::{Micros, Tally};

/// How many windows the table has room for.
const RECENT: usize = 64;

/// A window in the high bits, and a feeder in the low 16.
type Key = u64;

#[inline(always)]
fn key(feeder: FeederId, window: Window) -> Key {
    window.0 << FeederId::BITS | u64::from(feeder)
}

/// The sums over some samples of one feeder and window.
#[derive(Clone, Copy, Default)]
pub struct Sampled {
    pub tally: Tally,
    /// The sum of when each sample says that the window started. In the table, each is less [`Windows::origin`].
    pub start_sum: Micros,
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
    fn add_sampled(&mut self, (key, sums): &(Key, Sampled)) {
        let Some(row) = (sums.tally.readings > 0).then(|| self.get(*key)) else { return };
        row.sampled += sums.tally.readings;
        row.sampled_watt_eighths += sums.tally.watt_eighths;
        row.sampled_frequency_sum_mhz += sums.tally.frequency_sum_mhz;
        row.sampled_checksum = row.sampled_checksum.wrapping_add(sums.tally.checksum);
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

/// A `table` is a feeder's number among the recorder's own. It only picks where the sums are kept.
#[derive(Default)]
pub struct Windows {
    sampled: Vec<[(Key, Sampled); RECENT]>,
    acked: Vec<[Acked; RECENT]>,
    rows: Rows,
    /// The start of the first samples' window. It keeps the sums of starts small.
    origin: Option<Micros>,
}

/// Where the outcomes of one device's readings are counted.
pub struct Outcomes<'a> {
    acked: &'a mut [Acked; RECENT],
    rows: &'a mut Rows,
}

impl Outcomes<'_> {
    #[inline(always)]
    pub fn acked(&mut self, reading: &Reading, now: Micros, age: Micros) {
        let window = reading.head.window();
        let (key, sums) =
            (key(reading.head.seat.feeder, window), &mut self.acked[window.0 as usize % RECENT]);
        if sums.key != key {
            self.rows.add_acked(sums);
            *sums = Acked { key, tally: Tally::default(), last_us: now, late: 0 };
        }
        sums.tally += Tally::of_reading(reading, (reading.head.time_ms - window.0 * WINDOW_MS) as u8);
        if age > FeederWindow::PROMPT {
            std::hint::cold_path();
            sums.late += 1;
        }
        sums.last_us = sums.last_us.max(now);
    }

    /// For counting the outcomes other than an ack.
    pub fn row(&mut self, reading: &Reading) -> &mut FeederWindow {
        self.rows.get(key(reading.head.seat.feeder, reading.head.window()))
    }
}

impl Windows {
    pub fn new(feeders: usize) -> Self {
        let (sampled, acked) = ([Default::default(); RECENT], [Acked::default(); RECENT]);
        Self { sampled: vec![sampled; feeders], acked: vec![acked; feeders], ..Self::default() }
    }

    /// Counts at least one sample.
    #[inline]
    pub fn sampled(&mut self, table: u16, (feeder, window): (FeederId, Window), more: &Sampled) {
        let (key, place) =
            (key(feeder, window), &mut self.sampled[usize::from(table)][window.0 as usize % RECENT]);
        if place.0 != key {
            self.rows.add_sampled(place);
            *place = (key, Sampled::default());
        }
        let (sums, count) = (&mut place.1, more.tally.readings);
        sums.tally += more.tally;
        sums.start_sum += more.start_sum - count * *self.origin.get_or_insert_with(|| more.start_sum / count);
        sums.load_watt_eighths += more.load_watt_eighths;
        sums.batteries += more.batteries;
        sums.batteries_full_up += more.batteries_full_up;
        sums.batteries_full_down += more.batteries_full_down;
    }

    #[inline(always)]
    pub fn outcomes(&mut self, table: u16) -> Outcomes<'_> {
        Outcomes { acked: &mut self.acked[usize::from(table)], rows: &mut self.rows }
    }

    pub fn finish(mut self) -> Vec<FeederWindow> {
        self.sampled.iter().flatten().for_each(|sums| self.rows.add_sampled(sums));
        self.acked.iter().flatten().for_each(|sums| self.rows.add_acked(sums));
        let finished = |row: FeederWindow| FeederWindow {
            start_us: self.origin.unwrap_or(0) + row.start_us.div_euclid(row.sampled.max(1)),
            load_w: row.load_w / 8,
            ..row
        };
        let mut rows: Vec<_> = self.rows.0.into_values().map(finished).collect();
        rows.sort_unstable_by_key(|row| (row.feeder, row.window));
        rows
    }
}
