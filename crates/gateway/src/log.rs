//! The state machine's view of its log: what it has asked to be written, and what is on disk.

use std::collections::VecDeque;

use nordlicht_core::Mono;
use nordlicht_store::Block;

use crate::storage::{LogState, Ticket, Write};

/// With more than this waiting for the disk, the gateway takes no more readings or copies.
const MOST_UNSAVED_BYTES: usize = 128 << 20;

pub struct Log {
    pub writes: Vec<Write>,
    pub state: LogState,
    pub found: u64,
    next: Ticket,
    /// Bytes since the last commit was asked for, if anything waits for the next.
    open: Option<usize>,
    /// Commits in progress: their ticket, start and bytes.
    pending: VecDeque<(Ticket, Mono, usize)>,
    unsaved_bytes: usize,
    last_commit_ms: u32,
}

impl Log {
    pub fn new(state: LogState) -> Self {
        let (writes, open, pending, unsaved_bytes, last_commit_ms) = Default::default();
        Self {
            writes,
            state,
            found: state.position,
            next: Ticket(1),
            open,
            pending,
            unsaved_bytes,
            last_commit_ms,
        }
    }

    pub fn append(&mut self, block: Block) {
        self.count(block.bytes().len());
        self.writes.push(Write::Append(block));
    }

    pub fn unite(&mut self, block: Block) {
        self.count(block.bytes().len());
        match self.writes.last_mut() {
            Some(Write::Unite(blocks)) => blocks.push(block),
            _ => self.writes.push(Write::Unite(vec![block])),
        }
    }

    fn count(&mut self, bytes: usize) {
        *self.open.get_or_insert(0) += bytes;
        self.unsaved_bytes += bytes;
    }

    /// The commit after which everything so far is on disk.
    pub fn barrier(&self) -> Ticket {
        if self.open.is_some() { self.next } else { Ticket(self.next.0 - 1) }
    }

    /// Asks for a commit, if anything waits for one or the last one failed.
    pub fn commit(&mut self, now: Mono) {
        if let Some(bytes) = self.open.take() {
            self.pending.push_back((self.next, now, bytes));
            self.next.0 += 1;
        } else if !self.state.failed {
            return;
        }
        self.writes.push(Write::Commit(self.barrier()));
    }

    pub fn on_written(&mut self, now: Mono, state: LogState) {
        assert!(state.committed < self.next, "a commit that was never asked for would release acks");
        assert!(
            state.committed >= self.state.committed && state.position >= self.state.position,
            "what was on disk is gone from the log"
        );
        self.state = state;
        while let Some((_, started, bytes)) =
            self.pending.pop_front_if(|(ticket, ..)| *ticket <= state.committed)
        {
            self.unsaved_bytes -= bytes;
            self.last_commit_ms = now.since(started).as_millis() as u32;
        }
    }

    pub fn is_behind(&self) -> bool {
        self.unsaved_bytes > MOST_UNSAVED_BYTES
    }

    pub fn commit_ms(&self, now: Mono) -> u32 {
        let waited = self.pending.front().map_or(0, |(_, started, _)| now.since(*started).as_millis() as u32);
        waited.max(self.last_commit_ms)
    }
}
