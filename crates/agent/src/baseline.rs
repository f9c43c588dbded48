//! What an appliance draws on its own schedule. That can't be seen while it holds a setpoint, so the last figure stands
//! until the meter disproves it. The appliance is then left alone until it has shown a new one.

use std::collections::VecDeque;

use nordlicht_device::DeviceTime;
use nordlicht_wire::Class;

use crate::ms_between;
use crate::port::{LONGEST_GAP_MS, Refresh};

/// A smaller order can't be told from noise, so it proves no wrong sign.
const CLEAR_ORDER_W: f64 = 200.0;
/// An appliance that pauses may go on just as it is released. It won't do so twice running.
const STRIKES: u8 = 2;

#[derive(Default)]
pub struct Baseline {
    pub watts: Option<f64>,
    /// What it draws while that is so far inside its setpoint that this does nothing, as when a car gets full. It is then
    /// the true baseline. The setpoint still goes by `watts`, so that a passing dip doesn't hold the appliance down.
    pub unbound_w: Option<f64>,
    delay_ms: u64,
    /// For the meter's error.
    room_w: f64,
    /// What the meter has shown in the last two delays, and just before.
    shown: VecDeque<(DeviceTime, f64)>,
    setpoint_w: Option<f64>,
    /// The setpoints whose effect may not have passed, and what the meter showed under them.
    ended: VecDeque<(DeviceTime, f64)>,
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

    pub fn forget(&mut self) {
        (self.watts, self.unbound_w) = (None, None);
        self.shown.clear();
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
        self.ended.extend(ended.map(|watts| (now, watts)));
        if self.unbound_w.is_some_and(|watts| !setpoint_w.is_some_and(|it| self.is_inside(watts, it))) {
            self.watts = self.unbound_w.take();
        }
    }

    /// Whether this power is clearly nearer to 0 than a setpoint that asks for less than the baseline.
    fn is_inside(&self, power_w: f64, setpoint_w: f64) -> bool {
        let is_cap = self.watts.is_some_and(|it| setpoint_w.abs() < it.abs());
        is_cap && power_w.abs() + 2.0 * self.room_w < setpoint_w.abs()
    }

    pub fn on_refresh(&mut self, refresh: &Refresh) {
        let (&Refresh { at, released, .. }, power_w) = (refresh, refresh.sample.power_w);
        let (room_w, settle_ms) =
            (refresh.sample.ratings.as_ref().map_or(0.0, |it| it.room_w()), self.settle_ms());
        for list in [&mut self.ended, &mut self.pulls] {
            list.retain(|&(then, _)| ms_between(then, at) < settle_ms);
        }
        while self.shown.get(1).is_some_and(|it| ms_between(it.0, at) >= 2 * self.delay_ms) {
            self.shown.pop_front();
        }
        let is_rising = self.shown.front().is_none_or(|&(then, watts)| {
            ms_between(then, at) < 2 * self.delay_ms || power_w.abs() > watts.abs() + room_w
        });
        let before_w = self.shown.back().map_or(f64::INFINITY, |it| it.1);
        self.shown.push_back((at, power_w));
        self.room_w = room_w;
        // A battery follows its setpoint from either side. A cap that went by a cloud would hide the sun's return.
        let may_sink = !matches!(refresh.sample.class, Class::Battery | Class::Solar);
        let is_inside = |watts, cap_w| may_sink && self.is_inside(watts, cap_w);
        let has_sunk =
            self.ended.iter().map(|it| it.1).chain(self.setpoint_w).all(|it| is_inside(before_w, it));
        let is_unbound = self.setpoint_w.is_some_and(|it| is_inside(power_w, it))
            && (self.unbound_w.is_some() || has_sunk && !is_rising);
        self.unbound_w = is_unbound.then_some(power_w);
        // Solar power that rises may need relief at once, so only its start is waited for.
        let may_ramp = match refresh.sample.class {
            Class::Solar => self.watts.is_none_or(|it| it.abs() <= room_w),
            class => class == Class::Charger,
        };
        match released {
            None => self.pulls.push_back((at, power_w)),
            // A limit would hold it at whatever it had reached on its way up.
            Some(since) if ms_between(since, at) >= settle_ms && may_ramp && is_rising => {
                self.watts = self.watts.filter(|it| (power_w - it).abs() <= room_w)
            }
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
        let pulls = self.ended.iter().chain(&self.pulls).map(|it| it.1).chain(self.setpoint_w);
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
