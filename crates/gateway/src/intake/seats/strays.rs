//! Frames for feeders that another gateway owns. They earn a route, at a bounded rate.

use std::collections::BTreeMap;

use nordlicht_core::roster::SeatTable;
use nordlicht_wire::{FeederId, Join, Key, Kind, LiveBatch, MasterKeys, Reading, Seat};

use crate::counters::Counters;
use crate::intake::admission::shed;

/// Strays opened in one tick, over all feeders. Each costs a key derivation too.
const MOST_IN_A_TICK: u32 = 25_000;
/// Strays of one feeder that are opened in a tick even in a hurry. A few joins are enough to tell the coordinators that an
/// owner can't be reached.
const LEAST_IN_A_TICK: u32 = 16;

#[derive(Default)]
pub struct Strays {
    /// Indexed by feeder.
    opened: Vec<u32>,
    opened_in_all: u32,
    /// The seat and first byte of the frame that was answered last in this tick. One route answers a device's burst.
    answered: Option<(Seat, u8)>,
    /// A bit for each seat with a genuine join since the last report, so that a replayed one counts once.
    joins: BTreeMap<FeederId, Vec<u64>>,
}

impl Strays {
    pub fn tick(&mut self) {
        self.opened.fill(0);
        (self.opened_in_all, self.answered) = (0, None);
    }

    /// How many devices of each feeder have sent a join since the last call.
    pub fn take_joins(&mut self) -> impl Iterator<Item = (FeederId, u32)> + use<> {
        let count = |seats: Vec<u64>| seats.iter().map(|word| word.count_ones()).sum();
        std::mem::take(&mut self.joins).into_iter().map(move |(feeder, seats)| (feeder, count(seats)))
    }

    /// Whether it would shed every further join of the feeder in this tick.
    pub fn has_enough_joins(&self, feeder: FeederId, hurried: bool) -> bool {
        self.opened_in_all >= MOST_IN_A_TICK
            || hurried && self.opened.get(usize::from(feeder)).is_some_and(|it| *it >= LEAST_IN_A_TICK)
    }

    /// The key with which to answer, if the frame is genuine and its feeder has not had its share. In a handover the seat's
    /// key is `known`, and deriving it would cost more than the rest of the answer.
    pub fn admit(
        &mut self,
        (kind, frame): (Kind, &[u8]),
        seat: Seat,
        table: &SeatTable,
        (master, known): (&MasterKeys, Option<Key>),
        hurried: bool,
        counters: &mut Counters,
    ) -> Option<Key> {
        if frame[0] & 0xF0 == Kind::Headroom as u8 {
            return shed(&mut counters.shed_headroom_reports);
        }
        let index = usize::from(seat.feeder);
        if index >= self.opened.len() {
            self.opened.resize(index + 1, 0);
        }
        let opened = &mut self.opened[index];
        // A tick is a quarter of a window, so this answers every device once a window.
        let share = LEAST_IN_A_TICK + if hurried && kind == Kind::Join { 0 } else { table.seats() / 4 };
        if self.opened_in_all >= MOST_IN_A_TICK || *opened >= share || self.answered == Some((seat, frame[0]))
        {
            return shed(&mut counters.shed_strays);
        }
        let Some(device) = table.device(seat.index) else { return shed(&mut counters.rejected_unknown_seat) };
        self.opened_in_all += 1;
        let open = |key: &Key| match kind {
            Kind::Join => Join::open(frame, key).map(drop),
            Kind::LiveBatch => LiveBatch::open(frame, key).map(drop),
            _ => Reading::open(frame, key).map(drop),
        };
        let key = known.filter(|key| open(key).is_ok()).or_else(|| Some(master.open(device, open).ok()?.1.0));
        let genuine = key.is_some();
        counters.rejected_forged += u64::from(!genuine);
        *opened += u32::from(genuine);
        self.answered = genuine.then_some((seat, frame[0]));
        // A seat that has ended says nothing of the owner, and its key may be a thief's.
        if genuine && kind == Kind::Join && table.holder(seat.index).is_some() {
            let seats = self.joins.entry(seat.feeder).or_default();
            seats.resize(seats.len().max(table.seats().div_ceil(64) as usize), 0);
            seats[seat.index as usize / 64] |= 1 << (seat.index % 64);
        }
        key
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_core::roster::Ids;
    use nordlicht_wire::{Servers, Window};

    use super::*;

    #[test]
    fn it_has_enough_joins_exactly_when_it_would_shed_the_next() {
        let master = MasterKeys::from(nordlicht_wire::MasterKey([7; 32]));
        let table = SeatTable::default().changed(Ids::Consecutive { first: 0, count: 40 }, &[], Window(0));
        let mut strays = Strays::default();
        for index in 0..40 {
            let (seat, has_enough) = (Seat { feeder: 0, index }, strays.has_enough_joins(0, true));
            let frame = Join { seat, servers: Servers::Gateways, boot: 1, counter: 1 }
                .seal(&master.current.device_key(index));
            let key = strays.admit(
                (Kind::Join, &frame),
                seat,
                &table,
                (&master, None),
                true,
                &mut Counters::default(),
            );
            assert_eq!([has_enough, key.is_none()], [index >= LEAST_IN_A_TICK; 2]);
        }
        assert!(!strays.has_enough_joins(0, false) && !strays.has_enough_joins(1, true));
    }

    #[test]
    fn a_known_key_changes_no_answer() {
        let master = MasterKeys::from(nordlicht_wire::MasterKey([7; 32]));
        let table = SeatTable::default().changed(Ids::Consecutive { first: 0, count: 2 }, &[], Window(0));
        let (seat, [own, other]) =
            (Seat { feeder: 0, index: 0 }, [0, 1].map(|it| master.current.device_key(it)));
        for (sealed_with, known) in itertools::iproduct!([own, other], [None, Some(own), Some(Key([9; 16]))])
        {
            let frame = Join { seat, servers: Servers::Gateways, boot: 1, counter: 1 }.seal(&sealed_with);
            let counters = &mut Counters::default();
            let key = Strays::default().admit(
                (Kind::Join, &frame),
                seat,
                &table,
                (&master, known),
                false,
                counters,
            );
            assert_eq!(key.map(|it| it.0), (sealed_with.0 == own.0).then_some(own.0));
        }
    }

    #[test]
    fn only_enrolled_devices_speak_against_their_owner() {
        let (ids, master) =
            (Ids::Consecutive { first: 0, count: 3 }, MasterKeys::from(nordlicht_wire::MasterKey([7; 32])));
        let table = SeatTable::default().changed(ids.clone(), &[], Window(0));
        let (table, mut strays) =
            (table.changed(ids, &[(0, false), (1, true)], Window(9)), Strays::default());
        for index in 0..3 {
            let seat = Seat { feeder: 0, index };
            let frame = Join { seat, servers: Servers::Gateways, boot: 1, counter: 1 }
                .seal(&master.current.device_key(index));
            let key = strays.admit(
                (Kind::Join, &frame),
                seat,
                &table,
                (&master, None),
                false,
                &mut Counters::default(),
            );
            assert!(key.is_some(), "only its owner can tell a device that it has another seat");
        }
        assert_eq!(Vec::from_iter(strays.take_joins()), [(0, 1)]);
    }
}
