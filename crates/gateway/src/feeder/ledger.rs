//! Which readings of the last ten minutes this gateway holds: one bit for each slot, and totals for each window.
//!
//! A clear bit shows that a reading is new. A set bit doesn't show that it is known, since a slot can have two. Only
//! the log can tell that, and where it finds a new one, the ledger counts that window again.

use std::collections::BTreeSet;
use std::ops::Range;

use nordlicht_core::Totals;
use nordlicht_core::message::copy::Mark;
use nordlicht_core::totals::Planes;
use nordlicht_runtime::{prefetch, prefetch_all};
use nordlicht_store::{Block, Encoder, Gain, Plane, Row, Span};
use nordlicht_wire::{Interval, ReadingHead, SeatId, Window};

use super::intervals::{Codes, Intervals};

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
    /// The seats with two readings in a slot, or with two intervals.
    conflicts: BTreeSet<SeatId>,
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
            1 if self.conflicts.is_empty() => self.planes.sums().readings,
            _ => (0..self.width).map(|index| self.seen(index).count_ones()).sum(),
        };
        Totals { conflicts: self.conflicts.len() as u32, ..self.planes.totals(devices) }
    }

    /// A slot's bits and the window's intervals, as far as room has been made for them.
    #[inline]
    fn slot(&mut self, slot: u8) -> (&mut [u64], Intervals<'_>) {
        let Self { words, width, intervals, .. } = self;
        let start = words.len().min(usize::from(slot) * *width);
        let (earlier, rest) = words.split_at_mut(start);
        (
            rest.get_mut(..*width).unwrap_or_default(),
            intervals.with(earlier.get(..*width).unwrap_or_default()),
        )
    }

    fn set_bits(&mut self, plane: &Plane) {
        let Some((last, _)) = plane.words().last() else { return };
        if self.overlaps(plane) {
            let twice = Vec::from_iter(plane.seats().filter(|seat| self.has(plane.slot, *seat)));
            self.conflicts.extend(twice);
        }
        let held = self.bits_mut(plane.slot, (last + 1) * 64);
        plane.words().for_each(|(index, bits)| held[index] |= bits);
    }

    /// Takes one of `intervals` for each of the plane's seats, whose bits must be set.
    fn note_intervals(&mut self, plane: &Plane, intervals: impl Iterator<Item = Interval>) {
        self.intervals.make_room(self.width * 64);
        let (mut known, mut mixed) = (self.slot(plane.slot).1, Vec::new());
        for (seat, interval) in plane.seats().zip(intervals) {
            mixed.extend((!known.allow(seat, interval)).then_some(seat));
            known.note(seat, interval);
        }
        self.conflicts.extend(mixed);
    }

    fn has(&self, slot: u8, seat: SeatId) -> bool {
        self.word(slot, seat as usize / 64) >> (seat % 64) & 1 != 0
    }

    fn overlaps(&self, plane: &Plane) -> bool {
        plane.words().any(|(index, bits)| bits & self.word(plane.slot, index) != 0)
    }

    fn add_sums(&mut self, plane: &Plane) {
        self.planes.add(plane.slot, plane.totals);
        self.fingerprint = self.fingerprint.wrapping_add(plane.fingerprint);
    }
}

/// What a ledger has made of a block.
pub struct Merged {
    /// The readings for free slots, which it has counted.
    pub new: Option<Block>,
    /// Whether there are others. The log has to compare those.
    pub overlaps: bool,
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
        self.spans[index].1[place].slot(slot)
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

    pub(super) fn forget_before(&mut self, floor: Window) {
        self.spans.retain(|(span, _)| span.windows().start >= floor);
    }

    pub fn is_empty(&self) -> bool {
        self.spans.is_empty()
    }

    pub fn mark(&self, window: Window) -> Mark {
        let Some(Entry { planes, fingerprint, .. }) = self.get(window) else {
            return Mark { window, ..Mark::default() };
        };
        Mark { window, readings: planes.sums().readings, fingerprint: *fingerprint }
    }

    /// Seats beyond them have no reading. If a slot has none, neither have the later ones.
    pub fn bits(&self, window: Window, slot: u8) -> &[u64] {
        self.get(window).map_or(&[], |entry| entry.bits(slot))
    }

    /// The windows from `first` on that hold readings.
    pub fn since(&self, first: Window) -> impl Iterator<Item = (Window, &Entry)> {
        let spans = self.spans.iter().skip_while(move |(span, _)| span.windows().end <= first);
        let all = spans.flat_map(|(span, entries)| (span.windows().start.0..).map(Window).zip(&**entries));
        all.filter(move |(window, entry)| *window >= first && entry.planes.sums().readings > 0)
    }

    /// Tells the newest window of each seat of word `index` that has a reading.
    pub(super) fn last_windows(&self, index: usize, mut tell: impl FnMut(SeatId, Window)) {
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
            self.entry(plane.window).add_sums(&plane);
        }
    }

    /// Adds a block that shares no reading with the ledger.
    fn add(&mut self, block: &Block) {
        let intervals = block.intervals();
        let has_short = !intervals.is_empty();
        let mut intervals = intervals.into_iter().chain(std::iter::repeat(Interval::Ms200));
        for plane in block.planes() {
            let entry = self.entry(plane.window);
            entry.set_bits(&plane);
            entry.add_sums(&plane);
            if has_short || !entry.intervals.is_empty() {
                entry.note_intervals(&plane, &mut intervals);
            }
        }
    }

    /// Adds those readings of a block from a disk or a peer whose slots are free.
    pub fn merge(&mut self, block: &Block) -> Merged {
        let (mut overlaps, mut adds) = (false, false);
        for plane in block.planes() {
            let entry = self.entry(plane.window);
            for (index, bits) in plane.words() {
                let held = entry.word(plane.slot, index);
                (overlaps, adds) = (overlaps | (bits & held != 0), adds | (bits & !held != 0));
            }
        }
        let is_free = |row: &Row| self.get(row.window).is_none_or(|entry| !entry.has(row.slot(), row.seat));
        let new = match (adds, overlaps) {
            (false, _) => None,
            (true, false) => Some(block.clone()),
            (true, true) => select([block], is_free),
        };
        Merged { new: new.inspect(|new| self.add(new)), overlaps }
    }

    /// Counts the windows of a gain anew. With `others` it must have all their readings, and no bit may be only claimed.
    pub fn recount<'a>(&mut self, gain: &'a Gain, others: impl IntoIterator<Item = &'a Block>) {
        for &window in &gain.windows {
            let entry = self.entry(window);
            *entry = Entry { published: entry.published, ..Entry::default() };
        }
        let is_wanted = |block: &&Block| gain.windows.range(block.windows()).next().is_some();
        let blocks = gain.blocks.iter().chain(others).filter(is_wanted);
        select(blocks, |row| gain.windows.contains(&row.window)).inspect(|all| self.add(all));
    }
}

/// The distinct `chosen` readings of blocks of one feeder and one span. A block that doesn't decode has none.
#[cold]
fn select<'a>(blocks: impl IntoIterator<Item = &'a Block>, chosen: impl Fn(&Row) -> bool) -> Option<Block> {
    let (mut rows, mut feeder) = (Vec::new(), 0);
    for block in blocks {
        (feeder, _) = (block.feeder(), block.rows(&mut rows));
    }
    rows.retain(chosen);
    (!rows.is_empty()).then(|| Encoder::default().encode(feeder, &rows))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use nordlicht_core::disk::MemoryDisk;
    use nordlicht_store::{Store, count};
    use nordlicht_wire::Values;
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::feeder::Feeders;

    /// Many share a slot, or mix intervals.
    fn crowded_block(rng: &mut SmallRng) -> Block {
        let row = |_| Row {
            window: Window(rng.random_range(3000..3004)),
            seat: 40 * rng.random_range(0..8),
            offset_ms: 100 * rng.random_range(0..2),
            interval: Interval::from_bits(rng.random_ratio(1, 4).into()),
            values: Values { power_w: rng.random_range(0..2), frequency_mhz: 50_000, ..Values::default() },
        };
        Encoder::default().encode(0, &Vec::from_iter((0..5).map(row)))
    }

    #[test]
    fn a_ledger_counts_what_its_log_holds_while_uniting_lags_and_after_a_restart() {
        for seed in 0..200 {
            let (rng, mut ledger) = (&mut SmallRng::seed_from_u64(seed), Ledger::default());
            let mut store = Store::open(Arc::new(MemoryDisk::new())).unwrap();
            let all = Vec::from_iter((0..12).map(|_| crowded_block(rng)));
            let mut gains = Vec::new();
            for blocks in all.chunks(3).chain([&[][..]]) {
                let merged = Vec::from_iter(blocks.iter().map(|block| ledger.merge(block)));
                gains.iter().for_each(|gain| ledger.recount(gain, blocks));
                let overlapping = blocks.iter().zip(&merged).filter(|(_, it)| it.overlaps);
                let to_unite = Vec::from_iter(overlapping.map(|(block, _)| block.clone()));
                merged.into_iter().flat_map(|it| it.new).for_each(|new| store.append(new));
                gains = store.unite(&to_unite).unwrap();
            }
            store.commit().unwrap();
            let marks = |ledger: &Ledger| Vec::from_iter((3000..3004).map(|it| ledger.mark(Window(it))));
            let loaded = &Feeders::load(&store.reader()).unwrap().all[0].ledger;
            assert_eq!(marks(&ledger), marks(loaded), "seed {seed}");
            for counted in count(all).unwrap() {
                for ledger in [&ledger, loaded] {
                    assert_eq!(ledger.get(counted.window).unwrap().totals(), counted.totals, "seed {seed}");
                }
            }
        }
    }
}
