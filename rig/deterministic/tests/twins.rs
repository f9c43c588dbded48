//! Two readings for one slot: from two devices with one id, or from one whose time has resumed too soon.

use std::ops::Range;

use nordlicht_core::Role;
use nordlicht_deterministic::{Damage, Fault, Party, Plan, TwinPlan, play, run};
use rayon::prelude::*;

/// How many slots get two readings if twins first send while two gateways are away, and `meanwhile` strikes.
fn contested(seed: u64, meanwhile: &[Fault]) -> u64 {
    let away = |index| (4_500_000..9_000_000, Fault::PowerCut(Role::Gateway.node(index), Damage::Intact));
    let faults = (0..2).map(away).chain(meanwhile.iter().map(|fault| (8_800_000..9_000_000, *fault)));
    let twins = (0..120).step_by(20).map(|home| TwinPlan { home, lag: 3_000_000, bundled: false });
    let plan = Plan { faults: faults.collect(), twins: twins.collect(), lone: None, ..Plan::draw(seed) };
    play(plan, seed).unwrap_or_else(|failure| panic!("seed {seed}: {failure}")).contested
}

fn seeds() -> Vec<u64> {
    let has_two_pairs = |seed: &u64| Plan::draw(*seed).nodes.contains(&Role::Gateway.node(3));
    Vec::from_iter((0..).step_by(1000).filter(has_two_pairs).take(6))
}

#[test]
fn a_slot_with_two_acked_readings_is_named_as_a_loss() {
    // After a restart, the successors know nothing of having taken those slots unseen.
    for meanwhile in [&[][..], &[Fault::Blackout]] {
        assert!(seeds().par_iter().map(|seed| contested(*seed, meanwhile)).sum::<u64>() > 0);
    }
}

/// An owner saves readings that no copy confirms, and its successor acks those of twins. After a leap both are sealed.
fn sealed_after_a_leap(seed: u64) -> Plan {
    let owner = Role::Gateway.node(seed as u16 % 2);
    let drawn = Plan::draw(seed * 1000);
    // It is back too late to become the copy, and has to seal in place of a gateway whose disk is full.
    let is_outvoted = seed >= 12 && drawn.nodes.contains(&Role::Gateway.node(2));
    let away = match seed / 2 % 2 {
        0 => Fault::PowerCut(owner, Damage::Intact),
        _ => Fault::Pause(owner),
    };
    let cut = Fault::Cut { from: Some(Party::Node(owner)), to: None, delay: None };
    let dark = 10_000_000..11_000_000;
    let mut faults = vec![
        (1_900_000..3_000_000, cut),
        (2_900_000..if is_outvoted { dark.end } else { 6_000_000 }, away),
        (dark.clone(), Fault::Blackout),
        (dark.start + 10_000..dark.end, Fault::Leap(3600)),
    ];
    faults.extend((0..6).map(|feeder| (dark.clone(), Fault::DevicesOff(feeder))));
    faults.extend(is_outvoted.then_some((dark.start..15_000_000, Fault::FullDisk(2))));
    let twins = (0..120).step_by(3).map(|home| TwinPlan { home, lag: 0, bundled: false }).collect();
    let (thresholds, lone, loses_time, misdates) = (None, None, true, true);
    Plan { faults, twins, thresholds, lone, loses_time, misdates, healed: 15_000_000, ..drawn }
}

#[test]
fn an_acked_reading_is_sealed_in_place_of_one_that_was_never_acked() {
    let decided = |seed| {
        play(sealed_after_a_leap(seed), seed)
            .unwrap_or_else(|failure| panic!("seed {seed}: {failure}"))
            .decided
    };
    assert!((0..24).into_par_iter().map(decided).sum::<u64>() > 0);
}

#[test]
fn a_former_owner_with_a_full_disk_gives_no_known_twin_a_second_reading() {
    (0..12).into_par_iter().for_each(|seed| {
        let owner = seed as u16 % 2;
        // Its last readings reach neither disk, and wait for its own while it hands over.
        let cut = Fault::Cut { from: Some(Party::Node(Role::Gateway.node(owner))), to: None, delay: None };
        let faults = vec![(5_000_000..6_200_000, cut), (5_000_000..10_000_000, Fault::FullDisk(owner))];
        let twins = (0..120).step_by(3).map(|home| TwinPlan { home, lag: 0, bundled: false }).collect();
        let plan = Plan { faults, twins, lone: None, ..Plan::draw(seed * 1000) };
        let tally = play(plan, seed).unwrap_or_else(|failure| panic!("seed {seed}: {failure}"));
        assert_eq!(tally.contested, 0, "seed {seed}");
    });
}

/// [`sealed_after_a_leap`] with three or more gateways. The former owner, gateway 0, is back by `back`, and a successor has `faults`.
fn decided_despite(
    back: u64,
    faults: impl Fn(u16) -> Vec<(Range<u64>, Fault)> + Sync,
) -> Result<u64, String> {
    let has_three = |seed: &u64| Plan::draw(seed * 1000).nodes.contains(&Role::Gateway.node(2));
    let seeds = Vec::from_iter((0..).step_by(4).filter(has_three).take(4));
    let decided = |(&seed, successor)| {
        let mut plan = Plan { fails_in_turn: true, ..sealed_after_a_leap(seed) };
        plan.faults.retain(|(_, fault)| !matches!(fault, Fault::FullDisk(_)));
        plan.faults[1].0.end = back;
        plan.faults.extend(faults(successor));
        play(plan, seed)
            .map(|it| it.decided)
            .map_err(|failure| format!("seed {seed}, gateway {successor}: {failure}"))
    };
    seeds.par_iter().flat_map(|seed| [(seed, 1), (seed, 2)]).map(decided).sum()
}

#[test]
fn an_acked_reading_is_sealed_though_one_of_its_gateways_is_away() {
    let away =
        |successor| (10_000_000..15_000_000, Fault::PowerCut(Role::Gateway.node(successor), Damage::Intact));
    for back in [6_000_000, 11_000_000] {
        assert!(decided_despite(back, |it| vec![away(it)]).unwrap() > 0);
    }
}

/// It is back so soon that it keeps its feeders.
fn restart(successor: u16, damage: Damage) -> (Range<u64>, Fault) {
    (7_500_000..7_520_000, Fault::PowerCut(Role::Gateway.node(successor), damage))
}

#[test]
fn an_owner_that_has_lost_its_log_takes_the_acked_reading_from_its_copy() {
    for damage in [Damage::Empty, Damage::Old] {
        assert!(decided_despite(6_000_000, |it| vec![restart(it, damage)]).unwrap() > 0);
    }
}

#[test]
#[ignore = "known issue"]
fn known_unacked_rival_still_replaces_acked_reading() {
    // The wiped owner's messages to its copy are late, so it takes the copy for silent.
    let late = |it: u16| {
        let [from, to] = [it, 3 - it].map(|index| Some(Party::Node(Role::Gateway.node(index))));
        (7_500_000..9_000_000, Fault::Cut { from, to, delay: Some(1_500_000) })
    };
    let found = decided_despite(6_000_000, |it| vec![restart(it, Damage::Empty), late(it)]).err();
    assert!(found.iter().all(|it| it.contains(" keeps ")), "another fault: {found:?}");
    assert!(found.is_none(), "known issue: {found:?}");
}

#[test]
fn an_owner_that_was_paused_gives_no_slot_a_second_reading() {
    (0..36).into_par_iter().for_each(|seed| {
        let pause = |from| (from..from + 3_000_000, Fault::Pause(Role::Gateway.node(0)));
        let faults = vec![pause(4_000_000 + seed * 17_000), pause(9_500_000)];
        let twins = (0..120).step_by(3).map(|home| TwinPlan { home, lag: 0, bundled: false }).collect();
        // In the last runs, each device is behind a concentrator and its twin is not.
        let bundled = Vec::from_iter((0..6).filter(|_| seed >= 24));
        let plan = Plan { faults, twins, lone: None, bundled, ..Plan::draw(seed * 1000) };
        let tally = play(plan, seed).unwrap_or_else(|failure| panic!("seed {seed}: {failure}"));
        assert_eq!(tally.contested, 0, "seed {seed}");
    });
}

#[test]
fn an_owner_that_restarts_still_knows_the_seats_with_rivals() {
    assert_eq!(run(2102189).map(|tally| tally.contested), Ok(0));
}

#[test]
fn a_copy_that_takes_over_before_its_first_commit_knows_the_seats_with_rivals() {
    assert_eq!(run(12001925).map(|tally| tally.contested), Ok(0));
}

#[test]
fn a_misdated_reading_gets_no_slot_of_an_acked_one() {
    // In this one, the slot's first reading was never acked.
    run(1044121).unwrap();
    for seed in [1065273, 1076505] {
        assert_eq!(run(seed).map(|tally| tally.contested), Ok(0), "seed {seed}");
    }
}

/// The wall clocks are set back, and no gateway's log can disprove them as time resumes.
#[test]
#[ignore = "known issue"]
fn known_time_wrong_after_blackout() {
    let found = [11304762, 11504207, 21207602, 23003037].map(|seed| run(seed).err());
    assert!(
        found.iter().flatten().all(|it| it.contains("a slot was used twice")),
        "another fault: {found:?}"
    );
    assert!(found.iter().all(Option::is_none), "known issue: {found:?}");
}

#[test]
#[ignore = "known issue"]
fn known_two_readings_one_slot() {
    let slots = seeds().par_iter().map(|seed| contested(*seed, &[])).sum::<u64>();
    assert!(slots == 0, "known issue: {slots} slots got two readings, of which sealing keeps one");
}

#[test]
fn a_twin_does_not_wait_for_a_gateway_that_was_only_its_copy() {
    let seed = seeds()[0];
    let waits = |home: &u32| {
        let faults = vec![(3_000_000..3_100_000, Fault::PowerCut(Role::Gateway.node(0), Damage::Ahead))];
        let (twins, (thresholds, lone)) =
            (vec![TwinPlan { home: *home, lag: 0, bundled: false }], Default::default());
        play(Plan { faults, twins, thresholds, lone, ..Plan::draw(seed) }, seed).is_err()
    };
    // A home of each feeder. Gateway 0 owns the second, and is at some time the copy of four others.
    let waiting: Vec<_> = [0, 24, 54, 74, 86, 102].into_par_iter().filter(waits).collect();
    assert_eq!(waiting, [24]);
}

#[test]
#[ignore = "known issue"]
fn known_twin_waits_for_absent_holder() {
    let fails = |seed: &u64, twins| {
        let faults = vec![(3_000_000..3_100_000, Fault::PowerCut(Role::Gateway.node(0), Damage::Ahead))];
        let (thresholds, lone) = Default::default();
        play(Plan { faults, twins, thresholds, lone, ..Plan::draw(*seed) }, *seed).err()
    };
    for seed in seeds() {
        let twins = (0..120).step_by(3).map(|home| TwinPlan { home, lag: 0, bundled: false }).collect();
        if let Some(failure) = fails(&seed, twins) {
            assert_eq!(fails(&seed, Vec::new()), None);
            panic!("known issue: only with twins, seed {seed}: {failure}");
        }
    }
}
