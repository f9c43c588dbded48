//! The seats that a commit must visit, so that it costs what its readings do, however many seats are silent.

use nordlicht_store::{Cell, seats_of};
use nordlicht_wire::SeatId;

/// A bit for each seat whose state may have a trace of a frame.
#[derive(Default)]
pub struct Stirred(Vec<u64>);

impl Stirred {
    pub fn make_room(&mut self, seats: usize) {
        self.0.resize(seats.div_ceil(64), 0);
    }

    #[inline(always)]
    pub fn add(&mut self, seat: SeatId) {
        self.0[seat as usize / 64] |= 1 << (seat % 64);
    }

    /// Moves its seats, and those of a commit's `cells`, into `visits`, in order.
    pub fn take(&mut self, cells: &[Cell], seats: usize, visits: &mut Vec<SeatId>) {
        visits.clear();
        // It would cost more to find the few seats that have no cell.
        if cells.len() >= seats {
            visits.extend(0..seats as SeatId);
        } else {
            cells.iter().for_each(|cell| self.add(cell.seat()));
            self.0.iter().enumerate().for_each(|(word, bits)| visits.extend(seats_of(word, *bits)));
        }
        self.0.fill(0);
    }

    pub fn has(&self, seat: SeatId) -> bool {
        self.0[seat as usize / 64] >> (seat % 64) & 1 != 0
    }
}
