//! Which of the devices behind one address a reply is for.

use std::ops::Range;

use nordlicht_wire::{DeviceId, Kind, Seat};
use rustc_hash::FxHashMap;

/// Consecutive devices of one feeder. They start on consecutive seats, but an operator may move them.
#[derive(Clone)]
pub struct Directory {
    /// Their indices in the shard.
    pub homes: Range<u32>,
    first_id: DeviceId,
    first_seat: Seat,
    /// The other seats that they have named. It starts again if there are more than two for each device.
    moved: FxHashMap<Seat, u32>,
}

impl Directory {
    pub fn new(homes: Range<u32>, first_id: DeviceId, first_seat: Seat) -> Self {
        Self { homes, first_id, first_seat, moved: FxHashMap::default() }
    }

    /// The same devices, in runs of at most `size`.
    pub fn split(&self, size: u32) -> impl Iterator<Item = Self> {
        self.homes.clone().step_by(size as usize).map(move |first| {
            let (skipped, end) = (first - self.homes.start, self.homes.end.min(first + size));
            let seat = Seat { index: self.first_seat.index + skipped, ..self.first_seat };
            Self::new(first..end, self.first_id + skipped, seat)
        })
    }

    /// Notes the seat in a frame that `home` sent.
    #[inline]
    pub fn learn(&mut self, home: u32, kind: Kind, frame: &[u8]) {
        let Some(seat) = kind.seat(frame).filter(|&seat| self.first_holder(seat).is_none()) else { return };
        if self.moved.len() > 2 * self.homes.len() {
            self.moved.clear();
        }
        self.moved.insert(seat, home);
    }

    #[inline]
    pub fn addressee(&self, kind: Kind, frame: &[u8]) -> Option<u32> {
        match kind.seat(frame) {
            Some(seat) => self.first_holder(seat).or_else(|| self.moved.get(&seat).copied()),
            None => self.nth(kind.device(frame)?.wrapping_sub(self.first_id)),
        }
    }

    #[inline]
    fn first_holder(&self, seat: Seat) -> Option<u32> {
        self.nth(seat.index.wrapping_sub(self.first_seat.index))
            .filter(|_| seat.feeder == self.first_seat.feeder)
    }

    #[inline]
    fn nth(&self, n: u32) -> Option<u32> {
        (n < self.homes.end - self.homes.start).then(|| self.homes.start + n)
    }
}
