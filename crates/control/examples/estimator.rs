//! Prints how fast the estimator sees a step, and how often bad meters move it, in a model of one region.
//!
//! `cargo run --release -p nordlicht-control --example estimator`

#[path = "../tests/model/mod.rs"]
mod model;

use model::{Stuck, Who, World};

const SIZES: [u32; 4] = [300, 2500, 25_000, 100_000];
const SEEDS: u64 = 40;

fn table(name: &str, cell: impl Fn(u32) -> String) {
    println!("| {name} | {} |", SIZES.map(cell).join(" | "));
}

fn each_seed<T: Send>(run: impl Fn(u64) -> T + Sync) -> Vec<T> {
    std::thread::scope(|scope| {
        let run = &run;
        let threads: Vec<_> = (0..SEEDS).map(|seed| scope.spawn(move || run(seed))).collect();
        threads.into_iter().map(|thread| thread.join().expect("no panic")).collect()
    })
}

fn step(name: &str, to_mhz: i32, change: impl Fn(World) -> World + Sync) {
    table(name, |devices| {
        let time = |seed| change(World::new(seed * 37, devices)).step_ms(to_mhz).unwrap_or(999);
        let mut times: Vec<u64> = each_seed(time);
        times.sort_unstable();
        format!("{} / {}", times[times.len() / 2], times[times.len() - 1])
    });
}

/// The true frequency is 10 mHz inside the deadband, and the meters go bad after a second.
fn false_activations(name: &str, change: impl Fn(World) -> World + Sync) {
    table(name, |devices| {
        let is_moved = |seed| {
            change(World::new(seed, devices)).run(6000, |_| 10.0).iter().flatten().any(|mhz| mhz.abs() > 20)
        };
        each_seed(is_moved).into_iter().filter(|moved| *moved).count().to_string()
    });
}

fn main() {
    let stuck = |share, who, deviation_mhz| Some(Stuck { share, who, deviation_mhz, from_ms: 1000 });
    let header = |title: &str| {
        println!("\n| {title} | {} |\n|---|---|---|---|---|", SIZES.map(|size| size.to_string()).join(" | "))
    };
    header(&format!("ms to see a step, median / worst of {SEEDS}"));
    step("healthy", -250, |world| world);
    step("a step of only 10 mHz", -10, |world| world);
    step("no sentinels", -250, |world| World { sentinels: false, ..world });
    step("one gateway of three dead", -250, |world| World { dead_gateways: (1450, 1), ..world });
    step("the same, no sentinels", -250, |world| World {
        dead_gateways: (1450, 1),
        sentinels: false,
        ..world
    });
    step("all gateways dead", -250, |world| World { dead_gateways: (1450, 3), ..world });
    step("70% of meters just off", -250, |world| World { off: (1490, 0.7), ..world });
    step("clocks off by up to 30 ms", -250, |world| World { clock_error_ms: 30.0, ..world });
    for share in [0.1, 0.3, 0.4, 0.45] {
        let stuck = stuck(share, Who::Scattered, 0);
        step(&format!("{share} stuck at 50 Hz"), -250, |world| World { stuck, ..world });
        step("the same, all gateways dead", -250, |world| World { stuck, dead_gateways: (1450, 3), ..world });
    }
    step("0.4 stuck at 50.3 Hz", -250, |world| World { stuck: stuck(0.4, Who::Scattered, 300), ..world });
    step("one fibre feeder of 0.47 stuck at 50.3 Hz", -250, |world| World {
        stuck: stuck(0.47, Who::OneFeeder, 300),
        ..world
    });
    step("0.4 stuck at 49 Hz", -250, |world| World { stuck: stuck(0.4, Who::Scattered, -1000), ..world });
    for digest_ms in [[1, 1], [10, 1], [10, 2], [10, 4], [10, 10], [20, 2]] {
        step(&format!("digests every {digest_ms:?} ms"), -250, |world| World { digest_ms, ..world });
    }
    header(&format!("runs of {SEEDS} with a false activation"));
    for (name, who) in [
        ("scattered", Who::Scattered),
        ("fibre feeders", Who::FibreFeeders),
        ("one fibre feeder", Who::OneFeeder),
        ("fast feeders", Who::FastFeeders),
        ("others stall", Who::FeedersWhileOthersStall),
    ] {
        for share in [0.4, 0.45, 0.47, 0.49] {
            false_activations(&format!("{share} at 49.7 Hz, {name}"), |world| World {
                stuck: stuck(share, who, -300),
                ..world
            });
        }
    }
    for (name, who) in [("scattered", Who::Scattered), ("others stall", Who::FeedersWhileOthersStall)] {
        false_activations(&format!("0.45 at 50.025 Hz, {name}"), |world| World {
            stuck: stuck(0.45, who, 25),
            ..world
        });
    }
    let stuck = stuck(0.4, Who::Scattered, -300);
    false_activations("0.4, then all honest meters off", |world| World { stuck, off: (2000, 1.0), ..world });
    false_activations("0.4, all gateways dead", |world| World { stuck, dead_gateways: (0, 3), ..world });
    for digest_ms in [[1, 1], [10, 10]] {
        false_activations(&format!("0.4, digests every {digest_ms:?} ms"), |world| World {
            stuck,
            digest_ms,
            ..world
        });
    }
}
