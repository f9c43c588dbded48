//! Which feeders coordinators beyond a cut may have given to a pair that isn't heard. An owner on this side goes on
//! speaking, and knows nothing of that.

use std::collections::BTreeSet;
use std::ops::Range;

use nordlicht_core::{ClusterMap, NodeId, Role};
use nordlicht_wire::{FeederId, HORIZON_WINDOWS, Window};

/// No feeder is moved, and its readings acked elsewhere, sooner after the coordinators' last word.
const MOVED_AFTER_WINDOWS: u64 = 5;
/// By then a backlog may have been, too.
const BACKLOG_AFTER_WINDOWS: u64 = 10;

pub struct Cut<'a> {
    map: &'a ClusterMap,
    unheard: BTreeSet<u16>,
    /// Most coordinators are in sites of which no gateway is heard, so they may hear none of those that are.
    is_wide: bool,
    /// The first window of which readings may have been acked beyond it.
    pub from: Window,
}

impl<'a> Cut<'a> {
    /// None if there can be none. The map has not been confirmed during `unconfirmed`, which ends now.
    pub fn of(
        map: &'a ClusterMap,
        unconfirmed: Range<Window>,
        is_heard: impl Fn(u16) -> bool,
    ) -> Option<Self> {
        let windows =
            Some(unconfirmed.end.minus(unconfirmed.start.0).0).filter(|it| *it > MOVED_AFTER_WINDOWS)?;
        let (heard, unheard): (Vec<_>, Vec<_>) =
            map.with_role(Role::Gateway).partition(|(it, _)| is_heard(it.index));
        let coordinators = || map.with_role(Role::Coordinator);
        let beyond = coordinators().filter(|(_, info)| heard.iter().all(|(_, it)| it.site != info.site));
        (unheard.len() >= 2).then(|| Self {
            map,
            unheard: unheard.iter().map(|(gateway, _)| gateway.index).collect(),
            is_wide: 2 * beyond.count() > coordinators().count(),
            from: unconfirmed.start.minus(if windows > BACKLOG_AFTER_WINDOWS { HORIZON_WINDOWS } else { 0 }),
        })
    }

    pub fn may_have_moved(&self, feeder: FeederId) -> bool {
        let site = |gateway| self.map.nodes.get(&Role::Gateway.node(gateway)).map(|it| &it.site);
        let placement = self.map.placement(feeder);
        placement.is_some_and(|it| {
            self.is_wide || self.unheard.contains(&it.copy) || site(it.owner) == site(it.copy)
        })
    }
}

/// Whether `some` nodes are in more than one site, if there are several.
pub fn outlast_a_site(map: &ClusterMap, some: impl Fn(NodeId) -> bool) -> bool {
    let has_several_sites = |of: &dyn Fn(NodeId) -> bool| {
        let mut sites = map.nodes.iter().filter(|(node, _)| of(**node)).map(|(_, info)| &info.site);
        sites.next().is_some_and(|first| sites.any(|other| other != first))
    };
    has_several_sites(&some) == has_several_sites(&|_| true)
}

/// Whether one of them takes part in every order. If a site with all of them is cut off, another is added elsewhere.
pub fn aggregators_can_vouch(map: &ClusterMap) -> bool {
    outlast_a_site(map, |node| node.role == Role::Aggregator)
}

#[cfg(test)]
mod tests {
    use nordlicht_core::{NodeInfo, NodeState, Placement, Settings};

    use super::*;

    #[test]
    fn a_pair_that_is_heard_in_two_sites_may_have_moved_only_if_most_coordinators_are_beyond_them() {
        for (sites, has_moved) in [(3, false), (5, true)] {
            let info = |index: u16| {
                let peer = ([127, 0, 0, 1], 1).into();
                NodeInfo { peer, public: None, site: index.min(sites - 1).to_string(), state: NodeState::Up }
            };
            let nodes = (0..5)
                .map(|it| Role::Gateway.node(it))
                .chain((0..sites).map(|it| Role::Coordinator.node(it)));
            let nodes = nodes.map(|node| (node, info(node.index))).collect();
            let placements = vec![Placement { epoch: 1, owner: 0, copy: 1, relays: [0; 2] }];
            let (settings, owners) = (Settings::new(1, Default::default()), Vec::new());
            let map = ClusterMap { version: 1, nodes, placements, owners, roster_version: 1, settings };
            let cut = |now| Cut::of(&map, Window(9000)..Window(now), |gateway| gateway < 2);
            assert!(cut(9005).is_none());
            assert_eq!(cut(9020).map(|it| (it.from, it.may_have_moved(0))), Some((Window(6000), has_moved)));
        }
    }
}
