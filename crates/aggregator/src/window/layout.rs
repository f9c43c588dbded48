//! Which feeders make up each region. A feeder never changes its region, and new ones have higher numbers, so its
//! place among those of its region is the same for good. Rows are indexed by it.

use std::sync::Arc;

use nordlicht_core::Roster;
use nordlicht_wire::{FeederId, RegionId, Window};

use crate::window::chunk::{Chunk, Row};

#[derive(Default)]
pub struct Layout {
    /// Indexed by region, each in rising order.
    regions: Vec<Arc<[FeederId]>>,
    /// Indexed by feeder.
    places: Vec<(RegionId, u16)>,
    /// Indexed by region.
    first_enrolled: Vec<Window>,
}

impl Layout {
    pub fn new(roster: &Roster) -> Self {
        let (mut regions, mut places) = (Vec::<Vec<FeederId>>::new(), Vec::new());
        for (feeder, roll) in (0..=FeederId::MAX).zip(roster.feeders()) {
            let region = usize::from(roll.region);
            regions.resize(regions.len().max(region + 1), Vec::new());
            places.push((roll.region, regions[region].len() as u16));
            regions[region].push(feeder);
        }
        let first_enrolled = regions.iter().map(|feeders| roster.first_enrolled(feeders)).collect();
        Self { regions: regions.into_iter().map(Arc::from).collect(), places, first_enrolled }
    }

    /// The first window in which the region has a device.
    pub fn first_enrolled(&self, region: RegionId) -> Window {
        self.first_enrolled.get(usize::from(region)).copied().unwrap_or(Window::NEVER)
    }

    pub fn feeder_count(&self) -> usize {
        self.places.len()
    }

    pub fn feeders(&self, region: RegionId) -> Arc<[FeederId]> {
        self.regions.get(usize::from(region)).cloned().unwrap_or_default()
    }

    /// A feeder's region, and its place there.
    pub fn place(&self, feeder: FeederId) -> Option<(RegionId, usize)> {
        self.places.get(usize::from(feeder)).map(|&(region, place)| (region, place.into()))
    }

    /// One region's part of a chunk whose rows are indexed by feeder, as those of format 1 are.
    pub fn part(&self, fleet: &Chunk, region: RegionId) -> Chunk {
        let feeders = self.feeders(region);
        let part = |row: &Row| Row {
            cells: feeders.iter().map_while(|feeder| row.cells.get(usize::from(*feeder)).copied()).collect(),
            commands: row.commands.iter().filter(|command| command.region == region).cloned().collect(),
            ..Row::default()
        };
        Chunk {
            rows: fleet.rows.iter().map(|(grade, row)| (*grade, Arc::new(part(row)))).collect(),
            ..*fleet
        }
    }
}
