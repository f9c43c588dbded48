//! From rows in arrival order to a block.

use bytes::Bytes;
use nordlicht_core::Totals;
use nordlicht_wire::{FeederId, Seat, WINDOW_MS, Window, phase_ms};

use super::history::{History, Previous};
use super::{Block, CHECKSUM, Columns, LENGTH, MAGIC, VERSION, column, plane, varint};
use crate::{Row, Span, fingerprint};

const PLANES: usize = Span::WINDOWS as usize * 8;

/// Keeps its buffers between blocks, so the block itself is the only allocation.
#[derive(Default)]
pub struct Encoder {
    /// For each plane, its readings as seat << 32 | index of the row.
    planes: Vec<Vec<u64>>,
    sorter: Sorter,
    history: History,
    columns: Columns,
    /// How many readings have gone into `columns`, and how many of them were a seat's first.
    filled: (usize, usize),
    out: Vec<u8>,
}

impl Encoder {
    /// Of two rows with one identity, it keeps one.
    ///
    /// # Panics
    /// If the rows are not all in one span, or one has a seat or offset that the wire can't carry.
    pub fn encode(&mut self, feeder: FeederId, rows: &[Row]) -> Block {
        let span = rows.first().map_or(Span(0), |row| Span::of(row.window));
        let first_window = span.windows().start;
        let mut planes = std::mem::take(&mut self.planes);
        planes.resize_with(PLANES, Vec::new);
        for (index, row) in rows.iter().enumerate() {
            let window = row.window.0.wrapping_sub(first_window.0);
            assert!(
                window < Span::WINDOWS && row.seat < plane::SEATS && u64::from(row.offset_ms) < WINDOW_MS,
                "a row that can't be in this block"
            );
            planes[window as usize * 8 + usize::from(row.slot())]
                .push(u64::from(row.seat) << 32 | index as u64);
        }
        let mut readings = 0;
        let mut count = 0;
        for keys in planes.iter_mut().filter(|keys| !keys.is_empty()) {
            self.sorter.sort(keys);
            readings += keys.len();
            count += 1;
        }

        self.start(feeder, span, count, readings);
        let start = self.out.len();
        for (place, keys) in planes.iter_mut().enumerate().filter(|(_, keys)| !keys.is_empty()) {
            self.add_plane(feeder, first_window.plus(place as u64 / 8), place, keys, rows);
            keys.clear();
        }
        self.planes = planes;
        let planes = start..self.out.len();
        Block { bytes: self.finish(), feeder, span, readings: readings as u32, planes }
    }

    fn start(&mut self, feeder: FeederId, span: Span, planes: u64, readings: usize) {
        self.out.clear();
        self.out.extend_from_slice(&MAGIC);
        self.out.push(VERSION);
        self.out.resize(Block::PREFIX, 0);
        for field in [feeder.into(), span.0, planes] {
            varint::put(&mut self.out, field);
        }
        self.history.reset(readings);
        self.filled = (0, 0);
        let Columns { timing, frequency, power, state, power_change, state_change } = &mut self.columns;
        for column in [timing, frequency, power, state, power_change, state_change] {
            column.resize(column.len().max(readings), 0);
        }
    }

    fn add_plane(&mut self, feeder: FeederId, window: Window, place: usize, keys: &[u64], rows: &[Row]) {
        let slot = (place % 8) as u8;
        let (mut totals, mut sum) = (Totals::default(), 0u64);
        let (start, mut first) = self.filled;
        let mut later = start - first;
        let Columns { timing, frequency, power, state, power_change, state_change } = &mut self.columns;
        let every = timing[start..].iter_mut().zip(&mut frequency[start..]);
        for (&key, (timing, frequency)) in keys.iter().zip(every) {
            let Row { seat, offset_ms, interval, values, .. } = rows[key as u32 as usize];
            totals.count(interval, &values);
            sum = sum.wrapping_add(fingerprint(window, slot, seat));
            let scheduled = interval.offset_ms(phase_ms(Seat { feeder, index: seat }), slot);
            *timing = interval as i32 | i32::from(offset_ms ^ scheduled) << 2;
            *frequency = values.frequency_mhz.into();

            // Whether a seat is new is too scattered to predict, so write both forms and keep one.
            let previous = std::mem::replace(self.history.at(seat), Previous::new(seat, values));
            power[first] = values.power_w;
            state[first] = values.state.0.into();
            power_change[later] = values.power_w.wrapping_sub(previous.power_w);
            state_change[later] = (values.state.0 ^ previous.state().0).into();
            first += usize::from(!previous.is_of(seat));
            later += usize::from(previous.is_of(seat));
        }
        self.filled = (first + later, first);
        plane::write(place, &totals, sum, self.sorter.words(keys), &mut self.out);
    }

    fn finish(&mut self) -> Bytes {
        let (all, first) = self.filled;
        let (columns, out) = (&self.columns, &mut self.out);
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
        Bytes::copy_from_slice(out)
    }
}

/// Puts a plane's readings in the order of seats.
#[derive(Default)]
struct Sorter {
    bitmap: Vec<u64>,
    row_of_seat: Vec<u32>,
    words: Vec<(usize, u64)>,
}

impl Sorter {
    fn sort(&mut self, keys: &mut Vec<u64>) {
        let seats = (keys.iter().fold(0, |bits, key| bits | key) >> 32) as usize + 1;
        if seats / 64 > keys.len() {
            keys.sort_unstable();
            keys.dedup_by_key(|key| *key >> 32);
            return;
        }
        self.bitmap.clear();
        self.bitmap.resize(seats.div_ceil(64), 0);
        self.row_of_seat.resize(self.row_of_seat.len().max(seats), 0);
        for &key in keys.iter() {
            let seat = (key >> 32) as usize;
            self.bitmap[seat / 64] |= 1 << (seat % 64);
            self.row_of_seat[seat] = key as u32;
        }
        let mut count = 0;
        for (word, &bits) in self.bitmap.iter().enumerate() {
            for seat in plane::seats_of(word, bits) {
                keys[count] = u64::from(seat) << 32 | u64::from(self.row_of_seat[seat as usize]);
                count += 1;
            }
        }
        keys.truncate(count);
    }

    fn words(&mut self, sorted: &[u64]) -> &[(usize, u64)] {
        self.words.clear();
        for keys in sorted.chunk_by(|a, b| a >> 38 == b >> 38) {
            let bits = keys.iter().fold(0, |bits, key| bits | 1 << (key >> 32 & 63));
            self.words.push(((keys[0] >> 38) as usize, bits));
        }
        &self.words
    }
}
