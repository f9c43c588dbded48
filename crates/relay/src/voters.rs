//! All that a relay needs to check a vote, in one row for each meter that votes.

use std::time::Duration;

use nordlicht_core::phase_table::{PhaseTable, Seated};
use nordlicht_core::{Mono, Roster};
use nordlicht_runtime::prefetch_at;
use nordlicht_wire::{
    DeviceId, Key, MasterKey, MasterKeys, RegionId, Rejected, Seat, Vote, WINDOW_MS, Window,
};

/// How often it forgets the meters that have not voted for as long.
const TIDY: Duration = Duration::from_secs(10);

/// One cache line.
#[derive(Clone)]
#[repr(align(64))]
pub struct Voter {
    seat: Seat,
    pub region: RegionId,
    pub device: DeviceId,
    key: Key,
    pub lot: u32,
    /// The windows for which it is enrolled, and the count of the roster that says so.
    term: std::ops::Range<Window>,
    roster: u32,
    voted: Window,
}

impl Voter {
    /// Opens its vote. One under the next generation's key changes the row to that.
    #[inline]
    pub fn open(&mut self, frame: &[u8], masters: &MasterKeys) -> Result<Vote, Rejected> {
        Vote::open(frame, &self.key).or_else(|rejected| {
            (self.key, self.lot) = masters.next.as_ref().ok_or(rejected)?.key_and_lot(self.device);
            Vote::open(frame, &self.key)
        })
    }
}

impl Seated for Voter {
    fn seat(&self) -> Seat {
        self.seat
    }
}

/// Why a seat has no vote here.
pub enum NoVoter {
    /// The relay lacks its feeder's table.
    Stray,
    NotEnrolled,
}

/// [`Self::find`] a vote's sender, check the vote, and [`Self::note`] it. Only that adds a row, so forged votes and those
/// of meters far from the panel take no memory.
#[derive(Default)]
pub struct Voters {
    rows: PhaseTable<Voter>,
    rosters: u32,
    tidied: Mono,
}

impl Voters {
    /// Each row is held against the new roster at its next vote.
    pub fn on_new_roster(&mut self) {
        self.rosters = self.rosters.wrapping_add(1);
    }

    #[inline]
    pub fn prefetch(&self, seat: Seat) {
        let place = self.rows.likely_place(seat);
        (place..place + 2).for_each(|place| prefetch_at(&self.rows, place));
    }

    /// Who has the seat in this window, and the place of its row if it has one.
    #[inline]
    pub fn find(
        &self,
        seat: Seat,
        window: Window,
        roster: &Roster,
        master: &MasterKey,
    ) -> Result<(Voter, Option<usize>), NoVoter> {
        let place = self.rows.place(seat);
        let known = place.map(|place| &self.rows[place]);
        if let Some(voter) = known.filter(|it| it.roster == self.rosters && it.term.contains(&window)) {
            return Ok((voter.clone(), place));
        }
        let roll = roster.roll(seat.feeder).ok_or(NoVoter::NotEnrolled)?;
        let table = roll.table().ok_or(NoVoter::Stray)?;
        let term = table.term(seat.index).filter(|term| term.covers(window));
        let (term, device) = term.zip(table.device(seat.index)).ok_or(NoVoter::NotEnrolled)?;
        let ((key, lot), voted) = (master.key_and_lot(device), known.map_or(Window(0), |it| it.voted));
        let (region, term, roster) = (roll.region, term.from..term.until, self.rosters);
        Ok((Voter { seat, region, device, key, lot, term, roster, voted }, place))
    }

    /// Whether it has voted here, but not since the roster changed.
    pub fn is_of_former_roster(&self, place: Option<usize>) -> bool {
        place.is_some_and(|place| self.rows[place].roster != self.rosters)
    }

    /// Takes a genuine, fresh vote from what was just found. False if it is a repeat.
    #[inline]
    pub fn note(&mut self, (voter, place): (Voter, Option<usize>), window: Window) -> bool {
        // A vote further ahead is from before cluster time was set back.
        if place.is_some() && (window..=window.plus(1)).contains(&voter.voted) {
            return false;
        }
        let voter = Voter { voted: window, ..voter };
        match place {
            Some(place) => self.rows[place] = voter,
            None => _ = self.rows.push(voter),
        }
        true
    }

    pub fn tidy(&mut self, now: Mono, window: Window) {
        if now.since(self.tidied) >= TIDY || self.rows.unsorted() > self.rows.len() / 8 {
            self.tidied = now;
            self.rows.retain(|it| it.voted.0.abs_diff(window.0) * WINDOW_MS < TIDY.as_millis() as u64);
        }
    }
}
