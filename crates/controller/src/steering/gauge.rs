//! Measures the devices of a feeder that report no headroom, by how their power moves with their orders.

use std::collections::VecDeque;

use super::response::{Response, Swing};

/// A move is measured over up to so many reports, which are 400 ms apart.
const SPAN: usize = 4;
/// A smaller move, as a share of the swing, says more of the homes' demand than of the devices.
const LEAST_MOVE: f32 = 0.02;
/// What is left of earlier moves' weight after each new one.
const KEPT: f32 = 0.8;
/// One sample divides or multiplies the gain by at most so much. Demand may have changed just as an order did.
const MOST_NEWS: (f32, f32) = (3.0, 1.7);
const GAINS: (f32, f32) = (0.02, 500.0);

#[derive(Clone, Copy)]
pub struct Sample {
    pub devices: f32,
    pub power_w: f32,
    /// What they had been told to give.
    pub response: Response,
}

#[derive(Default)]
pub struct Gauge {
    samples: VecDeque<Sample>,
    weight: f32,
    /// What they give, over what is assumed of them.
    pub gain: Option<f32>,
}

impl Gauge {
    /// While a limit sets their order, that answers their demand, and a held load looks like no response at all. So
    /// then only a higher gain is believed.
    pub fn on_sample(&mut self, new: Sample, assumed: &Swing, is_limited: bool) {
        self.samples.retain(|old| (old.devices - new.devices).abs() < 0.03 * new.devices);
        let moves = self.samples.iter().map(|old| {
            let expected_w = new.response.watts(assumed) - old.response.watts(assumed);
            (expected_w, old.power_w * new.devices / old.devices - new.power_w)
        });
        let size_w = assumed.size().max(1.0);
        if let Some((expected_w, given_w)) = moves.max_by(|a, b| a.0.abs().total_cmp(&b.0.abs())) {
            let (share, seen, gain) = (expected_w / size_w, given_w / expected_w, self.gain.unwrap_or(1.0));
            if share.abs() >= LEAST_MOVE / gain.max(1.0) && (seen > gain || !is_limited) {
                self.weight = KEPT * self.weight + share * share;
                let mean = gain + (seen - gain) * share * share / self.weight;
                let believed = mean.clamp(gain / MOST_NEWS.0, gain * MOST_NEWS.1);
                self.weight *= f32::from(believed == mean);
                self.gain = Some(believed.clamp(GAINS.0, GAINS.1));
            }
        }
        self.samples.push_front(new);
        self.samples.truncate(SPAN);
    }

    /// The orders behind the samples so far are in doubt.
    pub fn interrupt(&mut self) {
        self.samples.clear();
    }
}
