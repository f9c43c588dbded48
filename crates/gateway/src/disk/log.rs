//! The state machine's view of its log: what it has asked to be written, and what is on disk.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use nordlicht_core::catalogue::{DiskStamp, SPAN_WINDOWS};
use nordlicht_core::message::member::LogReport;
use nordlicht_core::ranges::hull;
use nordlicht_core::{ClusterTime, Mono};
use nordlicht_store::Block;
use nordlicht_wire::{FeederId, HORIZON_WINDOWS, Window};

use crate::disk::{FoundLog, LogState, Ticket, Write};

/// A gateway without feeders makes no commit that could show its disk to have recovered.
const COMMIT_SPEAKS_FOR: Duration = Duration::from_secs(60);

/// With more than this waiting for the disk, the gateway takes no more readings or copies.
const MOST_UNSAVED_BYTES: usize = 128 << 20;
/// With more than this waiting, it fetches no more. So the disk sets a refill's pace, and no commit waits for more than this.
const MOST_UNSAVED_FOR_REPAIRS: usize = 16 << 20;
/// Uniting reads the log, and commits wait behind it. So with more than this to unite, the gateway fetches no more.
const MOST_BYTES_TO_UNITE: usize = 256 << 10;
/// Readings that are saved at the first or second try are no older than this.
pub const USUAL_AGE_WINDOWS: u64 = 15;
/// A backlog is taken to go on for at least this long after its last reading.
pub const BACKLOG_LASTS: Duration = Duration::from_secs(5);

/// A block on its way to the disk.
struct Unsaved {
    block: Block,
    commit: Ticket,
}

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
    /// Whether anything waits for the next commit to be asked for.
    is_open: bool,
    /// Commits in progress, each with when it began to wait for the disk.
    pending: VecDeque<(Ticket, Mono)>,
    /// In the order of their commits. Only those to unite are looked up often.
    appended: VecDeque<Unsaved>,
    to_unite: BTreeMap<FeederId, VecDeque<Unsaved>>,
    /// Of those that are appended, and of those that are united.
    unsaved_bytes: [usize; 2],
    uniting_since: Option<Mono>,
    /// Since the last report.
    united_for: Duration,
    /// When it ended, and the milliseconds that it took.
    last_commit: (Mono, u32),
}

impl Log {
    pub fn new(FoundLog { state, runs, was_torn, open_from, to_unite }: FoundLog) -> Self {
        let mut log = Self {
            writes: Vec::new(),
            state,
            report: LogReport { found: runs, was_torn, saved: state.mark, ..LogReport::default() },
            was_open_from: open_from,
            oldest: [Window::NEVER; 2],
            turned: Mono(0),
            next: Ticket(1),
            is_open: false,
            pending: VecDeque::new(),
            appended: VecDeque::new(),
            to_unite: BTreeMap::new(),
            unsaved_bytes: [0; 2],
            uniting_since: None,
            united_for: Duration::ZERO,
            last_commit: (Mono(0), 0),
        };
        to_unite.into_iter().for_each(|block| log.unite(block));
        log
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

    /// The log has none of the block's readings.
    pub fn append(&mut self, block: Block) {
        self.writes.push(Write::Append(block.clone()));
        self.note(&block, false);
        self.appended.push_back(Unsaved { block, commit: self.next });
    }

    /// The log may have some.
    pub fn unite(&mut self, block: Block) {
        self.writes.push(Write::Unite(block.clone()));
        self.note(&block, true);
        self.to_unite.entry(block.feeder()).or_default().push_back(Unsaved { block, commit: self.next });
    }

    fn note(&mut self, block: &Block, is_to_unite: bool) {
        (self.is_open, self.oldest[0]) = (true, self.oldest[0].min(block.windows().start));
        self.unsaved_bytes[usize::from(is_to_unite)] += block.bytes().len();
    }

    pub fn unsaved(&self, feeder: FeederId) -> impl Iterator<Item = &Block> {
        let appended = self.appended.iter().filter(move |it| it.block.feeder() == feeder);
        appended.chain(self.to_unite.get(&feeder).into_iter().flatten()).map(|it| &it.block)
    }

    /// The windows in which uniting may yet find readings that the feeder's ledger lacks.
    pub fn uniting(&self, feeder: FeederId) -> Range<Window> {
        let blocks = self.to_unite.get(&feeder).into_iter().flatten();
        blocks.map(|it| it.block.windows()).reduce(|a, b| hull(&a, &b)).unwrap_or_default()
    }

    /// The commit after which everything so far is on disk.
    pub fn barrier(&self) -> Ticket {
        if self.is_open { self.next } else { Ticket(self.next.0 - 1) }
    }

    /// Asks for a commit, if anything waits for one or the last one failed.
    pub fn commit(&mut self, now: Mono) {
        if std::mem::take(&mut self.is_open) {
            self.pending.push_back((self.next, now));
            self.next.0 += 1;
        } else if !self.state.failed {
            return;
        }
        self.writes.push(Write::Commit(self.barrier()));
    }

    pub fn on_uniting(&mut self, now: Mono) {
        self.uniting_since = Some(now);
    }

    pub fn on_united(&mut self, now: Mono) {
        let took = self.uniting_since.take().map_or(Duration::ZERO, |since| now.since(since));
        self.pending.iter_mut().for_each(|(_, since)| *since = now.min(*since + took));
        self.united_for += took;
    }

    /// For how long uniting has held up commits since the last call, with all of a spell that still lasts.
    pub fn take_time_uniting(&mut self, now: Mono) -> Duration {
        std::mem::take(&mut self.united_for)
            + self.uniting_since.map_or(Duration::ZERO, |since| now.since(since))
    }

    pub fn on_written(&mut self, now: Mono, state: LogState) {
        assert!(state.committed < self.next, "a commit that was never asked for would release acks");
        assert!(
            state.committed >= self.state.committed && state.mark.position >= self.state.mark.position,
            "what was on disk is gone from the log"
        );
        self.state = state;
        let forget_saved = |blocks: &mut VecDeque<Unsaved>, bytes: &mut usize| {
            while let Some(saved) = blocks.pop_front_if(|it| it.commit <= state.committed) {
                *bytes -= saved.block.bytes().len();
            }
            !blocks.is_empty()
        };
        forget_saved(&mut self.appended, &mut self.unsaved_bytes[0]);
        self.to_unite.retain(|_, blocks| forget_saved(blocks, &mut self.unsaved_bytes[1]));
        while let Some((_, since)) = self.pending.pop_front_if(|(ticket, _)| *ticket <= state.committed) {
            self.last_commit = (now, now.since(since).as_millis() as u32);
        }
    }

    pub fn is_behind(&self) -> bool {
        self.unsaved_bytes.iter().sum::<usize>() > MOST_UNSAVED_BYTES
    }

    pub fn has_room_for_repairs(&self) -> bool {
        self.unsaved_bytes[0] <= MOST_UNSAVED_FOR_REPAIRS && self.unsaved_bytes[1] <= MOST_BYTES_TO_UNITE
    }

    /// Keeps the disk at work during a refill, which would otherwise wait for the next beat's commit.
    pub fn commit_repairs(&mut self, now: Mono) {
        if self.pending.is_empty() && self.unsaved_bytes[0] > MOST_UNSAVED_FOR_REPAIRS / 4 {
            self.commit(now);
        }
    }

    /// How long commits wait for the disk. Uniting is left out, since moving feeders away would only make more of it.
    pub fn commit_ms(&self, now: Mono) -> u32 {
        let until = self.uniting_since.unwrap_or(now);
        let waited = self.pending.front().map_or(0, |(_, since)| until.since(*since).as_millis() as u32);
        let (ended, took) = self.last_commit;
        waited.max(if now.since(ended) < COMMIT_SPEAKS_FOR { took } else { 0 })
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_store::{Encoder, Row};

    use super::*;

    #[test]
    fn a_refill_waits_for_the_disk_long_before_live_readings_do_and_keeps_it_at_work() {
        let rows = Vec::from_iter((0..20_000).map(|seat| Row { seat, ..Row::default() }));
        let (mut log, block) = (Log::new(FoundLog::default()), Encoder::default().encode(0, &rows));
        while log.has_room_for_repairs() {
            log.append(block.clone());
            log.commit_repairs(Mono(0));
        }
        assert!(!log.is_behind());
        assert_eq!(log.writes.iter().filter(|it| matches!(it, Write::Commit(_))).count(), 1);
        log.on_written(Mono(1), LogState { committed: log.pending[0].0, ..log.state });
        assert!(log.has_room_for_repairs());
    }

    #[test]
    fn time_spent_uniting_is_not_the_disks() {
        let (mut log, at) = (Log::new(FoundLog::default()), |ms: u64| Mono(ms * 1000));
        log.unite(Encoder::default().encode(0, &[Row::default()]));
        log.commit(at(0));
        log.on_uniting(at(10));
        log.append(Encoder::default().encode(1, &[Row::default()]));
        log.commit(at(2000));
        assert_eq!(log.commit_ms(at(2500)), 10);
        log.on_united(at(3000));
        assert_eq!(log.commit_ms(at(3500)), 510);
        log.on_written(at(3600), LogState { committed: Ticket(2), ..LogState::default() });
        assert_eq!((log.commit_ms(at(9000)), log.unsaved_bytes), (600, [0; 2]));
    }
}
