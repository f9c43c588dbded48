//! Nodes whose heartbeats arrive while a firewall drops their TCP, one way or both.

use std::time::Duration;

use nordlicht_coordinator::Thresholds;
use nordlicht_core::{ClusterMap, NodeId, NodeState, Role};
use nordlicht_deterministic::{Damage, Fault, Plan, Ways, play_watched};
use rayon::prelude::*;

const SECOND: u64 = 1_000_000;
const STRUCK: u64 = 4 * SECOND;
const HEALED: u64 = 17 * SECOND;

/// Three nodes of each role, and four feeders, so that one gateway has more than the others.
fn plan(faults: impl IntoIterator<Item = Fault>) -> Plan {
    Plan {
        nodes: Role::ALL.into_iter().flat_map(|role| (0..3).map(move |index| role.node(index))).collect(),
        sites: Some(3),
        feeders: vec![16; 4],
        steps: vec![(0, 50_000), (HEALED, 49_500)],
        bundled: Vec::new(),
        faults: faults.into_iter().map(|fault| (STRUCK..HEALED, fault)).collect(),
        healed: HEALED,
        ..Plan::draw(3)
    }
}

/// The map just before the faults end.
fn last_map(plan: Plan, name: &str) -> ClusterMap {
    let mut last = None;
    let outcome =
        play_watched(plan, 1, |now, map| last = last.take().or((now == HEALED - 2000).then(|| map.clone())));
    outcome.unwrap_or_else(|failure| panic!("{name}: {failure}"));
    last.unwrap()
}

fn each(role: Role, check: impl Fn(NodeId, Ways) + Sync) {
    (0..9).into_par_iter().for_each(|case| check(role.node(case / 3), Ways::ALL[usize::from(case % 3)]));
}

#[test]
fn a_gateway_without_streams_loses_its_feeders_and_their_readings_are_acked() {
    each(Role::Gateway, |node, ways| {
        let plan = Plan {
            drained_by: Some((HEALED - 2000, HEALED - 2 * SECOND)),
            ..plan([Fault::NoStreams(node, ways)])
        };
        let map = last_map(plan, &format!("{node}, {ways:?}"));
        assert!(
            map.placements.iter().all(|it| ![it.owner, it.copy].contains(&node.index)),
            "{node}, {ways:?}"
        );
    });
}

/// A relay that only hears nothing works until the map changes, here by a controller's death.
#[test]
fn a_relay_without_streams_is_replaced() {
    each(Role::Relay, |node, ways| {
        let faults =
            [Fault::NoStreams(node, ways), Fault::PowerCut(Role::Controller.node(2), Damage::Intact)];
        let map = last_map(plan(faults), &format!("{node}, {ways:?}"));
        assert!(map.placements.iter().all(|it| !it.relays.contains(&node.index)), "{node}, {ways:?}");
    });
}

#[test]
fn an_aggregator_without_streams_loses_its_regions() {
    each(Role::Aggregator, |node, ways| {
        let thresholds =
            Thresholds { repair_after: Duration::from_secs(2), period_windows: 50, ..Thresholds::default() };
        let (feeders, thresholds) = (Plan::draw(3).feeders, Some(thresholds));
        let plan = Plan { feeders, thresholds, ..plan([Fault::NoStreams(node, ways)]) };
        let map = last_map(plan, &format!("{node}, {ways:?}"));
        assert!(
            map.owners.iter().all(|it| !it.serving.contains(&node.index)),
            "{node}, {ways:?}: {:?}",
            map.owners
        );
    });
}

#[test]
fn coordinators_without_streams_depose_nobody() {
    let map = last_map(
        plan([0, 1].map(|it| Fault::NoStreams(Role::Coordinator.node(it), Ways::In))),
        "coordinators",
    );
    assert!(map.nodes.values().all(|it| it.state == NodeState::Up));
    assert!(map.placements.iter().all(|it| it.epoch == map.placements[0].epoch));
}
