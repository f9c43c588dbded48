//! What a feeder's reports of power teach: who obeys, how quickly, and how strongly.

use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::message::power::{ClassPower, FeederPower};

use super::{AROUND, DOWN, Feeder, SLACK};
use crate::steering::gauge::Sample;
use crate::steering::response::{FULL, LAG_S, LONGEST_DELAY, Swing, side_of, sides};
use crate::steering::{makeup, speeds};

/// The share of their headroom by which [`SLACK`] may change what batteries give, in a report that is to show lags.
const MOST_BLUR: f32 = 0.04;
/// Delivery says little of the devices' word while it changes by more than this share within [`AROUND`],
const CALM: f32 = 0.15;
/// or while it is not well above this share of the headroom.
const FAINT: f32 = 0.01;
/// Headroom that is this many times what was last reported has come back.
const MORE: f32 = 1.2;

/// What a feeder's report needs of its region.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    /// The mean headroom of a device of each class.
    pub typical: &'a Swing,
    /// A known order may have held in the report's window.
    pub is_told: bool,
    /// Since when commands that name the classes have been given, and are not seen to fail nearly everywhere.
    pub armed_since: Option<Mono>,
    pub is_dispatching: bool,
}

impl Feeder {
    /// `at` is the end of the window.
    pub fn on_power(&mut self, [at, now]: [Mono; 2], power: &FeederPower, context: Context<'_>) {
        let Context { typical, is_told, .. } = context;
        let is_first = !std::mem::replace(&mut self.has_reported, true);
        let old = self.makeup.is_reported().then(|| self.each_for_limit(typical));
        if !self.makeup.on_power(at, power, self.enrolled as f32) {
            return;
        }
        let new = self.each_for_limit(typical);
        if let Some(old) = old
            && self.bounds.held(&old).is_some_and(|(side, _)| new.total()[side] > MORE * old.total()[side])
        {
            self.bounds.on_more_headroom(&old, &new);
        }
        if makeup::holding(power).size() == 0.0 {
            self.seen = 0.0;
        } else {
            self.has_obeyed = true;
            if is_first || !is_told {
                self.assume_reported(power, is_told);
            }
        }
        let is_commanded = context.armed_since.is_some_and(|since| at >= since + 2 * AROUND);
        self.makeup.on_obedience(is_commanded.then_some(power), typical);
        if !is_commanded || at < self.recovered {
            self.makeup.speeds.interrupt();
            return self.makeup.gauge.interrupt();
        }
        let (age, is_limited) =
            (now.since(at) + DOWN, self.limited.is_some_and(|last| at < last + 6 * AROUND));
        let all_obey = makeup::holding(power).total().iter().sum::<f32>()
            >= 0.9 * makeup::offered(power).total().iter().sum::<f32>();
        let unrest_w = self.watch_baselines((at, age), power, all_obey, context.is_dispatching);
        if all_obey && (unrest_w.is_none() || is_limited) {
            self.learn_lags(age, power, is_limited);
        } else {
            self.makeup.speeds.interrupt();
        }
        self.learn_gain((at, age), power, typical, is_limited);
        if context.is_dispatching && self.makeup.is_steady() && self.makeup.is_sample() {
            self.learn_trust(age, power, unrest_w);
        }
    }

    /// What orders before this controller's time have left. Quick classes show a known order sooner than any report.
    fn assume_reported(&mut self, power: &FeederPower, is_told: bool) {
        for class in (0..4).filter(|class| !is_told || LAG_S[*class] > 1.0) {
            self.past.assume(class, reported(&power.classes[class]));
        }
        let order = makeup::offered(power).order_for(makeup::delivered_w(power));
        self.seen = order.clamp(-FULL, FULL) * f32::from(!is_told);
        self.bounds.forget_demand();
    }

    /// Returns how far they move, if that matters.
    fn watch_baselines(
        &mut self,
        (at, age): (Mono, Duration),
        power: &FeederPower,
        all_obey: bool,
        is_dispatching: bool,
    ) -> Option<f32> {
        let holding = self.makeup.speeds.spread(makeup::holding(power));
        let owed_w = self.past.window(age).watts(&holding).abs().max(FAINT * holding.size());
        let lessons = (self.makeup.trust.surplus, self.makeup.speeds.lags());
        if all_obey && let Some((surplus, lags)) = self.baseline.on_power(at, power, owed_w, lessons) {
            if is_dispatching {
                self.makeup.trust.surplus = surplus;
            }
            if self.makeup.speeds.go_back(lags) {
                self.bounds.forget_demand();
            }
        }
        self.baseline.unrest_w(owed_w)
    }

    fn learn_lags(&mut self, age: Duration, power: &FeederPower, is_limited: bool) {
        let responses = speeds::delays().map(|delay| self.past.window(age + delay));
        // In the midst of a step, a link's delay would pass for a lag.
        let [earlier, later] = [age + SLACK, age.saturating_sub(SLACK)].map(|age| self.past.window(age).0[0]);
        let is_sharp = (0..2).all(|side| (later[side] - earlier[side]).abs() < MOST_BLUR);
        if (is_sharp || is_limited) && self.makeup.speeds.on_power(power, responses, is_limited) {
            self.makeup.trust.doubt();
            self.bounds.forget_demand();
        }
    }

    /// Of the devices without a report.
    fn learn_gain(
        &mut self,
        (at, age): (Mono, Duration),
        power: &FeederPower,
        typical: &Swing,
        is_limited: bool,
    ) {
        let devices = makeup::unreported_obeying(power);
        let assumed = self.makeup.assumed(devices, typical);
        let ([least_w, most_w], told_w) =
            (self.range_w(age, LONGEST_DELAY, &assumed), self.past.window(age).watts(&assumed));
        // A limit's orders never rest. It gains only from a higher gain, which is safe to believe too soon.
        let told = if is_limited { [told_w; 3] } else { [least_w, told_w, most_w] }
            .map(|it| it / assumed.size().max(1.0));
        let sample = Sample { at, devices: devices.iter().sum(), power_w: power.unreported_w as f32, told };
        self.makeup.gauge.on_sample(sample, assumed.size(), is_limited);
    }

    fn learn_trust(&mut self, age: Duration, power: &FeederPower, unrest_w: Option<f32>) {
        let holding = self.makeup.speeds.spread(makeup::holding(power));
        let promised_w = self.past.window(age).watts(&holding);
        let [least_w, most_w] = self.past.range_w([age.saturating_sub(AROUND), age + AROUND], &holding);
        if (most_w - promised_w).max(promised_w - least_w) < CALM * promised_w.abs() {
            let (sign, all_w) = (promised_w.signum(), holding.total()[side_of(promised_w)]);
            let weight = promised_w.powi(2) / (promised_w.powi(2) + (FAINT * all_w).powi(2));
            let [one, other] =
                self.range_w(age, self.makeup.speeds.longest_delay(), &holding).map(|watts| sign * watts);
            let owed_w = [one.min(other), promised_w.abs(), one.max(other)];
            self.makeup.trust.on_delivery(sign * makeup::delivered_w(power), owed_w, weight, unrest_w);
        }
    }
}

/// The shares of its headroom that a class gives, by its baselines.
fn reported(class: &ClassPower) -> [f32; 2] {
    let delivered_w = class.delivered_w as f32;
    sides(
        (FULL * delivered_w / (class.offered.towards(delivered_w.into()) as f32).max(1.0)).clamp(-FULL, FULL),
    )
}
