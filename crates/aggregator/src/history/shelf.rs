//! The chunk files of one aggregator. The keeper writes them, and the HTTP threads read them.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use nordlicht_core::disk::{Disk, is_bad_sector};
use nordlicht_core::lock;
use nordlicht_core::message::history::ChunkSummary;
use nordlicht_wire::Window;

use super::format::{self, FormatError, HEADER};
use crate::chunk::{Chunk, ChunkKey, Series};

/// Chunks are written under this name and then renamed, so a reader or a power cut never sees half of one.
const DRAFT: &str = "windows.draft";

#[derive(Clone, Copy, Debug, Default)]
pub struct Entry {
    /// Unknown until the keeper has read the file's header.
    pub summary: Option<ChunkSummary>,
    pub bytes: u64,
}

#[derive(Debug, thiserror::Error)]
pub enum ShelfError {
    #[error("{}: {}", .0.file_name(), .1)]
    Format(ChunkKey, FormatError),
    #[error("{}: {}", .0.file_name(), .1)]
    Disk(ChunkKey, io::Error),
}

impl ShelfError {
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

pub struct Shelf {
    disk: Arc<dyn Disk>,
    /// Never held across a call to the disk.
    entries: Mutex<BTreeMap<ChunkKey, Entry>>,
    /// As far as is known, no other aggregator has a chunk that is missing here.
    pub(super) whole: AtomicBool,
    /// A reader has met a damaged chunk, which the keeper has yet to deal with.
    pub(super) suspect: Mutex<Option<ChunkKey>>,
    pub damaged: AtomicU64,
    pub repaired: AtomicU64,
    pub write_failures: AtomicU64,
    pub dropped: AtomicU64,
    pub bytes: AtomicU64,
}

impl Shelf {
    /// Touches no file, so a restart takes the same time whatever is stored.
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self {
            disk,
            entries: Mutex::default(),
            whole: AtomicBool::new(false),
            suspect: Mutex::default(),
            damaged: AtomicU64::new(0),
            repaired: AtomicU64::new(0),
            write_failures: AtomicU64::new(0),
            dropped: AtomicU64::new(0),
            bytes: AtomicU64::new(0),
        }
    }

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
    pub fn load(&self, key: ChunkKey) -> Result<Option<Chunk>, ShelfError> {
        let named = |chunk: Chunk| if chunk.key == key { Ok(chunk) } else { Err(FormatError::Damaged) };
        let decode = |bytes: Vec<u8>| {
            format::decode(&bytes).and_then(named).map_err(|error| ShelfError::Format(key, error))
        };
        self.read(key).and_then(|bytes| bytes.map(decode).transpose()).inspect_err(|error| {
            if let Some(key) = error.lost() {
                *lock(&self.suspect) = Some(key);
            }
        })
    }

    fn read(&self, key: ChunkKey) -> Result<Option<Vec<u8>>, ShelfError> {
        if !self.entries().contains_key(&key) {
            return Ok(None);
        }
        let read = self.disk.open(&key.file_name()).and_then(|file| {
            let mut bytes = vec![0; file.size()? as usize];
            file.read_exact_at(&mut bytes, 0).map(|()| bytes)
        });
        read.map(Some).map_err(|error| ShelfError::Disk(key, error))
    }

    /// Learns the names of the stored chunks, and returns them.
    pub(super) fn list(&self) -> io::Result<Vec<ChunkKey>> {
        let mut keys: Vec<_> =
            self.disk.list()?.iter().filter_map(|name| ChunkKey::from_file_name(name)).collect();
        keys.sort_unstable();
        *self.entries() = keys.iter().map(|key| (*key, Entry::default())).collect();
        Ok(keys)
    }

    /// Learns a chunk's summary and size from its header.
    pub(super) fn index(&self, key: ChunkKey) -> Result<(), ShelfError> {
        let mut header = [0; HEADER];
        let size = self.disk.open(&key.file_name()).and_then(|file| {
            let size = file.size()?;
            file.read_exact_at(&mut header[..HEADER.min(size as usize)], 0).map(|()| size)
        });
        let bytes = size.map_err(|error| ShelfError::Disk(key, error))?;
        let (_, summary) = format::decode_header(&header).map_err(|error| ShelfError::Format(key, error))?;
        self.enter(key, Some(Entry { summary: Some(summary), bytes }));
        Ok(())
    }

    /// Replaces the stored chunk.
    pub fn store(&self, chunk: &Chunk) -> Result<(), ShelfError> {
        let bytes = format::encode(chunk);
        let written = self.disk.create(DRAFT).and_then(|file| {
            file.write_all_at(&bytes, 0)?;
            file.set_size(bytes.len() as u64)?;
            file.sync()?;
            self.disk.rename(DRAFT, &chunk.key.file_name())?;
            self.disk.sync_folder()
        });
        written.map_err(|error| ShelfError::Disk(chunk.key, error))?;
        self.enter(chunk.key, Some(Entry { summary: Some(chunk.summary()), bytes: bytes.len() as u64 }));
        Ok(())
    }

    pub(super) fn remove(&self, key: ChunkKey) {
        if !self.entries().contains_key(&key) {
            return;
        }
        self.enter(key, None);
        if let Err(error) = self.disk.remove(&key.file_name()) {
            tracing::warn!("can't remove {}: {error}", key.file_name());
        }
    }

    fn enter(&self, key: ChunkKey, entry: Option<Entry>) {
        let old = match entry {
            Some(entry) => self.entries().insert(key, entry),
            None => self.entries().remove(&key),
        };
        self.bytes.fetch_add(entry.unwrap_or_default().bytes, Relaxed);
        self.bytes.fetch_sub(old.unwrap_or_default().bytes, Relaxed);
    }
}
