//! From rows in arrival order to a block.

use bytes::Bytes;
use nordlicht_core::totals::Counter;
use nordlicht_wire::{FeederId, Interval, Seat, SeatId, phase_ms};

use super::fingerprint::Hasher;
use super::grid::{Cell, Grid, place};
use super::history::{History, Previous};
use super::{Block, CHECKSUM, Columns, LENGTH, MAGIC, VERSION, column, plane, varint};
use crate::{Row, Span};

/// Keeps its buffers between blocks, so the block itself is the only allocation.
#[derive(Default)]
pub struct Encoder {
    grid: Grid,
    /// For rows that the grid can't take, each with how many come before it in its position.
    sorted: Vec<(u32, Row)>,
    draft: Draft,
}

impl Encoder {
    /// The bytes depend only on the set of rows, so a row that is there twice is kept once.
    ///
    /// # Panics
    /// If the rows are not all in one span, or one has a seat or offset that the wire can't carry.
    pub fn encode(&mut self, feeder: FeederId, rows: &[Row]) -> Block {
        let Self { grid, sorted, draft } = self;
        let span = rows.first().map_or(Span(0), |row| Span::of(row.window));
        let first = span.windows().start;
        if grid.fill(rows, first) {
            draft.start(feeder, span, grid.planes().len(), grid.readings());
            for (place, bitmap, cells) in grid.planes() {
                let words = bitmap.iter().copied().enumerate().filter(|&(_, bits)| bits != 0);
                draft.add_plane(place, words, |seat| cells[seat as usize]);
            }
        } else {
            sort_into_planes(rows, sorted);
            let planes = sorted.chunk_by(|a, b| (place(&a.1, first), a.0) == (place(&b.1, first), b.0));
            draft.start(feeder, span, planes.clone().count(), sorted.len());
            for plane in planes {
                let words = plane.chunk_by(|a, b| a.1.seat / 64 == b.1.seat / 64).map(|word| {
                    let bits = word.iter().fold(0, |bits, (_, row)| bits | 1 << (row.seat % 64));
                    (word[0].1.seat as usize / 64, bits)
                });
                let mut cells = plane.iter().map(|(_, row)| Cell::from(row));
                draft.add_plane(place(&plane[0].1, first), words, |_| cells.next().unwrap_or_default());
            }
        }
        draft.finish()
    }
}

/// A slot's first plane gets each seat's lowest reading, its second plane the next, and so on.
fn sort_into_planes(rows: &[Row], sorted: &mut Vec<(u32, Row)>) {
    sorted.clear();
    sorted.extend(rows.iter().map(|row| (0, *row)));
    sorted.sort_unstable_by_key(|(_, row)| *row);
    sorted.dedup();
    for slot in sorted.chunk_by_mut(|a, b| a.1.position() == b.1.position()) {
        slot.iter_mut().zip(0..).for_each(|((plane, _), number)| *plane = number);
    }
    sorted.sort_unstable_by_key(|(plane, row)| (row.window, row.slot(), *plane, row.seat));
}

/// A block in the making.
#[derive(Default)]
struct Draft {
    feeder: FeederId,
    span: Span,
    history: History,
    columns: Columns,
    /// How many readings have gone into `columns`, and how many of them were a seat's first.
    filled: (usize, usize),
    words: Vec<(usize, u64)>,
    /// The frequencies of one plane.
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
        let Columns { timing, frequency, power, state, power_change, state_change } = &mut self.columns;
        for column in [timing, frequency, power, state, power_change, state_change] {
            column.resize(column.len().max(readings), 0);
        }
    }

    #[inline(never)]
    fn add_plane(
        &mut self,
        place: usize,
        words: impl Iterator<Item = (usize, u64)>,
        mut cell: impl FnMut(SeatId) -> Cell,
    ) {
        let (feeder, slot, hasher) = (self.feeder, place as u8 % 8, Hasher::new(self.feeder, self.span));
        self.words.clear();
        self.words.extend(words);
        let (mut counter, mut sum) = (Counter::default(), 0u64);
        let (mut all, mut first) = self.filled;
        let Columns { timing, frequency, power, state, power_change, state_change } = &mut self.columns;
        // One length for all six lets the compiler drop most bounds checks.
        let len = timing.len();
        let [timing, frequency, power, state, power_change, state_change] =
            [timing, frequency, power, state, power_change, state_change].map(|column| &mut column[..len]);
        let history = &mut self.history;
        for &(word, bits) in &self.words {
            for seat in plane::seats_of(word, bits) {
                let Cell { values, offset_ms, interval } = cell(seat);
                counter.count(interval, &values);
                let phase = phase_ms(Seat { feeder, index: seat });
                timing[all] = if interval == Interval::Ms200 && offset_ms == phase {
                    0
                } else {
                    interval as i32 | i32::from(offset_ms ^ interval.offset_ms(phase, slot)) << 2
                };
                sum = sum.wrapping_add(hasher.of(place as u16, seat, timing[all] as u16, values));
                frequency[all] = values.frequency_mhz.into();

                // Whether a seat is new is too scattered to predict, so write both forms and keep one.
                let previous = std::mem::replace(history.at(seat), Previous::new(seat, values));
                power[first] = values.power_w;
                state[first] = values.state.0.into();
                power_change[all - first] = values.power_w.wrapping_sub(previous.power_w);
                state_change[all - first] = (values.state.0 ^ previous.state().0).into();
                first += usize::from(!previous.is_of(seat));
                all += 1;
            }
        }
        self.mhz.clear();
        self.mhz.extend(frequency[self.filled.0..all].iter().map(|&mhz| mhz as u16));
        self.filled = (all, first);
        plane::write(place, &counter.totals(&self.mhz), sum, &self.words, &mut self.out);
    }

    fn finish(&mut self) -> Block {
        let (all, first) = self.filled;
        let (columns, out) = (&self.columns, &mut self.out);
        let planes = self.planes_start..out.len();
        varint::put(out, first as u64);
        column::write(&columns.timing[..all], out);
        column::write(&columns.frequency[..all], out);
        column::write(&columns.power[..first], out);
        column::write(&columns.state[..first], out);
        column::write(&columns.power_change[..all - first], out);
        column::write(&columns.state_change[..all - first], out);
        let len = u32::try_from(out.len()).expect("a block is under 4 GiB");
        out[LENGTH].copy_from_slice(&len.to_le_bytes());
        let checksum = crc32c::crc32c(&out[CHECKSUM.end..]);
        out[CHECKSUM].copy_from_slice(&checksum.to_le_bytes());
        let bytes = Bytes::copy_from_slice(out);
        Block { bytes, feeder: self.feeder, span: self.span, readings: all as u32, planes }
    }
}
