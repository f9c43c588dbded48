//! One connection to a charger: what the agent asks of it, and what it has shown. It owns no socket or clock.
//!
//! **Invariant:** every profile ends by itself within `profile_s`, and none is under the minimum current. The charger
//! ends it by its own clock, so it is steered only while the dates of its values show that this is right.

use std::collections::VecDeque;

use nordlicht_device::DeviceTime;
use nordlicht_wire::Class;
use ocpp_rs::v16::call::{self, Action, Call};
use ocpp_rs::v16::data_types::{ChargingProfile, ChargingSchedule, ChargingSchedulePeriod};
use ocpp_rs::v16::enums::{
    ChargePointStatus, ChargingProfileKindType, ChargingProfilePurposeType, ChargingRateUnitType,
    MessageTrigger,
};
use ocpp_rs::v16::parse::Message;
use tracing::warn;

use super::answers::{HEARTBEAT_S, answer, date, refusal};
use super::meter::Measured;
use super::{Config, frame, meter};
use crate::ms_between;
use crate::port::Write;
use crate::sample::{Ratings, Sample};

/// Each profile replaces the one before. The number spells "NL".
const PROFILE_ID: i32 = 0x4E4C;
/// A charger that has just connected may first have to announce itself.
const BOOT_MS: u64 = 1000;
const ANSWER_MS: u64 = 10_000;
/// A value is new if its date is this near to the agent's clock. Many dates are in whole seconds.
const DATED_MS: i64 = 2000;
/// A value is asked for once it is so late.
const LATE_MS: u64 = 300;
/// A release that has failed is sent again after this.
const CLEAR_AGAIN_MS: u64 = 2000;
/// A charger that has refused a profile or a request for values is asked again after this,
const RETRY_MS: u64 = 60_000;
/// and one that has ignored a limit after this.
const DISTRUST_MS: u64 = 600_000;
/// A car must follow a limit within 5 s. It ignores one if it stays this far over it for this long.
const IGNORED: (f64, u64) = (1.5, 20_000);
/// From one phase at a poor power factor to three at a high voltage.
const WATTS_PER_AMP: std::ops::RangeInclusive<f64> = 80.0..=800.0;
/// What home chargers usually give. The room for a meter's error goes by it.
const USUAL_A: f64 = 16.0;
/// A trial profile would begin so far ahead, and is cleared at once.
const TRIAL_AHEAD_MS: i64 = 3_600_000;

#[derive(Clone, Copy)]
pub struct Time {
    pub steady: DeviceTime,
    /// Since 1970.
    pub wall_ms: i64,
}

pub enum News {
    Measured(Sample),
    /// Its last value no longer stands.
    Outdated,
    /// Nor is it known what it holds.
    Restarted,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Ask {
    /// Gives a configuration key this text, or these seconds.
    Measurands(&'static str),
    Seconds(&'static str, i32),
    Values,
    /// Whether it takes profiles. It offers nothing until it has.
    Trial,
    /// In amperes.
    Limit(f32),
    Clear,
}

const MEASURANDS: [&str; 2] = ["Power.Active.Import,Current.Import", "Power.Active.Import"];

pub struct Session<'a> {
    config: &'a Config,
    pub news: Option<News>,
    /// OCPP allows one open call. Its id is the number of calls so far.
    open: Option<(Ask, DeviceTime)>,
    calls: u64,
    calls_from: DeviceTime,
    settings: VecDeque<Ask>,
    /// A limit or a release that has yet to be sent, or to be confirmed.
    wanted: Option<Ask>,
    clear_failed: Option<DeviceTime>,
    /// Until then a profile may be in force, also one of an earlier connection.
    may_hold_until: DeviceTime,
    /// The limit that it has accepted, and since when it has drawn more.
    limit_a: Option<f64>,
    over_since: Option<DeviceTime>,
    /// Why it offers nothing, and when it gets another trial.
    bar: Option<(&'static str, DeviceTime)>,
    values_due: DeviceTime,
    newest_ms: i64,
    watts_per_amp: Option<f64>,
    status: Option<ChargePointStatus>,
    /// The kinds of trouble that have been logged.
    logged: Vec<&'static str>,
}

impl<'a> Session<'a> {
    pub fn new(config: &'a Config, now: DeviceTime) -> Self {
        let settings = [
            Ask::Measurands(MEASURANDS[0]),
            Ask::Seconds("MeterValueSampleInterval", config.meter_s.0.into()),
            Ask::Seconds("HeartbeatInterval", HEARTBEAT_S),
        ];
        Self {
            config,
            news: None,
            open: None,
            calls: 0,
            calls_from: now.plus_ms(BOOT_MS),
            settings: settings.into(),
            wanted: Some(Ask::Clear),
            clear_failed: None,
            may_hold_until: now.plus_ms(Self::longest_hold_ms(config)),
            limit_a: None,
            over_since: None,
            bar: Some(("it has yet to take a charging profile", now)),
            values_due: now,
            newest_ms: i64::MIN,
            watts_per_amp: None,
            status: None,
            logged: Vec::new(),
        }
    }

    fn longest_hold_ms(config: &Config) -> u64 {
        1000 * u64::from(config.profile_s.0) + DATED_MS as u64
    }

    pub fn is_released(&self) -> bool {
        self.wanted.is_none()
    }

    pub fn on_write(&mut self, write: Write) {
        self.wanted = Some(match (write, self.watts_per_amp.filter(|_| self.bar.is_none())) {
            (Write::Set(setpoint), Some(watts_per_amp)) => {
                // OCPP has steps of 0.1 A. Rounding up gives no more than was ordered.
                let amps = (10.0 * setpoint.watts / watts_per_amp - 1e-6).ceil() / 10.0;
                Ask::Limit(amps.max(self.config.min_current_a.0.into()) as f32)
            }
            _ => Ask::Clear,
        });
    }

    /// Takes a frame, and returns its answer.
    pub fn on_text(&mut self, time: Time, text: &str) -> Option<String> {
        match frame::read(text) {
            Ok(Message::Call(Call { unique_id, payload, .. })) => {
                self.on_call(time, &payload);
                return Some(answer(&unique_id, &payload, self.config.id_tags.as_deref(), time.wall_ms));
            }
            Ok(Message::CallResult(it)) => {
                self.on_result(time.steady, &it.unique_id, it.payload["status"].as_str())
            }
            Ok(Message::CallError(it)) => self.on_result(time.steady, &it.unique_id, None),
            Err(error) => {
                let [why, start] = [&error, text].map(|it| String::from_iter(it.chars().take(120)));
                self.warn_once("it has sent what is not OCPP 1.6", format_args!(": {why:?} in {start:?}"));
                return refusal(text, &why);
            }
        }
        None
    }

    /// The frame to send now. Call it after each event, and ten times a second.
    pub fn next_call(&mut self, Time { steady: now, wall_ms }: Time) -> Option<String> {
        if let Some((ask, _)) = self.open.take_if(|(_, sent)| ms_between(*sent, now) >= ANSWER_MS) {
            self.on_outcome(now, ask, None);
        }
        if self.wanted == Some(Ask::Clear) && now >= self.may_hold_until {
            (self.wanted, self.limit_a, self.clear_failed) = (None, None, None);
        }
        let ask = self.next_ask(now)?;
        (self.open, self.calls) = (Some((ask, now)), self.calls + 1);
        let configure = |key: &str, value| {
            Action::ChangeConfiguration(call::ChangeConfiguration { key: key.into(), value })
        };
        let action = match ask {
            Ask::Measurands(list) => configure("MeterValuesSampledData", list.into()),
            Ask::Seconds(key, seconds) => configure(key, seconds.to_string()),
            Ask::Values => Action::TriggerMessage(call::TriggerMessage {
                requested_message: MessageTrigger::MeterValues,
                connector_id: Some(self.config.connector.0.into()),
            }),
            Ask::Trial => self.profile(now, wall_ms + TRIAL_AHEAD_MS, self.config.min_current_a.0.into()),
            Ask::Limit(amps) => self.profile(now, wall_ms, amps),
            Ask::Clear => Action::ClearChargingProfile(call::ClearChargingProfile {
                id: Some(PROFILE_ID),
                connector_id: None,
                charging_profile_purpose: None,
                stack_level: None,
            }),
        };
        // The library's own function would widen 6.1 A to 6.099999904632568, which the schema forbids.
        Some(serde_json::to_string(&Call::new(self.calls.to_string(), action)).expect("plain data encodes"))
    }

    fn next_ask(&mut self, now: DeviceTime) -> Option<Ask> {
        let is_clear_due = self.wanted == Some(Ask::Clear)
            && self.clear_failed.is_none_or(|at| ms_between(at, now) >= CLEAR_AGAIN_MS);
        match self.open {
            _ if now < self.calls_from => None,
            // The end of a limit waits for no slow answer. The charger takes the two calls in order.
            Some((Ask::Limit(_) | Ask::Values, _)) | None if is_clear_due => Some(Ask::Clear),
            Some(_) => None,
            None => (self.wanted.take_if(|it| *it != Ask::Clear))
                .or_else(|| self.settings.pop_front())
                .or(self.bar.filter(|(_, trial)| now >= *trial).map(|_| Ask::Trial))
                .or((now >= self.values_due).then_some(Ask::Values)),
        }
    }

    /// A default profile needs no transaction's number, and can't lift the limit of the charger's fuse. It is both
    /// valid and scheduled for just its life, since some chargers go by the one and some by the other.
    fn profile(&mut self, now: DeviceTime, from_ms: i64, amps: f32) -> Action {
        let Config { connector, min_current_a, profile_s, stack_level, .. } = self.config;
        assert!(amps >= min_current_a.0.into(), "a car may stop for good under its minimum current");
        self.may_hold_until = now.plus_ms(Self::longest_hold_ms(self.config));
        let [start_ms, end_ms] =
            [from_ms - DATED_MS, from_ms + 1000 * i64::from(profile_s.0)].map(|ms| ms - ms % 1000);
        let charging_schedule = ChargingSchedule {
            duration: Some(((end_ms - start_ms) / 1000) as i32),
            start_schedule: Some(date(start_ms)),
            charging_rate_unit: ChargingRateUnitType::A,
            charging_schedule_period: vec![ChargingSchedulePeriod {
                start_period: 0,
                limit: amps,
                number_phases: None,
            }],
            min_charging_rate: None,
        };
        let cs_charging_profiles = ChargingProfile {
            charging_profile_id: PROFILE_ID,
            transaction_id: None,
            stack_level: stack_level.0.into(),
            charging_profile_purpose: ChargingProfilePurposeType::TxDefaultProfile,
            charging_profile_kind: ChargingProfileKindType::Absolute,
            recurrency_kind: None,
            valid_from: Some(date(start_ms)),
            valid_to: Some(date(end_ms)),
            charging_schedule,
        };
        Action::SetChargingProfile(call::SetChargingProfile {
            connector_id: connector.0.into(),
            cs_charging_profiles,
        })
    }

    fn on_result(&mut self, now: DeviceTime, id: &str, status: Option<&str>) {
        if let Some((ask, _)) = self.open.take_if(|_| id == self.calls.to_string()) {
            self.on_outcome(now, ask, status);
        }
    }

    /// Without a `status`, the call has failed or timed out.
    fn on_outcome(&mut self, now: DeviceTime, ask: Ask, status: Option<&str>) {
        match (ask, status == Some("Accepted")) {
            (Ask::Measurands(list), false) if list == MEASURANDS[0] => {
                self.settings.push_front(Ask::Measurands(MEASURANDS[1]))
            }
            (Ask::Measurands(_) | Ask::Seconds(..), _) => {}
            (Ask::Values, true) => self.expect_values(now),
            (Ask::Values, false) => self.values_due = now.plus_ms(RETRY_MS),
            (Ask::Trial, true) => (self.bar, self.wanted) = (None, Some(Ask::Clear)),
            (Ask::Limit(amps), true) => (self.limit_a, self.clear_failed) = (Some(amps.into()), None),
            (Ask::Trial | Ask::Limit(_), false) => {
                let why = if status.is_some() {
                    "it refuses a charging profile"
                } else {
                    "it fails to answer a charging profile"
                };
                self.set_bar(why, now.plus_ms(RETRY_MS));
            }
            // It may also say that it has no such profile.
            (Ask::Clear, _) if status.is_some() => {
                (self.limit_a, self.over_since, self.clear_failed) = (None, None, None);
                self.wanted.take_if(|it| *it == Ask::Clear);
            }
            (Ask::Clear, _) => self.clear_failed = Some(now),
        }
    }

    fn expect_values(&mut self, now: DeviceTime) {
        self.values_due = self.values_due.max(now.plus_ms(1000 * u64::from(self.config.meter_s.0) + LATE_MS));
    }

    /// Its offer ends at once, and not with its next value.
    fn set_bar(&mut self, why: &'static str, trial: DeviceTime) {
        if self.bar.replace((why, trial)).is_none() {
            (self.news, self.wanted, self.limit_a) = (Some(News::Outdated), Some(Ask::Clear), None);
        }
    }

    fn on_call(&mut self, time: Time, call: &Action) {
        let connector = u32::from(self.config.connector.0);
        match call {
            Action::BootNotification(_) => {
                let (calls, logged) = (self.calls, std::mem::take(&mut self.logged));
                *self = Self {
                    calls,
                    logged,
                    news: Some(News::Restarted),
                    ..Self::new(self.config, time.steady)
                };
            }
            // A car that comes, goes or pauses has another baseline, and may use other phases.
            Action::StatusNotification(it)
                if it.connector_id == connector && self.status.as_ref() != Some(&it.status) =>
            {
                (self.status, self.news, self.watts_per_amp) =
                    (Some(it.status.clone()), Some(News::Outdated), None);
            }
            Action::MeterValues(it) if it.connector_id == connector => match meter::newest(&it.meter_value) {
                Some(measured) => self.on_measured(time, measured),
                None => {
                    self.warn_once("its MeterValues have no Power.Active.Import in W or kW", format_args!(""))
                }
            },
            _ => {}
        }
    }

    /// Chargers keep values while they are offline, and send them later. So only a value's own date shows that it is new.
    fn on_measured(
        &mut self,
        Time { steady: now, wall_ms }: Time,
        Measured { at_ms, power_w, current_a }: Measured,
    ) {
        if (wall_ms - at_ms).abs() > DATED_MS {
            let off_s = (at_ms - wall_ms) as f64 / 1000.0;
            return self.warn_once(
                "its values are left out while their dates are off",
                format_args!(", now by {off_s:+.1} s"),
            );
        }
        if std::mem::replace(&mut self.newest_ms, at_ms) == at_ms {
            return;
        }
        self.expect_values(now);
        let least_a = f64::from(self.config.min_current_a.0);
        if let Some(amps) = current_a.filter(|it| *it >= least_a / 2.0) {
            self.watts_per_amp = Some(power_w / amps).filter(|it| WATTS_PER_AMP.contains(it));
        }
        let is_over = self.limit_a.zip(current_a).is_some_and(|(limit_a, amps)| amps > limit_a + IGNORED.0);
        self.over_since = is_over.then(|| self.over_since.unwrap_or(now));
        if self.over_since.is_some_and(|since| ms_between(since, now) >= IGNORED.1) {
            self.set_bar("it has accepted a limit, and not kept to it", now.plus_ms(DISTRUST_MS));
        }
        let ratings = match (self.bar, self.watts_per_amp) {
            (Some((why, _)), _) => Err(why),
            _ if current_a.is_none() => {
                Err("its values have no Current.Import, which a limit in amperes needs")
            }
            _ if self.clear_failed.is_some() => Err("it does not confirm the end of its limit"),
            (_, Some(watts_per_amp)) => Ok(Ratings::of_cap(least_a * watts_per_amp, USUAL_A * watts_per_amp)),
            (_, None) => Err("no car is charging"),
        };
        self.news = Some(News::Measured(Sample {
            class: Class::Charger,
            power_w,
            frequency_hz: None,
            charge_percent: None,
            has_fault: self.status == Some(ChargePointStatus::Faulted),
            ratings: ratings.map_err(String::from),
        }));
    }

    fn warn_once(&mut self, trouble: &'static str, detail: std::fmt::Arguments<'_>) {
        if !self.logged.contains(&trouble) {
            self.logged.push(trouble);
            warn!("{trouble}{detail}");
        }
    }
}

#[cfg(test)]
mod tests;
