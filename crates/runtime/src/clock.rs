//! The machine's clocks.

use std::time::{SystemTime, UNIX_EPOCH};

use nix::time::{ClockId, clock_gettime};

/// `CLOCK_MONOTONIC`, which no drill bends. A drill's record is in this time.
pub fn true_monotonic_us() -> u64 {
    read_us(ClockId::CLOCK_MONOTONIC)
}

/// Counts suspend, so a lease can't outlive a sleeping machine.
pub fn boot_time_us() -> u64 {
    read_us(ClockId::CLOCK_BOOTTIME)
}

pub fn wall_us() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_micros() as u64)
}

fn read_us(clock: ClockId) -> u64 {
    let time = clock_gettime(clock).expect("Linux has this clock");
    time.tv_sec() as u64 * 1_000_000 + time.tv_nsec() as u64 / 1000
}
