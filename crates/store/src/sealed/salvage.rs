//! Saving the sound blocks of a file that no other copy can mend.

use std::collections::BTreeSet;
use std::io;

use bytes::Bytes;
use nordlicht_core::catalogue::{File, FileId, Loss, Remains, Seal};
use nordlicht_core::disk::is_bad_sector;

use super::draft::Draft;
use super::index::{Entry, Index, Key};
use super::walk::walk;
use super::{Sealed, SealedFile, is_damage};
use crate::Span;
use crate::block::packed::Unpacker;
use crate::log::Source;

/// The sound blocks, end to end.
struct Salvage {
    draft: Draft,
    index: Index,
    unpacker: Unpacker,
    /// Where blocks are missing, or may be.
    lost: Vec<Key>,
}

impl Sealed {
    /// Seals the sound blocks of a damaged file as `new`, and leaves that file as it is. If only its index is damaged, it
    /// gets that back instead. None then, and if it has no sound block. A `known` file with just those blocks stands for `new`.
    ///
    /// A file that no catalogue lists comes with the default seal, and with the feeders that it may have. Its blocks
    /// name their own, and nothing could confirm a mended index, so it always becomes `new`.
    pub fn salvage(
        &self,
        damaged: &File,
        new: FileId,
        known: &[(FileId, Seal)],
    ) -> io::Result<Option<Remains>> {
        if !damaged.seal.is_known() && self.has(damaged.id)? {
            // Another copy has just mended it, and the catalogue would adopt both.
            return Ok(None);
        }
        let index =
            Index { id: damaged.id, fingerprint: 0, feeders: damaged.feeders.to_vec(), entries: Vec::new() };
        let mut salvage =
            Salvage { draft: Draft::create(self)?, index, unpacker: Unpacker::default(), lost: Vec::new() };
        match self.unwatched(damaged.id) {
            Ok(file) => salvage.read_by_index(&file)?,
            Err(error) if is_gone(&error) => {
                let (file, _) = self.open_damaged(damaged.id)?.ok_or(error)?;
                salvage.read_without_index(&Source::of(file)?, damaged)?;
            }
            Err(error) => return Err(error),
        }
        let is_listed = damaged.seal.is_known();
        if salvage.index.seal(salvage.index.encode().len()) == damaged.seal {
            salvage.draft.finish(&salvage.index)?;
            self.note_change();
            return Ok(None);
        }
        let lost = salvage.lost.iter().map(|(span, feeder)| (*feeder, span.windows()));
        let Loss { feeders: lost_feeders, windows: lost_windows, sound, .. } =
            Loss::new(Default::default(), lost);
        if salvage.index.entries.is_empty() || is_listed && lost_windows.is_empty() {
            return Ok(None);
        }
        if !is_listed {
            let found = BTreeSet::from_iter(salvage.index.entries.iter().map(|entry| entry.key.1));
            salvage.index.feeders = Vec::from_iter(found);
        }
        salvage.index.id = new;
        let (id, seal) = match known.iter().find(|(_, seal)| seal.fingerprint == salvage.index.fingerprint) {
            Some(same) => *same,
            None => (new, salvage.draft.finish(&salvage.index)?),
        };
        if !is_listed && id == new {
            // The catalogue learns of it from the next inventory.
            self.note_change();
        }
        Ok(Some(Remains { id, seal, lost_feeders, lost_windows, sound }))
    }
}

fn is_gone(error: &io::Error) -> bool {
    is_damage(error) || is_bad_sector(error)
}

impl Salvage {
    fn read_by_index(&mut self, file: &SealedFile) -> io::Result<()> {
        for &entry in &file.index.entries {
            match file.blocks(&[entry]) {
                Ok(blocks) => self.keep(entry, &blocks[0])?,
                Err(error) if is_gone(&error) => self.lost.push(entry.key),
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Blocks are in the order of their keys, so bytes that are no block stand for any key between their neighbours'.
    fn read_without_index(&mut self, source: &Source, file: &File) -> io::Result<()> {
        let spans = (Span::of(file.id.from).0..Span::of(file.id.until).0).map(Span);
        let keys = Vec::from_iter(spans.flat_map(|span| file.feeders.iter().map(move |it| (span, *it))));
        let (mut keys, mut end, is_listed) = (&keys[..], 0, file.seal.is_known());
        walk(source, |entry, bytes| {
            let (before, after) = match keys.binary_search(&entry.key) {
                Ok(place) => (place, place + 1),
                // Its feeder was enrolled after the backup.
                Err(place) if !is_listed && file.id.windows().contains(&entry.key.0.windows().start) => {
                    (place, place)
                }
                Err(_) => return Ok(()),
            };
            if self.index.entries.last().is_some_and(|last| last.key >= entry.key) {
                return Ok(());
            }
            self.lost.extend(if entry.offset > end { &keys[..before] } else { &[] });
            (keys, end) = (&keys[after..], entry.end());
            self.keep(entry, &bytes)
        })?;
        // The index follows the last block, and begins with the fingerprint. Without a seal, only one that is the sum
        // of the blocks found shows where it begins.
        let fingerprint = if is_listed { file.seal.fingerprint } else { self.index.fingerprint };
        if source.read(end, 8)? != fingerprint.to_le_bytes()[..] {
            self.lost.extend(keys);
        }
        Ok(())
    }

    fn keep(&mut self, entry: Entry, bytes: &Bytes) -> io::Result<()> {
        let offset = self.index.blocks_end();
        self.index.fingerprint = self.index.fingerprint.wrapping_add(self.unpacker.fingerprint(bytes)?);
        self.index.entries.push(Entry { offset, ..entry });
        self.draft.write(bytes, offset)
    }
}
