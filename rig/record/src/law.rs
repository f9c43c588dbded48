//! The control law, written apart from the controller's so that the judge shares no fault with it.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

/// Droop: nothing within the deadband around 50 Hz, then a straight line to full activation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Law {
    pub deadband_mhz: u16,
    pub full_mhz: u16,
}

impl Default for Law {
    fn default() -> Self {
        Self { deadband_mhz: 20, full_mhz: 200 }
    }
}

/// Rounded to a microhertz, so that 49.98 Hz lies exactly on the border of a deadband of 20 mHz.
fn deviation_mhz(hz: f64) -> f64 {
    ((hz - 50.0) * 1e6).round() / 1e3
}

impl Law {
    /// What it asks at a true frequency, in thousandths, positive below 50 Hz.
    pub fn activation(self, hz: f64) -> f64 {
        let (deadband, full) = (f64::from(self.deadband_mhz), f64::from(self.full_mhz));
        let share = ((deviation_mhz(hz).abs() - deadband) / (full - deadband)).clamp(0.0, 1.0);
        -deviation_mhz(hz).signum() * share * 1000.0
    }

    /// Whether a step of the true frequency changes what it asks.
    pub fn is_edge(self, before_hz: f64, after_hz: f64) -> bool {
        self.activation(before_hz) != self.activation(after_hz)
    }

    /// The orders that are not stronger than, or opposite to, what it asks at every frequency within 100 mHz.
    pub fn right_way(self, hz: f64) -> RangeInclusive<i16> {
        (self.activation(hz + 0.1).floor() as i16).min(0)..=(self.activation(hz - 0.1).ceil() as i16).max(0)
    }

    /// Whether a frequency lies 10 mHz or more inside the deadband.
    pub fn is_quiet(self, hz: f64) -> bool {
        deviation_mhz(hz).abs() + 10.0 <= f64::from(self.deadband_mhz)
    }
}

/// Whether `applied` makes at least half of the change from one activation to another.
#[inline]
pub(crate) fn makes_half(before: f64, after: f64, applied: i16) -> bool {
    (f64::from(applied) - before) / (after - before) >= 0.5
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follows_the_droop() {
        let law = Law::default();
        let asked = [49.5, 49.8, 49.89, 49.98, 50.0, 50.02, 50.11, 50.3].map(|hz| law.activation(hz).round());
        assert_eq!(asked, [1000.0, 1000.0, 500.0, 0.0, 0.0, 0.0, -500.0, -1000.0]);
        assert!(!law.is_edge(50.0, 49.98) && !law.is_edge(49.7, 49.6) && law.is_edge(50.0, 49.97));
        assert!(law.is_quiet(49.99) && law.is_quiet(50.01) && !law.is_quiet(50.011));
    }

    #[test]
    fn a_weaker_order_is_never_the_wrong_way() {
        let right = [49.7, 49.99, 50.0, 50.08, 50.3].map(|hz| Law::default().right_way(hz));
        assert_eq!(right, [0..=1000, -389..=500, -445..=445, -889..=0, -1000..=0]);
    }

    #[test]
    fn half_counts_in_the_direction_of_the_change() {
        assert!(makes_half(0.0, 1000.0, 500) && !makes_half(0.0, 1000.0, 499));
        assert!(makes_half(1000.0, -1000.0, 0) && !makes_half(0.0, -1000.0, 1000));
    }
}
