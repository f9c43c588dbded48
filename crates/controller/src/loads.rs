//! Feeders' loads. They come from the aggregators, or from another controller while those don't
//! reach this one in time, so that no lease has to move for them.

use std::hash::BuildHasher;
use std::time::Duration;

use nordlicht_core::loads::LoadList;
use nordlicht_core::{Mono, Outbox, Role};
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
        loads: &LoadList,
        out: &mut Outbox,
    ) {
        let (Some(time), Some(map)) = (self.member.sure_time(now), self.member.map()) else { return };
        let Some(region) = self.regions.get_mut(&id) else { return };
        let Some((feeder, summed)) = loads.first() else { return };
        if from == Role::Aggregator {
            let age = Duration::from_micros(time.0.saturating_sub(summed.0));
            region.informed_until = region.informed_until.max(now + FRESH.saturating_sub(age));
        }
        let fingerprint = FxBuildHasher.hash_one(loads.bytes());
        let taken = self.taken_loads.entry(feeder).or_default();
        if taken.0 != fingerprint && !(region.is_at_ease(now) && now < taken.1 + AT_EASE) {
            let owned = region.owners.sift(map, loads);
            if owned.first().is_some_and(|it| it.feeder == feeder) {
                *taken = (fingerprint, now);
            }
            region.steering.on_loads(now, time, &owned);
        }
        for (rival, regions) in self.fitness.uninformed() {
            if from == Role::Aggregator && regions.contains(&id) {
                out.send(rival, loads.message(id));
            }
        }
    }
}
