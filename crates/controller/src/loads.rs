//! Feeders' loads. They come from the aggregators, or from another controller while those don't
//! reach this one in time, so that no lease has to move for them.

use std::time::Duration;

use nordlicht_core::loads::send_loads;
use nordlicht_core::message::control::Load;
use nordlicht_core::{Mono, Outbox, Role};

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
            let place = |load: &Load| Some((*self.region_of.get(usize::from(load.feeder))?, *load));
            send_loads(&Vec::from_iter(loads.iter().filter_map(place)), &rivals, out);
        }
    }
}
