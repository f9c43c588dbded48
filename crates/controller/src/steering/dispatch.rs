//! Turns a dispatch in watts into an offset of the activation.
//!
//! The offset is the watts over the headroom of all that obey. No error is integrated: what is delivered only
//! corrects how far the devices' word is trusted, so neither limits nor the frequency can wind it up.

use std::time::Duration;

use nordlicht_core::ClusterTime;
use nordlicht_core::message::power::{ByClass, Dispatching};
use nordlicht_core::settings::Dispatch;

use super::LEAST_OBEYING;
use super::response::{FULL, Response, STEP, Swing, side_of, sides};

/// Slow classes are made up for with at most so many times what the devices' word asks, in case they are not slow.
const MOST_LEAD: f32 = 4.0 / 3.0;
const LEAST_QUICK: f32 = 0.2;
/// A smaller offset is too coarse, so it goes back and forth between two steps,
const COARSE: f32 = 50.0;
/// and makes up for its rounding within about this time.
const ROUNDING: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Dispatcher {
    /// All that a standby needs to go on without a step.
    pub state: Dispatching,
    /// The share by which the swing is above the devices' word.
    pub surplus: f32,
    aim: f32,
    owed: f32,
}

impl Dispatcher {
    /// The offset, and the watts that it stands for.
    pub fn offset(&mut self, dispatch: Option<Dispatch>, time: ClusterTime) -> (i16, i64) {
        let Some((dispatch, asked_w)) = dispatch.and_then(|it| Some((it, it.asked_w(time)?))) else {
            (self.aim, self.owed) = (0.0, 0.0);
            return (0, 0);
        };
        let reserve = [[dispatch.reserve_w as f32; 2], [0.0; 2], [0.0; 2], [0.0; 2]];
        // Where next to nothing can be given, a higher order gains nothing. The headroom's return must not find it.
        let can_give = |swing: &ByClass| {
            Swing(*swing).total()[side_of(asked_w as f32)] >= LEAST_OBEYING * asked_w.abs() as f32
        };
        let swing = Swing(self.state.swing.filter(can_give).unwrap_or(reserve));
        let aim = Response(self.state.response).order_for(&swing, asked_w as f32, LEAST_QUICK);
        let settled = swing.order_for(asked_w as f32);
        let size = self
            .state
            .response
            .as_flattened()
            .iter()
            .fold(settled.abs(), |most, it| most.max(FULL * it / MOST_LEAD));
        let lead = size * (MOST_LEAD * (1.0 + self.surplus.max(0.0)) - 1.0);
        self.aim = (settled + (aim - settled).max(-lead).min(lead)).clamp(-FULL, FULL);
        let owed = if self.aim != 0.0 && self.aim.abs() < COARSE { self.owed } else { 0.0 };
        ((self.aim + owed).round() as i16, asked_w)
    }

    /// Lets a step pass, in which the last offset held or had lapsed.
    pub fn step(&mut self, holds: bool) {
        let told = if holds { f32::from(self.state.offset) } else { 0.0 };
        let mut response = Response(self.state.response);
        response.step(sides(told));
        self.state.response = response.0;
        self.owed = (self.owed + (self.aim - told) * STEP.div_duration_f32(ROUNDING)).clamp(-0.5, 0.5);
    }
}
