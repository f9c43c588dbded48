//! One holder restarts with rot in its log, and the other, whose disk is intact, comes back a few seconds later.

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
fn a_gateway_that_was_away_for_a_sealing_adds_nothing_that_the_files_have() {
    let reached = |seed: u64, faults| {
        let thresholds = Some(Thresholds { period_windows: 50, ..Thresholds::default() });
        play(Plan { faults, thresholds, lone: None, ..Plan::draw(seed * 1000) }, seed).unwrap().history
    };
    let away = |from| vec![(from..13_500_000, Fault::PowerCut(Role::Gateway.node(1), Damage::Intact))];
    // The last goes while the past is being sealed.
    let faults = |seed| [Vec::new(), away(2_500_000), away(600_000 + seed * 100_000)];
    let all: Vec<_> = (0..12).into_par_iter().map(|seed| faults(seed).map(|it| reached(seed, it))).collect();
    assert!(all.iter().any(|it| it[2].awaited) && all.iter().any(|it| it[1].copied), "{all:?}");
    assert!(all.iter().all(|it| !it[0].awaited && it.iter().all(|it| !it.supplemented)), "{all:?}");
}

/// If the coordinators lose power first, nobody knows that the log of the first gateway to return has lost its end.
#[test]
fn readings_that_only_a_late_holder_has_join_the_history() {
    let is_supplemented = |seed: u64, coordinators_off: u64| {
        let dark = 4_000_000..5_000_000;
        let mut faults = vec![
            (dark.clone(), Fault::Blackout),
            (dark.start + 10_000..dark.end, Fault::Leap(3600)),
            (dark.clone(), Fault::PowerCut(Role::Gateway.node(0), Damage::Torn)),
            (dark.start..11_500_000, Fault::PowerCut(Role::Gateway.node(1), Damage::Intact)),
        ];
        faults.extend((0..5).map(|it| {
            (coordinators_off..dark.end, Fault::PowerCut(Role::Coordinator.node(it), Damage::Intact))
        }));
        faults.extend((0..6).map(|feeder| (dark.clone(), Fault::DevicesOff(feeder))));
        // A twin keeps its backlog through the leap, and is rightly refused it.
        let drawn = Plan { twins: Vec::new(), ..Plan::draw(seed * 1000) };
        play(Plan { faults, thresholds: None, lone: None, loses_time: true, ..drawn }, seed)
            .map(|tally| tally.history.supplemented)
            .map_err(|failure| format!("seed {seed}: {failure}"))
    };
    let play_all = |off| (0..12).into_par_iter().map(|seed| is_supplemented(seed, off)).collect::<Vec<_>>();
    let (first, with_the_rest) = (play_all(1_800_000), play_all(4_000_000));
    assert!(first.iter().all(Result::is_ok) && first.contains(&Ok(true)), "{first:#?}");
    assert!(with_the_rest.iter().all(Result::is_ok), "{with_the_rest:#?}");
}
