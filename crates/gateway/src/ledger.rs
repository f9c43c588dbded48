//! Which readings of the last ten minutes this gateway holds: one bit for each, and totals for each window.

use std::io;
use std::ops::Range;

use nordlicht_core::catalogue::settled_before;
use nordlicht_core::message::copy::Mark;
use nordlicht_core::totals::{Counter, Planes};
use nordlicht_core::{ClusterTime, Totals, Witnesses};
use nordlicht_runtime::{prefetch, prefetch_all};
use nordlicht_store::{Block, Plane, Reader, Row, Span};
use nordlicht_wire::{FeederId, Interval, ReadingHead, Seat, SeatId, Window};

use crate::intervals::{Codes, Intervals};

/// Witnesses are sought among the seats of so many words of each feeder.
const WITNESS_WORDS: usize = 16;
const LOAD_PAGE_BYTES: usize = 8 << 20;

/// A seat's bit in a bitmap.
pub struct Bit<'a> {
    word: &'a mut u64,
    mask: u64,
}

impl<'a> Bit<'a> {
    /// `None` if the bitmap ends before it.
    #[inline]
    pub fn find(bits: &'a mut [u64], seat: SeatId) -> Option<Self> {
        Some(Self { word: bits.get_mut(seat as usize / 64)?, mask: 1 << (seat % 64) })
    }

    #[inline]
    pub fn of(bits: &'a mut [u64], seat: SeatId) -> Self {
        Self::find(bits, seat).expect("the bitmap has room for the seat")
    }

    #[inline]
    pub fn is_set(&self) -> bool {
        *self.word & self.mask != 0
    }

    /// Sets it. False if it was set.
    #[inline]
    pub fn claim(self) -> bool {
        let was_set = self.is_set();
        *self.word |= self.mask;
        !was_set
    }
}

/// One feeder's window.
#[derive(Clone, Debug, Default)]
pub struct Entry {
    /// For each slot in turn, a bit for each seat.
    words: Box<[u64]>,
    /// The words of one slot.
    width: usize,
    intervals: Codes,
    planes: Planes,
    fingerprint: u64,
    /// The newest totals known to have been on two disks.
    pub published: Totals,
}

impl Entry {
    /// A slot's bits. Seats beyond them have no reading.
    #[inline]
    fn bits(&self, slot: u8) -> &[u64] {
        self.words.get(self.range(slot)).unwrap_or_default()
    }

    /// A slot's bits for at least so many seats.
    #[inline]
    fn bits_mut(&mut self, slot: u8, seats: usize) -> &mut [u64] {
        if self.bits(slot).len() < seats.div_ceil(64) {
            self.grow(slot.into(), seats.div_ceil(64));
        }
        let range = self.range(slot);
        &mut self.words[range]
    }

    #[inline]
    fn range(&self, slot: u8) -> Range<usize> {
        usize::from(slot) * self.width..(usize::from(slot) + 1) * self.width
    }

    fn word(&self, slot: u8, index: usize) -> u64 {
        self.bits(slot).get(index).copied().unwrap_or(0)
    }

    /// Exact sizes, because a gateway keeps a million of these.
    #[cold]
    fn grow(&mut self, slot: usize, width: usize) {
        let (slots, width) = (self.slots().max(slot + 1), width.max(self.width));
        let mut words = vec![0; slots * width];
        for (new, old) in words.chunks_mut(width).zip(self.words.chunks(self.width.max(1))) {
            new[..old.len()].copy_from_slice(old);
        }
        (self.words, self.width) = (words.into(), width);
    }

    fn slots(&self) -> usize {
        self.words.len() / self.width.max(1)
    }

    /// A word of the seats that have a reading in any slot.
    fn seen(&self, index: usize) -> u64 {
        if index >= self.width {
            return 0;
        }
        self.words[index..].iter().step_by(self.width).fold(0, |seen, word| seen | word)
    }

    pub fn totals(&self) -> Totals {
        let devices = match self.slots() {
            1 => self.planes.sums().readings,
            _ => (0..self.width).map(|index| self.seen(index).count_ones()).sum(),
        };
        self.planes.totals(devices)
    }

    fn add(&mut self, plane: &Plane) {
        self.planes.add(plane.slot, plane.totals);
        self.fingerprint = self.fingerprint.wrapping_add(plane.fingerprint);
    }
}

/// How many of a block's readings were new.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum News {
    All,
    Some,
    None,
}

/// One feeder's windows.
#[derive(Debug, Default)]
pub struct Ledger {
    /// In order. Nearly every access is to the last.
    spans: Vec<(Span, Box<[Entry; Span::WINDOWS as usize]>)>,
}

impl Ledger {
    /// The index of a window's span, or where that would go, and the window's place in it.
    #[inline]
    fn find(&self, window: Window) -> (Result<usize, usize>, usize) {
        match self.spans.last().map(|(last, _)| window.0.wrapping_sub(last.0 * Span::WINDOWS)) {
            Some(place @ ..Span::WINDOWS) => (Ok(self.spans.len() - 1), place as usize),
            _ => self.search(window),
        }
    }

    #[inline(never)]
    fn search(&self, window: Window) -> (Result<usize, usize>, usize) {
        let index = self.spans.binary_search_by_key(&Span::of(window), |(span, _)| *span);
        (index, (window.0 % Span::WINDOWS) as usize)
    }

    #[inline]
    pub fn get(&self, window: Window) -> Option<&Entry> {
        let (index, place) = self.find(window);
        Some(&self.spans[index.ok()?].1[place])
    }

    pub fn entry(&mut self, window: Window) -> &mut Entry {
        let (index, place) = self.find(window);
        let index = index.unwrap_or_else(|index| {
            self.spans.insert(index, (Span::of(window), Box::new(std::array::from_fn(|_| Entry::default()))));
            index
        });
        &mut self.spans[index].1[place]
    }

    /// A slot's bits and its window's intervals, as far as room has been made for them. The sums of what is claimed
    /// follow with [`Self::add_own`].
    #[inline]
    pub fn slot(&mut self, window: Window, slot: u8) -> (&mut [u64], Intervals<'_>) {
        let (Ok(index), place) = self.find(window) else { return Default::default() };
        let Entry { words, width, intervals, .. } = &mut self.spans[index].1[place];
        let start = words.len().min(usize::from(slot) * *width);
        let (earlier, rest) = words.split_at_mut(start);
        (
            rest.get_mut(..*width).unwrap_or_default(),
            intervals.with(earlier.get(..*width).unwrap_or_default()),
        )
    }

    /// Makes room for readings like this one, from so many seats.
    pub fn make_room_for(&mut self, head: &ReadingHead, seats: usize) {
        self.make_room(head.window(), head.slot(), seats);
        if head.interval != Interval::Ms200 {
            self.entry(head.window()).intervals.make_room(seats);
        }
    }

    /// A slot's bits, with room for so many seats.
    #[inline(never)]
    pub fn make_room(&mut self, window: Window, slot: u8, seats: usize) -> &mut [u64] {
        self.entry(window).bits_mut(slot, seats)
    }

    /// Starts loading the list of spans. Each step of warming needs what the one before has loaded.
    #[inline]
    pub fn warm_spans(&self) {
        self.spans.last().into_iter().for_each(prefetch);
    }

    #[inline]
    pub fn warm_entry(&self, window: Window) {
        self.get(window).into_iter().for_each(prefetch_all);
    }

    /// Does nothing if a slot's bits are too many for one train of datagrams to touch.
    #[inline]
    pub fn warm_bits(&self, window: Window, slot: u8) {
        let bits = self.get(window).map(|entry| entry.bits(slot)).filter(|bits| bits.len() <= 128);
        bits.into_iter().for_each(prefetch_all);
    }

    pub fn is_empty(&self) -> bool {
        self.spans.is_empty()
    }

    pub fn mark(&self, window: Window) -> Mark {
        let Some(Entry { planes, fingerprint, .. }) = self.get(window) else {
            return Mark { window, ..Mark::default() };
        };
        let sums = planes.sums();
        let folded = (sums.watt_eighths as u32)
            .wrapping_add((sums.frequency_sum_mhz as u32).wrapping_mul(0x9E37_79B9));
        Mark { window, readings: sums.readings, fingerprint: *fingerprint, sums: folded }
    }

    /// The windows from `first` on that hold readings.
    pub fn since(&self, first: Window) -> impl Iterator<Item = (Window, &Entry)> {
        let spans = self.spans.iter().skip_while(move |(span, _)| span.windows().end <= first);
        let all = spans.flat_map(|(span, entries)| (span.windows().start.0..).map(Window).zip(&**entries));
        all.filter(move |(window, entry)| *window >= first && entry.planes.sums().readings > 0)
    }

    /// Tells the newest window of each seat of word `index` that has a reading.
    fn last_windows(&self, index: usize, mut tell: impl FnMut(SeatId, Window)) {
        let mut told = 0;
        for (span, entries) in self.spans.iter().rev() {
            for (place, entry) in entries.iter().enumerate().rev() {
                let mut new = entry.seen(index) & !told;
                told |= new;
                while new != 0 {
                    tell(
                        index as SeatId * 64 + new.trailing_zeros(),
                        span.windows().start.plus(place as u64),
                    );
                    new &= new - 1;
                }
            }
            if told == u64::MAX {
                break;
            }
        }
    }

    /// Adds the sums of a block whose bits were claimed one by one.
    pub fn add_own(&mut self, block: &Block) {
        for plane in block.planes() {
            self.entry(plane.window).add(&plane);
        }
    }

    /// The log has got another reading for a slot.
    pub fn replace(&mut self, old: &Row, new: &Row) {
        if self.get(old.window).is_some() {
            let [old_totals, new_totals] = [old, new].map(|row| Counter::one(row.interval, &row.values));
            self.entry(old.window).planes.replace(old_totals, new_totals);
        }
    }

    /// Whether any of the block's slots is taken.
    pub fn overlaps(&self, block: &Block) -> bool {
        block.planes().any(|plane| {
            let entry = self.get(plane.window);
            entry.is_some_and(|entry| {
                plane.words().any(|(index, bits)| bits & entry.word(plane.slot, index) != 0)
            })
        })
    }

    /// The windows in which the block has a seat at another interval than the ledger, so that their slots overlap.
    pub fn mixed_intervals(&mut self, block: &Block) -> Vec<Window> {
        let may_mix = |plane: Plane<'_>| {
            self.get(plane.window)
                .is_some_and(|it| it.slots() > 0 && (plane.slot > 0 || !it.intervals.is_empty()))
        };
        let mut rows = Vec::new();
        if block.planes().any(may_mix) && block.rows(&mut rows).is_ok() {
            rows.retain(|row| !self.slot(row.window, row.slot()).1.allow(row.seat, row.interval));
        }
        rows.iter().map(|row| row.window).collect()
    }

    /// Adds a block from a disk or a peer, each reading once.
    pub fn merge(&mut self, block: &Block) -> News {
        let (mut overlaps, mut adds) = (false, false);
        for plane in block.planes() {
            let entry = self.entry(plane.window);
            for (index, bits) in plane.words() {
                let held = entry.word(plane.slot, index);
                (overlaps, adds) = (overlaps | (bits & held != 0), adds | (bits & !held != 0));
            }
        }
        if adds {
            block.short_intervals(|window, seat, interval| {
                let entry = self.entry(window);
                entry.intervals.make_room((seat as usize + 1).max(entry.width * 64));
                entry.intervals.with(&[]).note(seat, interval);
            });
        }
        if !overlaps {
            for plane in block.planes() {
                let Some((last, _)) = plane.words().last() else { continue };
                let held = self.entry(plane.window).bits_mut(plane.slot, (last + 1) * 64);
                plane.words().for_each(|(index, bits)| held[index] |= bits);
            }
            self.add_own(block);
            News::All
        } else if adds {
            self.merge_rows(block);
            News::Some
        } else {
            News::None
        }
    }

    #[cold]
    fn merge_rows(&mut self, block: &Block) {
        let mut rows: Vec<Row> = Vec::new();
        if block.rows(&mut rows).is_err() {
            return;
        }
        rows.retain(|row| {
            Bit::of(self.make_room(row.window, row.slot(), row.seat as usize + 1), row.seat).claim()
        });
        self.add_own(&nordlicht_store::Encoder::default().encode(block.feeder(), &rows));
    }
}

/// Every feeder's ledger. From `floor` on they cover everything on this gateway's disk or on its way there.
#[derive(Debug, Default)]
pub struct Ledgers {
    feeders: Vec<Ledger>,
    floor: Window,
}

impl Ledgers {
    /// Reads the newest ten minutes of a log, however long ago they were written.
    pub fn load(reader: &Reader) -> io::Result<Self> {
        let mut ledgers = Self::default();
        let Some(spans) = reader.spans() else { return Ok(ledgers) };
        ledgers.floor = settled_before(spans.end.windows().start.minus(Span::WINDOWS + 5));
        let mut cursor = Some(0);
        while let Some(at) = cursor {
            let page = reader.scan(&[], ledgers.floor..spans.end.windows().start, at, LOAD_PAGE_BYTES)?;
            for block in &page.blocks {
                ledgers.of(block.feeder()).merge(block);
            }
            cursor = page.next;
        }
        Ok(ledgers)
    }

    /// The end of the newest window that has a reading.
    pub(crate) fn end(&self) -> ClusterTime {
        let newest = self.feeders.iter().filter_map(|ledger| Some(ledger.since(self.floor).last()?.0)).max();
        ClusterTime(newest.map_or(0, |window| window.plus(1).start_ms() * 1000))
    }

    /// For each of the first seats, the end of the newest window that has a reading of it.
    pub(crate) fn witnesses(&self) -> Witnesses {
        let mut witnesses = Witnesses::default();
        for index in 0..WITNESS_WORDS {
            for (feeder, ledger) in (0..=FeederId::MAX).zip(&self.feeders) {
                ledger.last_windows(index, |index, window| {
                    witnesses.note(Seat { feeder, index }, window.plus(1).start_ms().cast_signed());
                });
            }
            if witnesses.is_full() {
                break;
            }
        }
        witnesses
    }

    pub(crate) fn floor(&self) -> Window {
        self.floor
    }

    pub(crate) fn raise_floor(&mut self, floor: Window) {
        if floor > self.floor {
            self.floor = floor;
            for ledger in &mut self.feeders {
                ledger.spans.retain(|(span, _)| span.windows().start >= floor);
            }
        }
    }

    #[inline]
    pub(crate) fn of(&mut self, feeder: FeederId) -> &mut Ledger {
        let index = usize::from(feeder);
        if index >= self.feeders.len() {
            self.feeders.resize_with(index + 1, Ledger::default);
        }
        &mut self.feeders[index]
    }

    pub(crate) fn all_mut(&mut self) -> &mut [Ledger] {
        &mut self.feeders
    }

    pub(crate) fn all(&self) -> &[Ledger] {
        &self.feeders
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_witness_has_its_own_last_window() {
        let mut ledgers = Ledgers::default();
        let readings = [(0, 3, 100, 0), (0, 3, 101, 5), (0, 4, 100, 0), (0, 4, 900, 0), (2, 70, 7, 0)];
        for (feeder, seat, window, slot) in readings {
            Bit::of(ledgers.of(feeder).make_room(Window(window), slot, seat as usize + 1), seat).claim();
        }
        let ends = [(0, 3, 20_400), (0, 4, 180_200), (2, 70, 1600)];
        let ends = ends.map(|(feeder, index, ms)| (Seat { feeder, index }, ms));
        assert_eq!(ledgers.witnesses(), ends.into_iter().collect());
    }
}
