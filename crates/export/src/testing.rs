//! An aggregator's answers, for tests.

use std::ops::Range;

use nordlicht_api::reply::{Aggregate, Step};
use nordlicht_wire::Window;

/// Feeder 3's windows that overlap `range`, with one reading every 200 ms. `kept_from` is the first window that
/// retention has left at each step.
pub fn kept(step: Step, range: Range<Window>, kept_from: [u64; 3]) -> Vec<Aggregate> {
    let length = step.windows();
    let starts = (range.start.0 / length..range.end.0.div_ceil(length)).map(|row| Window(row * length));
    let aggregate = |start: Window| Aggregate {
        id: 3,
        window_start: start.start_ms(),
        window_end: start.plus(length).start_ms(),
        coverage: 1.0,
        partial: false,
        stale: false,
        is_final: false,
        revision: length,
        frequency_hz: Some(50.0),
        power_w: 0.0,
        devices: length,
        enrolled: length,
        watt_eighths: 0,
        frequency_sum_mhz: 50_000 * length,
        ..Aggregate::default()
    };
    starts.filter(|start| start.0 >= kept_from[step as usize]).map(aggregate).collect()
}
