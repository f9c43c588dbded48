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

use crate::storage::Read;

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

    /// `ledger_from` is the first span that the marks in commits cover whole.
    pub fn tick(&mut self, now: Mono, ledger_from: Span, reads: &mut Vec<Read>) {
        for (key, feeders) in
            self.due.extract_if(.., |key, _| !self.walks.contains_key(key)).collect::<Vec<_>>()
        {
            let before = if key.1 == Depth::History { ledger_from } else { Span(u64::MAX) };
            self.walks.insert(
                key,
                Walk { feeders: feeders.into_iter().collect(), before, step: (0, None), retry: now },
            );
        }
        for walk in self.walks.values_mut().filter(|walk| now >= walk.retry) {
            self.next_id = self.next_id.wrapping_add(1);
            (walk.step, walk.retry) = ((self.next_id, None), now + REPEAT);
            reads.push(Read::List { id: self.next_id, feeders: walk.feeders.clone(), before: walk.before });
        }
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
        self.walks.retain(|key, walk| match walk.step {
            (step, _) if key.0 != peer || step != id => true,
            (_, Some(rest)) => {
                (walk.before, walk.retry) = (rest, now);
                true
            }
            (_, None) => false,
        });
    }
}
