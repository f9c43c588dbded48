//! The fleet's layout. Devices are numbered from 0 in the order of feeders. [`Fleet::id`] gives their ids.

use std::ops::Range;

use nordlicht_wire::{Class, DeviceId, FeederId, RegionId, Seat};
use serde::{Deserialize, Serialize};

use crate::{Draws, FeederIds, Ids, Meter, MeterKind};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fleet {
    pub seed: u64,
    pub devices: u32,
    pub regions: RegionId,
    /// Indexed by feeder.
    pub feeders: Vec<Feeder>,
    /// Shares in the order of [`Class::ALL`], adding up to 1.
    pub mix: [f64; 4],
    /// Kinds of meter with their shares, which add up to 1.
    pub meters: Vec<(f64, MeterKind)>,
    pub ids: Ids,
    /// The share of frames sent twice.
    pub duplicate: f64,
    /// The share of frames held [`Fleet::REORDER_US`] longer.
    pub reorder: f64,
    /// The network clears the mark of lower effort that concentrators put on repeated readings.
    #[serde(default)]
    pub clears_marks: bool,
    /// What each battery holds when it is full.
    pub battery_wh: f64,
    /// The drill turns live batches on in every region.
    pub batches: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Feeder {
    pub first_device: DeviceId,
    pub devices: u32,
    /// So many of them, on its last seats, have no concentrator.
    pub direct: u32,
    pub links: Links,
}

/// How a feeder's devices get their [`Link`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Links {
    #[default]
    Home,
    Fibre,
    Ideal,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Link {
    Ideal,
    Fibre,
    Cable,
    Mobile,
}

impl Link {
    pub const ALL: [Self; 4] = [Self::Ideal, Self::Fibre, Self::Cable, Self::Mobile];

    /// The least delay, one way.
    pub const fn delay_us(self) -> u32 {
        [0, 4_000, 11_000, 24_000][self as usize]
    }

    /// Each frame takes up to this much longer, uniformly.
    pub const fn jitter_us(self) -> u32 {
        [0, 2_000, 6_000, 16_000][self as usize]
    }

    /// The share of frames lost, in each direction.
    pub const fn loss(self) -> f64 {
        [0.0, 0.0005, 0.002, 0.01][self as usize]
    }
}

/// A simulated concentrator, and the devices behind it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Concentrator {
    pub feeder: FeederId,
    pub devices: Range<DeviceId>,
}

impl Concentrator {
    pub const MAX_DEVICES: u32 = 2_000;
    pub const FAN_OUT_US_PER_DEVICE: u32 = 3;
}

impl Fleet {
    pub const DEFAULT_MIX: [f64; 4] = [0.25, 0.20, 0.20, 0.35];
    pub const REORDER_US: u32 = 15_000;

    pub fn feeder_ids(&self) -> Range<FeederId> {
        0..self.feeders.len() as FeederId
    }

    pub fn sizes(&self) -> Vec<u32> {
        self.feeders.iter().map(|feeder| feeder.devices).collect()
    }

    pub fn region(&self, feeder: FeederId) -> RegionId {
        feeder % self.regions
    }

    pub fn devices_on(&self, feeder: FeederId) -> Range<DeviceId> {
        let feeder = &self.feeders[usize::from(feeder)];
        feeder.first_device..feeder.first_device + feeder.devices
    }

    pub fn seat(&self, device: DeviceId) -> Seat {
        let feeder = self.feeders.partition_point(|feeder| feeder.first_device <= device) - 1;
        Seat { feeder: feeder as FeederId, index: device - self.feeders[feeder].first_device }
    }

    pub fn device(&self, seat: Seat) -> DeviceId {
        self.feeders[usize::from(seat.feeder)].first_device + seat.index
    }

    /// The id by which the servers know device number `device`.
    pub fn id(&self, device: u32) -> DeviceId {
        let seat = self.seat(device);
        self.ids_on(seat.feeder).id(seat.index)
    }

    pub fn ids_on(&self, feeder: FeederId) -> FeederIds {
        FeederIds::new(self.ids, self.seed, (feeder, self.feeders.len() as u16), self.devices_on(feeder))
    }

    pub fn meter(&self, device: DeviceId) -> Meter {
        Meter::drawn(&self.meters, self.seed, device.into())
    }

    pub fn class(&self, device: DeviceId) -> Class {
        Class::ALL[Draws::new(self.seed, "class").by_share(device.into(), self.mix)]
    }

    pub fn link(&self, device: DeviceId) -> Link {
        match self.feeders[usize::from(self.seat(device).feeder)].links {
            Links::Ideal => Link::Ideal,
            Links::Fibre => Link::Fibre,
            Links::Home => {
                let draw = Draws::new(self.seed, "link").by_share(device.into(), [0.55, 0.35, 0.10]);
                [Link::Fibre, Link::Cable, Link::Mobile][draw]
            }
        }
    }

    /// Indexed by concentrator. A large feeder's bundled devices are split evenly.
    pub fn concentrators(&self) -> Vec<Concentrator> {
        let split = |feeder: FeederId| {
            let Feeder { first_device, devices, direct, .. } = self.feeders[usize::from(feeder)];
            let devices = devices - direct;
            let parts = devices.div_ceil(Concentrator::MAX_DEVICES);
            let bound =
                move |part| first_device + (u64::from(devices) * u64::from(part) / u64::from(parts)) as u32;
            (0..parts).map(move |part| Concentrator { feeder, devices: bound(part)..bound(part + 1) })
        };
        self.feeder_ids().flat_map(split).collect()
    }
}

/// Shares `devices` among `feeders` with weights `1/sqrt(rank + 20)`. None is left empty.
pub(crate) fn share_out(devices: u32, feeders: usize) -> Vec<u32> {
    let weights: Vec<f64> = (0..feeders).map(|rank| 1.0 / (rank as f64 + 20.0).sqrt()).collect();
    let total: f64 = weights.iter().sum();
    let floor = u32::from(weights.last().is_some_and(|least| f64::from(devices) * least / total < 1.0));
    let spare = f64::from(devices - floor * feeders as u32);
    let exact: Vec<f64> = weights.iter().map(|weight| spare * weight / total).collect();
    let mut sizes: Vec<u32> = exact.iter().map(|&share| floor + share as u32).collect();
    let mut by_remainder: Vec<usize> = (0..feeders).collect();
    by_remainder.sort_by(|&a, &b| exact[b].fract().total_cmp(&exact[a].fract()));
    let left = devices - sizes.iter().sum::<u32>();
    for &rank in by_remainder.iter().take(left as usize) {
        sizes[rank] += 1;
    }
    sizes
}
