//! Fetching stored blocks, and proving that they hold every reading that was published.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

use anyhow::{Context, Result};
use nordlicht_aggregator::client::{Client, Scope};
use nordlicht_aggregator::reply::{Aggregate, BlockPage, Step};
use nordlicht_core::{NodeState, Role};
use nordlicht_store::{Block, Union};
use nordlicht_wire::{FeederId, Window};

use super::plan::Group;
use crate::retry::retry;
use crate::selection::Selection;

pub struct Fetched {
    /// Each reading is in one of them. They may reach beyond the windows asked for.
    pub blocks: Vec<Block>,
    pub missing: Option<Missing>,
}

/// Published readings that no running gateway has.
#[derive(Clone, Copy, Debug)]
pub struct Missing {
    pub readings: u64,
    /// The last window that lacks any, and its feeder.
    pub last: (Window, FeederId),
}

impl Missing {
    pub fn and(self, other: Self) -> Self {
        Self { readings: self.readings + other.readings, last: self.last.max(other.last) }
    }
}

pub fn part(client: &Client, group: &Group, windows: &Range<Window>) -> Result<Fetched> {
    retry(|failed_before| {
        // Windows only grow, and count only what is on two disks. So those read first are a lower bound.
        let published = client.windows(Scope::Feeders, &group.feeders, windows.clone())?;
        let from = |gateways: &[u16]| {
            let blocks = union(client, gateways, &group.feeders, windows)?;
            anyhow::Ok(Fetched { missing: missing(&published, &blocks), blocks })
        };
        if !failed_before && !group.gateways.is_empty() {
            let fetched = from(&group.gateways)?;
            if fetched.missing.is_none() {
                return Ok(fetched);
            }
        }
        from(&every_holder(client, &group.feeders)?)
    })
}

/// The gateways that should have the feeders, and all that run: after a move, any may.
fn every_holder(client: &Client, feeders: &[FeederId]) -> Result<Vec<u16>> {
    let (nodes, placements) = (client.nodes()?.nodes, client.placement()?.feeders);
    let running = nodes.iter().filter(|node| node.role == Role::Gateway && node.state != NodeState::Down);
    let named = feeders.iter().filter_map(|&feeder| placements.get(usize::from(feeder)));
    let all = running.map(|node| node.id).chain(named.flat_map(|placement| placement.read_from.clone()));
    Ok(all.collect::<BTreeSet<_>>().into_iter().collect())
}

fn union(
    client: &Client,
    gateways: &[u16],
    feeders: &[FeederId],
    windows: &Range<Window>,
) -> Result<Vec<Block>> {
    let (mut union, mut blocks) = (Union::default(), Vec::new());
    for &gateway in gateways {
        for page in client.block_pages(gateway, feeders, windows.clone()) {
            for block in parse(gateway, page?)?.iter().filter(|block| feeders.contains(&block.feeder())) {
                blocks.extend(union.add_new(block)?);
            }
        }
    }
    Ok(blocks)
}

fn parse(gateway: u16, page: BlockPage) -> Result<Vec<Block>> {
    let blocks = page.blocks.into_iter().map(Block::parse).collect::<Result<_, _>>();
    blocks.with_context(|| format!("cannot read what gateway {gateway} sent"))
}

fn missing(published: &[Aggregate], blocks: &[Block]) -> Option<Missing> {
    let mut found = HashMap::<_, u64>::new();
    for block in blocks {
        for plane in block.planes() {
            *found.entry((plane.window, block.feeder())).or_default() += u64::from(plane.totals.readings);
        }
    }
    let lack = |aggregate: &Aggregate| {
        let last = (aggregate.window(), aggregate.id);
        Missing { readings: aggregate.revision.saturating_sub(found.get(&last).copied().unwrap_or(0)), last }
    };
    published.iter().map(lack).filter(|missing| missing.readings > 0).reduce(Missing::and)
}

/// The first window of the selection that was published or has a stored reading, or else its end.
/// It spares an export that starts in 1970 from asking for every hour since.
pub fn first_window(client: &Client, selection: &Selection) -> Result<Window> {
    let Range { start, end } = selection.windows;
    if start >= end {
        return Ok(end);
    }
    retry(|_| {
        let page =
            client.window_pages(Scope::Feeders, &selection.feeders[..1], start..end, Step::Window).next();
        let mut first = page.context("no page")??.windows.first().map_or(end, Aggregate::window);
        for gateway in every_holder(client, &selection.feeders)? {
            // A log is nearly in the order of time, so its first page nearly always has the answer.
            while start < first {
                let mut pages = client.block_pages(gateway, selection.feeder_ids(), start..first);
                let page = pages.find(|page| !page.as_ref().is_ok_and(|page| page.blocks.is_empty()));
                let blocks = parse(gateway, page.transpose()?.unwrap_or_default())?;
                let Some(earlier) = blocks.iter().map(|block| block.windows().start).min() else { break };
                first = earlier.min(first.minus(1));
            }
        }
        Ok(first.max(start))
    })
}
