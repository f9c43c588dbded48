//! Holds the acks that save readings, from when they get onto a link until its device is next visited.
//!
//! Such an ack only changes what a device holds, which shows no sooner than its next sample. It is given to the
//! device then, with the time of its arrival, and so costs no visit of its own.

use nordlicht_runtime::{advise_huge_pages, prefetch_at};

use super::ACK_BYTES;
use crate::wheel::{ShortTick, Tick};

/// Further acks travel on the wheel.
const MAX_LETTERS: usize = 1 << 22;
/// How many acks ahead a free letter is fetched.
const AHEAD: usize = 16;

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

/// The letters of all of a shard's mailboxes. Two in three are empty at any time.
pub struct Letters {
    all: Vec<Letter>,
    spare: Vec<u32>,
}

impl Letters {
    pub fn with_room(count: u32) -> Self {
        let mut all = Vec::with_capacity(count as usize + 1);
        advise_huge_pages(all.spare_capacity_mut());
        all.resize(count as usize + 1, Letter { ack: [0; ACK_BYTES], arrives: ShortTick::of(0), next: 0 });
        Self { all, spare: (1..=count).rev().collect() }
    }

    #[inline(always)]
    pub fn prefetch(&self, mailbox: &Mailbox) {
        prefetch_at(&self.all, mailbox.0 as usize);
    }

    /// False if there is no room, or this ack overtakes another.
    #[inline(always)]
    pub fn put(&mut self, mailbox: &mut Mailbox, arrives: Tick, ack: &[u8; ACK_BYTES]) -> bool {
        let newest = mailbox.0 as usize;
        if newest != 0 && self.all[newest].arrives.passed(arrives).is_none() {
            return false;
        }
        let Some(place) = self.spare.pop().or_else(|| self.grow()) else { return false };
        if let Some(&later) = self.spare.get(self.spare.len().wrapping_sub(AHEAD)) {
            prefetch_at(&self.all, later as usize);
        }
        let next = if newest == 0 { place } else { std::mem::replace(&mut self.all[newest].next, place) };
        self.all[place as usize] = Letter { ack: *ack, arrives: ShortTick::of(arrives), next };
        mailbox.0 = place;
        true
    }

    #[cold]
    fn grow(&mut self) -> Option<u32> {
        (self.all.len() < MAX_LETTERS).then(|| {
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
        self.spare.push(oldest);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn acks_come_out_once_and_in_order_with_the_times_of_their_arrival() {
        let (mut letters, arrives) = (Letters::with_room(1), (1 << 32) - 1);
        let (mut own, mut other) = (Mailbox::default(), Mailbox::default());
        assert_eq!(letters.take(&mut own, 9), None);
        assert!(letters.put(&mut own, arrives, &[1; ACK_BYTES]));
        assert!(letters.put(&mut other, arrives, &[7; ACK_BYTES]));
        assert!([2, 3].iter().all(|&ack| letters.put(&mut own, arrives + 9, &[ack; ACK_BYTES])));
        assert!(!letters.put(&mut own, arrives + 8, &[4; ACK_BYTES]));
        assert_eq!(letters.take(&mut own, arrives - 1), None);
        assert_eq!(letters.take(&mut own, arrives + 8), Some((arrives, &[1; ACK_BYTES])));
        assert_eq!(letters.take(&mut own, arrives + 8), None);
        for ack in [2, 3] {
            assert_eq!(letters.take(&mut own, arrives + 400), Some((arrives + 9, &[ack; ACK_BYTES])));
        }
        assert_eq!(letters.take(&mut own, arrives + 400), None);
        letters.empty(&mut other);
        assert_eq!((letters.spare.len(), letters.take(&mut other, arrives)), (4, None));
    }
}
