//! How an owner reads its feeders' registers: whom it asks when, and whether a copy is whole.
//!
//! It reads all of both relays' registers, so that the loss of one costs nothing. No load waits for an answer.

use std::collections::BTreeMap;
use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::loads::join::HEARD_MS;
use nordlicht_core::message::census::{Ask, Excerpt, Place};
use nordlicht_wire::FeederId;

/// A copy is fresh for this long after the request whose answer made it complete.
const FRESH: Duration = Duration::from_secs(2);
/// A relay is asked this often, at every second beat. A request that gets no answer is repeated less often.
const ASK_EVERY: Duration = Duration::from_millis(70);
const REPEAT_AFTER: Duration = Duration::from_millis(290);

/// When each relay is next asked.
#[derive(Default)]
pub struct Requests(BTreeMap<u16, Mono>);

impl Requests {
    pub fn is_due(&self, now: Mono, relay: u16) -> bool {
        self.0.get(&relay).is_none_or(|due| now >= *due)
    }

    pub fn on_asked(&mut self, now: Mono, relay: u16) {
        self.0.insert(relay, now + REPEAT_AFTER);
    }

    /// Only the answer to the last request lets the next one go, so that requests never pile up.
    pub fn on_answered(&mut self, asked: Mono, relay: u16) {
        if let Some(due) = self.0.get_mut(&relay).filter(|due| **due == asked + REPEAT_AFTER) {
            *due = asked + ASK_EVERY;
        }
    }
}

/// One relay of a feeder.
#[derive(Clone, Copy, Default)]
struct Source {
    relay: u16,
    copied: Place,
    /// The time of the last request that it has answered, or else when it became a source.
    answered: Mono,
    /// The same for an answer that reached the end of its log.
    completed: Option<Mono>,
    /// It has all of the other relay's register too.
    is_copied: bool,
}

/// How far one feeder's two registers have been read.
#[derive(Default)]
pub struct Progress {
    /// With the time at which the owner began to read.
    sources: Option<([Source; 2], Mono)>,
    is_complete: bool,
    has_listened: bool,
}

impl Progress {
    /// Call it before each load, with the feeder's relays.
    pub fn tick(&mut self, now: Mono, relays: [u16; 2]) {
        let new = |relay| Source { relay, answered: now, ..Source::default() };
        let (known, began) = self.sources.unwrap_or((relays.map(new), now));
        let sources =
            relays.map(|relay| known.into_iter().find(|it| it.relay == relay).unwrap_or(new(relay)));
        self.sources = Some((sources, began));

        let is_fresh = |it: &Source| it.completed.is_some_and(|at| now < at + FRESH);
        let none_has_more = sources.iter().all(|it| is_fresh(it) || now >= it.answered + FRESH);
        self.is_complete = sources.iter().any(|it| is_fresh(it) && (it.is_copied || none_has_more));
        self.has_listened = now.since(began).as_millis() >= HEARD_MS as u128;
    }

    /// See [`Joined::is_whole`](nordlicht_core::loads::join::Joined::is_whole). A new owner calls no seat silent before
    /// it could have heard it.
    pub fn is_whole(&self, hears_all: bool) -> bool {
        self.is_complete && (self.has_listened || hears_all)
    }

    /// What to ask of each relay.
    pub fn asks(&self, feeder: FeederId) -> impl Iterator<Item = (u16, Ask)> {
        let sources =
            self.sources.iter().flat_map(|(it, _)| &it[..1 + usize::from(it[0].relay != it[1].relay)]);
        sources.map(move |it| (it.relay, Ask { feeder, asker: 0, copied: it.copied }))
    }

    /// Returns false for an answer that this reader has not asked for, such as one to an earlier intake of its gateway.
    pub fn on_excerpt(&mut self, relay: u16, asked: Mono, excerpt: &Excerpt) -> bool {
        let sources = self.sources.iter_mut().flat_map(|(sources, _)| sources);
        let mut is_awaited = false;
        for source in sources.filter(|it| it.relay == relay && asked >= it.answered) {
            (source.copied, source.answered, source.is_copied) = (excerpt.until, asked, excerpt.is_copied);
            source.completed = excerpt.covers.is_some().then_some(asked).or(source.completed);
            is_awaited = true;
        }
        is_awaited
    }
}
