//! A sealed file: the readings of some feeders in one period.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use nordlicht_wire::{FeederId, Window};
use serde::{Deserialize, Serialize};

use super::Loss;
use crate::ClusterTime;
use crate::ranges::without;

/// The archive, as a holder. No gateway has this number. It stands for two copies, and outlives any site.
pub const ARCHIVE: u16 = u16::MAX;

/// The number of a file that has the sound blocks of a damaged one.
pub const SALVAGED: u16 = u16::MAX;

/// `holders` are in rising order.
pub fn has_archive(holders: &[u16]) -> bool {
    holders.last() == Some(&ARCHIVE)
}

/// Where a listing of the archive differs from the catalogue. Each list is in rising order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ArchiveStock {
    pub missing: Vec<FileId>,
    /// Those among them that are there, and damaged.
    #[serde(default)]
    pub damaged: Vec<FileId>,
    /// Files that had been lost.
    pub found: Vec<FileId>,
    /// Files that were sealed after the backup from which the coordinators have been restored, or before a rebuild.
    pub unlisted: Vec<File>,
    /// What is left of [`super::Catalogue::unaudited`]: the windows of such files that can't be listed yet.
    pub unaudited: Range<Window>,
    /// After a restore: how far retention had gone, by the archive's manifest.
    #[serde(default)]
    pub kept_from: Window,
    /// After a restore: what was lost since the backup, and time of which the archive can't give all files.
    #[serde(default)]
    pub losses: Vec<Loss>,
    /// It comes of no audit, so `unaudited` says nothing.
    #[serde(default)]
    pub is_routine: bool,
    /// After a restore: the files that are late by the archive's manifest.
    #[serde(default)]
    pub late: Vec<FileId>,
}

/// What a rebuilt cluster has from the one whose archive it took over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inheritance {
    /// When that one was founded.
    pub of: ClusterTime,
    /// The end of its last file.
    pub until: Window,
}

/// Names a sealed file on every gateway. No two contents ever have the same name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileId {
    /// Both are the start of a span.
    pub from: Window,
    pub until: Window,
    /// The attempt that sealed it, and in the lowest 16 bits its number among that attempt's files.
    pub tag: u64,
}

impl FileId {
    pub fn new(windows: Range<Window>, attempt: u64, number: u16) -> Self {
        Self { from: windows.start, until: windows.end, tag: attempt << 16 | u64::from(number) }
    }

    pub fn windows(&self) -> Range<Window> {
        self.from..self.until
    }

    pub fn attempt(&self) -> u64 {
        self.tag >> 16
    }

    pub fn number(&self) -> u16 {
        self.tag as u16
    }
}

impl fmt::Display for FileId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}-{:016x}", self.from.0, self.until.0, self.tag)
    }
}

/// What a sealed file must hold. Files with equal seals hold the same readings.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Seal {
    pub readings: u64,
    pub fingerprint: u64,
    pub bytes: u64,
}

impl Seal {
    /// For fetching a damaged file that no catalogue lists. Only its holders know its size, so this is beyond any.
    pub const UNKNOWN: Self = Self { readings: 0, fingerprint: 0, bytes: 1 << 48 };

    /// No file is without readings.
    pub fn is_known(&self) -> bool {
        self.readings > 0
    }
}

/// The file that has the sound blocks of one that can't be mended, and where the other blocks were.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remains {
    pub id: FileId,
    pub seal: Seal,
    /// In rising order.
    pub lost_feeders: Vec<FeederId>,
    pub lost_windows: Range<Window>,
    /// The times within those that have no lost block, as in [`Loss::sound`].
    #[serde(default)]
    pub sound: Vec<(Window, Window)>,
}

impl Remains {
    /// The times of the lost blocks, in rising order.
    pub fn lost_ranges(&self) -> Vec<(Window, Window)> {
        without(&[(self.lost_windows.start, self.lost_windows.end)], &self.sound)
    }
}

/// An entry of the catalogue.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct File {
    pub id: FileId,
    /// In rising order.
    pub feeders: Arc<Vec<FeederId>>,
    pub seal: Seal,
    /// The gateways that had it when they last said, and the [`ARCHIVE`], in rising order.
    pub holders: Vec<u16>,
}

impl File {
    pub fn is_archived(&self) -> bool {
        has_archive(&self.holders)
    }

    pub fn has_feeder(&self, feeder: FeederId) -> bool {
        self.feeders.binary_search(&feeder).is_ok()
    }
}
