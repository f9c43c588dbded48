//! The highest of the recent values of a figure.

use std::time::Duration;

use nordlicht_core::Mono;

#[derive(Clone, Copy, Default)]
pub struct Peak {
    /// Of this period and of the last.
    highest: [f32; 2],
    began: Mono,
}

impl Peak {
    /// The highest value of the last one to two periods.
    pub fn note(&mut self, now: Mono, value: f32, period: Duration) -> f32 {
        if now.since(self.began) >= period {
            (self.highest, self.began) = ([value, self.highest[0]], now);
        }
        self.highest[0] = self.highest[0].max(value);
        self.highest[0].max(self.highest[1])
    }
}
