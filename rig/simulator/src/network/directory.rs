//! Which of the devices behind one address a reply is for.

use std::ops::Range;
use std::sync::Arc;

use nordlicht_scenario::{FeederIds, Fleet};
use nordlicht_wire::{FeederId, Kind, Seat};
use rustc_hash::FxHashMap;

/// Some devices of one feeder. Each starts on the seat that its number gives, but an operator may move it.
#[derive(Clone)]
#[repr(C)]
pub struct Directory {
    /// Their indices in the shard.
    pub homes: Range<u32>,
    pub feeder: FeederId,
    first_number: u32,
    /// For each seat of the whole feeder, the index of its first holder.
    by_seat: Arc<[u32]>,
    /// The other seats that they have named. It starts again if there are more than two for each device.
    moved: FxHashMap<Seat, u32>,
    ids: FeederIds,
}

impl Directory {
    /// All of a feeder's devices that a shard has.
    pub fn new(homes: Range<u32>, fleet: &Fleet, feeder: FeederId, by_seat: Arc<[u32]>) -> Self {
        let (first_number, ids) = (fleet.devices_on(feeder).start, fleet.ids_on(feeder));
        Self { homes, feeder, first_number, by_seat, moved: FxHashMap::default(), ids }
    }

    pub fn part(&self, homes: Range<u32>) -> Self {
        Self { homes, ..self.clone() }
    }

    /// The same devices, in runs of at most `size`.
    pub fn split(&self, size: u32) -> impl Iterator<Item = Self> {
        let starts = self.homes.clone().step_by(size as usize);
        starts.map(move |first| self.part(first..self.homes.end.min(first + size)))
    }

    /// Notes the seat in a frame that `home` sent.
    #[inline]
    pub fn learn(&mut self, home: u32, kind: Kind, frame: &[u8]) {
        kind.seat(frame).into_iter().for_each(|seat| self.learn_seat(home, seat));
    }

    /// Which of a concentrator's links a home is on.
    #[inline(always)]
    pub fn link(&self, home: u32) -> u16 {
        (home - self.homes.start) as u16
    }

    #[inline(always)]
    pub fn learn_seat(&mut self, home: u32, seat: Seat) {
        if !self.is_original(seat) {
            self.learn_moved(home, seat);
        }
    }

    #[cold]
    fn learn_moved(&mut self, home: u32, seat: Seat) {
        if self.moved.len() > 2 * self.homes.len() {
            self.moved.clear();
        }
        self.moved.insert(seat, home);
    }

    #[inline(always)]
    pub fn addressee(&self, kind: Kind, frame: &[u8]) -> Option<u32> {
        match kind.seat(frame) {
            Some(seat) if self.is_original(seat) => self.first_holder(seat.index),
            Some(seat) => self.moved.get(&seat).copied(),
            None => self.first_holder(self.ids.seat(kind.device(frame)?)?),
        }
    }

    /// By a device's number in the fleet, not its id.
    #[inline]
    pub fn home(&self, device: u32) -> Option<u32> {
        self.first_holder(device.wrapping_sub(self.first_number))
    }

    #[inline]
    pub fn is_original(&self, seat: Seat) -> bool {
        seat.feeder == self.feeder && (seat.index as usize) < self.by_seat.len()
    }

    #[inline]
    fn first_holder(&self, seat: u32) -> Option<u32> {
        self.by_seat.get(seat as usize).copied().filter(|home| self.homes.contains(home))
    }
}
