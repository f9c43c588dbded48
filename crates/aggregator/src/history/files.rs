//! The chunk files of one aggregator, by region. The writer writes them, and the HTTP threads read them.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use nordlicht_core::disk::{Disk, is_bad_sector};
use nordlicht_core::lock;
use nordlicht_core::message::history::{AggregatorReport, ChunkSummary};
use nordlicht_core::message::member::Report;
use nordlicht_wire::{RegionId, Window};

use super::format::{self, FormatError, HEADER};
use crate::chunk::{Chunk, ChunkKey, Series};

/// Files are written under this name and then renamed, so a reader or a power cut never sees half of one.
const DRAFT: &str = "windows.draft";

#[derive(Clone, Copy, Debug, Default)]
pub struct Entry {
    /// Unknown until the writer has read the file's header.
    pub summary: Option<ChunkSummary>,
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
    /// The chunk, if trying again can't bring it back.
    pub(super) fn lost(&self) -> Option<ChunkKey> {
        match self {
            Self::Format(key, FormatError::Damaged) => Some(*key),
            Self::Disk(key, cause) if cause.kind() == io::ErrorKind::NotFound || is_bad_sector(cause) => {
                Some(*key)
            }
            _ => None,
        }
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
}

pub struct HistoryStore {
    pub(super) disk: Arc<dyn Disk>,
    regions: Mutex<BTreeMap<RegionId, Arc<RegionFiles>>>,
    pub counters: Arc<Counters>,
    /// What the writer last said of its regions.
    pub(super) report: Mutex<Option<AggregatorReport>>,
}

impl HistoryStore {
    /// Touches no file, so a restart takes the same time whatever is stored.
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, regions: Mutex::default(), counters: Arc::default(), report: Mutex::default() }
    }

    pub fn region(&self, region: RegionId) -> Arc<RegionFiles> {
        let (disk, counters) = (self.disk.clone(), self.counters.clone());
        let (entries, whole, suspect, bytes) = Default::default();
        let new = || Arc::new(RegionFiles { region, disk, entries, whole, suspect, counters, bytes });
        lock(&self.regions).entry(region).or_insert_with(new).clone()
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
        report.aggregator = lock(&self.report).clone();
    }
}

pub struct RegionFiles {
    pub(super) region: RegionId,
    disk: Arc<dyn Disk>,
    /// Never held across a call to the disk.
    entries: Mutex<BTreeMap<ChunkKey, Entry>>,
    /// As far as is known, no other aggregator has a chunk that is missing here.
    pub(super) whole: AtomicBool,
    /// A reader has met a damaged chunk, which the writer has yet to deal with.
    pub(super) suspect: Mutex<Option<ChunkKey>>,
    pub(super) counters: Arc<Counters>,
    pub(super) bytes: AtomicU64,
}

impl RegionFiles {
    pub fn is_whole(&self) -> bool {
        self.whole.load(Relaxed)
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
        let named = |chunk: Chunk| if chunk.key == key { Ok(chunk) } else { Err(FormatError::Damaged) };
        let decode = |bytes: Vec<u8>| {
            format::decode(&bytes).and_then(named).map_err(|error| FileError::Format(key, error))
        };
        self.read(key).and_then(|bytes| bytes.map(decode).transpose()).inspect_err(|error| {
            if let Some(key) = error.lost() {
                *lock(&self.suspect) = Some(key);
            }
        })
    }

    fn read(&self, key: ChunkKey) -> Result<Option<Vec<u8>>, FileError> {
        if !self.entries().contains_key(&key) {
            return Ok(None);
        }
        let read = read_file(&*self.disk, &file_name(self.region, key));
        read.map(Some).map_err(|error| FileError::Disk(key, error))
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
        self.enter(key, Some(Entry { summary: Some(summary), bytes }));
        Ok(())
    }

    /// Replaces the stored chunk.
    pub fn store(&self, chunk: &Chunk) -> Result<(), FileError> {
        let bytes = format::encode(chunk);
        let written = replace_file(&*self.disk, &file_name(self.region, chunk.key), &bytes);
        written.map_err(|error| FileError::Disk(chunk.key, error))?;
        self.enter(chunk.key, Some(Entry { summary: Some(chunk.summary()), bytes: bytes.len() as u64 }));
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
