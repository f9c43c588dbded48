//! A backlog whose newest readings lie beside its device, so that a sample touches nothing else.

use nordlicht_device::{Backlog, Held};
use nordlicht_runtime::prefetch_all;

/// Enough for what a device holds between two acks, at the usual interval.
const INSIDE: usize = 6;
/// The least room outside. It is enough for the same at 50 ms.
const LEAST_OUTSIDE: usize = 32;
/// More than the horizon holds at the shortest interval, and less than half of what a `u16` counts.
const MOST: u16 = 30_000;

/// The older readings are `outside[start..end]`, which has no memory while there are none. They move there a few at a time.
#[derive(Default)]
#[repr(C)]
pub struct SplitBacklog {
    count: u16,
    inside_count: u16,
    start: u16,
    end: u16,
    outside: Box<[Held]>,
    inside: [Held; INSIDE],
}

impl SplitBacklog {
    #[inline(always)]
    fn older(&self) -> &[Held] {
        &self.outside[self.start.into()..self.end.into()]
    }

    /// Starts to load what an ack is likely to be about.
    #[inline(always)]
    pub fn prefetch(&self) {
        if self.end > 0 {
            let older = self.older();
            prefetch_all(&older[..1]);
            prefetch_all(&older[older.len().saturating_sub(LEAST_OUTSIDE)..]);
        }
    }

    #[cold]
    #[inline(never)]
    fn move_outside(&mut self) {
        if usize::from(self.end) + INSIDE > self.outside.len() {
            self.make_room();
        }
        self.outside[self.end.into()..][..INSIDE].copy_from_slice(&self.inside);
        (self.end, self.inside_count) = (self.end + INSIDE as u16, 0);
    }

    /// For as many again, more or less. Backlogs fill in step during an outage, and would stall the shard if all were copied at once.
    fn make_room(&mut self) {
        let (older, scatter) =
            (self.older().len(), (std::ptr::from_ref(self).addr() as u32).wrapping_mul(0x9E37_79B9) >> 24);
        if older < self.outside.len() / 2 {
            self.outside.copy_within(usize::from(self.start)..self.end.into(), 0);
        } else {
            let room = (older + older * (128 + scatter as usize) / 256).clamp(LEAST_OUTSIDE, u16::MAX.into());
            let mut larger = vec![Held::default(); room];
            larger[..older].copy_from_slice(self.older());
            self.outside = larger.into();
        }
        (self.start, self.end) = (0, older as u16);
    }

    /// Returns how many of `count` are left to drop.
    #[inline(never)]
    fn drop_outside(&mut self, count: u16) -> u16 {
        let dropped = count.min(self.end - self.start);
        self.start += dropped;
        if self.start == self.end {
            (self.start, self.end, self.outside) = Default::default();
        }
        count - dropped
    }
}

impl Backlog for SplitBacklog {
    #[inline(always)]
    fn count(&self) -> usize {
        self.count.into()
    }

    #[inline(always)]
    fn is_full(&self) -> bool {
        self.count >= MOST
    }

    #[inline(always)]
    fn at(&self, index: usize) -> &Held {
        match index.checked_sub((self.end - self.start).into()) {
            Some(place) => &self.inside[place],
            None => &self.outside[usize::from(self.start) + index],
        }
    }

    #[inline(always)]
    fn at_mut(&mut self, index: usize) -> &mut Held {
        match index.checked_sub((self.end - self.start).into()) {
            Some(place) => &mut self.inside[place],
            None => &mut self.outside[usize::from(self.start) + index],
        }
    }

    #[inline(always)]
    fn run_from(&self, index: usize) -> &[Held] {
        match index.checked_sub((self.end - self.start).into()) {
            Some(place) => &self.inside[place..self.inside_count.into()],
            None => &self.older()[index..],
        }
    }

    #[inline(always)]
    fn push_newest(&mut self, held: Held) {
        if let Some(free) = self.inside.get_mut(usize::from(self.inside_count)) {
            *free = held;
        } else {
            self.move_outside();
            self.inside[0] = held;
        }
        (self.count, self.inside_count) = (self.count + 1, self.inside_count + 1);
    }

    #[inline(always)]
    fn drop_oldest(&mut self) {
        self.drop_several(1);
    }

    #[inline(always)]
    fn drop_several(&mut self, count: usize) {
        self.count -= count as u16;
        let count = if self.end == 0 { count as u16 } else { self.drop_outside(count as u16) };
        self.inside_count -= count;
        // Most acks leave one at most, and `copy_within` is a call.
        match self.inside_count {
            ..=1 => self.inside[0] = self.inside[usize::from(count).min(INSIDE - 1)],
            _ => self.inside.copy_within(usize::from(count).., 0),
        }
    }
}
