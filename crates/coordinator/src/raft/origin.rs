//! Which cluster a log is of, and whether the coordinator wrote it where it lies.

use std::time::{SystemTime, UNIX_EPOCH};

use nordlicht_core::ClusterTime;
use openraft::EntryPayload;

use super::file::Contents;
use super::record::Origin;
use crate::state::{Command, State};

pub const REMEDY: &str = "give the coordinator its own folder, or an empty one";
/// A file that changed this long after its last record was written has been copied.
const COPIED_AFTER_US: u64 = 2_000_000;

/// What is known of `raft.log` from outside it.
#[derive(Clone, Debug, Default)]
pub struct Provenance {
    /// The name of the cluster that the coordinator's keys are of.
    pub cluster: String,
    /// The file's ctime, in microseconds since 1970. No copy can keep that.
    pub changed_us: Option<u64>,
}

impl Provenance {
    pub fn shows_a_copy(&self, contents: &Contents) -> bool {
        self.changed_us
            .zip(contents.written_us)
            .is_some_and(|(changed, written)| changed > written + COPIED_AFTER_US)
    }
}

/// By the clock that the file system uses.
pub fn file_time_us() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_micros() as u64)
}

impl Origin {
    /// For a log that doesn't state it.
    pub fn find(contents: &Contents) -> Option<Self> {
        let snapshot =
            contents.snapshot.as_ref().and_then(|(_, data)| postcard::from_bytes::<State>(data).ok());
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
