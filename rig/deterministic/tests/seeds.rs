use nordlicht_core::Role;
use nordlicht_deterministic::{Damage, Fault, Party, Plan, play, run};
use rayon::iter::Either;
use rayon::prelude::*;

/// Each of these once found a bug, catches a command without a deadline (123, 125), or is a long run (499).
const KEPT: &[u64] = &[
    106, 123, 125, 281, 309, 426, 499, 537, 1007, 1049, 1127, 1505, 1522, 2089, 2398, 3193, 3610, 4010, 4999,
    12110, 14025, 19358, 23083, 26425, 43524, 45123, 79515, 85039, 90965, 206404, 700387, 900046, 901486,
    1002231, 1009627, 1010625, 1017144, 1021386, 1031080, 1033008, 1035152, 1001053, 1020030, 1068477,
    1097583, 1034589, 1087540, 1082073, 1029291, 1012536, 1046152, 1017976, 2003812, 2004499, 2012869,
    3302962, 5062, 11401257, 9101697, 9101917, 7100857, 11001949, 21403081, 21101227, 20935, 20656, 60000552,
    84000207,
];

#[test]
fn every_promise_holds_under_a_fixed_set_of_seeds() {
    let play = |seed| {
        let tally = run(seed).map_err(|failure| format!("seed {seed}: {failure}"))?;
        assert!(tally.acked > 3000 && tally.applied > 1000 && tally.epochs >= 2, "seed {seed}: {tally:?}");
        Ok(tally.history)
    };
    let outcomes = (0..96).into_par_iter().chain(KEPT.par_iter().copied()).map(play);
    let (all, failures): (Vec<_>, Vec<String>) =
        outcomes.partition_map(|outcome| outcome.map_or_else(Either::Right, Either::Left));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    let reached = all.iter().map(|it| [it.sealed, it.awaited, it.copied, it.archived]);
    assert!((0..4).all(|part| reached.clone().any(|it| it[part])), "{all:?}");
}

#[test]
fn devices_that_waited_before_a_blackout_do_not_move_the_time() {
    (0..24).into_par_iter().for_each(|seed| {
        let tally =
            play(Plan::long_waiters(seed), seed).unwrap_or_else(|failure| panic!("seed {seed}: {failure}"));
        assert!(tally.acked > 3000, "seed {seed}: {tally:?}");
    });
}

#[test]
fn a_seed_replays_exactly() {
    for seed in [3, 4, 5] {
        assert_eq!(run(seed), run(seed));
    }
}

/// The seed showed it once, and no schedule of its faults has since.
#[test]
fn no_empty_window_stays_stale() {
    const SEED: u64 = 7312213;
    let schedules = (SEED..SEED + 8).into_par_iter();
    let failures: Vec<_> = schedules.filter_map(|seed| play(Plan::draw(SEED), seed).err()).collect();
    assert!(failures.is_empty(), "{failures:?}");
}

/// A returning gateway's seven supplements go before the sealing that restores a copy.
#[test]
fn a_copy_is_back_in_time_behind_seven_supplements() {
    run(21107065).unwrap();
}

/// An owner acks a window that differs on its copy. Then its disk fills, and the two swap roles.
#[test]
fn a_withheld_window_is_stale_while_the_former_owner_cannot_confirm_it() {
    let [from, to] = [1, 0].map(|index| Some(Party::Node(Role::Gateway.node(index))));
    let faults = vec![
        (5_442_000..6_960_000, Fault::PowerCut(Role::Gateway.node(1), Damage::Old)),
        // The ack is so late that the window has not been named before the move.
        (6_960_000..8_000_000, Fault::Cut { from, to, delay: Some(300_000) }),
        (7_450_000..11_320_000, Fault::FullDisk(0)),
    ];
    let failure = |seed| play(Plan { faults: faults.clone(), ..Plan::draw(4303) }, seed).err();
    let failures: Vec<_> = (0..6).into_par_iter().filter_map(failure).collect();
    assert!(failures.is_empty(), "{} schedules: {failures:?}", failures.len());
}

/// A disk begins to fail its reads after a blackout, while its gateway still waits for the time.
#[test]
fn a_gateway_looks_at_its_disk_as_soon_as_it_runs() {
    const SEED: u64 = 104006677;
    let schedules = (SEED..SEED + 4).into_par_iter();
    let failures: Vec<_> = schedules.filter_map(|seed| play(Plan::draw(SEED), seed).err()).collect();
    assert!(failures.is_empty(), "{failures:?}");
}
