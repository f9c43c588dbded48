//! What a feeder's next owner must know, and won't hear from the devices in time.
//!
//! A device that has gone offline may still draw, so a load counts it for ten minutes. The owner tells its copy of all
//! such seats, with their reports. What nobody has told a new owner, it reads from its log, which has only readings.
//! So the copy is told each new report too, since any device may go offline in the move, or not notice it.
//! A copy that is new, or has started again, is told all of them.
//!
//! Relays know most of these devices too, but by older words, and not once both have restarted.

use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::message::control::Load;
use nordlicht_core::message::power::SilentSeat;
use nordlicht_wire::{SeatId, WINDOW_MS, Window};

use super::Ledger;
use crate::live::headroom::Headrooms;
use crate::live::{Latest, MAX_SEATS};

/// Each device reports three times in this, so an owner that has told nothing for so long has told another.
const REPORTS_LAST: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct SuccessorNotes {
    /// What it has been told, until it is the owner: the silent seats, and each seat's last report.
    silent: Vec<SilentSeat>,
    reports: Vec<[u32; 2]>,
    told: Mono,
    /// The beat on which an owner next tells its copy, and whether it last told of any seat.
    pub due: u64,
    pub has_told: bool,
    /// Its partner may lack reports that are not new.
    pub owes_all: bool,
}

impl SuccessorNotes {
    /// Takes all silent seats, and new reports. Those have no reading.
    pub fn on_told(&mut self, now: Mono, mut seats: Vec<SilentSeat>) {
        self.expire(now);
        for SilentSeat { seat, latest: [sides, report, ..] } in
            seats.extract_if(.., |it| !Latest::from_words(it.latest).has_reading())
        {
            if seat < MAX_SEATS {
                self.reports.resize(self.reports.len().max(seat as usize + 1), [0; 2]);
                let rank =
                    |[sides, report]: [u32; 2]| Latest::from_words([sides, report, 0, 0]).report_rank();
                let kept = &mut self.reports[seat as usize];
                *kept = std::cmp::max_by_key(*kept, [sides, report], |it| rank(*it));
            }
        }
        (self.silent, self.told) = (seats, now);
    }

    pub fn expire(&mut self, now: Mono) {
        if now.since(self.told) >= REPORTS_LAST {
            self.reports = Vec::new();
        }
    }

    pub fn has_reports(&self) -> bool {
        !self.reports.is_empty()
    }

    /// Each seat's last report, from seat 0 on, and the silent seats.
    pub fn parts(&self) -> (impl Iterator<Item = Latest>, &[SilentSeat]) {
        (self.reports.iter().map(|&[sides, report]| Latest::from_words([sides, report, 0, 0])), &self.silent)
    }

    pub fn seats(&self) -> impl Iterator<Item = SilentSeat> {
        let reports = (0..)
            .zip(&self.reports)
            .map(|(seat, &[sides, report])| SilentSeat { seat, latest: [sides, report, 0, 0] });
        self.silent.iter().copied().chain(reports)
    }

    pub fn forget(&mut self) {
        (self.silent, self.reports) = Default::default();
    }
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
    /// The seats that it is for, each behind the window of its last reading, in order.
    pub fn wanted(self, ledger: &Ledger, headrooms: &Headrooms, seats: SeatId) -> Vec<(Window, SeatId)> {
        let (mut wanted, mut newest) = (Vec::new(), Window(0));
        for first in (0..seats).step_by(64) {
            if (first..seats.min(first + 64)).any(|seat| headrooms.lacks(seat)) {
                ledger.last_windows(first as usize / 64, |seat, window| {
                    newest = newest.max(window);
                    wanted.extend(headrooms.lacks(seat).then_some((window, seat)));
                });
            }
        }
        wanted.retain(|(last, _)| self != Self::Silent || last.plus(Load::HEARD_MS / WINDOW_MS) < newest);
        wanted.sort_unstable();
        wanted
    }
}
