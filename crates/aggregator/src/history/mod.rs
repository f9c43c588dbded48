//! History: each region's chunks on disk, and the one writer of them all.

mod files;
pub(crate) mod format;
mod handover;
mod journal;
mod recount;
mod region;
mod repair;
mod retention;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

pub use files::{FileError, HistoryStore, RegionFiles, file_name, parse_file_name};
use format::FormatError;
use nordlicht_core::message::history::HistoryMessage;
use nordlicht_core::message::history::{AggregatorReport, RegionReport};
use nordlicht_core::{ClusterMap, Message, Mono, NodeId, Outbox, Role, lock};
use nordlicht_wire::{RegionId, Window};
use region::RegionHistory;
pub use region::Retention;

use crate::chunk::{Chunk, ChunkKey};
use crate::{Copies, Layout, View};

const RETRY_AFTER: Duration = Duration::from_secs(1);
/// One chunk is checked this often, so that damage is found before someone asks for it.
const SCRUB_EVERY: Duration = Duration::from_secs(1);

/// What the writer needs to know of the aggregator.
#[derive(Clone)]
pub struct Assignment {
    pub me: u16,
    pub window: Window,
    pub map: Arc<ClusterMap>,
    pub layout: Arc<Layout>,
    pub copies: Arc<Copies>,
    /// The regions that it owns or is joining, each with whether memory has its last ten minutes.
    pub regions: BTreeMap<RegionId, bool>,
}

impl View {
    pub fn assignment(&self) -> Assignment {
        Assignment {
            me: self.me.index,
            window: self.time.window(),
            map: self.map.clone(),
            layout: self.layout.clone(),
            copies: Arc::new(self.copies.clone()),
            regions: self.regions.iter().map(|(id, region)| (*id, region.refilling().is_empty())).collect(),
        }
    }
}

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
    journal_is_behind: bool,
    retry: Mono,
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
        let last_id = boot >> 1;
        Self {
            store,
            retention,
            assignment,
            regions,
            unsplit,
            has_leftovers,
            journal_is_behind,
            retry,
            worked,
            last_id,
            scrubs,
            next_scrub,
        }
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

    /// It must have been given every chunk that was made before this assignment.
    pub fn follow(&mut self, assignment: Assignment) {
        assignment.regions.keys().for_each(|region| _ = self.region(*region));
        let weight = |region: &RegionId| 1 + assignment.layout.feeders(*region).len() as u64;
        let all: u64 = assignment.regions.keys().map(weight).sum();
        for (id, region) in &mut self.regions {
            let bytes = self.retention.bytes.map(|bytes| (bytes / all.max(1)).saturating_mul(weight(id)));
            region.retention = Retention { bytes, ..self.retention };
            region.follow(&assignment);
        }
        self.assignment = Some(assignment);
    }

    pub fn on_message(&mut self, now: Mono, from: NodeId, message: HistoryMessage, out: &mut Outbox) {
        let Some(assignment) = self.assignment.as_ref().filter(|_| self.is_split()) else { return };
        match (from.role, message) {
            (Role::Aggregator, HistoryMessage::Files(id, message)) => {
                if let Some(answer) =
                    self.regions.get_mut(&id).and_then(|it| it.on_message(now, from.index, message))
                {
                    out.send(from, Message::History(HistoryMessage::Files(id, answer)));
                }
            }
            (Role::Gateway, HistoryMessage::Recounted(answer)) => {
                let place = answer.feeders.first().and_then(|feeder| assignment.layout.place(*feeder));
                if let Some(region) = place.and_then(|(region, _)| self.regions.get_mut(&region)) {
                    region.recount.on_recounted(from, &answer);
                }
            }
            _ => {}
        }
    }

    /// Does a bounded piece of work, and returns whether more is waiting.
    pub fn tick(&mut self, now: Mono, out: &mut Outbox) -> bool {
        if self.unsplit.is_none() {
            return self.list().inspect_err(|error| tracing::warn!("can't list history: {error}")).is_ok();
        }
        self.write_journal(now);
        let Some(assignment) = self.assignment.as_ref().filter(|_| self.is_split()) else {
            return self.regions.values_mut().any(|region| region.catch_up(now)) || self.split_one(now);
        };
        if now >= self.next_scrub {
            (self.next_scrub, self.scrubs) = (now + SCRUB_EVERY, self.scrubs + 1);
            let turn = self.scrubs % self.regions.len().max(1);
            self.regions.values_mut().nth(turn).map(RegionHistory::scrub);
        }
        let mut ids = Vec::from_iter(self.regions.keys().copied());
        let turn = ids.partition_point(|id| *id <= self.worked);
        ids.rotate_left(turn);
        self.last_id += 1;
        let works = |id: &RegionId| {
            self.regions.get_mut(id).is_some_and(|it| it.tick(now, self.last_id, assignment, out))
        };
        let worked = ids.into_iter().find(works);
        self.worked = worked.unwrap_or(self.worked);
        *lock(&self.store.report) = Some(self.report(assignment));
        worked.is_some()
    }

    /// Writes all that it can before an orderly stop.
    pub fn finish(&mut self, now: Mono) {
        if self.unsplit.is_some() || self.list().is_ok() {
            self.regions.values_mut().for_each(|region| region.finish(now));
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
            Some((
                *id,
                RegionReport { ready: report.ready && assignment.regions.get(id) == Some(&true), ..report },
            ))
        });
        AggregatorReport { map_version: assignment.map.version, regions: each.collect() }
    }

    fn list(&mut self) -> io::Result<()> {
        let (names, mut stored) = (self.store.disk.list()?, BTreeMap::<_, Vec<_>>::new());
        for (region, key) in names.iter().filter_map(|name| parse_file_name(name)) {
            stored.entry(region).or_default().push(key);
        }
        stored.into_iter().for_each(|(region, keys)| self.region(region).find(keys));
        if names.iter().any(|name| name == journal::NAME) {
            let logs = journal::read(&*self.store.disk);
            self.store.counters.damaged.fetch_add(logs.is_none().into(), Relaxed);
            for (region, log) in logs.into_iter().flatten() {
                // Readers look only in the chunks' own files.
                self.region(region).save(Chunk::empty(log.key));
                self.region(region).save_log(log);
            }
        }
        let mut unsplit = Vec::from_iter(names.iter().filter_map(|name| ChunkKey::from_file_name(name)));
        unsplit.sort_by_key(|key| key.windows().end);
        self.unsplit = Some(unsplit);
        Ok(())
    }

    fn write_journal(&mut self, now: Mono) {
        if !self.journal_is_behind || now < self.retry {
            return;
        }
        let logs = self.regions.iter().flat_map(|(id, region)| region.logs.values().map(|log| (*id, log)));
        match journal::write(&*self.store.disk, logs) {
            Ok(()) => self.journal_is_behind = false,
            Err(error) => {
                tracing::warn!("can't write history: {}: {error}", journal::NAME);
                self.store.counters.write_failures.fetch_add(1, Relaxed);
                self.retry = now + RETRY_AFTER;
            }
        }
    }

    /// Replaces the newest file of format 1 with one for each region. Returns whether it got on.
    fn split_one(&mut self, now: Mono) -> bool {
        let key = self.unsplit.as_ref().and_then(|keys| keys.last().copied()).filter(|_| now >= self.retry);
        let (Some(key), Some(Assignment { map, layout, .. })) = (key, self.assignment.clone()) else {
            return false;
        };
        let (name, disk) = (key.file_name(), self.store.disk.clone());
        let read = files::read_file(&*disk, &name).map_err(|error| FileError::Disk(key, error));
        let named = |chunk: Chunk| if chunk.key == key { Ok(chunk) } else { Err(FormatError::Damaged) };
        let chunk =
            read.and_then(|it| format::decode(&it).and_then(named).map_err(|it| FileError::Format(key, it)));
        let is_done = match chunk {
            Ok(chunk) => {
                let regions = 0..map.settings.regions.len() as RegionId;
                let parts = Vec::from_iter(regions.map(|region| (region, layout.part(&chunk, region))));
                // Coordinators that were restored from a backup may not know all feeders.
                let readings: u64 = parts.iter().map(|(_, part)| part.summary().readings).sum();
                if !parts.into_iter().all(|(region, part)| self.region(region).write(now, part).is_ok()) {
                    self.retry = now + RETRY_AFTER;
                    return false;
                }
                readings == chunk.summary().readings
            }
            Err(error) => {
                tracing::error!("history: {error}");
                self.store.counters.damaged.fetch_add(error.lost().is_some().into(), Relaxed);
                error.lost().is_some()
            }
        };
        if !is_done || disk.remove(&name).is_err() {
            tracing::warn!(
                "history: {name} could not be split into regions, and is left until the next start"
            );
            self.has_leftovers = true;
        }
        self.unsplit.as_mut().and_then(Vec::pop).is_some()
    }
}
