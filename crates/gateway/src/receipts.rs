//! Acks that are sealed and wait for their readings to be on two disks.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::ops::Range;

use nordlicht_wire::{Ack, Window};

/// Where a gateway's frames to devices go. Consecutive frames to one address may share a datagram.
pub trait Replies {
    fn reply(&mut self, to: SocketAddr, frame: &[u8]);

    fn acknowledge(&mut self, to: SocketAddr, acks: &[[u8; Ack::LEN]]) {
        acks.iter().for_each(|ack| self.reply(to, ack));
    }
}

#[derive(Clone, Copy)]
pub struct Receipt {
    /// An index into [`Receipts::sources`].
    pub source: u32,
    pub frame: [u8; Ack::LEN],
}

/// Acks end to end, so that those for one source are sent with one copy.
#[derive(Default)]
pub struct Acks {
    pub frames: Vec<[u8; Ack::LEN]>,
    /// Consecutive frames for one source.
    runs: Vec<(u32, Range<usize>)>,
}

impl Acks {
    #[inline(always)]
    pub fn push(&mut self, Receipt { source, frame }: Receipt) {
        let index = self.frames.len();
        self.frames.push(frame);
        match self.runs.last_mut() {
            Some((last, run)) if *last == source => run.end = index + 1,
            _ => self.runs.push((source, index..index + 1)),
        }
    }
}

/// One feeder's acks of one commit.
#[derive(Default)]
pub struct Receipts {
    pub sources: Vec<SocketAddr>,
    /// For readings in this commit.
    pub fresh: Acks,
    /// For duplicates, each with the first window and the slots that it covers.
    pub repeats: Vec<(Receipt, Window, u32)>,
    pub readings: u64,
}

impl Receipts {
    /// The windows of the duplicates.
    pub fn repeated_windows(&self) -> impl Iterator<Item = Window> {
        self.repeats.iter().flat_map(|(_, first, slots)| windows(*first, *slots))
    }

    /// Keeps the acks of duplicates only where both gateways turned out to hold the same readings.
    pub fn confirm(&mut self, differs: impl Fn(Window) -> bool) {
        let repeats =
            self.repeats.drain(..).filter(|(_, first, slots)| !windows(*first, *slots).any(&differs));
        repeats.for_each(|(receipt, ..)| self.fresh.push(receipt));
        if self.are_bundled() {
            // Acks bundle only if each concentrator's are together.
            self.fresh.runs.sort_by_key(|(source, _)| *source);
        }
    }

    pub fn count(&self) -> usize {
        self.fresh.frames.len() + self.repeats.len()
    }

    fn are_bundled(&self) -> bool {
        self.sources.len() * 4 <= self.fresh.frames.len()
    }
}

fn windows(first: Window, slots: u32) -> impl Iterator<Item = Window> {
    (0..Ack::WINDOWS).filter(move |step| (slots >> (8 * step)) as u8 != 0).map(move |step| first.plus(step))
}

/// Confirmed acks, sent a few at a time so that readings are not kept waiting.
#[derive(Default)]
pub struct Postbox {
    queue: VecDeque<Receipts>,
    /// How many runs of the first have been sent.
    sent: usize,
    waiting: usize,
}

impl Postbox {
    /// Beyond this the oldest acks are dropped, and their devices send again.
    const MOST_WAITING: usize = 4_000_000;
    /// Whole datagrams, and as many as one segmented send takes.
    const BUNDLED_TURN: usize = 54 * (nordlicht_wire::MAX_DATAGRAM / Ack::LEN);
    const DIRECT_TURN: usize = 128;

    pub fn push(&mut self, receipts: Receipts) {
        self.waiting += receipts.count();
        self.queue.push_back(receipts);
        while self.waiting > Self::MOST_WAITING && self.queue.len() > 1 {
            self.pop();
        }
    }

    /// False if there was nothing to send.
    pub fn send_some(&mut self, replies: &mut impl Replies) -> bool {
        let Some(receipts) = self.queue.front_mut() else { return false };
        let mut left = if receipts.are_bundled() { Self::BUNDLED_TURN } else { Self::DIRECT_TURN };
        let Acks { frames, runs } = &mut receipts.fresh;
        while let Some((source, run)) = runs.get_mut(self.sent).filter(|_| left > 0) {
            let count = run.len().min(left);
            replies.acknowledge(receipts.sources[*source as usize], &frames[run.start..][..count]);
            (run.start, left) = (run.start + count, left - count);
            self.sent += usize::from(run.start == run.end);
        }
        if self.sent == runs.len() {
            self.pop();
        }
        true
    }

    fn pop(&mut self) {
        self.waiting -= self.queue.pop_front().map_or(0, |receipts| receipts.count());
        self.sent = 0;
    }
}
