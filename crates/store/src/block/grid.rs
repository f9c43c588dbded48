//! Sorting cells by (window, slot, seat) in one pass, by giving every seat of every plane a place.

use nordlicht_wire::{WINDOW_MS, Window};

use super::Cell;
use crate::Span;

const PLACES: usize = Span::WINDOWS as usize * 8;
const UNUSED: u32 = u32::MAX;

/// A plane's number in its span: 8 times the window's position, plus the slot.
#[inline(always)]
pub fn place(cell: Cell, first: Window) -> usize {
    let window = cell.window().0.wrapping_sub(first.0);
    assert!(
        window < Span::WINDOWS && u64::from(cell.offset_ms()) < WINDOW_MS,
        "a row lies outside its span or window"
    );
    window as usize * 8 + usize::from(cell.slot())
}

#[derive(Default)]
pub struct Grid {
    /// Where each place's plane starts, or `UNUSED`.
    starts: Vec<u32>,
    places: Vec<usize>,
    /// Seats in a plane: a multiple of 64.
    width: usize,
    /// Which seats of each plane have a cell. The others' indexes are what earlier blocks left.
    bitmap: Vec<u64>,
    indexes: Vec<u32>,
}

impl Grid {
    /// The cells are of so many `seats`. False if they are too thinly spread for a grid to be worth its memory, or two
    /// have one position.
    pub fn fill(&mut self, cells: &[Cell], first: Window, seats: usize) -> bool {
        self.width = seats.next_multiple_of(64);
        self.starts.resize(PLACES, UNUSED);
        self.places.drain(..).for_each(|place| self.starts[place] = UNUSED);
        self.bitmap.clear();
        let most = (8 * cells.len()).max(1 << 20).min(256 * cells.len());

        let mut done = 0;
        while let Some(&cell) = cells.get(done) {
            let start = self.bitmap.len() * 64;
            if start + self.width > most {
                return false;
            }
            self.starts[place(cell, first)] = start as u32;
            self.places.push(place(cell, first));
            self.bitmap.resize((start + self.width) / 64, 0);
            self.indexes.resize(self.indexes.len().max(start + self.width), 0);
            done = self.scatter(cells, done, first);
        }
        self.places.sort_unstable();
        self.bitmap.iter().map(|word| word.count_ones() as usize).sum::<usize>() == cells.len()
    }

    /// Stops at the first cell whose plane has no room yet, and returns its index.
    fn scatter(&mut self, cells: &[Cell], from: usize, first: Window) -> usize {
        let (starts, bitmap) = (&self.starts[..PLACES], &mut self.bitmap[..]);
        let indexes = &mut self.indexes[..bitmap.len() * 64];
        for (index, &cell) in (from..).zip(&cells[from..]) {
            let at = starts[place(cell, first)] as usize + cell.seat() as usize;
            if at >= indexes.len() {
                return index;
            }
            bitmap[at / 64] |= 1 << (at % 64);
            indexes[at] = index as u32;
        }
        cells.len()
    }

    /// In order: each plane's place, its seat bitmap, and by seat the indexes of its cells.
    pub fn planes(&self) -> impl ExactSizeIterator<Item = (usize, &[u64], &[u32])> {
        self.places.iter().map(|&place| {
            let start = self.starts[place] as usize;
            (place, &self.bitmap[start / 64..][..self.width / 64], &self.indexes[start..][..self.width])
        })
    }
}
