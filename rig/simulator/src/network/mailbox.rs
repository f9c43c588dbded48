//! Holds the acks that save readings, from when they get onto a link until its device is next visited.
//!
//! Such an ack only changes what a device holds, which shows no sooner than its next sample. It is given to the
//! device then, with the time of its arrival, and so costs no visit of its own.

use nordlicht_runtime::{advise_huge_pages, prefetch_at};

use super::ACK_BYTES;
use crate::wheel::{ShortTick, Tick};

/// Beyond the homes' own places. Further acks travel on the wheel.
const MAX_LETTERS: usize = 1 << 22;

#[derive(Clone, Copy)]
#[repr(align(64))]
struct Letter {
    ack: [u8; ACK_BYTES],
    arrives: ShortTick,
    /// A mailbox's letters form a ring, so the newest leads to the oldest.
    next: u32,
}

const _: () = assert!(size_of::<Letter>() == 64, "an ack should take one cache line");

/// The place of one device's newest letter, or 0.
#[derive(Default)]
pub struct Mailbox(u32);

impl Mailbox {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0 == 0
    }
}

/// The letters of all of a shard's mailboxes. A home's first has a place of its own, so neighbours' lie side by side.
pub struct Letters {
    /// Nobody's, the homes' own places, and those for further letters.
    all: Vec<Letter>,
    homes: u32,
    spare: Vec<u32>,
}

impl Letters {
    pub fn new(homes: u32) -> Self {
        let count = 1 + homes + homes / 4;
        let mut all = Vec::with_capacity(count as usize);
        advise_huge_pages(all.spare_capacity_mut());
        all.resize(count as usize, Letter { ack: [0; ACK_BYTES], arrives: ShortTick::of(0), next: 0 });
        Self { all, homes, spare: (homes + 1..count).rev().collect() }
    }

    /// Starts to load the place that [`Self::put`] is likely to fill.
    #[inline(always)]
    pub fn prefetch_own(&self, home: u32) {
        prefetch_at(&self.all, home as usize + 1);
    }

    #[inline(always)]
    pub fn prefetch(&self, mailbox: &Mailbox) {
        prefetch_at(&self.all, mailbox.0 as usize);
    }

    /// False if there is no room, or this ack overtakes another.
    #[inline(always)]
    pub fn put(&mut self, home: u32, mailbox: &mut Mailbox, arrives: Tick, ack: &[u8; ACK_BYTES]) -> bool {
        let places =
            if mailbox.is_empty() { Some((home + 1, home + 1)) } else { self.add_behind(mailbox, arrives) };
        let Some((place, next)) = places else { return false };
        self.all[place as usize] = Letter { ack: *ack, arrives: ShortTick::of(arrives), next };
        mailbox.0 = place;
        true
    }

    /// Returns the place of a further letter, and that of the oldest.
    #[cold]
    fn add_behind(&mut self, mailbox: &Mailbox, arrives: Tick) -> Option<(u32, u32)> {
        self.all[mailbox.0 as usize].arrives.passed(arrives)?;
        let place = self.spare.pop().or_else(|| self.grow())?;
        Some((place, std::mem::replace(&mut self.all[mailbox.0 as usize].next, place)))
    }

    #[cold]
    fn grow(&mut self) -> Option<u32> {
        (self.all.len() < self.homes as usize + MAX_LETTERS).then(|| {
            self.all.push(self.all[0]);
            self.all.len() as u32 - 1
        })
    }

    /// The oldest ack and the tick of its arrival, if that has come.
    #[inline(always)]
    pub fn take(&mut self, mailbox: &mut Mailbox, now: Tick) -> Option<(Tick, &[u8; ACK_BYTES])> {
        if mailbox.is_empty() {
            return None;
        }
        let oldest = self.all[mailbox.0 as usize].next as usize;
        let arrived = self.all[oldest].arrives.passed(now)?;
        self.drop_oldest(mailbox);
        Some((arrived, &self.all[oldest].ack))
    }

    pub fn empty(&mut self, mailbox: &mut Mailbox) {
        while !mailbox.is_empty() {
            self.drop_oldest(mailbox);
        }
    }

    #[inline(always)]
    fn drop_oldest(&mut self, mailbox: &mut Mailbox) {
        let oldest = self.all[mailbox.0 as usize].next;
        if oldest == mailbox.0 {
            mailbox.0 = 0;
        } else {
            self.all[mailbox.0 as usize].next = self.all[oldest as usize].next;
        }
        if oldest > self.homes {
            std::hint::cold_path();
            self.spare.push(oldest);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn acks_come_out_once_and_in_order_with_the_times_of_their_arrival() {
        let (mut letters, arrives) = (Letters::new(2), (1 << 32) - 1);
        let (mut own, mut other) = (Mailbox::default(), Mailbox::default());
        assert_eq!(letters.take(&mut own, 9), None);
        assert!(letters.put(0, &mut own, arrives, &[1; ACK_BYTES]));
        assert!(letters.put(1, &mut other, arrives, &[7; ACK_BYTES]));
        assert!([2, 3].iter().all(|&ack| letters.put(0, &mut own, arrives + 9, &[ack; ACK_BYTES])));
        assert!(!letters.put(0, &mut own, arrives + 8, &[4; ACK_BYTES]));
        assert_eq!(letters.take(&mut own, arrives - 1), None);
        assert_eq!(letters.take(&mut own, arrives + 8), Some((arrives, &[1; ACK_BYTES])));
        assert_eq!(letters.take(&mut own, arrives + 8), None);
        for ack in [2, 3] {
            assert_eq!(letters.take(&mut own, arrives + 400), Some((arrives + 9, &[ack; ACK_BYTES])));
        }
        assert_eq!(letters.take(&mut own, arrives + 400), None);
        letters.empty(&mut other);
        assert_eq!((letters.spare.len(), letters.take(&mut other, arrives)), (2, None));
    }
}
