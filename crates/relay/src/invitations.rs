//! Asks more meters to vote while a region has hardly any members running.
//!
//! A quota travels in commands, and those need votes. So a relay that hears too few tells meters a rank that is within
//! the nominal quota. Controllers are still told the true one, and choose which votes they take.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use nordlicht_core::panel::NOMINAL_QUOTA;
use nordlicht_core::{Mono, lock};
use nordlicht_wire::Seat;
use rustc_hash::FxHashSet;

const PERIOD: Duration = Duration::from_secs(1);
/// The votes of 40 members in that time. The region's other relays hear at least as many again.
const AMPLE_VOTES: u32 = 200;
/// A fleet that starts all at once has no votes yet either. So only so many are invited,
const MOST_INVITED: usize = 1024;
/// in a time in which each of them greets again.
const MEMORY: Duration = Duration::from_secs(60);

/// One region's. The reception and the teller each have a clone, and share what it knows.
#[derive(Clone, Default)]
pub struct Invitations {
    shared: Arc<Shared>,
    /// [`AMPLE_VOTES`] and [`MOST_INVITED`] are halved so many times.
    halvings: u32,
}

#[derive(Default)]
struct Shared {
    /// Until this [`Mono`], nobody is invited, so nobody takes the lock.
    ample_until: AtomicU64,
    invited: Mutex<(Mono, FxHashSet<Seat>)>,
}

impl Invitations {
    /// Takes the share of the region's votes that come to this relay. Under a quarter, it expects and invites fewer.
    pub fn set_share(&mut self, share: f32) {
        self.halvings = if share > 0.0 { ((0.25 / share).log2() as u32).min(AMPLE_VOTES.ilog2()) } else { 0 };
    }

    /// The rank to tell a meter that has this one.
    pub fn rank(&self, now: Mono, seat: Seat, rank: u8) -> u8 {
        if rank >= NOMINAL_QUOTA && self.invites(now, seat) { rank / NOMINAL_QUOTA } else { rank }
    }

    /// Whether a meter beyond the nominal quota is to vote. It may have been told so before this relay's start.
    pub fn invites(&self, now: Mono, seat: Seat) -> bool {
        if now.0 < self.shared.ample_until.load(Relaxed) {
            return false;
        }
        let (since, invited) = &mut *lock(&self.shared.invited);
        if now.since(*since) >= MEMORY {
            (*since, *invited) = (now, FxHashSet::default());
        }
        if invited.len() < MOST_INVITED >> self.halvings {
            invited.insert(seat);
        }
        invited.contains(&seat)
    }
}

/// Counts the votes of one region's members, and ends the invitations while those are ample.
#[derive(Default)]
pub struct VoteCounter {
    since: Mono,
    votes: u32,
    members: f32,
}

impl VoteCounter {
    /// Takes the share of the region's meters that are members. Once that has halved, the votes so far say little.
    pub fn set_members(&mut self, share: f32, invitations: &Invitations) {
        if 2.0 * share <= std::mem::replace(&mut self.members, share) {
            (self.since, self.votes) = Default::default();
            invitations.shared.ample_until.store(0, Relaxed);
        }
    }

    #[inline]
    pub fn on_vote(&mut self, now: Mono, rank: u8, invitations: &Invitations) {
        if now.since(self.since) >= PERIOD {
            (self.since, self.votes) = (now, 0);
        }
        self.votes += u32::from(rank < NOMINAL_QUOTA);
        if self.votes == AMPLE_VOTES >> invitations.halvings {
            invitations.shared.ample_until.store((now + 2 * PERIOD).0, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bounded_number_are_invited_and_only_while_members_are_few() {
        let (invitations, mut counter, now) =
            (Invitations::default(), VoteCounter::default(), Mono(100_000_000));
        let told = |index, rank| invitations.rank(now, Seat { feeder: 0, index }, rank);
        assert_eq!([3, 16, 254, 255].map(|rank| told(0, rank)), [3, 1, 15, 15]);
        assert_eq!((0..5000).filter(|index| told(*index, 200) < NOMINAL_QUOTA).count(), MOST_INVITED);

        let seat = Seat { feeder: 0, index: 0 };
        (0..5000).for_each(|_| counter.on_vote(now, 200, &invitations.clone()));
        assert_eq!(invitations.rank(now, seat, 200), 12);
        (0..AMPLE_VOTES).for_each(|_| counter.on_vote(now, 3, &invitations.clone()));
        assert_eq!(invitations.rank(now, seat, 200), 200);
        assert_eq!(invitations.rank(now + 2 * PERIOD, seat, 200), 12);
    }
}
