//! Acks that are sealed and wait for their readings to be on two disks.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::ops::Range;

use nordlicht_wire::{Ack, Kind, Window};

use crate::counters::Counters;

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
    /// The new readings. Of acks that are split, the part that leaves last has them.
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
        } else {
            self.gather_backlogs();
        }
    }

    /// While direct devices replay a backlog, each one's acks share a datagram. A few retries are left apart,
    /// since their acks are sent twice so that one loss doesn't take both.
    fn gather_backlogs(&mut self) {
        let seat = |frame: &[u8; Ack::LEN]| Kind::Ack.seat(frame).map(|seat| seat.index);
        let Acks { frames, runs } = &self.fresh;
        let live = frames.chunk_by(|a, b| seat(a) < seat(b)).next().map_or(0, <[_]>::len);
        if frames.len() - live <= 32 + live / 2 {
            return;
        }
        let receipts = runs.iter().flat_map(|(source, run)| {
            frames[run.clone()].iter().map(|&frame| Receipt { source: *source, frame })
        });
        let mut receipts: Vec<Receipt> = receipts.collect();
        receipts.sort_by_key(|receipt| seat(&receipt.frame));
        self.fresh = Acks::default();
        let address = |receipt: &Receipt| self.sources[receipt.source as usize];
        for alike in receipts.chunk_by(|a, b| address(a) == address(b)) {
            alike.iter().for_each(|receipt| self.fresh.push(Receipt { source: alike[0].source, ..*receipt }));
        }
    }

    /// Takes out the confirmed acks that begin in these windows, if there are any.
    pub fn split_off(&mut self, windows: Range<Window>) -> Option<Self> {
        let is_taken = |frame: &[u8; Ack::LEN]| windows.contains(&Ack::first_of(frame));
        if !self.fresh.frames.iter().any(is_taken) {
            return None;
        }
        let (Acks { frames, runs }, mut taken) = (std::mem::take(&mut self.fresh), Acks::default());
        for (source, run) in runs {
            for &frame in &frames[run] {
                let acks = if is_taken(&frame) { &mut taken } else { &mut self.fresh };
                acks.push(Receipt { source, frame });
            }
        }
        Some(Self {
            sources: self.sources.clone(),
            fresh: taken,
            readings: std::mem::take(&mut self.readings),
            repeats: Vec::new(),
        })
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
///
/// It drops none. No commit begins while it has any, so it is bounded by the commits that were in flight.
#[derive(Default)]
pub struct AckQueue {
    queue: VecDeque<Receipts>,
    /// How many runs of the first have been sent.
    sent: usize,
}

impl AckQueue {
    /// Whole datagrams, and as many as one segmented send takes.
    const BUNDLED_BURST: usize = 54 * (nordlicht_wire::MAX_DATAGRAM / Ack::LEN);
    const DIRECT_BURST: usize = 128;

    pub fn push(&mut self, receipts: Receipts) {
        self.queue.extend((receipts.count() > 0).then_some(receipts));
    }

    /// False if there was nothing to send.
    pub fn send_some(&mut self, replies: &mut impl Replies, counters: &mut Counters) -> bool {
        let Some(receipts) = self.queue.front_mut() else { return false };
        let mut left = if receipts.are_bundled() { Self::BUNDLED_BURST } else { Self::DIRECT_BURST };
        let Acks { frames, runs } = &mut receipts.fresh;
        while let Some((source, run)) = runs.get_mut(self.sent).filter(|_| left > 0) {
            let count = run.len().min(left);
            replies.acknowledge(receipts.sources[*source as usize], &frames[run.start..][..count]);
            (run.start, left) = (run.start + count, left - count);
            self.sent += usize::from(run.start == run.end);
        }
        if self.sent == runs.len() {
            counters.readings_acked += receipts.readings;
            self.queue.pop_front();
            self.sent = 0;
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_wire::{Seat, Verdict};

    use super::*;

    /// How many acks each datagram has, if they were for these direct devices.
    fn datagrams(seats: impl Iterator<Item = u32>) -> Vec<usize> {
        let mut receipts = Receipts::default();
        for (source, index) in (0..).zip(seats) {
            let seat = Seat { feeder: 0, index };
            let ack = Ack {
                seat,
                verdict: Verdict::Saved,
                first: Window(0),
                slots: 1,
                dense: false,
                fingerprint: 0,
                credit: nordlicht_wire::Credit::whole(1),
            };
            receipts.sources.push(([127, 0, 0, 1], index as u16).into());
            receipts.fresh.push(Receipt { source, frame: ack.draft(0) });
        }
        receipts.confirm(|_| false);
        receipts.fresh.runs.iter().map(|(_, run)| run.len()).collect()
    }

    #[test]
    fn direct_devices_get_a_backlogs_acks_together_and_a_lone_retrys_apart() {
        assert_eq!(datagrams((0..40).cycle().take(120)), [3; 40]);
        assert_eq!(datagrams((0..40).chain([3, 7, 3, 7])), [1; 44]);
    }
}
