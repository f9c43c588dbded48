//! Reusable buffers for many datagrams.

use std::net::SocketAddr;
use std::ops::Range;
use std::os::fd::BorrowedFd;

use nordlicht_wire::MAX_DATAGRAM;

use super::sys::{self, Run};

/// Room for the largest datagram, or the largest run that the kernel coalesces. The extra keeps the slots
/// from starting in the same cache sets.
const SLOT: usize = (1 << 16) + 1216;
/// The most segments in one send that every kernel with UDP segmentation takes.
const MAX_SEGMENTS: usize = 64;
const MAX_RUN_BYTES: usize = 65_000;

pub struct RecvBatch {
    /// The kernel backs only the pages that datagrams have touched.
    bytes: Vec<u8>,
    pub(crate) datagrams: Vec<(SocketAddr, Range<usize>)>,
    full: bool,
}

impl RecvBatch {
    /// A slot takes one datagram, or up to 64 that a sender's single call made.
    pub fn new(slots: usize) -> Self {
        Self { bytes: vec![0; slots.max(1) * SLOT], datagrams: Vec::new(), full: false }
    }

    pub fn len(&self) -> usize {
        self.datagrams.len()
    }

    pub fn is_empty(&self) -> bool {
        self.datagrams.is_empty()
    }

    /// Every slot was used, so more may be waiting.
    pub fn is_full(&self) -> bool {
        self.full
    }

    /// Each datagram with its source, in the order of arrival.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (SocketAddr, &[u8])> + Clone {
        self.datagrams.iter().map(|(from, range)| (*from, &self.bytes[range.clone()]))
    }

    /// Keeps the datagrams for which `keep` gives a source, and a count of bytes to cut off the front.
    pub(crate) fn rewrite(&mut self, mut keep: impl FnMut(SocketAddr, &[u8]) -> Option<(SocketAddr, usize)>) {
        self.datagrams.retain_mut(|(from, range)| {
            let Some((source, skip)) = keep(*from, &self.bytes[range.clone()]) else { return false };
            (*from, range.start) = (source, range.start + skip);
            true
        });
    }

    pub(super) fn fill(&mut self, socket: BorrowedFd) {
        self.datagrams.clear();
        self.full = true;
        for (call, slots) in self.bytes.chunks_mut(sys::PER_CALL * SLOT).enumerate() {
            let wanted = slots.len() / SLOT;
            let mut start = call * sys::PER_CALL * SLOT;
            let filled = sys::receive(socket, slots.chunks_mut(SLOT), |from, len, segment| {
                let end = start + len;
                let starts = (start..end).step_by(segment.unwrap_or(len).max(1));
                self.datagrams.extend(starts.map(|at| (from, at..end.min(at + segment.unwrap_or(len)))));
                start += SLOT;
            });
            if filled < wanted {
                self.full = false;
                break;
            }
        }
    }
}

/// Datagrams to send. Consecutive ones of equal length to one address, and a shorter one after them, cost
/// little more than one.
#[derive(Default)]
pub struct SendBatch {
    bytes: Vec<u8>,
    /// Each datagram's destination and length.
    datagrams: Vec<(SocketAddr, usize)>,
}

impl SendBatch {
    pub fn len(&self) -> usize {
        self.datagrams.len()
    }

    pub fn is_empty(&self) -> bool {
        self.datagrams.is_empty()
    }

    #[inline]
    pub fn push(&mut self, to: SocketAddr, datagram: &[u8]) {
        self.bytes.extend_from_slice(datagram);
        self.datagrams.push((to, datagram.len()));
    }

    /// Adds a frame to the last datagram if that is for `to` and stays within [`MAX_DATAGRAM`].
    /// Otherwise the frame starts a new one.
    #[inline]
    pub fn bundle(&mut self, to: SocketAddr, frame: &[u8]) {
        self.bytes.extend_from_slice(frame);
        match self.datagrams.last_mut() {
            Some((last, len)) if *last == to && *len + frame.len() <= MAX_DATAGRAM => *len += frame.len(),
            _ => self.datagrams.push((to, frame.len())),
        }
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.datagrams.clear();
    }

    pub(super) fn runs(&self) -> Vec<Run<'_>> {
        let mut runs: Vec<Run> = Vec::with_capacity(self.datagrams.len());
        let (mut end, mut count) = (0, 0);
        for &(to, len) in &self.datagrams {
            end += len;
            match runs.last_mut() {
                Some(run)
                    if run.to == to
                        && (1..=run.segment).contains(&len)
                        && run.bytes.len() == count * run.segment
                        && count < MAX_SEGMENTS
                        && run.bytes.len() + len <= MAX_RUN_BYTES =>
                {
                    run.bytes = &self.bytes[end - len - run.bytes.len()..end];
                    count += 1;
                }
                _ => {
                    runs.push(Run::single(to, &self.bytes[end - len..end]));
                    count = 1;
                }
            }
        }
        runs
    }
}
