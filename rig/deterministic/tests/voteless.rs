//! Meters that are too slow to vote, or measure no frequency, get commands that rest on their readings.
//! The oracle holds each such command against the newest reading, and lets none answer the frequency.

use std::ops::Range;

use nordlicht_core::Role;
use nordlicht_deterministic::{Fault, Party, Plan, Tally, play};
use nordlicht_scenario::MeterKind;
use rayon::prelude::*;

const SECOND: u64 = 1_000_000;
const STRUCK: u64 = 5 * SECOND;
const HEALED: u64 = 11 * SECOND;
const HOMES: Range<u32> = 0..120;
/// It takes all headroom, as the last step of the frequency would.
const FULL_DISPATCH: Option<i64> = Some(1_000_000_000);

fn played(plan: Plan, seed: u64) -> Tally {
    play(plan, seed).unwrap_or_else(|failure| panic!("seed {seed}: {failure}"))
}

/// Three sites, and six feeders of 20 homes.
fn on_three_sites(voteless: Range<u32>, faults: Vec<(Range<u64>, Fault)>) -> Plan {
    Plan {
        nodes: Role::ALL.iter().flat_map(|role| (0..3).map(|index| role.node(index))).collect(),
        sites: Some(3),
        feeders: vec![20; 6],
        steps: vec![(0, 50_000), (4 * SECOND, 49_700), (8 * SECOND, 50_000), (HEALED + SECOND, 49_500)],
        meters: vec![(1.0, MeterKind::DEFAULT)],
        slow: voteless.clone().collect(),
        dispatch_w: FULL_DISPATCH.filter(|_| voteless == HOMES),
        voteless: voteless.collect(),
        faults,
        healed: HEALED,
        timed_from: Some(STRUCK),
        ..Plan::draw(3)
    }
}

#[test]
fn every_promise_holds_under_faults_whether_all_meters_are_slow_or_most() {
    (0..seeds()).into_par_iter().for_each(|seed| {
        let (plan, has_voters) = (Plan::swept(seed), seed % 2 == 1);
        // Feeders 0 and 1 have the first 54 homes.
        let voteless = Vec::from_iter(HOMES.skip(if has_voters { 54 } else { 0 }));
        let dispatch_w = FULL_DISPATCH.filter(|_| !has_voters);
        let tally = played(Plan { slow: voteless.clone(), voteless, dispatch_w, lone: None, ..plan }, seed);
        assert!(has_voters || tally.voteless_commands > 50, "seed {seed}: {tally:?}");
    });
}

/// `VOTELESS_SEEDS` plays more.
fn seeds() -> u64 {
    std::env::var("VOTELESS_SEEDS").map_or(12, |it| it.parse().unwrap())
}

#[test]
fn no_slow_device_reverts_when_a_node_or_a_site_is_lost() {
    let lone = Role::ALL.map(|role| vec![role]);
    let losses = Vec::from_iter(lone.into_iter().chain([Role::ALL.to_vec()]).zip([0, 1].into_iter().cycle()));
    losses.into_par_iter().for_each(|(roles, site)| {
        let faults = roles.iter().map(|role| (STRUCK..HEALED, Fault::Pause(role.node(site))));
        assert_eq!(played(on_three_sites(HOMES, faults.collect()), 0).reverted, 0, "{roles:?}");
    });
}

#[test]
fn commands_end_while_readings_are_only_carried_or_unheard() {
    let unheard = Fault::Cut { from: Some(Party::Devices), to: None, delay: None };
    let frozen = Plan { frozen: STRUCK..HEALED, ..on_three_sites(HOMES, Vec::new()) };
    for plan in [frozen, on_three_sites(HOMES, vec![(STRUCK..HEALED, unheard)])] {
        assert_eq!(played(plan, 0).reverted, HOMES.len() as u64);
    }
}

#[test]
fn no_device_reverts_when_the_quick_meters_vanish_in_a_response_and_they_are_answered_once_back() {
    (0..4).into_par_iter().for_each(|seed| {
        let unheard = |feeder| Fault::Cut { from: Some(Party::Feeder(feeder)), to: None, delay: None };
        let faults = [0, 1].map(|feeder| (STRUCK + seed * 70_000..HEALED, unheard(feeder)));
        let plan = on_three_sites(40..120, faults.into());
        let tally = played(plan, seed);
        assert!(tally.reverted == 0 && tally.voteless_commands > 20, "seed {seed}: {tally:?}");
        assert!(tally.edge_us < SECOND / 4, "seed {seed}: {tally:?}");
    });
}
