//! Neighbours greet together, so that their hellos bundle, and neighbourhoods take turns, so that no event makes a
//! whole fleet greet at once.

use nordlicht_wire::{Hello, Seat, WINDOW_MS, Window};

/// A healthy device greets its relays once in this many windows. Its bounds loosen by 2 ms a second.
pub(crate) const REFRESH_WINDOWS: u64 = 150;

fn turn(seat: Seat) -> u64 {
    u64::from(seat.feeder) * 61 + u64::from(seat.index / 2000) * 7
}

/// The next routine round after `window`.
pub(crate) fn next_refresh(seat: Seat, window: Window) -> Window {
    window.plus(REFRESH_WINDOWS - (window.0 + turn(seat)) % REFRESH_WINDOWS)
}

/// How long a greeting waits that others may have cause for too.
pub(crate) fn wait_ms(seat: Seat) -> u64 {
    turn(seat) % Hello::spread_windows(seat.feeder) * WINDOW_MS
}

/// One hello subscribes a whole concentrator, so a few of its devices keep asking on behalf of the others.
pub(crate) fn is_scout(seat: Seat) -> bool {
    seat.index < 4 || seat.index.is_multiple_of(128)
}
