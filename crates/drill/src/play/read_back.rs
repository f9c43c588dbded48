//! After the drain: every window through the API, and every reading from storage.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use nordlicht_aggregator::client::{self, Client, Scope};
use nordlicht_aggregator::reply::{BlockPage, Step};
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
/// How often a page is asked for before it counts as unreadable.
const TRIES: u32 = 4;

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
        let (client, mut next) = (watch.client.only(index), Some(range.start));
        while let Some(from) = next {
            let page = persist(|| {
                client.window_pages(scope, &[], from..range.end, Step::Window).next().transpose()
            })?
            .unwrap_or_default();
            watch.write(now(), index as u16, scope, &page.windows, true)?;
            next = page.next.map(Window::of_ms);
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
/// through the API, into logs of its own. Returns the gateways that it could not read, and why.
pub fn remote_storage(setup: &Setup) -> Result<BTreeMap<u16, String>> {
    let (client, feeders) = (Client::open(&setup.cluster.path)?, &setup.parts[setup.me].feeders);
    let nodes = client.nodes().map_err(|error| error.to_string());
    let aggregators: Vec<_> = (0..client.urls().len())
        .map(|index| client.only(index))
        .filter(|one| one.regions().is_ok())
        .collect();
    let read = |aggregator: usize, gateway: u16| {
        let nodes = nodes.as_ref().map_err(|cause| anyhow!("{cause}"))?;
        let node = nodes.nodes.iter().find(|node| node.node_id() == Role::Gateway.node(gateway));
        ensure!(node.is_some_and(|node| node.state != NodeState::Down), "it is down");
        ensure!(!aggregators.is_empty(), "no aggregator answers");
        let data = setup.cluster.path.join(format!("fetched/{gateway}"));
        let windows = Window(0)..Window::of_ms(nodes.time).plus(1);
        fetch(&aggregators[aggregator % aggregators.len()], gateway, feeders, &windows, &data)?;
        Ok(GatewayFolder { gateway, data, witness: None })
    };
    let hosts = setup.parts.iter().filter(|part| !part.feeders.is_empty()).count();
    let threads = (FETCHES_PER_AGGREGATOR * aggregators.len() / hosts).max(1);
    // Each host starts at another gateway and another aggregator, so that they don't all queue at one.
    let read_share = |thread: usize| -> Vec<_> {
        let count = setup.script.scenario.cluster.gateways;
        let rotated = (0..count).cycle().skip(setup.me).take(count.into());
        rotated.skip(thread).step_by(threads).map(|it| (it, read(setup.me + thread, it))).collect()
    };
    let (mut folders, mut unread) = (Vec::new(), BTreeMap::new());
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..threads).map(|thread| scope.spawn(move || read_share(thread))).collect();
        for (gateway, read) in threads.into_iter().flat_map(|it| it.join().expect("a fetch doesn't panic")) {
            match read {
                Ok(folder) => folders.push(folder),
                Err(error) => drop(unread.insert(gateway, format!("{error:#}"))),
            }
        }
    });
    nordlicht_judge::read_back(&setup.folders.record, &folders)?;
    Ok(unread)
}

fn fetch(
    client: &Client,
    gateway: u16,
    feeders: &[FeederId],
    windows: &Range<Window>,
    into: &Path,
) -> Result<()> {
    let mut store = Store::open(Arc::new(RealDisk::open(into)?), Retention::FOREVER)?;
    let ids = feeders.iter().map(FeederId::to_string).collect::<Vec<_>>().join(",");
    let (from, to) = (windows.start.start_ms(), windows.end.start_ms());
    let mut next = Some(0);
    while let Some(cursor) = next {
        let path = format!("/v1/gateways/{gateway}/blocks?ids={ids}&from={from}&to={to}&cursor={cursor}");
        let page: BlockPage = persist(|| client.get(&path))?;
        next = page.next;
        for bytes in page.blocks {
            let block = Block::parse(bytes)?;
            if feeders.binary_search(&block.feeder()).is_ok() {
                store.append(block);
            }
        }
        store.commit()?;
    }
    Ok(())
}

/// Asks again while the cluster says that it can't answer now.
fn persist<T>(mut ask: impl FnMut() -> Result<T, client::Error>) -> Result<T, client::Error> {
    for _ in 1..TRIES {
        match ask() {
            Err(client::Error::Unavailable(_)) => std::thread::sleep(Duration::from_millis(250)),
            outcome => return outcome,
        }
    }
    ask()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_is_asked_for_again_but_not_for_ever() {
        let failing = |mut times: u32| {
            persist(|| match times.checked_sub(1) {
                Some(left) => {
                    times = left;
                    Err(client::Error::Unavailable("busy".into()))
                }
                None => Ok(()),
            })
        };
        assert!(failing(TRIES - 1).is_ok() && failing(TRIES).is_err());
    }
}
