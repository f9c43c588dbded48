//! The sealed files of one data folder.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use nordlicht_core::catalogue::{FileId, Seal};
use nordlicht_core::disk::{Disk, DiskFile};
use nordlicht_core::lock;
use nordlicht_wire::Window;

use super::index::Entry;
use super::name::{Held, is_draft};
use super::{Check, SealedFile, Verifier, file, is_damage};
use crate::Location;
use crate::log::unless_missing;

/// Clones share the folder, and may be used from any thread. Every call may block, but for the two that count.
#[derive(Clone)]
pub struct Sealed(Arc<Folder>);

struct Folder {
    disk: Arc<dyn Disk>,
    /// Read at the first use. It is locked while names are listed or changed.
    files: Mutex<Option<BTreeMap<FileId, Held>>>,
    bytes: AtomicU64,
    damaged: AtomicU64,
    drafts: AtomicU64,
}

impl Sealed {
    /// It reads nothing yet. A process makes only one for a folder.
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        let (files, bytes, damaged, drafts) = Default::default();
        Self(Arc::new(Folder { disk, files, bytes, damaged, drafts }))
    }

    /// Afresh from the folder, in order: the files that are whole and durable, and not known to be damaged.
    pub fn list(&self) -> io::Result<Vec<FileId>> {
        let mut files = lock(&self.0.files);
        let files = self.refresh(&mut files)?;
        Ok(files.iter().filter(|(_, held)| !held.damaged).map(|(id, _)| *id).collect())
    }

    /// The files that [`Self::list`] leaves out for their damage. They too need [`Self::remove`] in the end.
    pub fn list_damaged(&self) -> io::Result<Vec<FileId>> {
        self.with_files(|files| {
            Ok(files.iter().filter(|(_, held)| held.damaged).map(|(id, _)| *id).collect())
        })
    }

    /// The size of all files, once any other call has been made.
    pub fn bytes(&self) -> u64 {
        self.0.bytes.load(Relaxed)
    }

    /// How many files this process has found damaged or missing.
    pub fn damaged(&self) -> u64 {
        self.0.damaged.load(Relaxed)
    }

    /// Whether it has the file, and doesn't know it to be damaged.
    pub fn has(&self, id: FileId) -> io::Result<bool> {
        self.with_files(|files| Ok(files.get(&id).is_some_and(|held| !held.damaged)))
    }

    pub fn file(&self, id: FileId) -> io::Result<SealedFile> {
        self.watch(id, self.open(id).and_then(|file| SealedFile::open(file, id)))
    }

    /// Up to `len` bytes of a file as it is, for another folder's [`Incoming`], which checks them.
    pub fn read_piece(&self, id: FileId, offset: u64, len: usize) -> io::Result<Bytes> {
        let read = |file: Box<dyn DiskFile>| {
            let size = file.size()?;
            file::read(&*file, offset.min(size)..offset.saturating_add(len as u64).min(size))
        };
        self.watch(id, self.open(id).and_then(read))
    }

    /// Checks a whole file in one go. For steps, give [`Self::file`] to a [`Verifier`], and errors to [`Self::watch`].
    pub fn verify(&self, id: FileId, check: Check) -> io::Result<Seal> {
        self.watch(id, Verifier::new(self.file(id)?, check).finish())
    }

    /// It needs no free space, and a file that is missing counts as removed.
    pub fn remove(&self, id: FileId) -> io::Result<()> {
        self.with_files(|files| self.forget(files, id))?;
        self.0.disk.sync_folder()
    }

    /// Passes on the outcome of reading a file, and sets the file aside if that shows damage.
    pub fn watch<T>(&self, id: FileId, outcome: io::Result<T>) -> io::Result<T> {
        let Some(error) = outcome.as_ref().err().filter(|error| is_damage(error)) else { return outcome };
        self.with_files(|files| {
            let Some(held) = files.get_mut(&id).filter(|held| !held.damaged) else { return Ok(()) };
            let name = held.name(id);
            tracing::error!(file = name, "a sealed file is damaged, and needs a new copy: {error}");
            held.damaged = true;
            self.0.damaged.fetch_add(1, Relaxed);
            unless_missing(self.0.disk.rename(&name, &held.name(id)))
        })?;
        self.0.disk.sync_folder().and(outcome)
    }

    pub(super) fn disk(&self) -> &dyn Disk {
        &*self.0.disk
    }

    pub(super) fn open(&self, id: FileId) -> io::Result<Box<dyn DiskFile>> {
        self.with_files(|files| {
            let missing = || io::Error::new(io::ErrorKind::NotFound, format!("{id:?} is not in this folder"));
            let held = files.get(&id).ok_or_else(missing)?;
            let file = self.0.disk.open(&held.name(id))?;
            if file.size()? == held.bytes { Ok(file) } else { Err(crate::Damage::Length.into()) }
        })
    }

    pub(super) fn with_files<T>(
        &self,
        action: impl FnOnce(&mut BTreeMap<FileId, Held>) -> io::Result<T>,
    ) -> io::Result<T> {
        match &mut *lock(&self.0.files) {
            Some(files) => action(files),
            unread => action(self.refresh(unread)?),
        }
    }

    /// Gives a draft that is whole and synced its name.
    pub(super) fn publish(&self, draft: &str, id: FileId, bytes: u64) -> io::Result<()> {
        self.with_files(|files| {
            let held = Held { bytes, damaged: false };
            self.forget(files, id)?;
            self.0.disk.rename(draft, &held.name(id))?;
            if let Err(error) = self.0.disk.sync_folder() {
                // No list may show a name that a power cut would take back.
                return self.0.disk.remove(&held.name(id)).and(Err(error));
            }
            files.insert(id, held);
            self.0.bytes.fetch_add(bytes, Relaxed);
            Ok(())
        })
    }

    fn forget(&self, files: &mut BTreeMap<FileId, Held>, id: FileId) -> io::Result<()> {
        if let Some(&held) = files.get(&id) {
            unless_missing(self.0.disk.remove(&held.name(id)))?;
            files.remove(&id);
            self.0.bytes.fetch_sub(held.bytes, Relaxed);
        }
        Ok(())
    }

    fn refresh<'a>(
        &self,
        known: &'a mut Option<BTreeMap<FileId, Held>>,
    ) -> io::Result<&'a mut BTreeMap<FileId, Held>> {
        // Nearly always nothing has changed, and then no second map is made.
        let (disk, mut counts) = (&self.0.disk, [0, 0]);
        if let Some(files) = known {
            disk.for_each_name(&mut |name| {
                Held::parse(name).inspect(|(id, held)| counts[usize::from(files.get(id) == Some(held))] += 1);
            })?;
        }
        if known.as_ref().is_some_and(|files| counts == [0, files.len()]) {
            return Ok(known.get_or_insert_default());
        }
        let (mut found, mut drafts) = (BTreeMap::new(), Vec::new());
        disk.for_each_name(&mut |name| {
            drafts.extend((known.is_none() && is_draft(name)).then(|| name.to_owned()));
            found.extend(Held::parse(name));
        })?;
        drafts.iter().try_for_each(|name| disk.remove(name))?;
        if known.is_none() && !found.is_empty() {
            // The last process may have died between a renaming and its sync.
            disk.sync_folder()?;
        }
        for (id, held) in known.iter().flatten() {
            match found.get_mut(id) {
                Some(found) if held.damaged && !found.damaged => {
                    disk.rename(&found.name(*id), &held.name(*id))?;
                    *found = *held;
                }
                None if !held.damaged => {
                    tracing::error!(file = held.name(*id), "a sealed file is missing, and needs a new copy");
                    self.0.damaged.fetch_add(1, Relaxed);
                }
                _ => {}
            }
        }
        self.0.bytes.store(found.values().map(|held| held.bytes).sum(), Relaxed);
        Ok(known.insert(found))
    }

    /// The disk, and a number that no other draft has. Those of an earlier process are gone by then.
    pub(super) fn next_draft(&self) -> io::Result<(Arc<dyn Disk>, u64)> {
        self.with_files(|_| Ok((self.0.disk.clone(), self.0.drafts.fetch_add(1, Relaxed))))
    }
}

/// The intact blocks of a folder's sealed files that end after `from`. It changes nothing.
pub fn locate(disk: &dyn Disk, from: Window) -> io::Result<Vec<Location>> {
    let mut locations = Vec::new();
    for name in disk.list()? {
        let Some((id, _)) = Held::parse(&name).filter(|(id, _)| id.until > from) else { continue };
        let file = match SealedFile::open(disk.open(&name)?, id) {
            Err(error) if is_damage(&error) => continue,
            outcome => outcome?,
        };
        let name: Arc<str> = name.into();
        for &entry in file.index.entries.iter().filter(|entry| file.blocks(&[**entry]).is_ok()) {
            let Entry { key: (span, feeder), offset, len, readings, .. } = entry;
            locations.push(Location { file: name.clone(), offset, len, feeder, span, readings });
        }
    }
    Ok(locations)
}
