//! What one search of the log looks for. A search walks whole indexes, so it should serve as many feeders as it can.

use std::collections::BTreeSet;
use std::ops::Range;

use nordlicht_wire::{FeederId, Window};
use rustc_hash::FxHashMap;

use crate::Span;

/// Windows of feeders, as a bit for each window of a span.
#[derive(Default)]
pub struct Sought(FxHashMap<(FeederId, Span), u64>);

impl Sought {
    /// The `windows` are of one span, as a block's are.
    pub fn add(&mut self, feeder: FeederId, windows: Range<Window>) {
        *self.0.entry((feeder, Span::of(windows.start))).or_default() |= bits(&windows);
    }

    pub(super) fn touches(&self, feeder: FeederId, windows: &Range<Window>) -> bool {
        self.0.get(&(feeder, Span::of(windows.start))).is_some_and(|sought| sought & bits(windows) != 0)
    }

    pub(super) fn spans(&self) -> BTreeSet<Span> {
        self.0.keys().map(|(_, span)| *span).collect()
    }
}

fn bits(windows: &Range<Window>) -> u64 {
    const { assert!(Span::WINDOWS < 64) };
    let first = Span::of(windows.start).windows().start;
    (1 << (windows.end.0 - first.0).min(Span::WINDOWS)) - (1 << (windows.start.0 - first.0))
}
