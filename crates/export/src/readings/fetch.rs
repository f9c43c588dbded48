//! Fetching stored blocks, until they hold every reading that was published.

use std::collections::BTreeSet;
use std::ops::Range;

use anyhow::{Context, Result};
use nordlicht_api::client::{Client, Scope};
use nordlicht_api::reply::{Aggregate, BlockPage, Step};
use nordlicht_core::{NodeState, Role};
use nordlicht_store::{Block, Union};
use nordlicht_wire::{FeederId, Window};

use super::check::{Missing, Published};
use super::plan::Group;
use crate::retry::retry;
use crate::selection::Selection;

pub struct Fetched {
    /// Each reading is in one of them. They may reach beyond the windows asked for.
    pub blocks: Vec<Block>,
    pub missing: Option<Missing>,
    pub unchecked: u64,
    pub recorded: bool,
}

/// `first` is set for the parts at the start of the export.
pub fn part(client: &Client, group: &Group, windows: &Range<Window>, first: bool) -> Result<Fetched> {
    retry(|failed_before| {
        // Windows only grow, and count only what is on two disks. So those read first are a lower bound.
        let published = Published::read(windows, first, |step| {
            let pages = client.window_pages(Scope::Feeders, &group.feeders, windows.clone(), step);
            Ok(pages.collect::<Result<Vec<_>, _>>()?.into_iter().flat_map(|page| page.windows).collect())
        })?;
        let from = |gateways: &[u16]| {
            let blocks = union(client, gateways, &group.feeders, &published.reach())?;
            let (missing, unchecked) = (published.missing(&blocks), published.unchecked(&blocks));
            anyhow::Ok(Fetched { blocks, missing, unchecked, recorded: published.is_recorded() })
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

/// A window before which the selection has nothing published and no stored reading.
/// It spares an export that starts in 1970 from asking for every hour since.
pub fn first_window(client: &Client, selection: &Selection) -> Result<Window> {
    let Range { start, end } = selection.windows;
    if start >= end {
        return Ok(end);
    }
    retry(|_| {
        // Minutes are there wherever any step is.
        let page =
            client.window_pages(Scope::Feeders, &selection.feeders[..1], start..end, Step::Minute).next();
        let oldest = page.context("no page")??.windows.first().map(Aggregate::window);
        // A minute is published only once it has ended.
        let mut first = oldest.unwrap_or(end.minus(Step::Minute.windows())).min(end);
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
