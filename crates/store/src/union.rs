//! Uniting blocks that may share readings. Two readings are the same only if all that they say is.

use std::cell::OnceCell;

use nordlicht_wire::{FeederId, Window};
use rustc_hash::FxHashMap;

use crate::{Block, Damage, Encoder, Plane};

/// A set of readings, as blocks that share none.
///
/// Most blocks are wholly new, which their seats show, or wholly known, which their fingerprints show. Only the others
/// are decoded and compared row by row.
#[derive(Default)]
pub struct Union {
    blocks: Vec<Held>,
    planes: FxHashMap<(FeederId, Window, u8), Vec<HeldPlane>>,
    encoder: Encoder,
}

struct Held {
    block: Block,
    /// Of each row, once it has been needed. Empty if the block doesn't decode.
    fingerprints: OnceCell<Vec<u64>>,
}

struct HeldPlane {
    block: usize,
    first_row: u32,
    readings: u32,
    fingerprint: u64,
    words: Vec<(usize, u64)>,
}

impl Union {
    /// Adds a block that shares no reading with the set.
    pub fn add(&mut self, block: &Block) {
        let mut first_row = 0;
        for plane in block.planes() {
            let (readings, fingerprint) = (plane.totals.readings, plane.fingerprint);
            let words = plane.words().collect();
            let held = HeldPlane { block: self.blocks.len(), first_row, readings, fingerprint, words };
            self.planes.entry((block.feeder(), plane.window, plane.slot)).or_default().push(held);
            first_row += readings;
        }
        self.blocks.push(Held { block: block.clone(), fingerprints: OnceCell::new() });
    }

    /// Adds the block, and returns the part of it that was new, if any.
    pub fn add_new(&mut self, block: &Block) -> Result<Option<Block>, Damage> {
        let (mut met, mut is_known) = (Vec::new(), true);
        for plane in block.planes() {
            let in_its_slots = self.in_slots_of(block.feeder(), &plane, &mut met);
            is_known &= in_its_slots == (plane.totals.readings, plane.fingerprint);
        }
        let new = match (is_known, met.is_empty()) {
            (true, _) => None,
            (false, true) => Some(block.clone()),
            (false, false) => self.subtract(block, met)?,
        };
        Ok(new.inspect(|new| self.add(new)))
    }

    /// The count and fingerprint of the readings that the set has in the plane's slots. Their blocks are added to `met`.
    fn in_slots_of(&self, feeder: FeederId, plane: &Plane<'_>, met: &mut Vec<usize>) -> (u32, u64) {
        let Some(planes) = self.planes.get(&(feeder, plane.window, plane.slot)) else { return (0, 0) };
        let words = Vec::from_iter(plane.words());
        let seats = |word| words.binary_search_by_key(&word, |it| it.0).map_or(0, |found| words[found].1);
        let (mut count, mut sum) = (0, 0u64);
        for held in planes {
            let common = held.words.iter().map(|&(word, bits)| (bits & seats(word)).count_ones()).sum();
            sum = sum.wrapping_add(match common {
                0 => continue,
                all if all == held.readings => held.fingerprint,
                _ => self.fingerprint_of_some(held, seats),
            });
            count += common;
            met.push(held.block);
        }
        (count, sum)
    }

    fn fingerprint_of_some(&self, plane: &HeldPlane, seats: impl Fn(usize) -> u64) -> u64 {
        let Held { block, fingerprints } = &self.blocks[plane.block];
        let all = fingerprints.get_or_init(|| block.fingerprints().unwrap_or_default());
        let (mut rows, mut sum) = (all.iter().skip(plane.first_row as usize), 0u64);
        for &(word, mut bits) in &plane.words {
            let chosen = seats(word);
            for fingerprint in rows.by_ref().take(bits.count_ones() as usize) {
                sum = sum.wrapping_add(fingerprint * (chosen >> bits.trailing_zeros() & 1));
                bits &= bits - 1;
            }
        }
        sum
    }

    /// The block without the rows of those that it has `met`.
    fn subtract(&mut self, block: &Block, mut met: Vec<usize>) -> Result<Option<Block>, Damage> {
        let mut rows = Vec::new();
        block.rows(&mut rows)?;
        rows.sort();
        let mut is_new = vec![true; rows.len()];
        met.sort_unstable();
        met.dedup();
        for (row, is_same) in
            met.into_iter().flat_map(|held| self.blocks[held].block.compare(&rows, |row| row))
        {
            is_new[row] &= !is_same;
        }
        let new =
            Vec::from_iter(rows.into_iter().zip(is_new).filter_map(|(row, is_new)| is_new.then_some(row)));
        Ok((!new.is_empty()).then(|| self.encoder.encode(block.feeder(), &new)))
    }
}
