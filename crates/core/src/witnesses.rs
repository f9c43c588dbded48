//! A sample of the fleet that nodes agree on without asking each other: the first seats of each feeder.
//!
//! After a power cut, gateways know each witness's last reading and relays its uptime. Together they date a boot.

use std::collections::BTreeMap;

use nordlicht_wire::{FeederId, Seat, SeatId};
use serde::{Deserialize, Serialize};

use crate::Roster;

/// So many devices are believed about the time, where fewer could be stolen keys.
const QUORUM: u64 = 25;
/// So many fit a datagram.
const PAGE: usize = 64;

/// How many devices it takes to overrule the wall clocks. In a small fleet a quarter will do.
pub fn quorum(roster: &Roster) -> usize {
    let seats: u64 = roster.feeders().iter().map(|roll| u64::from(roll.seats())).sum();
    (seats / 4).clamp(1, QUORUM) as usize
}

/// Milliseconds for each of the lowest seats that have been noted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witnesses(BTreeMap<(SeatId, FeederId), i64>);

impl Witnesses {
    pub const MOST: usize = 512;

    /// A seat keeps its highest value.
    pub fn note(&mut self, seat: Seat, ms: i64) {
        let known = self.0.entry((seat.index, seat.feeder)).or_insert(ms);
        *known = ms.max(*known);
        if self.0.len() > Self::MOST {
            self.0.pop_last();
        }
    }

    pub fn is_full(&self) -> bool {
        self.0.len() == Self::MOST
    }

    pub fn get(&self, seat: Seat) -> Option<i64> {
        self.0.get(&(seat.index, seat.feeder)).copied()
    }

    pub fn iter(&self) -> impl Iterator<Item = (Seat, i64)> {
        self.0.iter().map(|(&(index, feeder), &ms)| (Seat { feeder, index }, ms))
    }

    /// Notes all of `others`, with `plus_ms` added.
    pub fn merge(&mut self, others: &Self, plus_ms: i64) {
        others.iter().for_each(|(seat, ms)| self.note(seat, ms.saturating_add(plus_ms)));
    }

    /// One for each datagram, with `plus_ms` added.
    pub fn pages(&self, plus_ms: i64) -> impl Iterator<Item = Self> {
        let mut rest = self.0.iter().map(move |(seat, ms)| (*seat, ms.saturating_add(plus_ms)));
        std::iter::repeat_with(move || Self(rest.by_ref().take(PAGE).collect()))
            .take_while(|page| !page.0.is_empty())
    }
}

impl FromIterator<(Seat, i64)> for Witnesses {
    fn from_iter<I: IntoIterator<Item = (Seat, i64)>>(all: I) -> Self {
        let mut witnesses = Self::default();
        all.into_iter().for_each(|(seat, ms)| witnesses.note(seat, ms));
        witnesses
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::lease::Stamp;
    use crate::message::member::MemberMessage;
    use crate::{Lane, Message, Mono};

    #[test]
    fn the_first_seats_of_every_feeder_are_kept_in_any_order() {
        let seats = || (0..4).flat_map(|feeder| (0..1000).map(move |index| (Seat { feeder, index }, 7)));
        let witnesses: Witnesses = seats().collect();
        assert_eq!(witnesses, seats().rev().collect());
        assert_eq!(witnesses, seats().filter(|(seat, _)| seat.index < 128).collect());
    }

    #[test]
    fn pages_fit_datagrams_and_add_up_to_the_whole() {
        let seats = (0..500).map(|below| Seat { feeder: FeederId::MAX, index: SeatId::MAX - below });
        let witnesses: Witnesses = seats.map(|seat| (seat, i64::MIN)).collect();
        let (stamp, mut whole) = (Stamp { boot: u64::MAX, clock: Mono(u64::MAX) }, Witnesses::default());
        for page in witnesses.pages(5) {
            whole.merge(&page, -5);
            let message = Message::Member(MemberMessage::Uptimes { stamp, page });
            assert!(postcard::to_stdvec(&message).unwrap().len() <= Lane::URGENT_BYTES);
        }
        assert_eq!(whole, witnesses);
    }
}
