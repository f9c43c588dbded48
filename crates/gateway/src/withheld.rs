//! Windows with acked readings whose totals wait, since the copy lacks other readings of them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use itertools::Itertools;
use nordlicht_core::Mono;
use nordlicht_wire::{FeederId, Window};

/// Usually the next commit or the one after publishes it, as while two gateways own a feeder.
const NAMED_AFTER: Duration = Duration::from_secs(1);

/// Each with the time of its first ack.
#[derive(Default)]
pub struct Withheld(BTreeMap<(FeederId, Window), Mono>);

impl Withheld {
    pub fn on_acked(&mut self, now: Mono, feeder: FeederId, window: Window) {
        self.0.entry((feeder, window)).or_insert(now);
    }

    pub fn on_published(&mut self, feeder: FeederId, window: Window) {
        self.0.remove(&(feeder, window));
    }

    pub fn retain(&mut self, is_kept: impl Fn(FeederId, Window) -> bool) {
        self.0.retain(|(feeder, window), _| is_kept(*feeder, *window));
    }

    /// For each feeder, from the first to the last.
    pub fn named(&self, now: Mono) -> Vec<(FeederId, Range<Window>)> {
        let overdue = self.0.iter().filter(|(_, since)| now.since(**since) >= NAMED_AFTER);
        let each = overdue.map(|(&(feeder, window), _)| (feeder, window..window.plus(1)));
        each.coalesce(|a, b| if a.0 == b.0 { Ok((a.0, a.1.start..b.1.end)) } else { Err((a, b)) }).collect()
    }
}
