//! Receiving a whole sealed file in pieces.

use std::collections::BTreeMap;
use std::io;

use nordlicht_core::catalogue::{FileId, Seal};

use super::draft::Draft;
use super::folder::Sealed;
use super::mend::{heal, patch};
use super::{Check, SealedFile, Verifier, is_damage};
use crate::Damage;

/// A copy in the making. Dropping it, or a power cut, leaves nothing behind. After an error, start again.
pub struct Incoming {
    draft: Draft,
    id: FileId,
    seal: Seal,
    /// Everything before this has come.
    received: u64,
    /// The starts and ends of pieces that came early.
    early: BTreeMap<u64, u64>,
}

impl Incoming {
    pub(super) fn new(draft: Draft, id: FileId, seal: Seal) -> Self {
        Self { draft, id, seal, received: 0, early: BTreeMap::new() }
    }

    /// The offset of the first byte that is still missing.
    pub fn received(&self) -> u64 {
        self.received
    }

    pub fn is_whole(&self) -> bool {
        self.received == self.seal.bytes
    }

    /// Pieces may come in any order, twice, and from any holder.
    pub fn write(&mut self, offset: u64, piece: &[u8]) -> io::Result<()> {
        let end = offset.saturating_add(piece.len() as u64);
        if end > self.seal.bytes {
            return Err(Damage::Length.into());
        }
        self.draft.write(piece, offset)?;
        self.early.entry(offset).and_modify(|known| *known = end.max(*known)).or_insert(end);
        while let Some(next) = self.early.first_entry().filter(|next| *next.key() <= self.received) {
            self.received = self.received.max(next.remove());
        }
        Ok(())
    }

    /// Checks every byte, and makes the file durable under its name. On damage, it is the sender's copy that has it.
    ///
    /// A damaged copy in this folder mends what came, and in turn gets the blocks that it lacked.
    pub fn finish(self) -> io::Result<()> {
        self.finish_keeping(false)
    }

    /// With `keeps_damaged`, the folder gets a damaged copy if it has none.
    pub(super) fn finish_keeping(mut self, keeps_damaged: bool) -> io::Result<()> {
        let (id, bytes) = (self.id, self.seal.bytes);
        let error = match self.check() {
            Ok(()) => return self.publish(),
            Err(error) if is_damage(&error) => error,
            Err(error) => return Err(error),
        };
        let folder = self.draft.folder().clone();
        let Some((own, _)) = folder.open_damaged(id)? else {
            if keeps_damaged && !folder.with_files(|files| Ok(files.contains_key(&id)))? {
                self.draft.publish_damaged(id, bytes)?;
            }
            return Err(error);
        };
        patch(&mut self.draft, own, id, bytes)?;
        match (self.check(), folder.open_damaged(id)?) {
            (Ok(()), _) => self.publish(),
            (Err(error), Some((own, size))) if is_damage(&error) && size == bytes => {
                if let Err(error) = heal(&*own, &self.draft, id, bytes) {
                    tracing::warn!(file = %id, "can't give a damaged file the blocks of another copy: {error}");
                }
                Err(error)
            }
            (Err(error), _) => Err(error),
        }
    }

    fn publish(self) -> io::Result<()> {
        let folder = self.draft.folder().clone();
        self.draft.publish(self.id, self.seal.bytes)?;
        if !self.seal.is_known() {
            // The catalogue learns of it from the next inventory.
            folder.note_change();
        }
        Ok(())
    }

    fn check(&self) -> io::Result<()> {
        let found = Verifier::new(SealedFile::open(self.draft.reopen()?, self.id)?, Check::Bytes).finish()?;
        if found == self.seal || !self.seal.is_known() { Ok(()) } else { Err(Damage::Malformed.into()) }
    }
}

impl Sealed {
    /// Starts a copy of a file. Once whole, it replaces any other with that id. Of the seal, it needs at least the size.
    pub fn receive(&self, id: FileId, seal: Seal) -> io::Result<Incoming> {
        Ok(Incoming::new(Draft::create(self)?, id, seal))
    }
}
