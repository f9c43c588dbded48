//! The part of a figure that has lasted.

use std::time::Duration;

use nordlicht_core::Mono;

/// Its least, or its most, in the last `N` spans of time. The last of those has not ended.
pub struct Lasting<T, const N: usize = 2> {
    spans: [T; N],
    next: Mono,
}

impl<T: Copy + Default, const N: usize> Default for Lasting<T, N> {
    fn default() -> Self {
        Self { spans: [T::default(); N], next: Mono(0) }
    }
}

impl<T: Copy + std::ops::Sub<Output = T>, const N: usize> Lasting<T, N> {
    pub fn note(&mut self, now: Mono, figure: T, span: Duration, pick: impl Fn(T, T) -> T) -> T {
        if now >= self.next {
            self.spans.rotate_right(1);
            (self.spans[0], self.next) = (figure, now + span);
        }
        self.spans[0] = pick(self.spans[0], figure);
        self.spans.into_iter().fold(figure, pick)
    }

    pub fn lower(&mut self, by: T) {
        self.spans = self.spans.map(|span| span - by);
    }
}
