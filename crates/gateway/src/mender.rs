//! Fetches the readings that another gateway holds and this one lacks, newest first.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use nordlicht_core::message::copy::SpanMark;
use nordlicht_core::message::query::QueryMessage;
use nordlicht_core::{Message, Mono, Outbox, Role};
use nordlicht_store::Span;
use nordlicht_wire::{FeederId, Window};

/// Beyond this, wants are dropped. Whatever found them finds them again.
const MOST_WANTS: usize = 50_000;
const MOST_ABSORBED: usize = 200_000;
/// Pages awaited from one source at a time. Commits share their stream, so few may queue ahead of one.
const PAGES_IN_FLIGHT: usize = 2;
const PAGE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Key {
    source: u16,
    span: Reverse<Span>,
    feeder: FeederId,
}

struct Want {
    windows: Range<Window>,
    /// The offer that it answers, if any.
    offered: Option<SpanMark>,
}

struct Fetch {
    key: Key,
    want: Want,
    asked: Mono,
}

pub struct Mender {
    next_id: u64,
    wants: BTreeMap<Key, Want>,
    fetches: BTreeMap<u64, Fetch>,
    /// Offered spans that were fetched whole. They may still differ from ours, which can hold more.
    absorbed: BTreeSet<SpanMark>,
}

impl Mender {
    pub fn new(boot: u64) -> Self {
        Self { next_id: boot, wants: BTreeMap::new(), fetches: BTreeMap::new(), absorbed: BTreeSet::new() }
    }

    pub fn want_window(&mut self, source: u16, feeder: FeederId, window: Window) {
        self.want(source, feeder, Want { windows: window..window.plus(1), offered: None });
    }

    /// False if this very span has been fetched before.
    pub fn want_span(&mut self, source: u16, offered: SpanMark) -> bool {
        let wanted = !self.absorbed.contains(&offered);
        if wanted {
            self.want(
                source,
                offered.feeder,
                Want { windows: Span(offered.span).windows(), offered: Some(offered) },
            );
        }
        wanted
    }

    fn want(&mut self, source: u16, feeder: FeederId, want: Want) {
        let key = Key { source, span: Reverse(Span::of(want.windows.start)), feeder };
        if self.wants.len() >= MOST_WANTS || self.fetches.values().any(|fetch| fetch.key == key) {
            return;
        }
        let Want { windows, offered } = want;
        let known = self.wants.entry(key).or_insert(Want { windows: windows.clone(), offered });
        known.windows = known.windows.start.min(windows.start)..known.windows.end.max(windows.end);
        known.offered = offered.or(known.offered);
    }

    /// After damage, nothing counts as fetched.
    pub fn forget(&mut self) {
        self.absorbed.clear();
    }

    pub fn feeders(&self) -> BTreeSet<FeederId> {
        self.wants.keys().chain(self.fetches.values().map(|fetch| &fetch.key)).map(|key| key.feeder).collect()
    }

    /// Asks for as much as may be in flight. A source that doesn't answer loses its wants.
    pub fn ask(&mut self, now: Mono, out: &mut Outbox) {
        for (_, fetch) in self.fetches.extract_if(.., |_, fetch| now.since(fetch.asked) > PAGE_TIMEOUT) {
            self.wants.retain(|key, _| key.source != fetch.key.source);
        }
        let mut from = Some(0);
        while let Some((&key, _)) = from.and_then(|source| self.wants.range(Key::first(source)..).next()) {
            if self.fetches.values().filter(|fetch| fetch.key.source == key.source).count() >= PAGES_IN_FLIGHT
            {
                from = key.source.checked_add(1);
            } else if let Some(want) = self.wants.remove(&key) {
                self.request(Fetch { key, want, asked: now }, 0, out);
            }
        }
    }

    pub fn on_page(&mut self, now: Mono, source: u16, id: u64, next: Option<u64>, out: &mut Outbox) {
        if self.fetches.get(&id).is_none_or(|fetch| fetch.key.source != source) {
            return;
        }
        match (self.fetches.remove(&id), next) {
            (Some(fetch), Some(cursor)) => self.request(Fetch { asked: now, ..fetch }, cursor, out),
            (Some(fetch), None) => {
                if self.absorbed.len() >= MOST_ABSORBED {
                    self.absorbed.clear();
                }
                self.absorbed.extend(fetch.want.offered);
            }
            (None, _) => {}
        }
    }

    fn request(&mut self, fetch: Fetch, cursor: u64, out: &mut Outbox) {
        self.next_id = self.next_id.wrapping_add(1);
        let (id, feeders, windows) = (self.next_id, vec![fetch.key.feeder], fetch.want.windows.clone());
        let query = QueryMessage::Blocks { id, feeders, windows, cursor };
        out.send(Role::Gateway.node(fetch.key.source), Message::Query(query));
        self.fetches.insert(id, fetch);
    }
}

impl Key {
    fn first(source: u16) -> Self {
        Self { source, span: Reverse(Span(u64::MAX)), feeder: 0 }
    }
}
