//! The sums of a window.

use nordlicht_wire::{Interval, Values};
use serde::{Deserialize, Serialize};

use crate::frequency::Spread;

/// Absolute integer totals over a set of saved readings.
///
/// A window's set only grows, so of two totals for one window the one with more `readings` is the later
/// revision, whichever gateway it comes from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "SentTotals", into = "SentTotals")]
pub struct Totals {
    pub readings: u32,
    /// Distinct devices.
    pub devices: u32,
    /// Those of them with readings that can't all be one device's: two for one slot, or of two intervals.
    /// All of their readings are in the other totals.
    pub conflicts: u32,
    /// The eighths of a window that the readings cover: 8 for a device that has sent all of its own.
    pub eighths: u32,
    /// The sum of power times the eighths of a window that each reading covers. Divide by 8 for watts.
    pub watt_eighths: i64,
    pub frequency_sum_mhz: u64,
    /// The readings that have no frequency, and so add nothing to that sum.
    pub without_frequency: u32,
    /// Windows that release 0.2 has counted have none: see [`Self::has_breakdown`].
    pub breakdown: Breakdown,
}

/// [`Totals`] as nodes send and store them.
#[derive(Serialize, Deserialize)]
struct SentTotals {
    readings: u32,
    devices: u32,
    conflicts: u32,
    /// See [`Totals::wide_eighths`].
    wide_eighths: u64,
    watt_eighths: i64,
    frequency_sum_mhz: u64,
    breakdown: Breakdown,
}

impl From<Totals> for SentTotals {
    #[inline]
    fn from(totals: Totals) -> Self {
        let Totals { readings, devices, conflicts, watt_eighths, frequency_sum_mhz, breakdown, .. } = totals;
        let wide_eighths = totals.wide_eighths();
        Self { readings, devices, conflicts, wide_eighths, watt_eighths, frequency_sum_mhz, breakdown }
    }
}

impl From<SentTotals> for Totals {
    #[inline]
    fn from(sent: SentTotals) -> Self {
        let SentTotals { readings, devices, conflicts, watt_eighths, frequency_sum_mhz, breakdown, .. } =
            sent;
        let [eighths, without_frequency] = Self::split_eighths(sent.wide_eighths);
        Self {
            readings,
            devices,
            conflicts,
            eighths,
            watt_eighths,
            frequency_sum_mhz,
            without_frequency,
            breakdown,
        }
    }
}

/// Readings by class, by mode and by frequency. The first class and the first mode are what the totals leave.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Breakdown {
    /// Of heat pumps, chargers and solar inverters.
    pub watt_eighths: [i64; 3],
    /// The eighths of a window covered by readings that say following, fault and overruling.
    pub mode_eighths: [u32; 3],
    /// Its counts add up to the readings, and in a whole window are in proportion to the devices. If any reading is
    /// carried, they are of the devices with a new one instead, since nothing else says how many those are.
    pub spread: Spread,
}

impl Totals {
    /// `eighths`, with `without_frequency` in the high half. Every format has a varint there, so totals in which all
    /// readings have a frequency keep the bytes that older releases read and wrote.
    #[inline]
    pub fn wide_eighths(&self) -> u64 {
        u64::from(self.without_frequency) << 32 | u64::from(self.eighths)
    }

    /// The reverse of [`Self::wide_eighths`].
    #[inline]
    pub fn split_eighths(wide: u64) -> [u32; 2] {
        [wide as u32, (wide >> 32) as u32]
    }

    /// The readings that are in `frequency_sum_mhz`.
    #[inline]
    pub fn with_frequency(&self) -> u32 {
        self.readings.saturating_sub(self.without_frequency)
    }

    /// How much of its devices' time is in `watt_eighths`. A device that reports faster counts in `devices` with any
    /// one of its readings.
    pub fn covered_eighths(&self) -> u64 {
        u64::from(self.eighths).min(8 * u64::from(self.devices))
    }

    /// Whether the breakdown covers every reading.
    pub fn has_breakdown(&self) -> bool {
        self.breakdown.spread.omits_carried || self.breakdown.spread.readings() == u64::from(self.readings)
    }

    /// In the order of [`nordlicht_wire::Class::ALL`].
    pub fn class_watt_eighths(&self) -> [i64; 4] {
        let [heat_pump, charger, solar] = self.breakdown.watt_eighths;
        [self.watt_eighths - heat_pump - charger - solar, heat_pump, charger, solar]
    }

    /// The totals of disjoint sets. Their medians count alike, where in a chain of `+=` the first would prevail.
    pub fn sum(parts: impl Iterator<Item = Self> + Clone) -> Self {
        let mut sum = Self::default();
        parts.clone().for_each(|part| sum.add_sums(&part));
        let readings = parts.clone().map(|part| part.breakdown.spread.readings()).sum();
        let meters = Spread::merged(parts.map(|part| part.meters()));
        sum.breakdown.spread = if meters.omits_carried { meters } else { meters.scaled_to(readings) };
        sum
    }

    /// That of disjoint sets together.
    pub fn median_mhz<'a>(parts: impl Iterator<Item = &'a Self>) -> Option<u16> {
        Spread::merged(parts.map(Self::meters)).median_mhz()
    }

    /// The fewest that can be in it. Only a device's first reading is, and each eighth that is lacking may be one.
    pub fn devices_in_median(&self) -> u64 {
        let devices = u64::from(self.devices);
        match self.breakdown.spread.omits_carried {
            true => self.meters().readings(),
            false => devices.saturating_sub(8 * devices - self.covered_eighths()),
        }
    }

    /// Its spread with each device counted once, however often it has reported. An old one counts every reading.
    fn meters(&self) -> Spread {
        let spread = self.breakdown.spread;
        if spread.is_old { spread } else { spread.scaled_to(spread.readings().min(self.devices.into())) }
    }

    fn add_sums(&mut self, other: &Self) {
        self.readings = self.readings.wrapping_add(other.readings);
        self.devices = self.devices.wrapping_add(other.devices);
        self.conflicts = self.conflicts.wrapping_add(other.conflicts);
        self.eighths = self.eighths.wrapping_add(other.eighths);
        self.watt_eighths = self.watt_eighths.wrapping_add(other.watt_eighths);
        self.frequency_sum_mhz = self.frequency_sum_mhz.wrapping_add(other.frequency_sum_mhz);
        self.without_frequency = self.without_frequency.wrapping_add(other.without_frequency);
        let (mine, theirs) = (&mut self.breakdown, &other.breakdown);
        for index in 0..3 {
            mine.watt_eighths[index] = mine.watt_eighths[index].wrapping_add(theirs.watt_eighths[index]);
            mine.mode_eighths[index] = mine.mode_eighths[index].saturating_add(theirs.mode_eighths[index]);
        }
    }
}

impl std::ops::AddAssign for Totals {
    fn add_assign(&mut self, other: Self) {
        self.add_sums(&other);
        let (mine, theirs) = (self.breakdown.spread, other.breakdown.spread);
        self.breakdown.spread = if mine.readings() == 0 { theirs } else { Spread::merged([mine, theirs]) };
        self.breakdown.spread.omits_carried |= mine.omits_carried;
    }
}

/// Adds up the planes of one feeder's window. Every interval has a first slot, so only that one decides the spread.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Planes {
    sums: Totals,
    first_slot: Spread,
}

impl Planes {
    pub fn add(&mut self, slot: u8, plane: Totals) {
        let is_first_slot_alone = self.first_slot == self.sums.breakdown.spread;
        self.sums += plane;
        match slot {
            0 if is_first_slot_alone => self.first_slot = self.sums.breakdown.spread,
            0 => self.first_slot = Spread::merged([self.first_slot, plane.breakdown.spread]),
            _ => {}
        }
    }

    /// They count each reading as a device.
    pub fn sums(&self) -> &Totals {
        &self.sums
    }

    pub fn totals(&self, devices: u32) -> Totals {
        let (mut totals, all) = (Totals { devices, ..self.sums }, self.sums.breakdown.spread);
        totals.breakdown.spread = match (self.first_slot.readings(), all.omits_carried) {
            (0, false) => all,
            (_, false) => self.first_slot.scaled_to(all.readings()),
            // The fewest devices that can have filled the seven other slots.
            (0, true) => all.scaled_to(all.readings().div_ceil(7)),
            (_, true) => Spread { omits_carried: true, ..self.first_slot },
        };
        totals
    }
}

/// Adds up readings one by one.
#[derive(Default)]
pub struct Counter {
    class_watt_eighths: [i64; 4],
    mode_eighths: [u32; 4],
}

impl Counter {
    /// It indexes nothing by the reading, so a loop over it is vectorised.
    #[inline(always)]
    pub fn count(&mut self, interval: Interval, Values { power_w, state, .. }: &Values) {
        let watt_eighths = i64::from(*power_w) << (3 - interval as u8);
        for (class, sum) in (0..).zip(&mut self.class_watt_eighths) {
            *sum += if state.class() as u8 == class { watt_eighths } else { 0 };
        }
        for (mode, sum) in (0..).zip(&mut self.mode_eighths) {
            *sum += if state.mode() as u8 == mode { u32::from(interval.eighths()) } else { 0 };
        }
    }

    /// `mhz` has the frequency of each reading counted. Each is taken to be from a device of its own.
    pub fn totals(&self, mhz: &[u16]) -> Totals {
        let ([_, watt_eighths @ ..], [_, mode_eighths @ ..]) = (self.class_watt_eighths, self.mode_eighths);
        let spread = Spread::of(mhz);
        let lacking = mhz.len() as u64 - spread.readings();
        Totals {
            readings: mhz.len() as u32,
            devices: mhz.len() as u32,
            conflicts: 0,
            eighths: self.mode_eighths.iter().sum(),
            watt_eighths: self.class_watt_eighths.iter().sum(),
            frequency_sum_mhz: mhz.iter().copied().map(u64::from).sum::<u64>()
                - lacking * u64::from(Values::NO_FREQUENCY),
            without_frequency: lacking as u32,
            breakdown: Breakdown { watt_eighths, mode_eighths, spread },
        }
    }

    /// The totals of one reading.
    pub fn one(interval: Interval, values: &Values) -> Totals {
        let mut counter = Self::default();
        counter.count(interval, values);
        let mut totals = counter.totals(&[values.frequency_mhz]);
        if values.is_carried {
            totals.breakdown.spread = Spread::of_new(&[], 1);
        }
        totals
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A feeder's window, with meters that are stuck at 45 Hz and report every 25 ms.
    fn feeder(sound: usize, stuck: usize) -> Totals {
        let mut planes = Planes::default();
        for slot in (0..8).rev() {
            let mhz = [vec![50_000; if slot == 0 { sound } else { 0 }], vec![45_000; stuck]].concat();
            planes.add(slot, Counter::default().totals(&mhz));
        }
        planes.totals((sound + stuck) as u32)
    }

    #[test]
    fn a_meter_that_reports_faster_has_no_more_weight_in_a_feeder_a_region_or_a_longer_window() {
        let median = |parts: &[Totals]| {
            let sum = Totals::sum(parts.iter().copied());
            assert!(sum.has_breakdown() && parts.iter().all(Totals::has_breakdown));
            assert_eq!(Totals::median_mhz([sum].iter()), Totals::median_mhz(parts.iter()));
            sum.breakdown.spread.median_mhz().unwrap()
        };
        assert_eq!(median(&[feeder(21, 20)]), 50_000);
        assert_eq!(median(&[feeder(20, 21)]), 45_000);
        assert_eq!(median(&[feeder(4, 19), feeder(16, 0)]), 50_000);
        assert_eq!(median(&[feeder(4, 21), feeder(16, 0)]), 45_000);
    }

    #[test]
    fn a_meter_whose_first_reading_is_missing_is_not_counted_as_in_the_median() {
        let mut planes = Planes::default();
        let at = |interval, mhz| Counter::one(interval, &Values::new(0, mhz, nordlicht_wire::State(0)));
        (0..2).for_each(|_| planes.add(0, at(Interval::Ms200, 45_000)));
        (0..20 * 7).for_each(|reading| planes.add(1 + reading % 7, at(Interval::Ms25, 50_000)));
        let short = planes.totals(22);
        assert!(short.has_breakdown() && short.devices_in_median() == 2);
        // The feeder keeps the weight that it has in the final medians of release 0.6.0.
        let beside = |sound| Totals::median_mhz([short, feeder(sound, 0)].iter());
        assert_eq!([beside(21), beside(23)], [Some(45_000), Some(50_000)]);
    }

    #[test]
    fn readings_without_a_frequency_count_in_all_but_its_mean_and_median() {
        let none = Values::NO_FREQUENCY;
        let totals = Counter::default().totals(&[none, 49_990, none, 50_000, none, 50_010, none]);
        let twice = Totals::sum([totals; 2].into_iter());
        assert_eq!((twice.readings, twice.with_frequency(), twice.frequency_sum_mhz), (14, 6, 300_000));
        assert_eq!((Totals::median_mhz([twice].iter()), twice.devices_in_median()), (Some(50_000), 6));
        assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&twice).unwrap()), Ok(twice));
        assert_eq!(Totals::median_mhz([Counter::default().totals(&[none])].iter()), None);
    }

    #[test]
    fn nor_does_it_take_the_weight_of_the_devices_whose_readings_are_carried() {
        // Seven fast ones, which may leave their first slot out, and 48 slow ones.
        for first_slot in [0, 1] {
            let mut planes = Planes::default();
            let carried = Values::new(0, 50_000, nordlicht_wire::State(0)).carried();
            (0..48).for_each(|_| planes.add(0, Counter::one(Interval::Ms200, &carried)));
            (first_slot..8).for_each(|slot| planes.add(slot, Counter::default().totals(&[45_000; 7])));
            let mixed = planes.totals(55);
            assert!(mixed.has_breakdown() && mixed.devices_in_median() == 7);
            assert_eq!(Totals::median_mhz([mixed, feeder(8, 0)].iter()), Some(50_000));

            let longer = Totals::sum([mixed, feeder(0, 7)].into_iter());
            assert!(longer.has_breakdown() && longer.devices_in_median() == 14);
        }
    }
}
