//! Measures the devices of a feeder that report no headroom, by how their power moves with their orders.

use std::collections::VecDeque;
use std::time::Duration;

use nordlicht_core::Mono;

/// A smaller move, as a share of the swing, says more of the homes' demand than of the devices.
const LEAST_MOVE: f32 = 0.02;
/// That holds for a move within so many reports, which take this long. Demand wanders by the root of the time, and a
/// slower move must be as much larger.
const SPAN: (usize, Duration) = (4, Duration::from_millis(1600));
/// A ramp is measured over up to so many reports, which is two minutes.
const LONGEST_SPAN: usize = 300;
/// What is left of earlier moves' weight after each new one.
const KEPT: f32 = 0.8;
/// One sample divides or multiplies the gain by at most so much. Demand may have changed just as an order did.
const MOST_NEWS: (f32, f32) = (3.0, 1.7);
/// A move is over once its size is known to within this factor.
const BLUR: f32 = 1.05;
const GAINS: (f32, f32) = (0.02, 500.0);
/// The noise is the median surprise of so many calm reports. One within this many times as much shows nothing.
const NOISE: (usize, f32) = (32, 6.0);
/// Devices that are far stronger and slower than is assumed move long after an order. That is no noise.
const MOST_NOISE: f32 = 0.5;

/// Of the devices that hold a command.
#[derive(Clone, Copy)]
pub struct Sample {
    pub at: Mono,
    pub devices: f32,
    pub power_w: f32,
    /// The share of their swing that they had been told to give, between the least and the most that any delay makes it.
    pub told: [f32; 3],
}

/// From one sample to a later one, as shares of the assumed swing.
#[derive(Clone, Copy)]
struct Move {
    /// Turned so that it is positive, between the least and the most that it can be.
    expected: [f32; 3],
    given: f32,
    /// How many times [`SPAN`] it took.
    spans: f32,
}

impl Move {
    fn between(old: &Sample, new: &Sample, size_w: f32) -> Self {
        let given = (old.power_w * new.devices / old.devices - new.power_w) / size_w.max(1.0);
        let spans = new.at.since(old.at).div_duration_f32(SPAN.1).max(1.0);
        let (low, high, sign) = if old.told[1] <= new.told[1] { (old, new, 1.0) } else { (new, old, -1.0) };
        Self { expected: [0, 1, 2].map(|at| high.told[at] - low.told[2 - at]), given: sign * given, spans }
    }

    /// The size that asks for the least change of the gain.
    fn size(&self, gain: f32) -> f32 {
        (self.given / gain).max(self.expected[0]).min(self.expected[2])
    }

    /// The square of the move within [`SPAN`] that would say as much.
    fn weight(&self) -> f32 {
        self.expected[1].powi(2) / self.spans
    }

    fn is_large(&self, gain: f32) -> bool {
        self.weight().sqrt() >= LEAST_MOVE / gain.max(1.0)
    }

    /// Little that was ordered before it may still have been on its way.
    fn starts_calmly(&self) -> bool {
        self.expected[2] <= 1.5 * self.expected[1]
    }

    fn is_over(&self) -> bool {
        self.expected[0] > 0.0 && self.expected[2] < BLUR * self.expected[0]
    }

    fn surprise(&self, gain: f32) -> f32 {
        (self.given - gain * self.size(gain)).abs()
    }
}

#[derive(Default)]
pub struct Gauge {
    /// The newest first.
    samples: VecDeque<Sample>,
    weight: f32,
    calm_surprises: VecDeque<f32>,
    /// What they give, over what is assumed of them.
    pub gain: Option<f32>,
}

impl Gauge {
    /// While a limit sets their order, that answers their demand, and a held load looks like no response at all. So
    /// then only a higher gain is believed, and only from a quick move.
    pub fn on_sample(&mut self, new: Sample, size_w: f32, is_limited: bool) {
        if new.devices == 0.0 {
            return self.interrupt();
        }
        self.samples.truncate(if is_limited { SPAN.0 } else { LONGEST_SPAN });
        let gain = self.gain.unwrap_or(1.0);
        let alike = self.samples.iter().filter(|old| (old.devices - new.devices).abs() < 0.03 * new.devices);
        let moves = alike.map(|old| Move::between(old, &new, size_w));
        let (last, noise) = (moves.clone().next(), (NOISE.1 * self.noise()).min(MOST_NOISE));
        let is_telling = |it: &Move| {
            let is_news = it.surprise(gain) > noise && !(is_limited && it.given < gain * it.size(gain));
            let confirms = it.is_over() && !is_limited && gain * it.expected[0] > noise;
            it.is_large(gain) && it.size(gain) > 0.0 && (is_news || confirms)
        };
        let candidates = moves.filter(|it| it.starts_calmly() && (is_limited || is_telling(it)));
        let best = candidates.max_by(|a, b| a.weight().total_cmp(&b.weight())).filter(is_telling);
        if best.is_some_and(|it| self.measure(it, gain)) && !is_limited {
            // What demand does from here on is no part of that move.
            self.samples.clear();
        }
        self.samples.push_front(new);
        if let Some(calm) = last.filter(|it| !it.is_large(gain)) {
            self.calm_surprises.push_front((calm.given - gain * calm.expected[1]).abs());
            self.calm_surprises.truncate(NOISE.0);
        }
    }

    /// The orders behind the samples so far are in doubt.
    pub fn interrupt(&mut self) {
        self.samples.clear();
    }

    fn noise(&self) -> f32 {
        let mut surprises = Vec::from(self.calm_surprises.clone());
        surprises.sort_by(f32::total_cmp);
        surprises.get(surprises.len().saturating_sub(1) / 2).copied().unwrap_or(0.0)
    }

    /// Returns whether the move has said all that it has to say.
    fn measure(&mut self, it: Move, gain: f32) -> bool {
        self.weight = KEPT * self.weight + it.weight();
        let size = if it.is_over() { it.expected[1] } else { it.size(gain) };
        let mean = gain + (it.given / size - gain) * it.weight() / self.weight;
        let believed = mean.clamp(gain / MOST_NEWS.0, gain * MOST_NEWS.1);
        let is_all = believed == mean && it.is_over();
        self.weight -= f32::from(!is_all) * it.weight();
        self.gain = Some(believed.clamp(GAINS.0, GAINS.1));
        is_all
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn a_report_that_lacks_a_device_does_not_end_the_measuring_of_a_step() {
        let mut gauge = Gauge::default();
        for report in 0..20 {
            let (order, devices) =
                (if report < 5 { 0.0 } else { 0.1 }, if report == 6 { 19.0 } else { 20.0 });
            let sample = Sample {
                at: Mono(report * 400_000),
                devices,
                power_w: -order * devices * 12_000.0,
                told: [order; 3],
            };
            gauge.on_sample(sample, devices * 3000.0, false);
        }
        assert!(gauge.gain.is_some_and(|gain| (gain - 4.0).abs() < 0.01), "{:?}", gauge.gain);
    }

    #[test]
    fn the_noise_of_a_small_limited_feeder_does_not_ratchet_the_gain_up() {
        for seed in 0..20 {
            let (mut rng, mut gauge) = (SmallRng::seed_from_u64(seed), Gauge::default());
            for report in 0..500 {
                let order = if report < 10 { 0.5 } else { rng.random_range(0.48..0.52) };
                let power_w = rng.random_range(-2500.0..2500.0) - order * 35_000.0;
                let sample = Sample { at: Mono(report * 400_000), devices: 24.0, power_w, told: [order; 3] };
                gauge.on_sample(sample, 35_000.0, true);
            }
            assert!(gauge.gain.is_none_or(|gain| gain < 2.0), "seed {seed}: {:?}", gauge.gain);
        }
    }
}
