//! A feeder that has got another owner keeps its intake here for a moment, so that a move costs no retry.
//!
//! The intake saves and acks as before, with its old copy, while each reading also earns a route. Two owners at
//! once are harmless, since both only add to a set.

use nordlicht_core::ClusterTime;
use nordlicht_wire::FeederId;

use super::{Gateway, TICKS_A_SECOND};
use crate::owned::Owned;

/// Time for the new owner to get the same map and open its intake, before devices are sent to it.
const TICKS_BEFORE_ROUTES: u64 = 3;
/// Enough for a device to lose several routes.
const HANDOVER_TICKS: u64 = 2 * TICKS_A_SECOND;

impl Owned {
    #[inline]
    pub(super) fn sends_devices_away(&self, tick: u64) -> bool {
        self.handed_over.is_some_and(|since| tick >= since + TICKS_BEFORE_ROUTES)
    }
}

impl Gateway {
    pub(super) fn end_handovers(&mut self, time: ClusterTime) {
        let over =
            |owned: &Owned| owned.handed_over.is_some_and(|since| self.ticks >= since + HANDOVER_TICKS);
        let ended: Vec<FeederId> =
            self.owned.iter().flatten().filter(|it| over(it)).map(|it| it.feeder).collect();
        for feeder in ended {
            self.commit(&[feeder], time);
            self.owned[usize::from(feeder)] = None;
            // The offer made at the move did not have what was saved since.
            self.offer_to_owner(feeder);
        }
    }
}
