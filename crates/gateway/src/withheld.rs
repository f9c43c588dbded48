//! Windows with acked readings whose totals wait, since the copy lacks other readings of them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use itertools::Itertools;
use nordlicht_core::Mono;
use nordlicht_wire::{FeederId, Window};

/// Usually the next commit or the one after publishes it, as while two gateways own a feeder.
const NAMED_AFTER: Duration = Duration::from_secs(1);
/// A former owner never learns that a window is published. It names it in so many beats, and the aggregators remember.
const LAST_BEATS: u8 = 20;

struct Wait {
    first_ack: Mono,
    beats_left: u8,
}

impl Wait {
    fn is_overdue(&self, now: Mono) -> bool {
        now.since(self.first_ack) >= NAMED_AFTER
    }
}

#[derive(Default)]
pub struct Withheld(BTreeMap<(FeederId, Window), Wait>);

impl Withheld {
    pub fn on_acked(&mut self, now: Mono, feeder: FeederId, window: Window) {
        self.0.entry((feeder, window)).or_insert(Wait { first_ack: now, beats_left: LAST_BEATS });
    }

    pub fn on_published(&mut self, feeder: FeederId, window: Window) {
        self.0.remove(&(feeder, window));
    }

    /// Call it with each beat. `has_intake` holds for the feeders that this gateway owns, or is handing over.
    pub fn age(&mut self, now: Mono, floor: Window, has_intake: impl Fn(FeederId) -> bool) {
        self.0.retain(|(feeder, window), wait| {
            wait.beats_left -= u8::from(wait.is_overdue(now) && !has_intake(*feeder));
            *window >= floor && wait.beats_left > 0
        });
    }

    /// For each feeder, from the first to the last.
    pub fn named(&self, now: Mono) -> Vec<(FeederId, Range<Window>)> {
        let overdue = self.0.iter().filter(|(_, wait)| wait.is_overdue(now));
        let each = overdue.map(|(&(feeder, window), _)| (feeder, window..window.plus(1)));
        each.coalesce(|a, b| if a.0 == b.0 { Ok((a.0, a.1.start..b.1.end)) } else { Err((a, b)) }).collect()
    }
}
