//! Holds the acks that save readings, from when they get onto a link until its device is next visited.
//!
//! Such an ack only changes what a device holds, which shows no sooner than its next sample. It is given to the
//! device then, with the time of its arrival, and so costs no visit of its own.

use std::collections::VecDeque;

use super::ACK_BYTES;
use crate::wheel::{TICK_US, Tick};

const MAX_LATER: usize = 255;

#[derive(Clone, Copy)]
struct Letter {
    ack: [u8; ACK_BYTES],
    /// The low bits of the tick at which it has crossed the link.
    arrives: u32,
}

impl Default for Letter {
    fn default() -> Self {
        Self { ack: [0; ACK_BYTES], arrives: 0 }
    }
}

/// It is packed, so that a line stays small.
#[derive(Default)]
#[repr(Rust, packed(4))]
pub struct Mailbox {
    /// Its first byte is 0 if there is none.
    first: Letter,
    #[expect(clippy::box_collection, reason = "it is seldom there, and must be small")]
    later: Option<Box<VecDeque<Letter>>>,
}

impl Mailbox {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.first.ack[0] == 0
    }

    /// False if it is full, or this ack overtakes another.
    #[inline]
    pub fn put(&mut self, arrives: Tick, ack: &[u8; ACK_BYTES]) -> bool {
        let letter = Letter { ack: *ack, arrives: arrives as u32 };
        if self.is_empty() {
            self.first = letter;
            return true;
        }
        self.put_later(letter)
    }

    #[inline(never)]
    fn put_later(&mut self, letter: Letter) -> bool {
        let Self { first, later } = std::mem::take(self);
        let mut later = later.unwrap_or_default();
        let in_order = letter.arrives.wrapping_sub(later.back().unwrap_or(&first).arrives).cast_signed() >= 0;
        let fits = in_order && later.len() < MAX_LATER;
        later.extend(fits.then_some(letter));
        *self = Self { first, later: Some(later) };
        fits
    }

    /// The oldest ack and the time of its arrival, if that has come.
    #[inline]
    pub fn take(&mut self, now_us: u64) -> Option<(u64, [u8; ACK_BYTES])> {
        let (now, Letter { ack, arrives }) = (now_us / TICK_US, self.first);
        let ago = u32::try_from((now as u32).wrapping_sub(arrives).cast_signed())
            .ok()
            .filter(|_| !self.is_empty())?;
        if let Some(mut later) = std::mem::take(self).later
            && let Some(first) = later.pop_front()
        {
            *self = Self { first, later: Some(later) };
        }
        Some(((now - Tick::from(ago)) * TICK_US, ack))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn acks_come_out_once_and_in_order_with_the_times_of_their_arrival() {
        let (mut mailbox, arrives) = (Mailbox::default(), (1 << 32) - 1);
        assert_eq!(mailbox.take(9 * TICK_US), None);
        assert!(mailbox.put(arrives, &[0x20; ACK_BYTES]) && mailbox.put(arrives + 9, &[0x21; ACK_BYTES]));
        assert!(!mailbox.put(arrives + 8, &[0x22; ACK_BYTES]));
        assert_eq!(mailbox.take(arrives * TICK_US - 1), None);
        assert_eq!(mailbox.take((arrives + 8) * TICK_US), Some((arrives * TICK_US, [0x20; ACK_BYTES])));
        assert_eq!(mailbox.take((arrives + 8) * TICK_US), None);
        let later_us = (arrives + 400) * TICK_US;
        assert_eq!(mailbox.take(later_us), Some(((arrives + 9) * TICK_US, [0x21; ACK_BYTES])));
        assert_eq!(mailbox.take(later_us), None);
        assert_eq!((0..1000).filter(|_| mailbox.put(arrives, &[0x20; ACK_BYTES])).count(), 1 + MAX_LATER);
    }
}
