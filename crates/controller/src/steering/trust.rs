//! How far the devices of a feeder that report give more or less than they say.

use std::collections::VecDeque;

/// How far one report takes the trust in the devices' word to what it shows.
const LEARNING: f32 = 0.35;
/// While a dead time can make a difference of only this factor, as in a ramp, the trust also moves by this share
/// towards what it would be without one. That is too slow to ring.
const CREEPING: (f32, f32) = (1.3, 0.12);
/// No report counts as further than this from their word, since its baselines may be stale.
const MOST_SURPRISE: f32 = 0.6;
/// A baseline may be stale for 20 s. The median of so many reports, which take a minute, passes over that.
const KEPT: usize = 150;
/// That trails slow devices. So the median of so many stands while it is this near, and counts for nothing at twice as far.
const LATEST: usize = 3;
const DRIFT: f32 = 0.06;
/// The lags may not be known at first. So many reports are each taken alone, and in the end so many are left out.
const EARLY: (usize, usize) = (12, 40);
/// While baselines move, only the median of all counts, once there are so many, or more if they move by more than is owed.
const ENOUGH: f32 = 40.0;

#[derive(Default)]
pub struct Trust {
    /// The share by which they give more.
    pub surplus: f32,
    is_doubted: bool,
    /// What they gave over what they owed, the newest first, and how many such reports there have been.
    ratios: VecDeque<f32>,
    reports: usize,
    /// The same, whatever was asked.
    all: VecDeque<f32>,
}

impl Trust {
    /// They have given so much. By their word they owed the middle figure, or with a dead time anything between the
    /// others. `weight` is 1 if the figures are sure. `unrest_w` is how far their baselines move, if that matters.
    pub fn on_delivery(
        &mut self,
        given_w: f32,
        [least_w, owed_w, most_w]: [f32; 3],
        weight: f32,
        unrest_w: Option<f32>,
    ) {
        let ratio = given_w / owed_w.max(1.0);
        self.all.push_front(ratio);
        self.all.truncate(KEPT);
        let ratio = match unrest_w {
            None => self.usual_ratio(ratio),
            Some(unrest_w) if self.all.len() as f32 >= ENOUGH * (unrest_w / owed_w).max(1.0) => {
                median(&self.all, KEPT)
            }
            Some(_) => return,
        };
        let given_w = ratio * owed_w.max(1.0);
        let surplus = |owed_w: f32| (given_w / owed_w.max(1.0) - 1.0).clamp(-MOST_SURPRISE, MOST_SURPRISE);
        let is_doubted = std::mem::take(&mut self.is_doubted);
        // It goes quickly only as far as every dead time demands.
        let highest = if least_w > 0.0 { surplus(least_w) } else { MOST_SURPRISE };
        let nearest = (self.surplus * f32::from(!is_doubted)).min(highest).max(surplus(most_w));
        let rate = if is_doubted { 1.0 } else { LEARNING };
        self.surplus += rate * weight * (nearest - self.surplus);
        if most_w < CREEPING.0 * least_w {
            self.surplus += CREEPING.1 * weight * (surplus(owed_w) - self.surplus);
        }
    }

    /// It was measured against the wrong lags, so the next measurement replaces it.
    pub fn doubt(&mut self) {
        *self = Self { surplus: self.surplus, is_doubted: true, ..Self::default() };
    }

    /// What is asked has moved, and the devices may be on their way.
    pub fn restart(&mut self) {
        self.reports = 0;
    }

    /// The median of the newer reports. A change of demand passes for delivery only until its baseline is reported.
    fn usual_ratio(&mut self, ratio: f32) -> f32 {
        self.reports += 1;
        self.ratios.push_front(ratio);
        let early = EARLY.0.midpoint(self.reports).clamp(EARLY.0, EARLY.1);
        self.ratios.truncate(self.reports.saturating_sub(early).clamp(1, KEPT));
        let [latest, usual] = [LATEST, KEPT].map(|count| median(&self.ratios, count));
        usual + (latest - usual) * (2.0 - (latest - usual).abs() / DRIFT).clamp(0.0, 1.0)
    }
}

/// Of the first so many.
fn median(ratios: &VecDeque<f32>, count: usize) -> f32 {
    let mut ratios = Vec::from_iter(ratios.iter().copied().take(count));
    let middle = ratios.len() / 2;
    *ratios.select_nth_unstable_by(middle, f32::total_cmp).1
}
