//! How far one device's word is believed. A figure in the wrong unit outweighs a whole feeder.

use serde::{Deserialize, Serialize};

/// Stores are sorted by the logarithm of their seconds. The last band has all that last six days or more.
const BANDS: usize = 20;

/// Whether a baseline and its headroom, up and down, are within a feeder's
/// [rating](crate::safeguards::Safeguards::largest_device_w). The headroom that undoes the baseline may be that much larger.
#[inline(always)]
pub fn allows(rating_w: u32, baseline_w: i32, [up_w, down_w]: [u32; 2]) -> bool {
    let (size_w, [back_w, onward_w]) =
        (baseline_w.unsigned_abs(), if baseline_w < 0 { [down_w, up_w] } else { [up_w, down_w] });
    (size_w <= rating_w) & (size_w.abs_diff(back_w) <= rating_w) & (onward_w <= rating_w)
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
    fn no_device_is_believed_beyond_the_rating_even_if_it_could_be_curtailed() {
        assert!(allows(100_000, -100_000, [100_000, 0]) && allows(100_000, 0, [100_000; 2]));
        assert!(allows(100_000, 100_000, [200_000, 0]) && allows(300_000, -300_000, [0, 300_000]));
        assert!(!allows(100_000, -300_000, [0, 300_000]) && !allows(100_000, 300_000, [250_000, 5000]));
        assert!(!allows(100_000, -400_000, [0; 2]) && !allows(100_000, 2000, [2_000_000, 0]));
    }
}
