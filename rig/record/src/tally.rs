//! Sums over a set of readings that don't depend on their order, and the choice of traced devices.

use std::ops::{AddAssign, SubAssign};

use nordlicht_wire::{Interval, Reading, Seat, SeatId, Values};

/// One reading of a known feeder and window.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub seat: SeatId,
    pub slot: u8,
    pub interval: Interval,
    pub values: Values,
}

impl Entry {
    #[inline(always)]
    pub fn of(reading: &Reading) -> Self {
        let head = &reading.head;
        Self { seat: head.seat.index, slot: head.slot(), interval: head.interval, values: reading.values }
    }

    #[inline(always)]
    pub fn hash(&self) -> u64 {
        let packed = u64::from(self.seat)
            | u64::from(self.slot) << 24
            | u64::from(self.interval.eighths()) << 28
            | u64::from(self.values.state.0) << 32
            | u64::from(self.values.frequency_mhz) << 40;
        mix(mix(packed) ^ u64::from(self.values.power_w.cast_unsigned()))
    }
}

#[inline(always)]
pub(crate) const fn mix(value: u64) -> u64 {
    let product = value.wrapping_add(1).wrapping_mul(0x9E37_79B9_7F4A_7C15);
    product ^ product >> 32
}

/// Equal tallies mean equal sets, but for a chance collision of 64-bit checksums.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub readings: i64,
    pub watt_eighths: i64,
    pub frequency_sum_mhz: i64,
    pub checksum: u64,
}

impl Tally {
    /// That of a reading which lies so far into its window. For the usual interval, the compiler can leave out much.
    #[inline(always)]
    pub(crate) fn of_reading(&Reading { head, values }: &Reading, offset_ms: u8) -> Self {
        let (seat, interval) = (head.seat.index, head.interval);
        if interval == Interval::Ms200 {
            return Self::of(&Entry { seat, slot: 0, interval: Interval::Ms200, values });
        }
        Self::of(&Entry { seat, slot: interval.slot(offset_ms), interval, values })
    }

    #[inline(always)]
    pub fn of(entry: &Entry) -> Self {
        Self {
            readings: 1,
            watt_eighths: i64::from(entry.values.power_w) * i64::from(entry.interval.eighths()),
            frequency_sum_mhz: entry.values.frequency_mhz.into(),
            checksum: entry.hash(),
        }
    }
}

impl AddAssign for Tally {
    #[inline(always)]
    fn add_assign(&mut self, other: Self) {
        self.readings = self.readings.wrapping_add(other.readings);
        self.watt_eighths = self.watt_eighths.wrapping_add(other.watt_eighths);
        self.frequency_sum_mhz = self.frequency_sum_mhz.wrapping_add(other.frequency_sum_mhz);
        self.checksum = self.checksum.wrapping_add(other.checksum);
    }
}

impl SubAssign for Tally {
    fn sub_assign(&mut self, other: Self) {
        self.readings = self.readings.wrapping_sub(other.readings);
        self.watt_eighths = self.watt_eighths.wrapping_sub(other.watt_eighths);
        self.frequency_sum_mhz = self.frequency_sum_mhz.wrapping_sub(other.frequency_sum_mhz);
        self.checksum = self.checksum.wrapping_sub(other.checksum);
    }
}

/// Whether the record holds every reading and event of this seat.
pub fn is_traced(seed: u64, one_in: u32, seat: Seat) -> bool {
    mix(mix(seed ^ (u64::from(seat.feeder) << 24 | u64::from(seat.index)))).is_multiple_of(one_in.into())
}

/// The `one_in` that traces about 200,000 readings, or all of a smaller drill's.
pub fn trace_one_in(devices: u64, duration_s: f64) -> u32 {
    (devices as f64 * duration_s * 5.0 / 200_000.0).ceil().max(1.0) as u32
}

#[cfg(test)]
mod tests {
    use nordlicht_wire::State;

    use super::*;

    /// The figures come from the Python in `rig/record/README.md`.
    #[test]
    fn matches_the_documented_format() {
        let values = Values::new(-1500, 49_987, State(4));
        let tally = Tally::of(&Entry { seat: 7, slot: 1, interval: Interval::Ms100, values });
        assert_eq!((tally.watt_eighths, tally.checksum), (-6000, 13977073918796348778));
        let traced: Vec<_> = (0..40).filter(|&index| is_traced(5, 7, Seat { feeder: 3, index })).collect();
        assert_eq!(traced, [4, 8]);
    }
}
