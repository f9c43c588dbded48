//! The follower's own log of the readings that may still come again. It is the gateways' store, so it holds each once.
//!
//! What it has is delivered, or will be. So it is the cursor: no place in a gateway's log has to outlast a crash.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::{Arc, Condvar, Mutex};

use anyhow::{Context, Result, ensure};
use nordlicht_api::reply::Stock;
use nordlicht_core::catalogue::{LogMark, settled_before};
use nordlicht_core::disk::Disk;
use nordlicht_core::lock;
use nordlicht_core::message::query::Listed;
use nordlicht_store::{Block, Reader, Row, Sought, Span, Store, Union};
use nordlicht_wire::{FeederId, Window};

use super::seats::Seats;
use crate::follow::cursor::Cursor;
use crate::follow::gaps::Gaps;

/// With more readings than this undelivered, nothing more is fetched. A slow reader so holds up only its follower.
const MOST_WAITING: u64 = 16 << 20;
/// What a block counts for at least, in that bound and the next.
const LEAST_READINGS: u32 = 64;
/// A row group.
const PART_READINGS: u32 = 1 << 18;
/// The horizon of 3 million readings a second. Beyond it the oldest are dropped, and read from the log when needed.
const MOST_SEAT_BYTES: usize = 256 << 20;
/// Uniting holds all blocks of the windows that it compares.
const UNITED_AT_ONCE: usize = 64;
const DAMAGED: &str =
    "the cursor's log of recent readings is damaged, or is not the one that it was written with";
const ALL_TIME: Range<Span> = Span(0)..Span(u64::MAX);
/// The logs. A log frees only whole segments, so one reading of today would keep a segment of old ones for 11 minutes.
pub const FOLDERS: [&str; 3] = ["readings", "late", "old"];
/// Readings that windows count, and that came before their span had settled.
const RECENT: usize = 0;
/// Readings that no window counts.
const LATE: usize = 1;
/// The other counted readings, such as those of the time in which the follower was away.
const OLD: usize = 2;

pub struct Spool {
    state: Mutex<State>,
    has_room: Condvar,
    readers: [Reader; 3],
    /// For errors of the disk, and for damage.
    failure: String,
    advice: String,
}

struct State {
    logs: [Store; 3],
    /// Counted readings of earlier spans go to the old log, which has no later one.
    old_before: Span,
    /// Of the counted readings. A feeder's span is here whole or not at all.
    seats: BTreeMap<(Span, FeederId), Seats>,
    waiting: u64,
    whole_before: Span,
    gaps: Gaps,
    stock: Arc<Stock>,
}

/// What the spool has gained since the last one.
pub struct Batch {
    pub parts: Vec<Part>,
    pub gaps: Gaps,
    /// The newest that was noted.
    pub stock: Arc<Stock>,
}

pub struct Part {
    log: usize,
    positions: Vec<u64>,
}

impl Part {
    pub fn is_late(&self) -> bool {
        self.log == LATE
    }
}

impl Spool {
    pub fn open(disks: [Arc<dyn Disk>; 3], cursor: &Cursor, failure: String) -> Result<Self> {
        let open = |disk| {
            let mut log = Store::open(disk)?.with_random(u64::from_le_bytes(nordlicht_runtime::random()));
            // The last process may have written more than it has synced.
            log.commit()?;
            log.trim(cursor.first_open().windows().start).map(|()| log)
        };
        let [recent, late, old] = disks.map(|disk| open(disk).context(failure.clone()));
        let (logs, advice) = ([recent?, late?, old?], cursor.advice());
        // Trimming follows the cursor, and a log takes no block from before its start.
        ensure!(
            logs.iter().all(|log| Span::of(log.oldest()) <= cursor.first_open()),
            "the cursor is older than its log of recent readings, as when a backup is unpacked over it. \
             Put the backup into an empty folder. Or else: {advice}"
        );
        let is_whole =
            |(log, mark): (&Store, _)| LogMark::is_within(mark, &log.runs()) && log.reader().lost() == 0;
        ensure!(logs.iter().zip(cursor.marks()).all(is_whole), "{DAMAGED}. {advice}");
        let readers = logs.each_ref().map(Store::reader);
        let old = readers[OLD].summarize(&[], ALL_TIME).context(failure.clone())?;
        let old_before = old.iter().map(|it| it.span.next()).max().unwrap_or_default();
        let (seats, waiting, whole_before, gaps, stock) = Default::default();
        let state = Mutex::new(State { logs, old_before, seats, waiting, whole_before, gaps, stock });
        Ok(Self { state, has_room: Condvar::new(), readers, failure, advice })
    }

    pub fn recent(&self) -> &Reader {
        &self.readers[RECENT]
    }

    /// How many readings that windows count it has of each feeder in these spans.
    pub fn readings_of(&self, spans: &Range<Span>) -> io::Result<BTreeMap<(Span, FeederId), u64>> {
        let mut counts = BTreeMap::new();
        for log in [RECENT, OLD] {
            for summary in self.readers[log].summarize(&[], spans.clone())? {
                *counts.entry((summary.span, summary.feeder)).or_default() += summary.readings;
            }
        }
        Ok(counts)
    }

    pub fn note(&self, stock: Arc<Stock>) {
        let mut state = lock(&self.state);
        state.old_before = state.old_before.max(Span::of(settled_before(Window::of_ms(stock.time))));
        state.stock = stock;
    }

    /// Saves those of the blocks' readings that are new. It waits while too many are undelivered.
    pub fn add(&self, blocks: &[Block]) -> Result<()> {
        let is_full = |state: &mut State| state.waiting > MOST_WAITING;
        let mut state =
            self.has_room.wait_while(lock(&self.state), is_full).expect("no thread panics with it");
        state.waiting += blocks.iter().map(|it| u64::from(it.readings().max(LEAST_READINGS))).sum::<u64>();
        // After a failure the seats list readings that the log lacks. That is safe: they only send a block to be united.
        state.add(blocks).context(self.failure.clone())
    }

    /// The same for readings that no window counts. They may have been counted ones when they were first seen.
    pub fn add_late(&self, blocks: &[Block]) -> Result<()> {
        if blocks.is_empty() {
            return Ok(());
        }
        let mut state = lock(&self.state);
        state.unite(LATE, blocks, &[RECENT, OLD]).and_then(|()| state.commit()).context(self.failure.clone())
    }

    /// It has all readings before this span, but for the `gaps`.
    pub fn close_before(&self, span: Span, gaps: Gaps) {
        let mut state = lock(&self.state);
        state.whole_before = span;
        state.gaps.join(gaps);
    }

    /// Moves the `cursor` past all that it returns.
    pub fn take(&self, cursor: &mut Cursor) -> Result<Batch> {
        let mut state = lock(&self.state);
        let marks = state.logs.each_ref().map(Store::mark);
        let (gaps, stock) = (std::mem::take(&mut state.gaps), state.stock.clone());
        cursor.close_before(state.whole_before);
        state.waiting = 0;
        state.bound_seats();
        drop(state);
        self.has_room.notify_all();

        let mut parts = Vec::new();
        for (log, reader) in self.readers.iter().enumerate() {
            let (from, end) = (cursor.marks()[log].position, marks[log].position);
            let listing = reader.list(&[], ALL_TIME, from, usize::MAX).context(self.failure.clone())?;
            let mut room = 0;
            for Listed { position, readings, .. } in listing.blocks.into_iter().filter(|it| it.position < end)
            {
                if room < readings.max(LEAST_READINGS) {
                    parts.push(Part { log, positions: Vec::new() });
                    room = PART_READINGS;
                }
                room = room.saturating_sub(readings.max(LEAST_READINGS));
                parts.last_mut().expect("just made").positions.push(position);
            }
            // Otherwise the readings of a damaged block would be fetched again, and be delivered twice.
            ensure!(reader.lost() == 0, "{DAMAGED}. {}", self.advice);
        }
        cursor.set_marks(marks);
        Ok(Batch { parts, gaps, stock })
    }

    pub fn read(&self, Part { log, positions }: &Part) -> Result<Vec<Block>> {
        let blocks = self.readers[*log].pick(positions, usize::MAX);
        let blocks = blocks.context(self.failure.clone())?;
        ensure!(blocks.len() == positions.len(), "{DAMAGED}. {}", self.advice);
        Ok(blocks)
    }

    /// One feeder's readings of a span, as far as the logs had come at these marks.
    pub fn rows_before(&self, marks: [LogMark; 3], feeder: FeederId, span: Span) -> Result<BTreeSet<Row>> {
        let mut rows = Vec::new();
        for (log, reader) in self.readers.iter().enumerate() {
            let listing =
                reader.list(&[feeder], span..span.next(), 0, usize::MAX).context(self.failure.clone())?;
            let positions =
                listing.blocks.iter().map(|it| it.position).filter(|it| *it < marks[log].position);
            let blocks = self.read(&Part { log, positions: positions.collect() })?;
            blocks.iter().try_for_each(|block| block.rows(&mut rows))?;
        }
        Ok(rows.into_iter().collect())
    }

    /// Forgets the spans before this one, and takes nothing more of them. The saved cursor must be done with them.
    pub fn trim(&self, before: Span, now: Window) -> Result<()> {
        let mut state = lock(&self.state);
        state.seats = state.seats.split_off(&(before, 0));
        let trim = |log: &mut Store| log.trim(before.windows().start).and_then(|()| log.maintain(now));
        state.logs.iter_mut().try_for_each(trim).context(self.failure.clone())
    }
}

impl State {
    fn add(&mut self, blocks: &[Block]) -> Result<()> {
        let key = |block: &Block| (block.span(), block.feeder());
        // A search finds only what is committed, and an earlier commit may have failed.
        self.commit()?;
        let (mut sought, mut found) = (Sought::default(), BTreeMap::<_, Seats>::new());
        for block in blocks.iter().filter(|block| !self.seats.contains_key(&key(block))) {
            sought.add(block.feeder(), block.span().windows());
        }
        for log in [RECENT, OLD] {
            self.logs[log]
                .reader()
                .find(&sought, |block| _ = found.entry(key(&block)).or_default().take(&block))?;
        }
        self.seats.extend(found);

        let mut overlapping = Vec::new();
        for block in blocks {
            match self.seats.entry(key(block)).or_default().take(block) {
                true => {
                    self.logs[if block.span() < self.old_before { OLD } else { RECENT }].append(block.clone())
                }
                false => overlapping.push(block.clone()),
            }
        }
        overlapping.sort_by_key(key);
        let (old, recent) =
            overlapping.split_at(overlapping.partition_point(|it| it.span() < self.old_before));
        old.chunks(UNITED_AT_ONCE).try_for_each(|blocks| self.unite(OLD, blocks, &[RECENT]))?;
        recent.chunks(UNITED_AT_ONCE).try_for_each(|blocks| self.logs[RECENT].unite(blocks).map(drop))?;
        self.commit()
    }

    /// Adds to one `log` those of the blocks' readings that neither it nor the `others` have.
    fn unite(&mut self, log: usize, blocks: &[Block], others: &[usize]) -> Result<()> {
        let (mut sought, mut union) = (Sought::default(), Union::default());
        blocks.iter().for_each(|block| sought.add(block.feeder(), block.windows()));
        for other in others {
            self.logs[*other].reader().find(&sought, |block| union.add(&block))?;
        }
        let new = blocks.iter().filter_map(|block| union.add_new(block).transpose());
        self.logs[log].unite(&new.collect::<Result<Vec<_>, _>>()?)?;
        Ok(())
    }

    fn commit(&mut self) -> Result<()> {
        Ok(self.logs.iter_mut().try_for_each(Store::commit)?)
    }

    fn bound_seats(&mut self) {
        let mut bytes: usize = self.seats.values().map(Seats::bytes).sum();
        while bytes > MOST_SEAT_BYTES {
            bytes -= self.seats.pop_first().map_or(bytes, |(_, seats)| seats.bytes());
        }
    }
}

#[cfg(test)]
mod tests;
