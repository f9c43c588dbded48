//! Seeds that show open bugs.

use nordlicht_deterministic::run;

/// The seed must pass, and may fail only with `sign`.
fn demand(seed: u64, sign: &str) {
    if let Err(failure) = run(seed) {
        assert!(failure.contains(sign), "another fault: {failure}");
        panic!("known issue: {failure}");
    }
}

/// Its bug was never traced, so this pass may only mean that the seed's timing has shifted.
#[test]
fn the_seed_at_which_a_stand_in_showed_a_short_window_passes() {
    run(104022742).unwrap();
}

#[test]
#[ignore = "known issue"]
fn known_rebooted_device_reuses_slot() {
    demand(104001927, "a slot was used twice");
}

#[test]
#[ignore = "known issue"]
fn known_listed_files_count_too_many() {
    demand(104017276, "spans are sealed");
}
