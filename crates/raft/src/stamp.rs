//! The stamp: an empty file beside the log, which the coordinator makes anew as it writes.
//!
//! The log's ctime changes when an older log is copied over it, but also with its owner, mode, label or links. The stamp
//! tells these apart. Its time of birth says when the coordinator last wrote here, and no copy can set a time of birth.

use std::io;
use std::path::Path;
use std::sync::Arc;

use nordlicht_core::disk::Disk;

use super::origin::{file_time_us, micros};

const NAME: &str = "raft.stamp";
const DRAFT: &str = "raft.stamp.new";
/// A stamp is born at most this long after a write, and stamps are at least this far apart.
const PROMPT_US: u64 = 200_000;
/// A coordinator may stall between its look at the clock and the birth.
const LATEST_US: u64 = 2 * PROMPT_US;
/// A stamp is not fsynced, so a power cut may leave an earlier one.
const EARLIEST_US: u64 = 60_000_000;

/// When a stamp was born, in microseconds since 1970.
#[derive(Clone, Copy, Debug)]
pub struct Stamp(pub u64);

impl Stamp {
    /// None if there is none, if it is a copy that has kept an earlier mtime, or if the file system keeps no times of birth.
    pub fn find(data: &Path) -> Option<Self> {
        let file = data.join(NAME).metadata().ok()?;
        let (born, modified) = (file.created().ok()?, file.modified().ok()?);
        (born <= modified).then(|| Self(micros(born)))
    }

    /// Whether a log that was last written at this time has all that the coordinator wrote in this folder.
    pub fn vouches_for(self, written_us: u64) -> bool {
        (written_us.saturating_sub(EARLIEST_US)..=written_us + LATEST_US).contains(&self.0)
    }
}

#[derive(Clone)]
pub struct Stamper {
    folder: Arc<dyn Disk>,
    last_us: u64,
}

impl Stamper {
    pub fn new(folder: Arc<dyn Disk>) -> Self {
        Self { folder, last_us: 0 }
    }

    /// For when the write with this time has been fsynced. An earlier stamp stays true, so a failure is no error.
    pub fn on_written(&mut self, written_us: u64) {
        if written_us.abs_diff(self.last_us) >= PROMPT_US && file_time_us().abs_diff(written_us) < PROMPT_US {
            self.last_us = written_us;
            self.renew().ok();
        }
    }

    fn renew(&self) -> io::Result<()> {
        // A draft that a crash has left would keep its earlier birth.
        self.folder.remove(DRAFT).ok();
        self.folder.create(DRAFT)?;
        self.folder.rename(DRAFT, NAME)
    }
}
