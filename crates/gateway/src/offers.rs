//! Offers this gateway's stored history to the gateways that ought to hold it, newest first.
//!
//! The marks in each commit keep two holders equal within the horizon. Offers cover what those can't: older
//! history, damage that only the disk shows, and feeders that this gateway no longer holds.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nordlicht_core::message::copy::{CopyMessage, SpanMark};
use nordlicht_core::{Message, Mono, Outbox, Role};
use nordlicht_store::Span;
use nordlicht_wire::FeederId;

use crate::log::Log;
use crate::storage::{Read, Ticket};

/// An offer is repeated at this interval until all of it is taken.
const REPEAT: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Depth {
    /// Only what is too old for the ledger.
    History,
    Everything,
}

/// One walk back through the log.
struct Walk {
    feeders: Vec<FeederId>,
    /// Spans from this one on are done.
    before: Span,
    /// The id of the step in progress, and where the next one starts, once that is known.
    step: (u64, Option<Span>),
    retry: Mono,
    /// The commit that holds whatever caused this walk.
    after: Ticket,
    /// It could not wait for that commit, so it has to be done again.
    early: bool,
}

pub struct Offers {
    next_id: u64,
    due: BTreeMap<(u16, Depth), BTreeSet<FeederId>>,
    walks: BTreeMap<(u16, Depth), Walk>,
}

impl Offers {
    pub fn new(boot: u64) -> Self {
        Self { next_id: boot, due: BTreeMap::new(), walks: BTreeMap::new() }
    }

    pub fn plan(&mut self, peer: u16, depth: Depth, feeder: FeederId) {
        self.due.entry((peer, depth)).or_default().insert(feeder);
    }

    /// Drops the offers of feeders that have since got another partner.
    pub fn retain(&mut self, is_partner: impl Fn(u16, FeederId) -> bool) {
        self.due.retain(|(peer, _), feeders| {
            feeders.retain(|feeder| is_partner(*peer, *feeder));
            !feeders.is_empty()
        });
        self.walks.retain(|(peer, _), walk| {
            walk.feeders.retain(|feeder| is_partner(*peer, *feeder));
            !walk.feeders.is_empty()
        });
    }

    /// Whether some of a feeder's history is not yet known to be with `peer`.
    pub fn is_open(&self, peer: u16, feeder: FeederId) -> bool {
        [(peer, Depth::History), (peer, Depth::Everything)].iter().any(|key| {
            self.due.get(key).is_some_and(|feeders| feeders.contains(&feeder))
                || self.walks.get(key).is_some_and(|walk| walk.feeders.binary_search(&feeder).is_ok())
        })
    }

    /// Whether no peer has yet to take anything of this span.
    pub fn have_passed(&self, span: Span) -> bool {
        self.due.is_empty() && self.walks.values().all(|walk| walk.before <= span)
    }

    /// The feeders whose newest readings are still on offer too. Some may be named twice.
    pub fn of_everything(&self) -> impl Iterator<Item = FeederId> {
        let due =
            self.due.iter().filter(|(key, _)| key.1 == Depth::Everything).flat_map(|(_, feeders)| feeders);
        let walks = self.walks.iter().filter(|(key, _)| key.1 == Depth::Everything);
        due.chain(walks.flat_map(|(_, walk)| &walk.feeders)).copied()
    }

    /// `ledger_from` is the first span that the marks in commits cover whole.
    pub fn tick(&mut self, now: Mono, ledger_from: Span, log: &Log, reads: &mut Vec<Read>) {
        let starting: Vec<_> = self.due.extract_if(.., |key, _| !self.walks.contains_key(key)).collect();
        for (key, feeders) in starting {
            let before = if key.1 == Depth::History { ledger_from } else { Span(u64::MAX) };
            let (feeders, step) = (feeders.into_iter().collect(), (self.next_id(), None));
            self.walks
                .insert(key, Walk { feeders, before, step, retry: now, after: log.barrier(), early: false });
        }
        for walk in self.walks.values_mut().filter(|walk| now >= walk.retry) {
            // A disk that takes no writes must still hand over what it has.
            if log.state.committed >= walk.after || log.state.failed {
                walk.early |= log.state.committed < walk.after;
                walk.retry = now + REPEAT;
                reads.push(Read::List {
                    id: walk.step.0,
                    feeders: walk.feeders.clone(),
                    before: walk.before,
                });
            }
        }
    }

    fn next_id(&mut self) -> u64 {
        self.next_id = self.next_id.wrapping_add(1);
        self.next_id
    }

    pub fn on_listed(
        &mut self,
        now: Mono,
        id: u64,
        spans: Vec<SpanMark>,
        rest: Option<Span>,
        out: &mut Outbox,
    ) {
        let Some((&(peer, _), walk)) = self.walks.iter_mut().find(|(_, walk)| walk.step.0 == id) else {
            return;
        };
        walk.step.1 = rest;
        if spans.is_empty() {
            self.on_taken(now, peer, id);
        } else {
            out.send(Role::Gateway.node(peer), Message::Copy(CopyMessage::Offer { id, spans }));
        }
    }

    pub fn on_taken(&mut self, now: Mono, peer: u16, id: u64) {
        let next_id = self.next_id();
        let Some((&key, walk)) = self.walks.iter_mut().find(|(key, walk)| (key.0, walk.step.0) == (peer, id))
        else {
            return;
        };
        if let Some(rest) = walk.step.1 {
            (walk.before, walk.step, walk.retry) = (rest, (next_id, None), now);
        } else if let Some(walk) = self.walks.remove(&key).filter(|walk| walk.early) {
            self.due.entry(key).or_default().extend(walk.feeders);
        }
    }
}
