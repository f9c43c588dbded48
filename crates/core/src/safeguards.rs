//! The settings that bound what devices can make a controller do: the feeders' ratings and the regions' quorums.
//!
//! They came with stored format 6. [`crate::Settings`] is stored and sent by position, so these go beside it.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use nordlicht_wire::{Claim, FeederId, RegionId, Values};
use serde::{Deserialize, Serialize};

use crate::message::admin::Refusal;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Safeguards {
    /// The feeders that have a rating of their own. `None` until the coordinators have logged the first, in format 6.
    pub largest_device_w: Option<BTreeMap<FeederId, u32>>,
    /// The regions that have had devices with tickets.
    pub quorums: BTreeMap<RegionId, Quorum>,
}

/// The fewest meters that speak for a region.
///
/// Controllers have it raised to half of the devices that hold tickets. Only an operator lowers it, or a roster with
/// under twice as many devices. So no outage does, whatever the nodes forget meanwhile.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quorum {
    pub meters: u32,
    /// The map version that last lowered it, or 0. A raise names this, so that one from before is void.
    pub lowered: u64,
}

impl Quorum {
    pub const MOST: u32 = 16;

    /// The quorum that so many devices call for.
    pub fn meters_among(devices: u32) -> u32 {
        Self::MOST.min(devices.div_ceil(2))
    }

    pub fn is_raised_by(self, raise: Self) -> bool {
        raise.lowered == self.lowered && raise.meters > self.meters
    }
}

impl Safeguards {
    pub const DEFAULT_LARGEST_DEVICE_W: u32 = Claim::ANY_HOME_W;
    /// Any other rating is in the wrong unit. A lower one would take the tickets of ordinary chargers.
    pub const RATINGS_W: RangeInclusive<u32> = 11_000..=100_000_000;

    /// With the default rating on all other feeders.
    pub fn rated(largest_device_w: BTreeMap<FeederId, u32>) -> Self {
        Self { largest_device_w: Some(largest_device_w), quorums: BTreeMap::new() }
    }

    /// Whether the coordinators' log has them, so that they can be changed.
    pub fn are_logged(&self) -> bool {
        self.largest_device_w.is_some()
    }

    /// The most that a device of this feeder is [believed](crate::belief::allows) to draw, feed in or offer.
    ///
    /// During an upgrade no operator can rate a park yet, so all that a reading can state is believed until then.
    pub fn largest_device_w(&self, feeder: FeederId) -> u32 {
        let Some(ratings) = &self.largest_device_w else { return Values::MAX_POWER_W as u32 };
        ratings.get(&feeder).copied().unwrap_or(Self::DEFAULT_LARGEST_DEVICE_W)
    }

    pub fn quorum(&self, region: RegionId) -> Quorum {
        self.quorums.get(&region).copied().unwrap_or_default()
    }

    /// Refuses an order while a coordinator of 0.5.1 may have to read it.
    pub fn require_logged(&self) -> Result<(), Refusal> {
        let cause =
            "ratings and quorums can be set once all coordinators, aggregators and gateways run release 0.6";
        self.are_logged().then_some(()).ok_or_else(|| Refusal::Conflict(cause.to_owned()))
    }

    /// `None` returns the feeder to the default.
    pub fn rate(&mut self, feeder: FeederId, watts: Option<u32>) -> Result<(), Refusal> {
        self.require_logged()?;
        watts.into_iter().try_for_each(Self::check_rating).map_err(Refusal::Invalid)?;
        let ratings = self.largest_device_w.get_or_insert_default();
        match watts {
            Some(watts) => ratings.insert(feeder, watts),
            None => ratings.remove(&feeder),
        };
        Ok(())
    }

    /// By an operator's order, in the map of this `version`.
    pub fn set_quorum(&mut self, region: RegionId, meters: u32, version: u64) -> Result<(), Refusal> {
        self.require_logged()?;
        if !(1..=Quorum::MOST).contains(&meters) {
            return Err(Refusal::Invalid(format!("a quorum is 1 to {} meters", Quorum::MOST)));
        }
        self.quorums.insert(region, Quorum { meters, lowered: version });
        Ok(())
    }

    /// Why this is no rating, if it is none.
    pub fn check_rating(watts: u32) -> Result<(), String> {
        let (least, most) = Self::RATINGS_W.into_inner();
        match Self::RATINGS_W.contains(&watts) {
            true => Ok(()),
            false => Err(format!("`largest_device_w` is in watts, from {least} to {most}, and not {watts}")),
        }
    }
}
