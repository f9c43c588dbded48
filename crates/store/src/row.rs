//! One stored reading, and the spans of time by which readings are grouped.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::ops::Range;

use nordlicht_wire::{Interval, SeatId, Values, Window};
use serde::{Deserialize, Serialize};

/// A reading of a known feeder. Two are the same reading only if they are equal, so a slot can have several.
/// They are ordered by [`Row::position`] first.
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

    /// A device has one reading for each.
    #[inline]
    pub const fn position(&self) -> (Window, u8, SeatId) {
        (self.window, self.slot(), self.seat)
    }

    /// The sample time: milliseconds of cluster time since 1970.
    #[inline]
    pub const fn time_ms(&self) -> u64 {
        self.window.start_ms().saturating_add(self.offset_ms as u64)
    }

    /// All that it says beyond its window and seat.
    #[inline]
    fn content(&self) -> (u8, Interval, i32, u16, u8, bool) {
        let Values { power_w, frequency_mhz, state, is_carried } = self.values;
        (self.offset_ms, self.interval, power_w, frequency_mhz, state.0, is_carried)
    }
}

impl Ord for Row {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.position().cmp(&other.position()).then_with(|| self.content().cmp(&other.content()))
    }
}

impl PartialOrd for Row {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Hash for Row {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.window, self.seat, self.offset_ms, self.values.power_w).hash(state);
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
