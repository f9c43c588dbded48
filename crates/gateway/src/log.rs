//! The state machine's view of its log: what it has asked to be written, and what is on disk.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use nordlicht_core::catalogue::{DiskStamp, SPAN_WINDOWS};
use nordlicht_core::message::member::LogReport;
use nordlicht_core::{ClusterTime, Mono};
use nordlicht_store::Block;
use nordlicht_wire::{HORIZON_WINDOWS, Window};

use crate::storage::{FoundLog, LogState, Origin, Ticket, Write};

/// With more than this waiting for the disk, the gateway takes no more readings or copies.
const MOST_UNSAVED_BYTES: usize = 128 << 20;
/// Uniting reads the log, and commits wait behind it. So with more than this to unite, the gateway fetches no more.
const MOST_BYTES_TO_UNITE: usize = 256 << 10;
/// Readings that are saved at the first or second try are no older than this.
pub const USUAL_AGE_WINDOWS: u64 = 15;
/// A backlog is taken to go on for at least this long after its last reading.
pub const BACKLOG_LASTS: Duration = Duration::from_secs(5);

pub struct Log {
    pub writes: Vec<Write>,
    pub state: LogState,
    /// As it was found.
    pub was_open_from: Option<Window>,
    report: LogReport,
    /// The oldest window written since `turned`, and that of the turn before.
    oldest: [Window; 2],
    turned: Mono,
    next: Ticket,
    /// Bytes since the last commit was asked for, if anything waits for the next.
    open: Option<usize>,
    /// Commits in progress: their ticket, start and bytes.
    pending: VecDeque<(Ticket, Mono, usize)>,
    unsaved_bytes: usize,
    /// Those of them that are to be united, by commit.
    to_unite: BTreeMap<Ticket, usize>,
    last_commit_ms: u32,
}

impl Log {
    pub fn new(FoundLog { state, runs, was_torn, open_from, .. }: FoundLog) -> Self {
        let (writes, open, pending, unsaved_bytes, last_commit_ms) = Default::default();
        Self {
            writes,
            state,
            report: LogReport { found: runs, was_torn, saved: state.mark, ..LogReport::default() },
            was_open_from: open_from,
            oldest: [Window::NEVER; 2],
            turned: Mono(0),
            next: Ticket(1),
            open,
            pending,
            unsaved_bytes,
            to_unite: BTreeMap::new(),
            last_commit_ms,
        }
    }

    /// Cluster time had come so far when the log was trimmed.
    pub fn trimmed_at(&self) -> ClusterTime {
        let trimmed = Some(self.state.trimmed).filter(|it| *it > Window(0));
        ClusterTime(trimmed.map_or(0, |it| it.plus(HORIZON_WINDOWS + SPAN_WINDOWS).start_ms() * 1000))
    }

    /// Whether it is trimmed so far that it would drop readings which are still valid, as after a clock that was ahead.
    pub fn is_ahead(&self, time: ClusterTime) -> bool {
        self.state.trimmed > time.window().minus(HORIZON_WINDOWS)
    }

    pub fn report(&mut self, now: Mono, time: ClusterTime, stamp: DiskStamp) -> LogReport {
        if now.since(self.turned) >= BACKLOG_LASTS {
            (self.oldest, self.turned) = ([Window::NEVER, self.oldest[0]], now);
        }
        self.report.open_from =
            self.oldest.into_iter().fold(time.window().minus(USUAL_AGE_WINDOWS), Window::min);
        // A log that has lost blocks goes on as another. Nobody may take that for whole before the stamp shows the loss.
        if self.state.lost <= stamp.lost_blocks {
            self.report.saved = self.state.mark;
        }
        self.report.clone()
    }

    /// Whether an earlier process has written to it.
    pub fn is_inherited(&self) -> bool {
        self.report.found.iter().any(|end| end.position > 0)
    }

    pub fn append(&mut self, block: Block) {
        self.count(&block);
        self.writes.push(Write::Append(block));
    }

    pub fn unite(&mut self, origin: Origin, block: Block) {
        self.count(&block);
        *self.to_unite.entry(self.next).or_default() += block.bytes().len();
        match self.writes.last_mut() {
            Some(Write::Unite(last, blocks)) if *last == origin => blocks.push(block),
            _ => self.writes.push(Write::Unite(origin, vec![block])),
        }
    }

    fn count(&mut self, block: &Block) {
        let bytes = block.bytes().len();
        self.oldest[0] = self.oldest[0].min(block.windows().start);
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
            state.committed >= self.state.committed && state.mark.position >= self.state.mark.position,
            "what was on disk is gone from the log"
        );
        self.state = state;
        self.to_unite.retain(|ticket, _| *ticket > state.committed);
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

    pub fn has_room_for_repairs(&self) -> bool {
        !self.is_behind() && self.to_unite.values().sum::<usize>() <= MOST_BYTES_TO_UNITE
    }

    pub fn commit_ms(&self, now: Mono) -> u32 {
        let waited = self.pending.front().map_or(0, |(_, started, _)| now.since(*started).as_millis() as u32);
        waited.max(self.last_commit_ms)
    }
}
