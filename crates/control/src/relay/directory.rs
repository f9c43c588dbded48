//! From a device to its seat, for the feeders whose tables a relay holds.
//!
//! It follows the roster a few thousand seats at a time, so that no vote waits for a large enrolment.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use nordlicht_core::Roster;
use nordlicht_core::roster::SeatTable;
use nordlicht_wire::{DeviceId, FeederId, Seat, SeatId};
use rustc_hash::FxHashMap;

/// About a quarter of a millisecond.
const SEATS_IN_A_STEP: u32 = 4096;
/// So many hash tables, since each stops to grow.
const SHARD_BITS: u32 = 7;

struct Change {
    feeder: FeederId,
    table: Arc<SeatTable>,
    seats: Range<SeatId>,
    adds: bool,
}

pub struct Directory {
    shards: Vec<FxHashMap<DeviceId, Seat>>,
    /// What the shards have, once the changes are made.
    tables: BTreeMap<FeederId, Arc<SeatTable>>,
    changes: VecDeque<Change>,
}

impl Default for Directory {
    fn default() -> Self {
        Self {
            shards: vec![FxHashMap::default(); 1 << SHARD_BITS],
            tables: BTreeMap::new(),
            changes: VecDeque::new(),
        }
    }
}

impl Directory {
    pub fn follow(&mut self, roster: &Roster) {
        let gone = self.tables.extract_if(.., |feeder, _| roster.table(*feeder).is_none());
        let removal = |(feeder, table): (_, Arc<SeatTable>)| Change {
            feeder,
            seats: 0..table.seats(),
            table,
            adds: false,
        };
        self.changes.extend(gone.map(removal));
        for (feeder, roll) in (0..=FeederId::MAX).zip(roster.feeders()) {
            let Some(table) = roll.table() else { continue };
            let seats = self.tables.insert(feeder, table.clone()).map_or(0, |old| old.seats())..table.seats();
            if !seats.is_empty() {
                self.changes.push_back(Change { feeder, table: table.clone(), seats, adds: true });
            }
        }
    }

    /// Makes some of the changes that wait.
    pub fn step(&mut self) {
        let mut room = SEATS_IN_A_STEP;
        while let Some(Change { feeder, table, seats, adds }) = self.changes.front_mut() {
            for index in seats {
                let (seat, Some(device)) = (Seat { feeder: *feeder, index }, table.device(index)) else {
                    continue;
                };
                let shard = &mut self.shards[shard_of(device)];
                if *adds && table.holder(index).is_some() {
                    shard.insert(device, seat);
                } else if shard.get(&device) == Some(&seat) {
                    shard.remove(&device);
                }
                room -= 1;
                if room == 0 {
                    return;
                }
            }
            self.changes.pop_front();
        }
    }

    /// None says only that a coordinator must be asked.
    pub fn seat(&self, device: DeviceId, roster: &Roster) -> Option<Seat> {
        let seat = *self.shards[shard_of(device)].get(&device)?;
        (roster.table(seat.feeder)?.holder(seat.index) == Some(device)).then_some(seat)
    }
}

fn shard_of(device: DeviceId) -> usize {
    (device.wrapping_mul(0x9E37_79B1) >> (32 - SHARD_BITS)) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_follows_the_tables_in_steps_and_frees_what_has_gone() {
        let (mut roster, mut directory) = (Roster::numbered(&[6000, 10], 1), Directory::default());
        let found =
            |it: &Directory, roster: &Roster| (0..7000).filter_map(|device| it.seat(device, roster)).count();
        directory.follow(&roster);
        directory.step();
        assert_eq!(found(&directory, &roster), SEATS_IN_A_STEP as usize);
        directory.step();
        assert_eq!(found(&directory, &roster), 6010);

        roster.set_table(0, None);
        directory.follow(&roster);
        assert_eq!(directory.seat(6003, &roster), Some(Seat { feeder: 1, index: 3 }));
        assert_eq!(found(&directory, &roster), 10);
        (0..2).for_each(|_| directory.step());
        assert_eq!(directory.shards.iter().map(|shard| shard.len()).sum::<usize>(), 10);
    }
}
