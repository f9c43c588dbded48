//! The keys that a feeder's devices change to, while the operator replaces them.

use std::ops::Range;

use nordlicht_wire::{Key, Rejected, SeatId};

use super::Intake;

/// Empty but during a rotation. A seat that has been heard under its next key never goes back to the old one.
#[derive(Default)]
pub struct NextKeys {
    /// By seat.
    pub keys: Vec<Key>,
    /// How many seats have changed.
    pub taken: u32,
    /// The seats whose devices have been moved or revoked.
    pub ended: Vec<Range<SeatId>>,
}

impl Intake {
    /// How many of the devices that are enrolled here have changed their keys.
    pub fn with_new_keys(&self) -> u32 {
        let NextKeys { keys, taken, ended } = &self.next_keys;
        let has_changed =
            |seat: &SeatId| keys.get(*seat as usize) == Some(&self.seat_states[*seat as usize].key);
        taken - ended.iter().cloned().flatten().filter(has_changed).count() as u32
    }
}

impl NextKeys {
    /// Opens a frame under the seat's `key`, or else under its next, which then replaces it.
    #[inline(always)]
    pub fn open<T>(
        &mut self,
        seat: SeatId,
        key: &mut Key,
        open: impl Fn(&Key) -> Result<T, Rejected>,
    ) -> Result<T, Rejected> {
        match open(key) {
            Err(Rejected::Forged) => self.open_under_next(seat, key, open),
            outcome => outcome,
        }
    }

    #[cold]
    #[inline(never)]
    fn open_under_next<T>(
        &mut self,
        seat: SeatId,
        key: &mut Key,
        open: impl Fn(&Key) -> Result<T, Rejected>,
    ) -> Result<T, Rejected> {
        let next = *self.keys.get(seat as usize).filter(|next| *next != key).ok_or(Rejected::Forged)?;
        open(&next).inspect(|_| (*key, self.taken) = (next, self.taken + 1))
    }
}
