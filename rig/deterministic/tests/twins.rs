//! Two readings for one slot: from two devices with one id, or from one whose time has resumed too soon.

use std::ops::Range;

use nordlicht_core::Role;
use nordlicht_deterministic::{Damage, Fault, Party, Plan, TwinPlan, play, run};
use nordlicht_wire::Interval;
use rayon::prelude::*;

fn twins(step: usize, lag: u64) -> Vec<TwinPlan> {
    (0..120).step_by(step).map(|home| TwinPlan { home, lag, bundled: false }).collect()
}

/// How many slots end with two readings. The oracle demands both on two disks and in the totals, and no loss.
fn conflicts(plan: Plan, seed: u64) -> u64 {
    play(plan, seed).unwrap_or_else(|failure| panic!("seed {seed}: {failure}")).conflicts
}

fn seeds() -> Vec<u64> {
    let has_two_pairs = |seed: &u64| Plan::draw(*seed).nodes.contains(&Role::Gateway.node(3));
    Vec::from_iter((0..).step_by(1000).filter(has_two_pairs).take(6))
}

#[test]
fn an_owner_refuses_a_second_reading_for_a_slot_that_it_has() {
    seeds().into_par_iter().for_each(|seed| {
        let plan = Plan { faults: Vec::new(), twins: twins(3, 0), lone: None, ..Plan::draw(seed) };
        let tally = play(plan, seed).unwrap_or_else(|failure| panic!("seed {seed}: {failure}"));
        assert!(tally.rivals > 0 && tally.conflicts == 0, "seed {seed}: {tally:?}");
    });
}

#[test]
fn two_acked_readings_of_a_slot_both_stay() {
    for meanwhile in [None, Some((8_800_000..9_000_000, Fault::Blackout))] {
        // The twins first send while two gateways are away.
        let away = |index| (4_500_000..9_000_000, Fault::PowerCut(Role::Gateway.node(index), Damage::Intact));
        let plan = |seed| Plan {
            faults: (0..2).map(away).chain(meanwhile.clone()).collect(),
            twins: twins(20, 3_000_000),
            lone: None,
            ..Plan::draw(seed)
        };
        assert!(seeds().into_par_iter().map(|seed| conflicts(plan(seed), seed)).sum::<u64>() > 0);
    }
}

#[test]
fn conflicts_whose_differences_cancel_in_a_window_are_found() {
    let played = |seed: u64| {
        let owner = Role::Gateway.node(seed as u16 % 2);
        let cut = Fault::Cut { from: Some(Party::Node(owner)), to: None, delay: None };
        let faults =
            vec![(1_900_000..3_000_000, cut), (2_900_000..6_000_000, Fault::PowerCut(owner, Damage::Intact))];
        let twins = twins(3, 0);
        conflicts(
            Plan { faults, twins, twins_differ_alike: true, lone: None, ..Plan::draw(seed * 1000) },
            seed,
        )
    };
    assert!((42..54).into_par_iter().map(played).sum::<u64>() > 0);
}

/// An owner saves readings that no copy confirms, and its successor acks those of twins. After a leap both are sealed.
fn sealed_after_a_leap(seed: u64) -> Plan {
    let owner = Role::Gateway.node(seed as u16 % 2);
    let drawn = Plan::draw(seed * 1000);
    // It is back too late to become the copy, and has to seal in place of a gateway whose disk is full.
    let seals_too = seed >= 12 && drawn.nodes.contains(&Role::Gateway.node(2));
    let away = match seed / 2 % 2 {
        0 => Fault::PowerCut(owner, Damage::Intact),
        _ => Fault::Pause(owner),
    };
    let cut = Fault::Cut { from: Some(Party::Node(owner)), to: None, delay: None };
    let dark = 10_000_000..11_000_000;
    let mut faults = vec![
        (1_900_000..3_000_000, cut),
        (2_900_000..if seals_too { dark.end } else { 6_000_000 }, away),
        (dark.clone(), Fault::Blackout),
        (dark.start + 10_000..dark.end, Fault::Leap(3600)),
    ];
    faults.extend((0..6).map(|feeder| (dark.clone(), Fault::DevicesOff(feeder))));
    faults.extend(seals_too.then_some((dark.start..15_000_000, Fault::FullDisk(2))));
    let twins = twins(3, 0);
    let (thresholds, lone, loses_time, misdates) = (None, None, true, true);
    Plan { faults, twins, thresholds, lone, loses_time, misdates, healed: 15_000_000, ..drawn }
}

#[test]
fn an_acked_reading_is_sealed_beside_one_that_was_never_acked() {
    assert!((0..24).into_par_iter().map(|seed| conflicts(sealed_after_a_leap(seed), seed)).sum::<u64>() > 0);
}

#[test]
fn a_former_owner_with_a_full_disk_loses_no_reading_of_a_twin() {
    (0..12).into_par_iter().for_each(|seed| {
        let owner = seed as u16 % 2;
        // Its last readings reach neither disk, and wait for its own while it hands over.
        let cut = Fault::Cut { from: Some(Party::Node(Role::Gateway.node(owner))), to: None, delay: None };
        let faults = vec![(5_000_000..6_200_000, cut), (5_000_000..10_000_000, Fault::FullDisk(owner))];
        let twins = twins(3, 0);
        let plan = Plan { faults, twins, lone: None, ..Plan::draw(seed * 1000) };
        conflicts(plan, seed);
    });
}

/// [`sealed_after_a_leap`] with three or more gateways. The former owner, gateway 0, is back by `back`, and a successor has `faults`.
fn conflicts_despite(
    back: u64,
    faults: impl Fn(u16) -> Vec<(Range<u64>, Fault)> + Sync,
) -> Result<u64, String> {
    let has_three = |seed: &u64| Plan::draw(seed * 1000).nodes.contains(&Role::Gateway.node(2));
    let seeds = Vec::from_iter((0..).step_by(4).filter(has_three).take(4));
    let conflicts = |(&seed, successor)| {
        let mut plan = sealed_after_a_leap(seed);
        plan.faults.retain(|(_, fault)| !matches!(fault, Fault::FullDisk(_)));
        plan.faults[1].0.end = back;
        plan.faults.extend(faults(successor));
        play(plan, seed)
            .map(|it| it.conflicts)
            .map_err(|failure| format!("seed {seed}, gateway {successor}: {failure}"))
    };
    seeds.par_iter().flat_map(|seed| [(seed, 1), (seed, 2)]).map(conflicts).sum()
}

#[test]
fn an_acked_reading_is_sealed_though_one_of_its_gateways_is_away() {
    let away =
        |successor| (10_000_000..15_000_000, Fault::PowerCut(Role::Gateway.node(successor), Damage::Intact));
    for back in [6_000_000, 11_000_000] {
        assert!(conflicts_despite(back, |it| vec![away(it)]).unwrap() > 0);
    }
}

/// It is back so soon that it keeps its feeders.
fn restart(successor: u16, damage: Damage) -> (Range<u64>, Fault) {
    (7_500_000..7_520_000, Fault::PowerCut(Role::Gateway.node(successor), damage))
}

#[test]
fn an_owner_that_has_lost_its_log_takes_the_acked_reading_from_its_copy() {
    for damage in [Damage::Empty, Damage::Old] {
        assert!(conflicts_despite(6_000_000, |it| vec![restart(it, damage)]).unwrap() > 0);
    }
}

#[test]
fn an_owner_that_has_lost_its_log_keeps_the_acked_reading_though_its_copy_is_slow() {
    // The wiped owner's messages to its copy are late, so it takes the copy for silent.
    let late = |it: u16| {
        let [from, to] = [it, 3 - it].map(|index| Some(Party::Node(Role::Gateway.node(index))));
        (7_500_000..9_000_000, Fault::Cut { from, to, delay: Some(1_500_000) })
    };
    assert!(conflicts_despite(6_000_000, |it| vec![restart(it, Damage::Empty), late(it)]).unwrap() > 0);
}

#[test]
fn an_owner_that_was_paused_loses_no_reading_of_a_twin() {
    (0..36).into_par_iter().for_each(|seed| {
        let pause = |from| (from..from + 3_000_000, Fault::Pause(Role::Gateway.node(0)));
        let faults = vec![pause(4_000_000 + seed * 17_000), pause(9_500_000)];
        let twins = twins(3, 0);
        // In the last runs, each device is behind a concentrator and its twin is not.
        let bundled = Vec::from_iter((0..6).filter(|_| seed >= 24));
        let plan = Plan { faults, twins, lone: None, bundled, ..Plan::draw(seed * 1000) };
        conflicts(plan, seed);
    });
}

/// Twins through a restart and through two moves in a row, and misdated readings in the slots of a former holder.
#[test]
fn seeds_that_once_dropped_a_reading_for_another() {
    [2102189, 12001925, 1044121, 1065273, 1076505].into_par_iter().for_each(|seed| {
        conflicts(Plan::draw(seed), seed);
    });
}

/// The wall clocks are set back, and no gateway's log can disprove them as time resumes.
const MISDATING_SEEDS: [u64; 5] = [40242, 11304762, 11504207, 21207602, 23003037];

#[test]
fn time_that_no_log_can_check_resumes_past_every_saved_reading() {
    MISDATING_SEEDS.into_par_iter().for_each(|seed| {
        assert_eq!(conflicts(Plan::draw(seed), seed), 0, "seed {seed}");
        run(seed).unwrap_or_else(|failure| panic!("seed {seed}: {failure}"));
    });
}

/// Those seeds no longer misdate a reading. Here the time has to resume while the last readings' gateways are away.
#[test]
fn time_that_resumes_too_soon_costs_no_acked_reading() {
    MISDATING_SEEDS.into_par_iter().for_each(|seed| {
        let mut plan = Plan {
            misdates: true,
            loses_time: true,
            twins: Vec::new(),
            thresholds: None,
            ..Plan::draw(seed)
        };
        plan.nodes.retain(|node| node.role != Role::Gateway);
        plan.nodes.extend((0..4).map(|index| Role::Gateway.node(index)));
        let (dark, off) =
            (8_000_000..8_500_000, |it| Fault::PowerCut(Role::Gateway.node(it), Damage::Intact));
        plan.faults = vec![(dark.clone(), Fault::Blackout), (8_002_000..dark.end, Fault::Leap(-6))];
        plan.faults.extend([0, 1].map(|it| (dark.start..plan.healed, off(it))));
        plan.faults.extend([2, 3].map(|it| (1_000_000..dark.end, off(it))));
        let coordinators = plan.nodes.iter().filter(|node| node.role == Role::Coordinator);
        plan.faults
            .extend(coordinators.map(|it| (3_500_000..dark.end, Fault::PowerCut(*it, Damage::Intact))));
        plan.faults.extend((0..6).map(|feeder| (dark.clone(), Fault::DevicesOff(feeder))));
        assert!(conflicts(plan, seed) > 0, "seed {seed} has no conflict");
    });
}

#[test]
fn a_twin_waits_for_no_gateway_that_stays_away() {
    seeds().into_par_iter().for_each(|seed| {
        let faults = vec![(3_000_000..3_100_000, Fault::PowerCut(Role::Gateway.node(0), Damage::Ahead))];
        let (thresholds, lone) = Default::default();
        conflicts(Plan { faults, twins: twins(3, 0), thresholds, lone, ..Plan::draw(seed) }, seed);
    });
}

/// With twins or fast devices, both owners take readings of the same windows during a handover.
#[test]
fn a_drain_names_no_window_as_withheld() {
    (0..12).into_par_iter().for_each(|seed| {
        let drain = (3_000_000..9_000_000, Fault::Drain(Role::Gateway.node(0)));
        let fast = (0..6).map(|feeder| (1_000_000..9_000_000, Fault::Rate(feeder, Interval::Ms50)));
        for (more, twins) in [(Vec::new(), twins(3, 0)), (fast.collect(), Vec::new())] {
            let faults = [vec![drain.clone()], more].concat();
            let plan = Plan { faults, twins, thresholds: None, lone: None, ..Plan::draw(seed * 1000) };
            assert_eq!(play(plan, seed).map(|it| it.withheld), Ok(0), "seed {seed}");
        }
    });
}
