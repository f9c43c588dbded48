//! How fast a relay sends. Tunnels and other virtual interfaces drop what overruns their queue, and tell the
//! socket nothing, so a relay sends no faster than its deadlines need.

use std::time::Duration;

use nordlicht_core::Mono;

use nordlicht_core::pacer::Pacer;

/// The time in which a step's first copies leave. Slow links go first, and quick ones have this long to spare.
const FIRST_COPIES: Duration = Duration::from_millis(24);
/// The time between two copies at a small relay. It is about what one thread needs.
const LONGEST_GAP: Duration = Duration::from_micros(4);
/// Copies that may leave at once. An interface's queue holds 1,000 by default.
const BURST: u32 = 768;
/// Renewals leave the rest of the burst to a change that may follow.
const RENEWAL_BURST: u32 = 384;
/// A thread that is behind the pace has no more copies ahead of it than two batches.
const IN_HAND: u32 = 2 * super::BATCH as u32;

/// What a command brings, the least urgent first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum News {
    #[default]
    Renewal,
    /// A change that is small beside those just before it, as in a ramp.
    Correction,
    Step,
}

#[derive(Default)]
pub struct Throttle {
    /// The listeners that wait for this relay's copy of a change.
    pub first_copies: usize,
    copies: Pacer,
}

impl Throttle {
    /// Whether so many threads are behind the pace, and too few for it. If as many as it should need are behind, the
    /// cores are busy, and more would make it worse.
    pub fn needs_more_than(&self, now: Mono, news: News, senders: usize) -> bool {
        self.gap(news) * (senders as u32) < LONGEST_GAP
            && self.copies.wait(now, self.gap(news) * IN_HAND * senders as u32).is_zero()
    }

    /// The time until so many copies may leave.
    pub fn wait(&self, now: Mono, news: News, copies: usize) -> Duration {
        let burst = if news == News::Renewal { RENEWAL_BURST } else { BURST };
        self.copies.wait(now, self.gap(News::Step) * burst.saturating_sub(copies as u32))
    }

    pub fn on_sent(&mut self, now: Mono, news: News, copies: usize) {
        self.copies.spend(now, self.gap(news) * copies as u32);
    }

    /// All but steps go at half the pace, so that they build no queue further on for a step to wait in. A small relay
    /// doesn't slow down for a ramp, so it has time for the second copies.
    fn gap(&self, news: News) -> Duration {
        let needed = FIRST_COPIES / self.first_copies.max(1) as u32;
        match news {
            News::Step => needed.min(LONGEST_GAP),
            News::Correction => (2 * needed).min(LONGEST_GAP),
            News::Renewal => 2 * needed.min(LONGEST_GAP),
        }
    }
}
