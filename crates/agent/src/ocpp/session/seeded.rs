//! Draws chargers and what befalls them, and holds the agent to its rule at every step.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::bench::{Bench, START_MS, config};
use super::model::{Charger, DEFAULT, MOST, Profile, Rate, STEP_MS};

const SEEDS: u64 = 60;
const PLAYED_MS: i64 = 400_000;

fn pick<T: Copy>(rng: &mut SmallRng, all: &[T]) -> T {
    *all.choose(rng).unwrap()
}

fn car(rng: &mut SmallRng) -> Option<Rate> {
    Some((pick(rng, &[10.0, 16.0, 32.0]), pick(rng, &[1, 3, 3])))
}

/// Any may have lain idle so far, or be hidden by a higher one.
fn standing_profiles(rng: &mut SmallRng) -> Vec<Profile> {
    let mut profiles = Vec::new();
    for (id, (purpose, level)) in (0..).zip((0..=8).flat_map(|level| [(DEFAULT, level), (MOST, level)])) {
        let mut from_ms = START_MS + pick(rng, &[0, 0, 100_000, 10 * PLAYED_MS]);
        let periods = Vec::from_iter((0..rng.random_range(1..5)).map(|_| {
            let rate = (pick(rng, &[0.0, 6.0, 10.0, 13.0, 16.0, 20.0, 32.0]), pick(rng, &[1, 3, 3, 3]));
            let next_ms = from_ms + rng.random_range(2000..150_000);
            (std::mem::replace(&mut from_ms, next_ms), rate)
        }));
        profiles.extend(rng.random_bool(0.1).then(|| Profile::standing(id, purpose, level, periods)));
    }
    profiles
}

/// Returns for how many steps a limit lowered the draw.
fn play(seed: u64) -> u32 {
    let (config, rng) = (config(), &mut SmallRng::seed_from_u64(seed));
    let standing = standing_profiles(rng);
    let charger = Charger {
        profiles: standing.clone(),
        car: car(rng),
        react_ms: rng.random_range(0..4000),
        mean_ms: pick(rng, &[0, 0, 2000, 5000]),
        splits_phases: rng.random(),
        measurands: "Voltage".into(),
        ..Charger::default()
    };
    let mut bench = Bench::new(&config, charger);
    (bench.ahead_ms, bench.meter_ms) = (rng.random_range(-900..1900), pick(rng, &[1000, 2000, 7000]));
    bench.answer_ms = pick(rng, &[0, 0, 300, 1500]);
    let (mut lowered, mut lingers_ms) = (0, 0);
    while bench.wall_ms < START_MS + PLAYED_MS {
        bench.save_ms = if rng.random_bool(0.02) { 12_000 } else { pick(rng, &[0, 0, 500, 2000, 6000]) };
        match rng.random_range(0..4000) {
            0..15 => bench.activation = rng.random_range(-100..=1000),
            15..20 => bench.activation = 0,
            20..22 => bench.hang_up(pick(rng, &[500, 3000, 40_000])),
            22 => bench.charger.car = car(rng).filter(|_| bench.charger.car.is_none()),
            // Stops and broken connections fall most often where they do harm.
            23..50 if bench.is_saving() => bench.activation = 0,
            50..60 if bench.is_saving() => bench.hang_up(500),
            _ => {}
        }
        bench.step();

        let (Bench { charger, .. }, own_ms) = (&bench, bench.wall_ms + bench.ahead_ms);
        let at = format_args!("seed {seed}, at {} ms", bench.wall_ms - START_MS);
        assert!(standing.iter().all(|it| charger.profiles.contains(it)), "{at}: a profile has changed");
        assert!(charger.measurands.contains("Voltage"), "{at}: a measurand has gone");
        let [with, without] = [&charger.profiles, &standing].map(|it| charger.offer(it, own_ms));
        assert!(with.0 <= without.0 && with.1 <= without.1, "{at}: it allows {with:?} for {without:?}");
        assert!(with.0 >= without.0.min(6.0), "{at}: it is under its minimum");
        lowered += u32::from(with != without);
        let should_be_free = bench.activation == 0 && bench.is_online() && !bench.is_saving();
        lingers_ms = if should_be_free && with != without { lingers_ms + STEP_MS } else { 0 };
        assert!(lingers_ms <= 1300 + 2 * bench.answer_ms, "{at}: a limit outlasts its order");
    }
    let sets = Vec::from_iter(bench.heard.iter().filter(|it| it.1[2] == "SetChargingProfile").map(|it| it.0));
    assert!(sets.windows(2).all(|pair| pair[1] - pair[0] >= 5000), "seed {seed}: profiles come too often");
    lowered
}

#[test]
fn no_car_draws_more_no_profile_changes_and_no_limit_outlasts_its_order() {
    let lowered = (0..SEEDS).map(play).sum::<u32>();
    let share = f64::from(lowered) / (SEEDS as i64 * PLAYED_MS / STEP_MS) as f64;
    assert!(share > 0.1, "limits held for only {share} of the time, so the test shows little");
}
