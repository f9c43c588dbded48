//! A disk in memory that fails on demand, for tests and the deterministic simulation.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use super::{Disk, DiskFile, Space};
use crate::lock;

/// Clones share one folder. After a power cut or a restore, files that were open fail every call.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<Folder>>);

/// What a power cut would leave of a [`MemoryDisk`]. The default is an empty disk.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Snapshot(pub BTreeMap<String, Vec<u8>>);

#[derive(Default)]
struct Folder {
    names: BTreeMap<String, Arc<Mutex<Contents>>>,
    synced_names: BTreeMap<String, Arc<Mutex<Contents>>>,
    boot: u64,
    full: bool,
    failing_syncs: bool,
    failing_reads: bool,
    dead: bool,
    /// How many more changes succeed before the disk stops.
    changes_left: Option<u64>,
    syncs: u64,
    opens: u64,
}

#[derive(Default)]
struct Contents {
    bytes: Vec<u8>,
    synced: Vec<u8>,
    unsynced: Vec<Range<usize>>,
    /// The least size since the last sync.
    shortest: usize,
    unreadable: Range<usize>,
}

impl MemoryDisk {
    pub fn new() -> Self {
        Self::default()
    }

    /// Drops every write, creation, renaming and removal that was not synced.
    pub fn power_cut(&self) {
        self.restore(&self.snapshot());
    }

    /// A power cut in which the kernel had already written some of the unsynced sectors: those for which
    /// `survives` says so.
    pub fn power_cut_keeping(&self, mut survives: impl FnMut() -> bool) {
        for file in lock(&self.0).synced_names.values() {
            let Contents { bytes, synced, unsynced, .. } = &mut *lock(file);
            for range in unsynced.drain(..) {
                for sector in range.start / 512..range.end.div_ceil(512) {
                    if survives() {
                        copy(bytes, synced, sector * 512..(sector + 1) * 512);
                    }
                }
            }
        }
        self.power_cut();
    }

    pub fn snapshot(&self) -> Snapshot {
        let folder = lock(&self.0);
        Snapshot(
            folder
                .synced_names
                .iter()
                .map(|(name, file)| (name.clone(), lock(file).synced.clone()))
                .collect(),
        )
    }

    /// What a power cut would leave of one file, from `offset` on.
    pub fn synced_from(&self, name: &str, offset: usize) -> Vec<u8> {
        let rest = |file: &Arc<Mutex<Contents>>| lock(file).synced.get(offset..).map(<[u8]>::to_vec);
        lock(&self.0).synced_names.get(name).and_then(rest).unwrap_or_default()
    }

    pub fn restore(&self, snapshot: &Snapshot) {
        let file = |bytes: &Vec<u8>| {
            let (bytes, synced, shortest) = (bytes.clone(), bytes.clone(), bytes.len());
            Arc::new(Mutex::new(Contents { bytes, synced, unsynced: Vec::new(), shortest, unreadable: 0..0 }))
        };
        let mut folder = lock(&self.0);
        folder.names = snapshot.0.iter().map(|(name, bytes)| (name.clone(), file(bytes))).collect();
        folder.synced_names = folder.names.clone();
        folder.boot += 1;
        folder.changes_left = None;
    }

    /// While full, files can't be created or grow, and a write stops half way.
    pub fn set_full(&self, full: bool) {
        lock(&self.0).full = full;
    }

    /// As on Linux, writes whose sync failed can still be read, but no later sync saves them.
    pub fn set_failing_syncs(&self, failing: bool) {
        lock(&self.0).failing_syncs = failing;
    }

    /// Every read fails with `EIO` meanwhile, though no byte is lost.
    pub fn set_failing_reads(&self, failing: bool) {
        lock(&self.0).failing_reads = failing;
    }

    /// Every call fails with `EIO` meanwhile, though no byte is lost.
    pub fn set_dead(&self, dead: bool) {
        lock(&self.0).dead = dead;
    }

    /// Lets `changes` more writes, syncs and changes of names succeed, and fails all later ones until a power
    /// cut or `None`. It puts a crash inside an operation.
    pub fn stop_after(&self, changes: Option<u64>) {
        lock(&self.0).changes_left = changes;
    }

    /// How many syncs of files and of the folder have succeeded.
    pub fn syncs(&self) -> u64 {
        lock(&self.0).syncs
    }

    pub fn opens(&self) -> u64 {
        lock(&self.0).opens
    }

    /// Each file's name and size, in the order of names.
    pub fn files(&self) -> Vec<(String, u64)> {
        lock(&self.0).names.iter().map(|(name, file)| (name.clone(), lock(file).bytes.len() as u64)).collect()
    }

    /// Cuts `bytes` off the end of a file, if it exists.
    pub fn tear(&self, name: &str, bytes: u64) {
        if let Some(file) = lock(&self.0).names.get(name) {
            let file = &mut *lock(file);
            let size = file.bytes.len().saturating_sub(bytes as usize);
            file.bytes.truncate(size);
            file.synced.truncate(size);
        }
    }

    /// Flips a bit, counted round and round the file, unless the file is missing or empty.
    pub fn flip_bit(&self, name: &str, bit: u64) {
        if let Some(file) = lock(&self.0).names.get(name) {
            let file = &mut *lock(file);
            let at = (bit / 8) as usize % file.bytes.len().max(1);
            for byte in [file.bytes.get_mut(at), file.synced.get_mut(at)].into_iter().flatten() {
                *byte ^= 1 << (bit % 8);
            }
        }
    }

    /// Every read of the file fails from now on, as at a bad sector.
    pub fn spoil(&self, name: &str) {
        self.spoil_bytes(name, 0..usize::MAX);
    }

    /// Reads of these bytes of the file fail from now on, and those of no others.
    pub fn spoil_bytes(&self, name: &str, bytes: Range<usize>) {
        lock(&self.0).names.get(name).inspect(|file| lock(file).unreadable = bytes);
    }

    fn handle(&self, folder: &Folder, contents: Arc<Mutex<Contents>>) -> Box<dyn DiskFile> {
        Box::new(MemoryFile { disk: self.clone(), boot: folder.boot, contents })
    }
}

fn copy(from: &[u8], to: &mut Vec<u8>, range: Range<usize>) {
    let range = range.start..range.end.min(from.len());
    if !range.is_empty() {
        to.resize(to.len().max(range.end), 0);
        to[range.clone()].copy_from_slice(&from[range]);
    }
}

impl Folder {
    fn live(&self) -> io::Result<()> {
        if self.dead { Err(io::Error::from_raw_os_error(super::EIO)) } else { Ok(()) }
    }

    fn change(&mut self) -> io::Result<()> {
        self.live()?;
        if let Some(left) = &mut self.changes_left {
            *left = left.checked_sub(1).ok_or_else(|| io::Error::other("the disk has stopped"))?;
        }
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        if self.failing_syncs {
            return Err(io::Error::other("the sync failed"));
        }
        self.syncs += 1;
        Ok(())
    }
}

impl Disk for MemoryDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        let folder = lock(&self.0);
        folder.live().map(|()| folder.names.keys().cloned().collect())
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        let mut folder = lock(&self.0);
        folder.change()?;
        if folder.full && !folder.names.contains_key(name) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let contents = folder.names.entry(name.to_owned()).or_default().clone();
        Ok(self.handle(&folder, contents))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        let mut folder = lock(&self.0);
        folder.live()?;
        folder.opens += 1;
        Ok(self.handle(&folder, folder.names.get(name).ok_or(io::ErrorKind::NotFound)?.clone()))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut folder = lock(&self.0);
        folder.change()?;
        let contents = folder.names.remove(from).ok_or(io::ErrorKind::NotFound)?;
        folder.names.insert(to.to_owned(), contents);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut folder = lock(&self.0);
        folder.change()?;
        folder.names.remove(name).map(drop).ok_or(io::ErrorKind::NotFound.into())
    }

    fn sync_folder(&self) -> io::Result<()> {
        let mut folder = lock(&self.0);
        folder.change()?;
        folder.sync()?;
        folder.synced_names = folder.names.clone();
        Ok(())
    }

    fn space(&self) -> io::Result<Space> {
        let used: u64 = self.files().iter().map(|file| file.1).sum();
        let folder = lock(&self.0);
        let total = 1u64 << 40;
        Ok(Space { free: if folder.full { 0 } else { total.saturating_sub(used) }, total })
    }
}

struct MemoryFile {
    disk: MemoryDisk,
    boot: u64,
    contents: Arc<Mutex<Contents>>,
}

impl MemoryFile {
    fn lock(&self) -> io::Result<(MutexGuard<'_, Folder>, MutexGuard<'_, Contents>)> {
        let folder = lock(&self.disk.0);
        if folder.boot != self.boot {
            return Err(io::Error::other("the file was opened before a power cut"));
        }
        folder.live()?;
        Ok((folder, lock(&self.contents)))
    }
}

impl DiskFile for MemoryFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.lock()?.1.bytes.len() as u64)
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let (folder, file) = self.lock()?;
        let (start, end) = (offset as usize, (offset as usize).saturating_add(buffer.len().max(1)));
        if folder.failing_reads || start < file.unreadable.end && file.unreadable.start < end {
            return Err(io::Error::from_raw_os_error(super::EIO));
        }
        let rest = file.bytes.get(offset as usize..).unwrap_or_default();
        buffer.copy_from_slice(rest.get(..buffer.len()).ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let (mut folder, mut file) = self.lock()?;
        folder.change()?;
        let start = offset as usize;
        let fits = !folder.full || start + bytes.len() <= file.bytes.len();
        let written = if fits { bytes } else { &bytes[..bytes.len() / 2] };
        let range = start..start + written.len();
        let size = file.bytes.len().max(range.end);
        file.bytes.resize(size, 0);
        file.bytes[range.clone()].copy_from_slice(written);
        file.unsynced.push(range);
        if fits { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) }
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        let (mut folder, mut file) = self.lock()?;
        folder.change()?;
        if folder.full && size as usize > file.bytes.len() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        file.bytes.resize(size as usize, 0);
        file.shortest = file.shortest.min(size as usize);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let (mut folder, mut file) = self.lock()?;
        folder.change()?;
        let Contents { bytes, synced, unsynced, shortest, .. } = &mut *file;
        let written = std::mem::take(unsynced);
        folder.sync()?;
        synced.truncate(*shortest);
        synced.resize(bytes.len(), 0);
        *shortest = bytes.len();
        written.into_iter().for_each(|range| copy(bytes, synced, range));
        Ok(())
    }
}
