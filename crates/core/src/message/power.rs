//! Headroom and delivered power: from the gateways to the aggregators and to each other, and from a holder to its standbys.

use std::ops::Range;

use nordlicht_wire::{FeederId, Limit, RegionId, SeatId, Window};
use serde::{Deserialize, Serialize};

use super::Lane;
use super::control::Load;
use crate::ClusterTime;
use crate::loads::legacy::UnjoinedLoad;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PowerMessage {
    /// Gateway to aggregators. Of two for one feeder and window, the one of the higher [`FeederPower::rank`] stands.
    Feeders(Vec<FeederPower>),
    /// Aggregator to gateways, for one span of what they have sent.
    Repeat { region: RegionId, windows: Range<Window> },
    /// The answer.
    Repeated { region: RegionId, windows: Range<Window>, feeders: Vec<FeederPower> },
    /// A region's holder to its standbys, with each command.
    Told(Box<(Told, Activations)>),
    /// [`Self::Learned`] from a controller of 0.5.1.
    UnjoinedLearned { region: RegionId, feeders: Vec<(UnjoinedLoad, [f32; 2])> },
    /// Gateway to gateway: all of a feeder's silent seats, for whoever owns it next.
    Silent { feeder: FeederId, seats: Vec<SilentSeat> },
    /// A region's holder to its aggregators, with each command.
    Reach { region: RegionId, time: ClusterTime, reach: Reach },
    /// Only controllers of 0.5.1 send and read this.
    Unseen { region: RegionId, feeders: Vec<Unseen> },
    /// A region's holder to its standbys, a few times a second: what a standby that has just started can't know.
    Learned { region: RegionId, feeders: Vec<Learned> },
}

impl PowerMessage {
    pub fn lane(&self) -> Lane {
        match self {
            Self::Feeders(_)
            | Self::Repeat { .. }
            | Self::Repeated { .. }
            | Self::Learned { .. }
            | Self::UnjoinedLearned { .. }
            | Self::Unseen { .. }
            | Self::Silent { .. }
            | Self::Reach { .. } => Lane::Bulk,
            // A limit takes at most 9 bytes, and the rest 90.
            Self::Told(told) if 9 * told.0.limits.len() + 90 > Lane::URGENT_BYTES => Lane::Bulk,
            Self::Told(_) => Lane::Urgent,
        }
    }
}

/// Whom a command moves, and how far unasked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    /// The headroom of the devices that it lets push, heard or not.
    pub counted: Headroom,
    /// What they give to relieve their feeders, beside what the region is asked.
    pub relief_w: i64,
}

/// The last report and reading of a device that is no longer heard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SilentSeat {
    pub seat: SeatId,
    /// As a gateway packs them for its sums.
    pub latest: [u32; 4],
}

/// One feeder's window, from readings that need not be saved yet. Gateways store it in this form.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeederPower {
    pub feeder: FeederId,
    pub window: Window,
    /// The eighths of the window that readings cover whose report holds. The rest is of those alone.
    pub known_eighths: u32,
    /// In the order of [`nordlicht_wire::Class::ALL`].
    pub classes: [ClassPower; 4],
}

impl FeederPower {
    /// Two gateways' parts may overlap, so only one counts: that with more devices. The rest only breaks a tie.
    pub fn rank(&self) -> impl Ord + use<> {
        let offered = self.classes.map(|it| [it.offered.up_w, it.offered.down_w]);
        (self.known_eighths, self.classes.map(|it| it.delivered_w), offered)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClassPower {
    /// Of the devices that report no fault.
    pub offered: Headroom,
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

    /// By how much it exceeds the other, each way.
    pub fn beyond(self, other: Self) -> Self {
        Self { up_w: (self.up_w - other.up_w).max(0), down_w: (self.down_w - other.down_w).max(0) }
    }

    /// As much of these watts as it has room for.
    pub fn clamp(self, watts: i64) -> i64 {
        watts.min(self.up_w).max(-self.down_w)
    }

    /// What an activation from -1 to 1 gives.
    pub fn at(self, activation: f64) -> f64 {
        activation * self.towards(activation)
    }
}

impl std::ops::AddAssign for Headroom {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        self.up_w += other.up_w;
        self.down_w += other.down_w;
    }
}

impl std::iter::Sum for Headroom {
    #[inline]
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        let mut sum = Self::default();
        parts.for_each(|part| sum += part);
        sum
    }
}

/// What a region's devices were told.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Told {
    pub region: RegionId,
    pub time: ClusterTime,
    /// Before limits: the order of the devices that follow, and of those that overrule.
    pub wanted: [i16; 2],
    /// False if the commands name no class.
    pub is_armed: bool,
    /// It is part of the first.
    pub boost: i16,
    /// Sorted by feeder.
    pub limits: Vec<Limit>,
    pub dispatching: Dispatching,
}

/// A holder's last load of a feeder, and its demand towards the limits on drawing and on feeding in.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Learned {
    pub load: Load,
    pub demand_w: [f32; 2],
}

/// What a controller of 0.5.1 remembered of a feeder's devices that only relays had heard.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Unseen {
    pub feeder: FeederId,
    pub demand_w: [f32; 2],
    /// For how much longer it counts.
    pub life_s: u16,
}

/// How far a dispatch has got.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Dispatching {
    /// What the devices give over what they say.
    pub gain: f32,
    /// The share of their headroom by which quick devices stand in for slow ones.
    pub lead: f32,
    /// The least and the most order that devices may still be giving. Both near the order as the slowest devices do.
    pub reach: [f32; 2],
}

/// What a region's products have under way, so that a successor goes on with it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Activations {
    pub ffr: Ffr,
    pub recharge: Recharge,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ffr {
    Ready,
    Fired(ClusterTime),
    /// It may have answered the present event, under this controller or another. The frequency has yet to recover.
    #[default]
    Spent,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Recharge {
    /// -1 while batteries need charge, 1 while they need room, and otherwise 0.
    pub way: i8,
    /// How far the baseline had moved `at` that time, from -1 to 1.
    pub share: f64,
    pub at: Option<ClusterTime>,
}
