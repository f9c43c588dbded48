//! Acks that wait for their readings to be on two disks. They are sealed as they leave, since until then the copy may
//! turn out to lack something that they repeat.

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::ops::Range;

use nordlicht_runtime::prefetch_at;
use nordlicht_wire::{Ack, Key, Kind, SeatId, Stretch, Window};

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
    pub draft: [u8; Ack::LEN],
    pub key: Key,
}

/// Acks end to end, so that those for one source are sent with one copy.
#[derive(Default)]
pub struct Acks {
    drafts: Vec<[u8; Ack::LEN]>,
    keys: Vec<Key>,
    /// Consecutive ones for one source.
    runs: Vec<(u32, Range<usize>)>,
}

impl Acks {
    /// The place of a draft is loaded while so many before it are written.
    const AHEAD: usize = 32;

    pub fn reserve(&mut self, count: usize) {
        self.drafts.reserve(count);
        self.keys.reserve(count);
    }

    pub fn push(&mut self, Receipt { source, draft, key }: Receipt) {
        *self.add(source, key) = draft;
    }

    /// Returns the place for its draft.
    #[inline(always)]
    pub fn add(&mut self, source: u32, key: Key) -> &mut [u8; Ack::LEN] {
        let index = self.drafts.len();
        prefetch_at(&self.drafts, index + Self::AHEAD);
        self.keys.push(key);
        match self.runs.last_mut() {
            Some((last, run)) if *last == source => run.end = index + 1,
            _ => self.runs.push((source, index..index + 1)),
        }
        self.drafts.push_mut([0; Ack::LEN])
    }

    pub fn seats(&self) -> impl Iterator<Item = SeatId> {
        self.drafts.iter().map(seat_of)
    }

    /// Empties the `chosen` summaries.
    pub fn withhold(&mut self, chosen: impl Fn(SeatId, Stretch) -> bool) {
        for draft in &mut self.drafts {
            let seat = seat_of(draft);
            Ack::withhold(draft, |stretch| chosen(seat, stretch));
        }
    }
}

fn seat_of(draft: &[u8; Ack::LEN]) -> SeatId {
    Kind::Ack.seat(draft).expect("an ack names its seat").index
}

/// One feeder's acks of one commit.
#[derive(Default)]
pub struct Receipts {
    /// Its number, and that of the one before if that has left acks to it.
    pub commit: u64,
    pub rests_on: Option<u64>,
    pub sources: Vec<SocketAddr>,
    /// They name as saved only readings of those two commits.
    pub acks: Acks,
    /// Those of their summaries.
    pub stretches: BTreeSet<Stretch>,
    /// Those whose summaries have been emptied.
    pub withheld: BTreeSet<Stretch>,
    /// For disputed duplicates, each with the first window and the slots that it names.
    pub repeats: Vec<(Receipt, Window, u32)>,
    /// The commit's new readings.
    pub readings: u64,
    /// The readings that get their first ack. Of acks that are split, the part that leaves last has them.
    pub named: u64,
}

impl Receipts {
    /// The windows of the disputed duplicates.
    pub fn repeated_windows(&self) -> impl Iterator<Item = Window> {
        self.repeats.iter().flat_map(|(_, first, slots)| windows(*first, *slots))
    }

    /// Keeps what is said of earlier commits only where both gateways turned out to hold the same readings.
    pub fn confirm(&mut self, differs: impl Fn(Window) -> bool) {
        self.withhold(|stretch| stretch.each_window().any(&differs));
        let repeats =
            self.repeats.drain(..).filter(|(_, first, slots)| !windows(*first, *slots).any(&differs));
        repeats.for_each(|(receipt, ..)| self.acks.push(receipt));
        if self.are_bundled() {
            // Acks bundle only if each concentrator's are together.
            self.acks.runs.sort_by_key(|(source, _)| *source);
        }
    }

    /// Empties the summaries of the `chosen` stretches.
    pub fn withhold(&mut self, chosen: impl Fn(&Stretch) -> bool) {
        let withheld = BTreeSet::from_iter(self.stretches.extract_if(.., chosen));
        if !withheld.is_empty() {
            self.acks.withhold(|_, stretch| withheld.contains(&stretch));
            self.withheld.extend(withheld);
        }
    }

    /// Takes out the confirmed acks that name readings and begin in these windows, if there are any.
    pub fn split_off(&mut self, windows: Range<Window>) -> Option<Self> {
        let is_taken =
            |draft: &[u8; Ack::LEN]| windows.contains(&Ack::first_of(draft)) && Ack::names_any(draft);
        if !self.acks.drafts.iter().any(is_taken) {
            return None;
        }
        let (Acks { drafts, keys, runs }, mut taken) = (std::mem::take(&mut self.acks), Acks::default());
        for (source, run) in runs {
            for (&draft, &key) in drafts[run.clone()].iter().zip(&keys[run]) {
                let acks = if is_taken(&draft) { &mut taken } else { &mut self.acks };
                acks.push(Receipt { source, draft, key });
            }
        }
        let (sources, named) = (self.sources.clone(), std::mem::take(&mut self.named));
        Some(Self { sources, acks: taken, named, ..Self::default() })
    }

    /// Drops all acks but the repeats, and returns how many.
    pub fn cancel(&mut self) -> usize {
        self.named = 0;
        std::mem::take(&mut self.acks).drafts.len()
    }

    pub fn count(&self) -> usize {
        self.acks.drafts.len() + self.repeats.len()
    }

    fn are_bundled(&self) -> bool {
        self.sources.len() * 4 <= self.acks.drafts.len()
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
    /// The first has been sealed. That is done at once, since the cipher needs several acks, and a run may have only one.
    is_sealed: bool,
    /// Emptied ones, for later commits. The allocator would give such large blocks back to the kernel, which zeroes them.
    spare: Vec<Acks>,
}

impl AckQueue {
    /// Whole datagrams, and as many as one segmented send takes.
    const BUNDLED_BURST: usize = 54 * (nordlicht_wire::MAX_DATAGRAM / Ack::LEN);
    const DIRECT_BURST: usize = 128;

    const MOST_SPARE: usize = 64;
    /// In acks.
    const SPARE_SIZES: Range<usize> = 256..4096;

    pub fn take_spare(&mut self) -> Acks {
        self.spare.pop().unwrap_or_default()
    }

    pub fn push(&mut self, receipts: Receipts) {
        self.queue.extend((receipts.count() > 0).then_some(receipts));
    }

    /// False if there was nothing to send.
    pub fn send_some(&mut self, replies: &mut impl Replies, counters: &mut Counters) -> bool {
        // A burst goes on with the next feeder's acks, since most commits ack only a few seats.
        let (mut left, has_any) = (Self::BUNDLED_BURST, !self.queue.is_empty());
        while let Some(receipts) = self.queue.front_mut().filter(|_| left > 0) {
            let weight = if receipts.are_bundled() { 1 } else { Self::BUNDLED_BURST / Self::DIRECT_BURST };
            let Acks { drafts, keys, runs } = &mut receipts.acks;
            if !std::mem::replace(&mut self.is_sealed, true) {
                nordlicht_cipher::seal_all(drafts, keys);
            }
            while let Some((source, run)) = runs.get_mut(self.sent).filter(|_| left > 0) {
                let count = run.len().min(Self::BUNDLED_BURST / weight);
                replies.acknowledge(receipts.sources[*source as usize], &drafts[run.start..][..count]);
                (run.start, left) = (run.start + count, left.saturating_sub(count * weight));
                self.sent += usize::from(run.start == run.end);
            }
            if self.sent == runs.len() {
                counters.readings_acked += receipts.named;
                if self.spare.len() < Self::MOST_SPARE && Self::SPARE_SIZES.contains(&drafts.capacity()) {
                    drafts.clear();
                    keys.clear();
                    runs.clear();
                    self.spare.push(std::mem::take(&mut receipts.acks));
                }
                self.queue.pop_front();
                (self.sent, self.is_sealed) = (0, false);
            }
        }
        has_any
    }
}

#[cfg(test)]
impl Receipts {
    /// The sealed frames, each with where it goes.
    pub fn sent(self) -> Vec<(SocketAddr, Vec<u8>)> {
        struct Sent(Vec<(SocketAddr, Vec<u8>)>);
        impl Replies for Sent {
            fn reply(&mut self, to: SocketAddr, frame: &[u8]) {
                self.0.push((to, frame.to_vec()));
            }
        }
        let (mut queue, mut sent) = (AckQueue::default(), Sent(Vec::new()));
        queue.push(self);
        while queue.send_some(&mut sent, &mut Counters::default()) {}
        sent.0
    }
}
