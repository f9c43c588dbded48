//! How far one device's word is believed. The roster has no ratings, and a figure in the wrong unit outweighs a whole feeder.

use nordlicht_wire::{Claim, FeederId, Values};
use serde::{Deserialize, Serialize};

use crate::Settings;

/// Stores are sorted by the logarithm of their seconds. The last band has all that last six days or more.
const BANDS: usize = 20;

/// The most that a device of this feeder is believed to draw, feed in or offer.
///
/// That takes a feeder from one limit to the other. A limit may be set far below what the line carries, so the default counts too.
pub fn most_w(settings: &Settings, feeder: FeederId, enrolled: u32) -> u32 {
    let default_w = u64::from(settings.limit_w_per_device) * u64::from(enrolled);
    let across_w = settings.feeder_limit_w(feeder, enrolled).max(default_w).saturating_mul(2);
    across_w.clamp(Claim::ANY_HOME_W.into(), u32::MAX.into()) as u32
}

/// Whether a device is [allowed](allows) only so that it can be curtailed. It may as well have all its figures in a wrong unit.
pub fn is_outsized(most_w: u32, baseline_w: i32) -> bool {
    baseline_w.unsigned_abs() > most_w
}

/// Whether a baseline and its headroom, up and down, are believed. They may exceed [`most_w`] if the headroom only takes
/// the baseline back within it, since a limit may be set in order to curtail that very device. But no reading
/// could bear out such a baseline beyond [`Values::MAX_POWER_W`].
#[inline(always)]
pub fn allows(most_w: u32, baseline_w: i32, [up_w, down_w]: [u32; 2]) -> bool {
    let (size_w, [back_w, onward_w]) =
        (baseline_w.unsigned_abs(), if baseline_w < 0 { [down_w, up_w] } else { [up_w, down_w] });
    (size_w.abs_diff(back_w) <= most_w)
        & (onward_w <= most_w)
        & (size_w <= most_w.max(Values::MAX_POWER_W as u32))
}

/// Stores of energy, by how long each lasts at its own power.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Stores([Band; BANDS]);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Band {
    power_w: i64,
    energy_wh: i64,
}

impl Stores {
    /// Adds one, or with a `sign` of -1 takes it out.
    pub fn add(&mut self, power_w: u64, energy_wh: u64, sign: i64) {
        let seconds = energy_wh.saturating_mul(3600).checked_div(power_w).unwrap_or(u64::MAX);
        let band = &mut self.0[(seconds.max(1).ilog2() as usize).min(BANDS - 1)];
        band.power_w += sign * power_w as i64;
        band.energy_wh += sign * energy_wh as i64;
    }

    pub fn merge(&mut self, other: &Self) {
        for (mine, theirs) in self.0.iter_mut().zip(other.0) {
            mine.power_w = mine.power_w.saturating_add(theirs.power_w);
            mine.energy_wh = mine.energy_wh.saturating_add(theirs.energy_wh);
        }
    }

    /// The share of their energy that counts, if this share of their power is `needed`. A few can't give that, however
    /// much they have left. So none counts for longer than two to four times what that power lasts, or a quarter of all.
    pub fn usable(&self, needed: f32) -> f32 {
        let bands = self.0.map(|it| (it.power_w as f32, it.energy_wh as f32));
        let (all_w, all_wh) = bands.iter().fold((0.0, 0.0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
        if needed <= 0.0 || all_wh <= 0.0 {
            return 1.0;
        }
        let mut lasting_w = 0.0;
        let usual = bands.iter().rposition(|(power_w, _)| {
            lasting_w += power_w;
            lasting_w > needed.min(0.25) * all_w
        });
        let longest_h = (4 << usual.unwrap_or(0)) as f32 / 3600.0;
        bands.iter().map(|(power_w, energy_wh)| energy_wh.min(power_w * longest_h)).sum::<f32>() / all_wh
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::settings::Droop;

    #[test]
    fn a_device_is_believed_up_to_twice_the_higher_of_its_feeders_limit_and_the_default() {
        let mut settings = Settings::new(1, Droop::default());
        settings.feeder_limits_w.extend([(1, 10_000), (2, 900_000), (3, u64::MAX)]);
        assert_eq!([0, 1, 2, 3].map(|it| most_w(&settings, it, 20)), [160_000, 160_000, 1_800_000, u32::MAX]);
        assert_eq!(most_w(&settings, 0, 1), 100_000);
    }

    #[test]
    fn unlike_stores_count_in_full_and_a_few_vast_ones_do_not() {
        let mut stores = Stores::default();
        (1..=20).for_each(|it| stores.add(3000, 500 * it, 1));
        assert_eq!(stores.usable(0.5), 1.0);
        stores.add(3000, 9_000_000, 1);
        assert!(stores.usable(0.5) * 9_105_000.0 < 135_000.0);
        stores.add(3000, 9_000_000, -1);
        assert_eq!(stores.usable(0.5), 1.0);
    }

    #[test]
    fn a_few_full_stores_count_if_they_can_give_what_is_needed() {
        let mut stores = Stores::default();
        (0..40).for_each(|it| stores.add(3000, if it < 8 { 10_000 } else { 100 }, 1));
        assert!(stores.usable(0.1) == 1.0 && stores.usable(0.3) < 0.1);
    }

    #[test]
    fn a_larger_device_is_believed_only_if_it_can_be_curtailed() {
        assert!(allows(100_000, -300_000, [0, 300_000]) && allows(100_000, 300_000, [250_000, 5000]));
        assert!(allows(100_000, -100_000, [100_000, 0]) && allows(100_000, 0, [100_000; 2]));
        assert!(!allows(100_000, -400_000, [0; 2]) && !allows(100_000, 2000, [2_000_000, 0]));
        assert!(!allows(100_000, -5_000_000, [0, 5_000_000]));
    }
}
