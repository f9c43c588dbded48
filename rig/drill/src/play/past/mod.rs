//! A scenario's `history`: each host writes its own nodes' share, and the first notes what all must add up to.

mod readings;
pub mod unsealed;
mod windows;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Result, ensure};
use nordlicht_core::disk::Disk;
use nordlicht_core::{ClusterMap, Placement, Role, Roster};
use nordlicht_record::past::{History, PastFile, PastMinute};
use nordlicht_record::{Entry, Numbers, Tally, write_table};
use nordlicht_runtime::RealDisk;
use nordlicht_scenario::Scenario;
use nordlicht_state::Format;
use nordlicht_state::first_placement::place_new_feeders;
use nordlicht_store::past::{self, Planned};
use nordlicht_store::{Encoder, Row};
use nordlicht_wire::{FeederId, RegionId, WINDOW_MS, Window};
use rayon::prelude::*;

use self::readings::Readings;
use super::Setup;

pub const MINUTE: u64 = 60_000 / WINDOW_MS;
/// The past ends this long before the drill, so that no late reading can change it, and it counts as sealed.
const GAP: u64 = 12 * MINUTE;
/// No sealed reading is smaller.
const LEAST_BYTES_EACH: f64 = 1.5;

/// The scenario's history, if the drill starts from now on.
pub fn until_now(scenario: &Scenario) -> Result<Option<History>> {
    let end = Window::of_ms(SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64).0 - GAP;
    Ok(scenario.history.map(|history| {
        let until_window = end - end % MINUTE;
        let every = history.every_s.map_or(1, |seconds| (seconds * 1e3 / WINDOW_MS as f64).round() as u64);
        History {
            from_window: until_window - (history.hours * 60.0).ceil() as u64 * MINUTE,
            until_window,
            every,
        }
    }))
}

struct Past<'a> {
    setup: &'a Setup<'a>,
    history: History,
    readings: Readings<'a>,
}

/// Before this host's nodes first start.
pub fn write(setup: &Setup, history: History) -> Result<()> {
    let past = Past { setup, history, readings: Readings::new(&setup.script.scenario.fleet) };
    let roster = Roster::numbered(&setup.script.scenario.fleet.sizes(), setup.script.scenario.fleet.regions);
    let ClusterMap { placements, owners, .. } = first_map(setup, &roster);
    let files = past::plan(&placements, Window(history.from_window)..Window(history.until_window));
    past.write_gateways(&placements, &files)?;
    past.write_aggregators(&roster, &owners)?;
    if setup.crew.is_first() {
        past.write_record(&files)?;
    }
    ensure!(setup.interrupt.signal().is_none(), "it was interrupted");
    Ok(())
}

/// Where a new cluster puts its feeders and regions.
fn first_map(setup: &Setup, roster: &Roster) -> ClusterMap {
    let spec = &setup.cluster.spec;
    let mut map = ClusterMap {
        version: 1,
        nodes: spec.nodes.iter().map(|node| (node.id, node.info())).collect(),
        placements: Vec::new(),
        owners: Vec::new(),
        roster_version: 1,
        settings: spec.fleet.settings(spec.droop),
    };
    place_new_feeders(&mut map, roster, Format::V4);
    map
}

impl Past<'_> {
    /// Those with readings. After Ctrl-C there are none, so that all work ends soon.
    fn windows(&self, range: std::ops::Range<Window>) -> impl Iterator<Item = Window> + use<> {
        let end = if self.setup.interrupt.signal().is_some() { 0 } else { range.end.0 };
        self.history.windows_in(range.start.0..end).map(Window)
    }

    fn write_gateways(&self, placements: &[Placement], files: &[Planned]) -> Result<()> {
        let Setup { cluster, parts, me, script, .. } = self.setup;
        let mut disks: BTreeMap<u16, Arc<dyn Disk>> = BTreeMap::new();
        for &node in parts[*me].nodes.iter().filter(|node| node.role == Role::Gateway) {
            disks.insert(node.index, Arc::new(RealDisk::open(&cluster.data_path(node))?));
        }
        let Some(disk) = disks.values().next() else { return Ok(()) };
        let readings_here = |file: &Planned| {
            let devices: usize =
                file.feeders.iter().map(|&it| script.scenario.fleet.devices_on(it).len()).sum();
            let copies = file.holders.iter().filter(|gateway| disks.contains_key(gateway)).count();
            devices * copies * self.windows(file.id.windows()).count()
        };
        need_room(&**disk, files.iter().map(readings_here).sum::<usize>() as f64 * LEAST_BYTES_EACH)?;
        let range = Window(self.history.from_window)..Window(self.history.until_window);
        past::write(placements, &disks, range, |feeders, span| {
            let (mut encoder, mut rows) = (Encoder::default(), Vec::new());
            let block = |&feeder: &FeederId| {
                rows.clear();
                self.windows(span.clone()).for_each(|window| rows.extend(self.readings.of(feeder, window)));
                (!rows.is_empty()).then(|| encoder.encode(feeder, &rows))
            };
            feeders.iter().filter_map(block).collect()
        })?;
        Ok(())
    }

    /// The judge's own sums, made by none of the servers' code.
    fn write_record(&self, files: &[Planned]) -> Result<()> {
        let fleet = &self.setup.script.scenario.fleet;
        let add_up = |files: &[Planned]| {
            let mut minutes: BTreeMap<(u64, RegionId), Tally> = BTreeMap::new();
            let mut rows = Vec::new();
            for file in files {
                let mut all = Tally::default();
                for window in self.windows(file.id.windows()) {
                    for &feeder in file.feeders.iter() {
                        let mut tally = Tally::default();
                        self.readings.of(feeder, window).for_each(|row| tally += Tally::of(&entry(&row)));
                        *minutes.entry((window.0 - window.0 % MINUTE, fleet.region(feeder))).or_default() +=
                            tally;
                        all += tally.placed(feeder, window.0);
                    }
                }
                rows.extend((all.readings > 0).then(|| PastFile {
                    file: file.id.to_string(),
                    from_window: file.id.from.0,
                    feeders: Numbers(file.feeders.to_vec()),
                    gateways: Numbers(file.holders.into()),
                    readings: all.readings,
                    checksum: all.checksum,
                }));
            }
            (rows, minutes.into_iter().map(minute).collect::<Vec<_>>())
        };
        let (files, minutes): (Vec<_>, Vec<_>) =
            files.par_chunk_by(|a, b| a.id.from == b.id.from).map(add_up).unzip();
        write_table(&self.setup.folders.record, &files.concat())?;
        Ok(write_table(&self.setup.folders.record, &minutes.concat())?)
    }
}

fn need_room(disk: &dyn Disk, bytes: f64) -> Result<()> {
    let free = disk.space()?.free as f64;
    ensure!(
        bytes < free,
        "the past needs over {:.1} GB here, and {:.1} are free; shorten it, or give --data a larger disk",
        bytes / 1e9,
        free / 1e9
    );
    Ok(())
}

fn entry(row: &Row) -> Entry {
    Entry { seat: row.seat, slot: row.slot(), interval: row.interval, values: row.values }
}

fn minute(((window, region), tally): ((u64, RegionId), Tally)) -> PastMinute {
    let Tally { readings, watt_eighths, frequency_sum_mhz, .. } = tally;
    PastMinute { region, window, readings, watt_eighths, frequency_sum_mhz, ..PastMinute::default() }
}
