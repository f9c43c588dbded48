//! A backlog that lies beside its device while it is short, so that one prefetch covers both.

use std::collections::VecDeque;

use nordlicht_device::{Backlog, Held};
use nordlicht_runtime::{prefetch, prefetch_at};

/// Enough for what a device holds between two acks, at the usual interval.
const INLINE: usize = 8;
const PER_LINE: usize = 64 / size_of::<Held>();
/// A spilled backlog goes back once so many readings in a row would have fitted. A fast device's only dips below that.
const SHORT_RUN: u8 = 2 * INLINE as u8;

#[repr(u8)]
pub enum ShortBacklog {
    /// A ring.
    Inline { first: u8, count: u8, all: [Held; INLINE] },
    /// `short` counts the last readings that would have fitted inside.
    Spilled { short: u8, all: VecDeque<Held> },
}

#[inline]
fn in_ring(first: u8, index: usize) -> usize {
    (usize::from(first) + index) % INLINE
}

impl Default for ShortBacklog {
    fn default() -> Self {
        Self::Inline { first: 0, count: 0, all: Default::default() }
    }
}

impl ShortBacklog {
    #[cold]
    fn move_inside(&mut self) {
        let mut inside = Self::default();
        (0..self.count()).for_each(|index| inside.push_newest(*self.at(index)));
        *self = inside;
    }

    /// Fetches both ends of a long backlog, with `newest` readings at the new one.
    #[inline(always)]
    pub fn prefetch(&self, newest: impl FnOnce() -> usize) {
        let Self::Spilled { all, .. } = self else { return };
        let (Some(oldest), Some(last)) = (all.front(), all.back()) else { return };
        prefetch(oldest);
        prefetch(last);
        prefetch_at(std::slice::from_ref(last), 1);
        for line in 1..=newest().min(all.len() - 1) / PER_LINE {
            prefetch(&all[all.len() - 1 - line * PER_LINE]);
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
        *self = Self::Spilled { short: 0, all };
    }
}

impl Backlog for ShortBacklog {
    #[inline(always)]
    fn count(&self) -> usize {
        match self {
            Self::Inline { count, .. } => usize::from(*count),
            Self::Spilled { all, .. } => all.len(),
        }
    }

    /// The device itself forgets what is beyond the horizon.
    #[inline]
    fn is_full(&self) -> bool {
        false
    }

    #[inline(always)]
    fn at(&self, index: usize) -> &Held {
        match self {
            Self::Inline { first, all, .. } => &all[in_ring(*first, index)],
            Self::Spilled { all, .. } => &all[index],
        }
    }

    #[inline(always)]
    fn at_mut(&mut self, index: usize) -> &mut Held {
        match self {
            Self::Inline { first, all, .. } => &mut all[in_ring(*first, index)],
            Self::Spilled { all, .. } => &mut all[index],
        }
    }

    #[inline(always)]
    fn push_newest(&mut self, held: Held) {
        match self {
            Self::Inline { first, count, all } if usize::from(*count) < INLINE => {
                all[in_ring(*first, usize::from(*count))] = held;
                *count += 1;
            }
            Self::Spilled { short, all } if all.len() < all.capacity() => {
                all.push_back(held);
                *short = if all.len() <= INLINE { *short + 1 } else { 0 };
                if *short == SHORT_RUN {
                    self.move_inside();
                }
            }
            _ => self.grow(held),
        }
    }

    #[inline(always)]
    fn drop_oldest(&mut self) {
        match self {
            Self::Inline { first, count, .. } => (*first, *count) = (in_ring(*first, 1) as u8, *count - 1),
            Self::Spilled { all, .. } => drop(all.pop_front()),
        }
    }
}
