//! The highest of the recent values of a figure.

use std::time::Duration;

use nordlicht_core::Mono;

const PARTS: usize = 4;

#[derive(Clone, Copy, Default)]
pub struct Peak {
    /// Of this part of the span, and of those before.
    highest: [f32; PARTS + 1],
    began: Mono,
}

impl Peak {
    /// Without this, it starts from 0.
    pub fn starting(now: Mono, first: f32) -> Self {
        Self { highest: [first; PARTS + 1], began: now }
    }

    pub fn lower(&mut self, by: f32) {
        self.highest = self.highest.map(|it| (it - by).max(0.0));
    }

    /// The highest value of the last `span`, or of up to a quarter more. It stands through a pause of the values.
    pub fn note(&mut self, now: Mono, value: f32, span: Duration) -> f32 {
        if now.since(self.began) >= span / PARTS as u32 {
            self.highest.rotate_right(1);
            (self.highest[0], self.began) = (value, now);
        }
        self.highest[0] = self.highest[0].max(value);
        self.highest.into_iter().fold(value, f32::max)
    }
}
