//! Whose loads count.

use nordlicht_wire::FeederId;
use rustc_hash::FxHashMap;

use super::{LoadList, Ownership};
use crate::ClusterMap;
use crate::message::control::Load;

/// Who owns each feeder, by the newest map that this node or any sender has.
///
/// A gateway that has missed its deposition goes on sending loads, in which the devices that have left it look silent.
#[derive(Default)]
pub struct Owners(FxHashMap<FeederId, Ownership>);

impl Owners {
    fn admits(&mut self, map: &ClusterMap, feeder: FeederId, sender: Ownership) -> bool {
        let placed =
            map.placement(feeder).map(|it| Ownership { map_version: map.version, gateway: it.owner });
        let newest = self.0.entry(feeder).or_insert(sender);
        for other in placed.into_iter().chain([sender]) {
            *newest = std::cmp::max_by_key(other, *newest, |it| it.map_version);
        }
        newest.gateway == sender.gateway
    }

    /// The loads of the feeders that their sender owns.
    pub fn sift(&mut self, map: &ClusterMap, loads: &LoadList) -> Vec<Load> {
        let (mut loads, sender) = loads.unpack();
        loads.retain(|load| sender.is_none_or(|sender| self.admits(map, load.feeder, sender)));
        loads
    }
}

#[cfg(test)]
mod tests {
    use crate::message::packed::Packed;
    use crate::settings::Droop;
    use crate::{Placement, Settings};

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
            let lists = Packed::with_trailer([Load::default()], &Ownership { map_version, gateway });
            !owners.sift(&map, &LoadList::Joined(lists[0].clone())).is_empty()
        };
        assert!(is_taken(map(5, 0), 3, 0), "an owner needs no new map");
        assert!(is_taken(map(5, 0), 6, 1) && !is_taken(map(5, 0), 5, 0));
        assert!(!is_taken(map(7, 0), 6, 1) && is_taken(map(7, 0), 7, 0));
    }
}
