//! Headroom and delivered power: from the gateways to the aggregators, and from there to the controllers.

use nordlicht_wire::{FeederId, RegionId, Window};
use serde::{Deserialize, Serialize};

use super::Lane;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PowerMessage {
    /// Gateway to aggregators, and on to controllers. Of two for one feeder and window, the one with more `known_eighths` stands.
    Feeders(Vec<FeederPower>),
    /// Aggregator to controllers, once for each window. At most [`Self::MAX_REGIONS`].
    Regions { window: Window, regions: Vec<RegionPower> },
}

impl PowerMessage {
    /// A region takes at most 43 bytes, so this many fit the urgent lane.
    pub const MAX_REGIONS: usize = 30;

    pub fn lane(&self) -> Lane {
        match self {
            Self::Feeders(_) => Lane::Bulk,
            Self::Regions { .. } => Lane::Urgent,
        }
    }
}

/// One feeder's window, from readings that need not be saved yet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeederPower {
    pub feeder: FeederId,
    pub window: Window,
    /// The eighths of the window that readings cover.
    pub heard_eighths: u32,
    /// Those of devices whose headroom is known.
    pub known_eighths: u32,
    /// What all devices heard draw.
    pub load_w: i64,
    /// The part of that from devices whose headroom is not known, unless they report a fault.
    pub unreported_w: i64,
    /// Of the devices that overrule. They are no reserve, but serve a dispatch.
    pub overruling: Headroom,
    /// In the order of [`nordlicht_wire::Class::ALL`].
    pub classes: [ClassPower; 4],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClassPower {
    /// The eighths of the devices that report no fault: of those whose headroom is known, and of the others.
    pub known_eighths: u32,
    pub unreported_eighths: u32,
    /// Of all those devices whose headroom is known. The rest is of these too.
    pub offered: Headroom,
    /// Of those that follow.
    pub following: Headroom,
    /// Baseline less power, of those that hold a command.
    pub delivered_w: i64,
}

/// What activations of 1 and -1 would give and take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Headroom {
    pub up_w: i64,
    pub down_w: i64,
}

impl Headroom {
    /// The side that an order of this sign draws on.
    pub fn towards(self, order: f64) -> f64 {
        (if order < 0.0 { self.down_w } else { self.up_w }) as f64
    }

    /// What an activation from -1 to 1 gives.
    pub fn at(self, activation: f64) -> f64 {
        activation * self.towards(activation)
    }
}

impl std::ops::AddAssign for Headroom {
    fn add_assign(&mut self, other: Self) {
        self.up_w += other.up_w;
        self.down_w += other.down_w;
    }
}

impl std::iter::Sum for Headroom {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        let mut sum = Self::default();
        parts.for_each(|part| sum += part);
        sum
    }
}

/// What a dispatch needs to know of its region's window.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionPower {
    pub region: RegionId,
    pub known_eighths: u64,
    /// Of the devices that hold a command, whatever their feeders' limits.
    pub headroom: Headroom,
    /// What the commands in force should have given with that headroom, less what was delivered.
    pub shortfall_w: i64,
}
