//! A mark is no fix: within 3 s of a restart, both owners answer for every region, and no window is `stale`.

use std::ops::Range;

use nordlicht_core::{NodeId, Role};
use nordlicht_deterministic::{Damage, Fault, Party, Plan, stale_times};
use rayon::prelude::*;

const MS: u64 = 1000;
const WITHIN: u64 = 3000 * MS;
/// Too short to be noticed, about as long as a failover, and long enough for new copies.
const DOWN_MS: [u64; 5] = [100, 550, 1200, 4000, 12_000];

/// Three nodes of each role in three sites.
fn plan(faults: Vec<(Range<u64>, Fault)>, healed: u64) -> Plan {
    let (nodes, steps) = ((0..3).flat_map(nodes_of).collect(), vec![(0, 50_000), (healed, 49_500)]);
    Plan { nodes, sites: Some(3), steps, faults, healed, ..Plan::draw(3) }
}

/// Case `n` strikes site `n`, or its gateway.
fn assert_stale_ends(faults: impl Fn(u16) -> Vec<Fault> + Sync) {
    let cases = Vec::from_iter((0..3).flat_map(|site| DOWN_MS.map(|ms| (site, ms))));
    let was_stale = |(site, down_ms): (u16, u64)| {
        let seed = down_ms + u64::from(site);
        let struck = (6000 + 70 * u64::from(site)) * MS;
        let healed = struck + down_ms * MS;
        let plan = plan(faults(site).into_iter().map(|fault| (struck..healed, fault)).collect(), healed);
        let name = format!("{:?} for {down_ms} ms", faults(site));
        let times = stale_times(plan, seed, 200).unwrap_or_else(|failure| panic!("{name}: {failure}"));
        let last = times.last().copied().unwrap_or(0);
        println!("{name}: stale for {} ms more", last.saturating_sub(healed) / MS);
        assert!(last < healed + WITHIN, "{name}: stale for {} ms more", (last - healed) / MS);
        usize::from(last > struck)
    };
    assert!(cases.into_par_iter().map(was_stale).sum::<usize>() > 0, "no fault made anything stale");
}

fn nodes_of(site: u16) -> impl Iterator<Item = NodeId> {
    Role::ALL.into_iter().map(move |role| role.node(site))
}

#[test]
fn after_a_gateway_restarts() {
    assert_stale_ends(|site| vec![Fault::PowerCut(Role::Gateway.node(site), Damage::Intact)]);
}

#[test]
fn after_a_gateway_restarts_with_an_empty_disk() {
    assert_stale_ends(|site| vec![Fault::PowerCut(Role::Gateway.node(site), Damage::Empty)]);
}

#[test]
fn after_a_site_restarts() {
    assert_stale_ends(|site| nodes_of(site).map(|node| Fault::PowerCut(node, Damage::Intact)).collect());
}

#[test]
fn after_every_server_restarts() {
    assert_stale_ends(|_| vec![Fault::Blackout]);
}

#[test]
fn after_every_server_and_device_restarts() {
    let feeders = Plan::draw(3).feeders.len() as u16;
    assert_stale_ends(|_| (0..feeders).map(Fault::DevicesOff).chain([Fault::Blackout]).collect());
}

#[test]
fn after_a_blackout_from_which_a_gateway_stays_away() {
    let (struck, back, healed) = (6000 * MS, 9000 * MS, 20_000 * MS);
    let away = Fault::PowerCut(Role::Gateway.node(1), Damage::Intact);
    let plan = plan(vec![(struck..back, Fault::Blackout), (struck..healed, away)], healed);
    // Only new windows: nobody can vouch for those before the power cut while a holder is away.
    let more = stale_times(plan, 1, 3).unwrap().into_iter().rfind(|at| *at < healed).unwrap() - back;
    println!("stale for {} ms", more / MS);
    assert!(more < WITHIN, "windows are stale for {} ms after the power is back", more / MS);
}

/// The time is behind until a device is heard. It then steps forward, and no node has yet vouched for the new windows.
/// Gives the times of the marks that outlast the blackout, but for those in the first `spared` after the devices' return.
fn stale_after_an_unwitnessed_blackout(spared: u64) -> Vec<(u64, u64)> {
    let marks = (0..4).into_par_iter().flat_map_iter(|seed| {
        let (struck, back, heard) = (6000 * MS, 18_000 * MS, (23_000 + 60 * seed) * MS);
        let cut = Fault::Cut { from: Some(Party::Devices), to: None, delay: None };
        let faults = vec![(struck..back, Fault::Blackout), (back - 1000 * MS..heard, cut)];
        let mut times = stale_times(plan(faults, heard), seed, 200).unwrap();
        times.retain(|at| *at >= back + WITHIN && !(heard..heard + spared).contains(at));
        times.into_iter().map(move |at| (seed, at))
    });
    marks.collect()
}

#[test]
fn after_the_time_has_caught_up_with_a_blackout() {
    assert_eq!(stale_after_an_unwitnessed_blackout(1500 * MS), []);
}

#[test]
#[ignore = "known issue"]
fn known_marks_follow_unwitnessed_blackout() {
    let marks = stale_after_an_unwitnessed_blackout(0).len();
    assert!(marks == 0, "known issue: {marks} looks were stale, over 3 s after the servers were back");
}

/// Two of five gateways are cut off from the other servers for 10 s. Gives the time for which windows then stay stale.
fn stale_after_a_pairs_return(seed: u64, batched: Vec<u16>) -> u64 {
    let (struck, back) = ((6000 + 70 * seed) * MS, (16_300 + 70 * seed) * MS);
    let mut plan =
        Plan { feeders: vec![10; 20], batched, healed: back + 8000 * MS, ..plan(Vec::new(), back) };
    plan.nodes.extend([3, 4].map(|index| Role::Gateway.node(index)));
    let pair = [seed, seed + 1].map(|index| Role::Gateway.node((index % 5) as u16));
    for &other in plan.nodes.iter().filter(|it| !pair.contains(it)) {
        for ends in pair.into_iter().flat_map(|one| [[one, other], [other, one]]) {
            let [from, to] = ends.map(|it| Some(Party::Node(it)));
            plan.faults.push((struck..back, Fault::Cut { from, to, delay: None }));
        }
    }
    stale_times(plan, seed, 200).unwrap().last().unwrap().saturating_sub(back)
}

/// The feeders then go home: a new owner gets a new copy while the former owner still takes readings.
#[test]
fn after_a_pair_returns_and_gets_its_feeders_back() {
    let cases =
        [(4, vec![0, 1]), (5, vec![]), (6, vec![0, 1]), (8, vec![0, 1]), (82, vec![0, 1])].into_par_iter();
    let longest = cases.map(|(seed, batched)| stale_after_a_pairs_return(seed, batched)).max().unwrap();
    assert!(longest < WITHIN, "stale for {} ms more", longest / MS);
}
