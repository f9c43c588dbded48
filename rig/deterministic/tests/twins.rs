//! Twins first send while both holders of their slots are away, so their successors take the slots again.

use nordlicht_core::Role;
use nordlicht_deterministic::{Damage, Fault, Plan, TwinPlan, play};
use rayon::prelude::*;

/// How many slots got two readings. `meanwhile` strikes while the first two gateways are away.
fn contested(seed: u64, meanwhile: &[Fault]) -> u64 {
    let away = |index| (4_500_000..9_000_000, Fault::PowerCut(Role::Gateway.node(index), Damage::Intact));
    let faults = (0..2).map(away).chain(meanwhile.iter().map(|fault| (8_800_000..9_000_000, *fault)));
    let twins = (0..120).step_by(20).map(|home| TwinPlan { home, lag: 3_000_000, bundled: false });
    let plan = Plan { faults: faults.collect(), twins: twins.collect(), lone: None, ..Plan::draw(seed) };
    play(plan, seed).unwrap_or_else(|failure| panic!("seed {seed}: {failure}")).contested
}

#[test]
fn a_slot_with_two_acked_readings_is_named_as_a_loss() {
    let has_two_pairs = |seed: &u64| Plan::draw(*seed).nodes.contains(&Role::Gateway.node(3));
    let seeds = Vec::from_iter((0..).step_by(1000).filter(has_two_pairs).take(6));
    // After a restart, the successors know nothing of having taken those slots unseen.
    for meanwhile in [&[][..], &[Fault::Blackout]] {
        assert!(seeds.par_iter().map(|seed| contested(*seed, meanwhile)).sum::<u64>() > 0);
    }
}
