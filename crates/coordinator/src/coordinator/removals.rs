//! The removals of relays and controllers that must wait. They go by this coordinator's clock, so they are no rules of the state.

use std::collections::BTreeMap;
use std::time::Duration;

use nordlicht_core::{ClusterMap, Mono, NodeId, NodeState, Placement, RELAY_PARTING, Role};

/// When each relay last lost a feeder. Some of its devices may still take it for theirs.
#[derive(Debug, Default)]
pub struct Partings(BTreeMap<u16, Mono>);

impl Partings {
    pub fn on_placements(&mut self, now: Mono, old: &[Placement], new: &[Placement]) {
        for (old, new) in old.iter().zip(new).filter(|(old, new)| old.relays != new.relays) {
            let left = old.relays.into_iter().filter(|relay| !new.relays.contains(relay));
            self.0.extend(left.map(|relay| (relay, now)));
        }
    }

    pub fn running(&self, now: Mono, map: &ClusterMap) -> Vec<NodeId> {
        let is_running = |relay: &NodeId| map.nodes.get(relay).is_some_and(|it| it.state != NodeState::Down);
        self.recent(now).map(|index| Role::Relay.node(index)).filter(is_running).collect()
    }

    fn recent(&self, now: Mono) -> impl Iterator<Item = u16> {
        self.0.iter().filter(move |(_, left)| now.since(**left) < RELAY_PARTING).map(|(relay, _)| *relay)
    }
}

/// Aggregators ask a controller for its last commands five times a second, and hear none that has been removed.
const RECALLED_WITHIN: Duration = Duration::from_secs(2);

/// When each controller was last seen to hold a lease.
#[derive(Debug, Default)]
pub struct Holders(BTreeMap<NodeId, Mono>);

impl Holders {
    pub fn note(&mut self, now: Mono, holders: impl Iterator<Item = NodeId>) {
        self.0.extend(holders.map(|holder| (holder, now)));
    }

    pub fn recent(&self, now: Mono) -> impl Iterator<Item = NodeId> {
        self.0.iter().filter(move |(_, held)| now.since(**held) < RECALLED_WITHIN).map(|(holder, _)| *holder)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_relay_that_lost_a_feeder_is_parting_until_its_devices_have_greeted() {
        let [old, new] = [[0, 1], [2, 1]].map(|relays| [Placement { epoch: 1, owner: 0, copy: 1, relays }]);
        let mut partings = Partings::default();
        partings.on_placements(Mono(0), &old, &new);
        assert_eq!(partings.recent(Mono(20_000_000)).collect::<Vec<_>>(), [0]);
        assert_eq!(partings.recent(Mono(24_000_000)).count(), 0);
    }
}
