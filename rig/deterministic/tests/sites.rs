//! Steps of the frequency while one site of three is lost or cut off, in regions of 3,000 meters. No work takes time
//! here, so this shows only what the rules cost.

use nordlicht_core::{NodeId, Role};
use nordlicht_deterministic::{Damage, Fault, Party, Plan, play};
use nordlicht_scenario::MeterKind;
use rayon::prelude::*;

const STRUCK: u64 = 4_000_000;
const HEALED: u64 = 9_000_000;
/// The time that a takeover may take.
const TAKEOVER: u64 = 500_000;
const BETWEEN_STEPS: u64 = 425_000;

/// The first timed step comes `late_ms` after the time for a takeover.
fn plan(site: u16, is_cut: bool, late_ms: u64) -> Plan {
    let count = |role| if matches!(role, Role::Gateway | Role::Relay) { 6 } else { 3 };
    let nodes = Role::ALL.into_iter().flat_map(|role| (0..count(role)).map(move |index| role.node(index)));
    let (struck, others): (Vec<_>, Vec<_>) = nodes.clone().partition(|node| node.index % 3 == site);
    let cut = |from: NodeId, to: NodeId| {
        let [from, to] = [from, to].map(|node| Some(Party::Node(node)));
        Fault::Cut { from, to, delay: None }
    };
    let faults = struck.iter().flat_map(|&node| match is_cut {
        true => others.iter().flat_map(|&other| [cut(node, other), cut(other, node)]).collect(),
        false => vec![Fault::PowerCut(node, Damage::Intact)],
    });
    let first = STRUCK + TAKEOVER + late_ms * 1000;
    let times = (first..HEALED + 2_000_000).step_by(BETWEEN_STEPS as usize);
    let mut steps = vec![(0, 50_000), (STRUCK + 50_000, 49_700)];
    steps.extend(times.zip([50_000, 50_300, 50_000, 49_700].into_iter().cycle()));
    steps.push((HEALED + 3_000_000, 49_500));
    Plan {
        nodes: nodes.collect(),
        sites: Some(3),
        feeders: Plan::draw(3).feeders.iter().map(|size| 50 * size).collect(),
        steps,
        meters: vec![(1.0, MeterKind::DEFAULT)],
        bundled: (0..6).collect(),
        faults: faults.map(|fault| (STRUCK..HEALED, fault)).collect(),
        healed: HEALED,
        timed_from: Some(STRUCK + TAKEOVER),
        ..Plan::draw(3)
    }
}

/// The slowest step's time, in ms.
fn edge_ms(&(site, is_cut, late_ms): &(u16, bool, u64)) -> u64 {
    let tally = play(plan(site, is_cut, late_ms), late_ms);
    tally.unwrap_or_else(|failure| panic!("{:?}: {failure}", (site, is_cut, late_ms))).edge_us / 1000
}

#[test]
fn steps_are_on_time_while_a_site_is_lost_or_cut_off() {
    let edges: Vec<_> = [(1, true, 400), (2, false, 299), (0, false, 400)].par_iter().map(edge_ms).collect();
    assert!(edges.iter().all(|ms| (30..=100).contains(ms)), "{edges:?}");
}

/// Which of these would be late changes with any change of timing.
#[test]
fn so_they_are_whenever_a_lost_sites_voters_return() {
    let cases = [333, 124, 289, 400, 350, 100, 91, 300, 306, 323, 340].map(|late_ms| (2, false, late_ms));
    let edges: Vec<_> = cases.par_iter().map(edge_ms).collect();
    assert!(edges.iter().all(|ms| (30..=100).contains(ms)), "{edges:?}");
}

#[test]
fn so_they_are_with_more_relays_to_a_region_than_a_command_can_name() {
    let mut plan = Plan { feeders: vec![20; 96], bundled: vec![0], ..plan(0, false, 400) };
    for relay in (6..48).map(|index| Role::Relay.node(index)) {
        plan.nodes.push(relay);
        plan.faults.extend(
            (relay.index % 3 == 0).then_some((STRUCK..HEALED, Fault::PowerCut(relay, Damage::Intact))),
        );
    }
    let tally = play(plan, 1).unwrap_or_else(|failure| panic!("{failure}"));
    assert!((30_000..=100_000).contains(&tally.edge_us), "{}", tally.edge_us);
}
