//! Whose word lets an aggregator that hears no coordinators take its roster and revocations for the newest.
//!
//! Aggregators go by these rules, and orders wait until no part of the cluster that is unaware of them meets one.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{ClusterMap, NodeId, Role};

fn has_several_sites(map: &ClusterMap, some: impl Fn(NodeId) -> bool) -> bool {
    let mut sites = map.nodes.iter().filter(|(node, _)| some(**node)).map(|(_, info)| &info.site);
    sites.next().is_some_and(|first| sites.any(|other| other != first))
}

/// Whether `some` nodes are in more than one site, if there are several.
fn outlast_a_site(map: &ClusterMap, some: impl Fn(NodeId) -> bool) -> bool {
    has_several_sites(map, some) || !has_several_sites(map, |_| true)
}

/// Whether `some` nodes are most gateways, and more than one site if there are several.
pub fn is_most_of_cluster(map: &ClusterMap, some: impl Fn(NodeId) -> bool) -> bool {
    let gateways = || map.with_role(Role::Gateway);
    2 * gateways().filter(|(node, _)| some(*node)).count() > gateways().count() && outlast_a_site(map, some)
}

/// Whether the word of all aggregators counts. If a site with all of them is cut off, another is added elsewhere.
pub fn aggregators_can_vouch(map: &ClusterMap) -> bool {
    outlast_a_site(map, |node| node.role == Role::Aggregator)
}

/// The nodes that have been added and removed since the oldest map that an aggregator may have. It judges by that map.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changes {
    pub added: BTreeSet<NodeId>,
    /// With those that may have been added anew on another machine. They may still run, beyond a cut.
    pub removed: BTreeSet<NodeId>,
}

/// The nodes that are `unaware` of an order, as an aggregator among them may see them.
pub struct Unaware<'a, F> {
    pub map: &'a ClusterMap,
    pub changes: &'a Changes,
    pub is_unaware: F,
}

impl<F: Fn(NodeId) -> bool> Unaware<'_, F> {
    /// Whether they may be most nodes, or most of a role.
    pub fn may_be_most(&self, role: Option<Role>) -> bool {
        let (unaware, aware) = self.count(role);
        unaware > aware
    }

    /// Whether [`is_most_of_cluster`] may hold of them.
    pub fn may_be_most_of_cluster(&self) -> bool {
        self.may_be_most(Some(Role::Gateway)) && self.may_outlast_a_site(None)
    }

    /// Whether they may be all aggregators, and those can vouch.
    pub fn may_be_all_aggregators(&self) -> bool {
        let (_, aware) = self.count(Some(Role::Aggregator));
        aware == 0 && self.may_outlast_a_site(Some(Role::Aggregator))
    }

    /// The most that a map can have of them, and the fewest of the others.
    fn count(&self, role: Option<Role>) -> (usize, usize) {
        let Changes { added, removed } = self.changes;
        let nodes = self.map.nodes.keys().filter(|node| has(role, **node) && !removed.contains(node));
        let aware = nodes.clone().filter(|node| !(self.is_unaware)(**node) && !added.contains(node));
        (nodes.filter(|node| (self.is_unaware)(**node)).count() + self.removed(role), aware.count())
    }

    fn removed(&self, role: Option<Role>) -> usize {
        self.changes.removed.iter().filter(|node| has(role, **node)).count()
    }

    /// Any nodes do if their map may have had only one site.
    fn may_outlast_a_site(&self, role: Option<Role>) -> bool {
        self.removed(role) > 0
            || !has_several_sites(self.map, |node| !self.changes.added.contains(&node))
            || has_several_sites(self.map, |node| has(role, node) && (self.is_unaware)(node))
    }
}

fn has(role: Option<Role>, node: NodeId) -> bool {
    role.is_none_or(|role| role == node.role)
}
