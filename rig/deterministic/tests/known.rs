//! Seeds that have shown bugs.

use nordlicht_deterministic::run;

/// Its bug was never traced, so this pass may only mean that the seed's timing has shifted.
#[test]
fn the_seed_at_which_a_stand_in_showed_a_short_window_passes() {
    run(104022742).unwrap();
}

#[test]
fn an_empty_log_does_not_vouch_for_a_silent_gateway_as_time_resumes() {
    run(104001927).unwrap();
}

#[test]
fn a_run_may_end_while_only_one_pair_has_sealed_a_period() {
    run(104017276).unwrap();
}
