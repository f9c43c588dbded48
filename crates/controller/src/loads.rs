//! Feeders' loads. They come from the aggregators, or from another controller while those don't
//! reach this one in time, so that no lease has to move for them.

use std::hash::BuildHasher;
use std::time::Duration;

use nordlicht_core::loads::{LoadList, Tenure};
use nordlicht_core::message::control::Load;
use nordlicht_core::{ClusterMap, Mono, Outbox, Role};
use nordlicht_wire::{FeederId, RegionId};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::Controller;
use crate::region::AT_EASE;

/// A controller is informed for this long after the time of a load that an aggregator sent it.
const FRESH: Duration = Duration::from_millis(700);

/// Who owns each feeder, by the newest map that this controller or any sender has.
///
/// A gateway that has missed its deposition goes on sending loads, in which the devices that have left it look silent.
#[derive(Default)]
pub struct Owners(FxHashMap<FeederId, Tenure>);

impl Owners {
    fn admits(&mut self, map: &ClusterMap, feeder: FeederId, sender: Tenure) -> bool {
        let placed = map.placement(feeder).map(|it| Tenure { map_version: map.version, gateway: it.owner });
        let newest = self.0.entry(feeder).or_insert(sender);
        for other in placed.into_iter().chain([sender]) {
            *newest = std::cmp::max_by_key(other, *newest, |it| it.map_version);
        }
        newest.gateway == sender.gateway
    }

    /// The loads of the feeders that their sender owns.
    fn sift(&mut self, map: &ClusterMap, loads: &LoadList) -> Vec<Load> {
        let (mut loads, sender) = loads.unpack();
        loads.retain(|load| sender.is_none_or(|sender| self.admits(map, load.feeder, sender)));
        loads
    }
}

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
        let Some(first) = loads.first() else { return };
        if from == Role::Aggregator {
            let age = Duration::from_micros(time.0.saturating_sub(first.time.0));
            region.informed_until = region.informed_until.max(now + FRESH.saturating_sub(age));
        }
        let fingerprint = FxBuildHasher.hash_one(loads.bytes());
        let taken = self.taken_loads.entry(first.feeder).or_default();
        if taken.0 != fingerprint && !(region.is_at_ease(now) && now < taken.1 + AT_EASE) {
            let owned = region.owners.sift(map, loads);
            if owned.first() == Some(&first) {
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

#[cfg(test)]
mod tests {
    use nordlicht_core::message::packed::Packed;
    use nordlicht_core::settings::Droop;
    use nordlicht_core::{Placement, Settings};

    use super::*;

    #[test]
    fn a_deposed_gateways_loads_are_dropped_whoever_has_the_newer_map() {
        let map = |version, owner| ClusterMap {
            version,
            nodes: Default::default(),
            placements: vec![Placement { epoch: version, owner, copy: 2, relays: [0, 1] }],
            owners: Vec::new(),
            roster_version: 1,
            settings: Settings::new(1, Droop::default()),
        };
        let mut owners = Owners::default();
        let mut is_taken = |map: ClusterMap, map_version, gateway| {
            let lists = Packed::with_trailer([Load::default()], &Tenure { map_version, gateway });
            !owners.sift(&map, &LoadList::Joined(lists[0].clone())).is_empty()
        };
        assert!(is_taken(map(5, 0), 3, 0), "an owner needs no new map");
        assert!(is_taken(map(5, 0), 6, 1) && !is_taken(map(5, 0), 5, 0));
        assert!(!is_taken(map(7, 0), 6, 1) && is_taken(map(7, 0), 7, 0));
    }
}
