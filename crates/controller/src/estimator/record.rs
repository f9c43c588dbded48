//! How a member, and a feeder, have voted so far.

use super::{HEARD_US, NEAR_MHZ};

/// A member looks frozen once its own past gives its repeats less than this chance. So of honest meters, however
/// they are made, at most this share does.
const FROZEN_CHANCE: f32 = 1.0 / 16.0;

/// A new value shows a meter's noise if it differs by this much, while the estimate has moved by less.
const NOISE_MHZ: u16 = 3;

/// The largest step of a meter that the protocol admits. One that misses a larger move is frozen for sure.
const COARSEST_MHZ: u16 = 100;

/// A member's past is halved at so many votes.
const PAST_VOTES: u8 = 64;

/// Who has no say.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Suspects {
    /// Members and feeders that keep disagreeing with the estimate, while most agree.
    Dissenters,
    /// Also those that look frozen. They may be honest, so this poll is only ever taken beside the other.
    AndFrozen,
    /// Also those that have stayed behind a slight move. In a small region liars can cause such a move, so there this
    /// poll only follows a ramp.
    AndBehind,
}

/// What a member's latest votes have shown.
#[derive(Clone, Copy, Debug, Default)]
pub struct Record {
    /// In a row, each far from the estimate when it came, and the last one's side.
    pub(super) far_votes: u8,
    pub(super) is_above: bool,
    pub(super) is_dissenter: bool,
    pub(super) looks_frozen: bool,
    pub(super) is_behind: bool,
    /// The chance that a sound meter would have kept its value for so long.
    pub(super) chance: f32,
    /// The value that it had before, and the estimate when it changed.
    pub(super) former_mhz: u16,
    pub(super) estimate_mhz: u16,
    /// Its past votes under a still estimate, those that changed its value, and those that showed noise.
    pub(super) past: [u8; 3],
}

impl Record {
    pub fn new(mhz: u16, estimate_mhz: u16) -> Self {
        Self { chance: 1.0, former_mhz: mhz, estimate_mhz, ..Self::default() }
    }

    #[inline]
    pub fn note(&mut self, mhz: u16, last_mhz: u16, estimate_mhz: u16) {
        let (change_mhz, off_mhz) = (mhz.abs_diff(last_mhz), mhz.abs_diff(estimate_mhz));
        // A meter that is moving may be ahead of the estimate. Silencing it would leave that further behind.
        let far_votes = if change_mhz > NEAR_MHZ { 1 } else { self.far_votes.saturating_add(1) };
        self.far_votes = if off_mhz > NEAR_MHZ { far_votes } else { 0 };
        self.is_above = mhz > estimate_mhz;
        self.is_dissenter &= self.far_votes > 0;

        let moved_mhz = estimate_mhz.abs_diff(self.estimate_mhz);
        let [votes, changes, noises] = self.past;
        if change_mhz > 0 {
            // A quiet meter changes too: with the frequency, or back and forth between two of its steps.
            let is_noise = change_mhz >= NOISE_MHZ && mhz != self.former_mhz && last_mhz != self.former_mhz;
            if moved_mhz < NOISE_MHZ {
                self.past = [votes + 1, changes + 1, noises + u8::from(is_noise)];
            }
            (self.former_mhz, self.estimate_mhz) = (last_mhz, estimate_mhz);
            (self.chance, self.looks_frozen, self.is_behind) = (1.0, false, false);
        } else {
            let behind_mhz = off_mhz.saturating_sub(mhz.abs_diff(self.estimate_mhz));
            if behind_mhz > COARSEST_MHZ {
                self.chance = 0.0;
            } else if self.is_noisy() {
                self.chance *= 1.0 - f32::from(changes) / f32::from(votes + 1);
            }
            self.looks_frozen = self.chance < FROZEN_CHANCE;
            self.is_behind = behind_mhz >= NEAR_MHZ / 2;
            self.past[0] += u8::from(!(self.looks_frozen || self.is_behind));
        }
        if self.past[0] == PAST_VOTES {
            self.past = self.past.map(|count| count / 2);
        }
    }

    /// Once may have been a move that it saw before the estimate did.
    #[inline]
    pub(super) fn is_noisy(&self) -> bool {
        self.past[2] >= 2
    }
}

/// The same for the latest votes of all of a feeder's members.
#[derive(Clone, Copy, Debug, Default)]
pub struct FeederRecord {
    pub(super) far_votes: u32,
    pub(super) far_since_us: u64,
    /// The newest sample that has agreed with the estimate.
    pub(super) agreed_us: u64,
    pub(super) is_dissenter: bool,
    /// When the last vote arrived that found it a dissenter.
    dissented_us: u64,
    pub(super) mhz: u16,
    pub(super) repeats: u32,
}

impl FeederRecord {
    #[inline]
    pub fn note(&mut self, [sampled_us, arrived_us]: [u64; 2], mhz: u16, member: &Record) {
        if self.far_votes == 0 {
            self.far_since_us = arrived_us;
        }
        self.far_votes = if member.far_votes > 0 { self.far_votes.saturating_add(1) } else { 0 };
        self.agreed_us = if member.far_votes > 0 { self.agreed_us } else { sampled_us.min(arrived_us) };
        self.dissented_us = if self.is_dissenter { arrived_us } else { self.dissented_us };
        self.is_dissenter &= self.far_votes > 0;
        (self.repeats, self.mhz) = (if mhz == self.mhz { self.repeats.saturating_add(1) } else { 0 }, mhz);
    }

    /// Whether a sample is part of its dissent. That it has come to agree since makes the sample no truer.
    #[inline]
    pub(super) fn dissents_in(&self, sampled_us: u64) -> bool {
        self.is_dissenter || self.dissented_us.wrapping_sub(sampled_us) <= HEARD_US
    }
}
