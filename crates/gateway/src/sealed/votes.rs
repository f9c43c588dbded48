//! Which of two readings for one slot to seal.
//!
//! An acked reading is on two gateways, and one that a failover caught before its ack is on one. A sealer compares its
//! log with every other. So where two gateways have another reading than its own, it seals theirs,
//! unless it is the one sealer that has held the whole period.

use std::collections::BTreeMap;
use std::ops::Range;

use nordlicht_store::Row;
use nordlicht_wire::{FeederId, SeatId, Window};

/// Beyond this a slot keeps the reading that the log has.
const MOST_SLOTS: usize = 100_000;

type Slot = (Window, u8, SeatId);

/// For each contested slot, the readings that the log has left out, each with a gateway that has it.
#[derive(Default)]
pub struct Votes(BTreeMap<(Slot, FeederId), Vec<(Row, u16)>>);

impl Votes {
    pub fn note(&mut self, voter: u16, feeder: FeederId, row: Row) {
        let slot = (row.identity(), feeder);
        if self.0.len() < MOST_SLOTS || self.0.contains_key(&slot) {
            let votes = self.0.entry(slot).or_default();
            votes.extend((!votes.contains(&(row, voter))).then_some((row, voter)));
        }
    }

    pub fn forget_before(&mut self, window: Window) {
        self.0 = self.0.split_off(&((window, 0, 0), 0));
    }

    /// The readings to seal in place of the log's.
    pub fn winners(&self, windows: Range<Window>) -> Vec<(FeederId, Row)> {
        let slots = self.0.range(((windows.start, 0, 0), 0)..((windows.end, 0, 0), 0));
        let winner = |votes: &[(Row, u16)]| {
            let is_on_two = |row: &Row| votes.iter().filter(|it| it.0 == *row).count() >= 2;
            votes.iter().map(|(row, _)| *row).find(is_on_two)
        };
        slots.filter_map(|((_, feeder), votes)| Some((*feeder, winner(votes)?))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reading_wins_only_if_two_gateways_have_it() {
        let row = |seat, offset_ms| Row { window: Window(7), seat, offset_ms, ..Row::default() };
        let mut votes = Votes::default();
        let cast = [(0, 0, 1), (0, 0, 1), (0, 9, 2), (1, 0, 1), (1, 0, 2)];
        cast.into_iter().for_each(|(seat, offset_ms, voter)| votes.note(voter, 3, row(seat, offset_ms)));
        assert_eq!(votes.winners(Window(7)..Window(8)), [(3, row(1, 0))]);
        votes.forget_before(Window(8));
        assert_eq!(votes.winners(Window(0)..Window(9)), []);
    }
}
