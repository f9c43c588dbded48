//! What the meters let a controller know.

use std::collections::BTreeMap;

use nordlicht_record::devices::Meters;
use nordlicht_record::{MILLISECOND, Micros, Record};
use nordlicht_wire::{RegionId, WINDOW_MS};

use crate::spans::Spans;

const WINDOW: Micros = WINDOW_MS as Micros * MILLISECOND;

/// How long after a step the median meter shows half of it.
pub fn delay(record: &Record) -> Micros {
    record.parts.iter().map(|part| part.summary.meter_delay_us).min().unwrap_or(0).max(0)
}

/// Every 200 ms in which most of the region's meters that were heard were stuck, or on an island inside it.
pub fn misled(record: &Record, region: RegionId) -> Spans {
    let mut excess: BTreeMap<Micros, i64> = BTreeMap::new();
    for row in record.parts.iter().flat_map(|part| &part.meters).filter(|row| row.region == region) {
        // Each meter samples once in any 200 ms, so only such a sum counts each once.
        let from = (row.from_us + Meters::STEP / 2).div_euclid(Meters::STEP) * Meters::STEP;
        for start in (0..WINDOW).step_by(Meters::STEP as usize).map(|back| from - back) {
            *excess.entry(start).or_default() += 2 * row.misleading_eighths as i64 - row.eighths as i64;
        }
    }
    // A window that the record covers in part would count only some of the meters.
    let whole = 0..=record.run.duration_us() - WINDOW;
    let misled = excess.into_iter().filter(|(start, excess)| *excess > 0 && whole.contains(start));
    misled.map(|(start, _)| (start, start + WINDOW)).collect()
}
