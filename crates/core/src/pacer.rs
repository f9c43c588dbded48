//! A rate limit with a burst.

use std::time::Duration;

use crate::Mono;

/// The datagrams of hellos that a concentrator may send. Each holds 20, so all of its devices can greet at once, and
/// then once a second.
pub const HELLO_DATAGRAMS: Allowance = Allowance::new(100, 150);
/// Those that it may send beyond that while relays answer: enough for all of its devices to boot, with four hellos each.
pub const HELLO_RESERVE: Allowance = Allowance::new(4, 400);
/// The devices that a concentrator leaves to greet directly while no relay answers it.
pub const SCOUTS: Allowance = Allowance::new(8, 8);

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

/// A [`Pacer`] for things that each cost the same.
pub struct Allowance {
    pub per_s: u32,
    pub burst: u32,
    pacer: Pacer,
}

impl Allowance {
    const fn new(per_s: u32, burst: u32) -> Self {
        Self { per_s, burst, pacer: Pacer { clear: Duration::ZERO } }
    }

    pub const fn most_in(&self, seconds: u32) -> u32 {
        self.burst + seconds * self.per_s
    }

    /// How much of the burst is used up.
    pub fn spent(&self, now: Mono) -> u32 {
        self.pacer.wait(now, Duration::ZERO).as_micros().div_ceil(self.gap().as_micros()) as u32
    }

    /// Spends one, if any is left.
    pub fn take(&mut self, now: Mono) -> bool {
        let is_left = self.spent(now) < self.burst;
        if is_left {
            self.pacer.spend(now, self.gap());
        }
        is_left
    }

    fn gap(&self) -> Duration {
        Duration::from_secs(1) / self.per_s
    }
}
