//! Counts the samples that devices take.
//!
//! Neighbours sample one after another. So a run of samples that belong in the same rows is summed up first, and each
//! row is then looked up once.

use std::ops::Range;

use nordlicht_wire::{Class, FULL_ACTIVATION, Reading, RegionId, WINDOW_MS};

use super::Recorder;
use super::windows::Sampled;
use crate::devices::{Heard, Meters};
use crate::{Entry, MILLISECOND, Micros, Tally};

/// A longer gap between a region's samples ends a stretch of [`Heard`]. No run has one.
const SILENCE: Micros = 250 * MILLISECOND;
const _: () = assert!(Meters::STEP <= SILENCE);

/// A reading that a device took. Its state must say truly whether the device is following a command.
#[derive(Clone, Copy)]
pub struct Sample {
    pub device: u32,
    pub reading: Reading,
    pub scheduled_us: u64,
    pub now_us: u64,
    /// False if the meter is stuck or its frames are garbled.
    pub honest: bool,
    /// When its first sending will have crossed the device's link, or `None` if it is lost or held back.
    pub arrives_us: Option<u64>,
    pub true_power_w: i32,
}

impl Recorder {
    pub fn sampled(&mut self, mut samples: &[Sample]) {
        while !samples.is_empty() {
            samples = &samples[self.count_run(samples)..];
        }
    }

    /// Counts the first samples, as far as they share a feeder, a window and a step of the census. Returns their number.
    #[inline(always)]
    fn count_run(&mut self, samples: &[Sample]) -> usize {
        let (first, zero) = (&samples[0], self.zero);
        let (watch, head) = (&self.watches[first.device as usize], first.reading.head);
        let (table, region, window_ms) = (watch.feeder, watch.region, head.window().start_ms());
        let (step, times) = self.step_of(first.scheduled_us as Micros);
        let (mut sums, mut counted, mut eighths) = (Sampled::default(), 0, [0; 2]);
        let (mut heard_from, mut heard_until) = (Micros::MAX, Micros::MIN);
        for sample in samples {
            let (device, at, reading) =
                (sample.device as usize, sample.scheduled_us as Micros, &sample.reading);
            let offset_ms = reading.head.time_ms.wrapping_sub(window_ms);
            let is_neighbour =
                self.watches[device].feeder == table && reading.head.seat.feeder == head.seat.feeder;
            if !(is_neighbour && offset_ms < WINDOW_MS && times.contains(&at)) {
                break;
            }
            let (state, interval) = (reading.values.state, reading.head.interval);
            self.observe(device, at, state.holds_command());
            counted += u64::from(self.clocks[device].sampled(reading.head.time_ms, at, zero));

            let (seat, slot) = (reading.head.seat.index, interval.slot(offset_ms as u8));
            sums.tally += Tally::of(&Entry { seat, slot, interval, values: reading.values });
            sums.start_sum += at - offset_ms as Micros * MILLISECOND;
            sums.load_watt_eighths += i64::from(sample.true_power_w) * i64::from(interval.eighths());
            let watch = &self.watches[device];
            let battery = watch.owed() & (state.class() == Class::Battery);
            let order = watch.obedience.order * i16::from(battery & state.holds_command());
            sums.batteries += u32::from(battery);
            sums.batteries_full_up += u32::from(order == FULL_ACTIVATION);
            sums.batteries_full_down += u32::from(order == -FULL_ACTIVATION);

            let sound = sample.honest && !watch.apart;
            if sound {
                self.steps.sampled(region, at, sample.arrives_us.map(|at| at as Micros));
            }
            if sample.arrives_us.is_some() {
                (heard_from, heard_until) = (heard_from.min(at), heard_until.max(at));
                if reading.values.is_valid() {
                    eighths[usize::from(!sound)] += u32::from(interval.eighths());
                }
            }
            if step.is_some() {
                self.lag.add(sample.now_us as Micros - at, 1);
            }
        }
        self.readings.sampled += counted;
        self.readings.windows.sampled(table, (head.seat.feeder, head.window()), &sums);
        if heard_from <= heard_until {
            self.hear(region, heard_from, heard_until);
            let [sound, misleading] = eighths;
            step.into_iter()
                .for_each(|step| self.census.heard(region, step, [sound + misleading, misleading]));
        }
        sums.tally.readings as usize
    }

    /// The number of the census's step that has this time, unless that is before time 0, and times that are in the same.
    #[inline(always)]
    fn step_of(&self, at: Micros) -> (Option<usize>, Range<Micros>) {
        if at < self.zero {
            return (None, at - Meters::STEP / 2..self.zero.min(at + Meters::STEP / 2));
        }
        let step = (at - self.zero) / Meters::STEP;
        let from = self.zero + step * Meters::STEP;
        (Some(step as usize), from..from + Meters::STEP)
    }

    /// Samples from and until these times will cross their links.
    #[inline(always)]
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
    fn record(drawn: &[(u64, u32)], at_a_time: usize) -> String {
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
        let samples = Vec::from_iter(drawn.iter().map(|&(pause_us, bits)| {
            let (device, one_in_8) = (bits % 8, |shift: u32| bits >> shift & 7 == 0);
            scheduled_us += if one_in_8(3) && one_in_8(6) { 300_000 } else { pause_us };
            // One device has been moved to a seat on another feeder.
            let seat = if device == 2 { Seat { feeder: 9, index: 2 } } else { seat(device) };
            let (time_ms, interval) = (scheduled_us / 1000 + 70, Interval::from_bits((bits >> 9) as u8));
            let mhz = if one_in_8(11) { 1234 } else { 50_000 + bits as u16 % 99 };
            Sample {
                device,
                reading: Reading {
                    head: ReadingHead { seat, time_ms, interval, boot: 1, report: 0 },
                    values: Values::new(bits as i32 >> 20, mhz, State((bits >> 14) as u8 & 3)),
                },
                scheduled_us,
                now_us: scheduled_us + u64::from(bits >> 22),
                honest: !one_in_8(16),
                arrives_us: (!one_in_8(19)).then_some(scheduled_us + u64::from(bits >> 18)),
                true_power_w: bits as i32 >> 19,
            }
        }));
        samples.chunks(at_a_time).for_each(|some| recorder.sampled(some));
        let part = recorder.into_part(1 << 40);
        format!("{:?}", (part.summary, part.windows, part.heard, part.meters, part.steps, part.delays))
    }

    proptest::proptest! {
        #[test]
        fn runs_change_nothing_in_the_record(drawn in vec((0..9000u64, any::<u32>()), 1..200)) {
            assert_eq!(record(&drawn, 1), record(&drawn, 64));
        }
    }
}
