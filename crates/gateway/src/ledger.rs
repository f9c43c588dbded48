//! Which readings of the last ten minutes this gateway holds: one bit for each, and totals for each window.

use std::io;
use std::ops::Range;

use nordlicht_core::message::copy::Mark;
use nordlicht_core::{ClusterTime, Totals};
use nordlicht_runtime::prefetch;
use nordlicht_store::{Block, Reader, Row, Span};
use nordlicht_wire::{FeederId, HORIZON_WINDOWS, SeatId, Window};

/// The horizon, and time to settle the last readings that came within it.
const KEPT_WINDOWS: u64 = HORIZON_WINDOWS + 4 * Span::WINDOWS;
const LOAD_PAGE_BYTES: usize = 8 << 20;

/// Sets a seat's bit. False if it was set.
#[inline]
pub fn claim(bits: &mut [u64], seat: SeatId) -> bool {
    let (word, bit) = (&mut bits[seat as usize / 64], 1 << (seat % 64));
    std::mem::replace(word, *word | bit) & bit == 0
}

/// One feeder's window.
#[derive(Clone, Debug, Default)]
pub struct Entry {
    /// For each slot in turn, a bit for each seat.
    words: Box<[u64]>,
    /// The words of one slot.
    width: usize,
    /// `devices` stays 0 here; [`Self::totals`] counts them.
    sums: Totals,
    fingerprint: u64,
    /// The newest totals known to have been on two disks.
    pub published: Totals,
}

impl Entry {
    /// A slot's bits. Seats beyond them have no reading.
    #[inline]
    pub fn bits(&self, slot: u8) -> &[u64] {
        self.words.get(self.range(slot)).unwrap_or_default()
    }

    /// A slot's bits for at least so many seats. The sums of what is claimed follow with [`Ledger::add_own`].
    #[inline]
    pub fn bits_mut(&mut self, slot: u8, seats: usize) -> &mut [u64] {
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

    /// Starts loading a slot's bits, unless they are too many for one datagram to touch.
    #[inline]
    pub fn warm(&self, slot: u8) {
        let bits = Some(self.bits(slot)).filter(|bits| bits.len() <= 128).unwrap_or_default();
        bits.iter().step_by(8).chain(bits.last()).for_each(prefetch);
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

    pub fn totals(&self) -> Totals {
        let seen = |index| self.words[index..].iter().step_by(self.width).fold(0, |seen, word| seen | word);
        let devices = match self.slots() {
            1 => self.sums.readings,
            _ => (0..self.width).map(|index| seen(index).count_ones()).sum(),
        };
        Totals { devices, ..self.sums }
    }

    fn add(&mut self, sums: Totals, fingerprint: u64) {
        self.sums += Totals { devices: 0, ..sums };
        self.fingerprint = self.fingerprint.wrapping_add(fingerprint);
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
    #[inline]
    fn find(&self, span: Span) -> Result<usize, usize> {
        match self.spans.last() {
            Some((last, _)) if *last == span => Ok(self.spans.len() - 1),
            _ => self.spans.binary_search_by_key(&span, |(span, _)| *span),
        }
    }

    #[inline]
    pub fn get(&self, window: Window) -> Option<&Entry> {
        Some(&self.spans[self.find(Span::of(window)).ok()?].1[(window.0 % Span::WINDOWS) as usize])
    }

    #[inline]
    pub fn entry(&mut self, window: Window) -> &mut Entry {
        let span = Span::of(window);
        let index = self.find(span).unwrap_or_else(|index| {
            self.spans.insert(index, (span, Box::new(std::array::from_fn(|_| Entry::default()))));
            index
        });
        &mut self.spans[index].1[(window.0 % Span::WINDOWS) as usize]
    }

    /// The word with a seat's bit, unless no reading has made room for it yet.
    #[inline]
    pub fn word_mut(&mut self, window: Window, slot: u8, seat: SeatId) -> Option<&mut u64> {
        let index = self.find(Span::of(window)).ok()?;
        let (entry, word) =
            (&mut self.spans[index].1[(window.0 % Span::WINDOWS) as usize], seat as usize / 64);
        entry.words.get_mut(usize::from(slot) * entry.width + word).filter(|_| word < entry.width)
    }

    pub fn mark(&self, window: Window) -> Mark {
        let (readings, fingerprint) =
            self.get(window).map_or((0, 0), |it| (it.sums.readings, it.fingerprint));
        Mark { window, readings, fingerprint }
    }

    /// The windows from `first` on that hold readings.
    pub fn since(&self, first: Window) -> impl Iterator<Item = (Window, &Entry)> {
        let spans = self.spans.iter().skip_while(move |(span, _)| span.windows().end <= first);
        let all = spans.flat_map(|(span, entries)| (span.windows().start.0..).map(Window).zip(&**entries));
        all.filter(move |(window, entry)| *window >= first && entry.sums.readings > 0)
    }

    /// Adds the sums of a block whose bits were claimed one by one.
    pub fn add_own(&mut self, block: &Block) {
        for plane in block.planes() {
            self.entry(plane.window).add(plane.totals, plane.fingerprint);
        }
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
            claim(self.entry(row.window).bits_mut(row.slot(), row.seat as usize + 1), row.seat)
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
        ledgers.floor = Self::floor_at(spans.end.windows().start.minus(Span::WINDOWS + 5));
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

    pub(crate) fn floor_at(now: Window) -> Window {
        Span::of(now.minus(KEPT_WINDOWS)).windows().start
    }

    pub(crate) fn floor(&self) -> Window {
        self.floor
    }

    /// Every gateway's ledgers hold this span and all later ones, even if its clock is a little ahead.
    pub(crate) fn history_before(now: Window) -> Span {
        Span::of(Self::floor_at(now)).next().next()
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
