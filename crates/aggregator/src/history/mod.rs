//! History: each region's chunks on disk, and the one writer of them all.

mod absences;
pub mod archived;
mod aside;
mod assignment;
mod comparison;
mod damage;
mod files;
pub(crate) mod format;
mod handover;
mod legacy;
mod megawatts;
mod mirror;
mod recount;
mod region;
mod repair;
mod retention;
mod shared;
mod survey;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

pub(crate) use absences::Causes;
pub use assignment::{Assignment, Memory};
pub use files::{FileError, HistoryStore, RegionFiles, file_name, parse_file_name};
pub use mirror::Mirror;
use nordlicht_core::message::history::{Absences, FilesMessage, HistoryMessage};
use nordlicht_core::message::history::{AggregatorReport, RegionReport};
use nordlicht_core::message::sealed::{Memo, SealedMessage};
use nordlicht_core::{Message, Mono, NodeId, Outbox, Role, lock};
use nordlicht_store::memos;
use nordlicht_wire::RegionId;
use region::RegionHistory;
pub use region::Retention;

use crate::Repeated;
use crate::window::chunk::{Chunk, ChunkKey};

const RETRY_AFTER: Duration = Duration::from_secs(1);
/// One chunk is checked this often, so that damage is found before someone asks for it.
const SCRUB_EVERY: Duration = Duration::from_secs(1);
/// What a crash takes of the absences is found again.
const ABSENCES_EVERY: Duration = Duration::from_secs(30);

/// It waits for the disk, so its driver gives it a thread of its own.
pub struct HistoryWriter {
    store: Arc<HistoryStore>,
    retention: Retention,
    assignment: Option<Assignment>,
    regions: BTreeMap<RegionId, RegionHistory>,
    /// The files of format 1, which have all regions, oldest first. `None` until the folder has been listed.
    unsplit: Option<Vec<ChunkKey>>,
    /// Some of those could not be split, and are left alone.
    has_leftovers: bool,
    has_archive: bool,
    journal_is_behind: bool,
    retry: Mono,
    /// Since when the disk has failed to read a file that belongs to no one region.
    ailing_since: Option<Mono>,
    next_absences: Mono,
    next_salvage: Mono,
    /// How many chunks had been dropped when the regions last started over.
    dropped: u64,
    /// The region that worked last. They take turns.
    worked: RegionId,
    last_id: u64,
    scrubs: usize,
    next_scrub: Mono,
}

impl HistoryWriter {
    pub fn new(store: Arc<HistoryStore>, retention: Retention, boot: u64) -> Self {
        let (assignment, regions, unsplit, has_leftovers, journal_is_behind) = Default::default();
        let (retry, worked, scrubs, next_scrub) = Default::default();
        let (ailing_since, next_absences, next_salvage, dropped) = Default::default();
        let last_id = boot >> 1;
        Self {
            store,
            retention,
            assignment,
            regions,
            unsplit,
            has_leftovers,
            has_archive: false,
            journal_is_behind,
            retry,
            ailing_since,
            next_absences,
            next_salvage,
            dropped,
            worked,
            last_id,
            scrubs,
            next_scrub,
        }
    }

    /// From now on it sends questions to the gateway [`nordlicht_core::catalogue::ARCHIVE`] too. Its driver
    /// answers those with [`archived::count`].
    pub fn use_archive(&mut self) {
        self.has_archive = true;
    }

    /// Merges a chunk into what is stored, at a later tick.
    pub fn save(&mut self, region: RegionId, chunk: Chunk) {
        self.region(region).save(chunk);
    }

    /// The same for a part of the command log, which is written first.
    pub fn save_log(&mut self, region: RegionId, chunk: Chunk) {
        self.region(region).save_log(chunk);
        self.journal_is_behind = true;
    }

    /// Merges a chunk from the archive at once, so that it pushes out nothing that the disk has yet to take.
    pub fn restore(&mut self, now: Mono, region: RegionId, chunk: Chunk) {
        if self.is_split() && self.assignment.as_ref().is_some_and(|it| it.regions.contains_key(&region)) {
            _ = self.region(region).write(now, chunk);
        }
    }

    pub fn make_up(&mut self, now: Mono, Repeated(region, remade): Repeated) {
        self.region(region).make_up(now, remade);
    }

    /// The chunks that may lack megawatts which the gateways have, for [`crate::Aggregator::want_megawatts`].
    pub fn take_unbalanced(&mut self) -> Vec<(RegionId, ChunkKey)> {
        let is_owned = |id| self.assignment.as_ref().is_some_and(|it| it.regions.contains_key(id));
        let owned = self.regions.iter_mut().filter(|(id, _)| is_owned(id));
        owned
            .flat_map(|(&id, region)| region.take_unbalanced().into_iter().map(move |key| (id, key)))
            .collect()
    }

    /// It must have been given every chunk that was made before this assignment.
    pub fn follow(&mut self, assignment: Assignment) {
        assignment.regions.keys().for_each(|region| _ = self.region(*region));
        for region in self.regions.values_mut() {
            region.follow(&assignment);
            region.recount.has_archive = self.has_archive;
        }
        self.assignment = Some(assignment);
    }

    pub fn on_message(&mut self, now: Mono, from: NodeId, message: HistoryMessage, out: &mut Outbox) {
        if let (Role::Coordinator, HistoryMessage::KeepMemo(memo)) = (from.role, &message) {
            return out.send(from, Message::Sealed(self.keep_memo(memo.as_ref())));
        }
        let Some(assignment) = self.assignment.as_ref().filter(|_| self.is_split()) else { return };
        match (from.role, message) {
            (Role::Aggregator, HistoryMessage::Files(id, message)) => {
                let Some(region) = self.regions.get_mut(&id) else { return };
                let absences = matches!(message, FilesMessage::List { after: None })
                    .then(|| FilesMessage::Absences(Absences::clone(&region.files.absences())));
                let (answer, mut checksums) = (region.on_message(now, from.index, message), None);
                if let Some(FilesMessage::Catalog { chunks, .. }) = &answer {
                    let known = chunks
                        .iter()
                        .filter_map(|(name, _)| Some((name.clone(), region.files.checksum(name)?)));
                    checksums = Some(FilesMessage::Checksums(known.collect()));
                }
                for answer in [absences, checksums, answer].into_iter().flatten() {
                    out.send(from, Message::History(HistoryMessage::Files(id, answer)));
                }
            }
            (Role::Gateway, HistoryMessage::Recounted(answer)) => {
                let place =
                    answer.question.feeders.first().and_then(|feeder| assignment.layout.place(*feeder));
                if let Some(region) = place.and_then(|(region, _)| self.regions.get_mut(&region)) {
                    region.recount.on_recounted(from, &answer);
                }
            }
            _ => {}
        }
    }

    /// Without an assignment the folder may not be this node's, so nothing is saved.
    fn keep_memo(&self, memo: Option<&Memo>) -> SealedMessage {
        let disk = &*self.store.disk;
        let saved = memo.filter(|_| self.assignment.is_some()).and_then(|memo| memos::save(disk, memo).ok());
        SealedMessage::Memos { saved, all: memos::load(disk).unwrap_or_default() }
    }

    /// Does a bounded piece of work, and returns whether more is waiting.
    pub fn tick(&mut self, now: Mono, out: &mut Outbox) -> bool {
        let worked = self.work(now, out);
        let dropped = self.store.counters.dropped.load(Relaxed);
        if std::mem::replace(&mut self.dropped, dropped) != dropped {
            self.regions.values_mut().for_each(RegionHistory::start_over);
        }
        if let Some(assignment) = self.assignment.as_ref().filter(|_| self.is_split()) {
            *lock(&self.store.report) = Some(self.report(assignment));
        }
        self.store.counters.ticks.fetch_add(1, Relaxed);
        worked
    }

    fn work(&mut self, now: Mono, out: &mut Outbox) -> bool {
        if self.unsplit.is_none() {
            return self.list(now).inspect_err(|error| tracing::warn!("can't list history: {error}")).is_ok();
        }
        self.write_journal(now);
        if now >= self.next_absences {
            self.write_absences(now);
        }
        if now >= self.next_salvage && self.is_split() {
            if self.salvage(now) {
                return true;
            }
            self.next_salvage = now + SCRUB_EVERY;
        }
        let Some(assignment) = self.assignment.as_ref().filter(|_| self.is_split()) else {
            return self.regions.values_mut().any(|region| region.catch_up(now)) || self.split_one(now);
        };
        if now >= self.next_scrub {
            (self.next_scrub, self.scrubs) = (now + SCRUB_EVERY, self.scrubs + 1);
            let turn = self.scrubs % self.regions.len().max(1);
            self.regions.values_mut().nth(turn).into_iter().for_each(|region| region.scrub(now));
        }
        let mut ids = Vec::from_iter(self.regions.keys().copied());
        let turn = ids.partition_point(|id| *id <= self.worked);
        ids.rotate_left(turn);
        self.last_id += 1;
        retention::share(self.retention, assignment, &mut self.regions);
        let works = |id: &RegionId| {
            self.regions.get_mut(id).is_some_and(|it| it.tick(now, self.last_id, assignment, out))
        };
        let worked = ids.into_iter().find(works);
        self.worked = worked.unwrap_or(self.worked);
        worked.is_some()
    }

    /// Writes all that it can before an orderly stop.
    pub fn finish(&mut self, now: Mono) {
        if self.unsplit.is_some() || self.list(now).is_ok() {
            self.regions.values_mut().for_each(|region| region.finish(now));
            self.write_absences(now);
        }
    }

    fn is_split(&self) -> bool {
        self.unsplit.as_ref().is_some_and(Vec::is_empty)
    }

    fn region(&mut self, id: RegionId) -> &mut RegionHistory {
        self.regions.entry(id).or_insert_with(|| RegionHistory::new(self.store.region(id)))
    }

    fn report(&self, assignment: &Assignment) -> AggregatorReport {
        let each = self.regions.iter().filter_map(|(id, region)| {
            let report = region.report().or(self.has_leftovers.then(RegionReport::default))?;
            let is_refilled = assignment.regions.get(id).is_some_and(|memory| memory.is_refilled);
            Some((*id, RegionReport { ready: report.ready && is_refilled, ..report }))
        });
        AggregatorReport { map_version: assignment.map.version, regions: each.collect() }
    }

    fn list(&mut self, now: Mono) -> io::Result<()> {
        let (disk, mut stored) = (self.store.disk.clone(), BTreeMap::<_, Vec<_>>::new());
        let names = disk.list()?;
        self.store.aside.find(&names);
        for name in names.iter().filter(|name| [shared::JOURNAL, shared::ABSENCES].contains(&name.as_str())) {
            let is_sound = match files::read_file(&*disk, name) {
                Ok(bytes) => self.take_shared(name, &bytes),
                Err(error) if self.is_patient(now) => {
                    return Err(io::Error::other(format!("{name}: {error}")));
                }
                Err(_) => false,
            };
            if !is_sound {
                self.store.aside.put(&*disk, name)?;
                self.store.counters.damaged.fetch_add(1, Relaxed);
            }
        }
        self.ailing_since = None;
        for (region, key) in names.iter().filter_map(|name| parse_file_name(name)) {
            stored.entry(region).or_default().push(key);
        }
        stored.into_iter().for_each(|(region, keys)| self.region(region).find(keys));
        let mut unsplit = Vec::from_iter(names.iter().filter_map(|name| ChunkKey::from_file_name(name)));
        unsplit.sort_by_key(|key| key.windows().end);
        self.unsplit = Some(unsplit);
        Ok(())
    }

    /// Call it after a failed read. Returns whether to try that file again.
    fn is_patient(&mut self, now: Mono) -> bool {
        now.since(*self.ailing_since.get_or_insert(now)) < aside::SET_ASIDE_AFTER
    }

    /// Takes in the journal or the absences. Returns whether the file was sound.
    fn take_shared(&mut self, name: &str, bytes: &[u8]) -> bool {
        if name == shared::ABSENCES {
            let Some(regions) = shared::decode_absences(bytes) else { return false };
            regions.iter().for_each(|(region, absences)| self.region(*region).learn(absences));
            return true;
        }
        let Some(logs) = shared::decode_journal(bytes) else { return false };
        for (region, log) in logs {
            // Readers look only in the chunks' own files.
            self.region(region).save(Chunk::empty(log.key));
            self.region(region).save_log(log);
        }
        true
    }

    /// Tries one of the files that were set aside. Returns whether it is done with it.
    fn salvage(&mut self, now: Mono) -> bool {
        let Some(name) = self.store.aside.next() else { return false };
        let (disk, former) = (self.store.disk.clone(), aside::former_name(&name).unwrap_or_default());
        let read = files::read_file(&*disk, &name);
        let is_done = match (parse_file_name(former), read) {
            (_, Err(error)) if error.kind() == io::ErrorKind::NotFound => true,
            (Some((region, key)), Err(_)) => self.region(region).has_expired(key),
            (Some((region, key)), Ok(bytes)) => match (self.region(region), files::decode_chunk(key, &bytes))
            {
                (region, Ok(chunk)) => region.write(now, chunk).is_ok(),
                // It has been read twice, and is damaged.
                (region, Err(_)) => region.files.summary(key).is_some() || region.has_expired(key),
            },
            (None, Err(_)) => false,
            (None, Ok(bytes)) => {
                self.take_shared(former, &bytes);
                self.journal_is_behind = true;
                self.write_journal(now);
                self.write_absences(now) && !self.journal_is_behind
            }
        };
        let before = self.store.aside.count();
        if is_done {
            self.store.aside.remove(&*disk, &name);
        }
        self.store.aside.count() < before
    }

    /// Returns whether the disk has them.
    fn write_absences(&mut self, now: Mono) -> bool {
        if !self.regions.values().any(|region| region.has_learnt) {
            return true;
        }
        self.next_absences = now + ABSENCES_EVERY;
        let each = self.regions.iter().map(|(id, it)| (*id, Absences::clone(&it.files.absences())));
        let written = shared::write_absences(&*self.store.disk, &Vec::from_iter(each));
        match &written {
            Ok(()) => self.regions.values_mut().for_each(|region| region.has_learnt = false),
            Err(error) => self.on_write_error(shared::ABSENCES, error),
        }
        written.is_ok()
    }

    fn on_write_error(&self, name: &str, error: &io::Error) {
        tracing::warn!("can't write history: {name}: {error}");
        self.store.counters.write_failures.fetch_add(1, Relaxed);
    }

    fn write_journal(&mut self, now: Mono) {
        if !self.journal_is_behind || now < self.retry {
            return;
        }
        let logs = self.regions.iter().flat_map(|(id, region)| region.logs.values().map(|log| (*id, log)));
        match shared::write_journal(&*self.store.disk, logs) {
            Ok(()) => self.journal_is_behind = false,
            Err(error) => {
                self.on_write_error(shared::JOURNAL, &error);
                self.retry = now + RETRY_AFTER;
            }
        }
    }
}
