//! The seats of the devices that have greeted, on the feeders whose tables the relay holds.
//!
//! A coordinator is asked about a device's first hello to either of its relays. So memory goes with the devices that
//! come, and an enrolment makes no work here.

use nordlicht_core::Roster;
use nordlicht_wire::{DeviceId, Seat};
use rustc_hash::FxHashMap;

/// So many hash tables, since hellos wait while one grows or is swept.
const SHARD_BITS: u32 = 8;

pub struct Directory {
    shards: Vec<FxHashMap<DeviceId, Seat>>,
    /// How many may have seats of feeders that have gone.
    unswept: usize,
    last_swept: usize,
}

impl Default for Directory {
    fn default() -> Self {
        Self { shards: vec![FxHashMap::default(); 1 << SHARD_BITS], unswept: 0, last_swept: 0 }
    }
}

impl Directory {
    pub fn note(&mut self, device: DeviceId, seat: Seat, roster: &Roster) {
        if roster.table(seat.feeder).is_some() {
            self.shards[shard_of(device)].insert(device, seat);
        }
    }

    /// Notes a seat that may have ended, unless it has.
    pub fn hear_of(&mut self, device: DeviceId, seat: Seat, roster: &Roster) {
        if holds(device, seat, roster) {
            self.note(device, seat, roster);
        }
    }

    /// None says only that a coordinator must be asked.
    pub fn seat(&self, device: DeviceId, roster: &Roster) -> Option<Seat> {
        self.last_seat(device).filter(|seat| holds(device, *seat, roster))
    }

    /// It may have ended.
    #[inline]
    pub fn last_seat(&self, device: DeviceId) -> Option<Seat> {
        self.shards[shard_of(device)].get(&device).copied()
    }

    pub fn on_new_roster(&mut self) {
        self.unswept = self.shards.len();
    }

    /// Forgets some of the seats whose tables have gone.
    pub fn sweep(&mut self, roster: &Roster) {
        if self.unswept > 0 {
            (self.unswept, self.last_swept) = (self.unswept - 1, (self.last_swept + 1) % self.shards.len());
            self.shards[self.last_swept].retain(|_, seat| roster.table(seat.feeder).is_some());
        }
    }
}

fn holds(device: DeviceId, seat: Seat, roster: &Roster) -> bool {
    roster.table(seat.feeder).is_some_and(|table| table.holder(seat.index) == Some(device))
}

fn shard_of(device: DeviceId) -> usize {
    (device.wrapping_mul(0x9E37_79B1) >> (32 - SHARD_BITS)) as usize
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use nordlicht_wire::Window;

    use super::*;

    #[test]
    fn it_knows_no_seat_that_has_ended_and_frees_those_of_feeders_that_have_gone() {
        let (mut roster, mut directory) = (Roster::numbered(&[6000, 10], 1), Directory::default());
        (0..6010).for_each(|device| directory.note(device, roster.seat(device).unwrap(), &roster));
        let table = roster.table(1).unwrap();
        roster.set_table(1, Some(Arc::new(table.changed(table.ids_with(&[]), &[(4, true)], Window(9)))));
        roster.set_table(0, None);
        let seats = [5, 6003, 6004].map(|device| directory.seat(device, &roster));
        assert_eq!(seats, [None, Some(Seat { feeder: 1, index: 3 }), None]);

        directory.on_new_roster();
        (0..1 << SHARD_BITS).for_each(|_| directory.sweep(&roster));
        assert_eq!(directory.shards.iter().map(|shard| shard.len()).sum::<usize>(), 10);
    }
}
