//! Keeps a node's map and roster up to date.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crate::message::member::MemberMessage;
use crate::roster::{Assembly, Page, Patch};
use crate::{ClusterMap, Message, Mono, NodeId, Outbox, Roster};

/// An unanswered fetch is repeated after this, at the next coordinator.
const RETRY: Duration = Duration::from_millis(150);
const OFFER_LIFE: Duration = Duration::from_millis(700);

#[derive(Debug, Default)]
pub struct Fetcher {
    /// A map and a roster with the same feeders.
    pub current: Option<(Arc<ClusterMap>, Arc<Roster>)>,
    newest_map: Option<Arc<ClusterMap>>,
    newest_roster: Option<Arc<Roster>>,
    assembly: Assembly,
    /// The map version that each coordinator last named, and when.
    offers: BTreeMap<NodeId, (u64, Mono)>,
    /// Picks among the coordinators that offer.
    turn: usize,
    map_asked: Option<Mono>,
    page_asked: Option<Mono>,
}

impl Fetcher {
    /// Nodes that start at different turns share out the work among the coordinators.
    pub fn new(turn: usize) -> Self {
        Self { turn, ..Self::default() }
    }

    /// It may name nodes that the current one doesn't, while its roster is on the way.
    pub fn newest_map(&self) -> Option<&Arc<ClusterMap>> {
        self.newest_map.as_ref()
    }

    pub fn on_offer(&mut self, now: Mono, from: NodeId, map_version: u64) {
        self.offers.insert(from, (map_version, now));
    }

    pub fn on_map(&mut self, map: Arc<ClusterMap>) {
        if map.version > self.map_version() {
            self.map_asked = None;
            self.newest_map = Some(map);
            self.publish();
        }
    }

    pub fn on_page(&mut self, page: Page) {
        if page.version > self.assembly.version.max(self.roster_version()) {
            self.assembly = Assembly::new(page.version);
        }
        if self.assembly.needs(&page) {
            self.page_asked = None;
            if let Some(roster) = self.assembly.add(page) {
                self.newest_roster = Some(Arc::new(roster));
                self.publish();
            }
        }
    }

    pub fn on_patch(&mut self, patch: Patch) {
        self.page_asked = None;
        if let Some(roster) = self.newest_roster.as_ref().and_then(|old| old.patched(patch)) {
            (self.newest_roster, self.assembly) = (Some(Arc::new(roster)), Assembly::default());
            self.publish();
        }
    }

    pub fn ask(&mut self, now: Mono, out: &mut Outbox) {
        if let Some(source) = self.source(now, self.map_asked, self.map_version() + 1) {
            self.map_asked = Some(now);
            out.send(source, Message::Member(MemberMessage::FetchMap));
        }
        let wanted = self.newest_map.as_ref().map_or(0, |map| map.roster_version);
        if wanted > self.roster_version()
            && let Some(source) = self.source(now, self.page_asked, self.map_version())
        {
            let is_first_try = wanted > self.assembly.version;
            if is_first_try {
                self.assembly = Assembly::new(wanted);
            }
            self.page_asked = Some(now);
            let Assembly { version, cursor, .. } = self.assembly;
            let fetch = match &self.newest_roster {
                Some(old) if is_first_try => MemberMessage::FetchRosterPatch { since: old.version },
                _ => MemberMessage::FetchRoster { version, cursor },
            };
            out.send(source, Message::Member(fetch));
        }
    }

    /// A coordinator that has at least `map_version`, unless the last fetch may still be answered.
    fn source(&mut self, now: Mono, asked: Option<Mono>, map_version: u64) -> Option<NodeId> {
        if asked.is_some_and(|asked| now.since(asked) < RETRY) {
            return None;
        }
        let able =
            self.offers.iter().filter(|(_, offer)| offer.0 >= map_version && now.since(offer.1) < OFFER_LIFE);
        let count = Some(able.clone().count()).filter(|&count| count > 0)?;
        self.turn += usize::from(asked.is_some());
        able.map(|(node, _)| *node).nth(self.turn % count)
    }

    fn publish(&mut self) {
        let (Some(map), Some(roster)) = (&self.newest_map, &self.newest_roster) else { return };
        if map.placements.len() == roster.feeders().len() {
            self.current = Some((map.clone(), roster.clone()));
        } else if let Some((old, _)) = &mut self.current
            && old.settings.version < map.settings.version
        {
            // A roster can take seconds to fetch, and an order must not wait for it.
            let mut settings = map.settings.clone();
            settings.regions.truncate(old.settings.regions.len());
            Arc::make_mut(old).settings = settings;
        }
    }

    fn map_version(&self) -> u64 {
        self.newest_map.as_ref().map_or(0, |map| map.version)
    }

    fn roster_version(&self) -> u64 {
        self.newest_roster.as_ref().map_or(0, |roster| roster.version)
    }
}
