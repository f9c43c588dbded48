//! Relays and controllers that take over with less than their predecessors knew.

use std::ops::Range;

use nordlicht_core::{NodeId, NodeState, Role};
use nordlicht_deterministic::{Damage, Fault, Party, Plan, Tally, Ways, play, play_watched};
use nordlicht_scenario::MeterKind;
use rayon::prelude::*;

const MS: u64 = 1000;
const RELAYS: [NodeId; 2] = [Role::Relay.node(0), Role::Relay.node(1)];
const CONTROLLERS: [NodeId; 2] = [Role::Controller.node(0), Role::Controller.node(1)];

/// With its time in ms.
type Timed = (Range<u64>, Fault);

fn dead(node: NodeId, during_ms: Range<u64>) -> Timed {
    (during_ms, Fault::PowerCut(node, Damage::Intact))
}

/// Two relays and two controllers, and two regions.
fn plan(feeders: &[u32], steps_ms: &[u64], faults: Vec<Timed>) -> Plan {
    let count = |role| if role == Role::Coordinator { 3 } else { 2 };
    let healed = faults.iter().map(|(during, _)| during.end * MS).max().unwrap();
    let steps = steps_ms.iter().map(|ms| ms * MS).zip([49_700, 50_300].into_iter().cycle());
    Plan {
        nodes: Role::ALL.into_iter().flat_map(|role| (0..count(role)).map(move |it| role.node(it))).collect(),
        sites: Some(2),
        feeders: feeders.to_vec(),
        steps: [(0, 50_000)]
            .into_iter()
            .chain(steps)
            .chain([(healed, 50_000), (healed + 1000 * MS, 49_500)])
            .collect(),
        meters: vec![(1.0, MeterKind::DEFAULT)],
        bundled: (0..).take(feeders.len()).collect(),
        faults: faults
            .into_iter()
            .map(|(during, fault)| (during.start * MS..during.end * MS, fault))
            .collect(),
        healed,
        timed_from: Some(4000 * MS),
        ..Plan::draw(3)
    }
}

fn played(plan: Plan, seed: u64) -> Tally {
    play(plan, seed).unwrap_or_else(|failure| panic!("seed {seed}: {failure}"))
}

#[test]
fn a_step_is_on_time_when_a_relay_dies_just_after_the_other_has_returned() {
    let edge_ms = |(away_ms, back_ms): (u64, u64)| {
        let struck = 5000 + away_ms + back_ms;
        let faults = vec![dead(RELAYS[0], 5000..5000 + away_ms), dead(RELAYS[1], struck..struck + 1000)];
        played(plan(&[1000; 6], &[struck + 100], faults), back_ms).edge_us / MS
    };
    let edges: Vec<_> =
        [(1000, 1000), (1500, 500), (2900, 100), (1010, 40)].into_par_iter().map(edge_ms).collect();
    assert!(edges.iter().all(|ms| (30..=100).contains(ms)), "{edges:?}");
}

/// The first relay has copied nothing when the second dies, and the next holder starts after that.
#[test]
fn a_controller_that_never_heard_a_dead_relay_counts_its_tickets() {
    let reverted = |takeover_ms: u64| {
        let cut =
            Fault::Cut { from: Some(Party::Node(RELAYS[1])), to: Some(Party::Node(RELAYS[0])), delay: None };
        let faults = vec![
            dead(RELAYS[0], 4000..6900),
            (6900..7000, cut),
            dead(RELAYS[1], 7000..12_000),
            dead(CONTROLLERS[1], 5000..7100),
            dead(CONTROLLERS[0], takeover_ms..12_000),
        ];
        played(plan(&[1900, 20].repeat(5), &[4500], faults), takeover_ms).reverted
    };
    assert_eq!([8400, 9200].into_par_iter().map(reverted).collect::<Vec<_>>(), [0; 2]);
}

/// An eighth of the large region's devices don't vote, and some of those have no neighbour that would greet for them.
#[test]
fn relays_that_restart_together_serve_every_concentrator_again() {
    let feeders = [[1900, 20].repeat(3), vec![1; 80]].concat();
    let faults =
        vec![dead(RELAYS[0], 6000..6800), dead(RELAYS[1], 6000..6800), (9000..9100, Fault::Order(0))];
    let plan = Plan { timed_from: Some(8800 * MS), ..plan(&feeders, &[4500], faults) };
    assert_eq!(played(plan, 1).reverted, 0);
}

#[test]
fn a_standby_that_gets_no_maps_drives_out_no_holder_and_counts_as_down() {
    let [holder, standby] = CONTROLLERS;
    let slow = Fault::Cut {
        from: Some(Party::Node(holder)),
        to: Some(Party::Role(Role::Relay)),
        delay: Some(45 * MS),
    };
    let faults = vec![
        (4000..12_000, Fault::NoStreams(standby, Ways::In)),
        (4500..4600, Fault::Order(0)),
        (4500..4600, Fault::Order(1)),
        (7000..12_000, slow),
    ];
    let mut state = None;
    let tally = play_watched(plan(&[20; 6], &[4500], faults), 1, |now, map| {
        state = state.or((now == 11_000 * MS).then(|| map.nodes[&standby].state));
    });
    assert_eq!((tally.unwrap().reverted, state), (0, Some(NodeState::Down)));
}

#[test]
fn a_holder_that_gets_no_maps_hands_over_though_no_order_is_given() {
    let faults = vec![
        (4000..9000, Fault::NoStreams(CONTROLLERS[0], Ways::In)),
        dead(Role::Aggregator.node(1), 4200..9000),
    ];
    let [calm, stale] =
        [faults[1..].to_vec(), faults].map(|faults| played(plan(&[20; 6], &[4100], faults), 1));
    assert!(stale.epochs > calm.epochs && stale.reverted == 0, "{stale:?}");
}

#[test]
fn orders_without_a_pause_delay_no_takeover() {
    let orders = (5000..9000).step_by(4).map(|ms| (ms..ms + 2, Fault::Order(0)));
    let far = |node| Fault::Cut {
        from: Some(Party::Role(Role::Coordinator)),
        to: Some(Party::Node(node)),
        delay: Some(12 * MS),
    };
    let faults =
        orders.chain(CONTROLLERS.map(|node| (0..9000, far(node)))).chain([dead(CONTROLLERS[0], 6000..9000)]);
    let tally = played(plan(&[20; 6], &[6000], faults.collect()), 1);
    assert!(tally.reverted == 0 && tally.edge_us <= 500 * MS, "{tally:?}");
}
