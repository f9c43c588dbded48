//! The machine's clocks.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use nix::sys::time::TimeValLike;
use nix::time::{ClockId, clock_gettime};

/// `CLOCK_MONOTONIC`, which no drill bends. A drill's record is in this time.
pub fn true_monotonic_us() -> u64 {
    read_ns(ClockId::CLOCK_MONOTONIC) as u64 / 1000
}

/// The clock of leases and deadlines: `CLOCK_MONOTONIC_RAW`, plus the time for which the machine was suspended.
///
/// NTP slews every other clock, chrony by up to 83,333 ppm, and the fence allows for 1,000.
pub fn steady_us() -> u64 {
    static SUSPENDED_NS: AtomicI64 = AtomicI64::new(i64::MIN);
    steady_ns(&SUSPENDED_NS, read_ns) as u64 / 1000
}

fn steady_ns(suspended: &AtomicI64, mut read: impl FnMut(ClockId) -> i64) -> i64 {
    // These two are slewed alike. Read in this order, a pause between them makes the difference too small and
    // never too large, so the largest one seen is the best, and the sum never goes back.
    let seen = read(ClockId::CLOCK_BOOTTIME) - read(ClockId::CLOCK_MONOTONIC);
    if seen > suspended.load(Relaxed) {
        suspended.fetch_max(seen, Relaxed);
    }
    suspended.load(Relaxed) + read(ClockId::CLOCK_MONOTONIC_RAW)
}

/// The processor time that the calling thread has had.
pub fn thread_time() -> Duration {
    Duration::from_nanos(read_ns(ClockId::CLOCK_THREAD_CPUTIME_ID) as u64)
}

pub fn wall_us() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_micros() as u64)
}

fn read_ns(clock: ClockId) -> i64 {
    clock_gettime(clock).expect("Linux has this clock").num_nanoseconds()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_steady_clock_ignores_slewing_and_pauses_and_counts_suspend() {
        const SECOND: i64 = 1_000_000_000;
        let (suspended, mut awake, mut asleep, mut last) = (AtomicI64::new(i64::MIN), SECOND, 0, 0);
        for round in 0..1000 {
            asleep += if round % 100 == 99 { 60 * SECOND } else { 0 };
            awake += SECOND;
            let before = awake + asleep;
            let reading = steady_ns(&suspended, |clock| {
                awake += if round % 3 == 0 { 5_000_000 } else { 20 };
                let slewed = awake + awake / 12;
                match clock {
                    ClockId::CLOCK_MONOTONIC_RAW => awake,
                    ClockId::CLOCK_MONOTONIC => slewed,
                    _ => slewed + asleep,
                }
            });
            assert!((before.max(last)..=awake + asleep).contains(&reading), "round {round}");
            last = reading;
        }
    }
}
