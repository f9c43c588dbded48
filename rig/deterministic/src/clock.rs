//! A monotonic clock with its own offset and rate.

use nordlicht_wire::drift;
use rand::Rng;

use crate::{Micros, SECOND};

#[derive(Clone, Copy)]
pub struct Clock {
    offset_us: u64,
    drift_ppm: i64,
}

impl Clock {
    /// Half of all clocks are as far off as safety allows.
    pub fn draw(rng: &mut impl Rng) -> Self {
        let most = drift::MAX_PPM as i64;
        let drift_ppm = [-most, most, 0, rng.random_range(-most..=most)][rng.random_range(0..4)];
        Self { offset_us: rng.random_range(SECOND..1 << 44), drift_ppm }
    }

    pub fn read(&self, now: Micros) -> u64 {
        (self.offset_us + now).saturating_add_signed(now as i64 * self.drift_ppm / 1_000_000)
    }
}
