//! Neighbours greet together, so that their hellos bundle, and neighbourhoods take turns, so that no event makes a
//! whole fleet greet at once.

use nordlicht_wire::{Hello, Seat, WINDOW_MS, Window};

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

/// How long a greeting waits that others may have cause for too.
pub(crate) fn wait_ms(seat: Seat) -> u64 {
    turn(seat) % Hello::spread_windows(seat.feeder) * WINDOW_MS
}

/// One hello subscribes a whole concentrator, so a few of its devices keep asking on behalf of the others.
pub(crate) fn is_scout(seat: Seat) -> bool {
    seat.index < 4 || seat.index.is_multiple_of(128)
}
