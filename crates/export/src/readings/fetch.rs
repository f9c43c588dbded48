//! Fetching stored blocks, until they hold every reading that was published.

use std::collections::BTreeSet;
use std::ops::Range;

use anyhow::{Context, Result};
use nordlicht_api::client::{Client, Error, Scope};
use nordlicht_api::reply::{Aggregate, BlockPage, Gap, Placements, Step};
use nordlicht_core::{NodeState, Role};
use nordlicht_store::{Block, Union};
use nordlicht_wire::{FeederId, Window};

use super::check::{Missing, Published};
use super::plan::Group;
use crate::omissions::{Omissions, require_whole};
use crate::retry::retry;
use crate::selection::Selection;

pub struct Fetched {
    /// Each reading is in one of them. They may reach beyond the windows asked for.
    pub blocks: Vec<Block>,
    /// Likewise the readings that no window counts, since they turned up after their time was closed.
    pub late: Vec<Block>,
    pub missing: Option<Missing>,
    pub unchecked: u64,
    pub recorded: bool,
    pub omissions: Omissions,
}

/// `first` is set for the parts at the start of the export.
pub fn part(
    client: &Client,
    selection: &Selection,
    (group, windows): (&Group, &Range<Window>),
    first: bool,
) -> Result<Fetched> {
    let feeders = Vec::from_iter(group.feeders.iter().map(|&feeder| (feeder, selection.region_of(feeder))));
    retry(|failed_before| {
        // Windows only grow, and count only what is on two disks. So those read first are a lower bound.
        let published = Published::read(&feeders, windows, first, |step| {
            let pages = client.window_pages(Scope::Feeders, &group.feeders, windows.clone(), step);
            Ok(pages.collect::<Result<_, _>>()?)
        })?;
        if !selection.allow_missing {
            require_whole("feeder", published.aggregates.iter(), &published.gaps)?;
        }
        let from = |gateways: &[u16]| {
            let [blocks, late] = union(client, gateways, &group.feeders, &published.reach())?;
            let (missing, unchecked) = (published.missing(&blocks), published.unchecked(&blocks));
            let mut omissions = Omissions::default();
            omissions.add(published.aggregates.iter(), &published.gaps);
            anyhow::Ok(Fetched {
                blocks,
                late,
                missing,
                unchecked,
                recorded: published.is_recorded(),
                omissions,
            })
        };
        if !failed_before && !group.gateways.is_empty() {
            let fetched = from(&group.gateways)?;
            if fetched.missing.is_none() {
                return Ok(fetched);
            }
        }
        // The feeders may have moved since the plan was made.
        let named = holders(client, &group.feeders, &published.reach())?;
        let fetched = from(&Vec::from_iter(named.iter().copied()))?;
        if fetched.missing.is_none() && !named.is_empty() {
            return Ok(fetched);
        }
        let nodes = client.nodes()?.nodes;
        let running = nodes.iter().filter(|node| node.role == Role::Gateway && node.state != NodeState::Down);
        from(&Vec::from_iter(&named | &running.map(|node| node.id).collect()))
    })
}

/// Each `read_from` has only gateways that can answer, unless the feeder has none.
pub fn placements_in_reach(client: &Client, windows: &Range<Window>) -> Result<Placements> {
    let mut placements = client.placement_of(windows)?;
    let stock = match client.stock() {
        // An aggregator of 0.5.1 has no stock.
        Err(Error::Refused { status: 404, .. }) => return Ok(placements),
        stock => stock?,
    };
    for placement in &mut placements.feeders {
        // With nobody to ask, the owner gives an error, and not an empty answer.
        let in_reach = stock.in_reach(placement);
        if !in_reach.is_empty() {
            placement.read_from = in_reach;
        }
    }
    Ok(placements)
}

/// The gateways that have the feeders' readings of these windows between them.
pub fn holders(client: &Client, feeders: &[FeederId], windows: &Range<Window>) -> Result<BTreeSet<u16>> {
    let placements = placements_in_reach(client, windows)?.feeders;
    let named = feeders.iter().filter_map(|&feeder| placements.get(usize::from(feeder)));
    Ok(named.flat_map(|placement| placement.read_from.iter().copied()).collect())
}

/// The counted readings, and the late ones.
pub fn union(
    client: &Client,
    gateways: &[u16],
    feeders: &[FeederId],
    windows: &Range<Window>,
) -> Result<[Vec<Block>; 2]> {
    let (mut union, mut counted, mut others) = (Union::default(), Vec::new(), Vec::new());
    for &gateway in gateways {
        for page in client.block_pages(gateway, feeders, windows.clone()) {
            for (block, is_late) in
                parse(gateway, page?)?.into_iter().filter(|it| feeders.contains(&it.0.feeder()))
            {
                if is_late {
                    others.push(block);
                } else {
                    counted.extend(union.add_new(&block)?);
                }
            }
        }
    }
    let late = others.iter().filter_map(|block| union.add_new(block).transpose());
    Ok([counted, late.collect::<Result<_, _>>()?])
}

/// Each block with whether it is among the late ones.
fn parse(gateway: u16, page: BlockPage) -> Result<Vec<(Block, bool)>> {
    let blocks = page.into_blocks().map(|(bytes, is_late)| Block::parse(bytes).map(|block| (block, is_late)));
    blocks.collect::<Result<_, _>>().with_context(|| format!("cannot read what gateway {gateway} sent"))
}

/// A window before which the selection has nothing published and no stored reading, and the gaps before it.
/// It spares an export that starts in 1970 from asking for every hour since.
pub fn first_window(client: &Client, selection: &Selection) -> Result<(Window, Vec<Gap>)> {
    let Range { start, end } = selection.windows;
    if start >= end {
        return Ok((end, Vec::new()));
    }
    retry(|_| {
        // Minutes are there wherever any step is.
        let page = client.window_pages(Scope::Regions, &selection.regions(), start..end, Step::Minute).next();
        let page = page.context("no page")??;
        let oldest = page.windows.first().map(Aggregate::window).or(page.next.map(Window::of_ms));
        // A minute is published only once it has ended.
        let mut first = oldest.unwrap_or(end.minus(Step::Minute.windows())).min(end);
        let before = |first: Window| {
            let clipped = page.gaps.iter().map(|gap| Gap { to: gap.to.min(first.start_ms()), ..*gap });
            Vec::from_iter(clipped.filter(|gap| gap.from < gap.to))
        };
        if !selection.allow_missing {
            require_whole("region", [].iter(), &before(first))?;
        }
        for gateway in holders(client, &selection.feeders, &selection.windows)? {
            // A log is nearly in the order of time, so its first page nearly always has the answer.
            while start < first {
                let mut pages = client.block_pages(gateway, selection.feeder_ids(), start..first);
                let page = pages.find(|page| !page.as_ref().is_ok_and(|page| page.blocks.is_empty()));
                let blocks = parse(gateway, page.transpose()?.unwrap_or_default())?;
                let Some(earlier) = blocks.iter().map(|(block, _)| block.windows().start).min() else {
                    break;
                };
                first = earlier.min(first.minus(1));
            }
        }
        Ok((first.max(start), before(first)))
    })
}
