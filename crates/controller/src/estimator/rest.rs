//! While a large region is healthy, most of its members rest: they vote only in their turn, or if they disagree with the
//! estimate in their last command.
//!
//! **Invariant:** silence may delay a move, but never prevents or helps one. No controller knows what a silent member was
//! last told, least of all a standby or one that has just started. So the bound votes alone can prove any move.
//!
//! **Invariant:** nothing is judged by the resting members that happen to be heard, since liars always are. Either all
//! members count, the silent ones against, or only those that were [`is_bound`] to vote, who are a fair sample.

use nordlicht_core::panel::RESTING_QUOTA;
use nordlicht_wire::{Seat, Vote, Window};

use super::{HEARD_US, NEAR_MHZ, WINDOW_US};

/// Within this time every member that runs is heard.
pub const ROUND_US: u64 = Vote::TURNS * WINDOW_US + HEARD_US;
/// After any trouble, all members vote for this long. In that time each shows what it is, and a lost relay's return.
const WAKEFUL_US: u64 = 4_000_000;
/// And for this long after the votes have leant to one side, as in a ramp, or where the few are too few to prove a move.
const LEANING_US: u64 = 1_000_000;

/// Whether a member votes in this window, whatever its sample and the quota.
#[inline]
pub fn is_bound(rank: u8, seat: Seat, window: Window) -> bool {
    rank < RESTING_QUOTA || Vote::is_turn(seat, window)
}

#[derive(Default)]
pub struct Rest {
    /// When a vote last said that its member rests.
    pub seen_us: u64,
    troubled_us: u64,
    jumped_us: u64,
    leant_us: u64,
}

impl Rest {
    pub fn on_resting_vote(&mut self, now_us: u64) {
        self.seen_us = now_us;
    }

    /// It goes by the votes and not by its own quota, which is not that of the commands on a standby.
    pub fn is_seen(&self, now_us: u64) -> bool {
        now_us.abs_diff(self.seen_us) < ROUND_US
    }

    /// Whether every member that has been woken has had time to vote.
    pub fn has_ended(&self, now_us: u64) -> bool {
        now_us.abs_diff(self.seen_us) > HEARD_US
    }

    /// Only awake members show at once who is left.
    pub fn on_many_missing(&mut self, now_us: u64) {
        self.troubled_us = now_us;
    }

    pub fn on_jump(&mut self, now_us: u64) {
        self.jumped_us = now_us;
    }

    /// Whether to let members rest. Votes from before a jump of the estimate always lean.
    pub fn is_due(&mut self, now_us: u64, is_troubled: bool, leans: bool) -> bool {
        let is_recent = |at_us: u64, within_us| now_us.abs_diff(at_us) <= within_us;
        self.troubled_us = if is_troubled { now_us } else { self.troubled_us };
        self.leant_us =
            if leans && !is_recent(self.jumped_us, 2 * HEARD_US) { now_us } else { self.leant_us };
        !is_recent(self.troubled_us, WAKEFUL_US) && !is_recent(self.leant_us, LEANING_US)
    }
}

/// The members that a poll has come to so far. Those that were bound to vote show what the others' silence means.
#[derive(Default)]
pub struct Sample {
    bound: f32,
    /// Of those: the ones that could have been silent, and the ones whose vote is missing.
    agreeing: f32,
    lacking: f32,
    free: f32,
    silent: f32,
    /// Of the free ones: those that are silent or agree, and those that are known to have no say.
    still: f32,
    abstaining: f32,
    /// The last value for which a free one broke its silence.
    spoken_mhz: Option<u16>,
}

impl Sample {
    #[inline]
    pub fn add(&mut self, is_bound: bool, vote: Option<u16>, estimate_mhz: u16) {
        let is_near = |mhz: u16| vote.map(|vote| vote.abs_diff(mhz) <= NEAR_MHZ);
        let agrees = is_near(estimate_mhz);
        if is_bound {
            // The silent ones may have been told any value, except one for which their like speak up.
            let is_loud = agrees == Some(false) && self.spoken_mhz.and_then(is_near) == Some(true);
            self.bound += 1.0;
            self.agreeing += f32::from(vote.is_some() && !is_loud);
            self.lacking += f32::from(agrees.is_none());
        } else {
            self.free += 1.0;
            self.silent += f32::from(agrees.is_none());
            self.still += f32::from(agrees != Some(false));
            self.spoken_mhz = vote.or(self.spoken_mhz);
        }
    }

    #[inline]
    pub fn add_abstaining(&mut self, is_bound: bool) {
        self.abstaining += f32::from(!is_bound);
    }

    /// How many of the silent ones still run. Liars can sway the first reckoning by withholding only their bound votes,
    /// and chance the second, so the higher counts.
    pub fn running(&self) -> f32 {
        let by_lacking = self.silent * (self.agreeing + 1.0) / (self.agreeing + 1.0 + self.lacking);
        by_lacking.max(self.free * self.agreeing / self.bound.max(1.0)).min(self.silent)
    }

    /// Whether a third of all seem to have stopped. A smaller share could be chance, in so small a sample.
    pub fn lacks_many(&self) -> bool {
        3.0 * (self.lacking + self.silent - self.running()) > self.bound + self.free
    }

    /// How many are likely to have frozen unseen, if this share of those that never rest has.
    pub fn frozen(&self, share: f32) -> f32 {
        (share * (self.free + self.abstaining) - self.abstaining).clamp(0.0, self.still)
    }
}
