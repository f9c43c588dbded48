//! The interval at which each seat has reported in one window.
//!
//! Slots of different intervals overlap, so a seat that used two would count for more than one device.

use nordlicht_wire::{Interval, SeatId};

const SEATS_IN_A_BYTE: usize = 4;

/// Two bits for each seat: its interval, if that is under 200 ms.
#[derive(Clone, Debug, Default)]
pub struct Intervals(Vec<u8>);

impl Intervals {
    #[inline]
    pub fn of(&self, seat: SeatId) -> Option<Interval> {
        let (place, shift) = place(seat);
        Some(Interval::from_bits(self.0.get(place)? >> shift)).filter(|it| *it != Interval::Ms200)
    }

    /// The first interval that is noted stands. The seat is one of so many `seats`.
    #[inline]
    pub fn note(&mut self, seat: SeatId, interval: Interval, seats: usize) {
        let (place, shift) = place(seat);
        if self.0.len() <= place {
            self.0.resize(seats.div_ceil(SEATS_IN_A_BYTE), 0);
        }
        if self.of(seat).is_none() {
            self.0[place] |= (interval as u8) << shift;
        }
    }
}

#[inline]
fn place(seat: SeatId) -> (usize, usize) {
    (seat as usize / SEATS_IN_A_BYTE, seat as usize % SEATS_IN_A_BYTE * 2)
}
