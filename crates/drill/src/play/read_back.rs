//! After the drain: every window through the API, and every reading from storage.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use nordlicht_aggregator::client::{Client, Scope};
use nordlicht_aggregator::reply::Step;
use nordlicht_core::{NodeState, Role};
use nordlicht_judge::GatewayFolder;
use nordlicht_runtime::RealDisk;
use nordlicht_store::{Block, Retention, Store};
use nordlicht_wire::{FeederId, Window};

use super::Setup;
use super::watch::Watch;
use crate::now;

/// From all hosts together. An aggregator refuses more than 64 queries at a time.
const FETCHES_PER_AGGREGATOR: usize = 16;

/// What the aggregators that answer, and are in touch with the gateways, have counted.
#[derive(Clone, PartialEq)]
pub struct Count {
    /// The readings that each has counted.
    by_aggregator: Vec<(usize, u64)>,
    /// The end of the last window with a reading.
    pub end: Window,
}

impl Count {
    /// `None` if no aggregator has a fresh answer.
    pub fn take(client: &Client, from: Window) -> Option<Self> {
        let mut count = Self { by_aggregator: Vec::new(), end: from };
        for index in 0..client.urls().len() {
            let client = client.only(index);
            // The quick question keeps the slow one from waiting on a paused aggregator.
            let Some(current) =
                client.regions().ok().and_then(|regions| Some(regions.first()?.window.window()))
            else {
                continue;
            };
            let Ok(windows) = client.windows(Scope::Regions, &[], from..current.plus(1)) else { continue };
            if windows.iter().all(|window| !window.stale) {
                let filled = windows.iter().filter(|window| window.revision > 0);
                count.end = filled.map(|window| window.window().plus(1)).fold(count.end, Window::max);
                count.by_aggregator.push((index, windows.iter().map(|window| window.revision).sum()));
            }
        }
        (!count.by_aggregator.is_empty()).then_some(count)
    }

    pub fn is_unanimous(&self) -> bool {
        self.by_aggregator.windows(2).all(|pair| pair[0].1 == pair[1].1)
    }

    pub fn aggregators(&self) -> Vec<usize> {
        self.by_aggregator.iter().map(|entry| entry.0).collect()
    }
}

/// Regions from each of `aggregators`, and feeders from one. The seed picks which, so drills try them all.
pub fn windows(watch: &mut Watch, aggregators: &[usize], range: Range<Window>, seed: u64) -> Result<()> {
    let chosen =
        aggregators.get(seed as usize % aggregators.len().max(1)).map(|&index| (index, Scope::Feeders));
    for (index, scope) in chosen.into_iter().chain(aggregators.iter().map(|&index| (index, Scope::Regions))) {
        let client = watch.client.only(index);
        for page in client.window_pages(scope, &[], range.clone(), Step::Window) {
            watch.write(now(), index as u16, scope, &page?.windows, true)?;
        }
    }
    Ok(())
}

/// The gateways must have stopped.
pub fn local_storage(setup: &Setup) -> Result<()> {
    let gateways = setup.script.scenario.cluster.with_role(Role::Gateway).map(|node| GatewayFolder {
        gateway: node.index,
        data: setup.cluster.data_path(node),
        witness: Some(setup.cluster.drill_control(node).witness_path()),
    });
    nordlicht_judge::read_back(&setup.folders.record, &gateways.collect::<Vec<_>>())
}

/// On several hosts, each reads its own simulator's feeders. It fetches their blocks from every running gateway
/// through the API, into logs of its own.
pub fn remote_storage(setup: &Setup) -> Result<()> {
    let (client, feeders) = (Client::open(&setup.cluster.path)?, &setup.parts[setup.me].feeders);
    let nodes = client.nodes()?;
    let windows = Window(0)..Window::of_ms(nodes.time).plus(1);
    let running =
        nodes.nodes.iter().filter(|node| node.role == Role::Gateway && node.state != NodeState::Down);
    let folder = |gateway| GatewayFolder {
        gateway,
        data: setup.cluster.path.join(format!("fetched/{gateway}")),
        witness: None,
    };
    let folders: Vec<_> = running.map(|node| folder(node.id)).collect();
    let aggregators: Vec<_> = (0..client.urls().len())
        .map(|index| client.only(index))
        .filter(|one| one.regions().is_ok())
        .collect();
    ensure!(!aggregators.is_empty(), "no aggregator answers");
    let hosts = setup.parts.iter().filter(|part| !part.feeders.is_empty()).count();
    let threads = (FETCHES_PER_AGGREGATOR * aggregators.len() / hosts).max(1);
    // Each host starts at another gateway and another aggregator, so that they don't all queue at one.
    let fetch_share = |thread: usize| {
        let aggregator = &aggregators[(setup.me + thread) % aggregators.len()];
        let rotated = folders.iter().cycle().skip(setup.me).take(folders.len());
        rotated.skip(thread).step_by(threads).try_for_each(|GatewayFolder { gateway, data, .. }| {
            fetch(aggregator, *gateway, feeders, &windows, data)
                .with_context(|| format!("cannot read gateway:{gateway} back"))
        })
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..threads).map(|thread| scope.spawn(move || fetch_share(thread))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a fetch doesn't panic"))
    })?;
    nordlicht_judge::read_back(&setup.folders.record, &folders)
}

fn fetch(
    client: &Client,
    gateway: u16,
    feeders: &[FeederId],
    windows: &Range<Window>,
    into: &Path,
) -> Result<()> {
    let mut store = Store::open(Arc::new(RealDisk::open(into)?), Retention::FOREVER)?;
    for page in client.block_pages(gateway, feeders, windows.clone()) {
        for bytes in page?.blocks {
            let block = Block::parse(bytes)?;
            if feeders.binary_search(&block.feeder()).is_ok() {
                store.append(block);
            }
        }
        store.commit()?;
    }
    Ok(())
}
