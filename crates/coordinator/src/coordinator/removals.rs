//! The removals of gateways and relays that must wait. They go by this coordinator's clock, so they are no rules of the
//! state.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nordlicht_core::catalogue::{Holdings, has_archive};
use nordlicht_core::message::admin::Refusal;
use nordlicht_core::{ClusterMap, Mono, NodeId, NodeState, Placement, RELAY_PARTING, Role};
use nordlicht_wire::Window;

use crate::state::{Cluster, runs};

struct Absence {
    since: Mono,
    /// If so, its removal may be waiting already, and must not slip through while it restarts.
    began_in_drain: bool,
}

/// The gateways that are away.
///
/// The catalogue names two holders, and forgets a former one once its successors have all that it had. If those are in
/// one site, its log is still the only copy in a second. Once that log is sealed, the files' holders say so.
pub struct Absences {
    repair_after: Duration,
    away: BTreeMap<NodeId, Absence>,
}

impl Absences {
    pub fn new(repair_after: Duration) -> Self {
        Self { repair_after, away: BTreeMap::new() }
    }

    pub fn on_cluster(&mut self, now: Mono, cluster: &Cluster) {
        let mut before = std::mem::take(&mut self.away);
        for (node, _) in cluster.map.with_role(Role::Gateway).filter(|(node, _)| !runs(cluster, *node)) {
            let new = Absence { since: now, began_in_drain: cluster.draining.contains(&node) };
            self.away.insert(node, before.remove(&node).unwrap_or(new));
        }
    }

    /// Refuses while the gateway's log may have readings that are otherwise in one other site, and a gateway that stays
    /// may yet give them a second. `force` gives up the log only if the gateway is away.
    pub fn check_removal(
        &self,
        now: Mono,
        cluster: &Cluster,
        gateway: NodeId,
        force: bool,
    ) -> Result<(), Refusal> {
        let Cluster { map, catalogue, draining, stocked, .. } = cluster;
        let is_lost =
            |it: &NodeId| self.away.get(it).is_some_and(|it| now.since(it.since) >= self.repair_after);
        let counts =
            self.away.get(&gateway).is_none_or(|it| it.began_in_drain && !force && !is_lost(&gateway));
        if !(counts && draining.contains(&gateway) && stocked.contains(&gateway.index)) {
            return Ok(());
        }
        let site = |it: &u16| map.nodes.get(&Role::Gateway.node(*it)).map(|info| &info.site);
        let staying = map.with_role(Role::Gateway).filter(|(it, _)| !draining.contains(it) && !is_lost(it));
        let staying = BTreeSet::from_iter(staying.map(|(_, info)| &info.site));
        let is_in_one_other_site = |holders: &[u16]| {
            let sites = BTreeSet::from_iter(holders.iter().filter_map(site));
            !has_archive(holders)
                && sites.len() == 1
                && sites.first().copied() != site(&gateway.index)
                && !staying.is_subset(&sites)
        };
        let logged = catalogue.trimmable(gateway.index)..Window::NEVER;
        match Holdings::new(catalogue, &logged).feeders(is_in_one_other_site).len() {
            0 => Ok(()),
            count => Err(Refusal::Conflict(format!(
                "{gateway} may have the only copy in a second site of some readings of {count} feeders; try again \
                 once another gateway outside their site works"
            ))),
        }
    }
}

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
