//! The aggregators' share of the past.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use nordlicht_aggregator::Layout;
use nordlicht_aggregator::chunk::{Chunk, ChunkKey, Grade, Row};
use nordlicht_aggregator::history::HistoryStore;
use nordlicht_api::reply::Step;
use nordlicht_core::disk::MemoryDisk;
use nordlicht_core::totals::Counter;
use nordlicht_core::{Owners, Role, Roster};
use nordlicht_wire::{RegionId, Window};
use rayon::prelude::*;

use super::Past;

/// For each region, the data folders of its owners on this host.
type Folders = (Layout, Vec<Vec<PathBuf>>);

impl Past<'_> {
    pub(super) fn write_aggregators(&self, roster: &Roster, owners: &[Owners]) -> Result<()> {
        let here = |owners: &Owners| {
            let nodes = owners.serving.iter().map(|owner| Role::Aggregator.node(*owner));
            let nodes = nodes.filter(|node| self.setup.parts[self.setup.me].nodes.contains(node));
            nodes.map(|node| self.setup.cluster.data_path(node)).collect()
        };
        let folders: Folders = (Layout::new(roster), owners.iter().map(here).collect());
        if folders.1.iter().all(Vec::is_empty) {
            return Ok(());
        }
        let [first, last] = [self.history.from_window, self.history.until_window - 1]
            .map(|window| ChunkKey::containing(Step::Minute, Window(window)).number);
        (first..=last)
            .into_par_iter()
            .try_for_each(|number| self.write_chunk(ChunkKey::new(Step::Minute, number), &folders).map(drop))
    }

    /// Writes a chunk and the finer ones in it, unless it has no readings. Returns its rows.
    fn write_chunk(&self, key: ChunkKey, folders: &Folders) -> Result<Vec<Arc<Row>>> {
        let mut chunk = Chunk::empty(key);
        let rows: Vec<Arc<Row>> = match key.step {
            _ if self.windows(key.windows()).next().is_none() => {
                return Ok(vec![Arc::default(); chunk.rows.len()]);
            }
            Step::Window => key.row_starts().map(|window| Arc::new(self.row(window))).collect(),
            Step::Second | Step::Minute => {
                let finer = Step::ALL[key.step as usize - 1];
                let [first, end] =
                    [key.windows().start, key.windows().end].map(|it| ChunkKey::containing(finer, it));
                let parts = (key.step.windows() / finer.windows()) as usize;
                let sums = (first.number..end.number).into_par_iter().map(|number| {
                    let rows = self.write_chunk(ChunkKey::new(finer, number), folders)?;
                    Ok(rows.chunks(parts).map(|parts| Arc::new(Row::sum(parts))).collect())
                });
                sums.collect::<Result<Vec<Vec<_>>>>()?.concat()
            }
        };
        let past = self.history.from_window..self.history.until_window;
        for ((place, row), start) in chunk.rows.iter_mut().zip(&rows).zip(key.row_starts()) {
            if past.contains(&start.0) {
                *place = (Grade::Final, row.clone());
            }
        }
        for (region, paths) in (0..=RegionId::MAX).zip(&folders.1).filter(|(_, paths)| !paths.is_empty()) {
            // In memory first, since two fsyncs for each of so many files would take minutes.
            let memory = MemoryDisk::new();
            HistoryStore::new(Arc::new(memory.clone()))
                .region(region)
                .store(&folders.0.part(&chunk, region))?;
            for (name, bytes) in memory.snapshot().0 {
                let first = paths[0].join(&name);
                std::fs::write(&first, &bytes)
                    .with_context(|| format!("cannot write {}", first.display()))?;
                // A chunk is only ever replaced whole, so the aggregators of one host can share its first form.
                paths[1..].iter().try_for_each(|folder| std::fs::hard_link(&first, folder.join(&name)))?;
            }
        }
        Ok(rows)
    }

    fn row(&self, window: Window) -> Row {
        let mut mhz = Vec::new();
        let totals = |feeder| {
            let mut counter = Counter::default();
            mhz.clear();
            for row in self.readings.of(feeder, window) {
                counter.count(row.interval, &row.values);
                mhz.push(row.values.frequency_mhz);
            }
            counter.totals(&mhz)
        };
        let has_readings = self.windows(window..window.plus(1)).next().is_some();
        let feeders = self.setup.script.scenario.fleet.feeder_ids().take_while(|_| has_readings);
        Row { cells: feeders.map(totals).collect(), ..Row::default() }
    }
}
