//! After a restore has undone a move, the device is back on its old seat, and sends its unacked readings there. Its
//! other seat may have them, where no ledger of this feeder would show it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use nordlicht_core::message::sealed::Vacated;
use nordlicht_wire::{FeederId, SeatId, Window};

/// By the first of some seats: the one after the last, and the window from which their devices had others.
type Seats = BTreeMap<SeatId, (SeatId, Window)>;

/// What a gateway has been told of such moves. It only grows, since a later leader may not have read the memos.
#[derive(Default)]
pub struct Undone {
    /// Where its own log ended at its start.
    pub saved_until: Window,
    feeders: BTreeMap<FeederId, Arc<Seats>>,
    until: Window,
    /// Whether intakes may have been told of anything.
    is_in_force: bool,
}

/// One feeder's part.
#[derive(Clone, Debug, Default)]
pub struct Elsewhere {
    /// No later reading is in doubt.
    pub until: Window,
    /// None until the coordinators have read this gateway's memos.
    seats: Option<Arc<Seats>>,
}

impl Undone {
    pub fn new(saved_until: Window) -> Self {
        Self { saved_until, ..Self::default() }
    }

    pub fn on_told(&mut self, moves: &[Vacated], until: Window) {
        self.until = self.until.max(until);
        for &Vacated { feeder, seats: Range { start, end }, from } in moves {
            Arc::make_mut(self.feeders.entry(feeder).or_default()).insert(start, (end, from));
        }
    }

    /// Whether the intakes need [`Self::of`], if no reading before `floor` is taken.
    pub fn is_due(&mut self, is_awaited: bool, floor: Window) -> bool {
        let is_in_force = is_awaited || self.until > floor;
        std::mem::replace(&mut self.is_in_force, is_in_force) || is_in_force
    }

    /// While the coordinators' word is `awaited`, that is the window before which readings wait for it.
    pub fn of(&self, feeder: FeederId, awaited: Option<Window>) -> Elsewhere {
        match (awaited, self.feeders.get(&feeder)) {
            (Some(until), _) => Elsewhere { until, seats: None },
            (None, Some(seats)) => Elsewhere { until: self.until, seats: Some(seats.clone()) },
            (None, None) => Elsewhere::default(),
        }
    }
}

impl Elsewhere {
    /// Whether another seat may have this one's reading. None if that is not known yet.
    pub fn may_have(&self, seat: SeatId, window: Window) -> Option<bool> {
        if window >= self.until {
            return Some(false);
        }
        let found = self.seats.as_ref()?.range(..=seat).next_back();
        Some(found.is_some_and(|(_, &(end, from))| seat < end && from <= window))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_moved_seats_are_in_doubt_and_only_until_the_gateways_stopped() {
        let mut undone = Undone::default();
        let awaited = undone.of(3, Some(Window(90)));
        assert_eq!([89, 90].map(|it| awaited.may_have(0, Window(it))), [None, Some(false)]);
        undone.on_told(&[Vacated { feeder: 3, seats: 5..7, from: Window(20) }], Window(50));
        undone.on_told(&[], Window(0));
        let is_in_doubt =
            |(feeder, seat, window)| undone.of(feeder, None).may_have(seat, Window(window)).unwrap();
        assert_eq!([(3, 5, 20), (3, 6, 49)].map(is_in_doubt), [true; 2]);
        assert_eq!([(2, 5, 20), (3, 4, 20), (3, 7, 20), (3, 5, 19), (3, 5, 50)].map(is_in_doubt), [false; 5]);
    }
}
