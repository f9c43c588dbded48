//! The pace of commands in drifts, in front of the real estimator.

#[allow(dead_code)]
mod model;

use model::{World, law};
use nordlicht_scenario::MeterKind;

const COARSE: MeterKind = MeterKind { step_mhz: 10.0, ..MeterKind::DEFAULT };

fn ramp(mhz_per_s: f64) -> impl Fn(f64) -> f64 + Copy {
    move |ms| -30.0 - mhz_per_s * (ms - 1000.0).max(0.0) / 1000.0
}

#[test]
fn a_ramp_takes_under_half_of_the_commands_and_lags_little() {
    for (seed, mhz_per_s) in (0..).zip([30.0, 50.0, 74.0, 170.0]) {
        let (world, truth) = (World::new(seed, 20_000), ramp(mhz_per_s));
        let estimates = world.run(1000 + (160_000.0 / mhz_per_s) as u64, truth);
        let count = |leads| World { leads, ..world }.sent(&estimates)[1000..].iter().flatten().count();
        assert!(2 * count(true) < count(false), "{} and {} at {mhz_per_s}", count(true), count(false));
        assert!(world.lags_ms(truth).last() <= Some(&25), "{mhz_per_s}");
    }
}

/// The estimate of such meters is itself ahead of the truth at times.
#[test]
fn no_command_is_over_6_mhz_ahead_of_a_ramp_on_coarse_meters() {
    const METERS: [&[(f64, MeterKind)]; 3] = [
        &[(1.0, MeterKind { noise_mhz: 1.0, ..COARSE })],
        &[(1.0, MeterKind { noise_mhz: 2.0, ..COARSE })],
        &[(1.0, MeterKind { noise_mhz: 3.0, ..COARSE })],
    ];
    for (seed, meters) in (0..).zip(METERS) {
        for truth in [20.0, 35.0, 60.0].map(ramp) {
            let commands = World { meters, ..World::new(seed, 4000) }.commands(3500, truth);
            let is_ahead =
                |(ms, sent): &(i32, i16)| *sent > law((truth(f64::from(*ms)) - 6.0).round() as i32);
            assert_eq!((0..).zip(commands).find(is_ahead), None, "{meters:?}");
        }
    }
}

#[test]
fn a_step_in_a_drift_is_no_slower_for_the_lead() {
    for (seed, by_mhz) in (0..40).zip([-60, -20, 20, 60, 200].into_iter().cycle()) {
        let (world, past) = (World::new(seed * 7, 4000), ramp(if seed < 20 { 74.0 } else { 170.0 }));
        let to_mhz = past((world.step_at_ms + world.seed % 200) as f64) as i32 + by_mhz;
        let [before, after] = [false, true].map(|leads| World { leads, ..world }.step_after_ms(past, to_mhz));
        assert!(after.is_some() && after <= before, "{after:?} and {before:?} for {by_mhz} in {world:?}");
    }
}
