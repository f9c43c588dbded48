//! Frames for feeders that another gateway owns. They earn a route, at a bounded rate.

use std::collections::BTreeMap;

use nordlicht_core::roster::Roll;
use nordlicht_wire::{FeederId, Join, Key, Kind, MasterKey, Reading, Seat};

use crate::counters::Counters;

/// Strays opened in one tick, over all feeders. Each costs a key derivation too.
const MOST_IN_A_TICK: u32 = 25_000;

#[derive(Default)]
pub struct Strays {
    opened: BTreeMap<FeederId, u32>,
    opened_in_all: u32,
    /// Genuine joins since the last report, by feeder.
    pub joins: BTreeMap<FeederId, u32>,
}

impl Strays {
    pub fn tick(&mut self) {
        self.opened.clear();
        self.opened_in_all = 0;
    }

    /// The key with which to answer, if the frame is genuine and its feeder has not had its share.
    pub fn admit(
        &mut self,
        (kind, frame): (Kind, &[u8]),
        seat: Seat,
        roll: &Roll,
        master: &MasterKey,
        counters: &mut Counters,
    ) -> Option<Key> {
        let Some(device) = roll.device(seat.index) else {
            counters.rejected_unknown_seat += 1;
            return None;
        };
        let opened = self.opened.entry(seat.feeder).or_default();
        // A tick is a quarter of a window, so this answers every device once a window.
        if self.opened_in_all >= MOST_IN_A_TICK || *opened >= 16 + roll.seats() / 4 {
            counters.shed_strays += 1;
            return None;
        }
        (*opened, self.opened_in_all) = (*opened + 1, self.opened_in_all + 1);
        let key = master.device_key(device);
        let genuine = match kind {
            Kind::Join => Join::open(frame, &key).is_ok(),
            _ => Reading::open(frame, &key).is_ok(),
        };
        counters.rejected_forged += u64::from(!genuine);
        if genuine && kind == Kind::Join {
            *self.joins.entry(seat.feeder).or_default() += 1;
        }
        genuine.then_some(key)
    }
}
