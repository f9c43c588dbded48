//! Counts the samples that devices take.
//!
//! Neighbours sample one after another. So a run of samples that belong in the same rows is summed up first, and each
//! row is looked up once, when the run ends.

use std::ops::Range;

use nordlicht_wire::{Class, FULL_ACTIVATION, FeederId, Reading, RegionId, WINDOW_MS, Window};

use super::commands::Row;
use super::histogram::Histogram;
use super::readings::Clock;
use super::windows::Sampled;
use super::{LAG_STEP, Recorder, Watch};
use crate::devices::{Heard, Meters};
use crate::{MILLISECOND, Micros, Tally};

/// A longer gap between a region's samples ends a stretch of [`Heard`]. No run has one.
const SILENCE: Micros = 250 * MILLISECOND;
const _: () = assert!(Meters::STEP <= SILENCE);

#[derive(Clone, Copy)]
pub struct Sample {
    pub scheduled_us: u64,
    pub now_us: u64,
    /// False if the meter is stuck or its frames are garbled.
    pub honest: bool,
    /// When its first sending will have crossed the device's link, or `None` if it is lost or held back.
    pub arrives_us: Option<u64>,
    pub true_power_w: i32,
}

/// Samples that share a feeder, a window and a step of the census. The default takes none.
#[derive(Default)]
pub(super) struct Run {
    /// The number of their devices' feeder among the recorder's own, and the feeder of their seats.
    feeders: (u16, FeederId),
    region: RegionId,
    window_ms: u64,
    times: Range<Micros>,
    /// `None` before time 0.
    step: Option<usize>,
    sums: Sampled,
    /// When the first and the last were scheduled that will cross their links.
    heard: (Micros, Micros),
    /// Of the valid ones among those: the sound ones, and the misleading ones.
    eighths: [u32; 2],
}

/// A reading that a device has taken. Its state must say truly whether the device is following a command.
#[derive(Clone, Copy)]
pub struct Taken {
    pub device: u32,
    pub reading: Reading,
    pub sample: Sample,
}

impl Taken {
    #[inline(always)]
    fn at(&self) -> Micros {
        self.sample.scheduled_us as Micros
    }

    #[inline(always)]
    fn is_sound(&self, watch: &Watch) -> bool {
        self.sample.honest && !watch.apart
    }
}

impl Run {
    #[inline(always)]
    fn takes(&self, watch: &Watch, taken: &Taken) -> bool {
        let head = &taken.reading.head;
        self.feeders == (watch.feeder, head.seat.feeder)
            && head.time_ms.wrapping_sub(self.window_ms) < WINDOW_MS
            && self.times.contains(&taken.at())
    }

    #[inline(always)]
    fn add(&mut self, watch: &Watch, taken: &Taken) {
        let (Taken { reading: reading @ Reading { head, values }, sample, .. }, at) = (taken, taken.at());
        let (sums, offset_ms) = (&mut self.sums, head.time_ms - self.window_ms);
        sums.tally += Tally::of_reading(reading, offset_ms as u8);
        sums.start_sum += at - offset_ms as Micros * MILLISECOND;
        sums.load_watt_eighths += i64::from(sample.true_power_w) * i64::from(head.interval.eighths());
        let battery = watch.owed() & (values.state.class() == Class::Battery);
        sums.batteries += u32::from(battery);
        let follows = u32::from(battery & values.state.holds_command());
        match watch.obedience.order {
            FULL_ACTIVATION => sums.batteries_full_up += follows,
            order if order == -FULL_ACTIVATION => sums.batteries_full_down += follows,
            _ => {}
        }
        if sample.arrives_us.is_some() {
            self.heard = (self.heard.0.min(at), self.heard.1.max(at));
            if values.is_valid() {
                self.eighths[usize::from(!taken.is_sound(watch))] += u32::from(head.interval.eighths());
            }
        }
    }

    /// Adds samples up to the first that belongs in another run, or shows a reversion. Returns their number.
    #[inline(never)]
    fn extend(&mut self, watches: &[Watch], commands: &mut [Row], all: &[Taken]) -> usize {
        for (count, taken) in all.iter().enumerate() {
            let (watch, follows) =
                (&watches[taken.device as usize], taken.reading.values.state.holds_command());
            if !self.takes(watch, taken) || !follows && watch.obedience.following {
                return count;
            }
            if follows {
                watch.obedience.followed(commands, taken.at());
            }
            self.add(watch, taken);
        }
        all.len()
    }
}

/// Notes each device's clock and each sample's lag. Returns how many count as samples from time 0 on.
#[inline(never)]
fn time_all(clocks: &mut [Clock], lag: &mut Histogram<LAG_STEP>, zero: Micros, all: &[Taken]) -> u64 {
    let mut counted = 0;
    for taken in all {
        counted +=
            u64::from(clocks[taken.device as usize].sampled(taken.reading.head.time_ms, taken.at(), zero));
        if taken.at() >= zero {
            lag.add(taken.sample.now_us as Micros - taken.at(), 1);
        }
    }
    counted
}

impl Recorder {
    /// [`Self::sampled_all`] for one.
    pub fn sampled(&mut self, device: usize, &reading: &Reading, sample: Sample) {
        self.sampled_all(&[Taken { device: device as u32, reading, sample }]);
    }

    /// It is quickest for neighbours that have sampled one after another.
    #[inline(never)]
    pub fn sampled_all(&mut self, all: &[Taken]) {
        let mut rest = all;
        while let Some(first) = rest.first() {
            let (device, Reading { head, values }) = (first.device as usize, &first.reading);
            if !values.state.holds_command() {
                self.observe(device, first.at(), false);
            }
            let watch = &self.watches[device];
            if !self.run.takes(watch, first) {
                self.begin_run((watch.feeder, head.seat.feeder), watch.region, head.window(), first.at());
            }
            let run;
            (run, rest) = rest.split_at(self.run.extend(&self.watches, self.commands.rows(), rest));
            if self.steps.times_samples_from(self.run.times.start) {
                for taken in run.iter().filter(|taken| taken.is_sound(&self.watches[taken.device as usize])) {
                    self.steps.sampled(
                        self.run.region,
                        taken.at(),
                        taken.sample.arrives_us.map(|at| at as Micros),
                    );
                }
            }
        }
        self.readings.sampled += time_all(&mut self.clocks, &mut self.lag, self.zero, all);
    }

    #[cold]
    fn begin_run(&mut self, feeders: (u16, FeederId), region: RegionId, window: Window, at: Micros) {
        self.end_run();
        let step = (at >= self.zero).then(|| (at - self.zero) / Meters::STEP);
        let times = match step {
            Some(step) => self.zero + step * Meters::STEP..self.zero + (step + 1) * Meters::STEP,
            None => at - Meters::STEP / 2..self.zero.min(at + Meters::STEP / 2),
        };
        let (window_ms, step, heard) =
            (window.start_ms(), step.map(|step| step as usize), (Micros::MAX, Micros::MIN));
        self.run = Run { feeders, region, window_ms, times, step, heard, ..Run::default() };
    }

    /// Call it before time 0 changes, and before the samples' rows are read.
    pub(super) fn end_run(&mut self) {
        let Run { feeders, region, window_ms, step, sums, heard, eighths: [sound, misleading], .. } =
            std::mem::take(&mut self.run);
        if sums.tally.readings == 0 {
            return;
        }
        self.readings.windows.sampled(feeders.0, (feeders.1, Window::of_ms(window_ms)), &sums);
        if heard.0 <= heard.1 {
            self.hear(region, heard.0, heard.1);
            step.into_iter()
                .for_each(|step| self.census.heard(region, step, [sound + misleading, misleading]));
        }
    }

    /// Samples from and until these times will cross their links.
    fn hear(&mut self, region: RegionId, from_us: Micros, until_us: Micros) {
        match &mut self.heard[usize::from(region)] {
            Some(heard) if from_us - heard.until_us <= SILENCE => {
                (heard.from_us, heard.until_us) = (heard.from_us.min(from_us), heard.until_us.max(until_us));
            }
            heard => self.part.heard.extend(heard.replace(Heard { region, from_us, until_us })),
        }
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_wire::{Interval, ReadingHead, Seat, State, Values};
    use proptest::collection::vec;
    use proptest::prelude::any;

    use super::*;
    use crate::recorder::{Setup, Watched};

    const ZERO_US: u64 = 1_100_000;

    /// Each sample is made of a pause before it, and random bits.
    fn record(drawn: &[(u64, u32)], has_runs: bool) -> String {
        let seat = |index: u32| Seat { feeder: index as u16 / 6, index };
        let watched = |index| Watched { seat: seat(index), zone: 0, trip_us: 0, settling_ms: 0 };
        let mut recorder = Recorder::new(Setup {
            name: String::new(),
            host: String::new(),
            seed: 1,
            regions: 2,
            trace_one_in: 8,
            keeps_frequency: false,
            zones: 2,
            meter_delay_us: 0,
            devices: (0..8).map(watched).collect(),
        });
        recorder.begin(ZERO_US, u64::MAX);
        recorder.step(ZERO_US + 50_000, 0, 50.0, 49.7);
        recorder.disturb(3, 0, false);
        let mut scheduled_us = 1_000_000;
        for &(pause_us, bits) in drawn {
            let (device, one_in_8) = (bits % 8, |shift: u32| bits >> shift & 7 == 0);
            scheduled_us += if one_in_8(3) && one_in_8(6) { 300_000 } else { pause_us };
            // One device has been moved to a seat on another feeder.
            let seat = if device == 2 { Seat { feeder: 9, index: 2 } } else { seat(device) };
            let (time_ms, interval) = (scheduled_us / 1000 + 70, Interval::from_bits((bits >> 9) as u8));
            let mhz = if one_in_8(11) { 1234 } else { 50_000 + bits as u16 % 99 };
            let reading = Reading {
                head: ReadingHead { seat, time_ms, interval, boot: 1, report: 0 },
                values: Values::new(bits as i32 >> 20, mhz, State((bits >> 14) as u8 & 3)),
            };
            let sample = Sample {
                scheduled_us,
                now_us: scheduled_us + u64::from(bits >> 22),
                honest: !one_in_8(16),
                arrives_us: (!one_in_8(19)).then_some(scheduled_us + u64::from(bits >> 18)),
                true_power_w: bits as i32 >> 19,
            };
            recorder.sampled(device as usize, &reading, sample);
            if !has_runs {
                recorder.end_run();
            }
        }
        let part = recorder.into_part(1 << 40);
        format!("{:?}", (part.summary, part.windows, part.heard, part.meters, part.steps, part.delays))
    }

    proptest::proptest! {
        #[test]
        fn runs_change_nothing_in_the_record(drawn in vec((0..9000u64, any::<u32>()), 1..200)) {
            assert_eq!(record(&drawn, false), record(&drawn, true));
        }
    }
}
