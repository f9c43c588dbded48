//! Reading one sealed file, on a disk or in the archive.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use nordlicht_core::catalogue::{FileId, Seal};
use nordlicht_core::disk::DiskFile;
use nordlicht_wire::FeederId;

use super::index::{Entry, FOOTER, Index};
use super::name::Held;
use crate::block::packed::{Unpacker, is_packed};
use crate::{Block, Damage, Row};

pub(super) type ReadAt = Box<dyn Fn(Range<u64>) -> io::Result<Bytes> + Send + Sync>;

/// An open file and its index, which takes 40 bytes for each feeder and span. Drop it after use.
pub struct SealedFile {
    source: ReadAt,
    seal: Seal,
    pub(super) index: Index,
}

impl SealedFile {
    /// Reads and checks the index.
    pub fn open(file: Box<dyn DiskFile>, id: FileId) -> io::Result<Self> {
        let size = file.size()?;
        Self::read(Box::new(move |range| read(&*file, range)), size, id)
    }

    pub(super) fn read(source: ReadAt, size: u64, id: FileId) -> io::Result<Self> {
        let back = |len: u64| size.checked_sub(len).ok_or(Damage::Length);
        let footer = *source(back(FOOTER as u64)?..size)?.first_chunk().ok_or(Damage::Length)?;
        let encoded = source(back(Index::stated_len(footer)?)?..size)?;
        let index = Index::decode(&encoded)?;
        let seal = index.seal(encoded.len());
        if (index.id, seal.bytes) != (id, size) {
            return Err(Damage::Malformed.into());
        }
        Ok(Self { source, seal, index })
    }

    pub fn id(&self) -> FileId {
        self.index.id
    }

    pub fn seal(&self) -> Seal {
        self.seal
    }

    /// The feeders that it was sealed for, in order.
    pub fn feeders(&self) -> &[FeederId] {
        &self.index.feeders
    }

    /// The id and the size that a file's name gives, unless it is no sealed file, or one set aside as damaged.
    pub fn named(name: &str) -> Option<(FileId, u64)> {
        Held::parse(name).filter(|(_, held)| !held.damaged).map(|(id, held)| (id, held.bytes))
    }

    /// Decodes it block by block, and stops at the first damage.
    pub fn for_each_block(&self, mut visit: impl FnMut(FeederId, &[Row])) -> io::Result<()> {
        let (mut unpacker, mut rows) = (Unpacker::default(), Vec::new());
        for entries in self.index.entries.chunks(1024) {
            for bytes in self.blocks(entries)? {
                rows.clear();
                let feeder = if is_packed(&bytes) {
                    unpacker.rows(&bytes, |_| true, &mut rows)?
                } else {
                    let block = Block::parse(bytes)?;
                    block.rows(&mut rows)?;
                    block.feeder()
                };
                visit(feeder, &rows);
            }
        }
        Ok(())
    }

    /// Fails if one of the blocks is damaged. Neighbours are read together.
    pub(super) fn blocks(&self, wanted: &[Entry]) -> io::Result<Vec<Bytes>> {
        let mut blocks = Vec::with_capacity(wanted.len());
        for run in wanted.chunk_by(|a, b| a.end() == b.offset) {
            let mut bytes = (self.source)(run[0].offset..run[run.len() - 1].end())?;
            for entry in run {
                let block = bytes.split_to(entry.len as usize);
                if crc32c::crc32c(&block) != entry.checksum {
                    return Err(Damage::Checksum.into());
                }
                blocks.push(block);
            }
        }
        Ok(blocks)
    }
}

pub(super) fn read(file: &dyn DiskFile, range: Range<u64>) -> io::Result<Bytes> {
    let mut buffer = vec![0; (range.end - range.start) as usize];
    file.read_exact_at(&mut buffer, range.start)?;
    Ok(buffer.into())
}
