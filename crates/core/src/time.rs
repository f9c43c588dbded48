//! The three clocks of a server. Mixing them fails to compile.

mod ageing;

use std::time::Duration;

pub use ageing::Ageing;
use nordlicht_wire::drift;
pub use nordlicht_wire::{ClusterTime, Mono};

/// Microseconds since 1970 on one machine's wall clock, which may step. It only steers cluster time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct WallTime(pub u64);

/// What a node knows of cluster time at some moment. Its own reading may be wrong by as much as a round trip to the
/// coordinators takes, so a comparison with another node's time must take the safe end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TimeBounds {
    pub earliest: ClusterTime,
    pub latest: ClusterTime,
}

impl TimeBounds {
    /// From the bounds at `then`, those at another moment of the same clock.
    pub fn moved(self, then: Mono, to: Mono) -> Self {
        let (by_us, drift_us) = (to.0.wrapping_sub(then.0).cast_signed(), drift::over(to.0.abs_diff(then.0)));
        Self {
            earliest: ClusterTime(self.earliest.0.saturating_add_signed(by_us).saturating_sub(drift_us)),
            latest: ClusterTime(self.latest.0.saturating_add_signed(by_us).saturating_add(drift_us)),
        }
    }

    /// The most that may have passed since `time`.
    pub fn since(self, time: ClusterTime) -> Duration {
        Duration::from_micros(self.latest.0.saturating_sub(time.0))
    }

    /// The last moment, up to `now`, at which cluster time was surely not past `time`. The bounds are those at `now`.
    pub fn no_later_than(self, time: ClusterTime, now: Mono) -> Mono {
        Mono(now.0.saturating_sub(self.latest.0.saturating_sub(time.0)))
    }
}
