//! Whatever it was told, a device with an honest meter must not keep pushing against its feeder's frequency.

use nordlicht_record::{Micros, Record};

pub fn longest(record: &Record) -> Micros {
    record.parts.iter().flat_map(|part| &part.wrong_ways).map(|row| row.lasted_us).max().unwrap_or(0)
}
