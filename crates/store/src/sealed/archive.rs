//! Sealed files in an object store.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use nordlicht_core::catalogue::{FileId, Seal};
use nordlicht_core::disk::{Disk, DiskFile, MemoryDisk};
use nordlicht_wire::{FeederId, Window};

use super::file::{ReadAt, read};
use super::name::Held;
use super::scan::{Scan, Source, key_of};
use super::{Check, RawPage, Sealed, SealedFile, Verifier, is_damage};
use crate::Damage;
use crate::log::Feeders;

const FILES_IN_A_PAGE: usize = 4;
const PIECE_BYTES: u64 = 2 << 20;

/// A flat set of objects. Every call may block, and a missing object is [`io::ErrorKind::NotFound`].
pub trait Bucket: Send + Sync {
    /// The object appears whole and durable, or not at all.
    fn put(&self, name: &str, bytes: u64, source: &dyn Fn(Range<u64>) -> io::Result<Bytes>)
    -> io::Result<()>;
    fn get(&self, name: &str, range: Range<u64>) -> io::Result<Bytes>;
    /// The name and size of each object whose name begins so.
    fn objects(&self, prefix: &str) -> io::Result<Vec<(String, u64)>>;
    fn delete(&self, name: &str) -> io::Result<()>;
    /// 0 if it is missing.
    fn size(&self, name: &str) -> io::Result<u64> {
        Ok(self.objects(name)?.into_iter().find(|object| object.0 == name).map_or(0, |object| object.1))
    }
    /// What a bucket with versioning still keeps of deleted objects.
    fn hidden_versions(&self) -> io::Result<Vec<HiddenVersion>> {
        Ok(Vec::new())
    }
    fn erase(&self, _: &HiddenVersion) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

/// One version of an object that was deleted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HiddenVersion {
    pub name: String,
    pub id: String,
    /// When the object was deleted, by the store's clock.
    pub deleted_ms: u64,
}

/// Objects have the names and the bytes that the files have on a gateway.
#[derive(Clone)]
pub struct Archive(pub Arc<dyn Bucket>);

fn name(id: FileId, bytes: u64) -> String {
    Held::sound(bytes).name(id)
}

impl Archive {
    /// Of the object of a file of this size.
    pub fn name(id: FileId, bytes: u64) -> String {
        name(id, bytes)
    }

    /// The file that an object of this name holds.
    pub fn file_named(name: &str) -> Option<FileId> {
        Held::parse(name).map(|(file, _)| file)
    }

    /// Succeeds only once the whole object has been read back and checked.
    pub fn upload(&self, from: &Sealed, id: FileId) -> io::Result<Seal> {
        // Another holder may have uploaded it meanwhile, and a damaged copy must not replace that.
        let seal = from.verify(id, Check::Bytes)?;
        let file = from.open(id)?;
        self.0.put(&name(id, seal.bytes), seal.bytes, &|range| read(&*file, range))?;
        self.verify(id, seal).map(|()| seal)
    }

    /// Reads the whole object.
    pub fn verify(&self, id: FileId, seal: Seal) -> io::Result<()> {
        let found = Verifier::new(self.file(id, seal.bytes)?, Check::Bytes).finish()?;
        if found == seal { Ok(()) } else { Err(Damage::Malformed.into()) }
    }

    /// Brings a damaged object into a folder, where a damaged copy may mend it. The folder's next list tells.
    pub fn fetch(&self, into: &Sealed, id: FileId, seal: Seal) -> io::Result<()> {
        let (mut incoming, name) = (into.receive(id, seal)?, name(id, seal.bytes));
        let held = self.0.size(&name)?;
        for start in (0..seal.bytes).step_by(PIECE_BYTES as usize) {
            let end = seal.bytes.min(start + PIECE_BYTES);
            let mut piece =
                if start < held { self.0.get(&name, start..end.min(held))?.into() } else { Vec::new() };
            piece.resize((end - start) as usize, 0);
            incoming.write(start, &piece)?;
        }
        match incoming.finish_keeping(true) {
            Err(error) if !is_damage(&error) => return Err(error),
            _ => into.note_change(),
        }
        Ok(())
    }

    pub fn file(&self, id: FileId, bytes: u64) -> io::Result<SealedFile> {
        let (bucket, name) = (self.0.clone(), name(id, bytes));
        let source: ReadAt = Box::new(move |range| {
            let found = bucket.get(&name, range.clone())?;
            if found.len() as u64 == range.end - range.start { Ok(found) } else { Err(Damage::Length.into()) }
        });
        SealedFile::read(source, bytes, id)
    }

    /// The sealed files among [`Bucket::objects`], with their sizes.
    pub fn files(objects: &[(String, u64)]) -> BTreeMap<FileId, u64> {
        let file = |(name, size): &(String, u64)| {
            Held::parse(name).filter(|(_, held)| *held == Held::sound(*size)).map(|(id, _)| (id, *size))
        };
        objects.iter().filter_map(file).collect()
    }

    /// The files among them that have another size than their name says, with the size that they should have.
    pub fn misshapen(objects: &[(String, u64)]) -> BTreeMap<FileId, u64> {
        let file = |(name, size): &(String, u64)| SealedFile::named(name).filter(|(_, bytes)| bytes != size);
        objects.iter().filter_map(file).collect()
    }

    /// The file, if [`Self::scan`] has failed because that one is missing or damaged.
    pub fn to_blame(error: &io::Error) -> Option<FileId> {
        Some(error.get_ref()?.downcast_ref::<Unread>().filter(|_| is_damage(error))?.id)
    }

    /// No page from `cursor` on has anything before this window.
    pub fn resumes_at(cursor: u64) -> Window {
        key_of(cursor).0.windows().start
    }

    /// As [`Sealed::scan`], over `files`, which are in order and come with their sizes. Any damage fails it.
    pub fn scan(
        &self,
        files: impl Iterator<Item = (FileId, u64)>,
        feeders: &[FeederId],
        windows: Range<Window>,
        cursor: u64,
        max_bytes: usize,
    ) -> io::Result<RawPage> {
        // The first periods, with more files than a page looks at.
        let mut first = BTreeMap::<FileId, u64>::new();
        let mut periods = 0;
        for (id, bytes) in files.filter(|(id, _)| id.until > Self::resumes_at(cursor)) {
            periods += usize::from(first.last_key_value().is_none_or(|(last, _)| last.from != id.from));
            if periods > FILES_IN_A_PAGE + 1 {
                break;
            }
            first.insert(id, bytes);
        }
        let (mut page, ids) = (RawPage::default(), Vec::from_iter(first.keys().copied()));
        Scan { source: &(self, &first), feeders: Feeders::new(feeders), windows }
            .fill(&mut page, &ids, cursor, max_bytes)?;
        Ok(page)
    }
}

#[derive(Debug, thiserror::Error)]
#[error("{}: {cause}", name(*.id, *.bytes))]
struct Unread {
    id: FileId,
    bytes: u64,
    cause: io::Error,
}

impl Source for (&Archive, &BTreeMap<FileId, u64>) {
    const FILES_IN_A_PAGE: usize = FILES_IN_A_PAGE;

    fn attempt<T>(&self, id: FileId, read: impl FnOnce() -> io::Result<T>) -> io::Result<Option<T>> {
        let named = |cause: io::Error| io::Error::new(cause.kind(), Unread { id, bytes: self.1[&id], cause });
        read().map(Some).map_err(named)
    }

    fn open(&self, id: FileId) -> io::Result<SealedFile> {
        self.0.file(id, self.1[&id])
    }
}

/// For tests and the deterministic simulation.
impl Bucket for MemoryDisk {
    fn put(
        &self,
        name: &str,
        bytes: u64,
        source: &dyn Fn(Range<u64>) -> io::Result<Bytes>,
    ) -> io::Result<()> {
        let file: Box<dyn DiskFile> = self.create("upload")?;
        file.write_all_at(&source(0..bytes)?, 0)?;
        file.set_size(bytes)?;
        file.sync()?;
        self.rename("upload", name)?;
        self.sync_folder()
    }

    fn get(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        read(&*self.open(name)?, range)
    }

    fn objects(&self, prefix: &str) -> io::Result<Vec<(String, u64)>> {
        Ok(self.files().into_iter().filter(|file| file.0.starts_with(prefix)).collect())
    }

    fn delete(&self, name: &str) -> io::Result<()> {
        self.remove(name).and_then(|()| self.sync_folder())
    }
}
