//! Busy gateways recover from a pause, a loss, floods and a rolling restart.

use nordlicht_deterministic::{Overload, Trouble};
use rayon::prelude::*;

const fn row(gateways: u16, percent: u64, trouble: Trouble, watched_s: u64) -> Overload {
    Overload { gateways, percent, trouble, watched_s }
}

/// `cargo test -p nordlicht-deterministic --test overload table -- --ignored --nocapture`
#[test]
#[ignore = "a measurement"]
fn table() {
    let rows = [
        row(3, 90, Trouble::None, 10),
        row(3, 20, Trouble::Pause(10), 30),
        row(3, 45, Trouble::Pause(10), 40),
        row(3, 70, Trouble::Pause(10), 50),
        row(3, 30, Trouble::Loss(1), 30),
        row(4, 64, Trouble::Loss(1), 40),
        row(6, 40, Trouble::Loss(2), 30),
        row(3, 45, Trouble::Flood, 20),
        row(3, 70, Trouble::Flood, 30),
        row(3, 70, Trouble::TwoFloods, 30),
        row(4, 50, Trouble::HotFeeders, 40),
        row(3, 45, Trouble::RollingRestart, 40),
        row(3, 70, Trouble::RollingRestart, 40),
        row(6, 70, Trouble::RollingRestart, 40),
    ];
    let pick = std::env::var("ROWS").unwrap_or_default();
    let rows = Vec::from_iter(
        rows.into_iter()
            .filter(|it| pick.split(',').any(|p| format!("{:?}{}", it.trouble, it.percent).contains(p))),
    );
    let seed = std::env::var("SEED").map_or(1, |it| it.parse().unwrap());
    let outcomes: Vec<_> = rows.par_iter().map(|row| row.play(seed)).collect();
    for (Overload { gateways, percent, trouble, .. }, (recovery, outcome)) in rows.iter().zip(outcomes) {
        let failure = outcome.err().map(|it| format!("; {it:.200}")).unwrap_or_default();
        println!("{trouble:?}, {gateways} gateways at {percent}%: {recovery}{failure}");
    }
}
