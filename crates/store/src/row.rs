//! One stored reading, and the spans of time by which readings are grouped.

use std::ops::Range;

use nordlicht_wire::{Interval, SeatId, Values, Window};
use serde::{Deserialize, Serialize};

/// A reading of a known feeder. Its identity is (window, slot, seat).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Row {
    pub window: Window,
    pub seat: SeatId,
    /// The sample time within the window, below 200.
    pub offset_ms: u8,
    pub interval: Interval,
    pub values: Values,
}

impl Row {
    #[inline]
    pub const fn slot(&self) -> u8 {
        self.interval.slot(self.offset_ms)
    }

    /// A block's rows are in this order.
    #[inline]
    pub const fn identity(&self) -> (Window, u8, SeatId) {
        (self.window, self.slot(), self.seat)
    }

    /// The sample time: milliseconds of cluster time since 1970.
    #[inline]
    pub const fn time_ms(&self) -> u64 {
        self.window.start_ms().saturating_add(self.offset_ms as u64)
    }
}

/// Ten seconds of windows. A block lies within one, and copies are compared span by span.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Span(pub u64);

impl Span {
    pub const WINDOWS: u64 = 50;

    #[inline]
    pub const fn of(window: Window) -> Self {
        Self(window.0 / Self::WINDOWS)
    }

    #[inline]
    pub const fn windows(self) -> Range<Window> {
        let start = Window(self.0.saturating_mul(Self::WINDOWS));
        start..start.plus(Self::WINDOWS)
    }

    pub const fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

/// The fingerprint of one reading. That of a set is the wrapping sum, so it adds over disjoint sets.
#[inline]
pub const fn fingerprint(window: Window, slot: u8, seat: SeatId) -> u64 {
    // SplitMix64's finaliser. Its input is distinct for all readings within 870 years of each other.
    let mut mix = ((window.0 << 3 | slot as u64) << 24 | seat as u64).wrapping_add(0x9E37_79B9_7F4A_7C15);
    mix = (mix ^ mix >> 30).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    mix = (mix ^ mix >> 27).wrapping_mul(0x94D0_49BB_1331_11EB);
    mix ^ mix >> 31
}
