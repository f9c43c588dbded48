//! The part of a figure that has lasted.

use std::time::Duration;

use nordlicht_core::Mono;

/// Its least, or its most, in the last one to two spans of time.
#[derive(Default)]
pub struct Lasting<T> {
    spans: [T; 2],
    next: Mono,
}

impl<T: Copy + std::ops::Sub<Output = T>> Lasting<T> {
    pub fn note(&mut self, now: Mono, figure: T, span: Duration, pick: impl Fn(T, T) -> T) -> T {
        if now >= self.next {
            (self.spans, self.next) = ([self.spans[1], figure], now + span);
        }
        self.spans[1] = pick(self.spans[1], figure);
        pick(self.spans[0], self.spans[1])
    }

    pub fn lower(&mut self, by: T) {
        self.spans = self.spans.map(|span| span - by);
    }
}
