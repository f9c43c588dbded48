//! The two clocks of a server that frames and commands name. Mixing them fails to compile.

use core::ops::Add;
use core::time::Duration;

use crate::Window;

/// Microseconds on one node's monotonic clock, at any offset. Decides expiry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
pub struct Mono(pub u64);

impl Mono {
    /// Zero if `earlier` is not earlier.
    #[inline]
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

impl Add<Duration> for Mono {
    type Output = Self;

    #[inline]
    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration.as_micros() as u64))
    }
}

/// Microseconds since 1970, as a majority of coordinators keeps them. Labels windows, never decides expiry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
pub struct ClusterTime(pub u64);

impl ClusterTime {
    pub const fn ms(self) -> u64 {
        self.0 / 1000
    }

    pub const fn minus(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(duration.as_micros() as u64))
    }

    pub const fn window(self) -> Window {
        Window::of_ms(self.ms())
    }
}
