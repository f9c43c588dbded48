//! The interval at which each seat has reported in one window.
//!
//! Slots of different intervals overlap, so a seat that used two would count for more than one device.

use nordlicht_wire::{Interval, SeatId};

const SEATS_IN_A_BYTE: usize = 4;

/// Two bits for each seat: its interval, if that is under 200 ms. Most windows have no such seat, and take no room.
#[derive(Clone, Debug, Default)]
pub struct Codes(Box<[u8]>);

impl Codes {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn make_room(&mut self, seats: usize) {
        if self.0.len() < seats.div_ceil(SEATS_IN_A_BYTE) {
            let mut grown = vec![0; seats.next_multiple_of(64) / SEATS_IN_A_BYTE];
            grown[..self.0.len()].copy_from_slice(&self.0);
            self.0 = grown.into();
        }
    }

    /// `first_slot` has the window's bits of slot 0, and may be empty for a reading of that slot.
    #[inline]
    pub fn with<'a>(&'a mut self, first_slot: &'a [u64]) -> Intervals<'a> {
        Intervals { codes: &mut self.0, first_slot }
    }
}

#[derive(Default)]
pub struct Intervals<'a> {
    codes: &'a mut [u8],
    first_slot: &'a [u64],
}

impl Intervals<'_> {
    /// Whether a reading for a free slot has the interval of its seat's others.
    #[inline]
    pub fn allow(&self, seat: SeatId, interval: Interval) -> bool {
        let (place, shift) = place(seat);
        match self.codes.get(place).map_or(0, |byte| byte >> shift & 3) {
            0 => self.first_slot.get(seat as usize / 64).is_none_or(|word| word >> (seat % 64) & 1 == 0),
            code => code == interval as u8,
        }
    }

    /// The first interval that is noted stands. False if there is no room for it.
    #[inline]
    pub fn note(&mut self, seat: SeatId, interval: Interval) -> bool {
        let (place, shift) = place(seat);
        match self.codes.get_mut(place) {
            Some(byte) if *byte >> shift & 3 == 0 => *byte |= (interval as u8) << shift,
            Some(_) => {}
            None => return interval == Interval::Ms200,
        }
        true
    }
}

#[inline]
fn place(seat: SeatId) -> (usize, usize) {
    (seat as usize / SEATS_IN_A_BYTE, seat as usize % SEATS_IN_A_BYTE * 2)
}
