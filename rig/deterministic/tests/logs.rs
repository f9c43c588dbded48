//! Disks that stop working, and logs that come back with less than they had, while the other holder is away.

use nordlicht_coordinator::Thresholds;
use nordlicht_core::Role;
use nordlicht_deterministic::{Damage, Fault, Plan, Tally, play};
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

fn maintain(seed: u64) -> Tally {
    play(Plan::maintenance(seed), seed).unwrap_or_else(|it| panic!("seed {seed}: {it}"))
}

#[test]
fn staggered_stops_late_mounts_and_removals_lose_nothing() {
    assert!((0..12).into_par_iter().map(|seed| maintain(seed).removals).sum::<u64>() > 0);
}

#[test]
fn after_a_long_stagger_a_new_disk_passes_for_no_holder() {
    [12, 15, 18, 21].into_par_iter().for_each(|seed| _ = maintain(seed));
}

#[test]
fn a_gateway_that_is_down_is_removed_only_once_it_can_be_spared() {
    assert!([17, 41].into_par_iter().map(|seed| maintain(seed).removals).sum::<u64>() > 0);
}

/// A new copy fetches only the horizon. The dead gateway's tenures reach back further, to the end of a period at 40 s.
#[test]
fn time_without_readings_keeps_no_feeder_on_one_copy() {
    let (dies, healed) = (53_000_000, 59_000_000);
    let faults = vec![(dies..healed, Fault::PowerCut(Role::Gateway.node(1), Damage::Intact))];
    let plan = Plan { faults, healed, thresholds: None, ..Plan::maintenance(1) };
    let one_copy_us = play(plan, 1).unwrap().one_copy_us;
    assert!(one_copy_us <= 2_000_000, "for {one_copy_us} µs");
}

#[test]
fn a_feeder_that_comes_home_is_told_from_one_that_lacks_a_copy() {
    let uncompared = |seed| {
        let faults = vec![(4_000_000..8_000_000, Fault::PowerCut(Role::Gateway.node(1), Damage::Intact))];
        let thresholds = Some(Thresholds { period_windows: 50, ..Thresholds::default() });
        play(Plan { faults, thresholds, lone: None, ..Plan::draw(seed * 1000) }, seed).unwrap().uncompared
    };
    assert!((0..3).into_par_iter().map(uncompared).sum::<u64>() > 0);
}
