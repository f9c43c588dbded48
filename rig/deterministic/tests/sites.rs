//! Steps of the frequency while one site of three is lost or cut off, in regions of 3,000 meters. No work takes time
//! here, so this shows only that nothing in the rules waits for the site.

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
        crowd: 50,
        steps,
        meters: vec![(1.0, MeterKind::DEFAULT)],
        bundled: (0..6).collect(),
        faults: faults.map(|fault| (STRUCK..HEALED, fault)).collect(),
        healed: HEALED,
        timed_from: Some(STRUCK + TAKEOVER),
        ..Plan::draw(3)
    }
}

fn sweep(cases: &[(u16, bool, u64)]) {
    let edge_ms = |&(site, is_cut, late_ms): &(u16, bool, u64)| {
        let tally = play(plan(site, is_cut, late_ms), late_ms);
        tally.unwrap_or_else(|failure| panic!("{:?}: {failure}", (site, is_cut, late_ms))).edge_us / 1000
    };
    let edges = Vec::from_iter(cases.iter().zip(cases.par_iter().map(edge_ms).collect::<Vec<_>>()));
    println!("{edges:?}");
    assert!(edges.iter().all(|(_, ms)| (30..=100).contains(ms)), "{edges:?}");
}

#[test]
fn steps_are_on_time_while_a_site_is_lost_or_cut_off() {
    sweep(&[(1, true, 400), (0, false, 400)]);
}

#[test]
#[ignore = "takes minutes"]
fn so_they_are_at_every_moment_and_for_every_site() {
    let faults = (0..3).flat_map(|site| [(site, true), (site, false)]);
    let cases = faults.flat_map(|(site, is_cut)| (0..425).step_by(85).map(move |ms| (site, is_cut, ms)));
    sweep(&Vec::from_iter(cases));
}
