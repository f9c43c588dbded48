//! The table of a region's members: what each said last, how long its votes take, and whether it is a suspect.

use std::collections::BTreeSet;

use nordlicht_core::message::digest::Vote;
use nordlicht_wire::{FeederId, Seat};
use rustc_hash::FxHashMap;

use super::{NEAR_MHZ, WINDOW_US};
use crate::panel::MEMBERS;

/// More than the highest quota admits. Votes of any more members are dropped and counted.
const MAX_MEMBERS: usize = 20 * MEMBERS as usize;
/// A silent member's row is kept for this long.
const MEMORY_US: u64 = 60_000_000;
/// The step by which a member's usual delay follows its votes. It keeps up with any clock's drift.
const DELAY_STEP_US: i32 = 400;
/// More late votes in a row than this are no stall.
const LATE_VOTES: u8 = 5;
/// A member that repeats its value so often in a row looks frozen,
const FROZEN_REPEATS: u8 = 3;
/// and for this long after.
const FROZEN_US: u64 = 5_000_000;
/// After so many new values in a row, one repeat is enough.
const LIVELY_CHANGES: u8 = 4;
/// A feeder dissents once so many of its votes in a row are far from the estimate, over at least so long.
const FEEDER_DISSENT: (u32, u64) = (16, 20_000);

/// Who has no say in a poll.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Suspects {
    /// Members and feeders that keep disagreeing with the estimate.
    Dissenters,
    /// Also those that look frozen. They may be honest, so this poll is only ever taken beside the other.
    AndFrozen,
}

#[derive(Clone, Copy, Debug)]
pub struct Member {
    pub seat: Seat,
    /// Its feeder's place in [`Members::feeders`].
    pub feeder: u16,
    pub rank: u8,
    /// The rest is of its latest vote, and of those just before.
    pub relay: u16,
    pub mhz: u16,
    pub earlier_mhz: u16,
    pub sampled_us: u64,
    /// Above the estimate, when it came.
    pub offset_mhz: i16,
    /// The usual time from sample to relay, with its clock's error.
    pub delay_us: i32,
    late_votes: u8,
    repeats: u8,
    /// The new values in a row before those repeats.
    changes: u8,
    far_votes: u8,
    frozen_until_us: u64,
    is_dissenter: bool,
}

impl Member {
    /// The delay follows the median in small steps. It follows a clock that was set too, but not a passing stall.
    fn follow(&mut self, delay_us: i32) {
        let error_us = delay_us - self.delay_us;
        self.late_votes = if error_us > DELAY_STEP_US { self.late_votes.saturating_add(1) } else { 0 };
        let has_shifted = self.late_votes > LATE_VOTES || error_us < -10 * DELAY_STEP_US;
        self.delay_us +=
            if has_shifted { error_us * 3 / 4 } else { error_us.clamp(-DELAY_STEP_US, DELAY_STEP_US) };
    }

    fn is_far(&self) -> bool {
        self.offset_mhz.unsigned_abs() > NEAR_MHZ
    }

    fn looks_frozen(&self) -> bool {
        self.sampled_us < self.frozen_until_us || (self.repeats > 0 && self.changes >= LIVELY_CHANGES)
    }
}

pub struct Feeder {
    pub id: FeederId,
    pub enrolled: u32,
    pub relays: [u16; 2],

    /// Its latest votes in a row that were far from the estimate, and when the first arrived.
    far: (u32, u64),
    is_dissenter: bool,
}

#[derive(Default)]
pub struct Members {
    pub rows: Vec<Member>,
    places: FxHashMap<Seat, u32>,
    /// In the order of their ids.
    pub feeders: Vec<Feeder>,
    /// Their pairs of relays, each once.
    pub pairs: BTreeSet<[u16; 2]>,
    /// Some members look frozen, but not most. Then it would be the meters' way, and no fault.
    has_frozen: bool,
    pub dropped: u64,
}

impl Members {
    /// `feeders` are in the order of their ids. Returns whether they have changed, which moves the rows.
    pub fn configure(&mut self, feeders: impl Iterator<Item = (FeederId, u32, [u16; 2])> + Clone) -> bool {
        if feeders.clone().eq(self.feeders.iter().map(|it| (it.id, it.enrolled, it.relays))) {
            return false;
        }
        let feeder =
            |(id, enrolled, relays)| Feeder { id, enrolled, relays, far: (0, 0), is_dissenter: false };
        self.feeders = feeders.map(feeder).collect();
        self.pairs = self.feeders.iter().map(|feeder| feeder.relays).collect();
        self.retain(|_| true);
        true
    }

    /// Drops the rows of members that are long silent or no longer asked. That moves the other rows.
    pub fn prune(&mut self, now_us: u64, quota: u8) {
        let stays = |row: &Member| row.rank < quota && row.sampled_us.abs_diff(now_us) < MEMORY_US;
        if !self.rows.iter().all(stays) {
            self.retain(stays);
        }
    }

    /// Returns whether the vote counts: it is its member's first in a later window.
    #[inline]
    pub fn take(&mut self, relay: u16, vote: &Vote, estimate_mhz: u16) -> bool {
        let (sampled_us, mhz) = (vote.sampled().0, vote.frequency_mhz);
        let delay_us = vote.arrived.0.wrapping_sub(sampled_us) as i32;
        let Some(place) = self.places.get(&vote.seat).copied().or_else(|| self.admit(vote, delay_us)) else {
            return false;
        };
        let row = &mut self.rows[place as usize];
        // A row far ahead is from before cluster time was set back.
        if (sampled_us..=sampled_us + 2 * WINDOW_US).contains(&row.sampled_us) {
            return false;
        }
        (row.repeats, row.changes) = match (mhz == row.mhz, row.repeats) {
            (true, repeats) => (repeats.saturating_add(1), row.changes),
            (false, 0) => (0, row.changes.saturating_add(1)),
            (false, _) => (0, 1),
        };
        if row.repeats >= FROZEN_REPEATS {
            row.frozen_until_us = sampled_us + FROZEN_US;
        }
        row.earlier_mhz = row.mhz;
        (row.rank, row.relay, row.mhz, row.sampled_us) = (vote.rank, relay, mhz, sampled_us);
        row.offset_mhz = mhz.wrapping_sub(estimate_mhz) as i16;
        row.follow(delay_us);
        let feeder = &mut self.feeders[usize::from(row.feeder)];
        if row.is_far() {
            row.far_votes = row.far_votes.saturating_add(1);
            feeder.far = (
                feeder.far.0.saturating_add(1),
                if feeder.far.0 == 0 { vote.arrived.0 } else { feeder.far.1 },
            );
        } else {
            (row.far_votes, row.is_dissenter, feeder.far.0, feeder.is_dissenter) = (0, false, 0, false);
        }
        true
    }

    /// The ways in which each poll is taken, the more suspicious first.
    pub fn suspects(&self) -> &'static [Suspects] {
        &[Suspects::AndFrozen, Suspects::Dissenters][usize::from(!self.has_frozen)..]
    }

    /// A suspect has no say, except with a new value that backs the estimate. So it counts again once it mends.
    #[inline]
    pub fn abstains(&self, row: &Member, suspects: Suspects) -> bool {
        let is_frozen = suspects == Suspects::AndFrozen && row.looks_frozen();
        if row.is_far() {
            is_frozen || row.is_dissenter || self.feeders[usize::from(row.feeder)].is_dissenter
        } else {
            is_frozen && row.repeats > 0
        }
    }

    /// Names the suspects among the members that were heard from `since_us` on. Nobody dissents while most of them
    /// are on one side of the estimate.
    pub fn judge(&mut self, since_us: u64) {
        let (mut heard, mut suspects, mut sides) = (0, 0, [0; 2]);
        for row in self.rows.iter().filter(|row| row.sampled_us >= since_us) {
            heard += 1;
            suspects += u32::from(row.looks_frozen() || row.is_dissenter);
            sides[usize::from(row.offset_mhz > 0)] += u32::from(row.is_far());
        }
        // A little over half, since a minority of the meters can be that much of the panel.
        self.has_frozen = (10 * heard..=55 * heard).contains(&(100 * suspects));
        if 2 * sides[0].max(sides[1]) >= heard {
            return;
        }
        // One far vote may be of a step that is not proven yet.
        self.rows.iter_mut().for_each(|row| row.is_dissenter |= row.far_votes >= 2);
    }

    /// The same for whole feeders, which show their dissent far sooner than one member can.
    pub fn judge_feeders(&mut self, now_us: u64) {
        let lead: i64 =
            self.feeders.iter().map(|it| i64::from(it.enrolled) * if it.far.0 == 0 { 1 } else { -1 }).sum();
        for feeder in self.feeders.iter_mut().filter(|_| lead > 0) {
            feeder.is_dissenter |=
                feeder.far.0 >= FEEDER_DISSENT.0 && now_us >= feeder.far.1 + FEEDER_DISSENT.1;
        }
    }

    fn admit(&mut self, vote: &Vote, delay_us: i32) -> Option<u32> {
        let feeder = self.feeders.binary_search_by_key(&vote.seat.feeder, |feeder| feeder.id).ok()? as u16;
        if self.rows.len() == MAX_MEMBERS {
            self.dropped += 1;
            return None;
        }
        let (seat, late_votes, place) = (vote.seat, 0, self.rows.len() as u32);
        let (mhz, earlier_mhz) = (super::NOMINAL_MHZ, super::NOMINAL_MHZ);
        let (rank, relay, sampled_us, offset_mhz, repeats, changes, far_votes, frozen_until_us, is_dissenter) =
            Default::default();
        self.rows.push(Member {
            seat,
            feeder,
            rank,
            relay,
            mhz,
            earlier_mhz,
            sampled_us,
            offset_mhz,
            delay_us,
            late_votes,
            repeats,
            changes,
            far_votes,
            frozen_until_us,
            is_dissenter,
        });
        self.places.insert(seat, place);
        Some(place)
    }

    fn retain(&mut self, stays: impl Fn(&Member) -> bool) {
        self.rows.retain_mut(|row| {
            let found = self.feeders.binary_search_by_key(&row.seat.feeder, |feeder| feeder.id);
            stays(row) && found.map(|place| row.feeder = place as u16).is_ok()
        });
        self.places.clear();
        self.places.extend(self.rows.iter().map(|row| row.seat).zip(0..));
    }
}
