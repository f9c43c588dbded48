//! Ends a start that the simulator has too little processor time ever to complete.

use std::time::Duration;

use nordlicht_record::{Micros, SECOND};
use nordlicht_simulator::protocol::Live;

/// A simulator that is too late to be steady in every report for this long, and attaches no more devices, won't catch up.
const GIVE_UP_AFTER: Micros = 10 * SECOND;

#[derive(Debug, thiserror::Error)]
#[error(
    "the fleet did not become steady: the simulator is {:.1} ms late at p99, with {} of {} devices acked, and got \
     {cores:.1} cores over the last {seconds:.0} s. Stop other programs, or use more cores or fewer devices",
    live.lag_p99_ms, live.attached, live.devices
)]
pub struct Void {
    live: Box<Live>,
    cores: f64,
    seconds: f64,
}

#[derive(Default)]
pub struct Starving {
    /// When it last kept up or got further, with its processor time and attached devices then.
    well: Option<(Micros, Duration, u64)>,
}

impl Starving {
    /// Call it until time 0, with the processor time that the simulator has had.
    pub fn check(&mut self, now: Micros, live: &Live, cpu: Duration) -> Result<(), Void> {
        match self.well {
            Some((at, cpu_then, attached))
                if live.lag_p99_ms > Live::STEADY_LAG_MS && live.attached <= attached + live.devices / 20 =>
            {
                if now - at >= GIVE_UP_AFTER {
                    let seconds = (now - at) as f64 / SECOND as f64;
                    let cores = cpu.saturating_sub(cpu_then).as_secs_f64() / seconds;
                    return Err(Void { live: live.clone().into(), cores, seconds });
                }
            }
            _ => self.well = Some((now, cpu, live.attached)),
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second at which it gives up, and why.
    fn gives_up(report: impl Fn(u64) -> (f64, u64)) -> Option<(u64, String)> {
        let mut starving = Starving::default();
        (0..60).find_map(|second| {
            let (lag_p99_ms, attached) = report(second);
            let live = Live { devices: 1000, attached, lag_p99_ms, ..Live::default() };
            let checked = starving.check(second as Micros * SECOND, &live, Duration::from_secs(3 * second));
            checked.err().map(|void| (second, void.to_string()))
        })
    }

    #[test]
    fn it_gives_up_only_on_a_simulator_that_stays_late_and_gets_no_further() {
        assert_eq!(gives_up(|second| (80.0, 15 * second)), None);
        assert_eq!(gives_up(|second| (if second % 9 == 0 { 1.0 } else { 80.0 }, 500)), None);
        assert_eq!(gives_up(|second| (10.0, (960 + second).min(1000))), None);
        let (second, why) = gives_up(|second| (80.0, 100 * second.min(7))).unwrap();
        assert_eq!(second, 17);
        assert!(why.contains("700 of 1000 devices acked, and got 3.0 cores"), "{why}");
    }
}
