//! A device's own clock.

/// Microseconds on one device's monotonic clock, which must count time spent asleep. Decides expiry.
/// It may start anywhere below 2^57.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct DeviceTime(pub u64);

impl DeviceTime {
    #[inline]
    pub const fn plus_ms(self, ms: u64) -> Self {
        Self(self.0 + ms * 1000)
    }

    #[inline]
    pub(crate) const fn ms_since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0) / 1000
    }
}
