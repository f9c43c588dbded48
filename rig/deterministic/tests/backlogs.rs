//! An aggregator that is cut off must not vouch for old windows to which a backlog is being added beyond the cut.

use nordlicht_core::{NodeId, Role};
use nordlicht_deterministic::{Fault, Party, Plan, first_unmarked_backlog};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;

const MS: u64 = 1000;

/// Cuts both ways between these nodes and all others.
fn cut_off(island: &[NodeId], nodes: &[NodeId]) -> Vec<Fault> {
    let rest = nodes.iter().filter(|node| !island.contains(node));
    let pairs = rest.flat_map(|other| island.iter().flat_map(move |one| [[one, other], [other, one]]));
    let cut = |ends: [&NodeId; 2]| {
        let [from, to] = ends.map(|node| Some(Party::Node(*node)));
        Fault::Cut { from, to, delay: None }
    };
    pairs.map(cut).collect()
}

/// A first cut makes devices keep their readings. Just as it heals, an aggregator is cut off together with a gateway.
fn plan(seed: u64) -> Plan {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let nodes = Vec::from_iter((0..3).flat_map(|site| Role::ALL.map(|role| role.node(site))));
    let gateway = |rng: &mut SmallRng| Role::Gateway.node(rng.random_range(0..3));
    let first = match seed % 3 {
        0 => {
            vec![Fault::Cut { from: Some(Party::Devices), to: Some(Party::Role(Role::Gateway)), delay: None }]
        }
        1 => [0, 1].iter().flat_map(|it| cut_off(&[Role::Gateway.node(*it)], &nodes)).collect(),
        _ => cut_off(&[gateway(rng), Role::Aggregator.node(rng.random_range(0..3))], &nodes),
    };
    let second = cut_off(&[gateway(rng), Role::Aggregator.node(rng.random_range(0..3))], &nodes);
    let mended = rng.random_range(6000 * MS..9000 * MS);
    let (struck, healed) = (mended - 300 * MS + rng.random_range(0..1500 * MS), 14_000 * MS);
    let first = first.into_iter().map(|fault| (3000 * MS..mended, fault));
    let faults = first.chain(second.into_iter().map(|fault| (struck..healed, fault))).collect();
    Plan {
        nodes,
        sites: Some(3),
        steps: vec![(0, 50_000), (healed, 49_500)],
        faults,
        healed,
        ..Plan::draw(3)
    }
}

/// Seeds 53 and 88 have shown such an answer. `BACKLOG_SEEDS` plays that many more.
#[test]
fn no_answer_lacks_an_acked_backlog_without_a_mark() {
    let count = std::env::var("BACKLOG_SEEDS").map_or(3, |it| it.parse().unwrap());
    let outcomes = (0..count)
        .into_par_iter()
        .chain([53, 88])
        .map(|seed| (seed, first_unmarked_backlog(plan(seed), seed)));
    let failures: Vec<_> = outcomes.filter(|(_, outcome)| *outcome != Ok(None)).collect();
    assert!(failures.is_empty(), "{} seeds: {failures:?}", failures.len());
}
