//! Members that have no say in a poll, so that they hold no step back. The census counts them all the same.

use super::NEAR_MHZ;
use super::members::{Member, Members};

/// A member that repeats its value so often in a row looks frozen,
const FROZEN_REPEATS: u8 = 3;
/// and for this long after, so that a lie doesn't clear it.
const FROZEN_US: u64 = 5_000_000;
/// After so many new values in a row, one repeat is enough.
const LIVELY_CHANGES: u8 = 4;
/// Of the members heard, in percent. Fewer frozen ones hold no step back. If more repeat, it is the meters' way.
const FROZEN_SHARE: std::ops::RangeInclusive<usize> = 10..=60;
/// So many votes in a row speak for a whole feeder. That is far sooner than each member votes again.
const FEEDER_VOTES: u32 = 16;
/// By then the slower feeders have seen the same step.
const FEEDER_DISSENT_US: u64 = 20_000;

/// Who has no say.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Suspects {
    /// Members and feeders that keep disagreeing with the estimate, while most agree.
    Dissenters,
    /// Also those that look frozen. They may be honest, so this poll is only ever taken beside the other.
    AndFrozen,
}

/// What a member's latest votes have shown.
#[derive(Clone, Copy, Debug, Default)]
pub struct Record {
    /// Above the estimate, when the last one came.
    offset_mhz: i16,
    far_votes: u8,
    is_dissenter: bool,
    repeats: u8,
    /// The new values in a row before those repeats.
    changes: u8,
    frozen_until_us: u64,
}

impl Record {
    #[inline]
    pub fn note(&mut self, sampled_us: u64, change_mhz: u16, offset_mhz: i16) {
        // A meter that is moving may be ahead of the estimate. Silencing it would leave that further behind.
        if change_mhz > NEAR_MHZ {
            self.far_votes = 0;
        }
        self.offset_mhz = offset_mhz;
        self.far_votes =
            if offset_mhz.unsigned_abs() > NEAR_MHZ { self.far_votes.saturating_add(1) } else { 0 };
        self.is_dissenter &= self.far_votes > 0;
        (self.repeats, self.changes) = match (change_mhz == 0, self.repeats) {
            (true, repeats) => (repeats.saturating_add(1), self.changes),
            (false, 0) => (0, self.changes.saturating_add(1)),
            (false, _) => (0, 1),
        };
        if self.repeats >= FROZEN_REPEATS {
            self.frozen_until_us = sampled_us + FROZEN_US;
        }
    }
}

/// The same for the latest votes of all of a feeder's members.
#[derive(Clone, Copy, Debug, Default)]
pub struct FeederRecord {
    far_votes: u32,
    far_since_us: u64,
    is_dissenter: bool,
    mhz: u16,
    repeats: u32,
}

impl FeederRecord {
    #[inline]
    pub fn note(&mut self, arrived_us: u64, mhz: u16, member: &Record) {
        if self.far_votes == 0 {
            self.far_since_us = arrived_us;
        }
        self.far_votes = if member.far_votes > 0 { self.far_votes.saturating_add(1) } else { 0 };
        self.is_dissenter &= self.far_votes > 0;
        (self.repeats, self.mhz) = (if mhz == self.mhz { self.repeats.saturating_add(1) } else { 0 }, mhz);
    }
}

impl Members {
    /// A suspect has no say, except with a new value that backs the estimate. So it counts again once it mends.
    #[inline]
    pub fn abstains(&self, row: &Member, suspects: Suspects) -> bool {
        let (own, feeder) = (&row.record, &self.feeders[usize::from(row.feeder)].record);
        let is_far = own.far_votes > 0 && row.mhz.abs_diff(self.estimate_mhz) > NEAR_MHZ;
        let is_frozen = || {
            (row.sampled_us < own.frozen_until_us && (is_far || own.repeats > 0))
                || (own.repeats > 0 && own.changes >= LIVELY_CHANGES)
                || (feeder.repeats >= FEEDER_VOTES && row.mhz == feeder.mhz)
        };
        (is_far && (own.is_dissenter || feeder.is_dissenter))
            || (suspects == Suspects::AndFrozen && is_frozen())
    }

    /// Names the dissenters, if two fifths of the members heard from `since_us` on agree with the estimate, and no side
    /// of it has half.
    /// Returns the ways in which to take each poll, the more suspicious first.
    pub fn judge(&mut self, since_us: u64) -> &'static [Suspects] {
        let (mut heard, mut suspects, mut sides) = (0, 0, [0; 2]);
        for row @ Member { record, .. } in self.heard(since_us) {
            let has_just_repeated = record.changes <= 1 && row.sampled_us < record.frozen_until_us;
            heard += 1;
            suspects += usize::from(has_just_repeated || self.abstains(row, Suspects::AndFrozen));
            sides[usize::from(record.offset_mhz > 0)] += usize::from(record.far_votes > 0);
        }
        if 2 * sides[0].max(sides[1]) < heard && 5 * (sides[0] + sides[1]) < 3 * heard {
            // One far vote may be of a step that is not proven yet.
            self.rows.iter_mut().for_each(|row| row.record.is_dissenter |= row.record.far_votes >= 2);
        }
        let has_frozen = FROZEN_SHARE.contains(&(100 * suspects / heard.max(1)));
        &[Suspects::AndFrozen, Suspects::Dissenters][usize::from(!has_frozen)..]
    }

    /// Names the feeders that dissent, if those that agree have most of the meters.
    pub fn judge_feeders(&mut self, now_us: u64) {
        let lead = self
            .feeders
            .iter()
            .map(|it| i64::from(it.enrolled) * if it.record.far_votes == 0 { 1 } else { -1 });
        if lead.sum::<i64>() > 0 {
            for it in self.feeders.iter_mut().map(|feeder| &mut feeder.record) {
                it.is_dissenter |=
                    it.far_votes >= FEEDER_VOTES && now_us >= it.far_since_us + FEEDER_DISSENT_US;
            }
        }
    }
}
