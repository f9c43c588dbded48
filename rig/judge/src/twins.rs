//! Finds the samples that a device took twice.
//!
//! After its clock is set back, a device may sample the same values in the same slot again. The two frames are equal,
//! so to a gateway the second is a retry: both are acked, and one reading is stored.

use nordlicht_record::devices::Listed;
use nordlicht_record::{Entry, Outcome, Record, Tally};
use nordlicht_wire::{FeederId, Interval, State, Values};
use rustc_hash::FxHashMap;

use crate::windows::WINDOW;

/// The feeder, window and tally of each acked sample that equals an acked sample of an earlier moment.
pub fn repeats(record: &Record) -> Vec<((FeederId, u64), Tally)> {
    let listed = record.parts.iter().flat_map(|part| &part.readings);
    let mut sampled_at = FxHashMap::default();
    let mut repeats = Vec::new();
    for reading in listed.filter(|reading| reading.outcome == Outcome::Acked) {
        let (cell, tally) = ((reading.feeder, reading.window), Tally::of(&entry(reading)));
        let other = sampled_at.insert((cell, reading.seat, reading.slot, tally.checksum), reading.sampled_us);
        // One sample that is settled twice is a fault of the device, and still counts twice.
        if other.is_some_and(|other| (reading.sampled_us - other).abs() >= WINDOW) {
            repeats.push((cell, tally));
        }
    }
    repeats
}

pub fn entry(reading: &Listed) -> Entry {
    Entry {
        seat: reading.seat,
        slot: reading.slot,
        interval: Interval::from_ms(reading.interval_ms.into()).unwrap_or_default(),
        values: Values {
            power_w: reading.power_w,
            frequency_mhz: reading.frequency_mhz,
            state: State(reading.state),
            is_carried: false,
        },
    }
}
