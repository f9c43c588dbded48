//! A backlog that lies beside its device while it is short, so that one prefetch covers both.

use std::collections::VecDeque;

use nordlicht_device::{Backlog, Held};

const INLINE: usize = 4;

/// The readings are all in `ring`, or all in `spill`.
#[derive(Default)]
#[repr(C)]
pub struct ShortBacklog {
    spill: VecDeque<Held>,
    head: u8,
    len: u8,
    ring: [Held; INLINE],
}

impl Backlog for ShortBacklog {
    #[inline]
    fn count(&self) -> usize {
        usize::from(self.len) + self.spill.len()
    }

    /// The device itself forgets what is beyond the horizon.
    #[inline]
    fn is_full(&self) -> bool {
        false
    }

    #[inline]
    fn at(&self, index: usize) -> &Held {
        if self.len == 0 { &self.spill[index] } else { &self.ring[(usize::from(self.head) + index) % INLINE] }
    }

    #[inline]
    fn at_mut(&mut self, index: usize) -> &mut Held {
        match self.len {
            0 => &mut self.spill[index],
            _ => &mut self.ring[(usize::from(self.head) + index) % INLINE],
        }
    }

    #[inline]
    fn push_newest(&mut self, held: Held) {
        if usize::from(self.len) == INLINE {
            self.ring.rotate_left(usize::from(self.head) % INLINE);
            self.spill.reserve(4 * INLINE);
            self.spill.extend(self.ring);
            self.len = 0;
        }
        if self.spill.is_empty() {
            self.len += 1;
            *self.at_mut(usize::from(self.len) - 1) = held;
        } else {
            self.spill.push_back(held);
        }
    }

    #[inline]
    fn drop_oldest(&mut self) {
        if self.len > 0 {
            (self.head, self.len) = (self.head.wrapping_add(1), self.len - 1);
        } else {
            self.spill.pop_front();
            if self.spill.len() <= INLINE / 2 {
                (self.head, self.len) = (0, self.spill.len() as u8);
                self.ring.iter_mut().zip(self.spill.drain(..)).for_each(|(place, held)| *place = held);
                self.spill.shrink_to(16 * INLINE);
            }
        }
    }
}
