//! The former owners that have yet to hand over, and so may have any reading of their time, though none was acked.
//!
//! Their logs are merged whole when they return. A reading that was refused meanwhile would then count after all.

use std::collections::BTreeMap;

use nordlicht_core::catalogue::{SPAN_WINDOWS, settled_before};
use nordlicht_core::{ClusterMap, NodeState, Role};
use nordlicht_wire::{FeederId, Window};

/// By feeder and gateway: the version of the map that took the feeder from it, and the end of its time.
#[derive(Default)]
pub struct Formers(BTreeMap<(FeederId, u16), (u64, Window)>);

impl Formers {
    pub fn on_map(&mut self, me: u16, (old, new): (&ClusterMap, &ClusterMap), now: Window) {
        for (feeder, (was, is)) in (0..=FeederId::MAX).zip(old.placements.iter().zip(&new.placements)) {
            if ![me, is.owner].contains(&was.owner) {
                // One that is cut off goes on saving until its devices have left it.
                self.0.insert((feeder, was.owner), (is.epoch, now.plus(SPAN_WINDOWS)));
            }
        }
        // A holder offers nothing. Its ledger is compared at once instead.
        let is_compared = |&(feeder, gateway): &(FeederId, u16)| {
            new.placement(feeder).is_some_and(|it| [it.owner, it.copy].contains(&gateway))
                && new.nodes.get(&Role::Gateway.node(gateway)).is_some_and(|it| it.state != NodeState::Down)
        };
        self.0.retain(|former, (_, until)| *until > settled_before(now) && !is_compared(former));
    }

    /// This gateway has all that the other had of its feeders, as that version of the map placed them.
    pub fn on_handed_over(&mut self, gateway: u16, map_version: u64) {
        self.0.retain(|(_, former), (version, _)| *former != gateway || *version > map_version);
    }

    pub fn may_have(&self, feeder: FeederId, window: Window) -> bool {
        self.0.range((feeder, 0)..=(feeder, u16::MAX)).any(|(_, (_, until))| window < *until)
    }
}
