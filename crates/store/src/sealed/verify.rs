//! Checking that a sealed file is what its seal says.

use std::io;

use nordlicht_core::catalogue::Seal;

use super::SealedFile;
use crate::Damage;
use crate::block::packed::Unpacker;

const STEP_BYTES: u64 = 2 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Check {
    /// Every byte is as it was written.
    Bytes,
    /// Also, the blocks decode to the very readings that were sealed.
    Readings,
}

pub struct Verifier {
    file: SealedFile,
    check: Check,
    unpacker: Unpacker,
    /// How many blocks have been checked.
    pub(super) done: usize,
    fingerprint: u64,
}

impl Verifier {
    pub fn new(file: SealedFile, check: Check) -> Self {
        Self { file, check, unpacker: Unpacker::default(), done: 0, fingerprint: 0 }
    }

    pub(super) fn starting_at(self, block: usize) -> Self {
        Self { done: block.min(self.file.index.entries.len()), ..self }
    }

    /// How far into the file it has come.
    pub fn offset(&self) -> u64 {
        self.file.index.entries.get(self.done).map_or(self.file.seal().bytes, |entry| entry.offset)
    }

    /// Checks the next 2 MiB or so, and returns the seal once all is checked.
    pub fn step(&mut self) -> io::Result<Option<Seal>> {
        let (rest, end) = (&self.file.index.entries[self.done..], self.offset() + STEP_BYTES);
        let (entries, rest) = rest.split_at(rest.partition_point(|entry| entry.offset < end));
        let blocks = self.file.blocks(entries)?;
        if self.check == Check::Readings {
            for block in blocks {
                self.fingerprint = self.fingerprint.wrapping_add(self.unpacker.fingerprint(&block)?);
            }
            if rest.is_empty() && self.fingerprint != self.file.seal().fingerprint {
                return Err(Damage::Malformed.into());
            }
        }
        self.done += entries.len();
        Ok(rest.is_empty().then_some(self.file.seal()))
    }

    /// Does all the steps that are left.
    pub fn finish(mut self) -> io::Result<Seal> {
        loop {
            if let Some(seal) = self.step()? {
                return Ok(seal);
            }
        }
    }
}
