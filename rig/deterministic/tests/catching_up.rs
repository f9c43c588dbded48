//! An aggregator comes back, while gateways fail and their feeders move.

use nordlicht_core::{NodeId, Role};
use nordlicht_deterministic::{Damage, Fault, Party, Plan, longest_unshown, play};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rayon::prelude::*;

const BACK_MS: u64 = 7000;

fn plan(seed: u64) -> Plan {
    let (rng, plan) = (&mut SmallRng::seed_from_u64(seed), Plan::draw(seed * 1000));
    let absence = |node: NodeId, rng: &mut SmallRng| {
        let cut = |delay| Fault::Cut { from: None, to: Some(Party::Node(node)), delay };
        let down = Fault::PowerCut(node, Damage::Intact);
        *[down, down, down, Fault::Pause(node), cut(None), cut(Some(900_000))].choose(rng).unwrap()
    };
    let mut faults =
        vec![(BACK_MS - rng.random_range(100..2000)..BACK_MS, absence(Role::Aggregator.node(0), rng))];
    let gateways = plan.nodes.iter().filter(|node| node.role == Role::Gateway);
    for &gateway in gateways.choose_multiple(rng, 1 + seed as usize % 2) {
        let from = rng.random_range(BACK_MS - 500..BACK_MS + 500);
        let fault = if rng.random_ratio(1, 6) { Fault::Drain(gateway) } else { absence(gateway, rng) };
        faults.push((from..from + rng.random_range(100..2500), fault));
    }
    let faults = faults.into_iter().map(|(ms, fault)| (ms.start * 1000..ms.end * 1000, fault)).collect();
    Plan { faults, lone: None, ..plan }
}

fn sweep(seeds: u64) {
    let failure = |seed| {
        let failure = play(plan(seed), seed).err()?;
        Some(format!("seed {seed}: {failure}\n{}", plan(seed)))
    };
    let failures: Vec<_> = (0..seeds).into_par_iter().filter_map(failure).collect();
    assert!(failures.is_empty(), "{}\n{} of {seeds} failed", failures.join("\n"), failures.len());
}

#[test]
fn it_gives_no_less_than_was_published_whichever_gateways_fail() {
    sweep(60);
}

#[test]
#[ignore = "takes minutes"]
fn nor_under_many_more_seeds() {
    sweep(2000);
}

/// One aggregator returns with an empty disk, and the other hangs half a second later. A gateway may die in between.
fn longest_wait_between_two_aggregators(gateway_dies: bool) -> u64 {
    let waits = (0..4).into_par_iter().map(|seed| {
        let back = 6_000_000 + 50_000 * seed;
        let mut faults = vec![
            (back - 200_000..back, Fault::PowerCut(Role::Aggregator.node(0), Damage::Empty)),
            (back + 400_000..back + 1_400_000, Fault::Pause(Role::Aggregator.node(1))),
        ];
        let death = Fault::PowerCut(Role::Gateway.node(1), Damage::Intact);
        faults.extend(gateway_dies.then_some((back + 100_000..back + 1_000_000, death)));
        longest_unshown(Plan { faults, ..Plan::draw(3) }, seed, 4_000_000).unwrap()
    });
    waits.max().unwrap()
}

#[test]
#[ignore = "known issue"]
fn known_window_late_between_two_aggregators() {
    let [without, with] = [false, true].map(longest_wait_between_two_aggregators);
    assert!(without <= 1_000_000 && with <= 1_700_000, "{without} and {with} µs");
    assert!(with <= 1_000_000, "known issue: no owner shows a window for {with} µs after its end");
}
