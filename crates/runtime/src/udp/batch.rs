//! Reusable buffers for many datagrams.

use std::net::{Ipv4Addr, SocketAddr};
use std::ops::{AddAssign, Range};
use std::os::fd::BorrowedFd;
use std::time::Duration;

use nordlicht_wire::MAX_DATAGRAM;

use super::sys::{self, Arrival, Run};

/// Room for the largest datagram, or the largest run that the kernel coalesces. The extra keeps the slots
/// from starting in the same cache sets.
const SLOT: usize = (1 << 16) + 1216;
/// Room for any datagram of the protocol, also in an envelope.
const SMALL_SLOT: usize = MAX_DATAGRAM + 64;
/// The most segments in one send that every kernel with UDP segmentation takes.
const MAX_SEGMENTS: usize = 64;
/// Roughly what the kernel counts for an arrival beside its bytes.
const KERNEL_OVERHEAD: usize = 1024;
const MAX_RUN_BYTES: usize = 65_000;

/// A source, a local address, a place in a batch's bytes, and [`Arrival::stamp_us`].
type Datagram = (SocketAddr, Ipv4Addr, Range<usize>, u32);

/// What has been read from one socket.
#[derive(Clone, Copy, Default)]
pub struct Taken {
    /// Datagrams that arrived coalesced count as one.
    pub arrivals: usize,
    /// About how much of the socket's buffer they took up.
    pub bytes: usize,
}

impl AddAssign for Taken {
    fn add_assign(&mut self, other: Self) {
        *self = Self { arrivals: self.arrivals + other.arrivals, bytes: self.bytes + other.bytes };
    }
}

pub struct RecvBatch {
    /// The kernel backs only the pages that datagrams have touched.
    bytes: Vec<u8>,
    slot: usize,
    datagrams: Vec<Datagram>,
    full: bool,
    /// What an arrival has lately taken up, as in [`Taken::bytes`].
    arrival_bytes: usize,
}

impl RecvBatch {
    /// A slot takes one datagram, or up to 64 that a sender's single call made.
    pub fn new(slots: usize) -> Self {
        Self::with_slots_of(SLOT, slots)
    }

    /// For a [sorted](super::DeviceSocket::sorted) socket, which joins no datagrams. A batch then touches far fewer pages.
    pub fn of_single_datagrams(slots: usize) -> Self {
        Self::with_slots_of(SMALL_SLOT, slots)
    }

    fn with_slots_of(slot: usize, slots: usize) -> Self {
        Self {
            bytes: vec![0; slots.max(1) * slot],
            slot,
            datagrams: Vec::new(),
            full: false,
            arrival_bytes: slot,
        }
    }

    pub fn len(&self) -> usize {
        self.datagrams.len()
    }

    pub fn is_empty(&self) -> bool {
        self.datagrams.is_empty()
    }

    /// It had no room for more from a socket, so more may be waiting.
    pub fn is_full(&self) -> bool {
        self.full
    }

    /// Each datagram with its source. Those of one source are in the order of arrival.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (SocketAddr, &[u8])> + Clone {
        self.iter_with_local_ip().map(|(from, _, datagram)| (from, datagram))
    }

    /// Like [`Self::iter`], but a datagram that is a whole number of frames of this length is joined to the next,
    /// if the two arrived as one.
    pub fn joined(&self, frame_len: usize) -> impl Iterator<Item = (SocketAddr, &[u8])> {
        let joins = move |(_, _, one, _): &Datagram, (_, _, next, _): &Datagram| {
            one.end == next.start && (one.len() as u32).is_multiple_of(frame_len as u32)
        };
        self.datagrams
            .chunk_by(joins)
            .map(|all| (all[0].0, &self.bytes[all[0].2.start..all[all.len() - 1].2.end]))
    }

    /// See [`super::DeviceSocket::with_local_ips`].
    pub fn iter_with_local_ip(&self) -> impl ExactSizeIterator<Item = (SocketAddr, Ipv4Addr, &[u8])> + Clone {
        self.datagrams.iter().map(|(from, local, range, _)| (*from, *local, &self.bytes[range.clone()]))
    }

    /// Each datagram with how long ago it arrived: see [`super::DeviceSocket::stamped`]. A step of the wall clock makes
    /// that wrong for the datagrams that were waiting.
    pub fn iter_with_age(&self) -> impl Iterator<Item = (SocketAddr, Duration, &[u8])> {
        let age = ages();
        self.datagrams.iter().map(move |(from, _, range, us)| (*from, age(*us), &self.bytes[range.clone()]))
    }

    /// Drops the datagrams that [arrived](Self::iter_with_age) longer ago than this, and returns how many.
    pub fn drop_older_than(&mut self, most: Duration) -> usize {
        let (age, before) = (ages(), self.len());
        self.datagrams.retain(|(.., stamp_us)| age(*stamp_us) <= most);
        before - self.len()
    }

    /// Keeps the datagrams for which `keep` gives a source, and a count of bytes to cut off the front.
    pub(crate) fn rewrite(&mut self, mut keep: impl FnMut(SocketAddr, &[u8]) -> Option<(SocketAddr, usize)>) {
        self.datagrams.retain_mut(|(from, _, range, _)| {
            let Some((source, skip)) = keep(*from, &self.bytes[range.clone()]) else { return false };
            (*from, range.start) = (source, range.start + skip);
            true
        });
    }

    fn clear(&mut self) {
        self.datagrams.clear();
        self.full = false;
    }

    /// Each of the `count` sockets gets a like share of the slots.
    pub(super) fn fill<'a>(&mut self, sockets: impl Iterator<Item = BorrowedFd<'a>>, count: usize) {
        self.clear();
        let share = self.bytes.len() / self.slot / count;
        for (index, socket) in sockets.enumerate() {
            self.full |= self.fill_slots(socket, index * share..(index + 1) * share).arrivals == share;
        }
    }

    /// Empties one socket after another, until it has about `most_bytes` or no more slots.
    pub(super) fn fill_in_order<'a>(
        &mut self,
        sockets: impl Iterator<Item = (usize, BorrowedFd<'a>)>,
        most_bytes: usize,
        mut on_taken: impl FnMut(usize, Taken),
    ) {
        self.clear();
        let (mut free, mut left) = (0..self.bytes.len() / self.slot, most_bytes);
        for (part, socket) in sockets {
            loop {
                let wanted = left.div_ceil(self.arrival_bytes).min(free.len());
                let taken = self.fill_slots(socket, free.start..free.start + wanted);
                (free.start, left) = (free.start + taken.arrivals, left.saturating_sub(taken.bytes));
                if let Some(bytes) = taken.bytes.checked_div(taken.arrivals) {
                    // A single datagram among trains must not bring a whole batch of trains.
                    self.arrival_bytes = bytes.max(self.arrival_bytes / 2);
                    on_taken(part, taken);
                }
                if taken.arrivals < wanted {
                    break;
                }
                if left == 0 || free.is_empty() {
                    self.full = true;
                    return;
                }
            }
        }
    }

    fn fill_slots(&mut self, socket: BorrowedFd, slots: Range<usize>) -> Taken {
        let mut taken = Taken::default();
        for room in
            self.bytes[slots.start * self.slot..slots.end * self.slot].chunks_mut(sys::PER_CALL * self.slot)
        {
            let wanted = room.len() / self.slot;
            let filled = sys::receive(
                socket,
                room.chunks_mut(self.slot),
                |Arrival { from, local, len, segment, stamp_us }| {
                    let start = (slots.start + taken.arrivals) * self.slot;
                    let (end, starts) = (start + len, (start..start + len).step_by(segment.max(1)));
                    self.datagrams
                        .extend(starts.map(|at| (from, local, at..end.min(at + segment), stamp_us)));
                    taken += Taken { arrivals: 1, bytes: len + KERNEL_OVERHEAD };
                },
            );
            if filled < wanted {
                break;
            }
        }
        taken
    }
}

/// Tells how long ago an [`Arrival::stamp_us`] was.
fn ages() -> impl Fn(u32) -> Duration {
    let now_us = crate::clock::wall_us() as u32;
    move |stamp_us| Duration::from_micros(now_us.wrapping_sub(stamp_us).cast_signed().max(0) as u64)
}

/// Datagrams to send. Consecutive ones of equal length to one address, and a shorter one after them, cost
/// little more than one.
#[derive(Default)]
pub struct SendBatch {
    bytes: Vec<u8>,
    /// Each datagram's source, destination and length.
    datagrams: Vec<(Ipv4Addr, SocketAddr, usize)>,
    is_lower_effort: bool,
}

impl SendBatch {
    /// Its datagrams are marked as those to drop first: see [`super::DeviceSocket::with_spare_part`].
    pub fn of_lower_effort() -> Self {
        Self { is_lower_effort: true, ..Self::default() }
    }

    pub fn len(&self) -> usize {
        self.datagrams.len()
    }

    pub fn is_empty(&self) -> bool {
        self.datagrams.is_empty()
    }

    #[inline]
    pub fn push(&mut self, to: SocketAddr, datagram: &[u8]) {
        self.push_from(Ipv4Addr::UNSPECIFIED, to, datagram);
    }

    /// From one of this machine's addresses, for a socket on `0.0.0.0`.
    #[inline]
    pub fn push_from(&mut self, source: Ipv4Addr, to: SocketAddr, datagram: &[u8]) {
        self.bytes.extend_from_slice(datagram);
        self.datagrams.push((source, to, datagram.len()));
    }

    /// Adds a frame to the last datagram if that is for `to` and stays within [`MAX_DATAGRAM`].
    /// Otherwise the frame starts a new one.
    #[inline]
    pub fn bundle(&mut self, to: SocketAddr, frame: &[u8]) {
        self.bundle_from(Ipv4Addr::UNSPECIFIED, to, frame);
    }

    #[inline]
    pub fn bundle_from(&mut self, source: Ipv4Addr, to: SocketAddr, frame: &[u8]) {
        self.bytes.extend_from_slice(frame);
        match self.datagrams.last_mut() {
            Some((from, last, len))
                if (*from, *last) == (source, to) && *len + frame.len() <= MAX_DATAGRAM =>
            {
                *len += frame.len()
            }
            _ => self.datagrams.push((source, to, frame.len())),
        }
    }

    /// [`Self::bundle`] for many frames.
    #[inline]
    pub fn bundle_all<const N: usize>(&mut self, to: SocketAddr, mut frames: &[[u8; N]]) {
        while let Some(first) = frames.split_off_first() {
            self.bundle(to, first);
            let Some((.., len)) = self.datagrams.last_mut() else { return };
            let (fitting, rest) = frames.split_at(frames.len().min(MAX_DATAGRAM.saturating_sub(*len) / N));
            self.bytes.extend_from_slice(fitting.as_flattened());
            (*len, frames) = (*len + size_of_val(fitting), rest);
        }
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.datagrams.clear();
    }

    pub(super) fn runs(&self) -> Vec<Run<'_>> {
        let mut runs: Vec<Run> = Vec::with_capacity(self.datagrams.len());
        let (mut end, mut count) = (0, 0);
        for &(source, to, len) in &self.datagrams {
            end += len;
            match runs.last_mut() {
                Some(run)
                    if (run.source, run.to) == (source, to)
                        && (1..=run.segment).contains(&len)
                        && run.bytes.len() == count * run.segment
                        && count < MAX_SEGMENTS
                        && run.bytes.len() + len <= MAX_RUN_BYTES =>
                {
                    run.bytes = &self.bytes[end - len - run.bytes.len()..end];
                    count += 1;
                }
                _ => {
                    let (bytes, is_lower_effort) = (&self.bytes[end - len..end], self.is_lower_effort);
                    runs.push(Run { source, to, bytes, segment: len, is_lower_effort });
                    count = 1;
                }
            }
        }
        runs
    }
}
