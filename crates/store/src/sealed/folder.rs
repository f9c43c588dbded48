//! The sealed files of one data folder.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use nordlicht_core::catalogue::{FileId, Seal};
use nordlicht_core::disk::{Disk, DiskFile, is_bad_sector};
use nordlicht_core::lock;
use nordlicht_wire::Window;

use super::index::Entry;
use super::mend::read_leniently;
use super::name::{Held, is_draft};
use super::{Check, SealedFile, Verifier, file, is_damage};
use crate::Location;
use crate::log::unless_missing;

/// A disk that drops writes in a power cut leaves the newest files short. So many are measured at a start.
const MEASURED_AT_START: usize = 256;

/// Clones share the folder, and may be used from any thread. Every call may block, but for the two that count.
#[derive(Clone)]
pub struct Sealed(Arc<Folder>);

struct Folder {
    disk: Arc<dyn Disk>,
    /// Read at the first use. It is locked while names are listed or changed.
    files: Mutex<Option<BTreeMap<FileId, Held>>>,
    bytes: AtomicU64,
    damaged: AtomicU64,
    returned: AtomicU64,
    /// The files that the scrub has yet to read again, and whether each has shown damage.
    doubts: Mutex<BTreeMap<FileId, bool>>,
    drafts: AtomicU64,
}

impl Sealed {
    /// It reads nothing yet. A process makes only one for a folder.
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        let (files, bytes, damaged, returned, doubts, drafts) = Default::default();
        Self(Arc::new(Folder { disk, files, bytes, damaged, returned, doubts, drafts }))
    }

    /// Afresh from the folder, in order: the files that are whole and durable, and not known to be damaged.
    pub fn list(&self) -> io::Result<Vec<FileId>> {
        let mut files = lock(&self.0.files);
        let files = self.refresh(&mut files)?;
        Ok(files.iter().filter(|(_, held)| !held.damaged).map(|(id, _)| *id).collect())
    }

    /// The files that [`Self::list`] leaves out for their damage. They too need [`Self::remove`] in the end.
    pub fn list_damaged(&self) -> io::Result<Vec<FileId>> {
        Ok(self.damaged_sizes()?.into_keys().collect())
    }

    /// The same, with the sizes that they should have.
    pub fn damaged_sizes(&self) -> io::Result<BTreeMap<FileId, u64>> {
        self.with_files(|files| {
            Ok(files.iter().filter(|(_, held)| held.damaged).map(|(id, held)| (*id, held.bytes)).collect())
        })
    }

    /// The size of all files, once any other call has been made.
    pub fn bytes(&self) -> u64 {
        self.0.bytes.load(Relaxed)
    }

    /// How many files this process has found damaged, missing or lastingly unreadable.
    pub fn damaged(&self) -> u64 {
        self.0.damaged.load(Relaxed)
    }

    /// Rises whenever [`Self::list`] changes unasked: with [`Self::damaged`], and when a file counts again.
    pub fn changes(&self) -> u64 {
        self.damaged() + self.0.returned.load(Relaxed)
    }

    /// Whether it has the file, and doesn't know it to be damaged.
    pub fn has(&self, id: FileId) -> io::Result<bool> {
        self.with_files(|files| Ok(files.get(&id).is_some_and(|held| !held.damaged)))
    }

    pub fn file(&self, id: FileId) -> io::Result<SealedFile> {
        self.watch(id, self.unwatched(id))
    }

    pub(super) fn unwatched(&self, id: FileId) -> io::Result<SealedFile> {
        SealedFile::open(self.open(id)?, id)
    }

    /// Up to `len` bytes of a file as it is, for another folder's [`Incoming`], which checks them. One that has been
    /// set aside gives what it can.
    pub fn read_piece(&self, id: FileId, offset: u64, len: usize) -> io::Result<Bytes> {
        let range = |size: u64| offset.min(size)..offset.saturating_add(len as u64).min(size);
        if let Some((file, size)) = self.open_damaged(id)? {
            return read_leniently(&*file, range(size)).map(Bytes::from);
        }
        self.watch(id, self.open(id).and_then(|file| file::read(&*file, range(file.size()?))))
    }

    /// The file if it has been set aside, with the size that it should have.
    pub(super) fn open_damaged(&self, id: FileId) -> io::Result<Option<(Box<dyn DiskFile>, u64)>> {
        self.with_files(|files| {
            let held = files.get(&id).filter(|held| held.damaged);
            Ok(held.and_then(|held| Some((self.0.disk.open(&held.name(id)).ok()?, held.bytes))))
        })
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

    /// Passes on the outcome of reading a file. Damage sets the file aside. After any error, the scrub reads it again.
    pub fn watch<T>(&self, id: FileId, outcome: io::Result<T>) -> io::Result<T> {
        outcome.inspect_err(|error| {
            if is_damage(error) {
                self.set_aside(id, error, true);
            }
            *lock(&self.0.doubts).entry(id).or_default() |= is_damage(error);
        })
    }

    pub(super) fn take_doubts(&self) -> BTreeMap<FileId, bool> {
        std::mem::take(&mut lock(&self.0.doubts))
    }

    /// The file no longer counts. With `mark`, its name says so, if the disk allows.
    pub(super) fn set_aside(&self, id: FileId, error: &io::Error, mark: bool) {
        let mut files = lock(&self.0.files);
        let Some(held) = files.as_mut().and_then(|files| files.get_mut(&id)) else { return };
        if !std::mem::replace(&mut held.damaged, true) {
            tracing::error!(file = held.name(id), "a sealed file is damaged, and needs a new copy: {error}");
            self.0.damaged.fetch_add(1, Relaxed);
        }
        self.mark(id, held, mark || held.marked);
    }

    pub(super) fn take_back(&self, id: FileId) {
        let mut files = lock(&self.0.files);
        let Some(held) = files.as_mut().and_then(|files| files.get_mut(&id)) else { return };
        if std::mem::take(&mut held.damaged) {
            self.mark(id, held, false);
            tracing::info!(file = held.name(id), "a sealed file that was set aside is sound");
            self.note_change();
        }
    }

    /// The name is only a hint for the next start, so a disk that refuses changes nothing else.
    fn mark(&self, id: FileId, held: &mut Held, marked: bool) {
        let renamed = Held { marked, ..*held };
        if renamed != *held && self.0.disk.rename(&held.name(id), &renamed.name(id)).is_ok() {
            *held = renamed;
            self.0.disk.sync_folder().ok();
        }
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

    /// Gives a draft that is synced its name. Whatever had that id goes only afterwards.
    pub(super) fn publish(&self, draft: &str, id: FileId, held: Held) -> io::Result<()> {
        self.with_files(|files| {
            let (disk, before) = (&self.0.disk, files.get(&id).copied());
            let replaces = before.is_some_and(|it| it.has_name_of(held));
            disk.rename(draft, &held.name(id))?;
            if let Err(error) = disk.sync_folder() {
                // No list may show a name that a power cut would take back.
                return if replaces { Err(error) } else { disk.remove(&held.name(id)).and(Err(error)) };
            }
            if let Some(before) = before.filter(|_| !replaces) {
                disk.remove(&before.name(id)).ok();
            }
            files.insert(id, held);
            self.0.bytes.fetch_add(held.bytes, Relaxed);
            self.0.bytes.fetch_sub(before.map_or(0, |it| it.bytes), Relaxed);
            Ok(())
        })
    }

    /// The folder has changed in a way that only its next list tells.
    pub(super) fn note_change(&self) {
        self.0.returned.fetch_add(1, Relaxed);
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
                if let Some((id, held)) = Held::parse(name) {
                    counts[usize::from(files.get(&id).is_some_and(|it| it.has_name_of(held)))] += 1;
                }
            })?;
        }
        if known.as_ref().is_some_and(|files| counts == [0, files.len()]) {
            return Ok(known.get_or_insert_default());
        }
        let (mut found, mut drafts) = (BTreeMap::<FileId, Held>::new(), Vec::new());
        disk.for_each_name(&mut |name| {
            drafts.extend((known.is_none() && is_draft(name)).then(|| name.to_owned()));
            let Some((id, held)) = Held::parse(name) else { return };
            // A crash can leave a file beside the one that replaces it.
            let rank = |it: Held| {
                (
                    known.as_ref().and_then(|known| known.get(&id)).is_some_and(|own| own.has_name_of(it)),
                    !it.marked,
                )
            };
            let kept = found.entry(id).or_insert(held);
            if *kept != held {
                let outdated = if rank(held) > rank(*kept) { std::mem::replace(kept, held) } else { held };
                drafts.push(outdated.name(id));
            }
        })?;
        // One that can't be removed only takes room.
        drafts.iter().for_each(|name| _ = disk.remove(name));
        if known.is_none() && !found.is_empty() {
            // The last process may have died between a renaming and its sync.
            disk.sync_folder()?;
            for (id, held) in found.iter_mut().rev().take(MEASURED_AT_START).filter(|(_, it)| !it.damaged) {
                if disk.open(&held.name(*id)).and_then(|it| it.size()).is_ok_and(|size| size != held.bytes) {
                    tracing::error!(
                        file = held.name(*id),
                        "a sealed file is cut short, and needs a new copy"
                    );
                    held.damaged = true;
                    self.0.damaged.fetch_add(1, Relaxed);
                }
            }
        }
        for (id, held) in &mut found {
            match known.as_ref().map(|known| known.get(id)) {
                Some(Some(before)) if before.has_name_of(*held) => *held = *before,
                Some(before) => {
                    held.damaged |= before.is_some_and(|it| it.damaged);
                    lock(&self.0.doubts).insert(*id, held.damaged);
                    self.note_change();
                }
                None => lock(&self.0.doubts).extend(held.damaged.then_some((*id, true))),
            }
        }
        for (id, held) in known.iter().flatten().filter(|(id, held)| !held.damaged && !found.contains_key(id))
        {
            tracing::error!(file = held.name(*id), "a sealed file is missing, and needs a new copy");
            self.0.damaged.fetch_add(1, Relaxed);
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
            Err(error) if is_damage(&error) || is_bad_sector(&error) => continue,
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
