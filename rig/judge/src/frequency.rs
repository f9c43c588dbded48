//! The true frequency of each region over time.

use std::collections::BTreeMap;

use nordlicht_record::{Micros, Record};
use nordlicht_wire::RegionId;

use crate::Grid;
use crate::spans::DAWN;

pub struct TrueFrequency {
    /// By region: (from when, Hz), sorted by time.
    regions: Vec<Vec<(Micros, f64)>>,
    /// The same for each island inside a region, with `None` while it is joined.
    islands: BTreeMap<u16, Vec<(Micros, Option<f64>)>>,
}

/// The rows in force from `from` to `to`, inclusive, the newest first.
fn in_force<T: Copy>(
    rows: &[(Micros, T)],
    from: Micros,
    to: Micros,
) -> impl Iterator<Item = (Micros, T)> + Clone {
    let place = |at| rows.partition_point(|row| row.0 <= at).saturating_sub(1);
    rows[place(from)..=place(to.max(from))].iter().rev().copied()
}

impl TrueFrequency {
    pub fn of(record: &Record) -> Self {
        let mut regions = vec![vec![(DAWN, 50.0)]; record.run.regions.into()];
        for row in record.parts.iter().flat_map(|part| &part.frequency) {
            if let Some(region) = regions.get_mut(usize::from(row.region)) {
                region.push((row.at_us, row.hz));
            }
        }
        regions.iter_mut().for_each(|rows| rows.sort_by_key(|row| row.0));
        let mut islands = BTreeMap::new();
        for row in record.parts.iter().flat_map(|part| &part.islands) {
            islands.entry(row.island).or_insert_with(|| vec![(DAWN, None)]).push((row.at_us, row.hz));
        }
        islands.values_mut().for_each(|rows| rows.sort_by_key(|row| row.0));
        Self { regions, islands }
    }

    /// Every value that it took from `from` to `to`, inclusive, the newest first.
    pub fn between(&self, region: RegionId, from: Micros, to: Micros) -> impl Iterator<Item = f64> + Clone {
        in_force(&self.regions[usize::from(region)], from, to).map(|row| row.1)
    }

    pub fn at(&self, region: RegionId, at: Micros) -> f64 {
        self.between(region, at, at).next().unwrap_or(50.0)
    }

    /// Every value up to `at`, with when it began, the newest first.
    pub fn before(&self, region: RegionId, at: Micros) -> impl Iterator<Item = (Micros, f64)> {
        in_force(&self.regions[usize::from(region)], DAWN, at)
    }

    /// The extremes over all regions and islands.
    pub fn range(&self, from: Micros, to: Micros) -> Grid {
        let regions = self.regions.iter().flat_map(|rows| in_force(rows, from, to)).map(|row| row.1);
        let all = regions
            .chain(self.islands.values().flat_map(|rows| in_force(rows, from, to)).filter_map(|row| row.1));
        let widen = |grid: Grid, hz: f64| Grid { min_hz: grid.min_hz.min(hz), max_hz: grid.max_hz.max(hz) };
        all.fold(Grid { min_hz: f64::MAX, max_hz: f64::MIN }, widen)
    }
}
