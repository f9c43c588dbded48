//! Which meters vote on a region's frequency.

use nordlicht_core::message::control::Vote;
use nordlicht_core::{ClusterTime, Roster};
use nordlicht_wire::{ReadingHead, phase_ms};

pub const NOMINAL_MHZ: i32 = 50_000;
/// A vote that took longer than this to arrive says nothing about the present.
pub const MAX_AGE_MS: u64 = 150;
/// How far ahead a device's clock may be.
pub const MAX_LEAD_MS: u64 = Vote::MAX_LEAD_MS as u64;

/// A region's votes in each window that pass through gateways.
const GATEWAY_VOTES: u32 = 4_000;

/// The share of a region's votes that gateways pass on.
pub fn gateway_share(enrolled: u32) -> f64 {
    (f64::from(GATEWAY_VOTES) / f64::from(enrolled.max(1))).min(1.0)
}

/// The devices of each region whose enrolment has no end.
pub fn region_sizes(roster: &Roster) -> Vec<u32> {
    let regions = roster.feeders().iter().map(|roll| usize::from(roll.region) + 1).max().unwrap_or(0);
    let mut sizes = vec![0; regions];
    for roll in roster.feeders() {
        sizes[usize::from(roll.region)] += roll.runs.open();
    }
    sizes
}

/// The seat's phase stands in for the stated time, so that meters can't crowd into one millisecond.
#[inline]
pub fn sample_ms(head: &ReadingHead) -> u64 {
    head.window().start_ms() + u64::from(phase_ms(head.seat))
}

/// The sample times that count.
#[inline]
pub fn fresh_ms(now: ClusterTime) -> std::ops::RangeInclusive<u64> {
    now.ms().saturating_sub(MAX_AGE_MS)..=now.ms() + MAX_LEAD_MS
}

/// Whether a reading is its window's vote, and recent enough to count.
#[inline]
pub fn is_fresh(now: ClusterTime, head: &ReadingHead) -> bool {
    head.votes() && fresh_ms(now).contains(&sample_ms(head))
}
