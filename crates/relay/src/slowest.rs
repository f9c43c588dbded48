//! A gauge for one hop of the loop.

use std::time::Duration;

use nordlicht_core::Mono;

const FORGOTTEN: Duration = Duration::from_secs(3);

/// The longest time that it took in the last second or so.
#[derive(Clone, Copy, Default)]
pub struct Slowest {
    took: Duration,
    at: Mono,
}

impl Slowest {
    pub fn note(&mut self, now: Mono, took: Duration) {
        if took > self.took || now.since(self.at) > Duration::from_secs(1) {
            *self = Self { took, at: now };
        }
    }

    /// `None` while nothing passes.
    pub fn seconds(&self, now: Mono) -> Option<f64> {
        (now.since(self.at) < FORGOTTEN).then_some(self.took.as_secs_f64())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_relay_that_gets_no_more_commands_forgets_its_last_delay() {
        let mut slowest = Slowest::default();
        slowest.note(Mono(50_000_000), Duration::from_secs(45));
        assert_eq!([51, 60].map(|second| slowest.seconds(Mono(second * 1_000_000))), [Some(45.0), None]);
    }
}
