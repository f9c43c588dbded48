//! Counting the spool against the published windows, and fetching what it lacks from whoever holds that time.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::mpsc::Receiver;

use anyhow::Result;
use nordlicht_api::client::{MOST_IDS, Scope};
use nordlicht_api::reply::Step;
use nordlicht_core::ranges;
use nordlicht_store::{Block, Span};
use nordlicht_wire::{FeederId, Window};

use super::expected::{Evidence, Expected};
use super::sightings::{BlockId, id_of};
use super::spool::Spool;
use super::tail::{Event, Suspects};
use crate::follow::cluster::{Cluster, Look, may_pass};
use crate::follow::gaps::{Cause, Gaps};
use crate::readings::check::{Count, extent};
use crate::readings::fetch::{placements_in_reach, union};
use crate::sorted::MINUTE;

/// What one fetch holds in memory: about 20 MB.
const FETCHED_READINGS: u64 = 8 << 20;

pub const SPANS_IN_A_MINUTE: u64 = MINUTE / Span::WINDOWS;

pub type Key = (Span, FeederId);

#[derive(Default)]
pub struct Outcome {
    /// Of these the spool may lack acked readings.
    pub open: BTreeMap<Key, Evidence>,
    pub gaps: Gaps,
    spooled: Vec<BlockId>,
}

/// What is known of a feeder's span besides its windows.
#[derive(Clone, Copy, Debug, Default)]
struct Holders {
    /// No more of it is acked.
    is_settled: bool,
    has_lost: bool,
    /// The gateways that were read have all that is left of it.
    were_all_read: bool,
    /// All that they have of it is on two disks.
    have_two_copies: bool,
    /// They have given fewer readings than the span's minute counts.
    fell_short: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Verdict {
    Whole,
    Gap(Cause),
    Open,
}

/// Takes suspects from the tail until that ends. It tries each once, since the tail offers them again.
pub fn mend(cluster: &Cluster, spool: &Spool, suspects: &Receiver<Suspects>) -> Result<()> {
    for (suspects, tail) in suspects {
        for of_span in Vec::from_iter(suspects).chunk_by(|a, b| a.0 == b.0).rev() {
            match cluster
                .try_look()
                .and_then(|look| check(cluster, spool, &look, &of_span.iter().copied().collect()))
            {
                Ok(outcome) => drop(tail.send(Event::Mended(outcome.spooled))),
                Err(error) if may_pass(&error) => break,
                Err(error) => return Err(error),
            }
        }
    }
    Ok(())
}

/// The `keys` lie in a few neighbouring spans.
pub fn check(cluster: &Cluster, spool: &Spool, look: &Look, keys: &BTreeSet<Key>) -> Result<Outcome> {
    let mut outcome = Outcome::default();
    let Some(spans) = hull(keys.iter().map(|key| key.0)) else { return Ok(outcome) };
    // Before the windows are read, so that what the tail adds meanwhile doesn't pass for what is lacking.
    let own = spool.readings_of(&spans)?;
    let mut expected = published(cluster, look, keys, &spans)?;
    expected.retain(|key @ &(span, feeder), expected| {
        let (own, evidence) = (own.get(key).copied().unwrap_or(0), expected.evidence());
        let is_doubted = matches!(evidence, Evidence::Stale(_) | Evidence::Unknown);
        let wants_all = span < look.settled()
            && (look.stock.has_lost(|it| it == feeder, &span.windows())
                || !is_doubted
                    && (own > expected.readings() || expected.has_late || evidence > Evidence::Whole));
        let is_fetched = wants_all || own < expected.readings();
        if !is_fetched && is_doubted {
            outcome.open.insert(*key, evidence);
        }
        is_fetched
    });
    if !expected.is_empty() {
        fetch(cluster, spool, &expected, &mut outcome)?;
    }
    Ok(outcome)
}

fn hull(spans: impl Iterator<Item = Span> + Clone) -> Option<Range<Span>> {
    Some(spans.clone().min()?..spans.max()?.next())
}

fn windows_of(spans: &Range<Span>) -> Range<Window> {
    spans.start.windows().start..spans.end.windows().start
}

fn minute_of(span: Span) -> Range<Window> {
    let start = Span(span.0 - span.0 % SPANS_IN_A_MINUTE).windows().start;
    start..start.plus(MINUTE)
}

fn published(
    cluster: &Cluster,
    look: &Look,
    keys: &BTreeSet<Key>,
    spans: &Range<Span>,
) -> Result<BTreeMap<Key, Expected>> {
    let mut all = BTreeMap::from_iter(keys.iter().map(|key| (*key, Expected::default())));
    for feeders in Vec::from_iter(BTreeSet::from_iter(keys.iter().map(|key| key.1))).chunks(MOST_IDS) {
        for page in cluster.client.window_pages(Scope::Feeders, feeders, windows_of(spans), Step::Window) {
            let page = page?;
            for window in &page.windows {
                all.entry((Span::of(window.window()), window.id)).and_modify(|it| it.add(window));
            }
            for gap in &page.gaps {
                let [first, last] = [gap.from, gap.to.max(gap.from)].map(|ms| Span::of(Window::of_ms(ms)));
                for (&(span, feeder), expected) in all.range_mut((first, 0)..=(last, FeederId::MAX)) {
                    if look.region_of(feeder) == Some(gap.region) && feeders.binary_search(&feeder).is_ok() {
                        expected.add_gap(span, gap, look.region_has_lost(gap.region, &span.windows()));
                    }
                }
            }
        }
    }
    add_minutes(cluster, look, &mut all)?;
    for (&(span, feeder), expected) in &mut all {
        // The evidence may be that of the whole minute.
        if look.stock.has_overstay(|it| it == feeder, &minute_of(span)) {
            expected.add_overstay();
        }
    }
    Ok(all)
}

/// The windows of 200 ms are the first that retention deletes, and the minutes the last.
fn add_minutes(cluster: &Cluster, look: &Look, all: &mut BTreeMap<Key, Expected>) -> Result<()> {
    let mut uncounted = Vec::from_iter(all.iter_mut().filter(|(_, it)| it.evidence() == Evidence::Uncounted));
    let Some(spans) = hull(uncounted.iter().map(|(key, _)| key.0)) else { return Ok(()) };
    let (mut minutes, mut gaps) = (BTreeMap::new(), Vec::new());
    for feeders in
        Vec::from_iter(BTreeSet::from_iter(uncounted.iter().map(|(key, _)| key.1))).chunks(MOST_IDS)
    {
        for page in cluster.client.window_pages(Scope::Feeders, feeders, windows_of(&spans), Step::Minute) {
            let page = page?;
            minutes.extend(page.windows.into_iter().map(|it| ((it.window(), it.id), it)));
            gaps.extend(page.gaps);
        }
    }
    for ((span, feeder), expected) in &mut uncounted {
        let (windows, region) = (minute_of(*span), look.region_of(*feeder));
        let start = windows.start;
        let has_region_lost = region.is_some_and(|region| look.region_has_lost(region, &windows));
        // The minute counts readings that are gone.
        if look.stock.has_lost(|it| it == *feeder, &windows) || start.start_ms() < look.stock.deleted_until {
            continue;
        }
        let minute = minutes.get(&(start, *feeder)).copied();
        let time = span.windows().start.start_ms()..span.windows().end.start_ms();
        let own = gaps
            .iter()
            .filter(|gap| Some(gap.region) == region && ranges::overlap(&(gap.from..gap.to), &time));
        let evidence = match minute {
            Some(minute) if minute.stale && has_region_lost => Evidence::Uncounted,
            Some(minute) => Evidence::of(&minute),
            None => own.map(|gap| Evidence::of_gap(gap, has_region_lost)).max().unwrap_or(Evidence::Unknown),
        };
        expected.add_minute(minute, evidence);
    }
    Ok(())
}

fn fetch(
    cluster: &Cluster,
    spool: &Spool,
    wanted: &BTreeMap<Key, Expected>,
    outcome: &mut Outcome,
) -> Result<()> {
    let (client, windows) =
        (&cluster.client, windows_of(&hull(wanted.keys().map(|key| key.0)).unwrap_or_default()));
    let before = placements_in_reach(client, &windows)?;
    let mut by_holders = BTreeMap::<_, Vec<(&Key, &Expected)>>::new();
    for (key, expected) in wanted {
        let placement = before.feeders.get(usize::from(key.1));
        let mut gateways = placement.map(|it| it.read_from.clone()).unwrap_or_default();
        // The windows follow the order of the owner's log.
        gateways.sort_by_key(|gateway| Some(*gateway) != placement.map(|it| it.owner));
        by_holders.entry(gateways).or_default().push((key, expected));
    }
    for (gateways, mut wanted) in by_holders {
        // A minute is counted as a whole, so its spans go together.
        wanted.sort_by_key(|&(&(span, feeder), expected)| match expected.minute {
            Some(minute) => (Span::of(minute.window()), feeder),
            None => (span, feeder),
        });
        // Without windows, the size is known only by the number of devices.
        let size = |(key, expected): &(&Key, &Expected)| {
            let enrolled = before.feeders.get(usize::from(key.1)).map_or(0, |it| it.enrolled);
            expected.readings().max(u64::from(enrolled.max(32)) * Span::WINDOWS)
        };
        while !wanted.is_empty() {
            let mut readings = 0;
            let fitting = wanted.iter().take(MOST_IDS).take_while(|it| {
                readings += size(it);
                readings <= FETCHED_READINGS
            });
            let count = fitting.count().max(1);
            let part = Vec::from_iter(wanted.drain(..count));
            let feeders = Vec::from_iter(BTreeSet::from_iter(part.iter().map(|(key, _)| key.1)));
            let windows = windows_of(&hull(part.iter().map(|(key, _)| key.0)).unwrap_or_default());
            let minutes = part.iter().filter_map(|(_, expected)| expected.minute.as_ref().map(extent));
            let windows = minutes.fold(windows, |all, minute| ranges::hull(&all, &minute));
            let [counted, mut late] = union(client, &gateways, &feeders, &windows)?;
            let count = LazyCell::new(|| Count::of(&counted));
            let mut found = BTreeMap::<Key, Vec<Block>>::new();
            counted
                .iter()
                .cloned()
                .for_each(|block| found.entry((block.span(), block.feeder())).or_default().push(block));
            // Meanwhile the readings may have been moved, lost or deleted.
            let (look, after, mut safe) = (cluster.try_look()?, client.placement_of(&windows)?, Vec::new());
            for &(key @ &(span, feeder), expected) in &part {
                let placed = after.feeders.get(usize::from(feeder));
                let holders = Holders {
                    is_settled: span < look.settled(),
                    has_lost: look.stock.has_lost(|it| it == feeder, &span.windows()),
                    were_all_read: !after.lacking.contains(&feeder)
                        && placed
                            .is_some_and(|it| look.stock.in_reach(it).iter().all(|it| gateways.contains(it)))
                        && span.windows().start.start_ms() >= look.stock.deleted_until,
                    have_two_copies: placed.is_some_and(|it| it.two_copies),
                    fell_short: expected.minute.is_some_and(|minute| count.lack_of(&minute) > 0),
                };
                let (blocks, verdict) = judge(expected, found.remove(key).unwrap_or_default(), holders);
                safe.extend(blocks);
                match verdict {
                    Verdict::Whole => {}
                    Verdict::Gap(cause) => outcome.gaps.add(cause, feeder, span.windows()),
                    Verdict::Open => _ = outcome.open.insert(*key, expected.evidence()),
                }
            }
            spool.add(&safe)?;
            outcome.spooled.extend(safe.iter().map(id_of));
            // A late block of any other span may repeat counted readings that the spool has yet to get.
            let is_done = |key: &Key| part.iter().any(|it| it.0 == key) && !outcome.open.contains_key(key);
            late.retain(|block| is_done(&(block.span(), block.feeder())));
            spool.add_late(&late)?;
        }
    }
    Ok(())
}

/// Which of the `blocks` that were found of a feeder's span may be delivered, and whether that is all of it.
fn judge(expected: &Expected, blocks: Vec<Block>, holders: Holders) -> (Vec<Block>, Verdict) {
    let Holders { is_settled, has_lost, were_all_read, have_two_copies, fell_short } = holders;
    let evidence = expected.evidence();
    let is_all_that_is_left = has_lost
        || were_all_read && matches!(evidence, Evidence::Uncounted | Evidence::Forced | Evidence::Undone);
    let takes_all = is_settled && (is_all_that_is_left || have_two_copies || evidence == Evidence::Final);
    let blocks = if takes_all { blocks } else { expected.counted(blocks) };
    let verdict = match evidence {
        _ if !is_settled => Verdict::Open,
        _ if has_lost => Verdict::Gap(Cause::Lost),
        Evidence::Undone if were_all_read => Verdict::Gap(Cause::Undone),
        Evidence::Forced if were_all_read && expected.is_covered_by(&blocks) => Verdict::Gap(Cause::Forced),
        Evidence::Uncounted if !were_all_read || fell_short || !expected.is_covered_by(&blocks) => {
            Verdict::Open
        }
        Evidence::Uncounted if expected.minute.is_some() => Verdict::Whole,
        Evidence::Uncounted => Verdict::Gap(Cause::Unchecked),
        Evidence::Final | Evidence::Whole if expected.is_covered_by(&blocks) => Verdict::Whole,
        _ => Verdict::Open,
    };
    (blocks, verdict)
}

#[cfg(test)]
mod tests;
