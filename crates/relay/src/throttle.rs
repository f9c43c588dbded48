//! How fast a relay sends. Tunnels and other virtual interfaces drop what overruns their queue, and tell the
//! socket nothing, so a relay sends no faster than its deadline needs.

use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::message::control::Purpose;

use crate::pacer::Pacer;

/// The time in which a change reaches the half of the listeners that have this relay as their first. Slow links
/// go first, and fast ones have this long to spare.
const FIRST_COPIES: Duration = Duration::from_millis(24);
/// The time between two copies at a small relay. It is about what one thread needs.
const LONGEST_GAP: Duration = Duration::from_micros(4);
/// Copies that may leave at once. An interface's queue holds 1,000 by default.
const BURST: u32 = 768;
/// Renewals leave the rest of the burst to a change that may follow.
const RENEWAL_BURST: u32 = 384;
/// Renewals go at half the pace, so that they build no queue further on for a change to wait in.
const RENEWAL_GAPS: u32 = 2;
/// Longer than the time between two commands of a region.
const ALONE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Throttle {
    listeners: u32,
    /// Until when all of its copies are first ones.
    alone_until: Option<Mono>,
    copies: Pacer,
}

impl Throttle {
    pub fn set_listeners(&mut self, listeners: usize) {
        self.listeners = listeners as u32;
    }

    pub fn on_partners(&mut self, now: Mono, is_alone: bool) {
        self.alone_until =
            if is_alone { Some(now + ALONE) } else { self.alone_until.filter(|until| now < *until) };
    }

    /// The threads that this pace needs. If they fall behind, the cores are busy, and more would make it worse.
    pub fn senders(&self) -> usize {
        LONGEST_GAP.as_nanos().div_ceil(self.gap().as_nanos().max(1)) as usize
    }

    /// The time until so many copies may leave.
    pub fn wait(&self, now: Mono, purpose: Purpose, copies: usize) -> Duration {
        let burst = if purpose == Purpose::Change { BURST } else { RENEWAL_BURST };
        self.copies.wait(now, self.gap() * burst.saturating_sub(copies as u32))
    }

    pub fn on_sent(&mut self, now: Mono, purpose: Purpose, copies: usize) {
        let gaps = if purpose == Purpose::Change { 1 } else { RENEWAL_GAPS };
        self.copies.spend(now, self.gap() * gaps * copies as u32);
    }

    fn gap(&self) -> Duration {
        let first = if self.alone_until.is_some() { self.listeners } else { self.listeners / 2 };
        (FIRST_COPIES / first.max(1)).min(LONGEST_GAP)
    }
}
