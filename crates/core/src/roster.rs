//! Which device holds which seat, and when.

mod page;
mod patch;
mod runs;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use nordlicht_wire::{DeviceId, FeederId, RegionId, Seat, SeatId, Window};
use serde::{Deserialize, Serialize};

pub use page::{Assembly, Page, PageCursor};
pub use patch::Patch;
pub use runs::Runs;

/// Consecutive devices on consecutive seats, enrolled for the same windows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub first_seat: SeatId,
    pub first_device: DeviceId,
    pub count: u32,
    pub from: Window,
    /// The first window in which these seats are empty again, or [`Window::NEVER`].
    pub until: Window,
    /// At `until` the devices go to another feeder, and are not revoked.
    pub moved: bool,
}

impl Run {
    pub fn covers(&self, window: Window) -> bool {
        (self.from..self.until).contains(&window)
    }
}

/// One feeder's seats. Seats are only ever added, so a stored reading's seat names its device for good.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roll {
    pub region: RegionId,
    /// In the order of seats, from seat 0, without gaps.
    pub runs: Runs,
}

impl Roll {
    pub fn seats(&self) -> u32 {
        self.runs.last().map_or(0, |run| run.first_seat + run.count)
    }

    pub fn run(&self, seat: SeatId) -> Option<&Run> {
        self.runs.get(self.runs.partition_point(|run| run.first_seat + run.count <= seat))
    }

    pub fn device(&self, seat: SeatId) -> Option<DeviceId> {
        self.run(seat).map(|run| run.first_device + (seat - run.first_seat))
    }

    fn is_open(&self, seat: SeatId) -> bool {
        self.run(seat).is_some_and(|run| run.until == Window::NEVER)
    }

    /// The denominator of coverage. It visits every run, so callers keep the answer between changes.
    pub fn enrolled(&self, window: Window) -> u32 {
        self.runs.iter().filter(|run| run.covers(window)).map(|run| run.count).sum()
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Roster {
    pub version: u64,
    feeders: Vec<Roll>,
    /// The runs that have no end, sorted by device. Built at first use, unless it came with the pages.
    #[serde(skip)]
    by_device: OnceLock<Arc<Vec<OpenRun>>>,
    /// Set once a [`Patch`] has outdated `by_device`: the seats that it lacks.
    #[serde(skip)]
    newcomers: Option<BTreeMap<DeviceId, Seat>>,
    /// Earlier versions, oldest first, each with the feeders that the next one changed.
    #[serde(skip)]
    ancestors: Vec<(u64, Vec<FeederId>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct OpenRun {
    first_device: DeviceId,
    count: u32,
    feeder: FeederId,
    first_seat: SeatId,
}

impl Roster {
    pub fn new(version: u64, feeders: Vec<Roll>) -> Self {
        Self { version, feeders, ..Self::default() }
    }

    /// Devices numbered from 0 in the order of feeders, with feeder `f` in region `f % regions`.
    pub fn numbered(sizes: &[u32], regions: RegionId) -> Self {
        let mut first_device = 0;
        let roll = |(feeder, &count): (usize, &u32)| {
            let run = Run {
                first_seat: 0,
                first_device,
                count,
                from: Window(0),
                until: Window::NEVER,
                moved: false,
            };
            first_device += count;
            Roll { region: (feeder % usize::from(regions)) as RegionId, runs: vec![run].into() }
        };
        Self::new(1, sizes.iter().enumerate().map(roll).collect())
    }

    /// Indexed by feeder.
    pub fn feeders(&self) -> &[Roll] {
        &self.feeders
    }

    pub fn roll(&self, feeder: FeederId) -> Option<&Roll> {
        self.feeders.get(usize::from(feeder))
    }

    pub fn device(&self, seat: Seat) -> Option<DeviceId> {
        self.roll(seat.feeder)?.device(seat.index)
    }

    /// The device's newest seat, unless it is revoked or was never enrolled.
    pub fn seat(&self, device: DeviceId) -> Option<Seat> {
        let Some(newcomers) = &self.newcomers else { return self.indexed_seat(device) };
        let seat = newcomers.get(&device).copied().or_else(|| self.indexed_seat(device))?;
        self.roll(seat.feeder)?.is_open(seat.index).then_some(seat)
    }

    fn indexed_seat(&self, device: DeviceId) -> Option<Seat> {
        let index = self.by_device();
        let run = index[..index.partition_point(|run| run.first_device <= device)].last()?;
        let offset = device - run.first_device;
        (offset < run.count).then(|| Seat { feeder: run.feeder, index: run.first_seat + offset })
    }

    /// Builds the index of devices now, so that no later call pays for it.
    pub fn index(&self) {
        self.by_device();
    }

    fn by_device(&self) -> &[OpenRun] {
        self.by_device.get_or_init(|| {
            let mut index: Vec<_> = (0..=FeederId::MAX).zip(&self.feeders).flat_map(open_runs).collect();
            index.sort_unstable();
            index.into()
        })
    }
}

fn open_runs((feeder, roll): (FeederId, &Roll)) -> impl Iterator<Item = OpenRun> {
    let open = roll.runs.iter().filter(|run| run.until == Window::NEVER && run.count > 0);
    open.map(move |&Run { first_device, count, first_seat, .. }| OpenRun {
        first_device,
        count,
        feeder,
        first_seat,
    })
}
