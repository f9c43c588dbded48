//! A rate limit with a burst.

use std::time::Duration;

use nordlicht_core::Mono;

#[derive(Default)]
pub struct Pacer {
    /// When all that was spent would have left, at one in each gap. Gaps need a finer clock than [`Mono`].
    clear: Duration,
}

impl Pacer {
    /// The time until no more than `burst` is outstanding.
    pub fn wait(&self, now: Mono, burst: Duration) -> Duration {
        self.clear.saturating_sub(now.since(Mono(0)) + burst)
    }

    pub fn spend(&mut self, now: Mono, gaps: Duration) {
        self.clear = self.clear.max(now.since(Mono(0))) + gaps;
    }
}
