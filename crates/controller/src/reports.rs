//! Feeders' loads and windows of power. They come from the aggregators, or from another controller while those don't
//! reach this one in time, so that no lease has to move for them.

use std::time::Duration;

use nordlicht_core::loads::{of_regions, send_loads};
use nordlicht_core::message::control::Load;
use nordlicht_core::message::power::{FeederPower, PowerMessage};
use nordlicht_core::{Message, Mono, Outbox, Role};
use nordlicht_wire::{FeederId, RegionId};

use crate::Controller;

/// A controller is informed for this long after the time of a load that an aggregator sent it.
const FRESH: Duration = Duration::from_millis(700);

impl Controller {
    pub(crate) fn on_loads(&mut self, now: Mono, from: Role, loads: &[Load], out: &mut Outbox) {
        let Some(time) = self.member.sure_time(now) else { return };
        for load in loads {
            let Some(region) = self.region_of(load.feeder) else { continue };
            region.steering.on_load(now, time, load);
            if from == Role::Aggregator {
                let age = Duration::from_micros(time.0.saturating_sub(load.time.0));
                region.informed_until = region.informed_until.max(now + FRESH.saturating_sub(age));
            }
        }
        let rivals = self.fitness.uninformed();
        if from == Role::Aggregator && !rivals.is_empty() {
            send_loads(&self.placed(loads, |load| load.feeder), &rivals, out);
        }
    }

    pub(crate) fn on_powers(&mut self, now: Mono, from: Role, powers: &[FeederPower], out: &mut Outbox) {
        let Some(time) = self.member.sure_time(now) else { return };
        for power in powers {
            if let Some(region) = self.region_of(power.feeder) {
                region.steering.on_power(now, time, power);
            }
        }
        for (rival, regions) in self.fitness.uninformed().into_iter().filter(|_| from == Role::Aggregator) {
            let theirs = of_regions(&self.placed(powers, |power| power.feeder), &regions);
            if !theirs.is_empty() {
                out.send(rival, Message::Power(PowerMessage::Feeders(theirs)));
            }
        }
    }

    fn placed<T: Copy>(&self, reports: &[T], feeder: fn(&T) -> FeederId) -> Vec<(RegionId, T)> {
        let place = |report: &T| Some((*self.region_of.get(usize::from(feeder(report)))?, *report));
        reports.iter().filter_map(place).collect()
    }
}
