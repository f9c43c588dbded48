//! How far a feeder's baselines move. A move passes for delivery until it is reported, so what was learned meanwhile
//! is taken back.

use std::collections::VecDeque;
use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::message::power::{FeederPower, Lags};

use super::makeup::delivered_w;
use super::peak::Peak;

/// Baselines that have moved within this time may be moving still.
const RESTLESS: Duration = Duration::from_secs(12);
/// A device reports a move within 5 s, and that takes a while to arrive.
const UNREPORTED: Duration = Duration::from_secs(6);
/// A move of under this share of what the devices owe does no harm.
const HARMLESS: f32 = 0.1;

/// The trust's surplus, and the lags.
pub type Lessons = (f32, Lags);

#[derive(Default)]
pub struct Baseline {
    /// Of the mean device, and of its negative.
    peaks: Option<[Peak; 2]>,
    /// The span of the feeder's sum.
    unrest_w: f32,
    /// What had been learned before each report, the oldest first.
    lessons: VecDeque<(Mono, Lessons)>,
}

impl Baseline {
    /// Takes a report in which nearly all devices hold a command. Returns what to go back to, if they have just moved.
    pub fn on_power(
        &mut self,
        at: Mono,
        power: &FeederPower,
        owed_w: f32,
        lessons: Lessons,
    ) -> Option<Lessons> {
        let known = power.known_eighths.max(1) as f32;
        let each_w = (delivered_w(power) + power.load_w as f32 - power.unreported_w as f32) / known;
        let peaks = self.peaks.get_or_insert([each_w, -each_w].map(|first| Peak::starting(at, first)));
        let span_w = peaks[0].note(at, each_w, RESTLESS) + peaks[1].note(at, -each_w, RESTLESS);
        let was_calm = self.unrest_w(owed_w).is_none();
        self.unrest_w = span_w * power.known_eighths as f32;
        while self.lessons.pop_front_if(|(then, _)| *then + UNREPORTED < at).is_some() {}
        self.lessons.push_back((at, lessons));
        (was_calm && self.unrest_w(owed_w).is_some()).then(|| self.lessons[0].1)
    }

    /// How far they move, if that matters beside what the devices owe.
    pub fn unrest_w(&self, owed_w: f32) -> Option<f32> {
        Some(self.unrest_w).filter(|watts| *watts > HARMLESS * owed_w)
    }
}
