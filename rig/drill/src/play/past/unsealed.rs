//! A scenario's `unsealed`: the logs of a cluster that has been running, with each block as a commit would have made it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, ensure};
use nordlicht_core::catalogue::settled_before;
use nordlicht_core::{Placement, Role, Roster};
use nordlicht_record::past::{PastSpan, Unsealed};
use nordlicht_record::{Numbers, Tally, write_table};
use nordlicht_runtime::{RealDisk, random};
use nordlicht_scenario::Scenario;
use nordlicht_store::{Block, Cell, Encoder, Span, Store};
use nordlicht_wire::{FeederId, HORIZON_WINDOWS, WINDOW_MS, Window};
use rayon::prelude::*;

use super::readings::Readings;
use super::{MINUTE, Setup, entry, first_map, minute, need_room};
use crate::hosts::crew::{Cue, Stage};

/// A gateway commits each feeder this often, in one of so many turns.
const COMMIT_MS: u64 = 400;
const TURNS: u64 = 4;
/// As the simulator's readings take in a log.
const BYTES_EACH: f64 = 2.8;
/// A segment ends only between two syncs.
const SYNC_BYTES: usize = 8 << 20;
const WRITTEN_WITHIN: Duration = Duration::from_secs(1200);

/// Its period is the newest that has passed the horizon, and it ends when that happened.
pub fn until_now(scenario: &Scenario) -> Result<Option<Unsealed>> {
    let now = Window::of_ms(SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64);
    let period_until_window = settled_before(now).0 / HORIZON_WINDOWS * HORIZON_WINDOWS;
    let windows = |seconds: u64| seconds * 1000 / WINDOW_MS;
    let until_window = period_until_window + windows(nordlicht_scenario::Unsealed::HORIZON_S);
    Ok(scenario.unsealed.map(|unsealed| Unsealed {
        from_window: period_until_window - windows(unsealed.period_s),
        period_until_window,
        horizon_from_window: until_window - windows(unsealed.horizon_s),
        until_window,
    }))
}

/// One feeder's span.
struct Made {
    feeder: FeederId,
    holders: [u16; 2],
    /// Each with the time of its commit. None if no holder is on this host.
    blocks: Vec<(u64, Block)>,
    /// The judge's own sums, made by none of the servers' code. Only the first host has them.
    tally: Tally,
}

/// Before this host's nodes first start.
pub fn write(setup: &Setup, unsealed: Unsealed) -> Result<()> {
    let (fleet, is_first) = (&setup.script.scenario.fleet, setup.crew.is_first());
    let placements = first_map(setup, &Roster::numbered(&fleet.sizes(), fleet.regions)).placements;
    let feeders = Vec::from_iter(fleet.feeder_ids().zip(placements));
    let (mut logs, readings) = (open_logs(setup, &feeders, unsealed)?, Readings::new(fleet));
    let (mut spans, mut minutes) = (Vec::new(), BTreeMap::<_, Tally>::new());
    for first in unsealed.windows_in(0..u64::MAX).step_by(Span::WINDOWS as usize) {
        ensure!(setup.interrupt.signal().is_none(), "it was interrupted");
        let (span, here) = (Span::of(Window(first)), Vec::from_iter(logs.keys().copied()));
        let make = |encoder: &mut Encoder,
                    &(feeder, Placement { owner, copy, .. }): &(FeederId, Placement)| {
            let (holders, mut tally) = ([owner, copy], Tally::default());
            for window in (first..first + Span::WINDOWS).filter(|_| is_first) {
                let mut own = Tally::default();
                readings.of(feeder, Window(window)).for_each(|row| own += Tally::of(&entry(&row)));
                tally += own.placed(feeder, window);
            }
            let is_here = holders.iter().any(|gateway| here.contains(gateway));
            let blocks = if is_here { commits(&readings, encoder, feeder, span) } else { Vec::new() };
            Made { feeder, holders, blocks, tally }
        };
        let made: Vec<_> = feeders.par_iter().map_init(Encoder::default, make).collect();
        logs.par_iter_mut().try_for_each(|(gateway, log)| append(log, *gateway, &made, span))?;
        for &Made { feeder, holders, tally, .. } in made.iter().filter(|it| it.tally.readings > 0) {
            let Tally { readings, checksum, .. } = tally;
            spans.push(PastSpan {
                feeder,
                window: first,
                gateways: Numbers(holders.into()),
                readings,
                checksum,
            });
            *minutes.entry((first - first % MINUTE, fleet.region(feeder))).or_default() += tally;
        }
    }
    if is_first {
        write_table(&setup.folders.record, &spans)?;
        write_table(&setup.folders.record, &Vec::from_iter(minutes.into_iter().map(minute)))?;
    }
    Ok(())
}

/// Waits until every host has written its logs. The servers then start at the time at which those end.
pub fn set_clocks_back(Setup { crew, parts, interrupt, .. }: &Setup, unsealed: Unsealed) -> Result<()> {
    crew.reach(Stage::Written);
    let (stages, since) = (|| (0..parts.len()).map(|host| crew.stage(host)), Instant::now());
    while crew.wall_step_us().is_none() {
        ensure!(interrupt.signal().is_none(), "it was interrupted");
        ensure!(
            crew.cue() < Cue::Leave && stages().all(|it| it < Stage::Failed),
            "another host has given up"
        );
        ensure!(since.elapsed() < WRITTEN_WITHIN, "another host has not written its logs");
        if crew.is_first() && stages().all(|it| it >= Stage::Written) {
            let end_us = Window(unsealed.until_window).start_ms() as i64 * 1000;
            crew.step_wall_clocks(end_us - SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as i64);
        }
        std::thread::sleep(Duration::from_millis(20));
    }
    Ok(())
}

/// Those of this host's gateways, each trimmed as if all before had been sealed.
fn open_logs(
    setup: &Setup,
    feeders: &[(FeederId, Placement)],
    unsealed: Unsealed,
) -> Result<BTreeMap<u16, Store>> {
    let (fleet, mut logs) = (&setup.script.scenario.fleet, BTreeMap::new());
    let gateways =
        Vec::from_iter(setup.parts[setup.me].nodes.iter().filter(|node| node.role == Role::Gateway));
    let copies =
        |it: &Placement| gateways.iter().filter(|node| [it.owner, it.copy].contains(&node.index)).count();
    let devices: usize =
        feeders.iter().map(|(feeder, it)| fleet.devices_on(*feeder).len() * copies(it)).sum();
    for &node in gateways {
        let disk = Arc::new(RealDisk::open(&setup.cluster.data_path(node))?);
        need_room(&*disk, (devices * unsealed.windows_in(0..u64::MAX).count()) as f64 * BYTES_EACH)?;
        let mut log = Store::open(disk)?.with_random(u64::from_le_bytes(random()));
        log.trim(Window(unsealed.from_window))?;
        logs.insert(node.index, log);
    }
    Ok(logs)
}

/// A commit has what was sampled since the last, so it begins and ends within a window.
fn commits(readings: &Readings, encoder: &mut Encoder, feeder: FeederId, span: Span) -> Vec<(u64, Block)> {
    let windows = span.windows();
    let turn_ms = u64::from(feeder) * 0x9E37 / 256 % TURNS * (COMMIT_MS / TURNS);
    let (mut blocks, mut cells, mut later) = (Vec::new(), Vec::new(), Vec::new());
    let mut due_ms = windows.start.start_ms() + COMMIT_MS - turn_ms;
    for window in (windows.start.0..windows.end.0).map(Window) {
        for row in readings.of(feeder, window) {
            if row.time_ms() < due_ms { &mut cells } else { &mut later }.push(Cell::from(row));
        }
        while window.plus(1).start_ms() >= due_ms || window.plus(1) == windows.end && !cells.is_empty() {
            blocks.extend(encoder.encode_cells(feeder, &mut cells).into_iter().map(|block| (due_ms, block)));
            cells.clear();
            cells.append(&mut later);
            due_ms += COMMIT_MS;
        }
    }
    blocks
}

fn append(log: &mut Store, gateway: u16, made: &[Made], span: Span) -> std::io::Result<()> {
    let own = made.iter().filter(|it| it.holders.contains(&gateway));
    let mut blocks = Vec::from_iter(own.flat_map(|it| &it.blocks));
    blocks.sort_by_key(|(due_ms, _)| *due_ms);
    for (_, block) in blocks {
        log.append(block.clone());
        if log.buffered() >= SYNC_BYTES {
            log.commit()?;
        }
    }
    log.commit()?;
    log.maintain(span.windows().end)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_spans_commits_have_each_reading_once_and_each_has_what_was_sampled_since_the_last() {
        let scenario =
            Scenario::parse(include_str!("../../../../../drills/aged.toml"), "x.toml".as_ref()).unwrap();
        let (readings, span) = (Readings::new(&scenario.fleet), Span(180_000_001));
        for feeder in 0..4 {
            let (blocks, mut rows) = (commits(&readings, &mut Encoder::default(), feeder, span), Vec::new());
            for (due_ms, block) in &blocks {
                let before = rows.len();
                block.rows(&mut rows).unwrap();
                assert!(
                    rows[before..].iter().all(|row| (due_ms - COMMIT_MS..*due_ms).contains(&row.time_ms()))
                );
            }
            rows.sort_unstable();
            let windows = (span.windows().start.0..span.windows().end.0).map(Window);
            assert!(rows.into_iter().eq(windows.flat_map(|window| readings.of(feeder, window))));
        }
        let unsealed = until_now(&scenario).unwrap().unwrap();
        assert_eq!(settled_before(Window(unsealed.until_window)).0, unsealed.period_until_window);
        assert_eq!(unsealed.from_window % HORIZON_WINDOWS, 0);
    }
}
