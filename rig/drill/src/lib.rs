//! Plays a scenario on a real cluster, on one machine or several, and runs the `up` demonstration.

#[macro_use(eprintln, println)]
extern crate nordlicht_runtime;

pub mod cli;
mod hosts;
mod options;
mod play;
mod rig;
mod up;

use nordlicht_record::Micros;

/// This machine's true monotonic clock.
fn now() -> Micros {
    nordlicht_runtime::true_monotonic_us() as Micros
}

fn micros(seconds: f64) -> Micros {
    (seconds * 1e6).round() as Micros
}
