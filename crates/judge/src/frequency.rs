//! The true frequency of each region over time.

use nordlicht_record::{Micros, Record};
use nordlicht_wire::RegionId;

use crate::Grid;
use crate::spans::DAWN;

/// By region: (from when, Hz), sorted by time.
pub struct TrueFrequency(Vec<Vec<(Micros, f64)>>);

impl TrueFrequency {
    pub fn of(record: &Record) -> Self {
        let mut regions = vec![vec![(DAWN, 50.0)]; record.run.regions.into()];
        for row in record.parts.iter().flat_map(|part| &part.frequency) {
            if let Some(region) = regions.get_mut(usize::from(row.region)) {
                region.push((row.at_us, row.hz));
            }
        }
        regions.iter_mut().for_each(|rows| rows.sort_by_key(|row| row.0));
        Self(regions)
    }

    /// Every value that it took from `from` to `to`, inclusive, the newest first.
    pub fn between(&self, region: RegionId, from: Micros, to: Micros) -> impl Iterator<Item = f64> + Clone {
        let rows = &self.0[usize::from(region)];
        let in_force = |at| rows.partition_point(|row| row.0 <= at).saturating_sub(1);
        rows[in_force(from)..=in_force(to.max(from))].iter().rev().map(|row| row.1)
    }

    /// The extremes over all regions.
    pub fn range(&self, from: Micros, to: Micros) -> Grid {
        let all = (0..self.0.len() as RegionId).flat_map(|region| self.between(region, from, to));
        let widen = |grid: Grid, hz: f64| Grid { min_hz: grid.min_hz.min(hz), max_hz: grid.max_hz.max(hz) };
        all.fold(Grid { min_hz: f64::MAX, max_hz: f64::MIN }, widen)
    }
}
