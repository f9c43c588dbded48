//! Which device holds which seat, and when.
//!
//! Coordinators and gateways have all of it. Other nodes have each feeder's counts, and the [`SeatTable`]s that they need.

mod index;
mod lineage;
mod listing;
mod seat_set;
mod table;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

pub use index::Index;
pub use lineage::{Print, Summary};
pub use listing::{ListedRoll, Listing, Run};
use nordlicht_wire::{DeviceId, FeederId, RegionId, Seat, SeatId, Window};
pub use seat_set::SeatSet;
use serde::{Deserialize, Serialize};
pub use table::{Ids, SeatTable, Term};

/// One feeder's part of the roster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roll {
    pub region: RegionId,
    seats: u32,
    open: u32,
    /// The windows at which the number of enrolled devices changes, and the number from then on.
    headcounts: Arc<[(Window, u32)]>,
    table: Option<Arc<SeatTable>>,
}

impl Roll {
    pub fn new(region: RegionId, table: SeatTable) -> Self {
        let (seats, open, headcounts) = (table.seats(), table.open(), table.headcounts().into());
        Self { region, seats, open, headcounts, table: Some(Arc::new(table)) }
    }

    /// With the `table` of an enrolment that counts `from` that window. Earlier counts may be more than a table can tell.
    pub fn changed(&self, table: SeatTable, from: Window) -> Self {
        let new = Self::new(self.region, table);
        let earlier = self.headcounts.iter().filter(|it| it.0 < from);
        Self {
            headcounts: earlier.chain(new.headcounts.iter().filter(|it| it.0 >= from)).copied().collect(),
            ..new
        }
    }

    /// With a `table` that any number of enrolments have made of its own.
    pub fn extended(&self, table: SeatTable) -> Self {
        let new = Self::new(self.region, table);
        let later = new.headcounts.iter().filter(|it| it.0 >= self.last_change());
        let all = BTreeMap::from_iter(self.headcounts.iter().chain(later).copied());
        Self { headcounts: all.into_iter().collect(), ..new }
    }

    pub fn headcounts(&self) -> &[(Window, u32)] {
        &self.headcounts
    }

    /// Whether it has been [recounted](Roster::recount) for a time that ends then.
    pub fn is_recounted_until(&self, end: Window) -> bool {
        self.changes_in(end..end.plus(1))
    }

    /// Taken or not. Seats are only ever added, so a stored reading's seat names its device for good.
    pub fn seats(&self) -> u32 {
        self.seats
    }

    /// The devices that are enrolled once every ordered change counts.
    pub fn open(&self) -> u32 {
        self.open
    }

    /// How many seats have an end. It only rises.
    pub fn ended(&self) -> u32 {
        self.seats.saturating_sub(self.open)
    }

    /// The [`SeatTable::revision`] that goes with these counts.
    pub fn revision(&self) -> u64 {
        table::revision(self.seats, self.open)
    }

    /// None on a node that has no need of it, or has not fetched it yet. It may be older or newer than the counts.
    #[inline]
    pub fn table(&self) -> Option<&Arc<SeatTable>> {
        self.table.as_ref()
    }

    /// The denominator of coverage. Of the other nodes, only aggregators are told it.
    pub fn enrolled(&self, window: Window) -> u32 {
        self.device_windows(window..window.plus(1)) as u32
    }

    /// [`Self::enrolled`] of each of `windows`, added up.
    pub fn device_windows(&self, windows: Range<Window>) -> u64 {
        let first = self.headcounts.partition_point(|(from, _)| *from <= windows.start).saturating_sub(1);
        let steps = &self.headcounts[first..];
        let ends = steps.iter().skip(1).map(|(from, _)| *from).chain([Window::NEVER]);
        let spans = steps.iter().zip(ends).take_while(|((from, _), _)| *from < windows.end);
        let overlap = |from: Window, until: Window| until.min(windows.end).0 - from.max(windows.start).0;
        spans.map(|(&(from, count), until)| u64::from(count) * overlap(from, until)).sum()
    }

    /// The window from which its latest change counts.
    pub fn last_change(&self) -> Window {
        self.headcounts.last().map_or(Window(0), |(from, _)| *from)
    }

    /// Whether a seat is taken or given up from one of these windows.
    pub fn changes_in(&self, windows: Range<Window>) -> bool {
        let first = self.headcounts.partition_point(|(from, _)| *from < windows.start);
        self.headcounts.get(first).is_some_and(|(from, _)| *from < windows.end)
    }

    /// Without the table, and without [`Self::enrolled`] unless `with_headcounts`.
    pub fn counts(&self, with_headcounts: bool) -> Self {
        let headcounts = if with_headcounts { self.headcounts.clone() } else { Arc::default() };
        Self { headcounts, table: None, ..*self }
    }

    pub fn with_table(self, table: Option<Arc<SeatTable>>) -> Self {
        Self { table, ..self }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Roster {
    pub version: u64,
    feeders: Vec<Roll>,
    /// Built at first use.
    #[serde(skip)]
    index: OnceLock<Index>,
    #[serde(skip)]
    print: OnceLock<Print>,
}

impl Roster {
    pub fn new(version: u64, feeders: Vec<Roll>) -> Self {
        Self { version, feeders, ..Self::default() }
    }

    /// `index` must have exactly the seats of `feeders`.
    pub fn indexed(version: u64, feeders: Vec<Roll>, index: Index) -> Self {
        Self { version, feeders, index: index.into(), ..Self::default() }
    }

    /// Devices numbered from 0 in the order of feeders, with feeder `f` in region `f % regions`.
    pub fn numbered(sizes: &[u32], regions: RegionId) -> Self {
        Self::named(sizes, regions, |numbers| Ids::Consecutive {
            first: numbers.start,
            count: numbers.len() as u32,
        })
    }

    /// The same, where `ids` gives the ids of the devices with some numbers.
    pub fn named(sizes: &[u32], regions: RegionId, ids: impl Fn(Range<u32>) -> Ids) -> Self {
        let mut end = 0;
        let roll = |(feeder, &count): (usize, &u32)| {
            end += count;
            let table = SeatTable::default().changed(ids(end - count..end), &[], Window(0));
            Roll::new((feeder % usize::from(regions)) as RegionId, table)
        };
        Self::new(1, sizes.iter().enumerate().map(roll).collect())
    }

    /// Indexed by feeder.
    pub fn feeders(&self) -> &[Roll] {
        &self.feeders
    }

    /// The first window in which any of these feeders has a device.
    pub fn first_enrolled(&self, feeders: &[FeederId]) -> Window {
        let first = |feeder: &FeederId| self.roll(*feeder)?.headcounts.iter().find(|(_, count)| *count > 0);
        feeders.iter().filter_map(first).map(|(from, _)| *from).min().unwrap_or(Window::NEVER)
    }

    #[inline]
    pub fn roll(&self, feeder: FeederId) -> Option<&Roll> {
        self.feeders.get(usize::from(feeder))
    }

    /// See [`Roll::table`].
    #[inline]
    pub fn table(&self, feeder: FeederId) -> Option<&Arc<SeatTable>> {
        self.roll(feeder)?.table()
    }

    /// Takes the new table, or None to drop the old one.
    pub fn set_table(&mut self, feeder: FeederId, table: Option<Arc<SeatTable>>) {
        (self.index, self.print) = Default::default();
        if let Some(roll) = self.feeders.get_mut(usize::from(feeder)) {
            roll.table = table;
        }
    }

    /// For entries of release 0.5.1: the feeder had these further headcounts in a time that a restore has undone. Its own hold again from the `end` of that.
    pub fn recount(&mut self, feeder: FeederId, end: Window, headcounts: &[(Window, u32)]) {
        let Some(roll) = self.feeders.get_mut(usize::from(feeder)) else { return };
        let mut all = BTreeMap::from_iter(roll.headcounts.iter().chain(headcounts).copied());
        all.insert(end, roll.enrolled(end));
        roll.headcounts = all.into_iter().collect();
    }

    /// See [`Roll::counts`].
    pub fn counts(&self, with_headcounts: bool) -> Self {
        Self::new(self.version, self.feeders.iter().map(|roll| roll.counts(with_headcounts)).collect())
    }

    /// Like the three below, this is for a whole roster. It knows only of the tables that are there.
    pub fn device(&self, seat: Seat) -> Option<DeviceId> {
        self.table(seat.feeder)?.device(seat.index)
    }

    /// The device's newest seat, unless it is revoked or was never enrolled.
    pub fn seat(&self, device: DeviceId) -> Option<Seat> {
        self.history(device).find(|(_, term)| term.is_open()).map(|(seat, _)| seat)
    }

    /// Every seat that the device has ever held.
    pub fn history(&self, device: DeviceId) -> impl Iterator<Item = (Seat, Term)> {
        let term = |seat: Seat| Some((seat, self.table(seat.feeder)?.term(seat.index)?));
        self.index().seats(device).filter_map(term)
    }

    /// The first call builds it, which takes a second for 20 million devices.
    pub fn index(&self) -> &Index {
        self.index.get_or_init(|| {
            let tables = (0..=FeederId::MAX).zip(&self.feeders);
            let tables = tables.filter_map(|(feeder, roll)| Some((feeder, roll.table()?)));
            Index::default().with(tables.flat_map(|(feeder, table)| {
                table
                    .devices()
                    .zip(0..SeatId::MAX)
                    .map(move |(device, index)| (device, Seat { feeder, index }))
            }))
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_roll_agrees_with_the_runs_that_it_was_made_of(
            spans in prop::collection::vec((0..3u32, 1..9u32, 0..20u64, prop::option::of(0..20u64)), 0..8),
            from in 0..25u64,
            length in 1..10u64,
        ) {
            let (mut seats, mut devices) = (0, 7);
            let run = |(gap, count, from, until): (u32, u32, u64, Option<u64>)| {
                (seats, devices) = (seats + count, devices + gap + count);
                let (from, until) = (Window(from), until.map_or(Window::NEVER, Window));
                Run { first_seat: seats - count, first_device: devices - count, count, from, until, moved: false }
            };
            let runs: Vec<_> = spans.into_iter().map(run).collect();
            let roster = Roster::new(1, vec![Roll::new(0, runs.iter().copied().collect())]);

            let enrolled = |window| runs.iter().filter(move |run| run.term().covers(Window(window)));
            let counted: u32 = (from..from + length).flat_map(enrolled).map(|run| run.count).sum();
            prop_assert_eq!(roster.feeders[0].device_windows(Window(from)..Window(from + length)), u64::from(counted));
            for (run, step) in runs.iter().flat_map(|run| (0..run.count).map(move |step| (run, step))) {
                let held = (Seat { feeder: 0, index: run.first_seat + step }, run.term());
                prop_assert_eq!(roster.history(run.first_device + step).collect::<Vec<_>>(), [held]);
            }
            let listed = postcard::to_stdvec(&Listing(roster.clone())).unwrap();
            prop_assert_eq!(postcard::from_bytes::<Listing>(&listed).unwrap().0.feeders, roster.feeders);
        }
    }
}
