//! Which cluster a log is of, and whether the coordinator wrote it where it lies.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use nordlicht_core::ClusterTime;
use nordlicht_core::disk::Disk;
use nordlicht_runtime::folder_id;
use nordlicht_state::{Command, State};
use openraft::EntryPayload;
use serde::{Deserialize, Serialize};

use super::file::Contents;
use super::record::{NAME, Origin};
use super::stamp::{Stamp, Stamper};

pub const REMEDY: &str = "give the coordinator its own folder, or an empty one";
/// A file that changed this long after its last record was written has been copied.
const COPIED_AFTER_US: u64 = 2_000_000;

/// What is known of `raft.log` from outside it.
#[derive(Clone, Default)]
pub struct Provenance {
    /// The name of the cluster that the coordinator's keys are of.
    pub cluster: String,
    /// The file's ctime, in microseconds since 1970. No copy of the file can keep that, but a `chown` changes it too.
    pub changed_us: Option<u64>,
    /// The file's mtime. A copy may keep that.
    pub modified_us: Option<u64>,
    pub stamp: Option<Stamp>,
    /// Renews the stamp from now on.
    pub stamper: Option<Stamper>,
    pub home: Home,
}

/// Where a log lies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Home {
    pub coordinator: u16,
    /// See [`folder_id`].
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
    /// `folder` is the real folder at `data`.
    pub fn of(data: &Path, folder: Arc<dyn Disk>, cluster: String, coordinator: u16) -> io::Result<Self> {
        let log = data.join(NAME).metadata().ok();
        Ok(Self {
            cluster,
            changed_us: log.as_ref().map(|log| (log.ctime() * 1_000_000 + log.ctime_nsec() / 1000) as u64),
            modified_us: log.map(|log| log.modified().map(micros)).transpose()?,
            stamp: Stamp::find(data),
            stamper: Some(Stamper::new(folder)),
            home: Home { coordinator, folder: folder_id(&data.metadata()?).0 },
        })
    }

    pub fn copy(&self, contents: &Contents) -> Option<Copied> {
        // Format 1 has no times of writing, but its marks were saved twice a second.
        let marked_us = contents.mark.saved_at().filter(|_| contents.cluster.is_none()).map(|wall| wall.0);
        let is_copy = contents.copied.is_some()
            || contents.written_us.or(marked_us).is_some_and(|written_us| self.has_changed_since(written_us))
            || contents.home.is_some_and(|home| home != self.home);
        let is_anothers = contents.home.is_some_and(|home| home.coordinator != self.home.coordinator);
        is_copy.then_some(Copied { last_index: contents.last_log_id()?.index, is_anothers })
    }

    /// Whether somebody else has put the file there, or written to it, since the coordinator's last write in it.
    fn has_changed_since(&self, written_us: u64) -> bool {
        let is_later = |time: Option<u64>| time.is_some_and(|time| time > written_us + COPIED_AFTER_US);
        let is_only_metadata =
            !is_later(self.modified_us) && self.stamp.is_some_and(|stamp| stamp.vouches_for(written_us));
        is_later(self.changed_us) && !is_only_metadata
    }
}

/// By the clock that the file system uses.
pub fn file_time_us() -> u64 {
    micros(SystemTime::now())
}

pub fn micros(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).map_or(0, |since| since.as_micros() as u64)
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
