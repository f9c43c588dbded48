//! The chunk files of one aggregator, by region. The writer writes them, and the HTTP threads read them.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use nordlicht_core::disk::{Disk, is_bad_sector};
use nordlicht_core::message::history::{Absences, AggregatorReport, ChunkSummary};
use nordlicht_core::message::member::Report;
use nordlicht_core::{Mono, lock};
use nordlicht_wire::{RegionId, Window};

use super::aside::Aside;
use super::format::{self, FormatError, HEADER};
use crate::window::chunk::{Chunk, ChunkKey, Series};

/// Files are written under this name and then renamed, so a reader or a power cut never sees half of one.
const DRAFT: &str = "windows.draft";
/// A writer that takes longer over one step counts as hung on its disk.
const STALLED_AFTER: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, Default)]
pub struct Entry {
    /// Unknown until the writer has read the file's header.
    pub summary: Option<ChunkSummary>,
    /// Its [`Chunk::checksum`], once the writer has written or scrubbed it.
    pub checksum: Option<u32>,
    pub bytes: u64,
}

#[derive(Debug, thiserror::Error)]
pub enum FileError {
    #[error("{}: {}", .0.file_name(), .1)]
    Format(ChunkKey, FormatError),
    #[error("{}: {}", .0.file_name(), .1)]
    Disk(ChunkKey, io::Error),
}

impl FileError {
    pub(super) fn key(&self) -> ChunkKey {
        let (Self::Format(key, _) | Self::Disk(key, _)) = self;
        *key
    }

    pub(super) fn is_gone(&self) -> bool {
        matches!(self, Self::Disk(_, cause) if cause.kind() == io::ErrorKind::NotFound)
    }

    pub(super) fn is_damage(&self) -> bool {
        matches!(self, Self::Format(_, FormatError::Damaged))
    }

    /// The disk failed to give the bytes, which may pass.
    pub(super) fn is_unreadable(&self) -> bool {
        matches!(self, Self::Disk(_, cause) if is_bad_sector(cause))
    }
}

/// The name of a region's chunk in the data folder. Those of format 1 have the key's name alone.
pub fn file_name(region: RegionId, key: ChunkKey) -> String {
    format!("region{region}-{}", key.file_name())
}

pub fn parse_file_name(name: &str) -> Option<(RegionId, ChunkKey)> {
    let (region, key) = name.strip_prefix("region")?.split_once('-')?;
    Some((region.parse().ok()?, ChunkKey::from_file_name(key)?)).filter(|it| file_name(it.0, it.1) == name)
}

pub(super) fn read_file(disk: &dyn Disk, name: &str) -> io::Result<Vec<u8>> {
    let file = disk.open(name)?;
    let mut bytes = vec![0; file.size()? as usize];
    file.read_exact_at(&mut bytes, 0).map(|()| bytes)
}

pub(super) fn decode_chunk(key: ChunkKey, bytes: &[u8]) -> Result<Chunk, FileError> {
    let named = |chunk: Chunk| if chunk.key == key { Ok(chunk) } else { Err(FormatError::Damaged) };
    format::decode(bytes).and_then(named).map_err(|error| FileError::Format(key, error))
}

pub(super) fn replace_file(disk: &dyn Disk, name: &str, bytes: &[u8]) -> io::Result<()> {
    let file = disk.create(DRAFT)?;
    file.write_all_at(bytes, 0)?;
    file.set_size(bytes.len() as u64)?;
    file.sync()?;
    disk.rename(DRAFT, name)?;
    disk.sync_folder()
}

#[derive(Default)]
pub struct Counters {
    pub damaged: AtomicU64,
    pub repaired: AtomicU64,
    pub handed_over: AtomicU64,
    pub write_failures: AtomicU64,
    pub dropped: AtomicU64,
    /// The writer's ticks.
    pub(super) ticks: AtomicU64,
    /// They have stopped.
    stalled: AtomicBool,
}

pub struct HistoryStore {
    pub(super) disk: Arc<dyn Disk>,
    regions: Mutex<BTreeMap<RegionId, Arc<RegionFiles>>>,
    pub counters: Arc<Counters>,
    /// What the writer last said of its regions.
    pub(super) report: Mutex<Option<AggregatorReport>>,
    pub(super) aside: Arc<Aside>,
    /// The writer's ticks as they were last seen, and when they will be overdue.
    watched: Mutex<Option<(u64, Mono)>>,
}

impl HistoryStore {
    /// Touches no file, so a restart takes the same time whatever is stored.
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        let (regions, counters, report, aside, watched) = Default::default();
        Self { disk, regions, counters, report, aside, watched }
    }

    pub fn region(&self, region: RegionId) -> Arc<RegionFiles> {
        let new = || {
            let (disk, counters, aside) = (self.disk.clone(), self.counters.clone(), self.aside.clone());
            let (entries, whole, suspect, bytes, absences) = Default::default();
            Arc::new(RegionFiles { region, disk, entries, whole, suspect, counters, bytes, absences, aside })
        };
        lock(&self.regions).entry(region).or_insert_with(new).clone()
    }

    /// Notices a writer that hangs, and so can't say it. Call it before each report, from another thread.
    pub fn watch(&self, now: Mono) {
        let (ticks, mut watched) = (self.counters.ticks.load(Relaxed), lock(&self.watched));
        match *watched {
            Some((seen, due)) if seen == ticks && now < due => return,
            Some((seen, _)) if seen == ticks => {
                tracing::warn!("can't write history: the disk has not answered for {STALLED_AFTER:?}");
                self.counters.write_failures.fetch_add(1, Relaxed);
                self.counters.stalled.store(true, Relaxed);
            }
            _ => self.counters.stalled.store(false, Relaxed),
        }
        *watched = Some((ticks, now + STALLED_AFTER));
    }

    pub fn add_to(&self, report: &mut Report) {
        let counters = [
            ("history_damaged_chunks", &self.counters.damaged),
            ("history_repaired_chunks", &self.counters.repaired),
            ("history_handed_over_chunks", &self.counters.handed_over),
            ("history_write_failures", &self.counters.write_failures),
            ("history_dropped_chunks", &self.counters.dropped),
        ];
        report.counters.extend(counters.map(|(name, count)| (name.to_owned(), count.load(Relaxed))));
        let bytes: u64 = lock(&self.regions).values().map(|files| files.bytes.load(Relaxed)).sum();
        report.gauges.insert("history_bytes".to_owned(), bytes as f64);
        report.gauges.insert("history_unreadable_files".to_owned(), self.aside.count() as f64);
        report.disk_failed = self.counters.stalled.load(Relaxed);
        report.aggregator = lock(&self.report).clone();
        let regions = report.aggregator.iter_mut().flat_map(|it| it.regions.values_mut());
        regions.for_each(|region| region.ready &= !self.counters.stalled.load(Relaxed));
    }
}

pub struct RegionFiles {
    pub(super) region: RegionId,
    disk: Arc<dyn Disk>,
    /// Never held across a call to the disk.
    entries: Mutex<BTreeMap<ChunkKey, Entry>>,
    /// As far as is known, no other aggregator has a chunk that is missing here.
    pub(super) whole: AtomicBool,
    /// Replaced as a whole, so that a reader can keep it.
    pub(super) absences: Mutex<Arc<Absences>>,
    aside: Arc<Aside>,
    /// A reader has met a damaged chunk, which the writer has yet to deal with.
    pub(super) suspect: Mutex<Option<ChunkKey>>,
    pub(super) counters: Arc<Counters>,
    pub(super) bytes: AtomicU64,
}

impl RegionFiles {
    pub fn is_whole(&self) -> bool {
        self.whole.load(Relaxed) && !self.counters.stalled.load(Relaxed)
    }

    pub fn absences(&self) -> Arc<Absences> {
        lock(&self.absences).clone()
    }

    pub(super) fn summary(&self, key: ChunkKey) -> Option<ChunkSummary> {
        self.entries().get(&key)?.summary
    }

    pub(super) fn checksum(&self, name: &str) -> Option<u32> {
        self.entries().get(&ChunkKey::from_file_name(name)?)?.checksum
    }

    pub(super) fn entries(&self) -> MutexGuard<'_, BTreeMap<ChunkKey, Entry>> {
        lock(&self.entries)
    }

    /// The first window from `from` on that a chunk of `series` covers.
    pub fn first_stored(&self, series: Series, from: Window) -> Option<Window> {
        let entries = self.entries();
        let (key, _) = entries.range(series.key(from)..).next()?;
        (key.series() == series).then(|| key.windows().start.max(from))
    }

    /// The chunk, if it is stored.
    pub fn load(&self, key: ChunkKey) -> Result<Option<Chunk>, FileError> {
        if !self.entries().contains_key(&key) {
            return Ok(None);
        }
        match self.read(key) {
            // Retention has just removed it.
            Err(error) if error.is_gone() && !self.entries().contains_key(&key) => Ok(None),
            read => read.map(Some).inspect_err(|_| *lock(&self.suspect) = Some(key)),
        }
    }

    /// The chunk's file, whether or not it is known to exist.
    pub(super) fn read(&self, key: ChunkKey) -> Result<Chunk, FileError> {
        let read = read_file(&*self.disk, &file_name(self.region, key));
        decode_chunk(key, &read.map_err(|error| FileError::Disk(key, error))?)
    }

    pub(super) fn set_aside(&self, key: ChunkKey) -> io::Result<()> {
        self.aside.put(&*self.disk, &file_name(self.region, key)).map(|()| self.enter(key, None))
    }

    /// Learns a chunk's summary and size from its header.
    pub(super) fn index(&self, key: ChunkKey) -> Result<(), FileError> {
        let mut header = [0; HEADER];
        let size = self.disk.open(&file_name(self.region, key)).and_then(|file| {
            let size = file.size()?;
            file.read_exact_at(&mut header[..HEADER.min(size as usize)], 0).map(|()| size)
        });
        let bytes = size.map_err(|error| FileError::Disk(key, error))?;
        let (_, summary) = format::decode_header(&header).map_err(|error| FileError::Format(key, error))?;
        self.enter(key, Some(Entry { summary: Some(summary), checksum: None, bytes }));
        Ok(())
    }

    /// Replaces the stored chunk.
    pub fn store(&self, chunk: &Chunk) -> Result<(), FileError> {
        let bytes = format::encode(chunk);
        let written = replace_file(&*self.disk, &file_name(self.region, chunk.key), &bytes);
        written.map_err(|error| FileError::Disk(chunk.key, error))?;
        let (summary, checksum) = (Some(chunk.summary()), Some(chunk.checksum()));
        self.enter(chunk.key, Some(Entry { summary, checksum, bytes: bytes.len() as u64 }));
        Ok(())
    }

    pub(super) fn remove(&self, key: ChunkKey) {
        if !self.entries().contains_key(&key) {
            return;
        }
        self.enter(key, None);
        let name = file_name(self.region, key);
        if let Err(error) = self.disk.remove(&name) {
            tracing::warn!("can't remove {name}: {error}");
        }
    }

    pub(super) fn enter(&self, key: ChunkKey, entry: Option<Entry>) {
        let old = match entry {
            Some(entry) => self.entries().insert(key, entry),
            None => self.entries().remove(&key),
        };
        self.bytes.fetch_add(entry.unwrap_or_default().bytes, Relaxed);
        self.bytes.fetch_sub(old.unwrap_or_default().bytes, Relaxed);
    }
}
