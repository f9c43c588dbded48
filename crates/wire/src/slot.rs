//! What names a reading: a seat on a feeder, a window, and a slot in that window.

use crate::WINDOW_MS;

pub type DeviceId = u32;
pub type FeederId = u16;
pub type RegionId = u16;
/// A device's index on its feeder, below 2^24. A seat is never given to another device.
pub type SeatId = u32;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
pub struct Seat {
    pub feeder: FeederId,
    pub index: SeatId,
}

/// The number of a 200 ms window of cluster time, counted from 1970.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
pub struct Window(pub u64);

impl Window {
    pub const NEVER: Self = Self(u64::MAX);

    #[inline]
    pub const fn of_ms(time_ms: u64) -> Self {
        Self(time_ms / WINDOW_MS)
    }

    #[inline]
    pub const fn start_ms(self) -> u64 {
        self.0.saturating_mul(WINDOW_MS)
    }

    pub const fn end_ms(self) -> u64 {
        self.plus(1).start_ms()
    }

    #[inline]
    pub const fn plus(self, windows: u64) -> Self {
        Self(self.0.saturating_add(windows))
    }

    #[inline]
    pub const fn minus(self, windows: u64) -> Self {
        Self(self.0.saturating_sub(windows))
    }
}

/// How often a device reports. It changes only between windows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
#[repr(u8)]
pub enum Interval {
    #[default]
    Ms200 = 0,
    Ms100 = 1,
    Ms50 = 2,
    Ms25 = 3,
}

impl Interval {
    #[inline]
    pub const fn from_bits(bits: u8) -> Self {
        match bits & 3 {
            0 => Self::Ms200,
            1 => Self::Ms100,
            2 => Self::Ms50,
            _ => Self::Ms25,
        }
    }

    pub fn from_ms(ms: u64) -> Option<Self> {
        (0..4).map(Self::from_bits).find(|interval| u64::from(interval.ms()) == ms)
    }

    #[inline]
    pub const fn ms(self) -> u8 {
        200 >> self as u8
    }

    /// The share of a window that one reading covers, in eighths.
    #[inline]
    pub const fn eighths(self) -> u8 {
        8 >> self as u8
    }

    /// The slot, 0 to 7, of a reading taken `offset_ms` into its window. A device takes one reading a slot.
    #[inline]
    pub const fn slot(self, offset_ms: u8) -> u8 {
        (offset_ms / 25) >> (3 - self as u8)
    }

    /// Where in the window a device with this phase samples for `slot`.
    #[inline]
    pub const fn offset_ms(self, phase_ms: u8, slot: u8) -> u8 {
        phase_ms - self.slot(phase_ms) * self.ms() + slot * self.ms()
    }
}

/// The offset into each window, 0 to 199 ms, at which a seat samples. It scatters any run of seats evenly.
#[inline]
pub const fn phase_ms(seat: Seat) -> u8 {
    ((seat.phase() as u64 * WINDOW_MS) >> 32) as u8
}

impl Seat {
    /// [`phase_ms`] before it is rounded down, in 2³²ths of a window.
    #[inline]
    pub const fn phase(self) -> u32 {
        self.index.wrapping_add(self.feeder as u32 * 7919).wrapping_mul(0x9E37_79B9)
    }
}
