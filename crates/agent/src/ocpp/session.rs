//! The agent's talk with one charger: which call comes next, and what the charger has shown. It owns no socket or clock.
//!
//! A charger ends a profile by its own clock, so it is steered only while the dates of its values show that this is right.

use nordlicht_device::DeviceTime;
use nordlicht_wire::Class;
use serde_json::{Value, json};
use tracing::warn;

use super::answers::{HEARTBEAT_S, answer, is_own, new_transaction};
use super::connector::{Connector, Flow};
use super::frame::{self, Frame};
use super::limiter::{Limiter, RETRY_MS, Step};
use super::meter::{IDLE_W, Measured, Meter};
use super::settings::Settings;
use super::{Config, Time};
use crate::ms_between;
use crate::port::Write;
use crate::sample::{Ratings, Sample};

/// A charger that has just connected may first have to announce itself.
const BOOT_MS: u64 = 1000;
const ANSWER_MS: u64 = 10_000;
/// OCPP advises against two open calls, but the end of a limit waits no longer than this for another's answer.
const OVERTAKE_MS: u64 = 1000;
/// A value is asked for once it is so late.
const LATE_MS: u64 = 300;
/// A charger whose dates are off is told the time this often.
const SET_CLOCK_MS: u64 = 10_000;
/// From one phase at a poor power factor to three at a high voltage.
const WATTS_PER_AMP: std::ops::RangeInclusive<f64> = 80.0..=800.0;
/// Two phases draw more for each ampere.
const ONE_PHASE_WATTS_PER_AMP: f64 = 300.0;
/// Two measurements that differ by less than this share show a steady car.
const STEADY: f64 = 0.03;
/// What home chargers usually give. The room for a meter's error goes by it.
const USUAL_A: f64 = 16.0;

pub enum News {
    Sample(Sample),
    /// Its last value no longer stands.
    Outdated,
    /// Nor is it known what it holds.
    Restarted,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Ask {
    Setting,
    Status,
    Heartbeat,
    Values,
    Profile(Step),
}

/// What the agent knows only for as long as the charger stays connected, and doesn't reboot.
#[derive(Default)]
struct Visit {
    /// OCPP allows one open call. Its id is the number of calls so far.
    open: Option<(Ask, DeviceTime)>,
    /// The id of the last profile's call.
    profile_call: u64,
    calls_from: DeviceTime,
    settings: Settings,
    settings_from: DeviceTime,
    has_asked_status: bool,
    /// When it was last told the time, or asked to ask for it.
    timed: DeviceTime,
    is_clock_off: bool,
    values_due: DeviceTime,
    meter: Meter,
    last: Option<Measured>,
    watts_per_amp: Option<f64>,
}

pub struct Session<'a> {
    config: &'a Config,
    pub news: Vec<News>,
    calls: u64,
    visit: Visit,
    connector: Connector,
    limiter: Limiter,
    /// The kinds of trouble that have been logged.
    logged: Vec<&'static str>,
}

impl<'a> Session<'a> {
    pub fn new(config: &'a Config) -> Self {
        let (news, calls, visit, connector, limiter, logged) = Default::default();
        Self { config, news, calls, visit, connector, limiter, logged }
    }

    pub fn on_connected(&mut self, now: DeviceTime) {
        self.visit = Visit { calls_from: now.plus_ms(BOOT_MS), timed: now, ..Visit::default() };
        self.limiter.on_connected(now);
    }

    /// Whether the charger may hold a profile of the agent's.
    pub fn may_hold(&self) -> bool {
        self.limiter.may_hold()
    }

    /// Whether that may be in force now, as a trial's never is.
    pub fn is_limited(&self) -> bool {
        self.limiter.is_limited()
    }

    pub fn on_write(&mut self, now: DeviceTime, write: Write) {
        let order_a = match (write, self.visit.watts_per_amp) {
            (Write::Set(setpoint), Some(watts_per_amp)) => {
                // OCPP has steps of 0.1 A. Rounding up gives no more than was ordered.
                let amps = (10.0 * setpoint.watts / watts_per_amp - 1e-6).ceil() / 10.0;
                Some(amps.max(self.config.min_current_a.0.into()))
            }
            _ => None,
        };
        self.limiter.on_order(now, order_a);
    }

    /// Takes a frame, and returns its answer.
    pub(super) fn on_text(&mut self, time: Time, text: &str) -> Option<String> {
        match frame::read(text) {
            Some(Frame::Call { id, action, payload }) => {
                self.on_call(time, &action, &payload);
                return Some(answer(&id, &action, &payload, self.config.id_tags.as_deref(), time.wall_ms));
            }
            Some(Frame::Answer { id, payload }) => {
                if let Some((ask, _)) = self.visit.open.take_if(|_| id == self.calls.to_string()) {
                    self.on_answer(time, ask, Some(&payload));
                } else if self.visit.profile_call > 0 && id == self.visit.profile_call.to_string() {
                    self.limiter.on_late_answer(time.steady);
                }
            }
            None => {
                let start = String::from_iter(text.chars().take(120));
                self.warn_once("it has sent what is not OCPP 1.6", format_args!(": {start:?}"));
            }
        }
        None
    }

    /// The frame to send now. Call it after each event, and ten times a second.
    pub(super) fn next_call(&mut self, time: Time) -> Option<String> {
        let now = time.steady;
        if let Some((ask, _)) = self.visit.open.take_if(|(_, sent)| ms_between(*sent, now) >= ANSWER_MS) {
            self.on_answer(time, ask, None);
        }
        self.take_measurement(time);
        let (config, ask) = (self.config, self.next_ask(time)?);
        (self.visit.open, self.calls) = (Some((ask, now)), self.calls + 1);
        let trigger = |message: &str| {
            ("TriggerMessage", json!({"requestedMessage": message, "connectorId": config.connector.0}))
        };
        let (action, payload) = match ask {
            Ask::Setting => self.visit.settings.call()?,
            Ask::Status => trigger("StatusNotification"),
            Ask::Values => trigger("MeterValues"),
            Ask::Heartbeat => ("TriggerMessage", json!({"requestedMessage": "Heartbeat"})),
            Ask::Profile(step) => {
                self.limiter.on_sent(time, step);
                if matches!(step, Step::Set(_)) {
                    self.visit.profile_call = self.calls;
                }
                step.call(config, self.connector.transaction, self.stack_level().unwrap_or(0))
            }
        };
        Some(json!([2, self.calls.to_string(), action, payload]).to_string())
    }

    fn stack_level(&self) -> Option<u16> {
        self.config.stack_level.map(|it| it.0).or(self.visit.settings.stack_level)
    }

    fn next_ask(&mut self, time: Time) -> Option<Ask> {
        let may_limit = self.connector.transaction.is_some_and(is_own) && self.stack_level().is_some();
        let (now, step, visit) = (time.steady, self.limiter.step(time, may_limit), &self.visit);
        // A charger may skip its heartbeats while it sends anything else.
        let untimed_ms =
            if visit.is_clock_off { SET_CLOCK_MS } else { 1000 * u64::from(HEARTBEAT_S) + LATE_MS };
        match visit.open {
            _ if now < visit.calls_from => None,
            Some((Ask::Profile(Step::Clear { .. }), _)) => None,
            Some((_, sent)) if ms_between(sent, now) < OVERTAKE_MS || !self.limiter.must_clear(now) => None,
            _ => (step.map(Ask::Profile))
                .or(visit.settings.call().filter(|_| now >= visit.settings_from).map(|_| Ask::Setting))
                .or((!visit.has_asked_status).then_some(Ask::Status))
                .or((ms_between(visit.timed, now) >= untimed_ms).then_some(Ask::Heartbeat))
                .or((now >= visit.values_due).then_some(Ask::Values)),
        }
    }

    /// `None` if the call has timed out.
    fn on_answer(&mut self, time: Time, ask: Ask, answer: Option<&Value>) {
        let (now, visit) = (time.steady, &mut self.visit);
        match (ask, answer) {
            // An error in place of the configuration says nothing of what a change would replace.
            (Ask::Setting, Some(answer)) if answer.is_object() || visit.settings.stack_level.is_some() => {
                visit.settings.on_answer(answer, self.config.meter_s.0)
            }
            (Ask::Setting, _) => visit.settings_from = now.plus_ms(ANSWER_MS),
            (Ask::Status, _) => visit.has_asked_status = true,
            (Ask::Heartbeat, _) => {
                visit.timed = now;
                visit.settings.hurry_heartbeats(
                    visit.is_clock_off && answer.is_none_or(|it| it["status"] != "Accepted"),
                );
            }
            (Ask::Values, Some(answer)) if answer["status"] == "Accepted" => self.expect_values(now),
            (Ask::Values, _) => visit.values_due = now.plus_ms(RETRY_MS),
            (Ask::Profile(step), _) => {
                let has_offered = self.limiter.bar().is_none();
                self.limiter.on_answer(time, self.config, step, answer);
                // Its offer ends at once, and not with its next value.
                if has_offered && self.limiter.bar().is_some() {
                    self.news.push(News::Outdated);
                }
            }
        }
    }

    fn expect_values(&mut self, now: DeviceTime) {
        let due = now.plus_ms(1000 * u64::from(self.config.meter_s.0) + LATE_MS);
        self.visit.values_due = self.visit.values_due.max(due);
    }

    fn on_call(&mut self, time: Time, action: &str, payload: &Value) {
        let (now, before, transaction) = (time.steady, self.connector, payload["transactionId"].as_i64());
        match (action, payload["connectorId"] == self.config.connector.0) {
            ("BootNotification", _) => {
                self.on_connected(now);
                self.limiter.start_over(now);
                self.news.push(News::Restarted);
            }
            ("Heartbeat", _) => {
                (self.visit.timed, self.visit.is_clock_off) = (now, false);
                self.visit.settings.hurry_heartbeats(false);
            }
            ("StatusNotification", true) => {
                self.connector.on_status(payload["status"].as_str().unwrap_or_default())
            }
            ("StartTransaction", true) => self.connector.on_start(new_transaction(time.wall_ms)),
            ("StopTransaction", _) => self.connector.on_stop(transaction),
            ("MeterValues", true) => {
                let heard = self.visit.meter.on_values(time.wall_ms, &payload["meterValue"]);
                self.visit.is_clock_off = heard.off_ms.is_some();
                if let Some(off_s) = heard.off_ms.map(|ms| ms as f64 / 1000.0) {
                    let trouble = "its values are left out while their dates are off";
                    self.warn_once(trouble, format_args!(", now by {off_s:+.1} s"));
                } else if heard.has_power {
                    transaction.into_iter().for_each(|it| self.connector.on_named(it));
                } else if self.connector.flow == Flow::Charging {
                    let trouble = "some of its MeterValues have no present Power.Active.Import at the outlet";
                    self.warn_once(trouble, format_args!(""));
                }
            }
            _ => {}
        }
        if self.connector.transaction != before.transaction {
            self.limiter.start_over(now);
        }
        // A car that comes, goes or pauses has another baseline, and may use other phases.
        if self.connector != before {
            self.visit.watts_per_amp = None;
            self.news.push(News::Outdated);
            if self.connector.flow != Flow::Charging {
                // Many chargers send no power meanwhile.
                self.visit.meter = Meter::default();
                self.news.push(News::Sample(Sample { is_measured: false, ..self.sample(0.0, None) }));
            }
        }
        self.take_measurement(time);
    }

    fn take_measurement(&mut self, Time { steady: now, wall_ms }: Time) {
        let measured = match self.visit.meter.take(wall_ms) {
            Some(Ok(measured)) => measured,
            Some(Err(why)) => return self.warn_once(why, format_args!(", so it is left out")),
            None => return,
        };
        self.expect_values(now);
        let (Measured { power_w, current_a, .. }, last) = (measured, self.visit.last.replace(measured));
        let is_repeat = last.is_some_and(|it| it.power_w == power_w);
        let flow = self.connector.flow;
        if power_w > IDLE_W && (flow == Flow::Empty || flow == Flow::Paused && is_repeat) {
            return self.warn_once("its power does not fit its status", format_args!(", so it is left out"));
        }
        // A meter may give the mean power beside the current of the moment, so only a steady car shows their ratio.
        let is_near = |old: f64, new: f64| (old - new).abs() <= STEADY * new;
        let is_steady = last.is_some_and(|it| {
            is_near(it.power_w, power_w)
                && it.current_a.zip(current_a).is_some_and(|(old, new)| is_near(old, new))
        });
        if self.visit.watts_per_amp.is_none() || is_steady && !self.is_limited() {
            let amps = current_a.filter(|it| *it >= f64::from(self.config.min_current_a.0) / 2.0);
            let ratio = amps.map(|it| power_w / it).filter(|it| WATTS_PER_AMP.contains(it));
            self.visit.watts_per_amp = ratio.or(self.visit.watts_per_amp);
        }
        let has_one_phase = self.visit.watts_per_amp.is_some_and(|it| it < ONE_PHASE_WATTS_PER_AMP);
        self.limiter.on_measured(now, measured, has_one_phase);
        self.news.push(News::Sample(self.sample(power_w, current_a)));
    }

    fn sample(&self, power_w: f64, current_a: Option<f64>) -> Sample {
        let (Connector { flow, transaction }, least_a) =
            (self.connector, f64::from(self.config.min_current_a.0));
        let ratings = match (transaction, self.limiter.bar(), self.visit.watts_per_amp) {
            _ if matches!(flow, Flow::Empty | Flow::Paused) => Err("no car is charging"),
            _ if current_a.is_none() => {
                Err("its values have no Current.Import, which a limit in amperes needs")
            }
            (_, _, None) => Err("no car is charging"),
            (None, ..) => Err("its values name no transaction"),
            (Some(it), ..) if !is_own(it) => {
                Err("another central system began its transaction, and may have left a limit in it")
            }
            _ if self.stack_level().is_none() => Err("it does not show its configuration"),
            (_, Some(why), _) => Err(why),
            (_, _, Some(watts_per_amp)) => {
                Ok(Ratings::of_cap(least_a * watts_per_amp, USUAL_A * watts_per_amp))
            }
        };
        Sample {
            class: Class::Charger,
            power_w,
            is_measured: true,
            frequency_hz: None,
            charge_percent: None,
            has_fault: flow == Flow::Faulted,
            ratings: ratings.map_err(String::from),
        }
    }

    fn warn_once(&mut self, trouble: &'static str, detail: std::fmt::Arguments<'_>) {
        if !self.logged.contains(&trouble) {
            self.logged.push(trouble);
            warn!("{trouble}{detail}");
        }
    }
}

#[cfg(test)]
mod bench;
#[cfg(test)]
mod model;
#[cfg(test)]
mod seeded;
#[cfg(test)]
mod tests;
