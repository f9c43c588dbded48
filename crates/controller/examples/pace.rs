//! Prints what following a drift does to commands, lag and steps, in a model of one region.
//!
//! `cargo run --release -p nordlicht-controller --example pace [SEEDS]`. Each cell has the figure without the lead and
//! the later repeats, and then with them. Lag is the judge's, at devices on `home` links.

#[path = "../tests/model/mod.rs"]
#[allow(dead_code)]
mod model;

use std::f64::consts::TAU;

use model::{World, law};
use nordlicht_scenario::{Link, MeterKind};

const COARSE: MeterKind = MeterKind { step_mhz: 10.0, ..MeterKind::DEFAULT };

/// A name, the number of devices, and the share of each make of meter.
type Fleet = (&'static str, u32, &'static [(f64, MeterKind)]);

const FLEETS: [Fleet; 7] = [
    ("Fine", 20_000, &[(1.0, MeterKind::DEFAULT)]),
    ("Fine, 1,000 meters", 1000, &[(1.0, MeterKind::DEFAULT)]),
    ("Five makes", 20_000, &MeterKind::FIELD),
    ("Coarse, biased", 20_000, &[(1.0, MeterKind { bias_mhz: 10.0, ..COARSE })]),
    ("Coarse, noise 3", 20_000, &[(1.0, MeterKind { noise_mhz: 3.0, ..COARSE })]),
    ("Coarse, noise 2", 20_000, &[(1.0, MeterKind { noise_mhz: 2.0, ..COARSE })]),
    ("Coarse, noise 1", 20_000, &[(1.0, MeterKind { noise_mhz: 1.0, ..COARSE })]),
];
const START_MS: usize = 1500;
/// From the controller to the devices' links.
const SERVERS_MS: usize = 3;
/// It stands for any longer lag, and for an activation that the law has never asked for.
const NEVER_MS: usize = 999;

fn row(name: &str, cell: impl Fn(&[World]) -> String + Sync) {
    let seeds = std::env::args().nth(1).map_or(4, |it| it.parse().expect("a number of seeds"));
    let cell = |(_, devices, meters)| {
        cell(&Vec::from_iter((0..seeds).map(|seed| World { meters, ..World::new(seed * 37, devices) })))
    };
    let cells = std::thread::scope(|scope| {
        FLEETS.map(|it| scope.spawn(move || cell(it))).map(|it| it.join().unwrap())
    });
    println!("| {name} | {} |", cells.join(" | "));
}

/// How long before `ms` the law last asked for `activation`, within 5 mHz.
fn age_ms(truth: &impl Fn(f64) -> f64, ms: usize, activation: i16) -> usize {
    let was_right = |age: &usize| {
        let mhz = truth((ms - age) as f64);
        (law((mhz + 5.0).floor() as i32)..=law((mhz - 5.0).ceil() as i32)).contains(&activation)
    };
    (0..NEVER_MS).find(was_right).unwrap_or(NEVER_MS)
}

/// Adds the device-time at each lag, and returns the commands that went while the law's answer moved.
fn score(sent: &[Option<i16>], truth: &impl Fn(f64) -> f64, lags: &mut [f64]) -> usize {
    let glides = |ms: &usize| (20.0..200.0).contains(&truth(*ms as f64).abs());
    for ms in (START_MS..sent.len()).filter(glides) {
        for (link, share) in [(Link::Fibre, 0.55), (Link::Cable, 0.35), (Link::Mobile, 0.1)] {
            let jitter_ms = link.jitter_us() as usize / 1000;
            for delay_ms in (0..jitter_ms).map(|it| it + link.delay_us() as usize / 1000 + SERVERS_MS) {
                let held = sent[..=ms - delay_ms].iter().rev().flatten();
                for (activation, chance) in held.zip([1.0 - link.loss(), link.loss()]) {
                    lags[age_ms(truth, ms, *activation)] += share * chance / jitter_ms as f64;
                }
            }
        }
    }
    (START_MS..sent.len()).filter(glides).filter(|ms| sent[*ms].is_some()).count()
}

/// `course` gives the mHz above 50 Hz, by the seconds since it began.
fn drift(name: &str, seconds: f64, course: impl Fn(f64) -> f64 + Sync) {
    let truth = |ms: f64| course((ms - START_MS as f64).max(0.0) / 1000.0);
    row(name, |worlds| {
        let duration_ms = START_MS as u64 + (seconds * 1000.0) as u64;
        let estimates = Vec::from_iter(worlds.iter().map(|world| world.run(duration_ms, truth)));
        let figures = [false, true].map(|leads| {
            let mut lags = vec![0.0; NEVER_MS + 1];
            let commands = worlds.iter().zip(&estimates);
            let commands: usize = commands
                .map(|(world, it)| score(&World { leads, ..*world }.sent(it), &truth, &mut lags))
                .sum();
            let total_ms: f64 = lags.iter().sum();
            let within = |lag_ms: &usize| lags[..=*lag_ms].iter().sum::<f64>() >= 0.99 * total_ms;
            format!("{:.0} ({})", 1000.0 * commands as f64 / total_ms, (0..).find(within).unwrap())
        });
        figures.join(" → ")
    });
}

fn step(mhz_per_s: f64, by_mhz: i32) {
    row(&format!("{by_mhz:+} mHz, in a fall of {mhz_per_s} mHz/s"), |worlds| {
        let past = |ms: f64| -50.0 - mhz_per_s * (ms - 1000.0).max(0.0) / 1000.0;
        let figures = [false, true].map(|leads| {
            let time = |world: &World| {
                let to_mhz = past((world.step_at_ms + world.seed % 200) as f64) as i32 + by_mhz;
                World { leads, ..*world }.step_after_ms(past, to_mhz).unwrap_or(400)
            };
            let times = Vec::from_iter(worlds.iter().map(time));
            format!("{} ({})", times.iter().sum::<u64>() / times.len() as u64, times.iter().max().unwrap())
        });
        figures.join(" → ")
    });
}

fn main() {
    let header =
        |title| println!("\n| {title} | {} |\n|{}", FLEETS.map(|it| it.0).join(" | "), "---|".repeat(8));
    header("Commands a second (p99 of lag, ms)");
    for slope in [10.0, 20.0, 30.0, 50.0, 74.0, 110.0, 170.0, 400.0] {
        drift(&format!("Ramp of {slope} mHz/s"), f64::min(200.0 / slope, 6.0), |s| -15.0 - slope * s);
    }
    for (mhz, period_s) in [(100.0, 10.0), (50.0, 3.0), (190.0, 1.4)] {
        drift(&format!("Swing of {mhz} mHz in {period_s} s"), 5.0, |s| mhz * (TAU * s / period_s).sin());
    }
    drift("Zigzag at 100 mHz/s, every 0.5 s", 5.0, |s| -150.0 + 100.0 * (s % 1.0 - 0.5).abs());
    drift("Noise of ±3 mHz at 5 Hz", 5.0, |s| -100.0 + 3.0 * (TAU * 5.0 * s).sin());
    header("Mean (worst) ms to a command that makes half of a step");
    for mhz_per_s in [0.0, 74.0, 170.0] {
        [-40, -20, -10, 10, 20, 60].into_iter().for_each(|by_mhz| step(mhz_per_s, by_mhz));
    }
}
