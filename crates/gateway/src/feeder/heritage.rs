//! What a feeder's next owner must know of the devices that it won't hear.
//!
//! A device that has gone offline may still draw, so a load counts it for ten minutes. The owner tells its copy of all
//! such seats, with their reports. What nobody has told a new owner, it reads from its log, which has only readings.

use nordlicht_core::message::control::Load;
use nordlicht_core::message::power::SilentSeat;
use nordlicht_wire::{SeatId, WINDOW_MS, Window};

use super::Ledger;
use crate::live::headroom::Headrooms;

#[derive(Default)]
pub struct Heritage {
    /// What it was last told, until it is the owner.
    pub told: Vec<SilentSeat>,
    /// The beat on which an owner next tells its copy, and whether it last told of any seat.
    pub due: u64,
    pub has_told: bool,
}

/// A new intake searches the log twice.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Search {
    /// At once, for the devices that were silent before the others.
    Silent,
    /// On this beat, for all that have not come.
    Rest(u64),
}

impl Search {
    /// The seats that it is for, in order, each with the window of its last reading.
    pub fn wanted(self, ledger: &Ledger, headrooms: &Headrooms, seats: SeatId) -> Vec<(SeatId, Window)> {
        let (mut wanted, mut newest) = (Vec::new(), Window(0));
        for first in (0..seats).step_by(64) {
            if (first..seats.min(first + 64)).any(|seat| headrooms.lacks(seat)) {
                ledger.last_windows(first as usize / 64, |seat, window| {
                    newest = newest.max(window);
                    wanted.extend(headrooms.lacks(seat).then_some((seat, window)));
                });
            }
        }
        wanted.retain(|(_, last)| self != Self::Silent || last.plus(Load::HEARD_MS / WINDOW_MS) < newest);
        wanted.sort_unstable();
        wanted
    }
}
