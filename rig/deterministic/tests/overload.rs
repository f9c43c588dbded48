//! Busy gateways recover from a pause, a loss, floods and a rolling restart. `--nocapture` prints each row's figures.

use nordlicht_deterministic::{Overload, Recovery, Trouble};
use rayon::prelude::*;

/// Whatever else it shows, the other oracles must hold unless the backlog is still there at the end.
fn play(trouble: Trouble, gateways: u16, percent: u64, watched_s: u64) -> Recovery {
    let seed = std::env::var("OVERLOAD_SEED").map_or(1, |seed| seed.parse().expect("a seed is a number"));
    let (recovery, outcome) = Overload { gateways, percent, trouble, watched_s }.play(seed);
    println!("{trouble:?}, {gateways} gateways at {percent}%: {recovery}");
    let failure = outcome.err().filter(|it| !(it.contains("still unacked") && recovery.backlog_percent > 0));
    assert_eq!(failure, None, "{trouble:?} at {percent}%");
    recovery
}

#[track_caller]
fn recovers(trouble: Trouble, gateways: u16, percent: u64, watched_s: u64) -> Recovery {
    let recovery = play(trouble, gateways, percent, watched_s);
    assert!(recovery.is_whole(), "{recovery}");
    recovery
}

#[test]
fn the_model_has_the_capacity_that_its_costs_add_up_to() {
    assert_eq!(recovers(Trouble::None, 3, 90, 6).first_move_ms, None);
    assert!(!play(Trouble::None, 3, 115, 6).acks_live_readings());
}

#[test]
fn a_pause_of_all_gateways_moves_nothing() {
    assert_eq!(recovers(Trouble::Pause(10), 3, 70, 36).first_move_ms, None);
}

#[test]
fn a_lost_gateways_feeders_move_at_once_and_only_once() {
    let recovery = recovers(Trouble::Loss(1), 3, 30, 10);
    assert!(recovery.first_move_ms <= Some(520) && recovery.owners_moved == 10, "{recovery}");
}

#[test]
fn heirs_that_a_loss_leaves_at_85_percent_ack_live_readings_and_drain() {
    recovers(Trouble::Loss(1), 3, 57, 15);
    let recovery = play(Trouble::Loss(1), 4, 64, 15);
    assert!(
        recovery.acks_live_readings() && recovery.comes_to_rest() && recovery.backlog_percent == 0,
        "{recovery}"
    );
}

#[test]
fn a_lost_sites_feeders_move_at_once_and_only_once() {
    let recovery = recovers(Trouble::Loss(2), 6, 35, 10);
    assert!(recovery.first_move_ms <= Some(520) && recovery.owners_moved == 20, "{recovery}");
}

#[test]
fn gateways_that_stall_in_turn_lose_their_feeders_only_the_first_time() {
    let recovery = recovers(Trouble::Stalls, 3, 30, 8);
    assert!(recovery.last_move_ms == 0, "{recovery}");
}

#[test]
fn floods_move_nothing() {
    for trouble in [Trouble::Flood, Trouble::TwoFloods] {
        assert_eq!(recovers(trouble, 3, 70, 6).first_move_ms, None);
    }
}

#[test]
fn gateways_that_are_offered_eleven_times_their_capacity_ack_most_of_that_capacity() {
    let recovery = play(Trouble::Surge, 3, 70, 8);
    assert!(recovery.goodput_percent >= 85 && recovery.acks_live_readings(), "{recovery}");
    assert_eq!(recovery.first_move_ms, None);
}

#[test]
fn a_gateway_with_hot_feeders_is_relieved() {
    assert!(recovers(Trouble::HotFeeders, 4, 50, 20).owners_moved > 0);
}

#[test]
fn a_rolling_restart_moves_each_feeder_away_and_back() {
    assert_eq!(recovers(Trouble::RollingRestart, 3, 30, 12).owners_moved, 2 * 30);
}

/// Heirs with little time to spare. Each row has its bounds: how soon live readings must be acked even now, and the
/// backlog be gone, in seconds.
#[test]
#[ignore = "known issue"]
fn known_worst_day_collapses() {
    let rows = [
        (Trouble::Loss(1), 4, 64, 25, [3, 15]),
        (Trouble::RollingRestart, 3, 45, 22, [3, 5]),
        (Trouble::RollingRestart, 6, 70, 25, [4, 12]),
    ];
    let misses =
        rows.into_par_iter().filter_map(|(trouble, gateways, percent, watched_s, [live_s, drained_s])| {
            let recovery = play(trouble, gateways, percent, watched_s);
            let row = format!("{trouble:?} at {percent}%: {recovery}");
            assert!(
                recovery.live_ms <= live_s * 1000 && recovery.drained_ms <= drained_s * 1000,
                "it has got worse: {row}"
            );
            (!recovery.is_whole()).then_some(row)
        });
    let misses: Vec<String> = misses.collect();
    assert!(misses.is_empty(), "known issue: {}", misses.join("; "));
}

#[test]
#[ignore = "takes a minute"]
fn a_long_pause() {
    recovers(Trouble::Pause(60), 3, 70, 190);
}

#[test]
#[ignore = "takes minutes"]
fn a_backlog_of_almost_ten_minutes_does_not_age_out_behind_younger_ones() {
    let row = Overload { gateways: 3, percent: 70, trouble: Trouble::Ages(594), watched_s: 150 };
    let (recovery, outcome) = row.play(1);
    println!("{recovery}");
    assert_eq!(outcome.unwrap().aged_out, 0);
}

#[test]
#[ignore = "a measurement"]
fn failovers() {
    for (gateways, lost) in [(3, 1), (6, 2)] {
        let row = Overload { gateways, percent: 30, trouble: Trouble::Loss(lost), watched_s: 5 };
        let all: Vec<_> = (0..12).into_par_iter().map(|seed| row.play(seed).0).collect();
        let spread = |of: fn(&Recovery) -> u64| {
            let mut values = Vec::from_iter(all.iter().map(of));
            values.sort_unstable();
            [values[0], values[values.len() / 2], values[values.len() - 1]]
        };
        let (moved, live, copies) =
            (spread(|it| it.last_move_ms), spread(|it| it.live_ms), spread(|it| it.copies_made));
        println!(
            "{lost} of {gateways} lost: all moved after {moved:?} ms, live after {live:?} ms, {copies:?} new copies"
        );
    }
}
