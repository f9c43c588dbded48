//! Offers a feeder's owner the recent readings that this gateway has of it, but is no longer a holder of.
//!
//! The marks in each commit keep owner and copy equal, and sealing unites whatever is older than their ledgers.
//! The two need offers between them only after damage, which their ledgers don't show.

use std::collections::BTreeMap;
use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_wire::FeederId;

use crate::disk::Ticket;
use crate::disk::log::Log;

/// An offer is repeated at this interval until all of it is taken.
const REPEAT: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Scope {
    /// The peer's feeders that this gateway doesn't hold.
    Former,
    /// Also those that both hold.
    Shared,
}

pub struct Offer {
    pub id: u64,
    scope: Scope,
    /// Of this map's feeders in its scope, all that this gateway has readings of.
    pub feeders: Vec<FeederId>,
    pub map_version: u64,
    retry: Mono,
    /// The commit that holds whatever caused it.
    after: Ticket,
    /// It could not wait for that commit, so it has to be made again.
    early: bool,
}

pub struct Offers {
    next_id: u64,
    /// Both by peer.
    due: BTreeMap<u16, Scope>,
    open: BTreeMap<u16, Offer>,
}

impl Offers {
    pub fn new(boot: u64) -> Self {
        Self { next_id: boot, due: BTreeMap::new(), open: BTreeMap::new() }
    }

    pub fn plan(&mut self, peer: u16, scope: Scope) {
        self.due.entry(peer).and_modify(|due| *due = scope.max(*due)).or_insert(scope);
    }

    /// An offer of feeders that have since moved on may never be taken, so it is made anew.
    pub fn withdraw(&mut self, peer: u16) {
        if let Some(offer) = self.open.remove(&peer) {
            self.plan(peer, offer.scope);
        }
    }

    pub fn retain(&mut self, exists: impl Fn(u16) -> bool) {
        self.due.retain(|peer, _| exists(*peer));
        self.open.retain(|peer, _| exists(*peer));
    }

    /// The widest scope of what `peer` has yet to take.
    pub fn owed(&self, peer: u16) -> Option<Scope> {
        self.due.get(&peer).copied().max(self.open.get(&peer).map(|offer| offer.scope))
    }

    /// The offers to list and send now, with their peers. `feeders` tells those of a new one.
    pub fn tick(
        &mut self,
        now: Mono,
        map_version: u64,
        log: &Log,
        feeders: impl Fn(u16, Scope) -> Vec<FeederId>,
    ) -> impl Iterator<Item = (u16, &Offer)> {
        let starting: Vec<_> = self.due.extract_if(.., |peer, _| !self.open.contains_key(peer)).collect();
        for (peer, scope) in starting {
            self.next_id = self.next_id.wrapping_add(1);
            let (id, feeders, after) = (self.next_id, feeders(peer, scope), log.barrier());
            self.open
                .insert(peer, Offer { id, scope, feeders, map_version, retry: now, after, early: false });
        }
        // A disk that takes no writes must still hand over what it has.
        let state = log.state;
        let is_ready =
            move |offer: &Offer| now >= offer.retry && (state.committed >= offer.after || state.failed);
        self.open.iter_mut().filter(move |(_, offer)| is_ready(offer)).map(move |(peer, offer)| {
            (offer.retry, offer.early) = (now + REPEAT, offer.early || state.committed < offer.after);
            (*peer, &*offer)
        })
    }

    pub fn on_taken(&mut self, peer: u16, id: u64) {
        let taken = self.open.extract_if(peer..=peer, |_, offer| offer.id == id).next();
        if let Some((_, offer)) = taken.filter(|(_, offer)| offer.early) {
            self.plan(peer, offer.scope);
        }
    }
}
