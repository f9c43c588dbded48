//! A charger that keeps OCPP 1.6's rules, with a car that takes seconds to follow, on simulated time.

use std::collections::VecDeque;

use serde_json::{Value, json};

use crate::ocpp::frame::{date, list, ms_of};
use crate::ocpp::meter::{CURRENT, POWER};

pub const DEFAULT: &str = "TxDefaultProfile";
pub const MOST: &str = "ChargePointMaxProfile";
pub const OF_TRANSACTION: &str = "TxProfile";
pub const STEP_MS: i64 = 100;
const FUSE: Rate = (32.0, 3);

/// Amperes and phases.
pub type Rate = (f64, u8);

#[derive(Clone, Debug, PartialEq)]
pub struct Profile {
    pub id: i64,
    pub purpose: String,
    pub level: u64,
    /// Each with its start.
    pub periods: Vec<(i64, Rate)>,
    pub until_ms: i64,
}

impl Profile {
    pub fn standing(id: i64, purpose: &str, level: u64, periods: Vec<(i64, Rate)>) -> Self {
        Self { id, purpose: purpose.into(), level, periods, until_ms: i64::MAX }
    }
}

/// Of each purpose, the valid profile with the highest level counts.
pub fn limit(profiles: &[Profile], at_ms: i64) -> Rate {
    let top = |purpose: &str| {
        let valid = profiles.iter().filter(|it| it.purpose == purpose && at_ms < it.until_ms);
        let rates = valid.filter_map(|it| Some((it.level, it.periods.iter().rfind(|it| it.0 <= at_ms)?.1)));
        rates.max_by_key(|it| it.0).map(|it| it.1)
    };
    let (own, most) = (top(OF_TRANSACTION).or(top(DEFAULT)).unwrap_or(FUSE), top(MOST).unwrap_or(FUSE));
    (own.0.min(most.0), own.1.min(most.1))
}

#[derive(Default)]
pub struct Charger {
    pub profiles: Vec<Profile>,
    /// What the car would take. `None` without one.
    pub car: Option<Rate>,
    pub react_ms: i64,
    /// Its power is the mean of so long.
    pub mean_ms: i64,
    /// Each phase's values come in a message of their own.
    pub splits_phases: bool,
    pub ignores_limits: bool,
    pub measurands: String,
    pub transaction: Option<i64>,
    pub amps: f64,
    /// The offer and the power of each step, the newest first.
    pub past: VecDeque<(Rate, f64)>,
    pub said: &'static str,
    pub is_starting: bool,
    /// Its calls, until they are sent.
    pub calls: Vec<Value>,
}

impl Charger {
    /// What the car may draw under these profiles.
    pub fn offer(&self, profiles: &[Profile], at_ms: i64) -> Rate {
        let (amps, phases) = if self.ignores_limits { FUSE } else { limit(profiles, at_ms) };
        self.car.filter(|_| amps >= 6.0).map_or((0.0, 1), |car| (amps.min(car.0), phases.min(car.1)))
    }

    fn followed(&self) -> Rate {
        self.past.get((self.react_ms / STEP_MS) as usize).or(self.past.back()).map_or((0.0, 1), |it| it.0)
    }

    pub fn power_w(&self) -> f64 {
        let all = self.past.iter().take(1 + (self.mean_ms / STEP_MS) as usize).map(|it| it.1);
        all.clone().sum::<f64>() / all.count().max(1) as f64
    }

    pub fn step(&mut self, at_ms: i64) {
        let offer = self.offer(&self.profiles, at_ms);
        self.past.push_front((offer, 0.0));
        self.past.truncate(60);
        let (amps, phases) = self.followed();
        self.amps = if self.car.is_some() { amps.clamp(self.amps - 0.8, self.amps + 0.4) } else { 0.0 };
        self.past[0].1 = 230.0 * self.amps * f64::from(phases);
        if self.car.is_some() && self.transaction.is_none() && !std::mem::replace(&mut self.is_starting, true)
        {
            self.call("StartTransaction", json!({"idTag": "abba"}));
        }
        if let Some(ended) = self.transaction.take_if(|_| self.car.is_none()) {
            self.profiles.retain(|it| it.purpose != OF_TRANSACTION);
            self.call("StopTransaction", json!({"transactionId": ended}));
        }
        let status =
            self.car.map_or("Available", |_| if offer.0 > 0.0 { "Charging" } else { "SuspendedEVSE" });
        if std::mem::replace(&mut self.said, status) != status {
            self.call("StatusNotification", json!({"status": status}));
        }
    }

    fn call(&mut self, action: &str, mut payload: Value) {
        payload["connectorId"] = 1.into();
        self.calls.push(json!([2, action, action, payload]));
    }

    pub fn send_values(&mut self, at_ms: i64) {
        let (power_w, phases) = (self.power_w(), self.followed().1);
        let of_phase = |phase: u8| {
            let share = f64::from(phase <= phases);
            [(POWER, share * power_w / f64::from(phases)), (CURRENT, share * self.amps)].map(
                |(measurand, it)| json!({"measurand": measurand, "phase": format!("L{phase}"), "value": it.to_string()}),
            )
        };
        let mut values = [1, 2, 3].map(of_phase).concat();
        values.retain(|it| self.measurands.contains(it["measurand"].as_str().unwrap()));
        for part in values.chunks(if self.splits_phases { 2 } else { 6 }) {
            let entry = json!({"timestamp": date(at_ms - at_ms % 1000), "sampledValue": part});
            self.call("MeterValues", json!({"transactionId": self.transaction, "meterValue": [entry]}));
        }
    }

    pub fn on_answer(&mut self, answer: &Value) {
        if answer[1] == "StartTransaction" {
            (self.transaction, self.is_starting) = (answer[2]["transactionId"].as_i64(), false);
        }
    }

    /// Carries out a call of the agent's, and returns its answer.
    pub fn handle(&mut self, at_ms: i64, call: &Value) -> Value {
        let (asked, status) = (&call[3], |status: &str| json!([3, call[1], {"status": status}]));
        match call[2].as_str().unwrap() {
            "GetConfiguration" => {
                let keys =
                    [("MeterValuesSampledData", &*self.measurands), ("ChargeProfileMaxStackLevel", "8")];
                let keys = keys.map(|(key, value)| json!({"key": key, "value": value}));
                return json!([3, call[1], {"configurationKey": keys}]);
            }
            "ChangeConfiguration" if asked["key"] == "MeterValuesSampledData" => {
                self.measurands = asked["value"].as_str().unwrap().into()
            }
            "TriggerMessage" if asked["requestedMessage"] == "StatusNotification" => self.said = "",
            "TriggerMessage" if asked["requestedMessage"] == "MeterValues" => self.send_values(at_ms),
            "ClearChargingProfile" => {
                let Some(place) = self.profiles.iter().position(|it| asked["id"] == it.id) else {
                    return status("Unknown");
                };
                self.profiles.remove(place);
            }
            "SetChargingProfile" if !self.take(&asked["csChargingProfiles"]) => return status("Rejected"),
            "GetCompositeSchedule" => {
                let seconds = 0..asked["duration"].as_i64().unwrap();
                let mut periods =
                    Vec::from_iter(seconds.map(|it| (it, limit(&self.profiles, at_ms + 1000 * it))));
                periods.dedup_by_key(|it| it.1);
                let periods = Vec::from_iter(periods.into_iter().map(
                    |(second, (amps, phases))| json!({"startPeriod": second, "limit": amps, "numberPhases": phases}),
                ));
                let schedule = json!({"chargingRateUnit": "A", "chargingSchedulePeriod": periods});
                let start = date(at_ms - at_ms % 1000);
                return json!([3, call[1], {"status": "Accepted", "scheduleStart": start, "chargingSchedule": schedule}]);
            }
            _ => {}
        }
        status("Accepted")
    }

    /// A profile replaces one with its id, or with its purpose and level.
    fn take(&mut self, sent: &Value) -> bool {
        let (schedule, purpose) =
            (&sent["chargingSchedule"], sent["chargingProfilePurpose"].as_str().unwrap());
        if purpose == OF_TRANSACTION && self.transaction.is_none_or(|it| sent["transactionId"] != it) {
            return false;
        }
        let start_ms = ms_of(&schedule["startSchedule"]).unwrap();
        let period = |it: &Value| {
            let rate = (it["limit"].as_f64().unwrap(), it["numberPhases"].as_u64().unwrap_or(3) as u8);
            (start_ms + 1000 * it["startPeriod"].as_i64().unwrap(), rate)
        };
        let new = Profile {
            id: sent["chargingProfileId"].as_i64().unwrap(),
            purpose: purpose.into(),
            level: sent["stackLevel"].as_u64().unwrap(),
            periods: list(&schedule["chargingSchedulePeriod"]).iter().map(period).collect(),
            until_ms: start_ms + 1000 * schedule["duration"].as_i64().unwrap(),
        };
        self.profiles.retain(|it| it.id != new.id && (&it.purpose, it.level) != (&new.purpose, new.level));
        self.profiles.push(new);
        true
    }
}
