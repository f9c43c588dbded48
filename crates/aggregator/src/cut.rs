//! Whether coordinators beyond a cut may have given feeders to a pair that isn't heard. An owner on this side goes on
//! speaking, and knows nothing of that.

use std::ops::Range;

use nordlicht_core::{ClusterMap, Role};
use nordlicht_wire::{HORIZON_WINDOWS, Window};

/// No feeder is moved, and its readings acked elsewhere, sooner after the coordinators' last word.
const MOVED_AFTER_WINDOWS: u64 = 5;
/// By then a backlog may have been, too.
const BACKLOG_AFTER_WINDOWS: u64 = 10;

/// The first window of which readings may have been acked beyond a cut, unless there can be none. The map has not been
/// confirmed during `unconfirmed`, which ends now. A cut need not follow the sites, so it holds for every feeder.
pub fn moved_from(
    map: &ClusterMap,
    unconfirmed: Range<Window>,
    is_heard: impl Fn(u16) -> bool,
) -> Option<Window> {
    let windows =
        Some(unconfirmed.end.minus(unconfirmed.start.0).0).filter(|it| *it > MOVED_AFTER_WINDOWS)?;
    let unheard = map.with_role(Role::Gateway).filter(|(it, _)| !is_heard(it.index)).count();
    let backlog = if windows > BACKLOG_AFTER_WINDOWS { HORIZON_WINDOWS } else { 0 };
    (unheard >= 2).then(|| unconfirmed.start.minus(backlog))
}

#[cfg(test)]
mod tests {
    use nordlicht_core::{NodeInfo, NodeState, Placement, Settings};

    use super::*;

    #[test]
    fn feeders_may_have_moved_to_two_unheard_gateways_though_one_is_heard_in_every_site() {
        let info = |index: u16| {
            let peer = ([127, 0, 0, 1], 1).into();
            NodeInfo { peer, public: None, site: (index % 3).to_string(), state: NodeState::Up }
        };
        let nodes =
            (0..5).map(|it| Role::Gateway.node(it)).chain((0..3).map(|it| Role::Coordinator.node(it)));
        let nodes = nodes.map(|node| (node, info(node.index))).collect();
        let placements = vec![Placement { epoch: 1, owner: 0, copy: 1, relays: [0; 2] }];
        let (settings, owners) = (Settings::new(1, Default::default()), Vec::new());
        let map = ClusterMap { version: 1, nodes, placements, owners, roster_version: 1, settings };
        let from = |now, heard| moved_from(&map, Window(9000)..Window(now), |gateway| gateway < heard);
        assert_eq!([from(9005, 3), from(9020, 4)], [None; 2]);
        assert_eq!([from(9008, 3), from(9020, 3)], [9000, 6000].map(|it| Some(Window(it))));
    }
}
