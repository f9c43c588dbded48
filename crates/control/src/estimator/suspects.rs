//! Members that have no say in a poll, so that they hold no step back. The census counts them all the same.

use super::NEAR_MHZ;
use super::members::{Member, Members};

/// A member looks frozen once its own past gives its repeats less than this chance. So of honest meters, however
/// they are made, at most this share does.
const FROZEN_CHANCE: f32 = 0.125;
/// A new value shows a meter's noise if it differs by this much, while the estimate has moved by less.
const NOISE_MHZ: u16 = 3;
/// A member's past is halved at so many votes.
const PAST_VOTES: u8 = 64;
/// Of the members heard, in percent. Fewer frozen ones hold no step back. More are no minority.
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
    /// In a row, each far from the estimate when it came, and the last one's side.
    far_votes: u8,
    is_above: bool,
    is_dissenter: bool,
    /// How often its value has been repeated, and the estimate when it was new.
    repeats: u8,
    estimate_mhz: u16,
    /// Its past votes, and those of them that showed noise.
    past: (u8, u8),
    looks_frozen: bool,
}

impl Record {
    /// `earlier` are the member's last two values, the newer first.
    #[inline]
    pub fn note(&mut self, mhz: u16, earlier: [u16; 2], estimate_mhz: u16) {
        let change_mhz = mhz.abs_diff(earlier[0]);
        // A meter that is moving may be ahead of the estimate. Silencing it would leave that further behind.
        let far_votes = if change_mhz > NEAR_MHZ { 1 } else { self.far_votes.saturating_add(1) };
        self.far_votes = if mhz.abs_diff(estimate_mhz) > NEAR_MHZ { far_votes } else { 0 };
        self.is_above = mhz > estimate_mhz;
        self.is_dissenter &= self.far_votes > 0;

        self.repeats = if change_mhz == 0 { self.repeats.saturating_add(1) } else { 0 };
        self.looks_frozen = self.repeats > 0 && self.stillness().powi(self.repeats.into()) < FROZEN_CHANCE;
        // A quiet meter changes too: with the frequency, or back and forth between two of its steps.
        let moved_mhz = estimate_mhz.abs_diff(self.estimate_mhz).min(NEAR_MHZ);
        if !self.looks_frozen && (moved_mhz < NOISE_MHZ || change_mhz == 0) {
            let (votes, noisy) = self.past;
            let (votes, noisy) =
                (votes + 1, noisy + u8::from(change_mhz >= NOISE_MHZ + 2 * moved_mhz && mhz != earlier[1]));
            self.past = if votes == PAST_VOTES { (votes / 2, noisy / 2) } else { (votes, noisy) };
        }
        if change_mhz > 0 {
            self.estimate_mhz = estimate_mhz;
        }
    }

    /// The share of its votes that show no noise. It is 1 for a meter without a past.
    #[inline]
    fn stillness(&self) -> f32 {
        1.0 - f32::from(self.past.1) / f32::from(self.past.0 + 1)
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
    /// A dissenter counts again once it agrees, and a frozen meter with its next new value.
    #[inline]
    pub fn abstains(&self, row: &Member, suspects: Suspects) -> bool {
        let (own, feeder) = (&row.record, &self.feeders[usize::from(row.feeder)].record);
        let is_far = own.far_votes > 0 && row.mhz.abs_diff(self.estimate_mhz) > NEAR_MHZ;
        let is_frozen = || {
            own.looks_frozen
                || (feeder.repeats >= FEEDER_VOTES && row.mhz == feeder.mhz && own.stillness() < 0.6)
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
            heard += 1;
            suspects += usize::from(self.abstains(row, Suspects::AndFrozen));
            sides[usize::from(record.is_above)] += usize::from(record.far_votes > 0);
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
