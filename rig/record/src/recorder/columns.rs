//! The last samples of a run, in columns, so that vector instructions can sum them up.

use archmage::autoversion;
use nordlicht_wire::{Class, FULL_ACTIVATION, Interval, State, Values};

use super::windows::Sampled;
use super::{Taken, Watch};
use crate::{Entry, MILLISECOND, Micros, Tally};

/// So many are summed up at once. No sum of 32 bits overflows with them.
pub const ROOM: usize = 128;

/// What a sample's `flags` say, beside its offset in the window (8 bits), interval (2) and order (the high 16).
const ARRIVES: u32 = 1 << 10;
const IS_HONEST: u32 = 1 << 11;
const IS_APART: u32 = 1 << 12;
const IS_OWED: u32 = 1 << 13;

/// What a run keeps of its samples.
#[derive(Default)]
pub struct Sums {
    pub sampled: Sampled,
    /// When the first and the last were scheduled that will cross their links, if any will.
    pub heard: Option<(Micros, Micros)>,
    /// Of the valid ones among those: all, and the misleading ones.
    pub eighths: [u32; 2],
}

#[repr(align(64))]
pub struct Columns {
    seat: [u32; ROOM],
    power_w: [i32; ROOM],
    /// The frequency, and above it the state.
    shown: [u32; ROOM],
    true_power_w: [i32; ROOM],
    /// When it was scheduled, from the start of its run's times.
    after_us: [i32; ROOM],
    flags: [u32; ROOM],
    pub count: usize,
}

impl Default for Columns {
    fn default() -> Self {
        let (unsigned, signed) = ([0; ROOM], [0; ROOM]);
        Self {
            seat: unsigned,
            power_w: signed,
            shown: unsigned,
            true_power_w: signed,
            after_us: signed,
            flags: unsigned,
            count: 0,
        }
    }
}

impl Columns {
    /// Fills a place. The caller counts it.
    #[inline(always)]
    pub fn set(&mut self, place: usize, watch: &Watch, taken: &Taken, (offset_ms, after_us): (u64, Micros)) {
        let (place, Taken { reading, sample, .. }) = (place % ROOM, taken);
        self.seat[place] = reading.head.seat.index;
        self.power_w[place] = reading.values.power_w;
        self.shown[place] = u32::from(reading.values.frequency_mhz) | u32::from(reading.values.state.0) << 16;
        self.true_power_w[place] = sample.true_power_w;
        self.after_us[place] = after_us as i32;
        self.flags[place] = offset_ms as u32
            | (reading.head.interval as u32) << 8
            | u32::from(sample.arrives_us.is_some()) * ARRIVES
            | u32::from(sample.honest) * IS_HONEST
            | u32::from(watch.apart) * IS_APART
            | u32::from(watch.owed()) * IS_OWED
            | u32::from(watch.obedience.order.cast_unsigned()) << 16;
    }

    /// Empties the columns into the sums of a run whose times start at `start`.
    pub fn drain(&mut self, start: Micros, sums: &mut Sums) {
        sum_up(self, start, sums);
        self.count = 0;
    }
}

/// Its loop has no branch, or the compiler would take one sample at a time.
#[autoversion(v3)]
fn sum_up(columns: &Columns, start: Micros, sums: &mut Sums) {
    let (mut tally, mut load_watt_eighths, mut starts_us) = (Tally::default(), 0i64, 0i32);
    let (mut batteries, mut full_up, mut full_down, mut eighths, mut misleading) =
        (0u32, 0u32, 0u32, 0u32, 0u32);
    let (mut first_us, mut last_us) = (i32::MAX, i32::MIN);
    for place in 0..columns.count.min(ROOM) {
        let (flags, shown, after_us) = (columns.flags[place], columns.shown[place], columns.after_us[place]);
        let (offset_ms, interval, order) =
            (flags as u8, Interval::from_bits((flags >> 8) as u8), (flags >> 16) as i16);
        let values = Values::new(columns.power_w[place], shown as u16, State((shown >> 16) as u8));
        tally +=
            Tally::of(&Entry { seat: columns.seat[place], slot: interval.slot(offset_ms), interval, values });
        starts_us += after_us - i32::from(offset_ms) * MILLISECOND as i32;
        load_watt_eighths += i64::from(columns.true_power_w[place]) * i64::from(interval.eighths());

        let battery = (flags & IS_OWED != 0) & (values.state.class() == Class::Battery);
        let follows = battery & values.state.holds_command();
        batteries += u32::from(battery);
        full_up += u32::from(follows & (order == FULL_ACTIVATION));
        full_down += u32::from(follows & (order == -FULL_ACTIVATION));

        let arrives = flags & ARRIVES != 0;
        first_us = first_us.min(if arrives { after_us } else { i32::MAX });
        last_us = last_us.max(if arrives { after_us } else { i32::MIN });
        let counted = u32::from(arrives & values.is_valid()) * u32::from(interval.eighths());
        eighths += counted;
        misleading += counted * u32::from(flags & (IS_HONEST | IS_APART) != IS_HONEST);
    }
    let sampled = &mut sums.sampled;
    sampled.tally += tally;
    sampled.start_sum += Micros::from(starts_us) + tally.readings * start;
    sampled.load_watt_eighths += load_watt_eighths;
    sampled.batteries += batteries;
    sampled.batteries_full_up += full_up;
    sampled.batteries_full_down += full_down;
    sums.eighths = [sums.eighths[0] + eighths, sums.eighths[1] + misleading];
    if first_us <= last_us {
        let (first, last) = (start + Micros::from(first_us), start + Micros::from(last_us));
        sums.heard = Some(sums.heard.map_or((first, last), |known| (known.0.min(first), known.1.max(last))));
    }
}
