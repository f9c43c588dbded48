//! A device's monotonic clock, which has its own offset and may run off.

use nordlicht_device::DeviceTime;

const MILLION: i32 = 1_000_000;

#[cold]
fn scaled(us: i64, times: i32, over: i32) -> i64 {
    (i128::from(us) * i128::from(times) / i128::from(over)) as i64
}

#[derive(Clone, Copy)]
#[repr(Rust, packed(4))]
pub struct Clock {
    /// What it would have read at true time 0, modulo 2^64.
    offset_us: u64,
    drift_ppm: i32,
}

impl Clock {
    /// Reads `reading` at `now_us`. A drift beyond half the right rate is cut down to that.
    pub fn new(now_us: u64, reading: DeviceTime, drift_ppm: i32) -> Self {
        let unset = Self { offset_us: 0, drift_ppm: drift_ppm.clamp(-500_000, 500_000) };
        Self { offset_us: reading.0.wrapping_sub(unset.read(now_us).0), ..unset }
    }

    #[inline(always)]
    pub fn drift_ppm(self) -> i32 {
        self.drift_ppm
    }

    #[inline(always)]
    pub fn read(self, true_us: u64) -> DeviceTime {
        let run_us = match self.drift_ppm {
            0 => true_us,
            ppm => scaled(true_us.cast_signed(), MILLION + ppm, MILLION).cast_unsigned(),
        };
        DeviceTime(run_us.wrapping_add(self.offset_us))
    }

    /// When it reads `reading`, if it doesn't drift.
    #[inline(always)]
    pub fn true_us(self, reading: DeviceTime) -> Option<u64> {
        (self.drift_ppm == 0).then(|| reading.0.wrapping_sub(self.offset_us))
    }

    /// The true time from `now_us` until it reads `reading`, which is not positive once it has.
    #[inline(always)]
    pub fn until(self, now_us: u64, reading: DeviceTime) -> i64 {
        let own_us = reading.0.wrapping_sub(self.read(now_us).0).cast_signed();
        match self.drift_ppm {
            0 => own_us,
            ppm => scaled(own_us, MILLION, MILLION + ppm) + i64::from(own_us > 0),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn drifts_from_where_it_stood_and_inverts() {
        for ppm in [0, 1000, -1000] {
            let clock = Clock::new(9_000_000_000, DeviceTime(5), ppm);
            assert_eq!(clock.read(9_000_000_000).0, 5);
            assert_eq!(clock.read(9_001_000_000).0 as i64, 1_000_005 + i64::from(ppm));
            for reading in (100..2_000_000).step_by(7919).map(DeviceTime) {
                let at = 9_001_000_000u64.saturating_add_signed(clock.until(9_001_000_000, reading));
                assert!(clock.read(at).0.abs_diff(reading.0) <= 2);
            }
        }
    }
}
