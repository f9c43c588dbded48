//! Whose word lets an aggregator that hears no coordinators take its roster and revocations for the newest.
//!
//! Aggregators go by these rules, and orders wait until no part of the cluster that is unaware of them meets one.

use crate::{ClusterMap, NodeId, Role};

/// Whether `some` nodes are in more than one site, if there are several.
fn outlast_a_site(map: &ClusterMap, some: impl Fn(NodeId) -> bool) -> bool {
    let has_several_sites = |of: &dyn Fn(NodeId) -> bool| {
        let mut sites = map.nodes.iter().filter(|(node, _)| of(**node)).map(|(_, info)| &info.site);
        sites.next().is_some_and(|first| sites.any(|other| other != first))
    };
    has_several_sites(&some) == has_several_sites(&|_| true)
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

/// Whether the aggregators that are `unaware` of an order may be all that one of them has in its map. Those that are
/// `introduced` are in the map of each.
pub fn may_vouch_for_each_other(
    map: &ClusterMap,
    introduced: &[u16],
    unaware: impl Fn(NodeId) -> bool,
) -> bool {
    introduced.iter().all(|it| unaware(Role::Aggregator.node(*it)))
        && outlast_a_site(map, |node| node.role == Role::Aggregator && unaware(node))
}
