//! A gauge for one hop of the loop.

use std::time::Duration;

use nordlicht_core::Mono;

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

    pub fn seconds(&self) -> f64 {
        self.took.as_secs_f64()
    }
}
