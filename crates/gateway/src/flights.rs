//! Commits on their way to two disks. Nothing is acked or published before it has landed on both.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use nordlicht_core::message::copy::{Comparison, CopyMessage, Parcel};
use nordlicht_core::{Message, Mono, NodeId, Outbox, Role, Totals};
use nordlicht_wire::{FeederId, Window};

use crate::receipts::Receipts;
use crate::storage::Ticket;

/// A flight is given up after this if a later one has been answered. Its devices send again, and its windows are
/// compared again.
const OVERDUE: Duration = Duration::from_secs(4);
/// Otherwise a disk may only be slow, and giving up would never ack anything. So the oldest flights get this long,
/// as many as carry this number of acks.
const LONGEST_FLIGHT: Duration = Duration::from_secs(30);
const MOST_OVERDUE_ACKS: usize = 2_000_000;
/// Answers that wait for a stalled disk. The oldest go first.
const MOST_ANSWERS: usize = 1024;
const UNREACHABLE_AFTER: Duration = Duration::from_millis(500);

/// What waits for one parcel to land.
pub struct Cargo {
    pub feeder: FeederId,
    pub receipts: Receipts,
    /// The totals that the parcel's marks stand for.
    pub totals: Vec<(Window, Totals)>,
    /// The first window of its new readings, or [`Window::NEVER`].
    pub oldest: Window,
    /// Higher in each later parcel of its feeder.
    pub number: u64,
}

pub struct Flight {
    id: u64,
    pub peer: u16,
    left: Mono,
    ticket: Ticket,
    pub cargo: Vec<Cargo>,
    /// The copy's answer.
    pub comparison: Option<Comparison>,
    /// The copy has answered a later flight, and answers come in order.
    passed_over: bool,
}

/// The copy's side: an answer that waits for its own disk.
struct Answer {
    ticket: Ticket,
    to: NodeId,
    message: CopyMessage,
}

pub struct Flights {
    next_id: u64,
    boarding: BTreeMap<u16, (Vec<Parcel>, Vec<Cargo>)>,
    flying: VecDeque<Flight>,
    answers: VecDeque<Answer>,
    /// For each peer, when the oldest flight left that it has not answered.
    silent_since: BTreeMap<u16, Mono>,
}

impl Flights {
    pub fn new(boot: u64) -> Self {
        let (boarding, flying, answers, silent_since) = Default::default();
        // Ids start at random, so that an answer to an earlier boot matches nothing.
        Self { next_id: boot, boarding, flying, answers, silent_since }
    }

    pub fn board(&mut self, peer: u16, parcel: Parcel, cargo: Cargo) {
        let (parcels, cargoes) = self.boarding.entry(peer).or_default();
        parcels.push(parcel);
        cargoes.push(cargo);
    }

    /// Sends what has boarded. `ticket` is the commit that will put it on this gateway's disk.
    pub fn depart(&mut self, now: Mono, ticket: Ticket, out: &mut Outbox) {
        for (peer, (parcels, cargo)) in std::mem::take(&mut self.boarding) {
            self.next_id = self.next_id.wrapping_add(1);
            let id = self.next_id;
            out.send(Role::Gateway.node(peer), Message::Copy(CopyMessage::Copy { id, parcels }));
            self.flying.push_back(Flight {
                id,
                peer,
                left: now,
                ticket,
                cargo,
                comparison: None,
                passed_over: false,
            });
            self.silent_since.entry(peer).or_insert(now);
        }
    }

    pub fn on_copied(&mut self, peer: u16, id: u64, comparison: Comparison) {
        let Some(flight) = self.flying.iter_mut().find(|flight| (flight.peer, flight.id) == (peer, id))
        else {
            return;
        };
        flight.comparison = Some(comparison);
        let left = flight.left;
        for earlier in self.flying.iter_mut().filter(|it| it.peer == peer && it.left < left) {
            earlier.passed_over = earlier.comparison.is_none();
        }
        match self
            .flying
            .iter()
            .find(|later| later.peer == peer && later.left > left && later.comparison.is_none())
        {
            Some(later) => self.silent_since.insert(peer, later.left),
            None => self.silent_since.remove(&peer),
        };
    }

    pub fn answer_after(&mut self, ticket: Ticket, to: NodeId, id: u64, comparison: Comparison) {
        let message = CopyMessage::Copied { id, comparison };
        if self.answers.len() == MOST_ANSWERS {
            self.answers.pop_front();
        }
        self.answers.push_back(Answer { ticket, to, message });
    }

    pub fn send_answers(&mut self, committed: Ticket, out: &mut Outbox) {
        while let Some(answer) = self.answers.pop_front_if(|answer| answer.ticket <= committed) {
            out.send(answer.to, Message::Copy(answer.message));
        }
    }

    /// A flight that is on both disks.
    pub fn landed(&mut self, committed: Ticket) -> Option<Flight> {
        let index =
            self.flying.iter().position(|flight| flight.ticket <= committed && flight.comparison.is_some());
        self.flying.remove(index?)
    }

    pub fn overdue(&mut self, now: Mono) -> Option<Flight> {
        let mut acks = 0;
        let index =
            self.flying.iter().take_while(|flight| now.since(flight.left) > OVERDUE).position(|flight| {
                acks += flight.cargo.iter().map(|it| it.receipts.count()).sum::<usize>();
                flight.passed_over || acks > MOST_OVERDUE_ACKS || now.since(flight.left) > LONGEST_FLIGHT
            });
        self.flying.remove(index?)
    }

    /// Peers that owe an answer. One that is no longer sent anything is forgiven once its flights are given up.
    pub fn unreachable(&mut self, now: Mono) -> Vec<u16> {
        self.silent_since.retain(|peer, _| self.flying.iter().any(|flight| flight.peer == *peer));
        let silent = self.silent_since.iter().filter(|(_, since)| now.since(**since) > UNREACHABLE_AFTER);
        silent.map(|(peer, _)| *peer).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Mono {
        Mono(seconds * 1_000_000)
    }

    /// Flights 1 and 2, which left for gateway 7 at 0 s and 1 s.
    fn two_flights() -> Flights {
        let mut flights = Flights::new(0);
        for second in 0..2 {
            flights.boarding.insert(7, Default::default());
            flights.depart(at(second), Ticket(1), &mut Outbox::default());
        }
        flights
    }

    #[test]
    fn a_slow_flight_still_lands() {
        let mut flights = two_flights();
        assert!(flights.overdue(at(12)).is_none());
        flights.on_copied(7, 1, Comparison::default());
        assert_eq!(flights.landed(Ticket(1)).map(|flight| flight.id), Some(1));
        assert_eq!(flights.overdue(at(32)).map(|flight| flight.id), Some(2));
    }

    #[test]
    fn a_flight_that_was_passed_over_is_given_up() {
        let mut flights = two_flights();
        flights.on_copied(7, 2, Comparison::default());
        assert_eq!(flights.overdue(at(6)).map(|flight| flight.id), Some(1));
        assert!(flights.overdue(at(6)).is_none(), "the second waits for its own disk");
    }
}
