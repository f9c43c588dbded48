//! Keeps a node's map up to date, and the seat tables that it needs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use nordlicht_wire::FeederId;

use crate::map_update::{Edition, MapUpdate};
use crate::message::member::MemberMessage;
use crate::message::roster::{RosterQuestion, SEATS_IN_AN_ANSWER};
use crate::products::Amendment;
use crate::roster::SeatTable;
use crate::{Message, Mono, NodeId, Outbox, Placement, Role, Roster};

/// An unanswered fetch is repeated after this, at the next coordinator.
const RETRY: Duration = Duration::from_millis(150);
/// On a slow link, a question for tables is given up to so many times as long.
const MOST_SLOWNESS: u32 = 32;
const OFFER_LIFE: Duration = Duration::from_millis(700);
/// How long a node keeps the table of a feeder that it doesn't serve. Devices go on sending to one that has lost it.
const GUEST_LIFE: Duration = Duration::from_secs(40);
/// Anybody can send a frame that names a feeder, so only this many tables are fetched for that reason.
const MAX_GUESTS: usize = 256;
const FEEDERS_IN_A_QUESTION: usize = 1024;

const _: () =
    assert!(OFFER_LIFE.as_millis() > 2 * super::ECHOES.as_millis(), "an offer outlasts a lost echo");

#[derive(Debug)]
pub struct Fetcher {
    me: NodeId,
    pub current: Option<Edition>,
    /// Since when a newer map than `current` has been on offer.
    pub behind_since: Option<Mono>,
    /// The map version that each coordinator last named, and when.
    offers: BTreeMap<NodeId, (u64, Mono)>,
    /// Picks among the coordinators that offer. Nodes start at different places, and so share out the work.
    rotation: usize,
    /// Until when the last fetch of each kind may still be answered.
    map_due: Option<Mono>,
    tables_due: Option<Mono>,
    /// It doubles with each repeat of a question for tables, and halves with each prompt answer.
    slowness: u32,
    /// When the open question was put, unless it has been repeated.
    asked: Option<Mono>,
    /// Feeders that it doesn't serve, and since when it has a reason to keep their tables.
    guests: BTreeMap<FeederId, Mono>,
    /// The tables that it needs, and lacks or has outdated.
    missing: BTreeSet<FeederId>,
    /// A roster from the node's disk, until there is a map to put its tables into.
    saved: Option<Arc<Roster>>,
    last_tick: Mono,
}

impl Fetcher {
    pub fn new(me: NodeId) -> Self {
        let (current, offers, map_due, tables_due, guests, missing, last_tick) = Default::default();
        Self {
            me,
            current,
            behind_since: None,
            offers,
            rotation: me.index.into(),
            map_due,
            tables_due,
            slowness: 1,
            asked: None,
            guests,
            missing,
            saved: None,
            last_tick,
        }
    }

    pub fn on_offer(&mut self, now: Mono, from: NodeId, map_version: u64) {
        self.offers.insert(from, (map_version, now));
    }

    pub fn on_update(&mut self, now: Mono, update: MapUpdate, amendments: &[Amendment]) {
        if update.id.version <= self.map_version() {
            return;
        }
        self.map_due = None;
        let Some(new) = update.apply_with(amendments, self.current.as_ref()) else { return };
        self.behind_since = None;
        self.missing.clear();
        for ((feeder, placement), roll) in
            (0..=FeederId::MAX).zip(&new.map.placements).zip(new.roster.feeders())
        {
            if serves(self.me, placement) {
                self.guests.remove(&feeder);
            } else if roll.table().is_some() || self.guests.contains_key(&feeder) {
                self.guests.entry(feeder).or_insert(now);
            } else {
                continue;
            }
            if roll.table().is_none_or(|table| table.revision() < roll.revision()) {
                self.missing.insert(feeder);
            }
        }
        self.current = Some(new);
        self.saved.take().into_iter().for_each(|saved| self.take_tables_of(saved));
    }

    pub fn take_tables_of(&mut self, saved: Arc<Roster>) {
        if self.current.is_none() {
            self.saved = Some(saved);
            return;
        }
        let tables = self.missing.iter().filter_map(|feeder| Some((*feeder, saved.table(*feeder)?.clone())));
        self.on_tables(tables.collect());
    }

    pub fn on_tables(&mut self, tables: Vec<(FeederId, Arc<SeatTable>)>) {
        let Some(Edition { roster, .. }) = &mut self.current else { return };
        for (feeder, table) in tables {
            let Some(roll) = roster.roll(feeder).filter(|_| self.missing.contains(&feeder)) else { continue };
            // An answer to a repeated question must not start a second series of them.
            self.tables_due = None;
            if self.asked.take().is_some_and(|at| self.last_tick.since(at) < RETRY * self.slowness / 4) {
                self.slowness = self.slowness.div_ceil(2);
            }
            let revision = table.revision();
            if revision >= roll.revision() {
                self.missing.remove(&feeder);
            }
            if roll.table().is_none_or(|held| held.revision() < revision) {
                Arc::make_mut(roster).set_table(feeder, Some(table));
            }
        }
    }

    pub fn has_its_tables(&self) -> bool {
        self.missing.is_empty()
    }

    pub fn want_table(&mut self, feeder: FeederId) {
        let roll = self.current.as_ref().and_then(|current| current.roster.roll(feeder));
        if roll.is_some_and(|roll| roll.table().is_none())
            && self.guests.len() < MAX_GUESTS
            && self.missing.insert(feeder)
        {
            self.guests.entry(feeder).or_insert(self.last_tick);
        }
    }

    pub fn tick(&mut self, now: Mono, out: &mut Outbox) {
        self.last_tick = now;
        self.ask(now, out);
        let Some(Edition { roster, .. }) = &mut self.current else { return };
        for (feeder, _) in self.guests.extract_if(.., |_, since| now.since(*since) >= GUEST_LIFE) {
            self.missing.remove(&feeder);
            Arc::make_mut(roster).set_table(feeder, None);
        }
    }

    pub fn ask(&mut self, now: Mono, out: &mut Outbox) {
        let is_behind = self.offering(now, self.map_version() + 1).next().is_some();
        self.behind_since = is_behind.then(|| self.behind_since.unwrap_or(now));
        if let Some(source) = self.source(now, self.map_due, self.map_version() + 1) {
            self.map_due = Some(now + RETRY);
            let held = self.current.as_ref().map(|current| current.id);
            out.send(source, Message::Member(MemberMessage::FetchMap { held }));
        }
        let Some(current) = self.current.as_ref().filter(|_| !self.missing.is_empty()) else { return };
        let roster = current.roster.clone();
        if let Some(source) = self.source(now, self.tables_due, roster.version) {
            let feeders: Vec<_> = self.missing.iter().copied().take(FEEDERS_IN_A_QUESTION).collect();
            let first_seats = roster.roll(feeders[0]).map_or(0, |roll| roll.seats());
            self.asked = self.tables_due.is_none().then_some(now);
            self.slowness = MOST_SLOWNESS.min(self.slowness << u32::from(self.asked.is_none()));
            self.tables_due = Some(now + RETRY * self.slowness * (1 + first_seats / SEATS_IN_AN_ANSWER));
            let question = RosterQuestion::Tables(feeders);
            out.send(
                source,
                Message::Member(MemberMessage::AskRoster { id: 0, version: roster.version, question }),
            );
        }
    }

    /// A coordinator that has at least `map_version`, unless the last fetch may still be answered.
    fn source(&mut self, now: Mono, due: Option<Mono>, map_version: u64) -> Option<NodeId> {
        if due.is_some_and(|due| now < due) {
            return None;
        }
        let count = Some(self.offering(now, map_version).count()).filter(|&count| count > 0)?;
        self.rotation += usize::from(due.is_some());
        self.offering(now, map_version).nth(self.rotation % count)
    }

    fn offering(&self, now: Mono, map_version: u64) -> impl Iterator<Item = NodeId> {
        let stands = move |(version, at): (u64, Mono)| version >= map_version && now.since(at) < OFFER_LIFE;
        self.offers.iter().filter(move |(_, offer)| stands(**offer)).map(|(node, _)| *node)
    }

    fn map_version(&self) -> u64 {
        self.current.as_ref().map_or(0, |current| current.id.version)
    }
}

/// A gateway has all tables, since it keeps the whole roster for a restore.
fn serves(node: NodeId, placement: &Placement) -> bool {
    match node.role {
        Role::Gateway => true,
        Role::Relay => placement.relays.contains(&node.index),
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ClusterMap, Settings};

    #[test]
    fn a_question_for_tables_is_repeated_ever_more_rarely() {
        let (roster, settings) = (Arc::new(Roster::numbered(&[1], 1)), Settings::new(1, Default::default()));
        let (nodes, placements, owners) = Default::default();
        let map = Arc::new(ClusterMap { version: 1, nodes, placements, owners, roster_version: 1, settings });
        let (mut fetcher, mut out) = (Fetcher::new(Role::Relay.node(0)), Outbox::default());
        let id = crate::map_update::MapId { version: 1, checksum: 0 };
        (fetcher.current, fetcher.missing) = (Some(Edition { id, map, roster }), [0].into());
        for now in (0..1000).map(|tick| Mono(tick * 10_000)) {
            fetcher.on_offer(now, Role::Coordinator.node(0), 1);
            fetcher.tick(now, &mut out);
        }
        assert_eq!(out.0.len(), 7, "in 10 s");
    }
}
