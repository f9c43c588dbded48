//! Uniting blocks that may share readings.

use nordlicht_wire::{FeederId, Window};
use rustc_hash::FxHashMap;

use crate::{Block, Damage, Encoder, Row};

/// A set of readings, as the words of each plane's seat bitmap.
#[derive(Default)]
pub struct Union {
    words: FxHashMap<(FeederId, Window, u8, usize), u64>,
    encoder: Encoder,
}

impl Union {
    pub fn add(&mut self, block: &Block) {
        for plane in block.planes() {
            for (word, bits) in plane.words() {
                *self.words.entry((block.feeder(), plane.window, plane.slot, word)).or_default() |= bits;
            }
        }
    }

    /// Adds the block, and returns the part of it that was new, if any.
    pub fn add_new(&mut self, block: &Block) -> Result<Option<Block>, Damage> {
        let new = match self.count(block) {
            all if all == block.readings() => return Ok(None),
            0 => block.clone(),
            _ => {
                let mut rows = Vec::new();
                block.rows(&mut rows)?;
                rows.retain(|row| !self.contains(block.feeder(), row));
                self.encoder.encode(block.feeder(), &rows)
            }
        };
        self.add(block);
        Ok(Some(new))
    }

    fn bits(&self, feeder: FeederId, window: Window, slot: u8, word: usize) -> u64 {
        self.words.get(&(feeder, window, slot, word)).copied().unwrap_or(0)
    }

    fn contains(&self, feeder: FeederId, row: &Row) -> bool {
        self.bits(feeder, row.window, row.slot(), row.seat as usize / 64) >> (row.seat % 64) & 1 != 0
    }

    fn count(&self, block: &Block) -> u32 {
        let mut count = 0;
        for plane in block.planes() {
            for (word, bits) in plane.words() {
                count += (bits & self.bits(block.feeder(), plane.window, plane.slot, word)).count_ones();
            }
        }
        count
    }
}
