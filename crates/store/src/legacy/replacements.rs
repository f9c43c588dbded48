//! The file of readings that 0.4 showed in place of others in their slots. Now both count, so they join the log.

use std::io;

use nordlicht_core::disk::Disk;

use crate::log::{Source, unless_missing};
use crate::{Block, Span};

/// Blocks, laid end to end.
const NAME: &str = "readings.replacements";

#[derive(Default)]
pub struct Replacements(pub Vec<Block>);

impl Replacements {
    pub fn load(disk: &dyn Disk) -> io::Result<Self> {
        let (mut blocks, source) = (Vec::new(), Source::named(disk, NAME)?);
        source.blocks(&source.walk()?.0, |block| blocks.push(block))?;
        Ok(Self(blocks))
    }

    /// Deletes the file once the log is trimmed of all its time.
    pub fn trim(&mut self, disk: &dyn Disk, trimmed: Span) -> io::Result<()> {
        if self.0.iter().map(Block::span).max().is_some_and(|last| last < trimmed) {
            unless_missing(disk.remove(NAME))?;
            self.0.clear();
        }
        Ok(())
    }
}
