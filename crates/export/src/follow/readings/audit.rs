//! Walks through time behind the horizon, where no more is acked, and closes each span that the spool has whole.
//!
//! For a follower that keeps up, that is only counting. For one that was away, or starts in the past, it is how the
//! readings come. A span that can't be proven whole stays open, and the walk goes on.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use nordlicht_api::moment;
use nordlicht_store::Span;
use nordlicht_wire::{FeederId, Window};

use super::check::{Key, SPANS_IN_A_MINUTE, check};
use super::expected::Evidence;
use super::spool::Spool;
use crate::follow::cluster::{Cluster, Look, Wait, persist};
use crate::follow::gaps::{Cause, Gaps};

const REST: Duration = Duration::from_secs(1);
/// A page of the API: 100,000 windows, or 1,500 steps of time.
const KEYS_AT_ONCE: usize = 2000;
const SPANS_AT_ONCE: u64 = 30;

struct Audit {
    first: Span,
    /// The first span that has not been checked.
    next: Span,
    /// The earlier ones that are not whole yet.
    open: BTreeMap<Span, Vec<(FeederId, Evidence)>>,
    /// They are checked again in turns.
    retry_from: Span,
}

pub fn run(cluster: &Cluster, spool: &Spool, first: Span) -> Result<()> {
    let (mut audit, mut wait) =
        (Audit { first, next: first, open: BTreeMap::new(), retry_from: first }, Wait::default());
    loop {
        let is_behind = persist(|| audit.step(cluster, spool))?;
        match audit.open.first_key_value().and_then(|(span, feeders)| Some((span, feeders.first()?))) {
            Some((span, (feeder, evidence))) => wait.goes_on(|| {
                let (time, why) = (moment::text(span.windows().start.start_ms()), explain(*evidence));
                format!("feeder {feeder} may have more readings of {time}, since {why}. Later readings go on coming")
            }),
            None => wait.is_over(),
        }
        if !is_behind {
            std::thread::sleep(REST);
        }
    }
}

fn explain(evidence: Evidence) -> String {
    match evidence {
        Evidence::Stale(Some(cause)) => format!("its windows are stale: {}", cause.name()),
        Evidence::Stale(None) | Evidence::Unknown => "its windows are yet to be counted".to_owned(),
        _ => "no running gateway has them all".to_owned(),
    }
}

impl Audit {
    /// Returns whether more is due.
    fn step(&mut self, cluster: &Cluster, spool: &Spool) -> Result<bool> {
        let (look, mut gaps) = (cluster.try_look()?, Gaps::default());
        if self.next > self.first {
            look.require_time_after(self.next)?;
        }
        self.give_up_deleted(&look, &mut gaps);
        self.give_up_undone(&look, &mut gaps);
        spool.close_before(self.first_open(), gaps);
        let (new, end) = self.to_check(&look);
        for keys in [new, self.turn_to_retry()] {
            let mut outcome = check(cluster, spool, &look, &keys)?;
            cluster.name_undone_feeders(&look, self.next..end, &mut outcome.gaps);
            self.on_checked(&keys, outcome.open);
            self.next = end;
            spool.close_before(self.first_open(), outcome.gaps);
        }
        Ok(self.next < look.settled())
    }

    fn first_open(&self) -> Span {
        self.open.first_key_value().map_or(self.next, |(span, _)| *span)
    }

    fn give_up_deleted(&mut self, look: &Look, gaps: &mut Gaps) {
        let (first, kept) = (look.first(), Span::of(Window::of_ms(look.stock.deleted_until)));
        let still_open = self.open.split_off(&kept);
        for (span, feeders) in std::mem::replace(&mut self.open, still_open) {
            feeders.into_iter().for_each(|(feeder, _)| gaps.add(Cause::Expired, feeder, span.windows()));
        }
        // A rebuilt cluster has forgotten how old its deleted readings were.
        let next = if first < kept || kept == Span(0) { self.next.max(first) } else { self.next };
        for (feeder, _) in look.members.iter().filter(|_| next < kept) {
            gaps.add(Cause::Expired, *feeder, next.windows().start..kept.windows().start);
        }
        self.next = next.max(kept);
    }

    /// No window will ever tell of a feeder that has left the roster.
    fn give_up_undone(&mut self, look: &Look, gaps: &mut Gaps) {
        self.open.retain(|span, feeders| {
            for (feeder, _) in feeders.extract_if(.., |(feeder, _)| look.region_of(*feeder).is_none()) {
                gaps.add(Cause::Undone, feeder, span.windows());
            }
            !feeders.is_empty()
        });
    }

    /// The next keys, and the span after them. Old readings are counted by the minute, so it splits none that has settled.
    fn to_check(&self, look: &Look) -> (BTreeSet<Key>, Span) {
        let spans = ((KEYS_AT_ONCE / look.members.len().max(1)) as u64).clamp(1, SPANS_AT_ONCE);
        let end = Span((self.next.0 + spans).next_multiple_of(SPANS_IN_A_MINUTE))
            .min(look.settled())
            .max(self.next);
        let keys =
            (self.next.0..end.0).flat_map(|span| look.members.iter().map(move |it| (Span(span), it.0)));
        (keys.collect(), end)
    }

    /// The open keys whose turn it is.
    fn turn_to_retry(&mut self) -> BTreeSet<Key> {
        let mut keys = BTreeSet::new();
        let Some((&first, _)) = self.open.range(self.retry_from..).chain(&self.open).next() else {
            return keys;
        };
        for (span, feeders) in self.open.range(first..Span(first.0 + SPANS_AT_ONCE)) {
            if keys.len() < KEYS_AT_ONCE {
                keys.extend(feeders.iter().map(|(feeder, _)| (*span, *feeder)));
                self.retry_from = span.next();
            }
        }
        keys
    }

    /// The `keys` have all open feeders of their spans.
    fn on_checked(&mut self, keys: &BTreeSet<Key>, open: BTreeMap<Key, Evidence>) {
        keys.iter().for_each(|(span, _)| drop(self.open.remove(span)));
        for ((span, feeder), evidence) in open {
            self.open.entry(span).or_default().push((feeder, evidence));
        }
    }
}
