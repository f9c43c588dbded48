//! Taking from other copies' blocks only the readings that this log lacks.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use nordlicht_wire::{FeederId, Window};
use rustc_hash::FxHashMap;

use super::{Reader, overlap};
use crate::{Block, Encoder, Span};

const PAGE_BYTES: usize = 4 << 20;

/// Blocks with every reading of `offered` that is in neither the log nor `buffered`, each once.
pub fn missing(reader: &Reader, buffered: &[Block], offered: &[Block]) -> io::Result<Vec<Block>> {
    let mut groups = BTreeMap::<(FeederId, Span), Vec<&Block>>::new();
    for block in offered.iter().filter(|block| block.readings() > 0) {
        groups.entry((block.feeder(), block.span())).or_default().push(block);
    }
    let (mut new, mut encoder, mut rows) = (Vec::new(), Encoder::default(), Vec::new());
    for ((feeder, _), blocks) in groups {
        let windows = blocks.iter().map(|block| block.windows());
        let windows = windows.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).unwrap_or_default();
        let mut held = Held::of(reader, buffered, feeder, windows)?;
        for block in blocks {
            match held.count(block) {
                0 => new.push(block.clone()),
                all if all == block.readings() => continue,
                _ => {
                    rows.clear();
                    block
                        .rows(&mut rows)
                        .map_err(|damage| io::Error::new(io::ErrorKind::InvalidData, damage))?;
                    rows.retain(|row| {
                        held.bits(row.window, row.slot(), row.seat as usize / 64) >> (row.seat % 64) & 1 == 0
                    });
                    new.push(encoder.encode(feeder, &rows));
                }
            }
            held.add(block);
        }
    }
    Ok(new)
}

/// A set of one feeder's readings, as the words of each plane's seat bitmap.
#[derive(Default)]
struct Held(FxHashMap<(Window, u8, usize), u64>);

impl Held {
    /// It reads the blocks themselves, so a damaged one can't stand in the way of its own repair.
    fn of(reader: &Reader, buffered: &[Block], feeder: FeederId, windows: Range<Window>) -> io::Result<Self> {
        let mut held = Self::default();
        let mut cursor = Some(0);
        while let Some(from) = cursor {
            let page = reader.scan(&[feeder], windows.clone(), from, PAGE_BYTES)?;
            page.blocks.iter().for_each(|block| held.add(block));
            cursor = page.next;
        }
        let touches = |block: &&Block| block.feeder() == feeder && overlap(&block.windows(), &windows);
        buffered.iter().filter(touches).for_each(|block| held.add(block));
        Ok(held)
    }

    fn add(&mut self, block: &Block) {
        for plane in block.planes() {
            for (word, bits) in plane.words() {
                *self.0.entry((plane.window, plane.slot, word)).or_default() |= bits;
            }
        }
    }

    fn bits(&self, window: Window, slot: u8, word: usize) -> u64 {
        self.0.get(&(window, slot, word)).copied().unwrap_or(0)
    }

    fn count(&self, block: &Block) -> u32 {
        let mut count = 0;
        for plane in block.planes() {
            for (word, bits) in plane.words() {
                count += (bits & self.bits(plane.window, plane.slot, word)).count_ones();
            }
        }
        count
    }
}
