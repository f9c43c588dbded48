//! Gateways are taken for dead and lose their feeders, while they still save and publish.

use nordlicht_core::{NodeId, Role};
use nordlicht_deterministic::{Damage, Fault, Party, Plan, play};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rayon::prelude::*;

/// Mostly a cut or delay between a node and some roles.
fn trouble(node: NodeId, rng: &mut SmallRng) -> Vec<Fault> {
    let peers: &[&[Role]] = &[
        &[Role::Coordinator, Role::Aggregator],
        &[Role::Coordinator, Role::Aggregator, Role::Gateway],
        &[Role::Coordinator],
        &[Role::Aggregator],
        &[Role::Gateway],
    ];
    let peers = peers[rng.random_range(0..8usize).saturating_sub(3)];
    let (ways, delay) =
        ([0..1, 1..2, 0..2].choose(rng).unwrap().clone(), rng.random_range(20_000..1_500_000));
    let delay = rng.random::<bool>().then_some(delay);
    let cut = |role: &Role| {
        let (one, other) = (Some(Party::Node(node)), Some(Party::Role(*role)));
        [(one, other), (other, one)].map(|(from, to)| Fault::Cut { from, to, delay })[ways.clone()].to_vec()
    };
    match rng.random_range(0..10) {
        0 => vec![Fault::PowerCut(node, Damage::Intact)],
        1 => vec![Fault::Pause(node)],
        2 => vec![Fault::Drain(node)],
        _ => peers.iter().flat_map(cut).collect(),
    }
}

fn plan(seed: u64) -> Plan {
    let (rng, plan) = (&mut SmallRng::seed_from_u64(seed), Plan::draw(seed * 1000));
    let gateways = plan.nodes.iter().copied().filter(|node| node.role == Role::Gateway);
    let mut nodes = vec![gateways.clone().choose(rng).unwrap()];
    nodes.extend((0..seed % 3).flat_map(|_| gateways.clone().chain([Role::Aggregator.node(0)]).choose(rng)));
    let mut faults = Vec::new();
    for node in nodes {
        let from = rng.random_range(4_000_000..7_000_000);
        let during = from..from + rng.random_range(300_000..5_000_000);
        faults.extend(trouble(node, rng).into_iter().map(|fault| (during.clone(), fault)));
    }
    Plan { faults, lone: None, ..plan }
}

/// With more gateways than feeders, most streams rest, and feeders move to gateways that their region has never heard.
fn wide_plan(seed: u64) -> Plan {
    let mut plan = plan(seed);
    plan.nodes.extend((0..8).map(|index| Role::Gateway.node(index)));
    plan.nodes.sort_unstable();
    plan.nodes.dedup();
    plan
}

fn sweep(plan: fn(u64) -> Plan, seeds: u64) {
    let failure = |seed| {
        let failure = play(plan(seed), seed).err()?;
        println!("seed {seed}: {failure}\n{}", plan(seed));
        Some(seed)
    };
    let failed: Vec<_> = (0..seeds).into_par_iter().filter_map(failure).collect();
    assert!(failed.is_empty(), "{failed:?}");
}

#[test]
fn what_a_former_owner_publishes_is_shown_or_marked() {
    sweep(plan, 60);
}

#[test]
fn also_where_most_gateways_have_no_part_in_a_region() {
    sweep(wide_plan, 15);
}

#[test]
#[ignore = "takes minutes"]
fn also_under_many_more_seeds() {
    sweep(plan, 3000);
}

#[test]
#[ignore = "takes minutes"]
fn also_under_many_wide_seeds() {
    sweep(wide_plan, 1000);
}
