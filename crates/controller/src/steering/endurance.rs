//! How much of a region's stored energy is of use for what it has sold.

use std::collections::BTreeMap;
use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::belief::Stores;
use nordlicht_core::message::power::Headroom;

use super::swing::Swing;

/// A relay whose word is so much older than another's has gone.
const KEPT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Endurance {
    /// The power that must last.
    pub sold: Headroom,
    /// By relay. Each store is with two, which changes no share.
    stores: BTreeMap<u16, (Mono, Box<[Stores; 2]>)>,
}

impl Endurance {
    pub fn on_stores(&mut self, now: Mono, relay: u16, stores: Box<[Stores; 2]>) {
        self.stores.retain(|_, (came, _)| now.since(*came) < KEPT);
        self.stores.insert(relay, (now, stores));
    }

    /// `stored` is the part of the `reserve` that has this energy.
    pub(super) fn usable_wh(&self, stored_wh: Swing, stored: Swing, reserve: Swing) -> [i64; 2] {
        let needed = Swing::from(self.sold) - (reserve - stored);
        [(0, 1.0), (1, -1.0)].map(|(side, way)| {
            let mut all = Stores::default();
            self.stores.values().for_each(|(_, stores)| all.merge(&stores[side]));
            (stored_wh.towards(way) * all.usable(needed.towards(way) / stored.towards(way).max(1.0))) as i64
        })
    }
}
