//! Which seats have a reading in each slot of one feeder's span. A block that meets none of them is new without being read.

use nordlicht_store::{Block, Plane, Span};

/// A row of `words` for each slot of each window. The first slots come first, since most devices use no other.
#[derive(Default)]
pub struct Seats {
    words: usize,
    bits: Vec<u64>,
}

fn row(plane: &Plane) -> usize {
    usize::from(plane.slot) * Span::WINDOWS as usize + (plane.window.0 % Span::WINDOWS) as usize
}

impl Seats {
    /// Returns whether all of the block's seats were free.
    pub fn take(&mut self, block: &Block) -> bool {
        self.widen(block.seats().div_ceil(64) as usize);
        let mut met = 0;
        for plane in block.planes() {
            let rows = (row(&plane) + 1).next_multiple_of(Span::WINDOWS as usize);
            self.bits.resize(self.bits.len().max(rows * self.words), 0);
            let own = &mut self.bits[row(&plane) * self.words..];
            for (word, bits) in plane.words() {
                met |= own[word] & bits;
                own[word] |= bits;
            }
        }
        met == 0
    }

    fn widen(&mut self, words: usize) {
        if words > self.words {
            let padding = std::iter::repeat_n(0, words - self.words);
            let rows = self.bits.chunks(self.words.max(1));
            self.bits = rows.flat_map(|row| row.iter().copied().chain(padding.clone())).collect();
            self.bits.shrink_to_fit();
            self.words = words;
        }
    }

    pub fn bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&self.bits[..])
    }
}
