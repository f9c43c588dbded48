//! Which feeders make up each region. A feeder never changes its region, and new ones have higher numbers, so its
//! place among those of its region is the same for good. Rows are indexed by it.

use std::ops::Range;
use std::sync::Arc;

use nordlicht_core::Roster;
use nordlicht_core::roster::Roll;
use nordlicht_wire::{FeederId, RegionId, Window};

use crate::window::chunk::{Chunk, Row};

/// How many devices each of a region's feeders has, by its place. Every window asks for all of them, and they seldom
/// change, so the latest counts lie side by side.
#[derive(Default)]
pub struct Enrolled {
    rolls: Vec<Roll>,
    latest: Vec<u32>,
    /// The window from which those hold.
    since: Window,
}

impl Enrolled {
    fn new(roster: &Roster, feeders: &[FeederId]) -> Self {
        let rolls = Vec::from_iter(feeders.iter().map(|it| roster.feeders()[usize::from(*it)].counts(true)));
        let since = rolls.iter().map(Roll::last_change).max().unwrap_or_default();
        Self { latest: rolls.iter().map(|roll| roll.enrolled(since)).collect(), rolls, since }
    }

    pub fn at(&self, place: usize, window: Window) -> u64 {
        self.during(place, window..window.plus(1))
    }

    /// Added up over the windows.
    #[inline]
    pub fn during(&self, place: usize, windows: Range<Window>) -> u64 {
        match windows.start >= self.since {
            true => u64::from(self.latest[place]) * (windows.end.0 - windows.start.0),
            false => self.rolls[place].device_windows(windows),
        }
    }

    pub fn all_at(&self, window: Window) -> impl Iterator<Item = u64> {
        (0..self.latest.len()).map(move |place| self.at(place, window))
    }
}

#[derive(Default)]
pub struct Layout {
    /// Indexed by region, each in rising order.
    regions: Vec<Arc<[FeederId]>>,
    /// Indexed by feeder.
    places: Vec<(RegionId, u16)>,
    /// Both indexed by region.
    first_enrolled: Vec<Window>,
    enrolled: Vec<Arc<Enrolled>>,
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
        let enrolled = regions.iter().map(|feeders| Arc::new(Enrolled::new(roster, feeders))).collect();
        Self { regions: regions.into_iter().map(Arc::from).collect(), places, first_enrolled, enrolled }
    }

    /// The first window in which the region has a device.
    pub fn first_enrolled(&self, region: RegionId) -> Window {
        self.first_enrolled.get(usize::from(region)).copied().unwrap_or(Window::NEVER)
    }

    pub fn enrolled(&self, region: RegionId) -> Arc<Enrolled> {
        self.enrolled.get(usize::from(region)).cloned().unwrap_or_default()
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
