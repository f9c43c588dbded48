//! A row in two words, as gateways collect them and the encoder sorts them.

use nordlicht_wire::{Interval, SeatId, State, Values, Window};

use super::plane::SEATS;
use crate::Row;

/// From the lowest bit, a position has the seat, the interval, whether it is carried, and the window.
const INTERVAL_SHIFT: u32 = SEATS.ilog2();
const CARRIED_SHIFT: u32 = INTERVAL_SHIFT + 2;
const WINDOW_SHIFT: u32 = CARRIED_SHIFT + 1;

/// A [`Row`] whose seat has 24 bits, and whose window lies before the year 2800.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C, align(16))]
pub struct Cell {
    position: u64,
    /// From the lowest bit: the frequency, the state, the power and the offset.
    content: u64,
}

impl Cell {
    #[inline(always)]
    pub const fn window(self) -> Window {
        Window(self.position >> WINDOW_SHIFT)
    }

    #[inline(always)]
    pub const fn seat(self) -> SeatId {
        self.position as u32 % SEATS
    }

    #[inline(always)]
    pub const fn interval(self) -> Interval {
        Interval::from_bits((self.position >> INTERVAL_SHIFT) as u8)
    }

    #[inline(always)]
    pub const fn offset_ms(self) -> u8 {
        (self.content >> 56) as u8
    }

    #[inline(always)]
    pub const fn slot(self) -> u8 {
        // Nearly all readings are at 200 ms, and the branch is cheaper than the division.
        if matches!(self.interval(), Interval::Ms200) { 0 } else { self.interval().slot(self.offset_ms()) }
    }

    #[inline(always)]
    pub const fn values(self) -> Values {
        Values {
            frequency_mhz: self.content as u16,
            state: State((self.content >> 16) as u8),
            power_w: (self.content >> 24) as i32,
            is_carried: self.position >> CARRIED_SHIFT & 1 != 0,
        }
    }

    #[inline(always)]
    pub const fn row(self) -> Row {
        Row {
            window: self.window(),
            seat: self.seat(),
            offset_ms: self.offset_ms(),
            interval: self.interval(),
            values: self.values(),
        }
    }
}

impl From<Row> for Cell {
    #[inline(always)]
    fn from(Row { window, seat, offset_ms, interval, values }: Row) -> Self {
        assert!(seat < SEATS, "a seat beyond 24 bits");
        Self {
            position: window.0 << WINDOW_SHIFT
                | u64::from(values.is_carried) << CARRIED_SHIFT
                | (interval as u64) << INTERVAL_SHIFT
                | u64::from(seat),
            content: u64::from(values.frequency_mhz)
                | u64::from(values.state.0) << 16
                | u64::from(values.power_w.cast_unsigned()) << 24
                | u64::from(offset_ms) << 56,
        }
    }
}
