//! One region's history: chunks on disk, their coarser sums, and repair from its other owners and the gateways.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use nordlicht_api::reply::Step;
use nordlicht_core::message::history::{
    Absences, CATALOG_PAGE, ChunkSummary, FilesMessage, HistoryMessage, RegionReport,
};
use nordlicht_core::time::Ageing;
use nordlicht_core::{Message, Mono, NodeState, Outbox, Role};
use nordlicht_wire::{HORIZON_WINDOWS, Window};

use super::absences::Survey;
use super::comparison::Differences;
use super::files::{Entry, FileError, RegionFiles};
use super::recount::{Counted, Recount};
use super::repair::{FILES_AT_ONCE, Repair};
use super::{Assignment, format};
use crate::live::recent::KEPT_WINDOWS;
use crate::query::reader::Reader;
use crate::window::balance::Balance;
use crate::window::chunk::{Chunk, ChunkKey, Grade, Shortfall};

/// Chunks held in memory while the disk refuses them. Beyond it the oldest is dropped, and repaired later.
const MAX_UNSAVED: usize = 128;
const HEADERS_PER_TICK: usize = 500;
pub(super) const RETRY_AFTER: Duration = Duration::from_secs(1);
/// A chunk's commands leave the journal for its own file this long after its end, unless its totals take them along.
const JOURNAL_WINDOWS: u64 = 15;

pub struct RegionHistory {
    pub(super) files: Arc<RegionFiles>,
    /// With this region's share of the bytes.
    pub(super) retention: Retention,
    /// The aggregator's regions together are over the limit.
    pub(super) needs_room: bool,
    /// Chunks whose header has not been read yet.
    unindexed: Vec<ChunkKey>,
    pub(super) unsaved: BTreeMap<ChunkKey, Chunk>,
    /// Parts of the command log that only the journal has.
    pub(super) logs: BTreeMap<ChunkKey, Chunk>,
    pub(super) retry: Mono,
    /// The last write failed.
    pub(super) failing: bool,
    /// Files that the disk has failed to read, each with since when.
    pub(super) ailing: BTreeMap<ChunkKey, Mono>,
    pub(super) next_read: Mono,
    pub(super) survey: Survey,
    pub(super) next_survey: Mono,
    /// Its absences have grown since they were saved.
    pub(super) has_learnt: bool,
    /// Coarser chunks that lack something that a finer one has.
    pub(super) unsummed: BTreeSet<ChunkKey>,
    /// Chunks that may lack megawatts which the gateways have.
    pub(super) unbalanced: BTreeSet<ChunkKey>,
    /// For each series, retention has removed everything that ends by this window.
    pub(super) removed_until: [Window; 4],
    pub(super) ageing: Ageing,
    pub(super) next_ageing: Mono,
    pub(super) window: Window,
    is_owned: bool,
    /// It had nothing of the region when it took it.
    is_new: bool,
    repair: Repair,
    /// The chunks on the next page of a peer's catalog whose megawatts are not those here.
    differing: BTreeSet<String>,
    /// The peers of which all that was fetched is on the disk.
    fetched_from: Vec<u16>,
    pub(super) recount: Recount,
    differences: Differences,
    pub(super) handover: Option<Handover>,
    scrubbed: Option<ChunkKey>,
}

impl RegionHistory {
    pub fn new(files: Arc<RegionFiles>) -> Self {
        Self {
            files,
            retention: Retention::default(),
            needs_room: false,
            unindexed: Vec::new(),
            unsaved: BTreeMap::new(),
            logs: BTreeMap::new(),
            retry: Mono(0),
            failing: false,
            ailing: BTreeMap::new(),
            next_read: Mono(0),
            survey: Survey::default(),
            next_survey: Mono(0),
            has_learnt: false,
            unsummed: BTreeSet::new(),
            unbalanced: BTreeSet::new(),
            removed_until: [Window(0); 4],
            ageing: Ageing::default(),
            next_ageing: Mono(0),
            window: Window(0),
            is_owned: false,
            is_new: false,
            repair: Repair::default(),
            differing: BTreeSet::new(),
            fetched_from: Vec::new(),
            recount: Recount::default(),
            differences: Differences::default(),
            handover: None,
            scrubbed: None,
        }
    }

    /// Learns which chunks the folder has.
    pub fn find(&mut self, mut stored: Vec<ChunkKey>) {
        stored.sort_unstable();
        stored.iter().for_each(|key| self.files.enter(*key, Some(Entry::default())));
        (self.unindexed, self.is_new) = (stored, false);
    }

    /// Merges a chunk into what is stored, at a later tick.
    pub fn save(&mut self, chunk: Chunk) {
        self.differences.note(hold(&mut self.unsaved, chunk, &self.files));
    }

    pub fn save_log(&mut self, chunk: Chunk) {
        hold(&mut self.logs, chunk, &self.files);
    }

    /// Call it before anything else with each new assignment.
    pub fn follow(&mut self, assignment: &Assignment) {
        let (is_owned, region) = (assignment.regions.contains_key(&self.files.region), self.files.region);
        if std::mem::replace(&mut self.is_owned, is_owned) != is_owned {
            (self.repair, self.fetched_from, self.recount, self.handover) = Default::default();
            self.is_new = self.files.entries().is_empty();
            self.files.whole.store(false, Relaxed);
        }
        self.window = assignment.window;
        self.recount.held_from = assignment.regions.get(&region).map_or(Window::NEVER, |memory| memory.from);
        self.recount.follow(assignment.layout.feeders(region), assignment.copies.clone());
    }

    /// `None` if it has nothing to do with the region.
    pub fn report(&self) -> Option<RegionReport> {
        let is_empty = self.files.entries().is_empty() && self.unsaved.is_empty() && self.logs.is_empty();
        let ready = self.files.is_whole() && !self.failing && self.ailing.is_empty();
        (self.is_owned || !is_empty).then(|| RegionReport { ready, fetched_from: self.fetched_from.clone() })
    }

    /// Some chunk has not reached the disk, or has left it.
    pub fn start_over(&mut self) {
        self.files.whole.store(false, Relaxed);
        self.repair.start_over();
        self.fetched_from.clear();
        self.recount.start_over();
    }

    /// Returns the answer, if there is one.
    pub fn on_message(&mut self, now: Mono, from: u16, message: FilesMessage) -> Option<FilesMessage> {
        match message {
            FilesMessage::Absences(theirs) => self.learn(&theirs),
            _ if !self.unindexed.is_empty() => {}
            FilesMessage::Saved { id } => self.on_saved(from, id),
            // One that is handing its files over could pass for having had none.
            _ if !self.is_owned => {}
            FilesMessage::List { after } => {
                self.write_logs(now);
                let start = after
                    .as_deref()
                    .and_then(ChunkKey::from_file_name)
                    .map_or(Bound::Unbounded, Bound::Excluded);
                let entries = self.files.entries();
                let known = entries.range((start, Bound::Unbounded));
                let known = known.filter_map(|(key, entry)| Some((key.file_name(), entry.summary?)));
                return Some(FilesMessage::Catalog { after, chunks: known.take(CATALOG_PAGE).collect() });
            }
            FilesMessage::Checksums(mut theirs) => {
                theirs.retain(|(name, theirs)| self.files.checksum(name).is_some_and(|ours| ours != *theirs));
                self.differing = theirs.into_iter().map(|(name, _)| name).collect();
            }
            FilesMessage::Catalog { after, chunks } => {
                let differing = std::mem::take(&mut self.differing);
                if self.repair.awaits(from, &after) {
                    self.write_logs(now);
                    let better = chunks.iter().filter_map(|(name, theirs)| {
                        ChunkKey::from_file_name(name)
                            .filter(|key| self.wants(*key, *theirs, differing.contains(name)))
                    });
                    let last = chunks.last().filter(|_| chunks.len() >= CATALOG_PAGE);
                    self.repair.on_catalog(better.collect(), last.map(|(name, _)| name.clone()));
                }
            }
            FilesMessage::Fetch(asked) => {
                let keys = asked.iter().take(FILES_AT_ONCE).filter_map(|name| ChunkKey::from_file_name(name));
                // An answer without a file would pass for its loss.
                let chunks = keys.map(|key| self.check(now, key)).collect::<Result<Vec<_>, _>>().ok()?;
                let files = chunks.iter().flatten().map(|chunk| format::encode(chunk).into()).collect();
                return Some(FilesMessage::Fetched { asked, files });
            }
            FilesMessage::Fetched { asked, files } => {
                for mut chunk in files.iter().filter_map(|bytes| format::decode(bytes).ok()) {
                    // Of two final rows the stored one stands, so a peer's higher count must first take that mark back.
                    let is_outnumbered = |own: ChunkSummary| {
                        chunk.key.is_final(own) && own.readings < chunk.summary().readings
                    };
                    if self.files.summary(chunk.key).is_some_and(is_outnumbered) {
                        chunk.rows.iter_mut().for_each(|(grade, _)| *grade = Grade::Open.min(*grade));
                    }
                    self.files.counters.repaired.fetch_add(1, Relaxed);
                    // The peer may leave before the gateways have answered it.
                    if Balance::falls_short_in(chunk.summary()) {
                        self.want_megawatts(chunk.key);
                    }
                    self.save(chunk);
                }
                self.repair.on_fetched(from, &asked);
            }
            FilesMessage::HandOver { id, files } => {
                let mut chunks = files.iter().map(|bytes| format::decode(bytes));
                let is_saved = chunks.all(|chunk| chunk.is_ok_and(|chunk| self.write(now, chunk).is_ok()));
                return is_saved.then_some(FilesMessage::Saved { id });
            }
        }
        None
    }

    /// Reads some headers or writes one chunk, and returns whether it did.
    pub fn catch_up(&mut self, now: Mono) -> bool {
        if !self.unindexed.is_empty() {
            return now >= self.next_read && self.index(now);
        }
        let is_due =
            |key: &&ChunkKey| !self.is_owned || key.windows().end.plus(JOURNAL_WINDOWS) <= self.window;
        if self.unsaved.is_empty()
            && let Some(&key) = self.logs.keys().find(is_due)
        {
            self.save(Chunk::empty(key));
        }
        now >= self.retry && self.write_one(now)
    }

    /// Does a bounded piece of work, and returns whether more is waiting. `id` is a number that has never been used.
    pub fn tick(&mut self, now: Mono, id: u64, assignment: &Assignment, out: &mut Outbox) -> bool {
        let (region, wrote) = (self.files.region, self.catch_up(now));
        self.check_absences(assignment);
        if !self.unindexed.is_empty() {
            return wrote;
        }
        self.read_again(now);
        let owners = assignment.map.owners(region);
        let mut send = |to: u16, message| {
            out.send(Role::Aggregator.node(to), Message::History(HistoryMessage::Files(region, message)));
        };
        if !self.is_owned {
            if !wrote && let Some((owners, message)) = self.hand_over(now, id, &owners.serving) {
                for owner in owners {
                    send(owner, FilesMessage::Absences(Absences::clone(&self.files.absences())));
                    send(owner, message.clone());
                }
            }
            return wrote;
        }
        if now >= self.next_survey {
            self.survey(now, assignment);
        }
        let worked = self.retain(now) || wrote || now >= self.retry && self.sum_one(now);
        // While the disk is full or slow, fetching more would only push older chunks out of memory.
        if self.unsaved.len() < FILES_AT_ONCE && now >= self.retry {
            let runs = |it| {
                assignment
                    .map
                    .nodes
                    .get(&Role::Aggregator.node(it))
                    .is_some_and(|it| it.state != NodeState::Down)
            };
            // A newcomer may be the only one left that has the history.
            let peers = owners.receivers().filter(|it| *it != assignment.me).map(|it| (it, runs(it)));
            self.repair.is_joining = owners.joining == Some(assignment.me);
            if let Some((peer, message)) = self.repair.tick(now, &Vec::from_iter(peers)) {
                send(peer, message);
            }
        }
        if !self.unsaved.is_empty() {
            return worked;
        }
        self.fetched_from = self.repair.caught_up_with();
        // Another aggregator's chunk costs less than the gateways' logs.
        let recounts = self.repair.is_done() && self.recount(now, assignment, out);
        if self.repair.is_done() && self.unsaved.is_empty() {
            self.differences.tell(now, (region, &self.recount), assignment, out);
        }
        // With nobody to fetch from, all that a new owner can have comes from the gateways, however long that takes.
        let is_alone = !self.fetched_from.iter().any(|it| owners.serving.contains(it));
        let is_awaited = match owners.joining == Some(assignment.me) {
            // It has shown nothing yet, and needs only what the owners have.
            true => is_alone,
            false => self.recount.is_awaited(now) || self.is_new && is_alone && self.recount.is_counting(),
        };
        if self.repair.is_done() && self.unsaved.is_empty() && !is_awaited {
            self.files.whole.store(true, Relaxed);
        }
        worked || recounts
    }

    /// Returns whether more work is waiting.
    fn recount(&mut self, now: Mono, assignment: &Assignment, out: &mut Outbox) -> bool {
        let kept = (Step::ALL.map(|step| self.removed_until[step as usize]), self.window);
        let Counted { chunks, off } = self.recount.tick(now, kept, &self.files, out);
        let worked = !chunks.is_empty() || self.recount.is_busy(now);
        self.learn_off(off.into_iter().map(|it| (it.start, it.end)).collect(), assignment);
        for mut chunk in chunks {
            self.differences.compare_beside_losses(&chunk, &self.files, assignment);
            self.differences.take_surpluses(&mut chunk, &self.files, assignment);
            if chunk.summary().readings > 0 {
                self.want_megawatts(chunk.key);
            }
            self.save(chunk);
        }
        worked
    }

    /// Writes all that it can before an orderly stop.
    pub fn finish(&mut self, now: Mono) {
        while self.write_one(now) {}
        self.write_logs(now);
    }

    /// Into the chunks' own files, which alone are compared with the other owner's.
    fn write_logs(&mut self, now: Mono) {
        for key in Vec::from_iter(self.logs.keys().copied()) {
            _ = self.write(now, Chunk::empty(key));
        }
    }

    /// Returns whether it got on. A disk that fails to read one header is given time before the next.
    fn index(&mut self, now: Mono) -> bool {
        for _ in 0..HEADERS_PER_TICK {
            let Some(&key) = self.unindexed.last() else { break };
            match self.files.index(key) {
                Ok(()) => _ = self.ailing.remove(&key),
                Err(error) if !self.on_error(now, &error) && error.is_unreadable() => return false,
                Err(_) => {}
            }
            self.unindexed.pop();
            // An earlier life may have counted it, and ended before every gateway had given them.
            if self.files.summary(key).is_some_and(Balance::falls_short_in) {
                self.want_megawatts(key);
            }
            // Coarser chunks sort later, so they are indexed first.
            let is_open =
                |parent: &ChunkKey| self.files.summary(*parent).is_none_or(|it| !parent.is_final(it));
            self.unsummed.extend(key.parent().filter(is_open));
        }
        true
    }

    fn wants(&self, key: ChunkKey, theirs: ChunkSummary, megawatts_differ: bool) -> bool {
        let ours = self.files.summary(key).unwrap_or_default();
        // Where ours weighs more, the peer fetches it first.
        let has_news =
            theirs.commands > ours.commands || theirs.commands == ours.commands && megawatts_differ;
        let end = key.windows().end;
        if end <= self.removed_until[key.series().index()] {
            false
        } else if !self.is_closed(key) && end.plus(HORIZON_WINDOWS) > self.window {
            // The gateways still publish these windows, but a controller that has restarted repeats no command.
            has_news
        } else {
            if ours.grades == 0 && theirs.grades > 0 {
                self.files.whole.store(false, Relaxed);
            }
            theirs.readings > ours.readings || has_news || theirs.grades > ours.grades
        }
    }

    /// The chunk's windows have all left memory.
    pub(super) fn is_closed(&self, key: ChunkKey) -> bool {
        key.windows().end.plus(KEPT_WINDOWS) < self.window
    }

    fn write_one(&mut self, now: Mono) -> bool {
        let Some((_, chunk)) = self.unsaved.pop_last() else { return false };
        self.write(now, chunk).map_err(|chunk| self.save(chunk)).is_ok()
    }

    /// Gives the chunk back if the disk refuses it.
    pub(super) fn write(&mut self, now: Mono, mut chunk: Chunk) -> Result<(), Chunk> {
        let key = chunk.key;
        self.handover = None;
        self.logs.get(&key).inspect(|log| _ = chunk.merge(log));
        // A file that seemed to be gone may be back.
        let stored = match self.files.read(key) {
            Err(error) if error.is_gone() && self.files.summary(key).is_none() => Ok(None),
            Err(error) if self.on_error(now, &error) => Ok(None),
            read => read.map(Some),
        };
        let written = stored.and_then(|stored| {
            if let Some(stored) = &stored {
                if chunk
                    .balances()
                    .zip(stored.balances())
                    .filter_map(|(a, b)| a.zip(b))
                    .any(|(a, b)| a.complements(b))
                {
                    self.want_megawatts(key);
                }
                self.differences.note(chunk.merge(stored));
            }
            let summary = chunk.summary();
            // An earlier release has weighed megawatts differently in the header.
            let is_stored = stored.as_ref() == Some(&chunk) && self.files.summary(key) == Some(summary);
            if is_stored || summary == ChunkSummary::default() { Ok(()) } else { self.files.store(&chunk) }
        });
        self.failing = written.is_err();
        if let Err(error) = &written {
            tracing::warn!("can't write history: {error}");
            self.files.counters.write_failures.fetch_add(1, Relaxed);
            self.retry = now + RETRY_AFTER;
            self.files.whole.store(false, Relaxed);
            return Err(chunk);
        }
        self.logs.remove(&key);
        self.unsummed.extend(key.parent());
        Ok(())
    }

    fn sum_one(&mut self, now: Mono) -> bool {
        let key = self.unsummed.iter().copied().find(|key| self.is_closed(*key));
        key.is_some_and(|key| self.sum(now, key))
    }

    /// Adds up a coarse chunk. Returns false if the disk fails to read its parts.
    pub(super) fn sum(&mut self, now: Mono, key: ChunkKey) -> bool {
        match Reader::of_files(&self.files).sum_chunk(key) {
            Ok(chunk) if chunk.summary() != ChunkSummary::default() => self.save(chunk),
            Ok(_) => {}
            Err(error) if self.on_error(now, &error) => return true,
            Err(FileError::Disk(..)) => {
                self.retry = now + RETRY_AFTER;
                return false;
            }
            Err(_) => {}
        }
        self.unsummed.remove(&key);
        true
    }

    /// Goes from the newest chunk to the oldest, since a power cut harms the newest.
    pub fn scrub(&mut self, now: Mono) {
        if !self.ailing.is_empty() {
            return;
        }
        let entries = self.files.entries();
        let older = self.scrubbed.and_then(|last| entries.range(..last).next_back());
        self.scrubbed = older.or(entries.last_key_value()).map(|(key, _)| *key);
        drop(entries);
        if let Some(Ok(Some(chunk))) = self.scrubbed.map(|key| self.check(now, key)) {
            let checksum = Some(chunk.checksum());
            self.files.entries().entry(chunk.key).and_modify(|entry| entry.checksum = checksum);
        }
    }
}

fn hold(unsaved: &mut BTreeMap<ChunkKey, Chunk>, chunk: Chunk, files: &RegionFiles) -> Vec<Shortfall> {
    let mut shortfalls = Vec::new();
    unsaved.entry(chunk.key).and_modify(|held| shortfalls = held.merge(&chunk)).or_insert(chunk);
    if unsaved.len() > MAX_UNSAVED {
        unsaved.pop_first();
        files.counters.dropped.fetch_add(1, Relaxed);
    }
    shortfalls
}

/// What the operator lets history take. `None` sets no limit.
#[derive(Clone, Copy, Debug, Default)]
pub struct Retention {
    /// In the order of [`Series::ALL`].
    pub age: [Option<Duration>; 4],
    /// Regions share it by their feeders. Once it is reached, those that are over their share lose their oldest
    /// chunks, of the first series that has any that a coarser step has added up.
    pub bytes: Option<u64>,
}

/// Files on their way. Any write to the region's files, or a change of its owners, voids it.
pub struct Handover {
    pub id: u64,
    pub keys: Vec<ChunkKey>,
    pub owners: Vec<u16>,
    /// Those that have yet to save them.
    pub awaited: Vec<u16>,
    pub retry: Mono,
}
