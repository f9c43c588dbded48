//! The gateways that are away, and the removals that must wait for them.
//!
//! The catalogue names two holders, and forgets a former one once its successors have all that it had. If those are in
//! one site, its log is still the only copy in a second. Once that log is sealed, the files' holders say so.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nordlicht_core::catalogue::{Holdings, has_archive};
use nordlicht_core::message::admin::Refusal;
use nordlicht_core::{Mono, NodeId, Role};
use nordlicht_wire::Window;

use crate::state::{Cluster, runs};

struct Absence {
    since: Mono,
    /// If so, its removal may be waiting already, and must not slip through while it restarts.
    began_in_drain: bool,
}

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
