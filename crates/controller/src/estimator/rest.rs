//! While a large region is healthy, most of its members rest: they vote only in their turn, or if they disagree with the
//! estimate. A missing vote counts against a move just as one for the estimate does, so the rule needs no more.
//!
//! **Invariant:** nothing is judged by the resting members that happen to be heard, since liars always are. Either all
//! members count, the silent ones against, or only those that were [`is_bound`] to vote, who are a fair sample.

use nordlicht_core::panel::RESTING_QUOTA;
use nordlicht_wire::{Seat, Vote, Window};

use super::{ALIVE_US, HEARD_US, WINDOW_US};

/// Within this time every member that runs is heard.
pub const ROUND_US: u64 = Vote::TURNS * WINDOW_US + HEARD_US;
/// After any trouble, all members vote for this long. That outlasts the replacement of a relay.
const WAKEFUL_US: u64 = 10_000_000;

/// Whether a member votes in this window, whatever its sample and the quota.
#[inline]
pub fn is_bound(rank: u8, seat: Seat, window: Window) -> bool {
    rank < RESTING_QUOTA || Vote::is_turn(seat, window)
}

#[derive(Default)]
pub struct Rest {
    /// When a vote last said that its member rests.
    seen_us: u64,
    troubled_us: Option<u64>,
}

impl Rest {
    pub fn on_resting_vote(&mut self, now_us: u64) {
        self.seen_us = now_us;
    }

    /// It goes by the votes and not by its own quota, which is not that of the commands on a standby.
    pub fn is_seen(&self, now_us: u64) -> bool {
        now_us.abs_diff(self.seen_us) < ALIVE_US
    }

    /// Whether to let members rest.
    pub fn is_due(&mut self, now_us: u64, is_troubled: bool) -> bool {
        self.troubled_us = if is_troubled { Some(now_us) } else { self.troubled_us };
        self.troubled_us.is_none_or(|at_us| now_us.abs_diff(at_us) > WAKEFUL_US)
    }
}
