//! A session, its follower and a [`Charger`], joined by a line that takes time.

use serde_json::{Value, json};

use super::model::{Charger, STEP_MS};
use super::*;
use crate::follower::Follower;
use crate::port::{Refresh, Setpoint};

/// The start of 2027.
pub const START_MS: i64 = 1_798_761_600_000;

pub fn config() -> Config {
    serde_json::from_value(json!({"id": "a", "password": "", "id_tags": ["ABBA"]})).unwrap()
}

pub struct Bench<'a> {
    pub session: Session<'a>,
    follower: Follower,
    pub charger: Charger,
    pub wall_ms: i64,
    /// The charger's clock is so far ahead.
    pub ahead_ms: i64,
    pub meter_ms: i64,
    /// It takes so long over a profile, and over any other call. It handles each call as it comes.
    pub save_ms: i64,
    pub answer_ms: i64,
    pub activation: i16,
    /// Until then it is not connected.
    offline_until_ms: Option<i64>,
    /// The calls that it is working on, each with its end and whether its connection still stands.
    working: Vec<(i64, Value, bool)>,
    /// Each call of the agent's, with its time.
    pub heard: Vec<(i64, Value)>,
    pub last: Option<Sample>,
    written: Option<(i64, Option<f64>)>,
    released: Option<DeviceTime>,
    spell: u64,
}

impl<'a> Bench<'a> {
    pub fn new(config: &'a Config, charger: Charger) -> Self {
        Self {
            session: Session::new(config),
            follower: Follower::new(crate::ocpp::DELAY_MS, [10, 100]),
            charger,
            wall_ms: START_MS,
            ahead_ms: 0,
            meter_ms: 2000,
            save_ms: 0,
            answer_ms: 0,
            activation: 0,
            offline_until_ms: Some(START_MS),
            working: Vec::new(),
            heard: Vec::new(),
            last: None,
            written: None,
            released: None,
            spell: 0,
        }
    }

    pub fn time(&self) -> Time {
        Time { steady: DeviceTime(1000 * (self.wall_ms - START_MS) as u64), wall_ms: self.wall_ms }
    }

    pub fn offer_w(&self) -> u32 {
        self.follower.claim(self.time().steady).up_w
    }

    pub fn is_online(&self) -> bool {
        self.offline_until_ms.is_none()
    }

    pub fn is_saving(&self) -> bool {
        self.working.iter().any(|it| it.1[2] == "SetChargingProfile")
    }

    pub fn hang_up(&mut self, for_ms: i64) {
        self.offline_until_ms = Some(self.wall_ms + for_ms);
        self.working.iter_mut().for_each(|it| it.2 = false);
        self.session.news.push(News::Restarted);
    }

    pub fn send(&mut self, frame: &Value) -> Option<Value> {
        self.session.on_text(self.time(), &frame.to_string()).map(|text| serde_json::from_str(&text).unwrap())
    }

    pub fn run(&mut self, seconds: i64) {
        (0..1000 * seconds / STEP_MS).for_each(|_| self.step());
    }

    pub fn step(&mut self) {
        self.wall_ms += STEP_MS;
        let (now, own_ms) = (self.time().steady, self.wall_ms + self.ahead_ms);
        if self.offline_until_ms.take_if(|it| *it <= self.wall_ms).is_some() {
            self.session.on_connected(now);
        }
        self.charger.step(own_ms);
        if self.wall_ms % self.meter_ms == 0 && self.charger.transaction.is_some() {
            self.charger.send_values(own_ms);
        }
        for (_, call, is_connected) in Vec::from_iter(self.working.extract_if(.., |it| it.0 <= self.wall_ms))
        {
            let answer = self.charger.handle(own_ms, &call);
            assert!(!is_connected || self.send(&answer).is_none());
        }
        if self.is_online() {
            for call in std::mem::take(&mut self.charger.calls) {
                let answer = self.send(&call).unwrap();
                self.charger.on_answer(&answer);
            }
        }
        self.follow(now);
        if self.is_online()
            && let Some(text) = self.session.next_call(self.time())
        {
            let call: Value = serde_json::from_str(&text).unwrap();
            let takes_ms = if call[2] == "SetChargingProfile" { self.save_ms } else { self.answer_ms };
            self.working.push((self.wall_ms + takes_ms, call.clone(), true));
            self.heard.push((self.wall_ms, call));
        }
    }

    /// Does what a port does.
    fn follow(&mut self, at: DeviceTime) {
        for news in std::mem::take(&mut self.session.news) {
            self.written.take_if(|_| matches!(news, News::Restarted));
            if let News::Sample(sample) = news {
                self.last = Some(sample);
            } else {
                self.spell += 1;
                self.last.iter_mut().for_each(|it| it.power_w = f64::NAN);
            }
            if let Some(sample) = self.last.clone() {
                self.follower.on_refresh(Refresh { sample, at, released: self.released, spell: self.spell });
            }
        }
        let wanted_w = self.follower.steer(at, self.activation);
        let is_due = |(then_ms, watts): (i64, _)| watts != wanted_w || self.wall_ms - then_ms >= 15_000;
        if self.is_online() && self.written.is_none_or(is_due) {
            let set = |watts| Write::Set(Setpoint { watts, until: DeviceTime(u64::MAX) });
            self.session.on_write(at, wanted_w.map_or(Write::Release, set));
            self.written = Some((self.wall_ms, wanted_w));
        }
        let is_released = matches!(self.written, Some((_, None))) && !self.session.is_limited();
        self.released = is_released.then(|| self.released.unwrap_or(at));
    }
}
