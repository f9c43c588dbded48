//! What an appliance draws on its own schedule. That can't be seen while it holds a setpoint, so the last figure stands
//! until the meter disproves it. The appliance is then left alone until it has shown a new one.

use std::collections::VecDeque;

use nordlicht_device::DeviceTime;

use crate::ms_between;
use crate::port::{LONGEST_GAP_MS, Refresh};

/// A smaller order can't be told from noise, so it proves no wrong sign.
const CLEAR_ORDER_W: f64 = 200.0;
/// An appliance that pauses may go on just as it is released. It won't do so twice running.
const STRIKES: u8 = 2;

#[derive(Default)]
pub struct Baseline {
    pub watts: Option<f64>,
    delay_ms: u64,
    setpoint_w: Option<f64>,
    /// The setpoints whose effect may not have passed, and what the meter showed under them.
    pulls: VecDeque<(DeviceTime, f64)>,
    opposed_since: Option<DeviceTime>,
    /// The baseline and the power of an appliance that was released because it moved against its setpoint.
    trial: Option<[f64; 2]>,
    /// How often running it has gone back to its baseline after that.
    strikes: u8,
}

impl Baseline {
    pub fn new(delay_ms: u16) -> Self {
        Self { delay_ms: delay_ms.into(), ..Self::default() }
    }

    pub fn has_wrong_sign(&self) -> bool {
        self.strikes >= STRIKES
    }

    /// Two thirds are given after one delay, so 95% or more after three.
    fn settle_ms(&self) -> u64 {
        3 * self.delay_ms
    }

    pub fn on_steered(&mut self, now: DeviceTime, setpoint_w: Option<f64>) {
        let ended = std::mem::replace(&mut self.setpoint_w, setpoint_w).filter(|&it| Some(it) != setpoint_w);
        self.pulls.extend(ended.map(|watts| (now, watts)));
    }

    pub fn on_refresh(&mut self, refresh: &Refresh) {
        let (&Refresh { at, released, .. }, power_w) = (refresh, refresh.sample.power_w);
        let (room_w, settle_ms) =
            (refresh.sample.ratings.as_ref().map_or(0.0, |it| it.room_w()), self.settle_ms());
        self.pulls.retain(|&(ended, _)| ms_between(ended, at) < settle_ms);
        match released {
            None => self.pulls.push_back((at, power_w)),
            Some(since) if ms_between(since, at) >= settle_ms => self.take(power_w),
            Some(since) => {
                self.watts =
                    self.watts.filter(|&watts| self.explains(watts, ms_between(since, at), power_w, room_w))
            }
        }
        self.check_sign(at, power_w);
    }

    /// Whether an appliance that is on its way back to that baseline can show this power.
    fn explains(&self, baseline_w: f64, released_ms: u64, power_w: f64, room_w: f64) -> bool {
        let left = 3f64.powi(-((released_ms / self.delay_ms) as i32));
        let pulls = self.pulls.iter().map(|it| it.1).chain(self.setpoint_w);
        let [least_w, most_w] = pulls
            .map(|watts| left * (watts - baseline_w))
            .fold([0.0; 2], |[least, most], watts| [watts.min(least), watts.max(most)]);
        (least_w - room_w..=most_w + room_w).contains(&(power_w - baseline_w))
    }

    fn take(&mut self, power_w: f64) {
        if let Some([before_w, opposed_w]) = self.trial.take() {
            self.strikes += u8::from((power_w - before_w).abs() < (power_w - opposed_w).abs());
        }
        self.watts = Some(power_w);
    }

    /// A battery that gets full moves against its setpoint too, but stays there once it is released.
    fn check_sign(&mut self, at: DeviceTime, power_w: f64) {
        let order = self.watts.zip(self.setpoint_w).filter(|(from, to)| (to - from).abs() >= CLEAR_ORDER_W);
        let Some((baseline_w, setpoint_w)) = order else { return self.opposed_since = None };
        let given = (power_w - baseline_w) / (setpoint_w - baseline_w);
        self.opposed_since = (given < -0.5).then(|| self.opposed_since.unwrap_or(at));
        if (0.5..1.5).contains(&given) {
            self.strikes = 0;
        } else if self
            .opposed_since
            .is_some_and(|it| ms_between(it, at) >= self.settle_ms().max(LONGEST_GAP_MS))
        {
            (self.watts, self.trial) = (None, Some([baseline_w, power_w]));
        }
    }
}
