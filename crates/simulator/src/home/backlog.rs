//! A backlog that lies beside its device while it is short, so that one prefetch covers both.

use std::collections::VecDeque;

use nordlicht_device::{Backlog, Held};
use nordlicht_runtime::{prefetch, prefetch_bytes};

const INLINE: usize = 4;

pub enum ShortBacklog {
    Ring {
        head: u32,
        len: u32,
        ring: [Held; INLINE],
    },
    /// It goes back to a ring once it would fill only half of one.
    Spilled(VecDeque<Held>),
}

impl Default for ShortBacklog {
    fn default() -> Self {
        Self::of([].iter())
    }
}

impl ShortBacklog {
    fn of<'a>(held: impl ExactSizeIterator<Item = &'a Held>) -> Self {
        let (len, mut ring) = (held.len() as u32, [Held::default(); INLINE]);
        ring.iter_mut().zip(held).for_each(|(place, held)| *place = *held);
        Self::Ring { head: 0, len, ring }
    }

    /// Fetches what a sample touches, or with `oldest` above 0, about that many readings for an ack.
    #[inline]
    pub fn prefetch(&self, oldest: usize) {
        let Self::Spilled(all) = self else { return };
        all.iter().take(oldest).step_by(2).for_each(prefetch);
        if let Some(newest) = all.back() {
            prefetch_bytes(newest, 0..2 * size_of::<Held>() + 32);
        }
    }

    #[cold]
    fn spill(&mut self, newest: Held) {
        let mut all = VecDeque::with_capacity(8 * INLINE);
        all.extend((0..self.count()).map(|index| *self.at(index)).chain([newest]));
        *self = Self::Spilled(all);
    }
}

impl Backlog for ShortBacklog {
    #[inline]
    fn count(&self) -> usize {
        match self {
            Self::Ring { len, .. } => *len as usize,
            Self::Spilled(all) => all.len(),
        }
    }

    /// The device itself forgets what is beyond the horizon.
    #[inline]
    fn is_full(&self) -> bool {
        false
    }

    #[inline]
    fn at(&self, index: usize) -> &Held {
        match self {
            Self::Ring { head, ring, .. } => &ring[(*head as usize + index) % INLINE],
            Self::Spilled(all) => &all[index],
        }
    }

    #[inline]
    fn at_mut(&mut self, index: usize) -> &mut Held {
        match self {
            Self::Ring { head, ring, .. } => &mut ring[(*head as usize + index) % INLINE],
            Self::Spilled(all) => &mut all[index],
        }
    }

    #[inline]
    fn push_newest(&mut self, held: Held) {
        match self {
            Self::Ring { head, len, ring } if (*len as usize) < INLINE => {
                ring[head.wrapping_add(*len) as usize % INLINE] = held;
                *len += 1;
            }
            Self::Ring { .. } => self.spill(held),
            Self::Spilled(all) => all.push_back(held),
        }
    }

    #[inline]
    fn drop_oldest(&mut self) {
        match self {
            Self::Ring { head, len, .. } => (*head, *len) = (head.wrapping_add(1), *len - 1),
            Self::Spilled(all) if all.len() == INLINE / 2 + 1 => *self = Self::of(all.range(1..)),
            Self::Spilled(all) => drop(all.pop_front()),
        }
    }
}
