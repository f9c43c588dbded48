//! A sealed file in the making, under a temporary name.

use std::io;
use std::sync::Arc;

use nordlicht_core::catalogue::{FileId, Seal};
use nordlicht_core::disk::{Disk, DiskFile};

use super::Sealed;
use super::index::Index;
use super::name::Held;

/// Small enough that a sync of the log never waits long behind one of these.
const MAX_UNSYNCED: u64 = 8 << 20;

/// It is removed unless it is published.
pub struct Draft {
    folder: Sealed,
    disk: Arc<dyn Disk>,
    name: String,
    file: Box<dyn DiskFile>,
    unsynced: u64,
    /// Bytes whose sync has failed can still be read, and are never saved. So no error is forgiven.
    failed: bool,
}

impl Draft {
    pub fn create(folder: &Sealed) -> io::Result<Self> {
        let (folder, (disk, number)) = (folder.clone(), folder.next_draft()?);
        let name = format!("readings-{number}.draft");
        Ok(Self { file: disk.create(&name)?, folder, disk, name, unsynced: 0, failed: false })
    }

    pub fn write(&mut self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.attempt(|file| file.write_all_at(bytes, offset))?;
        self.unsynced += bytes.len() as u64;
        if self.unsynced >= MAX_UNSYNCED { self.sync() } else { Ok(()) }
    }

    pub fn reopen(&self) -> io::Result<Box<dyn DiskFile>> {
        self.disk.open(&self.name)
    }

    /// Adds the index after its blocks, and publishes the file.
    pub fn finish(mut self, index: &Index) -> io::Result<Seal> {
        let encoded = index.encode();
        let seal = index.seal(encoded.len());
        self.write(&encoded, index.blocks_end())?;
        self.publish(index.id, seal.bytes).map(|()| seal)
    }

    pub fn publish(mut self, id: FileId, bytes: u64) -> io::Result<()> {
        self.sync()?;
        self.folder.publish(&self.name, id, Held::sound(bytes))
    }

    pub fn publish_damaged(mut self, id: FileId, bytes: u64) -> io::Result<()> {
        self.sync()?;
        self.folder.publish(&self.name, id, Held { bytes, damaged: true, marked: true })
    }

    pub fn folder(&self) -> &Sealed {
        &self.folder
    }

    fn sync(&mut self) -> io::Result<()> {
        self.unsynced = 0;
        self.attempt(|file| file.sync())
    }

    fn attempt(&mut self, change: impl FnOnce(&dyn DiskFile) -> io::Result<()>) -> io::Result<()> {
        if self.failed {
            return Err(io::Error::other(
                "an earlier write to this file failed, so it must be started again",
            ));
        }
        change(&*self.file).inspect_err(|_| self.failed = true)
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        // It is gone if it was published. If this fails, the next process removes it.
        self.disk.remove(&self.name).ok();
    }
}
