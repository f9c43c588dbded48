//! All gateways restart, and the coordinators go while they are still handing over.

use nordlicht_core::Role;
use nordlicht_deterministic::{Damage, Fault, Plan, play};
use rayon::prelude::*;

const BACK: u64 = 4_500_000;
const HEALED: u64 = 14_000_000;

/// The backlog has to be saved before these coordinators return.
fn drains_without(coordinators: std::ops::Range<u16>) {
    let failure = |seed: u64| {
        let drawn = Plan::draw(seed * 1000);
        let gateways = drawn.nodes.iter().filter(|it| it.role == Role::Gateway);
        let restart = |it: &nordlicht_core::NodeId| {
            let back = BACK - 100_000 * (u64::from(it.index) * seed % 4);
            (2_500_000..back, Fault::PowerCut(*it, Damage::Intact))
        };
        let gone = BACK + 300_000 + seed * 30_000;
        let cut = |it| (gone..HEALED, Fault::PowerCut(Role::Coordinator.node(it), Damage::Intact));
        let faults = gateways.map(restart).chain(coordinators.clone().map(cut)).collect();
        let (twins, thresholds, lone) = Default::default();
        let drained_by = Some((HEALED - 1_000_000, BACK));
        let plan = Plan { faults, twins, thresholds, lone, drained_by, healed: HEALED, ..drawn };
        play(plan, seed).err().map(|failure| format!("seed {seed}: {failure}"))
    };
    let failures: Vec<_> = (0..24).into_par_iter().filter_map(failure).collect();
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn a_backlog_waits_for_no_coordinator() {
    drains_without(0..5);
}

#[test]
fn nor_for_a_majority() {
    drains_without(1..5);
}
