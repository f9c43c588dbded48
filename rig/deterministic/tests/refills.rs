//! A refill is slow, as on a busy gateway with ten minutes of readings. Marks end for the windows that it has reached,
//! and for no others.

use nordlicht_core::{NodeId, Role};
use nordlicht_deterministic::{Damage, Fault, Party, Plan, first_unmarked_backlog, stale_times};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;

const MS: u64 = 1000;
const SECOND: u64 = 1000 * MS;

/// Three nodes of each role in three sites, and a fourth gateway.
fn plan(faults: Vec<(std::ops::Range<u64>, Fault)>, healed: u64) -> Plan {
    let nodes = (0..3).flat_map(|site| Role::ALL.map(|role| role.node(site))).chain([gateway(3)]).collect();
    Plan {
        nodes,
        sites: Some(3),
        steps: vec![(0, 50_000), (healed, 49_500)],
        faults,
        healed,
        ..Plan::draw(3)
    }
}

fn gateway(index: u16) -> NodeId {
    Role::Gateway.node(index)
}

fn cut(from: Party, to: Party) -> Fault {
    Fault::Cut { from: Some(from), to: Some(to), delay: None }
}

/// For how long after `since` one of the last 5 s was stale, while no reading of over 12 s could be fetched.
fn stale_beside_a_held_refill(mut faults: Vec<(std::ops::Range<u64>, Fault)>, since: u64, seed: u64) -> u64 {
    let healed = since + 8 * SECOND;
    faults.push((0..healed, Fault::NoOldPages(12 * SECOND)));
    let times = stale_times(plan(faults, healed), seed, 25).unwrap();
    times.into_iter().rfind(|at| *at < healed).unwrap().saturating_sub(since)
}

#[test]
fn the_last_seconds_clear_soon_after_an_owner_dies() {
    let after_death = |index: u16| {
        let struck = 30 * SECOND + 130 * MS * u64::from(index);
        let death = (struck..struck + 8 * SECOND, Fault::PowerCut(gateway(index), Damage::Intact));
        stale_beside_a_held_refill(vec![death], struck, index.into())
    };
    let longest = (0..4).into_par_iter().map(after_death).max().unwrap();
    assert!(longest < 3 * SECOND, "stale for {} ms", longest / MS);
}

/// A gateway has died, and its feeders' new copies still lack their older readings. Then the others restart together.
#[test]
fn and_soon_after_both_holders_restart() {
    let after_restart = |index: u16| {
        let (struck, back) = (30 * SECOND, 36 * SECOND + 130 * MS * u64::from(index));
        let down = |it| Fault::PowerCut(gateway(it), Damage::Intact);
        let mut faults = vec![(struck..back + 8 * SECOND, down(index))];
        faults.extend((0..4).filter(|it| *it != index).map(|it| (back - 300 * MS..back, down(it))));
        stale_beside_a_held_refill(faults, back, index.into())
    };
    let longest = (0..4).into_par_iter().map(after_restart).max().unwrap();
    assert!(longest < 3 * SECOND, "stale for {} ms", longest / MS);
}

/// Devices hand in a backlog, and one gateway's totals don't reach the aggregators. It then fails, and so may others.
fn backlog_amid_failures(seed: u64) -> Plan {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let (back, healed) = (rng.random_range(11_000..15_000) * MS, 24 * SECOND);
    let (first, aggregators) = (gateway(rng.random_range(0..4)), Party::Role(Role::Aggregator));
    let struck = back + rng.random_range(800..2600) * MS;
    let mut faults = vec![
        (4 * SECOND..back, cut(Party::Devices, Party::Role(Role::Gateway))),
        (back + rng.random_range(0..800) * MS..struck, cut(Party::Node(first), aggregators)),
        (0..rng.random_range(18..=24) * SECOND, Fault::NoOldPages(rng.random_range(1..8) * SECOND)),
    ];
    let others = (0..seed % 4).map(|_| {
        let role = if rng.random_ratio(1, 4) { Role::Aggregator } else { Role::Gateway };
        (role.node(rng.random_range(0..3)), struck + rng.random_range(0..5000) * MS)
    });
    for (node, from) in Vec::from_iter(others.chain([(first, struck)])) {
        let down = Fault::PowerCut(node, Damage::Intact);
        let unheard = Fault::Cut { from: Some(Party::Node(node)), to: None, delay: None };
        let choices = [down, down, down, Fault::Pause(node), unheard, Fault::Drain(node)];
        let fault = choices[..if node.role == Role::Gateway { 6 } else { 5 }].choose(rng).unwrap();
        faults.push((from..healed.min(from + rng.random_range(100..9000) * MS), *fault));
    }
    plan(faults, healed)
}

fn sweep(seeds: u64) {
    let failure = |seed| match first_unmarked_backlog(backlog_amid_failures(seed), seed) {
        Ok(None) => None,
        Ok(Some((at, shown))) => Some(format!("seed {seed}: at {at} µs, short and not stale: {shown:?}")),
        Err(failure) => Some(format!("seed {seed}: {failure}")),
    };
    let failures: Vec<_> = (0..seeds).into_par_iter().filter_map(failure).collect();
    assert!(failures.is_empty(), "{}\n{} of {seeds} failed", failures.join("\n"), failures.len());
}

#[test]
fn a_window_that_the_refill_has_not_reached_stays_marked() {
    sweep(16);
}

#[test]
#[ignore = "takes minutes"]
fn under_many_more_seeds() {
    sweep(1000);
}
