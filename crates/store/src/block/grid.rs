//! Sorting rows by (window, slot, seat) in one pass, by giving every seat of every plane a cell.

use nordlicht_wire::{Interval, Values, WINDOW_MS, Window};

use super::plane::SEATS;
use crate::{Row, Span};

const PLACES: usize = Span::WINDOWS as usize * 8;
const UNUSED: u32 = u32::MAX;

/// What a row says beyond its position.
#[derive(Clone, Copy, Default)]
pub struct Cell {
    pub values: Values,
    pub offset_ms: u8,
    pub interval: Interval,
}

impl From<&Row> for Cell {
    #[inline]
    fn from(row: &Row) -> Self {
        Self { values: row.values, offset_ms: row.offset_ms, interval: row.interval }
    }
}

/// A plane's number in its span: 8 times the window's position, plus the slot.
#[inline]
pub fn place(row: &Row, first: Window) -> usize {
    let window = row.window.0.wrapping_sub(first.0);
    assert!(
        window < Span::WINDOWS && u64::from(row.offset_ms) < WINDOW_MS,
        "a row lies outside its span or window"
    );
    window as usize * 8 + usize::from(row.slot())
}

#[derive(Default)]
pub struct Grid {
    /// Each place's first cell, or `UNUSED`.
    starts: Vec<u32>,
    places: Vec<usize>,
    /// Cells in a plane: a multiple of 64.
    width: usize,
    /// Which cells are filled. The others keep what earlier blocks left.
    bitmap: Vec<u64>,
    cells: Vec<Cell>,
}

impl Grid {
    /// False if the rows are too thinly spread for a grid to be worth its memory, or two have one cell.
    pub fn fill(&mut self, rows: &[Row], first: Window) -> bool {
        // This pass also brings the rows into the cache, much faster than scattering them would.
        let last_seat = rows.iter().map(|row| row.seat).max().unwrap_or(0);
        assert!(last_seat < SEATS, "a seat beyond 24 bits");
        self.width = (last_seat as usize + 1).next_multiple_of(64);
        self.starts.resize(PLACES, UNUSED);
        self.places.drain(..).for_each(|place| self.starts[place] = UNUSED);
        self.bitmap.clear();
        let most_cells = (8 * rows.len()).max(1 << 20).min(256 * rows.len());

        let mut rest = rows;
        while let Some(row) = rest.first() {
            let start = self.bitmap.len() * 64;
            if start + self.width > most_cells {
                return false;
            }
            self.starts[place(row, first)] = start as u32;
            self.places.push(place(row, first));
            self.bitmap.resize((start + self.width) / 64, 0);
            self.cells.resize(self.cells.len().max(start + self.width), Cell::default());
            rest = &rest[self.scatter(rest, first)..];
        }
        self.places.sort_unstable();
        self.readings() == rows.len()
    }

    /// Stops at the first row whose plane has no cells yet, and returns how many came before it.
    fn scatter(&mut self, rows: &[Row], first: Window) -> usize {
        let (starts, bitmap) = (&self.starts[..PLACES], &mut self.bitmap[..]);
        let cells = &mut self.cells[..bitmap.len() * 64];
        for (done, row) in rows.iter().enumerate() {
            let index = starts[place(row, first)] as usize + row.seat as usize;
            if index >= cells.len() {
                return done;
            }
            bitmap[index / 64] |= 1 << (index % 64);
            cells[index] = row.into();
        }
        rows.len()
    }

    /// In order: each plane's place, its seat bitmap, and its cells by seat.
    pub fn planes(&self) -> impl ExactSizeIterator<Item = (usize, &[u64], &[Cell])> {
        self.places.iter().map(|&place| {
            let start = self.starts[place] as usize;
            (place, &self.bitmap[start / 64..][..self.width / 64], &self.cells[start..][..self.width])
        })
    }

    pub fn readings(&self) -> usize {
        self.bitmap.iter().map(|word| word.count_ones() as usize).sum()
    }
}
