//! Devices take turns, so that no event makes a large fleet greet at once. Neighbours that sample together share a
//! turn, so that their hellos bundle.

use nordlicht_wire::{Seat, Turns, WINDOW_MS, Window, phase_ms};

/// A healthy device greets its relays once in this many windows. Its bounds loosen by 2 ms a second.
pub(crate) const REFRESH_WINDOWS: u64 = 150;
/// Votes are counted by their dates, so each millisecond that a sentinel's clock drifts costs the loop one.
const SENTINEL_REFRESH_WINDOWS: u64 = 30;

fn turn(seat: Seat) -> u64 {
    u64::from(seat.feeder) * 61 + u64::from(seat.index / 2000) * 7
}

/// The next routine round after `window`.
pub(crate) fn next_refresh(seat: Seat, window: Window, is_sentinel: bool) -> Window {
    let period = if is_sentinel { SENTINEL_REFRESH_WINDOWS } else { REFRESH_WINDOWS };
    window.plus(period - (window.0 + turn(seat)) % period)
}

/// How long a greeting waits that others may have cause for too. Each turn has some of every concentrator's devices,
/// so those that are on soon subscribe it.
pub(crate) fn wait_ms(seat: Seat, turns: Turns) -> u64 {
    (turn(seat) + u64::from(phase_ms(seat)) * turns.count() / WINDOW_MS) % turns.count() * WINDOW_MS
}

/// One hello subscribes a whole concentrator, so some of its devices keep asking on behalf of the others. In a small
/// fleet all do.
pub(crate) fn is_scout(seat: Seat, turns: Turns) -> bool {
    seat.index < 4 || u64::from(seat.index).is_multiple_of(4 * turns.count() - 3)
}
