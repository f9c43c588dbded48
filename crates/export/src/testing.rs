//! An aggregator's answers, for tests.

use std::ops::Range;

use nordlicht_api::reply::{Aggregate, Gap, GapCause, Step, WindowPage};
use nordlicht_wire::Window;

/// Feeder 3's windows that overlap `range`, with one reading every 200 ms. `kept_from` is the first window that
/// retention has left at each step.
pub fn kept(step: Step, range: Range<Window>, kept_from: [u64; 3]) -> WindowPage {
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
    let kept_from = Window(kept_from[step as usize]);
    let (from, to) = (range.start.start_ms(), range.end.min(kept_from).start_ms());
    WindowPage {
        windows: starts.filter(|start| *start >= kept_from).map(aggregate).collect(),
        next: None,
        gaps: Vec::from_iter((from < to).then_some(Gap { region: 0, from, to, cause: GapCause::Deleted })),
    }
}
