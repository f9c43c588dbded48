//! The configuration that the agent needs of a charger. It adds to the measurands, and takes none away.

use std::collections::VecDeque;

use serde_json::{Value, json};
use tracing::warn;

use super::answers::HEARTBEAT_S;
use super::frame::{list, number};
use super::meter::{CURRENT, POWER};

const MEASURANDS: &str = "MeterValuesSampledData";
const METER_S: &str = "MeterValueSampleInterval";
const HEARTBEAT: &str = "HeartbeatInterval";
const HIGHEST_LEVEL: &str = "ChargeProfileMaxStackLevel";

#[derive(Default)]
pub struct Settings {
    /// The keys that are still to be changed, or `None` until the charger has shown them. The measurands
    /// get a second value only if the charger refuses the first.
    changes: Option<VecDeque<(&'static str, String)>>,
    /// For the agent's profiles: the one under the charger's highest. Others tend to take 0, 1 or the highest, and some
    /// chargers count their levels where they should name the highest.
    pub stack_level: Option<u16>,
    hurries: bool,
}

impl Settings {
    /// The next call, until it has been answered.
    pub fn call(&self) -> Option<(&'static str, Value)> {
        let Some(changes) = &self.changes else {
            // A charger may refuse a list of keys for its length, and must give all without one.
            return Some(("GetConfiguration", json!({})));
        };
        changes.front().map(|(key, value)| ("ChangeConfiguration", json!({"key": key, "value": value})))
    }

    pub fn on_answer(&mut self, answer: &Value, meter_s: u16) {
        let Some(changes) = &mut self.changes else { return self.on_shown(answer, meter_s) };
        let Some((key, _)) = changes.pop_front() else { return };
        if answer["status"] == "RebootRequired" {
            warn!("it has saved {key}, and needs a reboot to use it");
        }
        if key == MEASURANDS && matches!(answer["status"].as_str(), Some("Accepted" | "RebootRequired")) {
            changes.retain(|(other, _)| *other != key);
        }
    }

    /// A charger may skip heartbeats while it sends anything else. If it sends none on request, only an interval under its
    /// meter's gets it to ask for the time.
    pub fn hurry_heartbeats(&mut self, hurries: bool) {
        if let Some(changes) = &mut self.changes
            && std::mem::replace(&mut self.hurries, hurries) != hurries
        {
            changes.push_back((HEARTBEAT, if hurries { 1 } else { HEARTBEAT_S }.to_string()));
        }
    }

    fn on_shown(&mut self, answer: &Value, meter_s: u16) {
        let shown = |key: &str| {
            let is_key = |it: &&Value| it["key"].as_str().is_some_and(|it| it.eq_ignore_ascii_case(key));
            list(&answer["configurationKey"]).iter().find(is_key).map_or(&Value::Null, |it| &it["value"])
        };
        self.stack_level = Some((number(shown(HIGHEST_LEVEL)).unwrap_or(0.0) as u16).saturating_sub(1));
        let sent = shown(MEASURANDS).as_str().unwrap_or_default().split(',').map(str::trim);
        let sent = Vec::from_iter(sent.filter(|it| !it.is_empty()));
        let mut changes = VecDeque::new();
        for needed in [&[POWER, CURRENT][..], &[POWER]] {
            let added = Vec::from_iter(needed.iter().copied().filter(|it| !sent.contains(it)));
            if !added.is_empty() {
                changes.push_back((MEASURANDS, [&sent[..], &added].concat().join(",")));
            }
        }
        for (key, seconds) in [(METER_S, meter_s), (HEARTBEAT, HEARTBEAT_S)] {
            if number(shown(key)) != Some(seconds.into()) {
                changes.push_back((key, seconds.to_string()));
            }
        }
        self.changes = Some(changes);
    }
}
