//! The seats that a commit must visit, so that it costs what its readings do, however many seats are silent.

use nordlicht_store::{Cell, seats_of};
use nordlicht_wire::SeatId;

/// No seat's state has a trace of a frame after so many commits: its ack may wait for one, and its sender outlasts that.
const COMMITS_TO_REST: usize = 3;

/// For every 64 seats: a bit for each that has sent a frame since the last commit, and the same for those before.
#[derive(Default)]
pub struct Stirred {
    words: Vec<[u64; COMMITS_TO_REST]>,
    seats: usize,
}

impl Stirred {
    pub fn make_room(&mut self, seats: usize) {
        self.words.resize(seats.div_ceil(64), [0; _]);
        self.seats = seats;
    }

    #[inline(always)]
    pub fn add(&mut self, seat: SeatId) {
        self.words[seat as usize / 64][0] |= 1 << (seat % 64);
    }

    /// Visits the seats of a commit with these `cells`, in order.
    #[inline(always)]
    pub fn visit(&mut self, cells: &[Cell], mut visit: impl FnMut(SeatId)) {
        // It would cost more to find the few seats that have no cell.
        if cells.len() >= self.seats {
            for (first, words) in (0..self.seats).step_by(64).zip(&mut self.words) {
                words[0] = u64::MAX >> 64_usize.saturating_sub(self.seats - first);
            }
        } else {
            cells.iter().for_each(|cell| self.add(cell.seat()));
        }
        for (place, words) in self.words.iter_mut().enumerate() {
            let [new, last, before] = *words;
            *words = [0, new, last];
            for seat in seats_of(place, new | last | before) {
                visit(seat);
            }
        }
    }

    pub fn awaits_visit(&self, seat: SeatId) -> bool {
        self.words[seat as usize / 64].iter().any(|word| word >> (seat % 64) & 1 != 0)
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_store::Row;

    use super::*;

    #[test]
    fn a_commit_visits_only_the_seats_that_have_sent_something_in_the_last_three() {
        let mut stirred = Stirred::default();
        stirred.make_room(100);
        stirred.add(99);
        let visits = [&[70, 3, 70][..], &[5], &[], &[], &[], &[7; 100]].map(|seats| {
            let cells = Vec::from_iter(seats.iter().map(|&seat| Cell::from(Row { seat, ..Row::default() })));
            let mut visited = Vec::new();
            stirred.visit(&cells, |seat| visited.push(seat));
            visited
        });
        assert_eq!(visits[..5], [&[3, 70, 99][..], &[3, 5, 70, 99], &[3, 5, 70, 99], &[5], &[]]);
        assert_eq!(visits[5], Vec::from_iter(0..100), "with a cell for each seat, it doesn't look at them");
    }
}
