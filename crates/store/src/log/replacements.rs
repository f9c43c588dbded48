//! Readings that take the place of those which the segments have in their slots.
//!
//! A replacement has the identity of the reading that it hides, so no index changes. They are few, and all in memory.

use std::collections::BTreeMap;
use std::io;

use nordlicht_core::disk::Disk;
use nordlicht_wire::{FeederId, SeatId, Window};

use super::segment::Source;
use super::unless_missing;
use crate::contest::rows_of;
use crate::{Block, Contested, Encoder, Row, Span};

/// Blocks, laid end to end. Of two readings for a slot, the later counts.
const NAME: &str = "readings.replacements";

type Rows = BTreeMap<(Window, u8, SeatId), Row>;

#[derive(Clone, Default)]
pub struct Replacements(BTreeMap<(Span, FeederId), Rows>);

impl Replacements {
    pub fn load(disk: &dyn Disk) -> io::Result<Self> {
        let (mut all, source) = (Self::default(), Source::named(disk, NAME)?);
        let add = |block: Block| rows_of(&block).into_iter().for_each(|row| all.add(block.feeder(), row));
        source.blocks(&source.walk()?.0, add)?;
        Ok(all)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, feeder: FeederId, row: Row) {
        self.0.entry((Span::of(row.window), feeder)).or_default().insert(row.identity(), row);
    }

    /// The block as readers are to see it.
    pub fn apply(&self, block: Block) -> Block {
        let Some(own) = self.0.get(&(block.span(), block.feeder())) else { return block };
        let stored = rows_of(&block);
        let rows = Vec::from_iter(stored.iter().map(|row| *own.get(&row.identity()).unwrap_or(row)));
        if rows == stored { block } else { Encoder::default().encode(block.feeder(), &rows) }
    }

    pub fn windows(&self, from: Span) -> Contested {
        let mut all = Contested::default();
        for ((_, feeder), rows) in self.0.range((from, 0)..) {
            rows.values().for_each(|row| all.note(*feeder, row.window..row.window.plus(1)));
        }
        all
    }

    /// Adds them to the file, durably. What a failure leaves there is skipped as damage.
    pub fn save(&self, disk: &dyn Disk) -> io::Result<()> {
        let mut bytes = Vec::new();
        for ((_, feeder), rows) in &self.0 {
            bytes.extend(Encoder::default().encode(*feeder, &Vec::from_iter(rows.values().copied())).bytes());
        }
        let file = disk.create(NAME)?;
        file.write_all_at(&bytes, file.size()?)?;
        file.sync()?;
        disk.sync_folder()
    }

    /// Whether there are some, and all are of spans before this one.
    pub fn end_before(&self, span: Span) -> bool {
        self.0.last_key_value().is_some_and(|((last, _), _)| *last < span)
    }

    pub fn delete(disk: &dyn Disk) -> io::Result<()> {
        unless_missing(disk.remove(NAME))
    }
}
