//! Known issues of the estimator. `audit/cases/run` plays these, and expects them to fail.

#[expect(dead_code, reason = "estimator.rs uses the rest")]
mod model;

use model::{Bad, Who, World};
use nordlicht_scenario::MeterKind;

#[test]
#[ignore = "known issue"]
fn known_minority_moves_region() {
    const COARSE: MeterKind = MeterKind { step_mhz: 10.0, bias_mhz: 10.0, ..MeterKind::DEFAULT };
    let liars = Bad { share: 0.4, who: Who::Scattered, deviation_mhz: 30, is_frozen: true, from_ms: 2500 };
    let is_moved = |seed: &u64| {
        let world = World { meters: &[(1.0, COARSE)], bad: Some(liars), ..World::new(*seed, 100) };
        world.commands(3200, |_| 10.0).iter().any(|activation| *activation != 0)
    };
    let moved = (0..40).filter(is_moved).count();
    assert!(moved <= 16, "it has got worse: {moved} runs of 40");
    assert!(moved == 0, "known issue: liars with 40% activate a region of 100 meters in {moved} runs of 40");
}

#[test]
#[ignore = "known issue"]
fn known_slow_meters_late() {
    const SLOW: MeterKind = MeterKind { update_ms: 1000, ..MeterKind::DEFAULT };
    let world = World { meters: &[(0.55, MeterKind::DEFAULT), (0.45, SLOW)], ..World::new(1, 4000) };
    // The way down to the devices takes the other 40 ms.
    let is_late = |ms: &Option<u64>| ms.is_none_or(|ms| ms > 60);
    let late = Vec::from_iter((0..10).map(|seed| World { seed, ..world }.step_ms(-250)).filter(is_late));
    assert!(late.iter().all(|ms| ms.is_some_and(|ms| ms <= 130)), "it has got worse: {late:?}");
    assert!(late.is_empty(), "known issue: with 45% of slow meters, steps are commanded after {late:?} ms");
}
