//! How far one device's word is believed. The roster has no ratings, and a figure in the wrong unit outweighs a whole feeder.

use nordlicht_wire::FeederId;

use crate::Settings;

/// No home has more, so this much is believed on any feeder.
const ANY_HOME_W: u64 = 100_000;
/// Stores are sorted by the logarithm of their seconds. The last band has all that last six days or more.
const BANDS: usize = 20;

/// The most that a device of this feeder is believed to draw, feed in or offer.
///
/// That takes a feeder from one limit to the other. A limit may be set far below what the line carries, so the default counts too.
pub fn most_w(settings: &Settings, feeder: FeederId, enrolled: u32) -> u32 {
    let default_w = u64::from(settings.limit_w_per_device) * u64::from(enrolled);
    let across_w = settings.feeder_limit_w(feeder, enrolled).max(default_w).saturating_mul(2);
    across_w.clamp(ANY_HOME_W, u32::MAX.into()) as u32
}

/// Stores of energy, by how long each lasts at its own power.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stores([Band; BANDS]);

#[derive(Clone, Copy, Debug, Default)]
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

    /// What they hold as a fleet. A few can't stand in for the rest, however much they have left. So none counts for longer
    /// than two to four times what over a quarter of the power lasts.
    pub fn usable_wh(&self) -> i64 {
        let (all_w, mut lasting_w) = (self.0.iter().map(|it| it.power_w).sum::<i64>(), 0);
        let usual = self.0.iter().rposition(|band| {
            lasting_w += band.power_w;
            4 * lasting_w > all_w
        });
        let longest_s = 4 << usual.unwrap_or(0);
        self.0.iter().map(|it| it.energy_wh.min(it.power_w.saturating_mul(longest_s) / 3600)).sum()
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
        assert_eq!(stores.usable_wh(), 105_000);
        stores.add(3000, 9_000_000, 1);
        assert!(stores.usable_wh() < 135_000);
        stores.add(3000, 9_000_000, -1);
        assert_eq!(stores.usable_wh(), 105_000);
    }
}
