//! Feeders' loads. They come from the aggregators, or from another controller while those don't
//! reach this one in time, so that no lease has to move for them.

use std::time::Duration;

use nordlicht_core::message::control::{ControlMessage, Load};
use nordlicht_core::message::packed::Packed;
use nordlicht_core::{Message, Mono, Outbox, Role};
use nordlicht_wire::RegionId;

use crate::Controller;

/// A controller is informed for this long after the time of a load that an aggregator sent it.
const FRESH: Duration = Duration::from_millis(700);

impl Controller {
    pub(crate) fn on_loads(
        &mut self,
        now: Mono,
        from: Role,
        id: RegionId,
        loads: &Packed<Load>,
        out: &mut Outbox,
    ) {
        let Some(time) = self.member.sure_time(now) else { return };
        let Some(region) = self.regions.get_mut(&id) else { return };
        for load in loads.iter() {
            region.steering.on_load(now, time, &load);
            if from == Role::Aggregator {
                let age = Duration::from_micros(time.0.saturating_sub(load.time.0));
                region.informed_until = region.informed_until.max(now + FRESH.saturating_sub(age));
            }
        }
        for (rival, regions) in self.fitness.uninformed() {
            if from == Role::Aggregator && regions.contains(&id) {
                out.send(rival, Message::Control(ControlMessage::Loads { region: id, loads: loads.clone() }));
            }
        }
    }
}
