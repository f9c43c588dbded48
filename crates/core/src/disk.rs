//! One folder on a disk. Every role stores through this, so drills and simulations can make it fail.

mod memory;
mod spans;
mod watched;

use std::io;

pub use memory::{MemoryDisk, Snapshot};
pub use spans::{KEPT_SPANS, Record, SpanFiles};
pub use watched::{BAD_SECTOR_AFTER, WatchedDisk};

use crate::Mono;

const EIO: i32 = 5;

/// A flat folder. A file's creation, renaming or removal survives a power cut only after [`Disk::sync_folder`].
pub trait Disk: Send + Sync {
    fn list(&self) -> io::Result<Vec<String>>;
    /// The same names in any order, without keeping them: a folder may have very many.
    fn for_each_name(&self, visit: &mut dyn FnMut(&str)) -> io::Result<()> {
        self.list().map(|names| names.iter().for_each(|name| visit(name)))
    }
    /// Creates the file if it is missing.
    fn create(&self, name: &str) -> io::Result<Box<dyn DiskFile>>;
    fn open(&self, name: &str) -> io::Result<Box<dyn DiskFile>>;
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    fn remove(&self, name: &str) -> io::Result<()>;
    fn sync_folder(&self) -> io::Result<()>;
    fn space(&self) -> io::Result<Space>;
    /// Fails if the disk can't be read. Call it twice a second. Only a [`WatchedDisk`] asks the medium.
    fn look(&self, _now: Mono) -> io::Result<()> {
        self.space().map(drop)
    }
}

/// Of the file system that a folder is on, in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Space {
    pub free: u64,
    pub total: u64,
}

/// Writes survive a power cut only after [`DiskFile::sync`]. If that fails, they must be written again.
pub trait DiskFile: Send + Sync {
    fn size(&self) -> io::Result<u64>;
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
    fn set_size(&self, size: u64) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
    /// Asks that the next read of the file's first bytes go to the medium.
    fn uncache(&self) {}
}

/// Whether a read failed as it does when the medium has lost the bytes. An outage looks the same, but for a [`WatchedDisk`].
pub fn is_bad_sector(error: &io::Error) -> bool {
    error.raw_os_error() == Some(EIO)
}
