//! Who can push: from one relay of a feeder to the other, and from both to the controllers.
//!
//! [`crate::census`] says what the parts mean together.

use nordlicht_wire::{FeederId, RegionId};
use serde::{Deserialize, Serialize};

use super::power::Headroom;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CensusMessage {
    /// Relay to a region's controllers, ten times a second: each of its feeders there.
    Returns { region: RegionId, feeders: Vec<Return> },
}

/// What one relay knows of a feeder.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Return {
    pub feeder: FeederId,
    pub claims: Claims,
    /// The tickets whose claims are in `claims`.
    pub covers: Vec<Cover>,
}

/// The sum of what a feeder's devices with a ticket have claimed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claims {
    pub seats: u32,
    /// What they would draw if left alone, as of their last hellos.
    pub baseline_w: i64,
    /// In the order of [`nordlicht_wire::Class::ALL`].
    pub headroom: [Headroom; 4],
    /// The part of that from devices which say that they act slowly.
    pub slow: Headroom,
    /// The watt-hours that are left each way.
    pub energy_up_wh: i64,
    pub energy_down_wh: i64,
}

impl Claims {
    pub fn total(&self) -> Headroom {
        self.headroom.into_iter().sum()
    }
}

impl std::ops::AddAssign for Claims {
    fn add_assign(&mut self, other: Self) {
        self.seats += other.seats;
        self.baseline_w += other.baseline_w;
        self.headroom.iter_mut().zip(other.headroom).for_each(|(mine, theirs)| *mine += theirs);
        self.slow += other.slow;
        self.energy_up_wh += other.energy_up_wh;
        self.energy_down_wh += other.energy_down_wh;
    }
}

/// The tickets of one roll, up to a number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cover {
    pub roll: u32,
    /// How many feeders the roll has. That never changes.
    pub feeders: u16,
    pub up_to: u32,
    /// The last of those tickets runs out within this.
    pub life_ms: u32,
}
