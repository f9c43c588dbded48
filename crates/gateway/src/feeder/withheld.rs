//! Windows with acked readings whose totals wait, since the copy lacks other readings of them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_wire::Window;

use crate::disk::Ticket;

/// Usually the next commit or the one after publishes it, as while two gateways own a feeder.
const NAMED_AFTER: Duration = Duration::from_secs(1);
/// A former owner that isn't the copy never learns that a window is published. It names it in so many strong beats, and the aggregators remember.
const LAST_BEATS: u8 = 10;

struct Wait {
    first_ack: Mono,
    beats_left: u8,
    /// The commit of this gateway's log that a new owner waits for before it can publish the window.
    answered_by: Option<Ticket>,
}

impl Wait {
    fn is_overdue(&self, now: Mono) -> bool {
        now.since(self.first_ack) >= NAMED_AFTER
    }
}

#[derive(Default)]
pub struct Withheld(BTreeMap<Window, Wait>);

impl Withheld {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, window: Window) -> bool {
        self.0.contains_key(&window)
    }

    pub fn on_acked(&mut self, now: Mono, window: Window) {
        let new = Wait { first_ack: now, beats_left: LAST_BEATS, answered_by: None };
        self.0.entry(window).or_insert(new).answered_by = None;
    }

    /// A new owner's commit has all of this window. The answer to it leaves once `ticket` is on disk.
    pub fn on_agreed(&mut self, window: Window, ticket: Ticket) {
        if let Some(wait) = self.0.get_mut(&window) {
            wait.answered_by.get_or_insert(ticket);
        }
    }

    pub fn on_answered(&mut self, committed: Ticket) {
        self.0.retain(|_, wait| wait.answered_by.is_none_or(|ticket| ticket > committed));
    }

    pub fn on_published(&mut self, window: Window) {
        self.0.remove(&window);
    }

    /// From the first to the last that the aggregators have to be told of. Call it with each strong beat.
    pub fn name(&mut self, now: Mono, floor: Window, has_intake: bool) -> Option<Range<Window>> {
        self.0.retain(|window, wait| {
            wait.beats_left -= u8::from(wait.is_overdue(now) && !has_intake);
            *window >= floor && wait.beats_left > 0
        });
        let mut overdue = self.0.iter().filter(|(_, wait)| wait.is_overdue(now)).map(|(window, _)| *window);
        let first = overdue.next()?;
        Some(first..overdue.next_back().unwrap_or(first).plus(1))
    }
}
