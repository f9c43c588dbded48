//! The seats that have lately sent two readings for one slot, as when two devices have one id.
//!
//! Of two gateways that each hold one of them, one loses its own. So such a seat gets a free slot only if no other
//! gateway can have it. Each owner tells its copy, which has to know from the moment that it takes over.

use std::collections::BTreeMap;

use nordlicht_wire::{FeederId, SeatId, Window};

/// Each seat with the window in which any owner last found it to have a rival.
pub type Seats = BTreeMap<SeatId, Window>;

#[derive(Default)]
pub struct Rivals(BTreeMap<FeederId, Seats>);

impl Rivals {
    pub fn note(&mut self, feeder: FeederId, seats: impl IntoIterator<Item = (SeatId, Window)>) {
        for (seat, found) in seats {
            let known = self.0.entry(feeder).or_default().entry(seat).or_default();
            *known = found.max(*known);
        }
    }

    pub fn of(&self, feeder: FeederId) -> Option<&Seats> {
        self.0.get(&feeder)
    }

    pub fn forget_before(&mut self, first: Window) {
        self.0.values_mut().for_each(|seats| seats.retain(|_, at| *at >= first));
        self.0.retain(|_, seats| !seats.is_empty());
    }
}
