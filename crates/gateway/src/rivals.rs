//! The seats that have lately sent two readings for one slot, as when two devices have one id.
//!
//! Of two gateways that each hold one of them, one loses its own. So such a seat gets a free slot only if no other
//! gateway can have it. Each owner tells its copy, which has to know from the moment that it takes over. A gateway that
//! starts has forgotten them, and is told by the others. So are the holders of a feeder that has moved.

use std::collections::{BTreeMap, BTreeSet};

use nordlicht_wire::{FeederId, SeatId, Window};

/// Each seat with the window in which any owner last found it to have a rival.
pub type Seats = BTreeMap<SeatId, Window>;

#[derive(Default)]
pub struct Rivals {
    seats: BTreeMap<FeederId, Seats>,
    /// The gateways that have told all theirs since the start.
    told_by: BTreeSet<u16>,
    /// By feeder: copies that had nothing which this gateway lacked, while it has been the owner ever since.
    followers: BTreeMap<FeederId, BTreeSet<u16>>,
}

impl Rivals {
    pub fn note(&mut self, feeder: FeederId, seats: impl IntoIterator<Item = (SeatId, Window)>) {
        for (seat, found) in seats {
            let known = self.seats.entry(feeder).or_default().entry(seat).or_default();
            *known = found.max(*known);
        }
    }

    pub fn of(&self, feeder: FeederId) -> Option<&Seats> {
        self.seats.get(&feeder)
    }

    pub fn all(&self) -> Vec<(FeederId, Vec<(SeatId, Window)>)> {
        self.seats.iter().map(|(feeder, seats)| (*feeder, Vec::from_iter(seats.clone()))).collect()
    }

    pub fn on_told(&mut self, by: u16, all: Vec<(FeederId, Vec<(SeatId, Window)>)>) {
        self.told_by.insert(by);
        all.into_iter().for_each(|(feeder, seats)| self.note(feeder, seats));
    }

    pub fn is_told_by(&self, gateway: u16) -> bool {
        self.told_by.contains(&gateway)
    }

    pub fn on_follower(&mut self, feeder: FeederId, copy: u16) {
        self.followers.entry(feeder).or_default().insert(copy);
    }

    pub fn on_other_owner(&mut self, feeder: FeederId) {
        self.followers.remove(&feeder);
    }

    /// False for a former holder that has taken readings from this gateway alone.
    pub fn may_be_with(&self, feeder: FeederId, former: u16) -> bool {
        self.followers.get(&feeder).is_none_or(|copies| !copies.contains(&former))
    }

    pub fn forget_before(&mut self, first: Window) {
        self.seats.values_mut().for_each(|seats| seats.retain(|_, at| *at >= first));
        self.seats.retain(|_, seats| !seats.is_empty());
    }
}
