//! Which cluster a log is of, and whether the coordinator wrote it where it lies.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{SystemTime, UNIX_EPOCH};

use nordlicht_core::ClusterTime;
use openraft::EntryPayload;
use serde::{Deserialize, Serialize};

use super::Index;
use super::file::Contents;
use super::guard::Standing;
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

/// When a cluster was formed. It tells two clusters apart even if they have the same keys, or logs of format 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin(pub ClusterTime);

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

#[derive(Debug, PartialEq)]
pub enum Verdict {
    Own,
    Undecided,
    /// These coordinators have the cluster's real log.
    Stranger(Vec<Index>),
}

/// Whose the log is, by the answers of the `others`. `patient` is true while more may still be expected.
pub fn judge(
    own: &Standing,
    others: &BTreeMap<Index, &Standing>,
    configured: &BTreeSet<Index>,
    patient: bool,
) -> Verdict {
    let (foreign, kin): (BTreeMap<Index, &Standing>, BTreeMap<Index, &Standing>) =
        others.iter().partition(|(_, other)| Origin::differ(own.origin, other.origin));
    let is_majority = |count: usize| 2 * count > configured.len();
    let outranks = |other: &&Standing| other.trusted || other.named && !own.named;
    if foreign.values().any(outranks) || is_majority(foreign.len()) {
        return Verdict::Stranger(foreign.into_keys().collect());
    }
    let alike = kin.values().filter(|other| other.origin == own.origin).count();
    let unopposed =
        foreign.is_empty() && is_majority(1 + kin.len()) && (!patient || 1 + kin.len() >= configured.len());
    let vouched = kin.values().any(|other| other.trusted);
    // A log from a cluster of one needs no votes, so even a named one first gives the others time to object.
    if own.named && !patient || is_majority(1 + alike) || unopposed || vouched {
        Verdict::Own
    } else {
        Verdict::Undecided
    }
}
