//! Which blocks the gateways' logs have listed, and which of them to fetch from whom.
//!
//! A reading is acked once two gateways have fsynced it, and both nearly always have it in the same block. So a block
//! that two logs list is safely saved, whoever owns its feeder. A block that stays alone may be acked all the same, as
//! when the other log is gone. It becomes a *suspect*, for the published windows to decide.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use nordlicht_api::client::MOST_LIST_BYTES;
use nordlicht_api::reply::LogPage;
use nordlicht_core::message::query::{Listed, Tail};
use nordlicht_store::{Block, Span};
use nordlicht_wire::FeederId;
use rustc_hash::{FxHashMap, FxHashSet};

/// How often a log is listed: once for each commit of a feeder.
pub const LIST_EVERY: Duration = Duration::from_millis(400);
/// A block's twin is listed within this time, unless its gateway is in trouble.
const TWIN_PATIENCE: Duration = Duration::from_secs(1);
/// The windows are asked about a suspect half as often each time, down to this.
const LONGEST_PATIENCE: Duration = Duration::from_secs(32);

/// A block's span and fingerprint, which covers its feeder.
pub type BlockId = (Span, u64);

pub fn id_of(block: &Block) -> BlockId {
    (block.span(), block.fingerprint())
}

fn id_of_listed(block: &Listed) -> BlockId {
    (Span(block.span), block.fingerprint)
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// From this position of this boot.
    List(u64, u64),
    Pick(Vec<u64>),
}

#[derive(Default)]
pub struct Sightings {
    logs: BTreeMap<u16, Log>,
    /// The boots and positions of the gateways that have gone. One that was only unheard need not list its log again.
    left: BTreeMap<u16, (u64, u64)>,
    alone: FxHashMap<BlockId, Alone>,
    /// The blocks that the spool has, or that are to be picked.
    taken: BTreeMap<Span, FxHashSet<u64>>,
    /// Earlier spans are left to the audit.
    first: Span,
}

struct Alone {
    gateway: u16,
    feeder: FeederId,
    since: Instant,
    patience: Duration,
}

struct Log {
    boot: u64,
    position: u64,
    /// In the order of the log, each with the gateway that listed it first.
    to_pick: VecDeque<(Listed, u16)>,
    /// The request that is under way, and when it was made.
    asked: Option<(Request, Instant)>,
    due: Instant,
    /// It has listed all that it had then.
    listed_at: Option<Instant>,
    has_failed: bool,
}

impl Sightings {
    /// These `gateways` run, and the spans from `first` on are open.
    pub fn on_look(&mut self, now: Instant, gateways: &[u16], first: Span) {
        for (gone, log) in Vec::from_iter(self.logs.extract_if(.., |it, _| !gateways.contains(it))) {
            self.left.insert(gone, (log.boot, log.position));
            self.give_back(now, log.to_pick.into_iter());
        }
        for &gateway in gateways {
            let (boot, position) = self.left.remove(&gateway).unwrap_or_default();
            let (to_pick, asked, listed_at, has_failed) = Default::default();
            self.logs.entry(gateway).or_insert(Log {
                boot,
                position,
                to_pick,
                asked,
                due: now,
                listed_at,
                has_failed,
            });
        }
        if first > self.first {
            (self.first, self.taken) = (first, self.taken.split_off(&first));
            self.alone.retain(|(span, _), _| *span >= first);
        }
    }

    /// The spool has these blocks.
    pub fn on_spooled(&mut self, blocks: impl IntoIterator<Item = BlockId>) {
        for (span, fingerprint) in blocks.into_iter().filter(|(span, _)| *span >= self.first) {
            self.alone.remove(&(span, fingerprint));
            self.taken.entry(span).or_default().insert(fingerprint);
        }
    }

    /// What to ask now. Each gateway has one request at a time, so a slow one holds up no other.
    pub fn requests(&mut self, now: Instant) -> Vec<(u16, Request)> {
        let idle = self.logs.iter_mut().filter(|(_, log)| log.asked.is_none());
        let request = |(gateway, log): (&u16, &mut Log)| {
            let (mut bytes, mut url_bytes) = (0, 0);
            let picked = log.to_pick.iter().map_while(|(block, _)| {
                url_bytes += block.position.max(1).ilog10() as usize + 2;
                let had_room = bytes < Tail::PICKED_BYTES && url_bytes <= MOST_LIST_BYTES;
                bytes += block.len as usize;
                had_room.then_some(block.position)
            });
            let request = match Vec::from_iter(picked) {
                _ if log.has_failed && now < log.due => return None,
                positions if !positions.is_empty() => Request::Pick(positions),
                _ if now >= log.due => Request::List(log.boot, log.position),
                _ => return None,
            };
            log.asked = Some((request.clone(), now));
            Some((*gateway, request))
        };
        idle.filter_map(request).collect()
    }

    /// When [`Self::requests`] has the next, unless an answer comes first.
    pub fn next_due(&self) -> Option<Instant> {
        self.logs.values().filter(|log| log.asked.is_none()).map(|log| log.due).min()
    }

    /// The log, if it still waits for the answer to this request, and when that was made.
    fn answered(&mut self, gateway: u16, request: &Request) -> Option<(&mut Log, Instant)> {
        let log = self.logs.get_mut(&gateway)?;
        let (_, asked_at) = log.asked.take_if(|(asked, _)| asked == request)?;
        log.has_failed = false;
        Some((log, asked_at))
    }

    pub fn on_failed(&mut self, now: Instant, gateway: u16, request: &Request) {
        if let Some((log, _)) = self.answered(gateway, request) {
            (log.has_failed, log.due) = (true, now + LIST_EVERY);
        }
    }

    pub fn on_listed(
        &mut self,
        now: Instant,
        gateway: u16,
        request: &Request,
        LogPage { boot, listing }: LogPage,
    ) {
        let Some((log, asked_at)) = self.answered(gateway, request) else { return };
        (log.boot, log.position) = (boot, listing.next);
        if !listing.has_more {
            (log.due, log.listed_at) = (asked_at + LIST_EVERY, Some(asked_at));
        }
        let mut to_pick = VecDeque::new();
        // An index of release 0.4 has no fingerprints.
        for block in listing.blocks.into_iter().filter(|it| it.span >= self.first.0 && it.fingerprint != 0) {
            let (id, taken) = (id_of_listed(&block), self.taken.entry(Span(block.span)).or_default());
            if !taken.contains(&block.fingerprint) {
                let new = Alone { gateway, feeder: block.feeder, since: now, patience: TWIN_PATIENCE };
                let witness = self.alone.entry(id).or_insert(new).gateway;
                if witness != gateway {
                    self.alone.remove(&id);
                    taken.insert(block.fingerprint);
                    to_pick.push_back((block, witness));
                }
            }
        }
        self.logs.entry(gateway).and_modify(|log| log.to_pick = to_pick);
    }

    /// Returns those of the `blocks` that were asked for. A restarted gateway may have others at those positions.
    pub fn on_picked(
        &mut self,
        now: Instant,
        gateway: u16,
        request: &Request,
        mut blocks: Vec<Block>,
    ) -> Vec<Block> {
        let (Some((log, _)), Request::Pick(positions)) = (self.answered(gateway, request), request) else {
            return Vec::new();
        };
        let asked = log.to_pick.drain(..positions.len());
        let mut asked = FxHashMap::from_iter(asked.map(|it| (id_of_listed(&it.0), it)));
        blocks.retain(|block| asked.remove(&id_of(block)).is_some());
        self.give_back(now, asked.into_values());
        blocks
    }

    /// These are not to be had from the second gateway that listed them.
    fn give_back(&mut self, now: Instant, blocks: impl Iterator<Item = (Listed, u16)>) {
        for (block, gateway) in blocks.filter(|(block, _)| block.span >= self.first.0) {
            self.taken.entry(Span(block.span)).or_default().remove(&block.fingerprint);
            let alone = Alone { gateway, feeder: block.feeder, since: now, patience: TWIN_PATIENCE };
            self.alone.insert(id_of_listed(&block), alone);
        }
    }

    /// Offers the spans and feeders of the blocks that no other log has listed, although all that answer have had time to.
    /// If they are `accepted`, they are not offered again for twice as long.
    pub fn offer_suspects(
        &mut self,
        now: Instant,
        accepted: impl FnOnce(BTreeSet<(Span, FeederId)>) -> bool,
    ) {
        let is_slow = |log: &Log| log.asked.as_ref().is_some_and(|(_, at)| *at + TWIN_PATIENCE < now);
        let answering = self.logs.values().filter(|log| !log.has_failed && !is_slow(log));
        let Some(listed_at) = answering.map(|log| log.listed_at).min().unwrap_or(Some(now)) else { return };
        let is_due = |alone: &Alone| alone.since + alone.patience <= listed_at;
        let due = self.alone.iter().filter(|(_, alone)| is_due(alone));
        let suspects = BTreeSet::from_iter(due.map(|((span, _), alone)| (*span, alone.feeder)));
        if !suspects.is_empty() && accepted(suspects) {
            for alone in self.alone.values_mut().filter(|alone| is_due(alone)) {
                (alone.since, alone.patience) = (now, LONGEST_PATIENCE.min(2 * alone.patience));
            }
        }
    }
}

#[cfg(test)]
mod tests;
