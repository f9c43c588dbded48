//! Turns a dispatch in watts into an offset of the activation.
//!
//! The offset is the watts over the headroom that obeys. No error is integrated, so neither limits nor the frequency
//! can wind it up. Two corrections follow a change of the dispatch, and fade or rest once it is old: quick devices
//! *lead* by what slow ones have yet to give, and the *gain* is what devices give over what they say.

use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::message::control::Load;
use nordlicht_core::message::power::Dispatching;
use nordlicht_wire::Meter;

use super::FULL;
use super::counted::WHOLE;
use super::feeder::Feeder;
use super::swing::{Swing, Ways};

/// The time constant of the slowest devices, which are heat pumps.
const SLOWEST: Duration = Duration::from_secs(20);
/// The most lead, as a share of the change. It bounds the overshoot of devices that are not as slow as their class.
const MOST_LEAD: f32 = 0.25;
/// Slow devices get the lead too, so it feeds back. Well under 1, that dies away however they lag or wait.
const MOST_FEEDBACK: f32 = 0.5;
/// Outside these, something other than the devices' strength is amiss.
const GAINS: [f32; 2] = [0.65, 1.6];
/// The looks of the time for which devices may wait before they act, of the oldest reading in a fresh load, and of a second.
const WAIT: usize = 27;
const OLDEST: usize = (Load::FRESH.as_millis() as usize + Meter::Slower.gap_ms() as usize) / 100;
const SECOND: usize = 10;
/// Devices have settled once their gain moves by less than this in a second. A ramp or a lag moves it by more.
const SETTLED: f32 = 0.02;
/// What a smaller activation gives is lost in the errors of the baselines.
const LEAST_MEASURED: f32 = 0.03;
/// Once less than this share of the activation is new, a difference is more likely one of the baselines. The gain then
/// only returns towards the devices' word.
const NEW: f32 = 0.2;
/// A smaller offset is too coarse, so it goes back and forth between two steps,
const COARSE: f32 = 50.0;
/// and makes up for its rounding within about this time.
const ROUNDING: Duration = Duration::from_millis(500);

/// What some devices with current baselines give, and are to give without the lead. Relief is no part of either.
#[derive(Clone, Copy, Default)]
struct Tally {
    swing: Swing,
    delivered_w: f32,
    moved: Swing,
    aim_w: f32,
}

/// A region's feeders, added up.
#[derive(Default)]
pub struct Delivery {
    quick: Tally,
    slow: Tally,
    /// Heard or not.
    all_quick: Swing,
    all_slow: Swing,
    obeying: Swing,
    /// The feeders that have no current baseline, by their devices' word.
    unmeasured: Tally,
    /// The longest that devices say they wait.
    wait: Ways<Duration>,
    /// The loads may be so much older than usual.
    behind: Duration,
}

impl Delivery {
    /// `aim` is the feeder's activation without the lead.
    pub fn add(&mut self, now: Mono, feeder: &Feeder, aim: f32) {
        self.all_slow = self.all_slow + feeder.devices.slow();
        self.all_quick = self.all_quick + (feeder.devices.counted() - feeder.devices.slow());
        self.obeying = self.obeying + feeder.obeying;
        self.wait = Ways::new(|way| self.wait.towards(way).max(feeder.devices.longest_wait(way)));
        self.behind = self.behind.max(feeder.behind(now));
        let holdings = feeder.devices.within_claims(feeder.load(now));
        let [quick, slow] = holdings.map(|it| Swing::from(it.headroom) - it.outdated.into());
        // However few are heard, they say more of their feeder than other feeders do.
        let heard = quick + slow;
        let unmeasured =
            Swing::new(|way| if heard.towards(way) > 0.0 { 0.0 } else { feeder.obeying.towards(way) });
        let weights = (feeder.obeying - unmeasured).share_of(heard);
        self.unmeasured.swing = self.unmeasured.swing + unmeasured;
        self.unmeasured.aim_w += unmeasured.at(aim) * (1.0 - feeder.relief_in(aim));
        for (tally, swing, holding) in
            [(&mut self.quick, quick, holdings[0]), (&mut self.slow, slow, holdings[1])]
        {
            tally.swing = tally.swing + swing * weights;
            let weight = weights.towards(aim) * (1.0 - feeder.relief_in(aim));
            tally.delivered_w += weight * holding.delivered_w as f32;
            tally.moved = tally.moved + Swing::from(holding.moved) * weight;
            tally.aim_w += weight * swing.at(aim);
        }
    }
}

/// Shares of the headroom heard, at one time.
#[derive(Clone, Copy, Default)]
struct Look {
    aim: f32,
    delivered: f32,
}

pub struct Dispatcher {
    /// All that a standby needs to go on without a step.
    pub state: Dispatching,
    /// By the devices' word, unless there is no dispatch.
    asked: Option<f32>,
    /// The last of those other than 0. The gain is of its direction, and is measured only while the devices move that way.
    pub way: f32,
    /// The gain could not be measured since the activation was last new.
    is_ungauged: bool,
    /// It has never been measured on nearly all feeders, and takes the rest at their word.
    is_partial: bool,
    /// The newest first.
    looks: [Look; WAIT + OLDEST],
    /// The offset before and after rounding, and the rounding that is still to be made up for.
    exact: f32,
    rounded: f32,
    owed: f32,
}

impl Default for Dispatcher {
    fn default() -> Self {
        let (asked, way, is_ungauged, is_partial, exact, rounded, owed) = Default::default();
        Self {
            state: Dispatching { gain: 1.0, lead: 0.0, reach: [0.0; 2] },
            asked,
            way,
            is_ungauged,
            is_partial,
            looks: [Look::default(); _],
            exact,
            rounded,
            owed,
        }
    }
}

impl Dispatcher {
    /// The offset for a dispatch that needs this activation by the devices' word.
    pub fn offset(&mut self, asked: Option<f32>) -> i16 {
        let Some(asked) = asked else {
            *self = Self::default();
            return 0;
        };
        if asked != 0.0 && std::mem::replace(&mut self.way, asked) * asked < 0.0 {
            self.state.gain = 1.0;
        }
        self.asked = Some(asked);
        self.exact = FULL * (asked / self.state.gain + self.state.lead).clamp(-1.0, 1.0);
        let owed = if self.exact != 0.0 && self.exact.abs() < COARSE { self.owed } else { 0.0 };
        self.rounded = (self.exact + owed).round();
        self.rounded as i16
    }

    pub fn is_idle(&self) -> bool {
        self.asked.is_none()
    }

    /// Call it ten times a second. Slow devices fall back while the region `is_ignored`.
    pub fn follow(&mut self, elapsed: Duration, delivery: &Delivery, is_ignored: bool) {
        let owed = self.owed + (self.exact - self.rounded) * elapsed.div_duration_f32(ROUNDING);
        self.owed = owed.clamp(-0.5, 0.5);
        let (asked, closed) =
            (self.asked.unwrap_or(0.0).clamp(-1.0, 1.0), elapsed.div_duration_f32(SLOWEST).min(1.0));
        let held = if is_ignored { 0.0 } else { asked };
        let [least, most] = self.state.reach.map(|it| it + closed * (held - it));
        self.state.reach = [least.min(asked), most.max(asked)];
        let [risen, fallen] = self.state.reach.map(|it| asked - it);

        self.is_ungauged |= risen.max(-fallen) >= NEW * asked.abs();
        let unmeasured = delivery.unmeasured.swing.share_of(delivery.obeying).towards(self.way);
        let is_partial =
            (self.is_partial || self.state.gain == 1.0) && (1.0 - WHOLE..=0.5).contains(&unmeasured);
        if let Some(gain) =
            self.measured_gain(delivery, if is_partial { delivery.unmeasured } else { Tally::default() })
        {
            self.is_ungauged |= std::mem::replace(&mut self.is_partial, is_partial) && !is_partial;
            let (old, is_new) = (self.state.gain, std::mem::take(&mut self.is_ungauged));
            self.state.gain = if is_new { gain } else { gain.clamp(old.min(1.0), old.max(1.0)) };
        }

        let (Delivery { slow, all_quick, all_slow, .. }, Dispatching { gain, lead, .. }) =
            (delivery, self.state);
        let lead = match slow.swing.towards(asked) {
            0.0 => lead * (1.0 - closed),
            heard_w => {
                let lacking = (slow.aim_w - slow.delivered_w / gain) / heard_w;
                lacking * (all_slow.towards(asked) / all_quick.towards(asked).max(1.0)).min(MOST_FEEDBACK)
            }
        };
        // It only ever adds to a change, and fades with it, so errors of the baselines leave no lasting lead.
        self.state.lead = lead.clamp(MOST_LEAD * fallen / gain, MOST_LEAD * risen / gain);
    }

    /// The nearest gain that explains what devices give by some activation of late, if they have settled. Those of `trusted` give their aim.
    fn measured_gain(
        &mut self,
        Delivery { quick, slow, obeying, wait, behind, .. }: &Delivery,
        trusted: Tally,
    ) -> Option<f32> {
        let aim_w = quick.aim_w + slow.aim_w + trusted.aim_w;
        let heard_w = (quick.swing + slow.swing + trusted.swing).towards(aim_w).max(1.0);
        // Devices that seem to move against the activation may have meters with a reversed sign, so they cause no shortfall.
        let (net_w, against_w) = (
            quick.delivered_w + slow.delivered_w + trusted.aim_w,
            (quick.moved + slow.moved).towards(-aim_w),
        );
        let short_w = (aim_w.signum() * (aim_w - net_w)).max(0.0);
        let delivered_w = net_w + short_w.min(2.0 * against_w).copysign(aim_w);
        let look = Look { aim: aim_w / heard_w, delivered: delivered_w / heard_w };
        self.looks.rotate_right(1);
        self.looks[0] = look;

        // A load is held against the activations of its own time, however long it has been the newest.
        let behind = (behind.as_millis() as usize / 100).min(OLDEST);
        let (looks, gain) = (&self.looks[..WAIT + behind], look.delivered / look.aim);
        let is_settled =
            looks[..SECOND].iter().all(|it| (it.delivered / it.aim - gain).abs() <= SETTLED * gain);
        let is_measured = heard_w >= WHOLE * obeying.towards(aim_w)
            && looks.iter().all(|it| it.aim * self.way.signum() >= LEAST_MEASURED);
        // An earlier activation explains nothing once devices have had their wait for a steady one, and have moved away from it.
        let recent =
            &looks[..(SECOND + wait.towards(self.way).as_millis() as usize / 100).min(WAIT) + behind];
        let is_steady = recent.iter().all(|it| (it.aim / look.aim - 1.0).abs() <= SETTLED);
        let is_left =
            |it: &Look| is_steady && (it.delivered - look.delivered) / (it.aim - look.aim) >= gain / 2.0;
        let gains = looks.iter().filter(|it| !is_left(it)).map(|it| look.delivered / it.aim);
        let [least, most] =
            gains.fold([f32::MAX, f32::MIN], |[least, most], it| [least.min(it), most.max(it)]);
        (is_settled && is_measured && (GAINS[0]..=GAINS[1]).contains(&gain))
            .then(|| self.state.gain.clamp(least, most))
            // Under a steady activation, no earlier one keeps the gain further from the devices' word than it now shows.
            .map(|nearest| if is_steady { gain.clamp(nearest.min(1.0), nearest.max(1.0)) } else { nearest })
    }
}
