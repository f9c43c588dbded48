//! The seats that have lately sent two readings for one slot, as when two devices have one id.
//!
//! Two gateways that each hold one of them can't be united. So such a seat gets a free slot only if no other gateway
//! can have it. The owner tells its copy, which has to know from the moment that it takes over.

use std::collections::BTreeMap;

use nordlicht_wire::{FeederId, SeatId, Window};

/// Each seat with the window in which it was last told of.
pub type Seats = BTreeMap<SeatId, Window>;

#[derive(Default)]
pub struct Rivals {
    /// Found here, and told by owners. Only the first are passed on, or a swap of the two would keep them for ever.
    found: BTreeMap<FeederId, Seats>,
    known: BTreeMap<FeederId, Seats>,
}

fn add(all: &mut BTreeMap<FeederId, Seats>, feeder: FeederId, seats: &[SeatId], now: Window) {
    if !seats.is_empty() {
        all.entry(feeder).or_default().extend(seats.iter().map(|seat| (*seat, now)));
    }
}

impl Rivals {
    /// Returns the seats to tell the copy of.
    pub fn on_found(&mut self, feeder: FeederId, seats: &[SeatId], now: Window) -> Vec<SeatId> {
        add(&mut self.found, feeder, seats, now);
        self.on_told(feeder, seats, now);
        self.found.get(&feeder).into_iter().flat_map(Seats::keys).copied().collect()
    }

    pub fn on_told(&mut self, feeder: FeederId, seats: &[SeatId], now: Window) {
        add(&mut self.known, feeder, seats, now);
    }

    pub fn of(&self, feeder: FeederId) -> Option<&Seats> {
        self.known.get(&feeder)
    }

    pub fn forget_before(&mut self, first: Window) {
        for all in [&mut self.found, &mut self.known] {
            all.values_mut().for_each(|seats| seats.retain(|_, at| *at >= first));
            all.retain(|_, seats| !seats.is_empty());
        }
    }
}
