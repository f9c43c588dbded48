//! Feeders' loads. They come from the aggregators, or from another controller while those don't
//! reach this one in time, so that no lease has to move for them.

use std::hash::BuildHasher;
use std::time::Duration;

use nordlicht_core::message::control::{ControlMessage, Load};
use nordlicht_core::message::packed::Packed;
use nordlicht_core::{Message, Mono, Outbox, Role};
use nordlicht_wire::RegionId;
use rustc_hash::FxBuildHasher;

use crate::Controller;
use crate::region::AT_EASE;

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
        let Some(first) = loads.iter().next() else { return };
        if from == Role::Aggregator {
            let age = Duration::from_micros(time.0.saturating_sub(first.time.0));
            region.informed_until = region.informed_until.max(now + FRESH.saturating_sub(age));
        }
        let fingerprint = FxBuildHasher.hash_one(loads.bytes());
        let taken = self.taken_loads.entry(first.feeder).or_default();
        if taken.0 != fingerprint && !(region.is_at_ease(now) && now < taken.1 + AT_EASE) {
            *taken = (fingerprint, now);
            region.steering.on_loads(now, time, &Vec::from_iter(loads.iter()));
        }
        for (rival, regions) in self.fitness.uninformed() {
            if from == Role::Aggregator && regions.contains(&id) {
                out.send(rival, Message::Control(ControlMessage::Loads { region: id, loads: loads.clone() }));
            }
        }
    }
}
