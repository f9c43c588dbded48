//! How long the devices take to answer a step of the frequency, and whether they keep their commands.

use nordlicht_record::Law;

use super::World;
use crate::constants::REGIONS;

impl World {
    /// Call it at every step.
    pub fn count_reverted(&mut self) {
        let now = self.network.now;
        if self.plan.timed_from.is_some_and(|from| now >= from) {
            let idle = self.homes.iter().filter(|home| home.device.is_some() && home.order(now).is_none());
            self.oracle.tally.reverted = self.oracle.tally.reverted.max(idle.count() as u64);
        }
    }

    /// Call it at every step.
    pub fn time_edge(&mut self) {
        let (now, steps) = (self.network.now, &self.plan.steps);
        let [.., (_, before), (at, after)] = steps[..steps.partition_point(|(at, _)| *at <= now)] else {
            return;
        };
        if self.plan.timed_from.is_none_or(|from| at < from) {
            return;
        }
        let [before, after] = [before, after].map(|mhz| Law::default().activation(f64::from(mhz) / 1000.0));
        let is_late = |region| {
            let homes = self.homes.iter().filter(|home| home.feeder % REGIONS == region);
            let responses = homes.clone().map(|home| home.order(now).map(|it| f64::from(it.response)));
            let late = responses.filter(|it| it.is_none_or(|it| (it - after).abs() > (it - before).abs()));
            100 * late.count() > homes.count()
        };
        if (0..REGIONS).any(is_late) {
            self.oracle.tally.edge_us = self.oracle.tally.edge_us.max(now - at);
        }
    }
}
