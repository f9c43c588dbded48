//! The agent's one charging profile: when it is sent, looked at and cleared. It owns no socket or clock.
//!
//! **Invariant:** every profile ends by itself, none is under the minimum current, and none allows more than the
//! charger would without it. It is a `TxProfile`, in a transaction that the agent has numbered. Profiles of that purpose
//! end with their transaction, so it can replace none that an installer or an earlier central system has left.

use nordlicht_device::DeviceTime;
use serde_json::{Value, json};

use super::allowance::{Allowance, BLUR_S};
use super::frame::date;
use super::meter::{DATED_MS, Measured};
use super::{Config, Time};
use crate::ms_between;

/// Each profile replaces the one before. The number spells "NL".
const PROFILE_ID: i32 = 0x4E4C;
/// Cars take seconds to follow a profile, and chargers may keep each in flash.
const APART_MS: u64 = 5000;
/// During an order the charger's schedule is read this often, since its owner may change it.
const LOOK_MS: u64 = 2000;
/// It is read this far beyond the life of a profile.
const AHEAD_S: i64 = 90;
/// A release that doesn't count yet is sent again after this.
const CLEAR_AGAIN_MS: u64 = 1000;
/// A charger that can't be tried just now is asked again after this,
const SOON_MS: u64 = 10_000;
/// one that has failed after this,
pub const RETRY_MS: u64 = 60_000;
/// and one that has broken its word after this.
const DISTRUST_MS: u64 = 600_000;
/// A car must follow a limit within 5 s. It ignores one if it is still this far over it after this long.
const IGNORED: (f64, u64) = (1.5, 20_000);
/// A trial profile lasts so long, and lowers the schedule by at least so much.
const TRIAL: (i64, f64) = (2 * BLUR_S, 1.0);

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Profile {
    from_s: i64,
    until_s: i64,
    amps: f64,
    phases: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// Reads the schedule, at this second.
    Look(i64),
    Set(Profile),
    /// It counts only if no profile was unanswered when it was sent.
    Clear {
        counts: bool,
    },
}

/// A charger offers nothing until a profile that lies ahead has shown in its schedule, and has gone again when cleared.
#[derive(Clone, Copy, Default, PartialEq)]
enum Trial {
    #[default]
    Due,
    Shows(Profile),
    Goes(Profile),
    Passed,
}

/// It outlives each connection, as the charger's profile does.
#[derive(Default)]
pub struct Limiter {
    order_a: Option<f64>,
    /// The order has yet to be sent, or to be renewed.
    is_owed: bool,
    /// The car draws on one phase. That may be by a profile that the schedule doesn't spell out.
    has_one_phase: bool,
    /// It fits the schedule that has just been read.
    next: Option<Profile>,
    /// The last that was sent and its end, until a release counts.
    held: Option<(Profile, DeviceTime)>,
    /// The charger may still be saving that, even after a timeout or on another connection.
    is_unanswered: bool,
    clear_due: Option<DeviceTime>,
    has_clear_failed: bool,
    allowance: Option<Allowance>,
    looks_from: DeviceTime,
    sets_from: DeviceTime,
    trial: Trial,
    /// Why it offers nothing, and when it gets another trial.
    bar: Option<(&'static str, DeviceTime)>,
    /// A limit that the car is over, and since when.
    over: Option<(f64, DeviceTime)>,
}

impl Limiter {
    /// An earlier agent or connection may have left a profile.
    pub fn on_connected(&mut self, now: DeviceTime) {
        if self.trial != Trial::Passed {
            self.start_over(now);
        }
        self.on_order(now, None);
        self.clear_due = Some(now);
    }

    /// The charger has another transaction or has rebooted, so it is tried anew.
    pub fn start_over(&mut self, now: DeviceTime) {
        (self.trial, self.order_a) = (Trial::Due, None);
        self.release(now);
    }

    pub fn on_order(&mut self, now: DeviceTime, order_a: Option<f64>) {
        self.order_a = order_a.filter(|_| self.trial == Trial::Passed);
        self.is_owed = self.order_a.is_some();
        self.looks_from = self.looks_from.min(self.sets_from);
        if self.order_a.is_none() && self.trial == Trial::Passed {
            self.release(now);
        }
    }

    fn release(&mut self, now: DeviceTime) {
        (self.next, self.over) = (None, None);
        self.clear_due = self.clear_due.or(self.held.map(|_| now));
    }

    fn fail(&mut self, now: DeviceTime, why: &'static str, for_ms: u64) {
        let until = self.bar.map_or(now, |it| it.1).max(now.plus_ms(for_ms));
        self.bar = Some((why, until));
        self.start_over(now);
    }

    /// Why it offers nothing.
    pub fn bar(&self) -> Option<&'static str> {
        match self.trial {
            _ if self.has_clear_failed => Some("it does not confirm the end of a limit"),
            Trial::Passed => None,
            _ => Some(self.bar.map_or("it has yet to pass a trial of a charging profile", |it| it.0)),
        }
    }

    /// Whether the charger may hold a profile of the agent's.
    pub fn may_hold(&self) -> bool {
        self.held.is_some()
    }

    pub fn is_limited(&self) -> bool {
        self.may_hold() && !matches!(self.trial, Trial::Shows(_) | Trial::Goes(_))
    }

    pub fn must_clear(&self, now: DeviceTime) -> bool {
        self.clear_due.is_some_and(|at| at <= now)
    }

    /// It stays due until [`Self::on_sent`]. `is_own` if the charger is in a transaction that the agent has numbered.
    pub fn step(&mut self, Time { steady: now, wall_ms }: Time, is_own: bool) -> Option<Step> {
        if self.held.take_if(|(_, end)| now >= *end).is_some() {
            self.is_unanswered = false;
        }
        if self.clear_due.is_some() {
            return self.must_clear(now).then_some(Step::Clear { counts: !self.is_unanswered });
        }
        let looks = match self.trial {
            Trial::Due => now >= self.sets_from && self.bar.is_none_or(|(_, until)| now >= until),
            Trial::Shows(_) | Trial::Goes(_) => true,
            Trial::Passed => self.order_a.is_some() && now >= self.looks_from,
        };
        self.next.map(Step::Set).or(looks.then_some(Step::Look(wall_ms / 1000))).filter(|_| is_own)
    }

    pub fn on_sent(&mut self, Time { steady: now, wall_ms }: Time, step: Step) {
        if let Step::Set(profile) = step {
            let end = now.plus_ms((1000 * profile.until_s + DATED_MS - wall_ms).max(0) as u64);
            // The charger may keep the last profile, if it fails to take this one.
            self.held = Some((profile, self.held.map_or(end, |it| it.1.max(end))));
            (self.next, self.is_unanswered, self.sets_from) = (None, true, now.plus_ms(APART_MS));
        }
    }

    /// The charger has answered a profile for which the agent had stopped waiting.
    pub fn on_late_answer(&mut self, now: DeviceTime) {
        (self.is_unanswered, self.clear_due) = (false, Some(now));
    }

    /// `None` if the call has timed out.
    pub fn on_answer(&mut self, time: Time, config: &Config, step: Step, answer: Option<&Value>) {
        let (now, status) = (time.steady, answer.and_then(|it| it["status"].as_str()));
        match step {
            Step::Look(asked_s) => {
                let seconds = [asked_s, time.wall_ms / 1000];
                match answer.and_then(|it| Allowance::read(it, seconds, horizon_s(config))) {
                    // The answer may show a profile that is about to go.
                    _ if self.clear_due.is_some() => {}
                    Some(shown) if self.trial == Trial::Passed => self.on_look(time, config, shown),
                    Some(shown) => self.on_trial_look(now, config, shown),
                    None => self.fail(now, "it does not show its schedule in amperes", RETRY_MS),
                }
            }
            Step::Set(_) => {
                self.is_unanswered = answer.is_none();
                match status {
                    Some("Accepted") => {}
                    Some(_) => self.fail(now, "it refuses a charging profile", RETRY_MS),
                    None => self.fail(now, "it fails to answer a charging profile", RETRY_MS),
                }
            }
            Step::Clear { counts } => {
                self.has_clear_failed = !matches!(status, Some("Accepted" | "Unknown"));
                if counts && !self.has_clear_failed {
                    (self.clear_due, self.held) = (None, None);
                } else if counts || self.is_unanswered {
                    self.clear_due =
                        Some(now.plus_ms(if self.may_hold() { CLEAR_AGAIN_MS } else { SOON_MS }));
                }
            }
        }
    }

    fn on_look(&mut self, Time { steady: now, wall_ms }: Time, config: &Config, shown: Allowance) {
        self.allowance = match self.held {
            Some((held, _)) => {
                self.allowance.as_ref().and_then(|known| shown.behind_own(held.until_s, held.amps, known))
            }
            None => Some(shown),
        };
        self.looks_from = now.plus_ms(LOOK_MS);
        let Some(allowance) = &self.allowance else {
            (self.is_owed, self.looks_from) = (true, now);
            return self.release(now);
        };
        let Some(amps) = self.order_a.filter(|_| self.is_owed) else { return };
        if now < self.sets_from {
            return self.looks_from = self.looks_from.min(self.sets_from);
        }
        let (from_s, wall_s) = (allowance.seconds().start, wall_ms / 1000);
        let life_until_s = wall_s + i64::from(config.profile_s.0);
        match allowance.room(from_s, amps).filter(|(_, until_s)| *until_s > wall_s) {
            Some((phases, until_s)) => {
                self.next = Some(self.profile(from_s, until_s.min(life_until_s), amps, phases));
                self.is_owed = until_s < life_until_s;
            }
            // The charger's own limit is the lower one.
            None => self.release(now),
        }
    }

    fn profile(&self, from_s: i64, until_s: i64, amps: f64, phases: Option<u8>) -> Profile {
        // A profile that names no phases allows three.
        let phases = phases.or(self.has_one_phase.then_some(1)).filter(|it| (1..3).contains(it));
        Profile { from_s, until_s, amps, phases }
    }

    fn on_trial_look(&mut self, now: DeviceTime, config: &Config, shown: Allowance) {
        let (least_a, (length_s, step_a)) = (f64::from(config.min_current_a.0), TRIAL);
        let is_lowered = |second| shown.at(second).map(|it| it.amps < least_a + step_a / 2.0);
        match self.trial {
            Trial::Shows(it) => match [it.from_s + BLUR_S, it.until_s + BLUR_S].map(is_lowered) {
                [Some(true), Some(false)] => {
                    self.trial = Trial::Goes(it);
                    self.release(now);
                }
                _ => self.fail(now, "it accepts a profile, and its schedule doesn't show that", RETRY_MS),
            },
            Trial::Goes(it) => match is_lowered(it.from_s + BLUR_S) {
                Some(false) => (self.trial, self.bar) = (Trial::Passed, None),
                _ => self.fail(now, "it keeps a profile that it says it has cleared", DISTRUST_MS),
            },
            // The trial lies as far ahead as it can, so that it is cleared before any car notices it.
            _ => {
                let room = shown.seconds().rev().find_map(|first_s| {
                    let (phases, until_s) = shown.room(first_s, least_a + step_a)?;
                    let from_s = first_s + BLUR_S;
                    (from_s + length_s + BLUR_S < until_s).then_some((from_s, phases))
                });
                self.next =
                    room.map(|(from_s, phases)| self.profile(from_s, from_s + length_s, least_a, phases));
                match self.next {
                    Some(profile) => self.trial = Trial::Shows(profile),
                    None => self.fail(now, "its own limits leave nothing to lower", SOON_MS),
                }
            }
        }
        self.allowance = Some(shown);
    }

    pub fn on_measured(&mut self, now: DeviceTime, measured: Measured, has_one_phase: bool) {
        self.has_one_phase = has_one_phase;
        let Some(amps) = measured.current_a.filter(|_| self.trial == Trial::Passed) else { return };
        if measured.may_be_sum && self.allowance.as_ref().is_some_and(|it| amps > it.most_a() + IGNORED.0) {
            return self.fail(
                now,
                "its current is over its own limit, so it may be a sum of phases",
                RETRY_MS,
            );
        }
        // The car may be on its way to a newer limit, so the one that it has had time for counts.
        let limit_a = self.held.filter(|_| self.clear_due.is_none()).map_or(f64::INFINITY, |it| it.0.amps);
        let is_over = |older_a: f64| amps > older_a.max(limit_a) + IGNORED.0;
        self.over = self.over.filter(|it| is_over(it.0)).or(is_over(0.0).then_some((limit_a, now)));
        if self.over.is_some_and(|(_, since)| ms_between(since, now) >= IGNORED.1) {
            self.fail(now, "it has accepted a limit, and not kept to it", DISTRUST_MS);
        }
    }
}

fn horizon_s(config: &Config) -> i64 {
    i64::from(config.profile_s.0) + AHEAD_S
}

impl Step {
    pub fn call(self, config: &Config, transaction: Option<i64>, level: u16) -> (&'static str, Value) {
        let connector = config.connector.0;
        match self {
            Self::Look(_) => (
                "GetCompositeSchedule",
                json!({"connectorId": connector, "duration": horizon_s(config), "chargingRateUnit": "A"}),
            ),
            Self::Clear { .. } => ("ClearChargingProfile", json!({"id": PROFILE_ID})),
            Self::Set(Profile { from_s, until_s, amps, phases }) => {
                assert!(
                    amps >= config.min_current_a.0.into(),
                    "a car may stop for good under its minimum current"
                );
                let mut period = json!({"startPeriod": 0, "limit": amps});
                phases.into_iter().for_each(|it| period["numberPhases"] = it.into());
                // It is both valid and scheduled for just its life, since some chargers go by the one and some by the other.
                let profile = json!({
                    "chargingProfileId": PROFILE_ID,
                    "transactionId": transaction,
                    "stackLevel": level,
                    "chargingProfilePurpose": "TxProfile",
                    "chargingProfileKind": "Absolute",
                    "validFrom": date(1000 * from_s),
                    "validTo": date(1000 * until_s),
                    "chargingSchedule": {
                        "duration": until_s - from_s,
                        "startSchedule": date(1000 * from_s),
                        "chargingRateUnit": "A",
                        "chargingSchedulePeriod": [period],
                    },
                });
                ("SetChargingProfile", json!({"connectorId": connector, "csChargingProfiles": profile}))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_car_has_exactly_twenty_seconds_to_come_within_its_limit() {
        for (amps, offers) in [(11.5, true), (11.6, false)] {
            let profile = Profile { from_s: 0, until_s: 30, amps: 10.0, phases: None };
            let held = Some((profile, DeviceTime(0).plus_ms(30_000)));
            let mut limiter = Limiter { trial: Trial::Passed, held, ..Limiter::default() };
            let offered = [1000, 20_999, 21_000].map(|ms| {
                let measured = Measured { power_w: 690.0 * amps, current_a: Some(amps), may_be_sum: false };
                limiter.on_measured(DeviceTime(0).plus_ms(ms), measured, false);
                limiter.bar().is_none()
            });
            assert_eq!(offered, [true, true, offers]);
        }
    }
}
