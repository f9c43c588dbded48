//! Measures the devices of a feeder that report no headroom, by how their power moves with their orders.

use std::collections::VecDeque;
use std::time::Duration;

use nordlicht_core::Mono;

use super::response::{Response, Swing};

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
const GAINS: (f32, f32) = (0.02, 500.0);
/// The noise is the median surprise of so many calm reports. One within this many times as much shows nothing.
const NOISE: (usize, f32) = (32, 6.0);

/// Of the devices that hold a command.
#[derive(Clone, Copy)]
pub struct Sample {
    pub at: Mono,
    pub devices: f32,
    pub power_w: f32,
    /// What they had been told to give.
    pub response: Response,
}

/// From one sample to a later one, as shares of the assumed swing.
#[derive(Clone, Copy)]
struct Move {
    expected: f32,
    given: f32,
    /// The square of the move within [`SPAN`] that would say as much.
    weight: f32,
}

impl Move {
    fn between(old: &Sample, new: &Sample, assumed: &Swing) -> Self {
        let size_w = assumed.size().max(1.0);
        let expected = (new.response.watts(assumed) - old.response.watts(assumed)) / size_w;
        let given = (old.power_w * new.devices / old.devices - new.power_w) / size_w;
        let weight = expected * expected / new.at.since(old.at).div_duration_f32(SPAN.1).max(1.0);
        Self { expected, given, weight }
    }

    fn is_large(&self, gain: f32) -> bool {
        self.weight.sqrt() >= LEAST_MOVE / gain.max(1.0)
    }

    fn surprise(&self, gain: f32) -> f32 {
        (self.given - gain * self.expected).abs()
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
    pub fn on_sample(&mut self, new: Sample, assumed: &Swing, is_limited: bool) {
        self.samples.retain(|old| (old.devices - new.devices).abs() < 0.03 * new.devices);
        self.samples.truncate(if is_limited { SPAN.0 } else { LONGEST_SPAN });
        let gain = self.gain.unwrap_or(1.0);
        let moves = self.samples.iter().map(|old| Move::between(old, &new, assumed));
        let (last, best) = (moves.clone().next(), moves.max_by(|a, b| a.weight.total_cmp(&b.weight)));
        self.samples.push_front(new);
        if best.is_some_and(|it| it.is_large(gain) && self.measure(it, gain, is_limited)) {
            // What demand does from here on is no part of that move.
            self.samples.truncate(SPAN.0);
        }
        if let Some(calm) = last.filter(|it| !it.is_large(gain)) {
            self.calm_surprises.push_front(calm.surprise(gain));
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
    fn measure(&mut self, it: Move, gain: f32, is_limited: bool) -> bool {
        let (seen, noise) = (it.given / it.expected, NOISE.1 * self.noise());
        let is_clear = it.surprise(gain) > noise || (!is_limited && gain * it.expected.abs() > noise);
        if !is_clear || (is_limited && seen <= gain) {
            return false;
        }
        self.weight = KEPT * self.weight + it.weight;
        let mean = gain + (seen - gain) * it.weight / self.weight;
        let believed = mean.clamp(gain / MOST_NEWS.0, gain * MOST_NEWS.1);
        self.weight *= f32::from(believed == mean);
        self.gain = Some(believed.clamp(GAINS.0, GAINS.1));
        believed == mean
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn the_noise_of_a_small_limited_feeder_does_not_ratchet_the_gain_up() {
        let assumed = Swing([[35_000.0; 2], [0.0; 2], [0.0; 2], [0.0; 2]]);
        for seed in 0..20 {
            let (mut rng, mut gauge) = (SmallRng::seed_from_u64(seed), Gauge::default());
            for report in 0..500 {
                let order = if report < 10 { 0.5 } else { rng.random_range(0.48..0.52) };
                let response = Response([[order, 0.0]; 4]);
                let power_w = rng.random_range(-2500.0..2500.0) - response.watts(&assumed);
                let sample = Sample { at: Mono(report * 400_000), devices: 24.0, power_w, response };
                gauge.on_sample(sample, &assumed, true);
            }
            assert!(gauge.gain.is_none_or(|gain| gain < 2.0), "seed {seed}: {:?}", gauge.gain);
        }
    }
}
