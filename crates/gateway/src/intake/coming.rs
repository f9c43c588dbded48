//! Loads the next feeder's seats from memory while the cipher works on this feeder's frames.
//!
//! A feeder's seats have left the cache since its last train. To wait for them takes about as long as the cipher, which
//! leaves the memory idle. See `journal/overlapping-the-cipher.md`.

use nordlicht_runtime::prefetch_at;

use super::sieve::{Frame, head};
use super::{Frames, Intake, Run, SeatState};
use crate::live::Latest;

/// If a train has a reading for one in so many seats, loading all seats in order is quicker than loading its own.
pub const DENSE_ONE_IN: usize = 5;
/// So many seats fill two cache lines with their states, and one with their newest readings.
const SEATS_IN_A_STEP: usize = 4;

/// The seats that are still to be loaded. By default there are none.
#[derive(Clone, Copy, Default)]
pub struct ComingSeats<'a> {
    states: &'a [SeatState],
    latest: &'a [Latest],
    /// For a dense train: the next seat in order.
    next: usize,
    /// For a thin train: the frames that are left.
    frames: &'a [Frame],
}

impl Intake {
    /// Those of the first run. A flood's frames mostly need no seat.
    #[inline]
    pub fn coming_seats<'a>(&'a self, runs: &[Run<'a>]) -> ComingSeats<'a> {
        let (states, latest) = (&self.seat_states[..], self.headrooms.latest());
        match runs.first().map(|run| run.frames).filter(|_| !self.old.repeats.are_a_flood()) {
            Some(Frames::Single(frames)) if DENSE_ONE_IN * frames.len() > states.len() => {
                ComingSeats { states, latest, next: 0, frames: &[] }
            }
            Some(Frames::Single(frames)) => ComingSeats { states, latest, next: states.len(), frames },
            _ => ComingSeats::default(),
        }
    }
}

impl ComingSeats<'_> {
    /// Call it once for each frame. A processor drops hints that come in bursts.
    #[inline(always)]
    pub fn step(&mut self) {
        if self.next < self.states.len() {
            prefetch_at(self.states, self.next);
            prefetch_at(self.states, self.next + SEATS_IN_A_STEP / 2);
            prefetch_at(self.latest, self.next);
            self.next += SEATS_IN_A_STEP;
        } else if let Some(frame) = self.frames.split_off_first() {
            prefetch_at(self.states, head(frame).seat.index as usize);
            prefetch_at(self.latest, head(frame).seat.index as usize);
        }
    }
}
