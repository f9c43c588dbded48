//! Which hellos a relay answers. The devices of those that it sheds ask again.

use std::time::Duration;

use nordlicht_core::Mono;

use nordlicht_core::pacer::Pacer;

/// After this long without an empty receive queue, hellos are shed until there is one. A hello that waits
/// gives its device a loose clock.
const BACKLOG: Duration = Duration::from_millis(40);
/// The least time between two welcomes, on average. They are five times as long as hellos, and share a link with
/// commands and digests. At this pace they fill half of a gigabit.
const GAP: Duration = Duration::from_nanos(2500);
/// Welcomes that may leave at once. Bundled, they fit an interface's default queue.
const BURST: u32 = 7000;
/// A device tries again within 3.2 s.
const PRESSED: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct HelloLimiter {
    behind_since: Option<Mono>,
    welcomes: Pacer,
    pressed_until: Mono,
}

impl HelloLimiter {
    pub fn on_batch(&mut self, now: Mono, more_waiting: bool) {
        self.behind_since = more_waiting.then(|| self.behind_since.unwrap_or(now));
    }

    pub fn admits(&mut self, now: Mono) -> bool {
        let admits = self.behind_since.is_none_or(|since| now.since(since) < BACKLOG)
            && self.welcomes.wait(now, GAP * (BURST - 1)).is_zero();
        if !admits {
            self.pressed_until = now + PRESSED;
        }
        admits
    }

    /// Whether a device may have tried its concentrator in vain only because this relay shed the hello.
    pub fn is_pressed(&self, now: Mono) -> bool {
        now < self.pressed_until
    }

    /// Only answers count, so forged and replayed hellos take nothing from the others.
    pub fn on_welcome(&mut self, now: Mono) {
        self.welcomes.spend(now, GAP);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_storm_gets_a_burst_and_then_the_pace() {
        let mut limiter = HelloLimiter::default();
        let mut answered_in = |ms: std::ops::Range<u64>| {
            let mut answered = 0;
            for now in ms.flat_map(|ms| [Mono(ms * 1000); 8000]) {
                if limiter.admits(now) {
                    limiter.on_welcome(now);
                    answered += 1;
                }
            }
            answered
        };
        assert_eq!([0..1, 1..101, 5000..5001].map(&mut answered_in), [7000, 40_000, 7000]);
    }
}
