//! One record of a coordinator's file.

use std::collections::BTreeSet;

use bytes::Bytes;
use nordlicht_core::ClusterTime;
use serde::{Deserialize, Serialize};

use super::origin::Home;
use super::{Entry, Index, SnapshotMeta, Vote};
use crate::TimeMark;

pub const NAME: &str = "raft.log";

/// The body's length, that length's CRC-32C, and the body's.
pub const HEAD: usize = 12;

#[derive(Serialize, Deserialize)]
pub enum Record {
    /// The first, and again before any entry of a later format, so that a release which lacks that refuses the file.
    /// The first of a backup goes on with the length of all that follows.
    Format(u32),
    Snapshot(SnapshotMeta, Bytes),
    Vote(Vote),
    Entry(Entry),
    /// Removes the entries from this index on.
    Truncate(u64),
    /// The coordinator had caught up, or had never taken part.
    Whole,
    TimeMark(TimeMark),
    /// The name of the cluster.
    Cluster(String),
    Origin(Origin),
    /// Ends every write: when it was made, by the file system's clock.
    Written(u64),
    /// The file was found to be a copy, and the coordinator has not caught up since.
    Copied,
    /// Where the coordinator last caught up.
    Home(Home),
    /// The [`nordlicht_state::History::base`] of a state that has been applied.
    Base(u64),
    /// The coordinators that are down, by a state that has been applied.
    Down(BTreeSet<Index>),
}

impl Record {
    pub fn write(&self, out: &mut Vec<u8>) {
        self.write_with((), out);
    }

    /// Readers that don't look for `more` pass over it.
    pub fn write_with(&self, more: impl Serialize, out: &mut Vec<u8>) {
        let start = out.len();
        out.extend([0; HEAD]);
        postcard::to_io(&(self, more), &mut *out).expect("plain data always encodes");
        let (head, body) = out[start..].split_at_mut(HEAD);
        let len = u32::try_from(body.len()).expect("a snapshot is below 4 GiB").to_le_bytes();
        head.copy_from_slice(
            [len, crc32c::crc32c(&len).to_le_bytes(), crc32c::crc32c(body).to_le_bytes()].as_flattened(),
        );
    }
}

/// When a cluster was formed. It tells two clusters apart even if they have the same keys, or logs of format 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin(pub ClusterTime);
