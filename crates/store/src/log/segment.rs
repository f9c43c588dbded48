//! Reading a segment's file, which is nothing but blocks laid end to end, through any damage.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use nordlicht_core::disk::{Disk, DiskFile, is_bad_sector};

use super::index::Entry;
use super::names::Name;
use crate::Block;

/// The most that is read at once, unless one block is larger.
const CHUNK: u64 = 1 << 20;
/// The most that is written between two syncs.
pub const MAX_UNSYNCED: usize = 16 << 20;
const SECTOR: u64 = 4096;
/// The least that a disk writes whole or not at all.
const SMALLEST_SECTOR: u64 = 512;

/// A file whose missing and unreadable parts come back short or as zeros, for checksums to find.
pub struct Source {
    file: Option<Box<dyn DiskFile>>,
    pub size: u64,
}

impl Source {
    pub fn open(disk: &dyn Disk, name: &Name) -> io::Result<Self> {
        Self::named(disk, &name.to_string())
    }

    pub fn named(disk: &dyn Disk, name: &str) -> io::Result<Self> {
        match disk.open(name) {
            Ok(file) => Self::of(file),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Self { file: None, size: 0 }),
            Err(error) => Err(error),
        }
    }

    pub fn of(file: Box<dyn DiskFile>) -> io::Result<Self> {
        Ok(Self { size: file.size()?, file: Some(file) })
    }

    pub fn read(&self, offset: u64, len: u64) -> io::Result<Bytes> {
        Ok(self.read_parts(offset, len)?.0.into())
    }

    /// Also returns the parts of the buffer that were really read.
    fn read_parts(&self, offset: u64, len: u64) -> io::Result<(Vec<u8>, Vec<Range<usize>>)> {
        let mut buffer = vec![0; len.min(self.size.saturating_sub(offset)) as usize];
        let (mut parts, all) = (Vec::<Range<usize>>::new(), 0..buffer.len());
        if self.fill(&mut buffer, offset)? {
            return Ok((buffer, vec![all]));
        }
        // One bad sector must not cost the blocks around it.
        let mut start = 0;
        while start < all.end {
            let at = offset + start as u64;
            let end = all.end.min(start + (SECTOR - at % SECTOR) as usize);
            match (self.fill(&mut buffer[start..end], at)?, parts.last_mut()) {
                (false, _) => buffer[start..end].fill(0),
                (true, Some(last)) if last.end == start => last.end = end,
                (true, _) => parts.push(start..end),
            }
            start = end;
        }
        Ok((buffer, parts))
    }

    /// False if the bytes are gone. Other errors may pass, so they are no reason to give up a block.
    fn fill(&self, buffer: &mut [u8], offset: u64) -> io::Result<bool> {
        let Some(file) = self.file.as_ref().filter(|_| !buffer.is_empty()) else { return Ok(true) };
        match file.read_exact_at(buffer, offset) {
            Ok(()) => Ok(true),
            Err(error) if is_bad_sector(&error) => Ok(false),
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// Passes on the intact blocks of `entries`, and returns the offsets of the others.
    pub fn blocks(&self, mut entries: &[Entry], mut found: impl FnMut(Block)) -> io::Result<Vec<u32>> {
        let mut damaged = Vec::new();
        while let Some(first) = entries.first() {
            let start = u64::from(first.offset);
            let joins =
                |pair: &&[Entry]| pair[0].end() == pair[1].offset.into() && pair[1].end() - start <= CHUNK;
            let (run, rest) = entries.split_at(1 + entries.windows(2).take_while(joins).count());
            let mut bytes = self.read(start, run[run.len() - 1].end() - start)?;
            for entry in run {
                match Block::parse(bytes.split_to(bytes.len().min(entry.len as usize))) {
                    Ok(block) if entry.is_of(&block) => found(block),
                    _ => damaged.push(entry.offset),
                }
            }
            entries = rest;
        }
        Ok(damaged)
    }

    /// Finds every intact block without an index, and the damaged stretches between them.
    pub fn walk(&self) -> io::Result<(Vec<Entry>, Vec<Range<u64>>)> {
        let (mut entries, mut stretches) = (Vec::new(), Vec::<Range<u64>>::new());
        let (mut offset, mut ahead) = (0, Bytes::new());
        while offset < self.size.min(u32::MAX.into()) {
            if ahead.len() < Block::PREFIX {
                ahead = self.read(offset, CHUNK)?;
            }
            let len = Block::stated_len(&ahead).ok().filter(|len| *len as u64 <= self.size - offset);
            if let Some(len) = len.filter(|len| *len > ahead.len()) {
                ahead = self.read(offset, CHUNK.max(len as u64))?;
            }
            let block = len.and_then(|len| Block::parse(ahead.slice(..len)).ok());
            // A damaged block's length can't be trusted, so the next may start at any byte.
            let step = len.filter(|_| block.is_some()).unwrap_or(1);
            match stretches.last_mut() {
                _ if block.is_some() => {}
                Some(last) if last.end == offset => last.end += 1,
                _ => stretches.push(offset..offset + 1),
            }
            entries.extend(
                block
                    .filter(|block| block.readings() > 0)
                    .map(|block| Entry::new(&block, offset as u32, step)),
            );
            bytes::Buf::advance(&mut ahead, step);
            offset += step as u64;
        }
        Ok((entries, stretches))
    }

    /// The block that a damaged stretch was, if what is left of it proves that.
    pub fn identify(&self, stretch: &Range<u64>) -> io::Result<Option<Entry>> {
        let len = stretch.end - stretch.start;
        let block =
            if len <= MAX_UNSYNCED as u64 { Block::corrected(&self.read(stretch.start, len)?) } else { None };
        Ok(block.map(|block| Entry::new(&block, stretch.start as u32, len as usize)))
    }

    /// Whether a power cut can have left this damaged stretch: it ends the file, or is near the end and has a sector
    /// that was never written, which reads as zeros.
    pub fn is_torn(&self, stretch: &Range<u64>) -> io::Result<bool> {
        if stretch.end >= self.size || self.size - stretch.start > MAX_UNSYNCED as u64 {
            return Ok(stretch.end >= self.size);
        }
        let whole_until = stretch.end - stretch.end % SMALLEST_SECTOR;
        let bytes = self.read(stretch.start, whole_until.saturating_sub(stretch.start))?;
        Ok(bytes.rchunks(SMALLEST_SECTOR as usize).any(|sector| sector.iter().all(|byte| *byte == 0)))
    }

    /// Makes the file's end durable, whatever became of the last process's last sync.
    ///
    /// A sync alone won't do: after one has failed, Linux may serve the bytes from memory and never write them.
    pub fn settle(&self) -> io::Result<()> {
        let Some(file) = &self.file else { return Ok(()) };
        let start = self.size.saturating_sub(MAX_UNSYNCED as u64);
        let (bytes, parts) = self.read_parts(start, MAX_UNSYNCED as u64)?;
        // What could not be read is left as it is.
        let written = parts
            .into_iter()
            .try_for_each(|part| file.write_all_at(&bytes[part.clone()], start + part.start as u64));
        file.sync().and(written)
    }
}
