//! The ids by which the servers know a fleet's devices. A scenario itself numbers them from 0.

use std::ops::Range;

use nordlicht_wire::{DeviceId, FeederId, SeatId};
use serde::{Deserialize, Serialize};

use crate::Draws;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ids {
    #[default]
    Consecutive,
    /// Each feeder's are spread over all 32 bits, among those of the others.
    Scattered,
}

/// The ids of one feeder. They rise with the seats, as an enrolment hands those out.
///
/// To scatter them, the 32 bits are cut into blocks with one id for each feeder, in an order that the block draws.
/// Each seat draws a block from a stretch of its own.
#[derive(Clone, Copy, Debug)]
pub struct FeederIds {
    ids: Ids,
    draws: Draws,
    feeder: FeederId,
    feeders: u16,
    first_number: u32,
    blocks_each: u32,
}

impl FeederIds {
    /// The most devices that a feeder with scattered ids can have.
    pub(crate) fn blocks(feeders: u16) -> u32 {
        u32::MAX / u32::from(feeders)
    }

    pub(crate) fn new(ids: Ids, seed: u64, (feeder, feeders): (FeederId, u16), numbers: Range<u32>) -> Self {
        let (draws, blocks_each) = (Draws::new(seed, "id"), Self::blocks(feeders) / numbers.len() as u32);
        Self { ids, draws, feeder, feeders, first_number: numbers.start, blocks_each }
    }

    pub fn id(&self, seat: SeatId) -> DeviceId {
        if self.ids == Ids::Consecutive {
            return self.first_number + seat;
        }
        let draws = self.draws.fork(self.feeder.into());
        let block = seat * self.blocks_each + draws.below(seat.into(), self.blocks_each.into()) as u32;
        let (feeders, shift) =
            (u32::from(self.feeders), self.draws.below(block.into(), self.feeders.into()) as u32);
        block * feeders + (u32::from(self.feeder) + shift) % feeders
    }

    /// Undoes [`Self::id`]. An id that is not the feeder's gives `None`, or a seat beyond its last.
    #[inline]
    pub fn seat(&self, id: DeviceId) -> Option<SeatId> {
        if self.ids == Ids::Consecutive {
            return id.checked_sub(self.first_number);
        }
        let seat = id / u32::from(self.feeders) / self.blocks_each;
        (seat < Self::blocks(self.feeders) / self.blocks_each && self.id(seat) == id).then_some(seat)
    }
}
