//! The former owners that have yet to hand over, and so may have any reading of their time, though none was acked.
//!
//! Their logs are merged whole when they return. A reading that was refused meanwhile would then count after all.

use std::collections::BTreeMap;

use nordlicht_core::catalogue::{SPAN_WINDOWS, settled_before};
use nordlicht_core::{ClusterMap, NodeState, Role};
use nordlicht_wire::{FeederId, Window};

#[derive(Default)]
pub struct Formers {
    /// By feeder and gateway: the version of the map that took the feeder from it, and the end of its time.
    known: BTreeMap<(FeederId, u16), (u64, Window)>,
    /// Those that have been down since this gateway's first map, and may have owned any feeder until then.
    absent: BTreeMap<u16, Window>,
}

impl Formers {
    pub fn on_first_map(&mut self, me: u16, map: &ClusterMap, now: Window) {
        let down =
            map.with_role(Role::Gateway).filter(|(node, it)| node.index != me && it.state == NodeState::Down);
        self.absent = down.map(|(node, _)| (node.index, now)).collect();
    }

    pub fn on_map(&mut self, me: u16, (old, new): (&ClusterMap, &ClusterMap), now: Window) {
        for (feeder, (was, is)) in (0..=FeederId::MAX).zip(old.placements.iter().zip(&new.placements)) {
            if ![me, is.owner].contains(&was.owner) {
                // One that is cut off goes on saving until its devices have left it.
                self.known.insert((feeder, was.owner), (is.epoch, now.plus(SPAN_WINDOWS)));
            }
        }
        let state = |gateway| new.nodes.get(&Role::Gateway.node(gateway)).map(|it| it.state);
        self.absent.retain(|gateway, _| state(*gateway) == Some(NodeState::Down));
        // A holder offers nothing. Its ledger is compared at once instead.
        let is_compared = |&(feeder, gateway): &(FeederId, u16)| {
            new.placement(feeder).is_some_and(|it| [it.owner, it.copy].contains(&gateway))
                && state(gateway).is_some_and(|it| it != NodeState::Down)
        };
        self.known.retain(|former, (_, until)| *until > settled_before(now) && !is_compared(former));
    }

    /// This gateway has all that the other had of its feeders, as that version of the map placed them.
    pub fn on_handed_over(&mut self, gateway: u16, map_version: u64) {
        self.known.retain(|(_, former), (version, _)| *former != gateway || *version > map_version);
    }

    pub fn may_have(&self, feeder: FeederId, window: Window) -> bool {
        let known = self.known.range((feeder, 0)..=(feeder, u16::MAX)).map(|(_, (_, until))| until);
        known.chain(self.absent.values()).any(|until| window < *until)
    }
}
