//! Fetches the unsealed readings that another gateway holds and this one lacks, newest first.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use nordlicht_core::message::copy::SpanMark;
use nordlicht_core::message::query::{BlockId, QueryMessage};
use nordlicht_core::{Message, Mono, Outbox, Role};
use nordlicht_store::Span;
use nordlicht_wire::{FeederId, Window};

/// Beyond this, wants are dropped. Whatever found them finds them again.
const MOST_WANTS: usize = 100_000;
const MOST_ABSORBED: usize = 200_000;
/// Pages awaited from one source at a time. Commits share their stream, so few may queue ahead of one.
const PAGES_IN_FLIGHT: usize = 4;
pub const PAGE_TIMEOUT: Duration = Duration::from_secs(2);
/// A query that names so many blocks takes no more feeders.
const MOST_HELD: usize = 2048;

/// Tells the fingerprints of the blocks that this gateway has.
pub trait Held<'a>: Fn(FeederId, Span) -> &'a [u64] + Copy {}
impl<'a, F: Fn(FeederId, Span) -> &'a [u64] + Copy> Held<'a> for F {}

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
    /// The blocks of their span that it had at the start, in order.
    held: Vec<BlockId>,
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
    given_up: BTreeSet<FeederId>,
}

impl Fetcher {
    pub fn new(boot: u64) -> Self {
        Self {
            next_id: boot,
            wants: BTreeMap::new(),
            fetches: BTreeMap::new(),
            absorbed: BTreeSet::new(),
            given_up: BTreeSet::new(),
        }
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

    /// By feeder and source, the end of what is still to come, if that is after `first`.
    pub fn feeders(&self, first: Window) -> BTreeMap<(FeederId, u16), Window> {
        let wanted = self.wants.iter().map(|(key, want)| ((key.feeder, key.source), want.windows.end));
        let coming = self.fetches.values().flat_map(|fetch| {
            fetch.feeders.iter().map(|feeder| ((*feeder, fetch.source), fetch.windows.end))
        });
        let mut ends = BTreeMap::new();
        for (key, end) in wanted.chain(coming).filter(|(_, end)| *end > first) {
            ends.entry(key).and_modify(|known| *known = end.max(*known)).or_insert(end);
        }
        ends
    }

    /// Whether anything is still to come from there.
    pub fn awaits(&self, source: u16) -> bool {
        self.fetches.values().any(|fetch| fetch.source == source)
            || self.wants.range(Key::first(source)..).next().is_some_and(|(key, _)| key.source == source)
    }

    /// It is no longer a holder of this feeder, so only offers of it are still fetched.
    pub fn give_up(&mut self, feeder: FeederId) {
        self.given_up.insert(feeder);
    }

    /// Asks until so many `pages` are in flight, for the newest readings first. A source that doesn't answer loses its wants.
    pub fn ask<'a>(&mut self, now: Mono, pages: usize, held: impl Held<'a>, out: &mut Outbox) {
        let given_up = std::mem::take(&mut self.given_up);
        if !given_up.is_empty() {
            self.wants.retain(|key, want| want.offered.is_some() || !given_up.contains(&key.feeder));
            self.fetches.retain(|_, Fetch { feeders, offered, .. }| {
                feeders.retain(|it| {
                    !given_up.contains(it) || offered.iter().any(|(mark, _)| mark.feeder == *it)
                });
                !feeders.is_empty()
            });
        }
        let is_lost =
            |_: &u64, fetch: &mut Fetch| fetch.next.is_none() && now.since(fetch.asked) > PAGE_TIMEOUT;
        for (_, fetch) in self.fetches.extract_if(.., is_lost) {
            self.wants.retain(|key, _| key.source != fetch.source);
        }
        let is_coming = |fetch: &&Fetch| fetch.next.is_none() && now.since(fetch.asked) < PAGE_TIMEOUT / 4;
        for _ in self.fetches.values().filter(is_coming).count()..pages {
            let begun = self.fetches.iter().filter(|(_, it)| it.next.is_some() && self.may_ask(it.source));
            let begun = begun.map(|(id, it)| (Reverse(Span::of(it.windows.start)), *id)).min();
            let wanted = self.newest_want().filter(|key| begun.is_none_or(|(span, _)| key.span < span));
            let fetch = match wanted {
                Some(key) => Some(self.take_wants(key, now, held)),
                None => begun.and_then(|(_, id)| self.fetches.remove(&id)),
            };
            let Some(fetch) = fetch else { break };
            self.request(Fetch { asked: now, ..fetch }, out);
        }
    }

    fn may_ask(&self, source: u16) -> bool {
        self.fetches.values().filter(|it| it.source == source && it.next.is_none()).count() < PAGES_IN_FLIGHT
    }

    /// Of the sources that may be asked for more.
    fn newest_want(&self) -> Option<Key> {
        let first = |source| self.wants.range(Key::first(source)..).next().map(|(key, _)| *key);
        std::iter::successors(first(0), |key| first(key.source.checked_add(1)?))
            .filter(|key| self.may_ask(key.source))
            .min_by_key(|key| key.span)
    }

    /// The want of `first`, and all others of its span that add no more than they need.
    fn take_wants<'a>(&mut self, first: Key, now: Mono, held_of: impl Held<'a>) -> Fetch {
        let mut held = Vec::new();
        let length = |windows: &Range<Window>| windows.end.0 - windows.start.0;
        let (mut windows, mut shortest) = (self.wants[&first].windows.clone(), u64::MAX);
        let alike = self.wants.extract_if(first..=Key { feeder: FeederId::MAX, ..first }, |key, want| {
            let both = windows.start.min(want.windows.start)..windows.end.max(want.windows.end);
            let fits = length(&both) <= 2 * shortest.min(length(&want.windows)) + 2 && held.len() < MOST_HELD;
            if fits {
                held.extend(held_of(key.feeder, key.span.0).iter().map(|block| (key.feeder, *block)));
                (windows, shortest) = (both, shortest.min(length(&want.windows)));
            }
            fits
        });
        let (feeders, offered): (_, Vec<_>) = alike.map(|(key, want)| (key.feeder, want.offered)).unzip();
        held.sort_unstable();
        Fetch {
            held,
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
        let held = (!fetch.held.is_empty()).then(|| QueryMessage::Held { id, blocks: fetch.held.clone() });
        for message in held.into_iter().chain([query]) {
            out.send(Role::Gateway.node(fetch.source), Message::Query(message));
        }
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
            fetcher.ask(Mono(0), usize::MAX, |_, _| &[], &mut out);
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
        fetcher.ask(Mono(0), usize::MAX, |_, _| &[], &mut out);
        fetcher.on_page((3, 1), &[(4, 1)], Some(77));
        assert_eq!(fetcher.feeders(Window(0)), [((4, 3), Window(10))].into());
        fetcher.ask(Mono(0) + 2 * PAGE_TIMEOUT, usize::MAX, |_, _| &[], &mut out);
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
        fetcher.ask(Mono(0), usize::MAX, |_, _| &[], &mut out);
        let asked = out.0.iter().map(|(_, message)| match message {
            Message::Query(QueryMessage::Blocks { feeders, windows, .. }) => (feeders.len(), windows.clone()),
            other => panic!("{other:?}"),
        });
        assert_eq!(Vec::from_iter(asked), [(1000, Window(0)..Window(50)), (1, Window(7)..Window(8))]);
    }

    /// The source, the feeders and the first window of each query, which it takes out.
    fn asked(out: &mut Outbox) -> Vec<(u16, Vec<FeederId>, u64)> {
        let asked = out.0.drain(..).filter_map(|(to, message)| match message {
            Message::Query(QueryMessage::Blocks { feeders, windows, .. }) => {
                Some((to.index, feeders, windows.start.0))
            }
            _ => None,
        });
        asked.collect()
    }

    #[test]
    fn with_room_for_one_page_the_newest_readings_come_first_and_a_silent_source_holds_up_no_other() {
        let (mut fetcher, out) = (Fetcher::new(0), &mut Outbox::default());
        fetcher.want_window(1, 4, Window(0));
        fetcher.want_window(2, 5, Window(50));
        for (ms, expected) in [(0, Some((2, vec![5], 50))), (100, None), (500, Some((1, vec![4], 0)))] {
            fetcher.ask(Mono(1000 * ms), 1, |_, _| &[], out);
            assert_eq!(asked(out), Vec::from_iter(expected));
        }
    }

    #[test]
    fn of_a_feeder_that_has_left_it_fetches_only_what_was_offered() {
        let (mut fetcher, out) = (Fetcher::new(0), &mut Outbox::default());
        for (feeder, window) in itertools::iproduct!([4, 5], [50, 100]) {
            fetcher.want_window(3, feeder, Window(window));
        }
        fetcher.want_span(3, SpanMark { feeder: 4, span: 0, readings: 30, fingerprint: 1 });
        fetcher.ask(Mono(0), 1, |_, _| &[], out);
        fetcher.on_page((3, 1), &[], Some(77));
        fetcher.give_up(4);
        fetcher.ask(Mono(0), usize::MAX, |_, _| &[], out);
        assert_eq!(asked(out), [(3, vec![4, 5], 100), (3, vec![5], 100), (3, vec![5], 50), (3, vec![4], 0)]);
    }
}
