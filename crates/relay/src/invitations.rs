//! Asks more meters to vote while a region has hardly any members running.
//!
//! A quota travels in commands, and those need votes. So a relay that hears too few tells meters a rank that is within
//! the nominal quota. Controllers are still told the true one, and choose which votes they take.

use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::panel::NOMINAL_QUOTA;
use nordlicht_wire::Seat;
use rustc_hash::FxHashSet;

const PERIOD: Duration = Duration::from_secs(1);
/// The votes of 40 members in that time. The region's other relays hear at least as many again.
const AMPLE_VOTES: u32 = 200;
/// A fleet that starts all at once has no votes yet either. So only so many are invited,
const MOST_INVITED: usize = 1024;
/// in a time in which each of them greets again.
const MEMORY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Invitations {
    /// The members' votes since some time, and until when they count as ample.
    votes: (Mono, u32),
    ample_until: Mono,
    invited: (Mono, FxHashSet<Seat>),
    /// Both numbers are halved so many times.
    halvings: u32,
    members: f32,
}

impl Invitations {
    /// Takes the share of the region's votes that come to this relay. Under a quarter, it expects and invites fewer.
    pub fn set_share(&mut self, share: f32) {
        self.halvings = if share > 0.0 { ((0.25 / share).log2() as u32).min(AMPLE_VOTES.ilog2()) } else { 0 };
    }

    /// Takes the share of the region's meters that are members. Once that has halved, the votes so far say little.
    pub fn set_members(&mut self, share: f32) {
        if 2.0 * share <= std::mem::replace(&mut self.members, share) {
            (self.votes, self.ample_until) = Default::default();
        }
    }

    #[inline]
    pub fn on_vote(&mut self, now: Mono, rank: u8) {
        if now.since(self.votes.0) >= PERIOD {
            self.votes = (now, 0);
        }
        self.votes.1 += u32::from(rank < NOMINAL_QUOTA);
        if self.votes.1 == AMPLE_VOTES >> self.halvings {
            self.ample_until = now + 2 * PERIOD;
        }
    }

    /// The rank to tell a meter that has this one.
    pub fn rank(&mut self, now: Mono, seat: Seat, rank: u8) -> u8 {
        if rank >= NOMINAL_QUOTA && self.invites(now, seat) { rank / NOMINAL_QUOTA } else { rank }
    }

    /// Whether a meter beyond the nominal quota is to vote. It may have been told so before this relay's start.
    pub fn invites(&mut self, now: Mono, seat: Seat) -> bool {
        if now < self.ample_until {
            return false;
        }
        if now.since(self.invited.0) >= MEMORY {
            self.invited = (now, FxHashSet::default());
        }
        if self.invited.1.len() < MOST_INVITED >> self.halvings {
            self.invited.1.insert(seat);
        }
        self.invited.1.contains(&seat)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bounded_number_are_invited_and_only_while_members_are_few() {
        let (mut invitations, now) = (Invitations::default(), Mono(100_000_000));
        let mut told = |index, rank| invitations.rank(now, Seat { feeder: 0, index }, rank);
        assert_eq!([3, 16, 254, 255].map(|rank| told(0, rank)), [3, 1, 15, 15]);
        assert_eq!((0..5000).filter(|index| told(*index, 200) < NOMINAL_QUOTA).count(), MOST_INVITED);

        let seat = Seat { feeder: 0, index: 0 };
        (0..5000).for_each(|_| invitations.on_vote(now, 200));
        assert_eq!(invitations.rank(now, seat, 200), 12);
        (0..AMPLE_VOTES).for_each(|_| invitations.on_vote(now, 3));
        assert_eq!(invitations.rank(now, seat, 200), 200);
        assert_eq!(invitations.rank(now + 2 * PERIOD, seat, 200), 12);
    }
}
