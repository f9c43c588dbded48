//! Each seat's previous reading in a block, from which its next one is stored as a difference.

use nordlicht_wire::{SeatId, State, Values};

/// Seats share a place when their low bits agree, so memory follows a block's size and not its seat numbers.
/// The encoder and the decoder evict alike.
#[derive(Default)]
pub struct History(Vec<Previous>);

#[derive(Clone, Copy)]
pub struct Previous {
    seat_and_state: u32,
    pub power_w: i32,
}

impl History {
    pub fn reset(&mut self, readings: usize) {
        self.0.clear();
        self.0.resize(readings.next_power_of_two(), Previous { seat_and_state: u32::MAX, power_w: 0 });
    }

    #[inline]
    pub fn places(&mut self) -> Places<'_> {
        Places(&mut self.0)
    }
}

/// A loop keeps this in registers.
pub struct Places<'a>(&'a mut [Previous]);

impl Places<'_> {
    #[inline]
    pub fn at(&mut self, seat: SeatId) -> &mut Previous {
        let mask = self.0.len() - 1;
        &mut self.0[seat as usize & mask]
    }
}

impl Previous {
    #[inline]
    pub fn new(seat: SeatId, values: Values) -> Self {
        Self { seat_and_state: seat << 8 | u32::from(values.state.0), power_w: values.power_w }
    }

    #[inline]
    pub fn is_of(self, seat: SeatId) -> bool {
        self.seat() == seat
    }

    #[inline]
    pub fn seat(self) -> SeatId {
        self.seat_and_state >> 8
    }

    #[inline]
    pub fn state(self) -> State {
        State(self.seat_and_state as u8)
    }
}
