//! Prints how fast the estimator sees a step, and how often bad meters move it, in a model of one region.
//!
//! `cargo run --release -p nordlicht-controller --example estimator [WORDS [SEEDS [METERS...]]]` prints the rows named with
//! WORDS. Alternatives are separated by `|`.

#[path = "../tests/model/mod.rs"]
#[allow(dead_code)]
mod model;

use model::{Bad, Who, World};
use nordlicht_scenario::MeterKind;

const SIZES: [u32; 7] = [20, 50, 100, 300, 2500, 25_000, 330_000];
const SEEDS: u64 = 40;
const THREADS: usize = 8;
const COARSE: MeterKind = MeterKind { step_mhz: 10.0, bias_mhz: 10.0, ..MeterKind::DEFAULT };
const METERS: [(&str, &[(f64, MeterKind)]); 6] = [
    ("fine", &[(1.0, MeterKind::DEFAULT)]),
    ("coarse", &[(1.0, COARSE)]),
    ("mixed", &MeterKind::FIELD),
    ("quiet", &[(1.0, MeterKind { step_mhz: 10.0, noise_mhz: 0.0, ..MeterKind::DEFAULT })]),
    (
        "noisy",
        &[
            (0.6, MeterKind { step_mhz: 20.0, noise_mhz: 10.0, ..COARSE }),
            (0.4, MeterKind { noise_mhz: 0.0, bias_mhz: 5.0, ..COARSE }),
        ],
    ),
    ("40% slow", &[(0.6, COARSE), (0.4, MeterKind { average_ms: 200, ..COARSE })]),
];

fn sizes() -> impl Iterator<Item = u32> {
    let given: Vec<u32> =
        std::env::args().skip(3).map(|size| size.parse().expect("a number of meters")).collect();
    if given.is_empty() { SIZES.to_vec() } else { given }.into_iter()
}

fn row<T: Send>(name: &str, run: impl Fn(u64, u32) -> T + Sync, cell: impl Fn(Vec<T>) -> String) {
    if std::env::args().nth(1).is_some_and(|words| !words.split('|').any(|words| name.contains(words))) {
        return;
    }
    let seeds = std::env::args().nth(2).map_or(SEEDS, |seeds| seeds.parse().expect("a number of seeds"));
    let each_seed = |devices| {
        std::thread::scope(|scope| {
            let run = &run;
            let share =
                move |first| Vec::from_iter((first..seeds).step_by(THREADS).map(|seed| run(seed, devices)));
            let threads: Vec<_> =
                (0..THREADS as u64).map(|first| scope.spawn(move || share(first))).collect();
            cell(threads.into_iter().flat_map(|thread| thread.join().expect("no panic")).collect())
        })
    };
    println!("| {name} | {} |", sizes().map(each_seed).collect::<Vec<_>>().join(" | "));
}

fn step(name: &str, by_mhz: i32, change: impl Fn(World) -> World + Sync) {
    // A small step changes the law's answer only outside the deadband.
    let from_mhz = if by_mhz.abs() < 20 { -100 } else { 0 };
    let time =
        |seed, devices| change(World::new(seed * 37, devices)).step_from_ms(from_mhz, by_mhz).unwrap_or(999);
    row(&format!("step: {name}"), time, median_and_worst);
}

fn median_and_worst(mut times: Vec<u64>) -> String {
    times.sort_unstable();
    format!("{} / {}", times[times.len() / 2], times[times.len() - 1])
}

fn lag(name: &str, truth: fn(f64) -> f64, change: impl Fn(World) -> World + Sync) {
    let lags = |seed, devices| change(World::new(seed, devices)).lags_ms(truth);
    row(&format!("lag: {name}"), lags, |runs| {
        let mut lags = runs.concat();
        lags.sort_unstable();
        format!("{} / {}", lags[lags.len() / 2], lags[lags.len() * 99 / 100])
    });
}

/// The true frequency is 10 mHz inside the deadband, and the meters go bad after a second.
fn false_activations(name: &str, change: impl Fn(World) -> World + Sync) {
    let is_moved = |seed, devices| {
        change(World::new(seed, devices)).run(3200, |_| 10.0).iter().flatten().any(|mhz| mhz.abs() > 20)
    };
    row(&format!("false: {name}"), is_moved, count);
}

fn count(runs: Vec<bool>) -> String {
    runs.into_iter().filter(|moved| *moved).count().to_string()
}

fn main() {
    let bad = |share, who, deviation_mhz, is_frozen| {
        Some(Bad { share, who, deviation_mhz, is_frozen, from_ms: 1000 })
    };
    let long_bad =
        |share, who, mhz, is_frozen| bad(share, who, mhz, is_frozen).map(|bad| Bad { from_ms: 3000, ..bad });
    let header = |title: &str| {
        println!("\n| {title} | {} |", sizes().map(|size| size.to_string()).collect::<Vec<_>>().join(" | "))
    };
    header("ms to see a step, median / worst");
    step("healthy", -250, |world| world);
    step("healthy, if none rests", -250, |world| World { lets_rest: false, ..world });
    step("30 mHz", -30, |world| world);
    step("10 mHz", -10, |world| world);
    step("5 mHz", -5, |world| world);
    step("one relay dead", -250, |world| World { dead_relays: (1450, 1), ..world });
    step("30% of meters just off", -250, |world| World { off: (1490, 0.3), ..world });
    step("70% of meters just off", -250, |world| World { off: (1490, 0.7), ..world });
    step("99% of meters long off", -250, |world| World { off: (0, 0.99), ..world });
    step("80% of meters long off", -250, |world| World { off: (0, 0.8), ..world });
    step("95% of meters long off", -250, |world| World { off: (0, 0.95), ..world });
    step("30% of frames held", -250, |world| World { reorder: 0.3, ..world });
    step("clocks off by up to 6 ms", -250, |world| World { clock_error_ms: 6.0, ..world });
    step("clocks off by up to 30 ms", -250, |world| World { clock_error_ms: 30.0, ..world });
    step("clocks that gain 40 ms", -250, |world| World { drift_ms: 40.0, ..world });
    step("one relay 3 ms away", -250, |world| World { far_relay_ms: 3, ..world });
    step("one relay's way held up", -250, |world| World { choked_ms: 20.0, ..world });
    step("one relay of three dead", -250, |world| World { relays: 3, dead_relays: (1450, 1), ..world });
    step("40 relays", -250, |world| World { relays: 40, ..world });
    step("40 relays, 10 mHz", -10, |world| World { relays: 40, ..world });
    step("a controller of 0.5 s", -250, |world| World { restarts_ms: Some(1000), ..world });
    for (kind, meters) in &METERS[1..] {
        step(&format!("{kind} meters"), -250, |world| World { meters, ..world });
        for mhz in [40, 60, 100] {
            step(&format!("{kind} meters, {mhz} mHz"), -mhz, |world| World { meters, ..world });
        }
        let bad = long_bad(0.3, Who::Scattered, 0, true);
        step(&format!("{kind} meters, 0.3 frozen at 0"), -250, |world| World {
            meters,
            bad,
            step_at_ms: 4000,
            ..world
        });
        let bad = long_bad(0.45, Who::Scattered, 0, true).map(|bad| Bad { from_ms: 6000, ..bad });
        step(&format!("{kind} meters, 0.45 frozen at 0"), -250, |world| World {
            meters,
            bad,
            step_at_ms: 7000,
            ..world
        });
    }
    for (kind, is_frozen) in [("frozen", true), ("scattering", false)] {
        for (share, who, mhz) in [
            (0.1, Who::Scattered, 0),
            (0.2, Who::Scattered, 0),
            (0.3, Who::Scattered, 0),
            (0.4, Who::Scattered, 0),
            (0.45, Who::Scattered, 0),
            (0.49, Who::FastFeeders, 0),
            (0.45, Who::Scattered, 300),
            (0.45, Who::Scattered, -1000),
            (0.48, Who::OneFeeder, 300),
        ] {
            let bad = long_bad(share, who, mhz, is_frozen);
            step(&format!("{share} {kind} at {mhz}, {who:?}"), -250, |world| World {
                bad,
                step_at_ms: 4000,
                ..world
            });
        }
    }
    let coarse = METERS[1].1;
    step("coarse meters, 60 mHz, 0.1 just frozen at -400", 60, |world| World {
        meters: coarse,
        bad: long_bad(0.1, Who::Scattered, -400, true),
        step_at_ms: 4000,
        ..world
    });
    let frozen_before =
        |world| World { bad: bad(0.39, Who::Scattered, 0, true), starts_ms: 1200, step_at_ms: 4000, ..world };
    step("0.39 frozen before the controller started", -250, frozen_before);
    let after_event = |seed, devices| {
        let past = |ms| if (2500.0..3300.0).contains(&ms) { 300.0 } else { 0.0 };
        frozen_before(World::new(seed * 37, devices)).step_after_ms(past, -250).unwrap_or(999)
    };
    row("step: the same, after an earlier event", after_event, median_and_worst);
    header("runs with a false activation");
    for from_ms in [1000, 1300, 1800] {
        let bad = bad(0.49, Who::Scattered, -300, false).map(|bad| Bad { from_ms, ..bad });
        false_activations(&format!("0.49 from {from_ms} ms, to a controller from 1000"), |world| World {
            bad,
            restarts_ms: Some(1000),
            ..world
        });
    }
    for stall_ms in [30, 60, 120, 250] {
        false_activations(&format!("0.49 frozen, after a stall of {stall_ms} ms"), |world| World {
            bad: bad(0.49, Who::FastFeeders, -300, true),
            stall: (1010 - stall_ms, stall_ms),
            ..world
        });
    }
    for (kind, is_frozen) in [("frozen", true), ("scattering", false)] {
        use Who::*;
        for who in [Scattered, FibreFeeders, FastFeeders, Mixed, OneFeeder, FeedersWhileOthersStall] {
            for (share, mhz) in [(0.499, -300), (0.45, 25)] {
                let bad = bad(share, who, mhz, is_frozen);
                false_activations(&format!("{share} {kind} at {mhz}, {who:?}"), |world| World {
                    bad,
                    ..world
                });
            }
        }
        let world = |share, who, world| World { bad: bad(share, who, -300, is_frozen), ..world };
        false_activations(&format!("0.7 {kind}, one feeder"), |it| world(0.7, OneFeeder, it));
        for off in [(0, 0.15), (0, 0.6), (1000, 1.0), (2000, 1.0)] {
            let name = format!("0.45 {kind}, of the others off: {off:?}");
            false_activations(&name, |it| World { off, ..world(0.45, Scattered, it) });
        }
    }
    for (kind, meters) in METERS {
        for (share, mhz) in [(0.49, -300), (0.49, 300), (0.45, -25), (0.4, 30), (0.4, 45)] {
            let bad = bad(share, Who::Scattered, mhz, true).map(|bad| Bad { from_ms: 2500, ..bad });
            false_activations(&format!("{kind} meters, {share} frozen at {mhz}"), |world| World {
                meters,
                bad,
                ..world
            });
        }
    }
    for (share, who) in [
        (0.499, Who::FeedersByTurns),
        (0.3, Who::Crowding),
        (0.45, Who::Crowding),
        (0.3, Who::Early),
        (0.4, Who::Early),
        (0.49, Who::Early),
        (0.3, Who::EarlyAndShy),
        (0.45, Who::EarlyAndShy),
    ] {
        for (kind, is_frozen) in [("frozen", true), ("scattering", false)] {
            let bad = bad(share, who, -300, is_frozen);
            false_activations(&format!("{share} {kind}, {who:?}"), |world| World { bad, ..world });
        }
    }
    for who in [Who::Early, Who::Crowding, Who::Mixed, Who::FeedersWhileOthersStall] {
        let bad = bad(0.45, who, 35, true);
        false_activations(&format!("a small lie, {who:?}"), |world| World { bad, ..world });
        false_activations(&format!("a small lie, {who:?}, if none rests"), |world| World {
            bad,
            lets_rest: false,
            ..world
        });
    }
    for who in [Who::Scattered, Who::Early, Who::EarlyAndShy] {
        for share in [0.25, 0.35, 0.45] {
            let is_moved = |seed: u64, devices| {
                let bad = bad(share, who, -300, false).map(|bad| Bad { from_ms: 1020, ..bad });
                let world =
                    World { bad, standby: Some((990, 1060 + seed % 100)), ..World::new(seed, devices) };
                let estimates = world.run(1600, |ms| if ms < 1000.0 { 100.0 } else { 0.0 });
                estimates.iter().flatten().any(|mhz| *mhz < -20)
            };
            row(&format!("false: {share} {who:?}, on a standby that missed a step"), is_moved, count);
        }
    }
    header("ms behind a moving frequency, median / p99");
    for (kind, meters) in METERS {
        let change = |world| World { meters, ..world };
        lag(&format!("{kind} meters, 50 mHz/s"), |ms| -0.05 * ms, change);
        lag(
            &format!("{kind} meters, 50 mHz/s, a third frozen"),
            |ms| -0.05 * (ms - 2000.0).max(0.0),
            |world| World { bad: bad(0.33, Who::Scattered, 0, true), ..change(world) },
        );
        lag(&format!("{kind} meters, 170 mHz/s"), |ms| -0.17 * (ms - 2000.0).max(0.0), change);
        lag(
            &format!("{kind} meters, swing"),
            |ms| 190.0 * (ms * std::f64::consts::TAU / 1400.0).sin(),
            change,
        );
    }
}
