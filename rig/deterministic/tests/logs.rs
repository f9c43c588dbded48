//! Disks that stop working, and logs that come back with less than they had, while the other holder is away.

use nordlicht_coordinator::Thresholds;
use nordlicht_core::Role;
use nordlicht_deterministic::{Damage, Fault, Plan, play};
use rayon::prelude::*;

fn holds(faults: impl Fn() -> Vec<(std::ops::Range<u64>, Fault)> + Sync) {
    let failure = |seed: u64| {
        let thresholds = Some(Thresholds { period_windows: 50, ..Thresholds::default() });
        let plan = Plan { faults: faults(), thresholds, lone: None, ..Plan::draw(seed * 1000) };
        play(plan, seed).err().map(|failure| format!("seed {seed}: {failure}"))
    };
    let failures: Vec<_> = (0..6).into_par_iter().filter_map(failure).collect();
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn a_disk_that_cannot_be_read_is_no_copy_and_loses_nothing() {
    holds(|| vec![(4_000_000..9_000_000, Fault::DeadDisk(0))]);
    holds(|| {
        let restart = (4_000_000..4_100_000, Fault::Blackout);
        vec![
            restart,
            (4_000_000..7_000_000, Fault::FailingReads(0)),
            (4_000_000..7_000_000, Fault::FailingReads(1)),
        ]
    });
}

#[test]
fn a_short_log_shows_no_short_window_while_the_other_holder_is_away() {
    for damage in [Damage::Torn, Damage::Old, Damage::Segment] {
        holds(|| {
            vec![
                (3_500_000..3_700_000, Fault::Blackout),
                (3_500_000..3_700_000, Fault::PowerCut(Role::Gateway.node(0), damage)),
                (3_500_000..9_000_000, Fault::PowerCut(Role::Gateway.node(1), Damage::Intact)),
            ]
        });
    }
}

#[test]
fn a_log_that_is_trimmed_into_the_future_confirms_nothing() {
    let has_a_spare = |seed: &u64| Plan::draw(seed * 1000).nodes.contains(&Role::Gateway.node(2));
    for seed in (0..).filter(has_a_spare).take(3) {
        let faults = vec![(3_000_000..3_100_000, Fault::PowerCut(Role::Gateway.node(0), Damage::Ahead))];
        // The gateway never comes to count again, and a twin's seat would wait for it.
        let (twins, thresholds, lone) = Default::default();
        play(Plan { faults, twins, thresholds, lone, ..Plan::draw(seed * 1000) }, seed).unwrap();
    }
}

#[test]
fn the_feeders_of_a_disk_that_stays_dead_get_two_copies_again() {
    let has_a_spare = |seed: &u64| Plan::draw(*seed).nodes.contains(&Role::Gateway.node(2));
    for seed in (0..).step_by(1000).filter(has_a_spare).take(3) {
        let faults = vec![(4_000_000..60_000_000, Fault::DeadDisk(0))];
        let (twins, thresholds, lone) = Default::default();
        play(Plan { faults, twins, thresholds, lone, ..Plan::draw(seed) }, seed).unwrap();
    }
}

#[test]
fn staggered_stops_late_mounts_and_removals_lose_nothing() {
    let removals =
        |seed| play(Plan::maintenance(seed), seed).unwrap_or_else(|it| panic!("seed {seed}: {it}")).removals;
    assert!((0..12).into_par_iter().map(removals).sum::<u64>() > 0);
}
