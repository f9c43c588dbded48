//! Fetches the unsealed readings that another gateway holds and this one lacks, newest first.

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
const MOST_WANTS: usize = 100_000;
const MOST_ABSORBED: usize = 200_000;
/// Pages awaited from one source at a time. Commits share their stream, so few may queue ahead of one.
const PAGES_IN_FLIGHT: usize = 4;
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

/// One query: the same windows of many feeders.
struct Fetch {
    source: u16,
    /// In rising order.
    feeders: Vec<FeederId>,
    windows: Range<Window>,
    /// In the order of feeders, each with the readings that have come of it.
    offered: Vec<(SpanMark, u64)>,
    asked: Mono,
    /// The cursor of the next page, until that is asked for.
    next: Option<u64>,
}

pub struct Fetcher {
    next_id: u64,
    wants: BTreeMap<Key, Want>,
    fetches: BTreeMap<u64, Fetch>,
    /// Offered spans that were fetched whole, with their sources. They may still differ from ours, which can hold more.
    absorbed: BTreeSet<(u16, SpanMark)>,
}

impl Fetcher {
    pub fn new(boot: u64) -> Self {
        Self { next_id: boot, wants: BTreeMap::new(), fetches: BTreeMap::new(), absorbed: BTreeSet::new() }
    }

    pub fn want_window(&mut self, source: u16, feeder: FeederId, window: Window) {
        self.want(source, feeder, Want { windows: window..window.plus(1), offered: None });
    }

    /// False if this very span has been fetched before.
    pub fn want_span(&mut self, source: u16, offered: SpanMark) -> bool {
        let wanted = !self.absorbed.contains(&(source, offered));
        if wanted {
            let want = Want { windows: Span(offered.span).windows(), offered: Some(offered) };
            self.want(source, offered.feeder, want);
        }
        wanted
    }

    fn want(&mut self, source: u16, feeder: FeederId, Want { windows, offered }: Want) {
        let span = Span::of(windows.start);
        let is_coming = |fetch: &Fetch| {
            (fetch.source, Span::of(fetch.windows.start)) == (source, span)
                && fetch.feeders.binary_search(&feeder).is_ok()
        };
        if self.wants.len() >= MOST_WANTS || self.fetches.values().any(is_coming) {
            return;
        }
        let key = Key { source, span: Reverse(span), feeder };
        let known = self.wants.entry(key).or_insert(Want { windows: windows.clone(), offered });
        known.windows = known.windows.start.min(windows.start)..known.windows.end.max(windows.end);
        known.offered = offered.or(known.offered);
    }

    /// After damage, nothing counts as fetched.
    pub fn forget(&mut self) {
        self.absorbed.clear();
    }

    /// After its restart or damage, nothing counts as fetched from there.
    pub fn forget_source(&mut self, source: u16) {
        self.absorbed.retain(|it| it.0 != source);
    }

    /// The feeders of which something from `first` on is still to come, each with its source.
    pub fn feeders(&self, first: Window) -> BTreeSet<(FeederId, u16)> {
        let wanted = self.wants.iter().filter(|(_, want)| want.windows.end > first);
        let coming = self.fetches.values().filter(|fetch| fetch.windows.end > first);
        let coming = coming.flat_map(|fetch| fetch.feeders.iter().map(|feeder| (*feeder, fetch.source)));
        wanted.map(|(key, _)| (key.feeder, key.source)).chain(coming).collect()
    }

    /// Whether anything is still to come from there.
    pub fn awaits(&self, source: u16) -> bool {
        self.fetches.values().any(|fetch| fetch.source == source)
            || self.wants.range(Key::first(source)..).next().is_some_and(|(key, _)| key.source == source)
    }

    /// Asks for as much as may be in flight. A source that doesn't answer loses its wants.
    pub fn ask(&mut self, now: Mono, out: &mut Outbox) {
        for (_, fetch) in Vec::from_iter(self.fetches.extract_if(.., |_, fetch| fetch.next.is_some())) {
            self.request(Fetch { asked: now, ..fetch }, out);
        }
        for (_, fetch) in self.fetches.extract_if(.., |_, fetch| now.since(fetch.asked) > PAGE_TIMEOUT) {
            self.wants.retain(|key, _| key.source != fetch.source);
        }
        let mut from = Some(0);
        while let Some((&key, _)) = from.and_then(|source| self.wants.range(Key::first(source)..).next()) {
            if self.fetches.values().filter(|fetch| fetch.source == key.source).count() >= PAGES_IN_FLIGHT {
                from = key.source.checked_add(1);
            } else {
                let fetch = self.take_wants(key, now);
                self.request(fetch, out);
            }
        }
    }

    /// The want of `first`, and all others of its span that add no more than they need.
    fn take_wants(&mut self, first: Key, now: Mono) -> Fetch {
        let length = |windows: &Range<Window>| windows.end.0 - windows.start.0;
        let (mut windows, mut shortest) = (self.wants[&first].windows.clone(), u64::MAX);
        let alike = self.wants.extract_if(first..=Key { feeder: FeederId::MAX, ..first }, |_, want| {
            let both = windows.start.min(want.windows.start)..windows.end.max(want.windows.end);
            let fits = length(&both) <= 2 * shortest.min(length(&want.windows)) + 2;
            if fits {
                (windows, shortest) = (both, shortest.min(length(&want.windows)));
            }
            fits
        });
        let (feeders, offered): (_, Vec<_>) = alike.map(|(key, want)| (key.feeder, want.offered)).unzip();
        Fetch {
            source: first.source,
            feeders,
            windows,
            offered: offered.into_iter().flatten().map(|mark| (mark, 0)).collect(),
            asked: now,
            next: None,
        }
    }

    /// `blocks` are the feeder and the number of readings of each block of the page.
    pub fn on_page(&mut self, (source, id): (u16, u64), blocks: &[(FeederId, u32)], next: Option<u64>) {
        let Some((_, mut fetch)) =
            self.fetches.extract_if(id..=id, |_, it| it.source == source && it.next.is_none()).next()
        else {
            return;
        };
        for (feeder, readings) in blocks {
            if let Ok(place) = fetch.offered.binary_search_by_key(feeder, |(mark, _)| mark.feeder) {
                fetch.offered[place].1 += u64::from(*readings);
            }
        }
        if next.is_some() {
            self.fetches.insert(id, Fetch { next, ..fetch });
            return;
        }
        if self.absorbed.len() >= MOST_ABSORBED {
            self.absorbed.clear();
        }
        // A page leaves out the blocks that have turned out to be damaged since the offer.
        let whole = fetch.offered.into_iter().filter(|(mark, come)| *come >= mark.readings);
        self.absorbed.extend(whole.map(|(mark, _)| (source, mark)));
    }

    fn request(&mut self, mut fetch: Fetch, out: &mut Outbox) {
        let cursor = fetch.next.take().unwrap_or(0);
        self.next_id = self.next_id.wrapping_add(1);
        let (id, feeders, windows) = (self.next_id, fetch.feeders.clone(), fetch.windows.clone());
        let query = QueryMessage::Blocks { id, feeders, windows, cursor, seat: None };
        out.send(Role::Gateway.node(fetch.source), Message::Query(query));
        self.fetches.insert(id, fetch);
    }
}

impl Key {
    fn first(source: u16) -> Self {
        Self { source, span: Reverse(Span(u64::MAX)), feeder: 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_offer_counts_as_fetched_only_from_its_source_and_if_the_pages_add_up_to_it() {
        let (mut fetcher, mut out) = (Fetcher::new(0), Outbox::default());
        let mark = SpanMark { feeder: 4, span: 9, readings: 30, fingerprint: 1 };
        for (id, readings) in [(1, 20), (2, 30)] {
            assert!(fetcher.want_span(3, mark));
            fetcher.ask(Mono(0), &mut out);
            fetcher.on_page((3, id), &[(4, readings), (5, 99)], None);
        }
        assert!(!fetcher.want_span(3, mark) && fetcher.want_span(2, mark));
        fetcher.forget_source(3);
        assert!(fetcher.want_span(3, mark));
    }

    #[test]
    fn the_next_page_waits_until_there_is_room_for_it_and_does_not_time_out_meanwhile() {
        let (mut fetcher, mut out) = (Fetcher::new(0), Outbox::default());
        fetcher.want_window(3, 4, Window(9));
        fetcher.ask(Mono(0), &mut out);
        fetcher.on_page((3, 1), &[(4, 1)], Some(77));
        assert_eq!(fetcher.feeders(Window(0)), [(4, 3)].into());
        fetcher.ask(Mono(0) + 2 * PAGE_TIMEOUT, &mut out);
        assert!(matches!(
            out.0[..],
            [_, (_, Message::Query(QueryMessage::Blocks { id: 2, cursor: 77, .. }))]
        ));
    }

    #[test]
    fn a_span_of_a_thousand_feeders_takes_one_round_trip_and_a_lone_window_stays_small() {
        let (mut fetcher, mut out) = (Fetcher::new(0), Outbox::default());
        for (feeder, window) in (0..1000).flat_map(|feeder| (0..50).map(move |window| (feeder, window))) {
            fetcher.want_window(3, feeder, Window(window));
        }
        fetcher.want_window(3, 1000, Window(7));
        fetcher.ask(Mono(0), &mut out);
        let asked = out.0.iter().map(|(_, message)| match message {
            Message::Query(QueryMessage::Blocks { feeders, windows, .. }) => (feeders.len(), windows.clone()),
            other => panic!("{other:?}"),
        });
        assert_eq!(Vec::from_iter(asked), [(1000, Window(0)..Window(50)), (1, Window(7)..Window(8))]);
    }
}
