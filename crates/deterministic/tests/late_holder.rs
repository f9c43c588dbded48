//! One holder restarts with rot in its log, and the other, whose disk is intact, comes back a few seconds later.

use std::time::Duration;

use nordlicht_coordinator::Thresholds;
use nordlicht_core::Role;
use nordlicht_deterministic::{Damage, Fault, Plan, play};
use rayon::prelude::*;

#[test]
fn the_good_copy_is_not_trimmed() {
    let failure = |seed: u64| {
        let faults = vec![
            (2_500_000..3_400_000, Fault::PowerCut(Role::Gateway.node(0), Damage::Corrupt)),
            (2_500_000..11_500_000, Fault::PowerCut(Role::Gateway.node(1), Damage::Intact)),
        ];
        let thresholds = Some(Thresholds { period_windows: 50, ..Thresholds::default() });
        let plan = Plan { faults, thresholds, lone: None, ..Plan::draw(seed * 1000) };
        play(plan, seed).err().map(|failure| format!("seed {seed}: {failure}"))
    };
    // In these seeds, sealing without a wait loses readings.
    let failures: Vec<_> =
        [102, 117, 176, 236, 254, 261, 267, 280, 303].into_par_iter().filter_map(failure).collect();
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn a_gateway_keeps_only_what_was_sealed_without_it() {
    let kept = |seed: u64, faults| {
        let repair_after = Duration::from_secs(1);
        let thresholds = Some(Thresholds { period_windows: 50, repair_after, ..Thresholds::default() });
        play(Plan { faults, thresholds, lone: None, ..Plan::draw(seed * 1000) }, seed).unwrap().kept_bytes
    };
    let away =
        |gateway| vec![(2_500_000..11_500_000, Fault::PowerCut(Role::Gateway.node(gateway), Damage::Intact))];
    let both = |seed| (kept(seed, Vec::new()), kept(seed, away(1)));
    let all: Vec<_> = (0..12).into_par_iter().map(both).collect();
    println!("{all:?}");
    assert!(all.iter().all(|it| it.0 == 0) && all.iter().any(|it| it.1 > 0), "{all:?}");
}
