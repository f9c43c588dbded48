//! A backlog that lies beside its device while it is short, so that one prefetch covers both.

use std::collections::VecDeque;

use nordlicht_device::{Backlog, Held};
use nordlicht_runtime::{prefetch, prefetch_bytes};

/// Enough for as long as a device waits before it resends, at the usual interval.
const INLINE: usize = 6;
/// The bytes at the end that prompt acks leave unused.
pub const RARELY_USED: usize = 2 * size_of::<Held>();

#[repr(u32)]
pub enum ShortBacklog {
    /// The readings are `all[first..end]`.
    Inline { first: u32, end: u32, all: [Held; INLINE] },
    /// It goes back once it would fill only half of the room.
    Spilled(VecDeque<Held>),
}

impl Default for ShortBacklog {
    fn default() -> Self {
        Self::of([].iter())
    }
}

impl ShortBacklog {
    fn of<'a>(held: impl ExactSizeIterator<Item = &'a Held>) -> Self {
        let (end, mut all) = (held.len() as u32, [Held::default(); INLINE]);
        all.iter_mut().zip(held).for_each(|(place, held)| *place = *held);
        Self::Inline { first: 0, end, all }
    }

    /// Fetches both ends of a long backlog, with `newest` readings at the new one.
    #[inline(always)]
    pub fn prefetch(&self, newest: usize) {
        let Self::Spilled(all) = self else { return };
        prefetch(&all[0]);
        prefetch_bytes(&all[all.len() - 1], size_of::<Held>()..size_of::<Held>() + 1);
        for pair in 0..newest.min(all.len()) / 2 {
            prefetch(&all[all.len() - 1 - 2 * pair]);
        }
    }

    /// Makes room for as many again, more or less. Backlogs fill in step during an outage, and would stall
    /// the shard if all were copied at once.
    #[cold]
    fn grow(&mut self, newest: Held) {
        let scatter = (std::ptr::from_ref(self).addr() as u32).wrapping_mul(0x9E37_79B9) >> 24;
        let room = self.count().max(4 * INLINE);
        let mut all = VecDeque::with_capacity(room + room * (128 + scatter as usize) / 256);
        all.extend((0..self.count()).map(|index| *self.at(index)).chain([newest]));
        *self = Self::Spilled(all);
    }
}

impl Backlog for ShortBacklog {
    #[inline]
    fn count(&self) -> usize {
        match self {
            Self::Inline { first, end, .. } => (end - first) as usize,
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
            Self::Inline { first, all, .. } => &all[*first as usize + index],
            Self::Spilled(all) => &all[index],
        }
    }

    #[inline]
    fn at_mut(&mut self, index: usize) -> &mut Held {
        match self {
            Self::Inline { first, all, .. } => &mut all[*first as usize + index],
            Self::Spilled(all) => &mut all[index],
        }
    }

    #[inline]
    fn push_newest(&mut self, held: Held) {
        match self {
            Self::Inline { first, end, all } if ((*end - *first) as usize) < INLINE => {
                let (from, count) = (*first as usize, (*end - *first) as usize);
                if from > 0 {
                    (0..count).for_each(|index| all[index] = all[from + index]);
                }
                all[count] = held;
                (*first, *end) = (0, count as u32 + 1);
            }
            Self::Spilled(all) if all.len() < all.capacity() => all.push_back(held),
            _ => self.grow(held),
        }
    }

    #[inline]
    fn drop_oldest(&mut self) {
        match self {
            Self::Inline { first, .. } => *first += 1,
            Self::Spilled(all) if all.len() == INLINE / 2 + 1 => *self = Self::of(all.range(1..)),
            Self::Spilled(all) => drop(all.pop_front()),
        }
    }
}
