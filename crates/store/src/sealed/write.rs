//! Writing a sealed file, span by span.

use std::collections::BTreeMap;
use std::io;

use nordlicht_core::catalogue::{FileId, Seal};
use nordlicht_wire::{FeederId, Window};

use super::draft::Draft;
use super::index::{Entry, Index};
use super::{Sealed, SealedFile};
use crate::block::packed::{Packer, Unpacker};
use crate::{Block, Damage, Reader, Span, Union};

/// About 6 MB of blocks, and 20 ms.
const READINGS_IN_A_STEP: u64 = 2_000_000;

/// Dropping it, or a power cut, leaves nothing behind. After an error, start again.
pub struct SealedWriter {
    draft: Draft,
    index: Index,
    packer: Packer,
    /// Decodes each block again, while it is in the processor's cache.
    checker: Option<Unpacker>,
}

impl SealedWriter {
    pub(super) fn new(draft: Draft, id: FileId, feeders: &[FeederId]) -> Self {
        assert!([id.from, id.until].iter().all(|edge| edge.0 % Span::WINDOWS == 0), "a file has whole spans");
        let mut feeders = feeders.to_vec();
        feeders.sort_unstable();
        feeders.dedup();
        Self {
            draft,
            index: Index { id, fingerprint: 0, feeders, entries: Vec::new() },
            packer: Packer::default(),
            checker: None,
        }
    }

    /// Adds the readings of `blocks`, and returns the blocks that it left out because they don't decode.
    ///
    /// # Panics
    /// Unless each block is of the file's feeders and time, and after those of earlier calls in (span, feeder).
    pub fn push(&mut self, mut blocks: Vec<Block>) -> io::Result<Vec<Block>> {
        let (key, mut undecodable) = (|block: &Block| (block.span(), block.feeder()), Vec::new());
        blocks.sort_by_key(key);
        for group in blocks.chunk_by(|a, b| key(a) == key(b)) {
            let (index, key) = (&mut self.index, key(&group[0]));
            let Some(packed) = self.packer.pack(group, &mut undecodable) else { continue };
            assert!(
                (index.id.from..index.id.until).contains(&key.0.windows().start),
                "a block of another time"
            );
            assert!(index.feeders.binary_search(&key.1).is_ok(), "a block of another feeder");
            assert!(index.entries.last().is_none_or(|last| last.key < key), "blocks out of order");
            if self.checker.as_mut().is_some_and(|it| it.fingerprint(packed.bytes) != Ok(packed.fingerprint))
            {
                return Err(Damage::Malformed.into());
            }
            let (offset, len) = (index.blocks_end(), u32::try_from(packed.bytes.len()).expect("under 4 GiB"));
            self.draft.write(packed.bytes, offset)?;
            let checksum = crc32c::crc32c(packed.bytes);
            index.entries.push(Entry { key, offset, len, readings: packed.readings, checksum });
            index.fingerprint = index.fingerprint.wrapping_add(packed.fingerprint);
        }
        Ok(undecodable)
    }

    /// Makes the file durable under its name. Without readings there is no file.
    pub fn finish(self) -> io::Result<Option<Seal>> {
        if self.index.entries.is_empty() {
            return Ok(None);
        }
        self.draft.finish(&self.index).map(Some)
    }
}

/// Fills a sealed file from a log. After an error, start again.
pub struct Sealer {
    writer: SealedWriter,
    log: Reader,
    span: Span,
    /// The feeders of `span` that are still to do, with their counts of readings, the next last.
    left: Vec<(FeederId, u64)>,
    folder: Sealed,
    with: Vec<SealedFile>,
    without: Vec<SealedFile>,
    /// Blocks of the log that are left for another file.
    extras: Vec<Block>,
}

impl Sealer {
    pub(super) fn new(writer: SealedWriter, log: Reader, folder: Sealed) -> Self {
        Self {
            span: Span::of(writer.index.id.from),
            writer,
            log,
            left: Vec::new(),
            folder,
            with: Vec::new(),
            without: Vec::new(),
            extras: Vec::new(),
        }
    }

    /// Takes the readings of these files too, as if the log had them.
    pub fn with(self, with: Vec<SealedFile>) -> Self {
        Self { with, ..self }
    }

    /// Leaves out the readings of these files.
    pub fn without(self, without: Vec<SealedFile>) -> Self {
        Self { without, ..self }
    }

    /// Leaves out the log's last blocks, if it then has just the readings of a `lost` file.
    pub fn making_up(self, lost: Option<Seal>) -> io::Result<Self> {
        let (Index { id, feeders, .. }, Some(lost)) = (&self.writer.index, lost) else { return Ok(self) };
        let extras = super::extras::find(&self.log, feeders, Span::of(id.from)..Span::of(id.until), lost)?;
        Ok(Self { extras, ..self })
    }

    /// It fails unless each block that it writes decodes to the very readings that went in.
    pub fn checked(mut self) -> Self {
        self.writer.checker = Some(Unpacker::default());
        self
    }

    /// It has done the spans before this window.
    pub fn reached(&self) -> Window {
        self.span.windows().start
    }

    /// Does some milliseconds of work, and says whether any is left. Blocks that are damaged leave the log.
    pub fn step(&mut self) -> io::Result<bool> {
        let Index { id, feeders, .. } = &self.writer.index;
        if self.left.is_empty() {
            let filed =
                self.with.iter().filter_map(|file| Some(entries_from(file, self.span).first()?.key.0));
            match filed.chain(self.log.first_span(self.span)?).min() {
                Some(span) if span < Span::of(id.until) && !feeders.is_empty() => self.span = span,
                _ => return Ok(false),
            }
            let summaries = self.log.summarize(feeders, self.span..self.span.next())?;
            let mut left = BTreeMap::from_iter(summaries.iter().map(|it| (it.feeder, it.readings)));
            for entry in self.with.iter().flat_map(|file| entries_of(file, self.span, feeders)) {
                *left.entry(entry.key.1).or_default() += u64::from(entry.readings);
            }
            self.left = left.into_iter().rev().collect();
        }
        let (mut chosen, mut readings) = (Vec::new(), 0);
        while let Some((feeder, count)) = self.left.pop_if(|_| readings < READINGS_IN_A_STEP) {
            chosen.push(feeder);
            readings += count;
        }
        if !chosen.is_empty() {
            let mut blocks = self.log.scan(&chosen, self.span.windows(), 0, usize::MAX)?.blocks;
            blocks.retain(|block| self.extras.iter().all(|extra| extra.bytes() != block.bytes()));
            blocks.extend(self.blocks_of(&self.with, &chosen)?);
            let blocks = if self.without.is_empty() { blocks } else { self.subtract(&chosen, blocks)? };
            self.writer.push(blocks)?.iter().try_for_each(|block| self.log.discard(block))?;
        }
        if self.left.is_empty() {
            self.span = self.span.next();
        }
        Ok(true)
    }

    /// What `blocks` have beyond the files that are left out. They are of these `feeders`, which are in rising order.
    fn subtract(&self, feeders: &[FeederId], blocks: Vec<Block>) -> io::Result<Vec<Block>> {
        let mut sealed = Union::default();
        for block in self.blocks_of(&self.without, feeders)? {
            sealed.add_new(&block)?;
        }
        // A block that doesn't decode is passed on, for the writer to find.
        Ok(blocks.into_iter().filter_map(|block| sealed.add_new(&block).unwrap_or(Some(block))).collect())
    }

    /// What these files have of the current span of `feeders`, which are in rising order.
    fn blocks_of(&self, files: &[SealedFile], feeders: &[FeederId]) -> io::Result<Vec<Block>> {
        let mut blocks = Vec::new();
        for file in files {
            for bytes in self.folder.watch(file.id(), file.blocks(&entries_of(file, self.span, feeders)))? {
                blocks.push(Block::parse(bytes)?);
            }
        }
        Ok(blocks)
    }

    /// Does the steps that are left, and then as [`SealedWriter::finish`].
    pub fn finish(mut self) -> io::Result<Option<Seal>> {
        while self.step()? {}
        self.writer.finish()
    }
}

fn entries_from(file: &SealedFile, span: Span) -> &[Entry] {
    &file.index.entries[file.index.entries.partition_point(|it| it.key.0 < span)..]
}

fn entries_of(file: &SealedFile, span: Span, feeders: &[FeederId]) -> Vec<Entry> {
    let own = entries_from(file, span).iter().take_while(|it| it.key.0 == span);
    own.filter(|it| feeders.binary_search(&it.key.1).is_ok()).copied().collect()
}

impl Sealed {
    /// Starts a file that the caller fills. It replaces any other with that id.
    pub fn create(&self, id: FileId, feeders: &[FeederId]) -> io::Result<SealedWriter> {
        Ok(SealedWriter::new(Draft::create(self)?, id, feeders))
    }

    /// Starts a file of what `log` holds of these feeders.
    pub fn seal(&self, log: &Reader, id: FileId, feeders: &[FeederId]) -> io::Result<Sealer> {
        Ok(Sealer::new(self.create(id, feeders)?, log.clone(), self.clone()))
    }
}
