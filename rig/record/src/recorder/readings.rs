//! Counts every reading, and lists those that the judge must see one by one.

use nordlicht_wire::{HORIZON_WINDOWS, Reading, WINDOW_MS};

use super::Watch;
use super::histogram::Histogram;
use super::windows::{Outcomes, Windows};
use crate::devices::{Listed, Overdue, Summary, Wait};
use crate::{MILLISECOND, Micros, Outcome, Part, SECOND};

/// Unacked readings beyond this many are only counted, and the judge then has only bounds for their windows.
const MAX_UNACKED_LISTED: usize = 1_000_000;
/// A drill that ends with readings held has failed anyway, and may hold hundreds of millions.
const MAX_HELD_LISTED: usize = 100_000;
const OVERDUE: Micros = 2 * SECOND;
/// A reading may rightly be refused from a second before the horizon, as clocks and links differ.
const SURELY_IN_TIME: Micros = (HORIZON_WINDOWS * WINDOW_MS) as Micros * MILLISECOND - SECOND;

/// What links a device's timestamps to the host's clock.
#[derive(Clone, Copy)]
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

impl Clock {
    /// The device took a reading with this timestamp `at` a time. Says whether it counts as one from time 0 on.
    #[inline(always)]
    pub fn sampled(&mut self, time_ms: u64, at: Micros, zero: Micros) -> bool {
        self.skew = at - time_ms as Micros * MILLISECOND;
        // A correction of its clock may schedule a sample before the last one.
        if time_ms < self.counted_from_ms && at >= zero {
            std::hint::cold_path();
            self.counted_from_ms = time_ms;
        }
        time_ms >= self.counted_from_ms
    }

    #[inline(always)]
    fn counts(&self, reading: &Reading) -> bool {
        reading.head.time_ms >= self.counted_from_ms
    }

    #[inline(always)]
    fn sampled_us(&self, reading: &Reading) -> Micros {
        reading.head.time_ms as Micros * MILLISECOND + self.skew
    }
}

#[derive(Default)]
pub struct Readings {
    pub windows: Windows,
    pub sampled: u64,
    settled: Settled,
}

/// What is kept of the readings' outcomes beside their windows' sums.
#[derive(Default)]
struct Settled {
    listed: Vec<Listed>,
    unacked_listed: usize,
    acks: Histogram,
    acks_by_step: Vec<u64>,
    refused: u64,
    overdue: Vec<Overdue>,
}

/// Takes the readings that one device gets acks for at one time, and lists none of them.
pub struct Acking<'a> {
    windows: Outcomes<'a>,
    all: &'a mut Settled,
    clock: Clock,
    zero: Micros,
    now: Micros,
    /// All acks so far, those of the warm-up's readings too.
    acks: u64,
}

impl Acking<'_> {
    #[inline(always)]
    pub fn add(&mut self, reading: &Reading) {
        let age = self.note_age(reading);
        self.windows.acked(reading, self.now, age);
        self.acks += 1;
        if self.clock.counts(reading) {
            self.all.acks.add(age, 1);
        }
    }

    /// Returns how many it has taken.
    #[inline(always)]
    pub fn end(self) -> u64 {
        self.acks
    }

    #[inline(always)]
    fn note_age(&mut self, reading: &Reading) -> Micros {
        let age = self.now - self.clock.sampled_us(reading);
        if age > OVERDUE {
            std::hint::cold_path();
            self.all.note_overdue(self.now - age + OVERDUE, self.now);
        }
        age
    }
}

impl Drop for Acking<'_> {
    #[inline(always)]
    fn drop(&mut self) {
        if self.acks > 0 && self.now >= self.zero {
            let step = (self.now - self.zero) as usize / Summary::STEP as usize;
            match self.all.acks_by_step.get_mut(step) {
                Some(acks) => *acks += self.acks,
                None => self.all.begin_step(step, self.acks),
            }
        }
    }
}

/// Takes the readings that leave one device at one time.
pub struct Settling<'a> {
    acking: Acking<'a>,
    traced: bool,
}

impl Settling<'_> {
    #[inline(always)]
    pub fn add(&mut self, reading: &Reading, outcome: Outcome) {
        let acking = &mut self.acking;
        match outcome {
            Outcome::Acked => acking.add(reading),
            Outcome::Unreachable => acking.windows.row(reading).unreachable += 1,
            Outcome::Forgotten | Outcome::Held => {
                acking.note_age(reading);
                let row = acking.windows.row(reading);
                *if outcome == Outcome::Held { &mut row.held } else { &mut row.forgotten } += 1;
            }
            Outcome::TooOld | Outcome::FutureDated | Outcome::Invalid | Outcome::NotEnrolled => {
                let (age, row) = (acking.note_age(reading), acking.windows.row(reading));
                row.refused += 1;
                row.refused_valid += u32::from(reading.values.is_valid() && age < SURELY_IN_TIME);
                acking.all.refused += u64::from(acking.clock.counts(reading));
            }
        }
        let (all, unacked) = (&mut *acking.all, outcome != Outcome::Acked);
        let most = if outcome == Outcome::Held { MAX_HELD_LISTED } else { MAX_UNACKED_LISTED };
        if self.traced || unacked && all.unacked_listed < most {
            all.unacked_listed += usize::from(unacked);
            all.list(Reading { ..*reading }, acking.clock.sampled_us(reading), outcome, acking.now);
        }
    }
}

impl Settled {
    #[cold]
    fn begin_step(&mut self, step: usize, acks: u64) {
        self.acks_by_step.resize(step, 0);
        self.acks_by_step.push(acks);
    }

    /// Keeps the stretches in order and apart.
    #[inline(never)]
    fn note_overdue(&mut self, mut from_us: Micros, mut until_us: Micros) {
        // While a backlog drains, nearly every reading begins within the last one.
        if let Some(last) = self.overdue.last_mut().filter(|it| (it.from_us..=it.until_us).contains(&from_us))
        {
            last.until_us = last.until_us.max(until_us);
            return;
        }
        let first = self.overdue.partition_point(|known| known.until_us < from_us);
        let end = self.overdue.partition_point(|known| known.from_us <= until_us);
        for known in &self.overdue[first..end] {
            (from_us, until_us) = (from_us.min(known.from_us), until_us.max(known.until_us));
        }
        self.overdue.splice(first..end, [Overdue { from_us, until_us }]);
    }

    #[cold]
    fn list(&mut self, Reading { head, values }: Reading, sampled_us: Micros, outcome: Outcome, now: Micros) {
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
}

impl Readings {
    pub fn new(feeders: usize) -> Self {
        Self { windows: Windows::new(feeders), ..Self::default() }
    }

    #[inline(always)]
    pub fn settling(&mut self, device: (&Watch, &Clock), zero: Micros, now: Micros) -> Settling<'_> {
        Settling { traced: device.0.traced, acking: self.acking(device, zero, now) }
    }

    #[inline(always)]
    pub fn acking(&mut self, (watch, &clock): (&Watch, &Clock), zero: Micros, now: Micros) -> Acking<'_> {
        Acking {
            windows: self.windows.outcomes(watch.feeder),
            all: &mut self.settled,
            clock,
            zero,
            now,
            acks: 0,
        }
    }

    pub fn finish(self, part: &mut Part) {
        let Settled { listed, acks, acks_by_step, refused, overdue, .. } = self.settled;
        part.windows = self.windows.finish();
        (part.readings, part.overdue) = (listed, overdue);
        part.delays.extend(acks.rows(Wait::Ack));
        let summary = &mut part.summary;
        (summary.sampled, summary.acked, summary.refused) = (self.sampled, acks.count(), refused);
        summary.acks_by_step = acks_by_step;
    }
}
