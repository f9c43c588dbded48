//! The sums of a window.

use nordlicht_wire::{Interval, Values};
use serde::{Deserialize, Serialize};

/// Absolute integer totals over a set of saved readings.
///
/// A window's set only grows, so of two totals for one window the one with more `readings` is the later
/// revision, whichever gateway it comes from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    pub readings: u32,
    /// Distinct devices.
    pub devices: u32,
    /// The sum of power times the eighths of a window that each reading covers. Divide by 8 for watts.
    pub watt_eighths: i64,
    pub frequency_sum_mhz: u64,
}

impl Totals {
    /// Adds one reading. `devices` is left to the caller, who knows the device's other readings.
    #[inline]
    pub fn count(&mut self, interval: Interval, values: &Values) {
        self.readings += 1;
        self.watt_eighths += i64::from(values.power_w) * i64::from(interval.eighths());
        self.frequency_sum_mhz += u64::from(values.frequency_mhz);
    }
}

impl std::ops::AddAssign for Totals {
    fn add_assign(&mut self, other: Self) {
        self.readings += other.readings;
        self.devices += other.devices;
        self.watt_eighths += other.watt_eighths;
        self.frequency_sum_mhz += other.frequency_sum_mhz;
    }
}
