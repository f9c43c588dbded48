//! History: chunks on disk, their coarser sums, retention, and repair from other aggregators and the gateways.

mod format;
mod recount;
mod repair;
mod retention;
mod shelf;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use nordlicht_core::message::history::{CATALOG_PAGE, ChunkSummary, HistoryMessage};
use nordlicht_core::time::Ageing;
use nordlicht_core::{Message, Mono, NodeId, Outbox, Role, lock};
use nordlicht_wire::Window;
use recount::Recount;
use repair::Repair;
pub use retention::Retention;
pub use shelf::{Shelf, ShelfError};

use crate::chunk::{Chunk, ChunkKey, Series};
use crate::copies::Copies;
use crate::reader::Reader;
use crate::recent::KEPT_WINDOWS;
use crate::reply::Step;

/// Chunks held in memory while the disk refuses them. Beyond it the oldest is dropped, and repaired later.
const MAX_UNSAVED: usize = 128;
const HEADERS_PER_TICK: usize = 500;
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// One chunk is checked this often, so that damage is found before someone asks for it.
const SCRUB_EVERY: Duration = Duration::from_secs(5);

/// The only writer of a [`Shelf`]. It waits for the disk, so its driver gives it a thread of its own.
pub struct Keeper {
    shelf: Arc<Shelf>,
    retention: Retention,
    /// Chunks whose header has not been read yet; `None` until the folder has been listed.
    unindexed: Option<Vec<ChunkKey>>,
    unsaved: BTreeMap<ChunkKey, Chunk>,
    /// The same for the command log, which grows so often that on a slow disk nothing else would get its turn.
    unsaved_logs: BTreeMap<ChunkKey, Chunk>,
    retry: Mono,
    /// Coarser chunks that lack something that a finer one has.
    unsummed: BTreeSet<ChunkKey>,
    /// For each series, retention has removed everything that ends by this window.
    removed_until: [Window; 4],
    ageing: Ageing,
    next_ageing: Mono,
    window: Window,
    repair: Repair,
    recount: Recount,
    scrubbed: Option<ChunkKey>,
    next_scrub: Mono,
}

impl Keeper {
    pub fn new(shelf: Arc<Shelf>, retention: Retention) -> Self {
        Self {
            shelf,
            retention,
            unindexed: None,
            unsaved: BTreeMap::new(),
            unsaved_logs: BTreeMap::new(),
            retry: Mono(0),
            unsummed: BTreeSet::new(),
            removed_until: [Window(0); 4],
            ageing: Ageing::default(),
            next_ageing: Mono(0),
            window: Window(0),
            repair: Repair::default(),
            recount: Recount::default(),
            scrubbed: None,
            next_scrub: Mono(0),
        }
    }

    /// Merges a chunk into what is stored, at a later tick.
    pub fn save(&mut self, chunk: Chunk) {
        hold(&mut self.unsaved, chunk, &self.shelf);
    }

    /// The same for a part of the command log, which is written first.
    pub fn save_log(&mut self, chunk: Chunk) {
        hold(&mut self.unsaved_logs, chunk, &self.shelf);
    }

    /// Learns which gateways can count windows again.
    pub fn follow(&mut self, copies: Copies) {
        self.recount.follow(copies);
    }

    pub fn on_message(&mut self, from: NodeId, message: HistoryMessage, out: &mut Outbox) {
        let is_recount = matches!(message, HistoryMessage::Recounted(_));
        if from.role != if is_recount { Role::Gateway } else { Role::Aggregator } || !self.is_indexed() {
            return;
        }
        match message {
            HistoryMessage::List => out.send(from, self.catalog(Bound::Unbounded)),
            HistoryMessage::ListAfter(name) => {
                if let Some(key) = ChunkKey::from_file_name(&name) {
                    out.send(from, self.catalog(Bound::Excluded(key)));
                }
            }
            HistoryMessage::Catalog(catalog) => {
                let keys = catalog.iter().filter_map(|(name, theirs)| {
                    ChunkKey::from_file_name(name).filter(|key| self.wants(*key, *theirs))
                });
                let better: Vec<_> = keys.collect();
                let last = catalog.last().filter(|_| catalog.len() >= CATALOG_PAGE);
                self.repair.on_catalog(
                    from,
                    better,
                    last.and_then(|(name, _)| ChunkKey::from_file_name(name)),
                );
            }
            HistoryMessage::Fetch(name) => {
                if let Some(chunk) = ChunkKey::from_file_name(&name).and_then(|key| self.check(key)) {
                    out.send(from, Message::History(HistoryMessage::File(format::encode(&chunk).into())));
                }
            }
            HistoryMessage::File(bytes) => {
                if let Ok(chunk) = format::decode(&bytes) {
                    self.repair.on_file(chunk.key);
                    self.shelf.repaired.fetch_add(1, Relaxed);
                    self.save(chunk);
                }
            }
            HistoryMessage::Recounted(answer) => self.recount.on_recounted(from, &answer),
        }
    }

    /// Does a bounded piece of work, and returns whether more is waiting. `peers` are the other aggregators.
    pub fn tick(&mut self, now: Mono, window: Window, peers: &[NodeId], out: &mut Outbox) -> bool {
        self.window = window;
        if !self.is_indexed() {
            return self.index();
        }
        let suspect = lock(&self.shelf.suspect).take();
        if let Some(key) = suspect {
            self.check(key);
        }
        let removes = self.retain(now);
        let logged = now >= self.retry && self.write_log(now);
        let worked = now >= self.retry && (self.write_one(now) || self.sum_one());
        // While the disk is full, fetching more would only push older chunks out of memory.
        if now >= self.retry {
            self.repair.tick(now, peers, out);
        }
        if now >= self.next_scrub {
            self.next_scrub = now + SCRUB_EVERY;
            self.scrub();
        }
        // Another aggregator's chunk costs less than the gateways' logs.
        let recounts = self.repair.is_done() && self.unsaved.is_empty() && self.recount(now, out);
        if self.repair.is_done() && self.unsaved.is_empty() && !self.recount.is_awaited(now) {
            self.shelf.whole.store(true, Relaxed);
        }
        removes || logged || worked || recounts
    }

    /// Returns whether more work is waiting.
    fn recount(&mut self, now: Mono, out: &mut Outbox) -> bool {
        let stored = |key| self.shelf.entries().get(&key).and_then(|entry| entry.summary);
        let kept = (self.removed_until[Step::Window as usize], self.window);
        let Some(chunk) = self.recount.tick(now, kept, stored, out) else {
            return self.recount.is_busy(now);
        };
        self.save(chunk);
        true
    }

    /// Writes all that it can before an orderly stop.
    pub fn finish(&mut self, now: Mono) {
        while self.unindexed.is_some() && (self.write_log(now) || self.write_one(now)) {}
    }

    fn catalog(&self, start: Bound<ChunkKey>) -> Message {
        let entries = self.shelf.entries();
        let known = entries
            .range((start, Bound::Unbounded))
            .filter_map(|(key, entry)| Some((key.file_name(), entry.summary?)));
        Message::History(HistoryMessage::Catalog(known.take(CATALOG_PAGE).collect()))
    }

    fn is_indexed(&self) -> bool {
        self.unindexed.as_ref().is_some_and(Vec::is_empty)
    }

    fn index(&mut self) -> bool {
        if self.unindexed.is_none() {
            let listed = self.shelf.list();
            self.unindexed = listed.inspect_err(|error| tracing::warn!("can't list history: {error}")).ok();
        }
        for _ in 0..HEADERS_PER_TICK {
            let Some(key) = self.unindexed.as_mut().and_then(Vec::pop) else { break };
            if let Err(error) = self.shelf.index(key) {
                self.on_error(&error);
            }
            // Coarser chunks sort later, so they are indexed first.
            self.unsummed.extend(key.parent().filter(|parent| !self.shelf.entries().contains_key(parent)));
        }
        self.unindexed.is_some()
    }

    fn wants(&self, key: ChunkKey, theirs: ChunkSummary) -> bool {
        let ours = self.shelf.entries().get(&key).and_then(|entry| entry.summary).unwrap_or_default();
        let end = key.windows().end;
        if end <= self.removed_until[key.series().index()] {
            false
        } else if !self.is_closed(key) && end.plus(nordlicht_wire::HORIZON_WINDOWS) > self.window {
            // The gateways still publish these windows, but a controller that has restarted repeats no command.
            theirs.commands > ours.commands
        } else {
            if ours.grades == 0 && theirs.grades > 0 {
                self.shelf.whole.store(false, Relaxed);
            }
            theirs.readings > ours.readings || theirs.commands > ours.commands || theirs.grades > ours.grades
        }
    }

    /// The chunk's windows have all left memory.
    fn is_closed(&self, key: ChunkKey) -> bool {
        key.windows().end.plus(KEPT_WINDOWS) < self.window
    }

    /// The stored chunk, if it is sound.
    fn check(&mut self, key: ChunkKey) -> Option<Chunk> {
        self.shelf.load(key).inspect_err(|error| _ = self.on_error(error)).ok()?
    }

    /// Returns whether the chunk was given up, to be made again from finer ones and other aggregators.
    fn on_error(&mut self, error: &ShelfError) -> bool {
        let Some(key) = error.lost() else {
            tracing::warn!("history: {error}");
            return false;
        };
        tracing::error!("history: {error}; asking the other aggregators for it");
        self.shelf.whole.store(false, Relaxed);
        self.shelf.damaged.fetch_add(1, Relaxed);
        self.shelf.remove(key);
        self.unsummed
            .extend(Some(key).filter(|key| key.step != Step::Window && key.series() != Series::Commands));
        self.repair.start_round();
        self.recount.start_over();
        true
    }

    fn write_log(&mut self, now: Mono) -> bool {
        let Some((_, chunk)) = self.unsaved_logs.pop_last() else { return false };
        self.write(now, chunk).map_err(|chunk| self.save_log(chunk)).is_ok()
    }

    fn write_one(&mut self, now: Mono) -> bool {
        let Some((_, chunk)) = self.unsaved.pop_last() else { return false };
        self.write(now, chunk).map_err(|chunk| self.save(chunk)).is_ok()
    }

    /// Gives the chunk back if the disk refuses it.
    fn write(&mut self, now: Mono, mut chunk: Chunk) -> Result<(), Chunk> {
        let key = chunk.key;
        let stored =
            self.shelf.load(key).or_else(|error| if self.on_error(&error) { Ok(None) } else { Err(error) });
        let written = stored.and_then(|stored| {
            stored.iter().for_each(|stored| chunk.merge(stored));
            if stored.as_ref() == Some(&chunk) { Ok(()) } else { self.shelf.store(&chunk) }
        });
        if let Err(error) = &written {
            tracing::warn!("can't write history: {error}");
            self.shelf.write_failures.fetch_add(1, Relaxed);
            self.retry = now + RETRY_AFTER;
            return Err(chunk);
        }
        self.unsummed.extend(key.parent());
        Ok(())
    }

    fn sum_one(&mut self) -> bool {
        let Some(key) = self.unsummed.iter().copied().find(|key| self.is_closed(*key)) else { return false };
        self.unsummed.remove(&key);
        match Reader::of_shelf(&self.shelf).sum_chunk(key) {
            Ok(chunk) if chunk.summary() != ChunkSummary::default() => self.save(chunk),
            Ok(_) => {}
            Err(error) => {
                if self.on_error(&error) {
                    self.unsummed.insert(key);
                }
            }
        }
        true
    }

    /// Goes from the newest chunk to the oldest, since a power cut harms the newest.
    fn scrub(&mut self) {
        let entries = self.shelf.entries();
        let older = self.scrubbed.and_then(|last| entries.range(..last).next_back());
        self.scrubbed = older.or(entries.last_key_value()).map(|(key, _)| *key);
        drop(entries);
        if let Some(key) = self.scrubbed {
            self.check(key);
        }
    }
}

fn hold(unsaved: &mut BTreeMap<ChunkKey, Chunk>, chunk: Chunk, shelf: &Shelf) {
    unsaved.entry(chunk.key).and_modify(|held| held.merge(&chunk)).or_insert(chunk);
    if unsaved.len() > MAX_UNSAVED {
        unsaved.pop_first();
        shelf.dropped.fetch_add(1, Relaxed);
    }
}
