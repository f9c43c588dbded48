//! After the drain: every window through the API, and every reading from storage.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use nordlicht_api::client::{self, Client, Scope};
use nordlicht_api::reply::{Aggregate, BlockPage, Step};
use nordlicht_core::{NodeId, NodeState, Role};
use nordlicht_judge::GatewayFolder;
use nordlicht_record::past::PastMinute;
use nordlicht_record::{read_table, write_table};
use nordlicht_runtime::RealDisk;
use nordlicht_scenario::Draws;
use nordlicht_store::{Archive, Block, Store};
use nordlicht_wire::{FeederId, WINDOW_MS, Window};
use rayon::prelude::*;

use super::Setup;
use super::past::MINUTE;
use super::watch::Watch;
use crate::now;

/// From all hosts together. An aggregator refuses more than 64 queries at a time.
const FETCHES_PER_AGGREGATOR: usize = 16;
/// How often a page is asked for before it counts as unreadable.
const TRIES: u32 = 4;
const FINE_MINUTES: u64 = 8;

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
        each_page(&watch.client.only(index), scope, range.clone(), Step::Window, |windows| {
            watch.write(now(), index as u16, scope, windows, true)
        })?;
    }
    Ok(())
}

/// Adds to the record's minutes of the past what each of `aggregators` makes of them: all in minutes, and a few
/// from the finer steps.
pub fn past_minutes(setup: &Setup, client: &Client, aggregators: &[usize]) -> Result<()> {
    // Unsealed readings end within a minute.
    let unsealed = setup.unsealed.map(|it| (Step::Second, it.from_window, it.until_window));
    let history = setup.history.map(|it| (Step::Minute, it.from_window, it.until_window));
    let Some((step, from, until)) = history.or(unsealed) else { return Ok(()) };
    let mut rows: Vec<PastMinute> = read_table(&setup.folders.record)?;
    let draws = Draws::new(setup.script.scenario.seed, "minutes");
    let few =
        (0..FINE_MINUTES).map(|index| Window(rows[draws.below(index, rows.len() as u64) as usize].window));
    let minute = |from: Window| from..from.plus(MINUTE).min(Window(until));
    let finer = few.flat_map(|from| [Step::Window, Step::Second].map(|step| (step, minute(from))));
    let queries: Vec<_> = [(step, Window(from)..Window(until))].into_iter().chain(finer).collect();
    let ask = |index: usize| {
        let mut rows = Vec::new();
        for (step, range) in &queries {
            let mut sums = BTreeMap::new();
            each_page(&client.only(index), Scope::Regions, range.clone(), *step, |windows| {
                for it in windows {
                    let (region, window) = (it.id, it.window().0 - it.window().0 % MINUTE);
                    let (aggregator, step_ms) = (Some(index as u16), step.windows() * WINDOW_MS);
                    let empty = PastMinute { aggregator, step_ms, region, window, ..PastMinute::default() };
                    let sum = sums.entry((window, region)).or_insert(empty);
                    sum.readings += it.revision as i64;
                    sum.watt_eighths += it.watt_eighths;
                    sum.frequency_sum_mhz += it.frequency_sum_mhz as i64;
                    sum.stale |= it.stale;
                }
                Ok(())
            })?;
            rows.extend(sums.into_values());
        }
        anyhow::Ok(rows)
    };
    let answers: Vec<_> = aggregators.par_iter().map(|&index| ask(index)).collect();
    rows.extend(answers.iter().flatten().flatten());
    write_table(&setup.folders.record, &rows)?;
    answers.into_iter().try_for_each(|answer| answer.map(drop))
}

/// Whether every aggregator has got all the unsealed windows from the gateways, as if it had run when they were new.
pub fn has_unsealed(setup: &Setup, client: &Client) -> bool {
    let Some(unsealed) = setup.unsealed else { return true };
    let written =
        unsealed.windows_in(0..u64::MAX).count() as u64 * u64::from(setup.script.scenario.fleet.devices);
    (0..client.urls().len()).all(|index| {
        let (range, mut counted) = (Window(unsealed.from_window)..Window(unsealed.until_window), 0);
        let add = |windows: &[Aggregate]| {
            counted += windows.iter().filter(|it| !it.stale).map(|it| it.revision).sum::<u64>();
            Ok(())
        };
        each_page(&client.only(index), Scope::Regions, range, Step::Second, add).is_ok() && counted >= written
    })
}

fn each_page(
    client: &Client,
    scope: Scope,
    range: Range<Window>,
    step: Step,
    mut take: impl FnMut(&[Aggregate]) -> Result<()>,
) -> Result<()> {
    let mut next = Some(range.start);
    while let Some(from) = next {
        let page = persist(|| client.window_pages(scope, &[], from..range.end, step).next().transpose())?;
        let page = page.unwrap_or_default();
        take(&page.windows)?;
        next = page.next.map(Window::of_ms);
    }
    Ok(())
}

fn gateways_here(setup: &Setup) -> Vec<GatewayFolder> {
    let gateways = setup.parts[setup.me].nodes.iter().filter(|node| node.role == Role::Gateway);
    let folder = |&node: &NodeId| GatewayFolder {
        gateway: node.index,
        data: setup.cluster.data_path(node),
        witness: Some(setup.cluster.drill_control(node).witness_path()),
    };
    gateways.map(folder).collect()
}

/// Only the first host reads it.
fn archive(setup: &Setup) -> Result<Option<Archive>> {
    let Some(config) = setup.cluster.spec.archive.as_ref().filter(|_| setup.crew.is_first()) else {
        return Ok(None);
    };
    let secrets = setup.cluster.archive_secrets()?;
    Ok(Some(nordlicht_archive::of_cluster(config, &secrets)?))
}

/// The gateways must have stopped.
pub fn local_storage(setup: &Setup) -> Result<()> {
    nordlicht_judge::read_back(&setup.folders.record, &gateways_here(setup), archive(setup)?.as_ref())
}

/// Every host reads those of its own gateways, once they have stopped. The first also reads the archive.
pub fn sealed_files(setup: &Setup) -> Result<()> {
    nordlicht_judge::read_sealed(&setup.folders.record, &gateways_here(setup))?;
    nordlicht_judge::read_unsealed(&setup.folders.record, &gateways_here(setup))?;
    let Some(archive) = archive(setup)? else { return Ok(()) };
    nordlicht_judge::read_archive(&setup.folders.record, &archive).context("cannot read the archive back")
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
        let past_until = setup.history.map(|it| it.until_window).or(setup.unsealed.map(|it| it.until_window));
        let windows = Window(past_until.unwrap_or(0))..Window::of_ms(nodes.time).plus(1);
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
    nordlicht_judge::read_back(&setup.folders.record, &folders, None)?;
    Ok(unread)
}

fn fetch(
    client: &Client,
    gateway: u16,
    feeders: &[FeederId],
    windows: &Range<Window>,
    into: &Path,
) -> Result<()> {
    let mut store = Store::open(Arc::new(RealDisk::open(into)?))?;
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
