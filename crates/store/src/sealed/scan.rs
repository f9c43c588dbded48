//! Queries over a gateway's log and its sealed files together.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use nordlicht_core::catalogue::FileId;
use nordlicht_core::message::query::Origin;
use nordlicht_wire::{FeederId, SeatId, Window};

use super::index::{Entry, Key};
use super::{Sealed, SealedFile};
use crate::log::{Feeders, overlap};
use crate::{Block, Encoder, Reader, Span};

/// Marks a cursor that has left the log. The rest of it is the key of the next block, which suits any copy.
const IN_SEALED: u64 = 1 << 63;

/// Blocks as they are stored, with good checksums. [`crate::Block::parse`] reads them.
#[derive(Clone, Debug, Default)]
pub struct RawPage {
    pub blocks: Vec<Bytes>,
    /// One for each.
    pub origins: Vec<Origin>,
    /// The cursor of the next page, if there is one.
    pub next: Option<u64>,
}

impl Sealed {
    /// The files that it has of these windows, in order, damaged or not.
    pub fn overlapping(&self, windows: &Range<Window>) -> io::Result<Vec<FileId>> {
        self.with_files(|held| {
            Ok(held.keys().filter(|id| overlap(&id.windows(), windows)).copied().collect())
        })
    }

    /// As [`Reader::scan`], through the log and then the sealed files. Until the log is trimmed, both may have a reading.
    ///
    /// The call that finds a file damaged fails. Later ones leave out what is lost of it.
    pub fn scan(
        &self,
        log: &Reader,
        feeders: &[FeederId],
        windows: Range<Window>,
        cursor: u64,
        max_bytes: usize,
    ) -> io::Result<RawPage> {
        let mut page = RawPage::default();
        if cursor < IN_SEALED {
            let found = log.scan(feeders, windows.clone(), cursor, max_bytes)?;
            page = RawPage {
                blocks: found.blocks.iter().map(|it| it.bytes().clone()).collect(),
                origins: found.blocks.iter().map(|it| origin((it.span(), it.feeder()), None)).collect(),
                next: found.next,
            };
        }
        if page.next.is_none() {
            // Asked after the log, so that a trim in between hides no reading.
            let files = self.overlapping(&windows)?;
            Scan { source: self, feeders: Feeders::new(feeders), windows }
                .fill(&mut page, &files, cursor, max_bytes)?;
        }
        Ok(page)
    }

    /// The same through these files alone, which are in order.
    pub fn scan_files(
        &self,
        files: &[FileId],
        feeders: &[FeederId],
        windows: Range<Window>,
        cursor: u64,
        max_bytes: usize,
    ) -> io::Result<RawPage> {
        let mut page = RawPage::default();
        Scan { source: self, feeders: Feeders::new(feeders), windows }
            .fill(&mut page, files, cursor, max_bytes)?;
        Ok(page)
    }
}

impl RawPage {
    /// Leaves only one seat's readings in each block. One that doesn't decode stays as it is, for its reader to find.
    pub fn of_seat(mut self, seat: SeatId) -> Self {
        let mut encoder = Encoder::default();
        for (bytes, origin) in self.blocks.iter_mut().zip(&self.origins) {
            if let Ok(rows) = Block::rows_of_seat(bytes.clone(), seat) {
                *bytes = encoder.encode(origin.feeder, &rows).into();
            }
        }
        self
    }
}

fn origin((span, feeder): Key, file: Option<FileId>) -> Origin {
    Origin { feeder, span: span.0, file }
}

pub(super) fn key_of(cursor: u64) -> Key {
    cursor.checked_sub(IN_SEALED).map_or(Key::default(), |key| (Span(key >> 16), key as FeederId))
}

/// Where sealed files are.
pub(super) trait Source {
    /// A page ends after about this many files, even if it is still empty.
    const FILES_IN_A_PAGE: usize;

    /// Does `read` on a file. `None` stands for damage that is known, and so need not fail a query.
    fn attempt<T>(&self, id: FileId, read: impl FnOnce() -> io::Result<T>) -> io::Result<Option<T>>;
    fn open(&self, id: FileId) -> io::Result<SealedFile>;
}

impl Source for Sealed {
    const FILES_IN_A_PAGE: usize = 64;

    fn attempt<T>(&self, id: FileId, read: impl FnOnce() -> io::Result<T>) -> io::Result<Option<T>> {
        let is_known = self.with_files(|files| Ok(files.get(&id).is_some_and(|held| held.damaged)))?;
        match self.watch(id, read()) {
            Err(_) if is_known => Ok(None),
            outcome => outcome.map(Some),
        }
    }

    fn open(&self, id: FileId) -> io::Result<SealedFile> {
        self.file(id)
    }
}

pub(super) struct Scan<'a, S> {
    pub source: &'a S,
    pub feeders: Feeders,
    pub windows: Range<Window>,
}

impl<S: Source> Scan<'_, S> {
    /// Adds blocks in the order of their keys. `files` are in order too.
    pub fn fill(
        &self,
        page: &mut RawPage,
        files: &[FileId],
        cursor: u64,
        max_bytes: usize,
    ) -> io::Result<()> {
        let mut from = key_of(cursor);
        let cursor = |(span, feeder): Key| Some(IN_SEALED | span.0 << 16 | u64::from(feeder));
        let (mut bytes, mut opened) = (page.blocks.iter().map(Bytes::len).sum::<usize>(), 0);
        loop {
            let span = from.0;
            let rest = || files.iter().filter(move |id| span < Span::of(id.until));
            let Some(first) = rest().next() else { return Ok(()) };
            from = from.max((Span::of(first.from), 0));
            if opened >= S::FILES_IN_A_PAGE {
                page.next = cursor(from);
                return Ok(());
            }
            // Up to `end`, these files and no others have readings.
            let (mut open, mut end) = (Vec::new(), Span::of(first.until));
            for &id in rest() {
                if Span::of(id.from) > from.0 {
                    end = end.min(Span::of(id.from));
                    break;
                }
                open.extend(self.source.attempt(id, || self.source.open(id))?);
                (end, opened) = (end.min(Span::of(id.until)), opened + 1);
            }
            let mut wanted: Vec<_> = open.iter().flat_map(|file| self.wanted(file, from..(end, 0))).collect();
            wanted.sort_by_key(|(_, entry)| entry.key);
            let mut taken = 0;
            for same in wanted.chunk_by(|a, b| a.1.key == b.1.key) {
                let len: usize = same.iter().map(|(_, entry)| entry.len as usize).sum();
                if bytes > 0 && bytes + len > max_bytes {
                    page.next = cursor(same[0].1.key);
                    break;
                }
                (bytes, taken) = (bytes + len, taken + same.len());
            }
            for run in wanted[..taken].chunk_by(|a, b| a.0.id() == b.0.id()) {
                self.read(run[0].0, &run.iter().map(|(_, entry)| *entry).collect::<Vec<_>>(), page)?;
            }
            if page.next.is_some() {
                return Ok(());
            }
            from = (end, 0);
        }
    }

    fn wanted<'f>(
        &self,
        file: &'f SealedFile,
        keys: Range<Key>,
    ) -> impl Iterator<Item = (&'f SealedFile, Entry)> {
        let is_wanted = move |&&Entry { key, .. }: &&Entry| {
            keys.contains(&key) && self.feeders.contains(key.1) && overlap(&key.0.windows(), &self.windows)
        };
        file.index.entries.iter().filter(is_wanted).map(move |entry| (file, *entry))
    }

    fn read(&self, file: &SealedFile, entries: &[Entry], page: &mut RawPage) -> io::Result<()> {
        match self.source.attempt(file.id(), || file.blocks(entries))? {
            Some(blocks) => {
                page.blocks.extend(blocks);
                page.origins.extend(entries.iter().map(|entry| origin(entry.key, Some(file.id()))));
            }
            None if entries.len() > 1 => {
                entries.iter().try_for_each(|entry| self.read(file, &[*entry], page))?
            }
            None => {}
        }
        Ok(())
    }
}
