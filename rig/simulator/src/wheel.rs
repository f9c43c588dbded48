//! A timing wheel: what is due in each tick.

use std::collections::VecDeque;

use nordlicht_runtime::prefetch_bytes;

/// Microseconds of true time, divided by [`TICK_US`].
pub type Tick = u64;
pub const TICK_US: u64 = 500;
/// A wheel refuses entries beyond this many bytes of them.
const MAX_BYTES: usize = 256 << 20;
const CHUNK: u32 = 64;

/// The first tick that is not before `us`, so that nothing happens early.
#[inline(always)]
#[expect(clippy::manual_div_ceil, reason = "that takes twice the instructions")]
pub const fn tick_after(us: u64) -> Tick {
    (us + (TICK_US - 1)) / TICK_US
}

/// The low bits of a tick that is less than 16 s away.
#[derive(Clone, Copy, Default)]
pub struct ShortTick(u16);

impl ShortTick {
    #[inline(always)]
    pub const fn of(tick: Tick) -> Self {
        Self(tick as u16)
    }

    #[inline(always)]
    pub fn near(self, now: Tick) -> Tick {
        now.wrapping_add_signed(self.0.wrapping_sub(now as u16).cast_signed().into())
    }

    /// The whole tick, if it is not after `now`.
    #[inline(always)]
    pub fn passed(self, now: Tick) -> Option<Tick> {
        Some(self.near(now)).filter(|&tick| tick <= now)
    }
}

/// A tick's entries, as places in the wheel's store. It is empty if `end` is 0.
#[derive(Clone, Copy, Default)]
struct Slot {
    start: u32,
    end: u32,
}

/// All ticks share one store, in chunks. A burst then needs no more memory than its entries fill, however they
/// are spread, and that can be touched beforehand: a page's first touch can take a virtual machine milliseconds.
pub struct Wheel<T> {
    /// The tick of `slots[0]`.
    first: Tick,
    slots: VecDeque<Slot>,
    /// What is left of the tick before `first`.
    current: Slot,
    store: Vec<T>,
    /// By chunk: the start of the next one in its slot.
    next: Vec<u32>,
    /// The starts of the free chunks. The last one is reused first, while it is still in the cache.
    spare: Vec<u32>,
    taken: Vec<T>,
    /// Entries refused because the wheel was full.
    pub overflows: u64,
}

impl<T: Copy> Wheel<T> {
    pub fn new(now_us: u64) -> Self {
        let (slots, current, store, next, spare, taken) = Default::default();
        Self { first: now_us / TICK_US, slots, current, store, next, spare, taken, overflows: 0 }
    }

    /// Touches the memory for about so many entries. `filler` never comes out.
    pub fn with_room(mut self, entries: usize, filler: T) -> Self {
        self.grow(entries.div_ceil(CHUNK as usize), filler);
        self
    }

    /// An entry for a tick that is over comes out with the next one.
    #[inline(always)]
    pub fn push(&mut self, tick: Tick, entry: T) {
        let index = tick.saturating_sub(self.first) as usize;
        match self.slots.get_mut(index) {
            Some(slot) if !slot.end.is_multiple_of(CHUNK) => {
                let place = &mut self.store[slot.end as usize];
                (*place, slot.end) = (entry, slot.end + 1);
                // Slots fill slowly and side by side, which the processor's own prefetcher doesn't follow.
                prefetch_bytes(place, 64..65);
            }
            _ => self.push_in_new_chunk(index, entry),
        }
    }

    #[inline(never)]
    fn push_in_new_chunk(&mut self, index: usize, entry: T) {
        if self.spare.is_empty() {
            self.grow(1, entry);
        }
        let Some(start) = self.spare.pop() else { return self.overflows += 1 };
        if index >= self.slots.len() {
            self.slots.resize(index + 1, Slot::default());
        }
        let slot = &mut self.slots[index];
        if slot.end == 0 {
            slot.start = start;
        } else {
            self.next[(slot.end / CHUNK - 1) as usize] = start;
        }
        (self.store[start as usize], slot.end) = (entry, start + 1);
    }

    fn grow(&mut self, chunks: usize, filler: T) {
        let before = self.next.len();
        let after = (before + chunks).min(MAX_BYTES / size_of::<T>() / CHUNK as usize);
        self.store.resize(after * CHUNK as usize, filler);
        self.next.resize(after, 0);
        self.spare.extend((before as u32..after as u32).rev().map(|chunk| chunk * CHUNK));
    }

    /// The last tick that is due and has nothing left, in it or before it.
    pub fn done_through(&mut self, now_us: u64) -> Tick {
        while self.current.end == 0 && self.first <= now_us / TICK_US {
            match self.slots.pop_front() {
                Some(slot) => (self.first, self.current) = (self.first + 1, slot),
                None => self.first = now_us / TICK_US + 1,
            }
        }
        self.first.saturating_sub(1 + Tick::from(self.current.end != 0))
    }

    /// Up to `most` entries of the earliest tick that is due, in the order of their pushes, and how late
    /// they are in microseconds.
    pub fn take(&mut self, now_us: u64, most: usize) -> Option<(u64, &[T])> {
        self.done_through(now_us);
        if self.current.end == 0 {
            return None;
        }
        self.taken.clear();
        while self.taken.len() < most && self.current.end != 0 {
            let Slot { start, end } = self.current;
            let chunk = start / CHUNK;
            let is_last = chunk == (end - 1) / CHUNK;
            let filled = if is_last { end } else { (chunk + 1) * CHUNK };
            let part = &self.store[start as usize..filled as usize];
            let part = &part[..part.len().min(most - self.taken.len())];
            self.taken.extend_from_slice(part);
            self.current.start += part.len() as u32;
            if self.current.start == filled {
                self.spare.push(chunk * CHUNK);
                self.current =
                    if is_last { Slot::default() } else { Slot { start: self.next[chunk as usize], end } };
            }
        }
        Some((now_us.saturating_sub((self.first - 1) * TICK_US), &self.taken))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_come_out_in_order_and_never_early() {
        let mut wheel = Wheel::new(100 * TICK_US);
        for (tick, name) in [(5000, 'e'), (102, 'b'), (102, 'c'), (102, 'd'), (7, 'a')] {
            wheel.push(tick, name);
        }
        assert_eq!(wheel.take(101 * TICK_US, 2), Some((TICK_US, &['a'][..])));
        assert_eq!(wheel.take(102 * TICK_US - 1, 2), None);
        assert_eq!(wheel.take(102 * TICK_US, 2), Some((0, &['b', 'c'][..])));
        assert_eq!(wheel.done_through(103 * TICK_US), 101);
        assert_eq!(wheel.take(102 * TICK_US + 9, 2), Some((9, &['d'][..])));
        assert_eq!(wheel.done_through(103 * TICK_US), 103);
        assert_eq!(wheel.take(4999 * TICK_US, 2), None);
        assert_eq!(wheel.take(5000 * TICK_US, 2), Some((0, &['e'][..])));
        assert_eq!(wheel.take(9000 * TICK_US, 2), None);
        wheel.push(9002, 'f');
        assert_eq!(wheel.take(9001 * TICK_US, 2), None);
        assert_eq!(wheel.take(9002 * TICK_US, 2), Some((0, &['f'][..])));
    }

    #[test]
    fn it_agrees_with_a_sorted_list_as_chunks_are_reused() {
        let (mut wheel, mut rng) = (Wheel::new(0).with_room(300, u32::MAX), fastrand::Rng::with_seed(1));
        let (mut expected, mut serial) = (std::collections::BTreeSet::new(), 0);
        for now in 0..2000 {
            for _ in 0..rng.u32(..400) {
                let tick = now + 1 + rng.u64(..4);
                wheel.push(tick, serial);
                expected.insert((tick, serial));
                serial += 1;
            }
            while let Some((late_us, due)) = wheel.take(now * TICK_US, rng.usize(1..200)) {
                for &entry in due {
                    assert_eq!(expected.pop_first(), Some((now - late_us / TICK_US, entry)));
                }
            }
            assert!(expected.first().is_none_or(|&(tick, _)| tick > now));
        }
        assert!(wheel.store.len() < 2000, "{} places for {serial} entries", wheel.store.len());
    }
}
