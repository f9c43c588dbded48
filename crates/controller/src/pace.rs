//! When a region gets a command. Each one costs a delivery to every device, so few are sent.

use std::time::Duration;

use nordlicht_core::{ClusterTime, Mono};
use nordlicht_lease::{LONGEST_TAKEOVER, Lease, TERM};
use nordlicht_wire::{Epoch, MAX_HOLD_MS};

use crate::drift::Motion;

/// A device gets six tries before its hold ends. A fleet's mobile links lose five in a row every few hours.
const RENEWAL: Duration = Duration::from_millis(315);
/// Each region renews at its own point of that period, so that the fleet's deliveries don't come in bursts.
/// A slot that comes sooner than this after a command is skipped,
const TOO_SOON: Duration = Duration::from_millis(150);
/// and the renewal then goes at this age. With a takeover, it is within the 900 ms after which devices greet.
pub const OVERDUE: Duration = Duration::from_millis(345);
/// The period while a feeder is limited: its activation follows its load six times a second.
const LIMITED_RENEWAL: Duration = Duration::from_millis(150);
/// Between changes, while the frequency keeps moving.
const CHANGE_GAP: Duration = Duration::from_millis(20);
/// A smaller change of the activation waits for a renewal. It is 2 mHz under the default law.
const LEAST_CHANGE: u16 = 11;
/// A larger change is no part of a drift. It is what 1 Hz a second adds within that gap, with a digest to spare.
const LARGEST_DRIFT: u16 = 170;
/// While the estimate moves this much inside the deadband, the true frequency may be ahead of it and outside.
/// If that then steps back, devices are owed a command, though the activation never left zero.
const STIR_MHZ: u16 = 6;
/// Devices drop a response at 50 mHz from the frequency that it answers. Held FFR stays the same while that moves.
const OUTDATED_MHZ: u16 = 25;
/// A change is said again after this long, for the devices that lost it.
const REPEAT: Duration = Duration::from_millis(40);
/// A device that has lost one command of a drift is only a few millihertz behind, and the next mostly comes sooner.
pub const DRIFT_REPEAT: Duration = Duration::from_millis(125);
/// In a region of fewer devices, over one in a hundred can lose a change, so there it is said again at once.
pub const FEW_DEVICES: u32 = 1000;
const QUICK_REPEAT: Duration = Duration::from_millis(2);
/// A command with less of the lease ahead of it expires before it reaches slow devices.
pub const AMPLE_LEASE: Duration = TERM.saturating_sub(Duration::from_millis(60));

const _: () = {
    assert!(
        TOO_SOON.as_millis() < RENEWAL.as_millis() && RENEWAL.as_millis() < OVERDUE.as_millis(),
        "a renewal usually goes in its slot"
    );
    assert!(6 * RENEWAL.as_millis() <= MAX_HOLD_MS as u128, "a device gets six tries before its hold ends");
    assert!(
        OVERDUE.as_millis() + LONGEST_TAKEOVER.as_millis() < MAX_HOLD_MS as u128 / 2,
        "a takeover takes under half of a hold"
    );
};

/// What a command would say.
#[derive(Clone, Copy, Debug)]
pub struct Content {
    /// `None` is disarmed.
    pub activation: Option<i16>,
    /// The response and the offset. A device that overrules gives the second alone, so they count apart too.
    pub parts: [i16; 2],
    pub frequency_mhz: u16,
    /// The frequency against which devices check the response.
    pub answers_mhz: u16,
    pub quota: u8,
    /// FFR has fired and still gives.
    pub is_held: bool,
    pub motion: Motion,
}

impl Content {
    /// Whether only a gradual move of the frequency sets it apart from `before`.
    fn has_drifted(self, before: Self) -> bool {
        let rest = |it: Self| (it.activation.is_some(), it.quota, it.is_held);
        self.motion != Motion::Sudden
            && rest(self) == rest(before)
            && self.keeps_offset(before)
            && self.parts[0].abs_diff(before.parts[0]) < LARGEST_DRIFT
    }

    fn keeps_offset(self, before: Self) -> bool {
        self.parts[1].abs_diff(before.parts[1]) < LEAST_CHANGE
    }

    /// By how much it changes an activation of `before`, if it differs enough to be sent for its own sake.
    fn change(self, before: Self) -> Option<u16> {
        let (Some(new), Some(old)) = (self.activation, before.activation) else {
            return (self.activation != before.activation).then_some(u16::MAX);
        };
        let is_stirred =
            new == 0 && (old != 0 || self.frequency_mhz.abs_diff(before.frequency_mhz) >= STIR_MHZ);
        let change =
            (0..2).map(|at| self.parts[at].abs_diff(before.parts[at])).fold(new.abs_diff(old), u16::max);
        let is_outdated = self.parts[0] != 0 && self.answers_mhz.abs_diff(before.answers_mhz) >= OUTDATED_MHZ;
        (change >= LEAST_CHANGE || is_stirred || is_outdated || self.quota != before.quota).then_some(change)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    Change,
    Renewal,
}

struct Sent {
    at: Mono,
    epoch: Epoch,
    content: Content,
    is_limited: bool,
    is_short_lived: bool,
    /// For a change: after how long it is said again.
    repeat: Option<Duration>,
}

#[derive(Default)]
pub struct Pace {
    is_small: bool,
    last: Option<Sent>,
    /// When the last change went, and how large it was with those that it overtook.
    changed: (Mono, u16),
}

/// When a region's last slot for a renewal began. `place` is its point in the period, from 0 to 1.
pub fn last_slot(now: Mono, time: ClusterTime, place: f32) -> Mono {
    let shifted = time.0 + RENEWAL.mul_f32(place).as_micros() as u64;
    Mono(now.0.saturating_sub(shifted % RENEWAL.as_micros() as u64))
}

impl Pace {
    pub fn configure(&mut self, enrolled: u32) {
        self.is_small = enrolled < FEW_DEVICES;
    }

    /// `binds` says whether a limit would bind now. `slot` is from [`last_slot`].
    pub fn due(&self, now: Mono, lease: Lease, content: Content, binds: bool, slot: Mono) -> Option<Reason> {
        let Some(last) = self.last.as_ref().filter(|last| last.epoch == lease.epoch) else {
            return Some(Reason::Change);
        };
        let (age, (changed_at, changed_by)) = (now.since(last.at), self.changed);
        let is_change_due = match content.change(last.content) {
            Some(_)
                if content.motion == Motion::Led
                    && last.content.motion == Motion::Led
                    && content.has_drifted(last.content) =>
            {
                now.since(changed_at) >= CHANGE_GAP
            }
            // A step may show in stages. The rest of it goes at once, if the first stages may be the lesser half. A
            // steady ramp adds less than this within the gap.
            Some(change) => match now.since(changed_at) {
                since if since < CHANGE_GAP / 3 => change > changed_by / 2,
                since => since >= CHANGE_GAP || change > changed_by,
            },
            None => last
                .repeat
                .is_some_and(|it| age >= if content.motion == Motion::Sudden { it.min(REPEAT) } else { it }),
        };
        if is_change_due || (last.is_short_lived && lease.until.since(now) >= AMPLE_LEASE) {
            return Some(Reason::Change);
        }
        let is_renewal_due = if binds || last.is_limited {
            age >= LIMITED_RENEWAL
        } else {
            age >= OVERDUE || slot.since(last.at) >= TOO_SOON
        };
        is_renewal_due.then_some(Reason::Renewal)
    }

    /// Whether no change or repeat can be waiting for its time.
    pub fn is_settled(&self, now: Mono) -> bool {
        now.since(self.changed.0) >= 2 * REPEAT
    }

    pub fn on_sent(&mut self, now: Mono, lease: Lease, content: Content, is_limited: bool) {
        let change = self.last.as_ref().map_or(Some(0), |last| content.change(last.content));
        let before = self.last.as_ref().map(|last| last.content);
        if let Some(change) = change {
            let earlier = if now.since(self.changed.0) < CHANGE_GAP { self.changed.1 } else { 0 };
            // Nothing may hold back an emergency stop.
            let size = earlier.saturating_add(change).min(u16::MAX - 1);
            // A lead, and its end, make a change larger. So such a change holds back no step.
            let has_led = before.is_some_and(|before| {
                [before.motion, content.motion].contains(&Motion::Led) && content.keeps_offset(before)
            });
            self.changed = (now, if has_led { 0 } else { size });
        }
        let repeat = change.map(|_| match before {
            _ if self.is_small => QUICK_REPEAT,
            Some(before) if content.has_drifted(before) => DRIFT_REPEAT,
            _ => REPEAT,
        });
        let is_short_lived = lease.until.since(now) < AMPLE_LEASE;
        self.last = Some(Sent { at: now, epoch: lease.epoch, content, is_limited, is_short_lived, repeat });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CALM: Content = Content {
        activation: Some(0),
        parts: [0; 2],
        frequency_mhz: 50_000,
        answers_mhz: 50_000,
        quota: 16,
        is_held: false,
        motion: Motion::Sudden,
    };

    /// The milliseconds at which commands go out in two seconds, after the first and its repeat.
    fn commands_of(devices: u32, content: impl Fn(u64) -> Content) -> Vec<u64> {
        let mut pace = Pace::default();
        pace.configure(devices);
        let sends = |&ms: &u64| {
            let now = Mono(1_000_000 + ms * 1000);
            let (lease, slot) =
                (Lease { epoch: Epoch(1), until: now + TERM }, last_slot(now, ClusterTime(ms * 1000), 0.0));
            pace.due(now, lease, content(ms), false, slot)
                .map(|_| pace.on_sent(now, lease, content(ms), false))
                .is_some()
        };
        (0..2000).filter(sends).skip(2).collect()
    }

    fn commands(activation: impl Fn(u64) -> i16) -> Vec<u64> {
        commands_of(10_000, |ms| Content { activation: Some(activation(ms)), ..CALM })
    }

    #[test]
    fn a_step_goes_at_once_even_just_after_a_renewal_or_its_own_first_stage() {
        let sent = commands(|ms| [(319, 700), (317, 30), (0, 0)].iter().find(|step| ms >= step.0).unwrap().1);
        assert_eq!(sent[..5], [315, 317, 319, 359, 630]);
    }

    #[test]
    fn a_first_stage_of_nearly_half_does_not_hold_back_the_rest() {
        let sent =
            commands(|ms| [(103, 180), (100, 111), (0, 0)].iter().find(|step| ms >= step.0).unwrap().1);
        assert_eq!(sent[..3], [100, 103, 143]);
    }

    #[test]
    fn a_change_is_said_twice_and_renewals_then_find_their_turn_again() {
        assert_eq!(commands(|ms| if ms < 160 { 0 } else { 700 }), [160, 200, 545, 890, 1235, 1575, 1890]);
        let sent = commands_of(50, |ms| Content { activation: Some(if ms < 100 { 0 } else { 700 }), ..CALM });
        assert_eq!(sent[..3], [100, 102, 315]);
    }

    #[test]
    fn a_stop_never_waits_and_a_new_quota_does_not_wait_for_a_renewal() {
        let sent = commands_of(10_000, |ms| match ms {
            100 | 102 => Content { activation: None, ..CALM },
            200.. => Content { quota: 255, ..CALM },
            _ => CALM,
        });
        assert_eq!(sent[..6], [100, 101, 102, 103, 143, 200]);
    }

    #[test]
    fn a_response_that_changes_beside_a_large_offset_does_not_wait_for_a_renewal() {
        let parts = |ms| [if ms < 100 { 1000 } else { 444 }, 900];
        let sent = commands_of(10_000, |ms| Content { activation: Some(1000), parts: parts(ms), ..CALM });
        assert_eq!(sent[0], 100);
    }

    /// A drift whose aim moves every 90 ms, until 900 ms.
    fn led(ms: u64) -> Content {
        let response = 100 + 35 * (ms.min(900) / 90) as i16;
        Content { activation: Some(response), parts: [response, 0], motion: Motion::Led, ..CALM }
    }

    #[test]
    fn only_the_last_command_of_a_drift_is_repeated() {
        assert_eq!(
            commands_of(10_000, led)[..12],
            [90, 180, 270, 360, 450, 540, 630, 720, 810, 900, 1025, 1260]
        );
    }

    #[test]
    fn whatever_is_no_drift_goes_at_once_just_after_a_drifts_command_and_is_soon_repeated() {
        let drifted = led(181);
        let moved = |by: i16| Content { activation: Some(170 + by), parts: [170 + by, 0], ..drifted };
        for news in [
            Content { motion: Motion::Sudden, ..moved(12) },
            Content { is_held: true, ..moved(12) },
            moved(200),
            Content { activation: Some(182), parts: [170, 12], ..drifted },
            Content { activation: None, parts: [0; 2], ..drifted },
        ] {
            let sent = commands_of(10_000, |ms| if ms < 181 { led(ms) } else { news });
            assert_eq!(sent[..4], [90, 180, 181, 221], "{news:?}");
        }
    }

    #[test]
    fn a_brush_with_the_deadband_is_answered_and_noise_within_it_is_not() {
        let mhz = |ms| if (100..110).contains(&ms) { 50_019 } else { 50_000 + ms as u16 % 3 };
        assert_eq!(
            commands_of(10_000, |ms| Content { frequency_mhz: mhz(ms), ..CALM })[..4],
            [100, 120, 160, 315]
        );
    }

    #[test]
    fn a_wobbling_or_swinging_estimate_makes_few_commands() {
        assert!(commands(|ms| 500 + (ms % 2) as i16 * 10).len() <= 6);
        let swing = commands(|ms| (1000.0 * (ms as f64 * std::f64::consts::TAU / 1000.0).sin()) as i16);
        assert!((80..=105).contains(&swing.len()), "{}", swing.len());
    }
}
