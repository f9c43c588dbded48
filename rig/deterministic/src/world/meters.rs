//! What the meters let a controller know, and what each device's own meter must keep it from doing.

use nordlicht_record::Law;

use super::World;
use crate::fault::Fault;
use crate::fleet::{Home, SLOW_REFRESH};
use crate::heard::ALLOWED;
use crate::plan::Plan;
use crate::{MS, Micros};

/// How long its meter may take to show a change.
fn lag(plan: &Plan, home: &Home) -> Micros {
    Micros::from(home.meter.kind.settling_ms()) * MS
        + if plan.slow.contains(&home.id) { SLOW_REFRESH } else { 0 }
}

impl World {
    /// No device with an honest meter keeps dropping a response that is right at every frequency that its meter may
    /// still show. Call it at every step.
    pub fn demand_no_needless_overruling(&mut self) {
        let now = self.network.now;
        for home in &mut self.homes {
            let since = now.saturating_sub(lag(&self.plan, home));
            let changes = self.plan.steps.iter().map(|(at, _)| *at).filter(|at| (since..=now).contains(at));
            let mut shown = changes.chain([since]).map(|at| self.plan.frequency_mhz(at));
            let calls_for = |mhz: u16, response: i16| {
                (0.0..=1.05)
                    .contains(&(f64::from(response) / Law::default().activation(f64::from(mhz) / 1000.0)))
            };
            let drops = home
                .order(now)
                .is_some_and(|it| it.is_overruled && shown.all(|mhz| calls_for(mhz, it.response)));
            if !drops || self.network.faults.contains(&Fault::Stuck(home.feeder)) {
                home.willing_at = now;
            }
            self.oracle.require(now - home.willing_at <= ALLOWED, now, || {
                format!(
                    "device {} keeps dropping a response that is right, on {:?}",
                    home.id, home.meter.kind
                )
            });
        }
    }

    /// No device with an honest meter keeps acting against the true frequency. Call it at every step.
    pub fn demand_right_way(&mut self) {
        let now = self.network.now;
        let right = Law::default().right_way(f64::from(self.plan.frequency_mhz(now)) / 1000.0);
        for home in &mut self.homes {
            let response = home.response(now);
            // One that measures no frequency has nothing to check a command by.
            if right.contains(&response)
                || self.plan.lacks_frequency(home.id)
                || self.network.faults.contains(&Fault::Stuck(home.feeder))
            {
                home.right_at = now;
            }
            let lasted = now - home.right_at;
            self.oracle.tally.wrong_way_us = self.oracle.tally.wrong_way_us.max(lasted);
            self.oracle.require(lasted <= ALLOWED + lag(&self.plan, home), now, || {
                format!("device {} has acted the wrong way for {} ms, on {response}", home.id, lasted / MS)
            });
        }
    }
}
