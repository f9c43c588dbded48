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

#[test]
#[ignore = "known issue"]
fn known_step_beside_outage_is_late() {
    // The share that goes off just before the step, the time that it may take, and the time that it is known to take.
    let outages = [(0.7, 58, 215), (0.9, 760, 1100)];
    let crossed = outages.into_iter().flat_map(|outage| [false, true].map(|trips| (outage, trips)));
    let mut late = Vec::new();
    for ((off, due_ms, known_ms), trips) in crossed {
        let world = World { off: (1490, off), trips, ..World::new(4, 25_000) };
        let commands = world.commands(1505 + known_ms, |ms| if ms < 1504.0 { 0.0 } else { -250.0 });
        let ms = commands[1504..].iter().position(|it| *it >= 500).expect("it has got worse");
        late.extend((ms > due_ms).then_some((off, trips, ms)));
    }
    assert!(late.is_empty(), "known issue: these shares, off as feeders or not, took these ms: {late:?}");
}

/// The first part of `a_quarter_of_the_meters_waits_for_the_rest…`, with liars on every feeder.
#[test]
#[ignore = "known issue"]
fn known_scattered_liars_gain_by_stall() {
    let is_moved = |&(devices, seed): &(u32, u64)| {
        let (who, is_frozen) = (Who::ScatteredUnstalled, seed % 2 == 0);
        let bad = Some(Bad { share: 0.25, who, deviation_mhz: -400, is_frozen, from_ms: 1000 });
        let world = World { bad, stall: (920 + 20 * (seed % 4), 250), ..World::new(seed, devices) };
        world.commands(1600, |_| 0.0).iter().any(|activation| *activation != 0)
    };
    let runs = [500, 5000, 30_000].into_iter().flat_map(|devices| (0..8).map(move |seed| (devices, seed)));
    let moved = Vec::from_iter(runs.filter(is_moved));
    assert!(moved.len() <= 12, "it has got worse: {moved:?}");
    assert!(
        moved.is_empty(),
        "known issue: a quarter of liars activate {} of 24 regions: {moved:?}",
        moved.len()
    );
}

/// The four tests of `estimator.rs` that allow resting members more time, without that.
#[test]
#[ignore = "known issue"]
fn known_resting_members_slow_steps() {
    const COARSE: MeterKind = MeterKind { step_mhz: 10.0, bias_mhz: 10.0, ..MeterKind::DEFAULT };
    const QUIET: MeterKind = MeterKind { step_mhz: 10.0, noise_mhz: 0.0, ..MeterKind::DEFAULT };
    const REAL_METERS: [&[(f64, MeterKind)]; 4] =
        [&[(1.0, COARSE)], &[(1.0, QUIET)], &[(0.5, QUIET), (0.5, MeterKind::DEFAULT)], &MeterKind::FIELD];
    let stuck = |share, deviation_mhz, from_ms| {
        Some(Bad { share, who: Who::Scattered, deviation_mhz, is_frozen: true, from_ms })
    };
    let step_ms = |world: World| world.step_ms(-250).expect("it is followed");
    let world = World::new(4, 25_000);
    let losses = [
        World { dead_relays: (1500, 1), far_relay_ms: 3, ..world },
        World { relays: 3, dead_relays: (1500, 1), ..world },
        World { off: (1490, 0.5), ..world },
        World { clock_error_ms: 30.0, ..world },
        World { bad: stuck(0.4, 0, 1000), ..world },
        World { bad: stuck(0.45, 300, 1000), ..world },
    ];
    let drifting = [-40.0, 25.0, 40.0].map(|drift_ms| {
        let truth = |ms| if (1500.0..1800.0).contains(&ms) { -250.0 } else { 0.0 };
        let estimates = World { drift_ms, ..World::new(1, 60_000) }.run(2100, truth);
        let is_wrong = |ms: &u64| {
            estimates[*ms as usize].is_none_or(|it| (f64::from(it) - truth(*ms as f64)).abs() > 10.0)
        };
        (1500..2100).filter(is_wrong).map(|ms| ms % 300 + 1).max().unwrap()
    });
    let ramps = (0..).zip(REAL_METERS).map(|(seed, meters)| {
        let world = World { meters, bad: stuck(0.33, 0, 0), ..World::new(seed, 12_000) };
        let lags_ms = world.lags_ms(|ms| -0.05 * (ms - 2000.0).max(0.0));
        lags_ms[lags_ms.len() * 99 / 100]
    });
    let frozen = (0..4).map(|seed| {
        step_ms(World {
            meters: REAL_METERS[0],
            bad: stuck(0.45, 0, 6000),
            step_at_ms: 7000,
            ..World::new(seed, 25_000)
        })
    });
    let all = [
        (55, losses.map(step_ms).to_vec()),
        (22, drifting.to_vec()),
        (65, ramps.collect()),
        (33, frozen.collect()),
    ];
    for ((most_ms, times), more_ms) in all.iter().zip([3, 10, 15, 10]) {
        assert!(times.iter().all(|ms| *ms <= most_ms + more_ms), "it has got worse: {all:?}");
    }
    assert!(
        all.iter().all(|(most_ms, times)| times.iter().all(|ms| ms <= most_ms)),
        "known issue: while members rest, these limits in ms meet these times: {all:?}"
    );
}
