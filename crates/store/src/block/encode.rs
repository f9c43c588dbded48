//! From rows in arrival order to a block.

use bytes::Bytes;
use multiversion::multiversion;
use nordlicht_core::frequency::Spread;
use nordlicht_core::totals::Counter;
use nordlicht_wire::{FeederId, Interval, Seat, Window, phase_ms};

use super::decode::CARRIED;
use super::fingerprint::Hasher;
use super::grid::{Grid, place};
use super::group::{GROUP, Lanes, Work, perform};
use super::history::{History, Previous};
use super::{Block, CHECKSUM, Cell, Columns, LENGTH, MAGIC, Outline, VERSION, column, plane, varint};
use crate::{Row, Span};

/// Keeps its buffers between blocks, so the block itself is the only allocation.
#[derive(Default)]
pub struct Encoder {
    grid: Grid,
    /// For cells that the grid can't take, each with how many come before it in its position.
    sorted: Vec<(u32, Cell)>,
    draft: Draft,
    /// Those of [`Self::encode`].
    cells: Vec<Cell>,
}

impl Encoder {
    /// The bytes depend only on the set of rows, so a row that is there twice is kept once.
    ///
    /// # Panics
    /// If the rows are not all in one span, or one has a seat or offset that the wire can't carry.
    pub fn encode(&mut self, feeder: FeederId, rows: &[Row]) -> Block {
        let span = rows.first().map_or(Span(0), |row| Span::of(row.window));
        let (first, mut cells) = (span.windows().start, std::mem::take(&mut self.cells));
        let in_span = |row: &Row| Window(row.window.0.wrapping_sub(first.0).min(Span::WINDOWS));
        cells.clear();
        cells.extend(rows.iter().map(|row| Cell::from(Row { window: in_span(row), ..*row })));
        let block = self.encode_span(feeder, (span, Window(0)), &cells, extent(&cells).1);
        self.cells = cells;
        block
    }

    /// The same for cells of any spans, with a block for each. It changes their order.
    pub fn encode_cells(&mut self, feeder: FeederId, mut cells: &mut [Cell]) -> Vec<Block> {
        let mut blocks = Vec::new();
        while !cells.is_empty() {
            let ([oldest, newest], seats) = extent(cells);
            let (span, first) = (Span::of(newest), Span::of(newest).windows().start);
            let older =
                if oldest < first { itertools::partition(&mut *cells, |it| it.window() < first) } else { 0 };
            blocks.push(self.encode_span(feeder, (span, first), &cells[older..], seats));
            cells = &mut cells[..older];
        }
        blocks
    }

    /// The span starts with the window that the cells call `first`.
    fn encode_span(
        &mut self,
        feeder: FeederId,
        (span, first): (Span, Window),
        cells: &[Cell],
        seats: usize,
    ) -> Block {
        let Self { grid, sorted, draft, .. } = self;
        if grid.fill(cells, first, seats) {
            draft.start(feeder, span, grid.planes().len(), cells.len());
            for (place, bitmap, indexes) in grid.planes() {
                let words = bitmap.iter().copied().enumerate().filter(|&(_, bits)| bits != 0);
                draft.add_plane(place, words, |seat| cells[indexes[seat] as usize]);
            }
        } else {
            sort_into_planes(cells, sorted);
            let planes = sorted.chunk_by(|a, b| (place(a.1, first), a.0) == (place(b.1, first), b.0));
            draft.start(feeder, span, planes.clone().count(), sorted.len());
            for plane in planes {
                let words = plane.chunk_by(|a, b| a.1.seat() / 64 == b.1.seat() / 64).map(|word| {
                    let bits = word.iter().fold(0, |bits, (_, cell)| bits | 1 << (cell.seat() % 64));
                    (word[0].1.seat() as usize / 64, bits)
                });
                let mut cells = plane.iter().map(|(_, cell)| *cell);
                draft.add_plane(place(plane[0].1, first), words, |_| cells.next().unwrap_or_default());
            }
        }
        draft.finish()
    }
}

/// The oldest and newest window, and how many seats it takes to hold all.
#[multiversion(targets = "simd")]
fn extent(cells: &[Cell]) -> ([Window; 2], usize) {
    let (mut oldest, mut newest, mut last_seat) = (u64::MAX, 0, 0);
    for cell in cells {
        (oldest, newest) = (oldest.min(cell.window().0), newest.max(cell.window().0));
        last_seat = last_seat.max(cell.seat());
    }
    ([Window(oldest), Window(newest)], last_seat as usize + 1)
}

/// A slot's first plane gets each seat's lowest reading, its second plane the next, and so on.
fn sort_into_planes(cells: &[Cell], sorted: &mut Vec<(u32, Cell)>) {
    sorted.clear();
    sorted.extend(cells.iter().map(|cell| (0, *cell)));
    sorted.sort_unstable_by_key(|(_, cell)| cell.row());
    sorted.dedup();
    for slot in sorted.chunk_by_mut(|a, b| a.1.row().position() == b.1.row().position()) {
        slot.iter_mut().zip(0..).for_each(|((plane, _), number)| *plane = number);
    }
    sorted.sort_unstable_by_key(|(plane, cell)| (cell.window(), cell.slot(), *plane, cell.seat()));
}

/// A block in the making.
#[derive(Default)]
struct Draft {
    feeder: FeederId,
    span: Span,
    outline: Outline,
    history: History,
    columns: Columns,
    /// How many readings have gone into `columns`, and how many of them were a seat's first.
    filled: (usize, usize),
    /// One plane's seats, its cells in their order, and their frequencies.
    words: Vec<(usize, u64)>,
    cells: Vec<Cell>,
    mhz: Vec<u16>,
    planes_start: usize,
    out: Vec<u8>,
}

impl Draft {
    fn start(&mut self, feeder: FeederId, span: Span, planes: usize, readings: usize) {
        self.out.clear();
        self.out.extend_from_slice(&MAGIC);
        self.out.push(VERSION);
        self.out.resize(Block::PREFIX, 0);
        for field in [feeder.into(), span.0, planes as u64] {
            varint::put(&mut self.out, field);
        }
        (self.feeder, self.span, self.filled, self.planes_start) = (feeder, span, (0, 0), self.out.len());
        self.history.reset(readings);
        self.cells.resize(self.cells.len().max(readings), Cell::default());
        self.mhz.resize(self.cells.len(), 0);
        let Columns { timing, frequency, power, state, power_change, state_change } = &mut self.columns;
        for column in [timing, frequency, power, state, power_change, state_change] {
            column.resize(column.len().max(readings + GROUP), 0);
        }
    }

    #[inline(never)]
    fn add_plane(
        &mut self,
        place: usize,
        words: impl Iterator<Item = (usize, u64)>,
        mut cell: impl FnMut(usize) -> Cell,
    ) {
        self.words.clear();
        self.words.extend(words);
        let (cells, mut count) = (&mut self.cells[..], 0);
        for &(word, bits) in &self.words {
            for seat in plane::seats_of(word, bits) {
                cells[count] = cell(seat as usize);
                count += 1;
            }
        }
        let (cells, mhz, all) = (&self.cells[..count], &mut self.mhz[..count], self.filled.0);
        let [timing, frequency] =
            [&mut self.columns.timing, &mut self.columns.frequency].map(|it| &mut it[all..][..count]);
        let (counter, has_carried) =
            count_and_time(cells, (self.feeder, place as u8 % 8), timing, frequency, mhz);
        let mut totals = counter.totals(mhz);
        if has_carried {
            let new = cells.iter().fold(0, |new, cell| {
                mhz[new] = cell.values().frequency_mhz;
                new + usize::from(!cell.values().is_carried)
            });
            totals.breakdown.spread = Spread::of_new(&mhz[..new], totals.readings);
        }
        let fingerprint = self.add_powers_and_states(place as u16, count);
        let window = self.span.windows().start.plus(place as u64 / 8);
        self.outline.add(window, fingerprint, self.words[self.words.len() - 1]);
        plane::write(place, &totals, fingerprint, &self.words, &mut self.out);
    }

    /// Takes the plane's `count` cells, and returns their fingerprint. Neither can be vectorised.
    #[inline(never)]
    fn add_powers_and_states(&mut self, place: u16, count: usize) -> u64 {
        let Columns { timing, power, state, power_change, state_change, .. } = &mut self.columns;
        let ((all, first), hasher) = (self.filled, Hasher::new(self.feeder, self.span));
        let [power, state] = [power, state].map(|column| &mut column[first..][..count]);
        let [power_change, state_change] =
            [power_change, state_change].map(|column| &mut column[all - first..][..count]);
        let (mut history, mut firsts, mut fingerprint) = (self.history.places(), 0, 0u64);
        for (done, (cell, &timing)) in self.cells[..count].iter().zip(&timing[all..][..count]).enumerate() {
            let (seat, values) = (cell.seat(), cell.values());
            // Whether a seat is new is too scattered to predict, so write both forms and keep one.
            let previous = std::mem::replace(history.at(seat), Previous::new(seat, values));
            power[firsts] = values.power_w;
            state[firsts] = values.state.0.into();
            power_change[done - firsts] = values.power_w.wrapping_sub(previous.power_w);
            state_change[done - firsts] = (values.state.0 ^ previous.state().0).into();
            firsts += usize::from(!previous.is_of(seat));
            fingerprint = fingerprint.wrapping_add(hasher.of(place, seat, timing as u16, values));
        }
        self.filled = (all + count, first + firsts);
        fingerprint
    }

    fn finish(&mut self) -> Block {
        let (all, first) = self.filled;
        let (columns, out) = (&self.columns, &mut self.out);
        let planes = self.planes_start..out.len();
        varint::put(out, first as u64);
        perform(WriteColumns { columns, filled: self.filled, out });
        let len = u32::try_from(out.len()).expect("a block is under 4 GiB");
        out[LENGTH].copy_from_slice(&len.to_le_bytes());
        let checksum = crc32c::crc32c(&out[CHECKSUM.end..]);
        out[CHECKSUM].copy_from_slice(&checksum.to_le_bytes());
        let (bytes, outline) = (Bytes::copy_from_slice(out), std::mem::take(&mut self.outline));
        Block { bytes, feeder: self.feeder, span: self.span, readings: all as u32, outline, planes }
    }
}

struct WriteColumns<'a> {
    columns: &'a Columns,
    /// As in [`Draft`].
    filled: (usize, usize),
    out: &'a mut Vec<u8>,
}

impl Work for WriteColumns<'_> {
    type Outcome = ();

    #[inline(always)]
    fn with(self, lanes: impl Lanes) {
        let Columns { timing, frequency, power, state, power_change, state_change } = self.columns;
        let (all, first) = self.filled;
        let counts = [all, all, first, first, all - first, all - first];
        for (values, count) in
            [timing, frequency, power, state, power_change, state_change].into_iter().zip(counts)
        {
            column::write(lanes, values, count, self.out);
        }
    }
}

/// Fills in the timings and frequencies of one feeder's slot, and adds its cells up. Also says whether any is carried.
#[multiversion(targets = "simd")]
fn count_and_time(
    cells: &[Cell],
    of: (FeederId, u8),
    timing: &mut [i32],
    frequency: &mut [i32],
    mhz: &mut [u16],
) -> (Counter, bool) {
    let ((feeder, slot), mut counter, mut unusual) = (of, Counter::default(), 0);
    for ((cell, frequency), mhz) in cells.iter().zip(frequency).zip(mhz) {
        counter.count(cell.interval(), &cell.values());
        *mhz = cell.values().frequency_mhz;
        *frequency = (*mhz).into();
        let phase = phase_ms(Seat { feeder, index: cell.seat() });
        unusual |= u32::from(cell.interval() != Interval::Ms200)
            | u32::from(cell.offset_ms() ^ phase)
            | u32::from(cell.values().is_carried);
    }
    timing.fill(0);
    if unusual != 0 {
        for (cell, timing) in cells.iter().zip(timing) {
            let scheduled = cell.interval().offset_ms(phase_ms(Seat { feeder, index: cell.seat() }), slot);
            *timing = cell.interval() as i32 | i32::from(cell.offset_ms() ^ scheduled) << 2;
            *timing |= if cell.values().is_carried { CARRIED.into() } else { 0 };
        }
    }
    (counter, unusual != 0 && cells.iter().any(|cell| cell.values().is_carried))
}
