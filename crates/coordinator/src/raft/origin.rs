//! Which cluster a log is of, and whether the coordinator wrote it where it lies.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use nordlicht_core::ClusterTime;
use openraft::EntryPayload;
use serde::{Deserialize, Serialize};

use super::file::Contents;
use super::record::{NAME, Origin};
use crate::state::{Command, State};

pub const REMEDY: &str = "give the coordinator its own folder, or an empty one";
/// A file that changed this long after its last record was written has been copied.
const COPIED_AFTER_US: u64 = 2_000_000;

/// What is known of `raft.log` from outside it.
#[derive(Clone, Debug, Default)]
pub struct Provenance {
    /// The name of the cluster that the coordinator's keys are of.
    pub cluster: String,
    /// The file's ctime, in microseconds since 1970. No copy of the file can keep that.
    pub changed_us: Option<u64>,
    pub home: Home,
}

/// Where a log lies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Home {
    pub coordinator: u16,
    /// The folder's time of birth, or its inode where the file system keeps none. No copy of the folder can keep that.
    pub folder: u64,
}

/// A log that somebody else has put where it lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Copied {
    pub last_index: u64,
    /// Another coordinator wrote it, so it is no folder that has merely moved.
    pub is_anothers: bool,
}

impl Provenance {
    pub fn of(data: &Path, cluster: String, coordinator: u16) -> io::Result<Self> {
        let (log, folder) = (data.join(NAME).metadata().ok(), data.metadata()?);
        let changed_us = log.map(|log| (log.ctime() * 1_000_000 + log.ctime_nsec() / 1000) as u64);
        let born = folder.created().ok().and_then(|born| born.duration_since(UNIX_EPOCH).ok());
        let folder = born.map_or(folder.ino(), |born| born.as_nanos() as u64);
        Ok(Self { cluster, changed_us, home: Home { coordinator, folder } })
    }

    pub fn copy(&self, contents: &Contents) -> Option<Copied> {
        // Format 1 has no times of writing, but its marks were saved twice a second.
        let marked_us = contents.mark.saved_at().filter(|_| contents.cluster.is_none()).map(|wall| wall.0);
        let times = self.changed_us.zip(contents.written_us.or(marked_us));
        let is_copy = contents.copied.is_some()
            || times.is_some_and(|(changed, written)| changed > written + COPIED_AFTER_US)
            || contents.home.is_some_and(|home| home != self.home);
        let is_anothers = contents.home.is_some_and(|home| home.coordinator != self.home.coordinator);
        is_copy.then_some(Copied { last_index: contents.last_log_id()?.index, is_anothers })
    }
}

/// By the clock that the file system uses.
pub fn file_time_us() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_micros() as u64)
}

impl Origin {
    /// For a log that doesn't state it.
    pub fn find(contents: &Contents) -> Option<Self> {
        let snapshot = contents.snapshot.as_ref().and_then(|(_, data)| State::decode(data).ok());
        // Until the coordinator has been in a majority, its founding entry may yet be replaced by another.
        let committed = contents.entries.iter().filter(|_| contents.mark.in_majority > ClusterTime(0));
        let mut founded = committed.filter_map(|entry| match entry.payload {
            EntryPayload::Normal(Command::Found { at, .. }) => Some(at),
            _ => None,
        });
        snapshot.and_then(|state| state.epochs.founded()).or_else(|| founded.next()).map(Self)
    }

    pub fn differ(one: Option<Self>, other: Option<Self>) -> bool {
        one.zip(other).is_some_and(|(one, other)| one != other)
    }
}
