//! Whatever it was told, a device with an honest meter must not keep pushing against its feeder's frequency.

use nordlicht_record::{MILLISECOND, Micros, Record};

use crate::findings::{Findings, Kind, clock};

/// Beside the time that the device's meter takes to show a change.
const ALLOWED: Micros = 300 * MILLISECOND;

/// Returns the longest stretch. The simulator may have stood still for up to `stall`.
pub fn check(record: &Record, stall: Micros, findings: &mut Findings) -> Micros {
    let rows = || record.parts.iter().flat_map(|part| &part.wrong_ways);
    for row in rows() {
        let allowed = ALLOWED + Micros::from(row.settling_ms) * MILLISECOND;
        if row.lasted_us > allowed + stall {
            findings.add(Kind::WrongWay, row.times, row.from_us, || {
                let (lasted, allowed) = (clock(row.lasted_us), clock(allowed));
                format!(
                    "seat {} of feeder {} acted against its own frequency for {lasted}, where {allowed} is allowed",
                    row.seat, row.feeder
                )
            });
        }
    }
    rows().map(|row| row.lasted_us).max().unwrap_or(0)
}
