//! Counts every reading, and lists those that the judge must see one by one.

use nordlicht_wire::{Class, FULL_ACTIVATION, HORIZON_WINDOWS, Reading, WINDOW_MS};

use super::Watch;
use super::histogram::Histogram;
use super::windows::Windows;
use crate::devices::{Listed, Overdue, Summary, Wait};
use crate::{MILLISECOND, Micros, Outcome, Part, SECOND};

/// Unacked readings beyond this many are only counted, and the judge then has only bounds for their windows.
const MAX_UNACKED_LISTED: usize = 1_000_000;
/// A drill that ends with readings held has failed anyway, and may hold hundreds of millions.
const MAX_HELD_LISTED: usize = 100_000;
const ACK_WAITS: usize = 512;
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
pub struct Readings {
    pub windows: Windows,
    listed: Vec<Listed>,
    unacked_listed: usize,
    acks: Histogram,
    /// Waits that have yet to be added to `acks`. One at a time, each would miss the cache.
    ack_waits: Vec<u32>,
    acks_by_step: Vec<u64>,
    sampled: u64,
    acked: u64,
    refused: u64,
    overdue: Vec<Overdue>,
}

impl Readings {
    pub fn new(feeders: usize) -> Self {
        Self { windows: Windows::new(feeders), ..Self::default() }
    }

    #[inline(always)]
    pub fn sampled(
        &mut self,
        (watch, clock): (&Watch, &mut Clock),
        reading: &Reading,
        at: Micros,
        counted: bool,
        true_w: i32,
    ) {
        let head = &reading.head;
        clock.skew = at - head.time_ms as Micros * MILLISECOND;
        // A correction of its clock may schedule a sample before the last one.
        if counted || head.time_ms >= clock.counted_from_ms {
            self.sampled += 1;
            clock.counted_from_ms = clock.counted_from_ms.min(head.time_ms);
        }
        let state = reading.values.state;
        let battery = watch.owed() & (state.class() == Class::Battery);
        let order = watch.obedience.order * i16::from(battery & state.holds_command());
        let start = at - Micros::from(head.offset_ms()) * MILLISECOND;
        let sums = self.windows.sampled(watch.feeder, reading, start);
        sums.load_watt_eighths += i64::from(true_w) * i64::from(head.interval.eighths());
        sums.batteries += u32::from(battery);
        sums.batteries_full_up += u32::from(order == FULL_ACTIVATION);
        sums.batteries_full_down += u32::from(order == -FULL_ACTIVATION);
    }

    #[inline(always)]
    pub fn settled(
        &mut self,
        (watch, clock): (&Watch, &Clock),
        (zero, now): (Micros, Micros),
        reading: &Reading,
        outcome: Outcome,
    ) {
        let sampled_us = reading.head.time_ms as Micros * MILLISECOND + clock.skew;
        let age = now - sampled_us;
        let counted = reading.head.time_ms >= clock.counted_from_ms;
        if age > OVERDUE && outcome != Outcome::Unreachable {
            self.note_overdue(sampled_us + OVERDUE, now);
        }
        match outcome {
            Outcome::Acked => {
                self.windows.acked(watch.feeder, reading, now, age);
                if now >= zero {
                    let step = (now - zero) as usize / Summary::STEP as usize;
                    if step >= self.acks_by_step.len() {
                        self.acks_by_step.resize(step + 1, 0);
                    }
                    self.acks_by_step[step] += 1;
                }
                if counted {
                    self.acked += 1;
                    self.ack_waits.push(age.clamp(0, u32::MAX.into()) as u32);
                    if self.ack_waits.len() == ACK_WAITS {
                        self.add_ack_waits();
                    }
                }
            }
            Outcome::Forgotten => self.windows.row(reading).forgotten += 1,
            Outcome::Held => self.windows.row(reading).held += 1,
            Outcome::Unreachable => self.windows.row(reading).unreachable += 1,
            Outcome::TooOld | Outcome::FutureDated | Outcome::Invalid | Outcome::NotEnrolled => {
                let row = self.windows.row(reading);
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

    #[inline(never)]
    fn add_ack_waits(&mut self) {
        self.ack_waits.drain(..).for_each(|wait| self.acks.add(wait.into(), 1));
    }

    /// Keeps the stretches in order and apart.
    #[inline(never)]
    fn note_overdue(&mut self, mut from_us: Micros, mut until_us: Micros) {
        let first = self.overdue.partition_point(|known| known.until_us < from_us);
        let end = self.overdue.partition_point(|known| known.from_us <= until_us);
        for known in &self.overdue[first..end] {
            (from_us, until_us) = (from_us.min(known.from_us), until_us.max(known.until_us));
        }
        self.overdue.splice(first..end, [Overdue { from_us, until_us }]);
    }

    #[cold]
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

    pub fn finish(mut self, part: &mut Part) {
        self.add_ack_waits();
        part.windows = self.windows.finish();
        part.readings = self.listed;
        part.delays.extend(self.acks.rows(Wait::Ack));
        let summary = &mut part.summary;
        (summary.sampled, summary.acked, summary.refused) = (self.sampled, self.acked, self.refused);
        summary.acks_by_step = self.acks_by_step;
        part.overdue = self.overdue;
    }
}
