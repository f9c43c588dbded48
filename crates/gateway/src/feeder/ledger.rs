//! Which readings of the last ten minutes this gateway holds: one bit for each slot, and totals for each window.
//!
//! A clear bit shows that a reading is new. A set bit doesn't show that it is known, since a slot can have two. Only
//! the log can tell that, and where it finds a new one, the ledger counts that window again.

use nordlicht_core::message::copy::Mark;
use nordlicht_runtime::{prefetch, prefetch_all, preload};
use nordlicht_store::{Block, Encoder, Gain, Plane, Row, Span};
use nordlicht_wire::{ReadingHead, SeatId, Stretch, Window};
use smallvec::SmallVec;

use super::entry::{Claims, Entry};

/// The newest spans still change, so their sums are not packed.
const PLAIN_SPANS: usize = 2;

/// A commit that is on time has readings of the last so many windows.
const COMMITTED_WINDOWS: u64 = 4;

/// Of commits that are on time.
const BLOCKS_IN_A_SPAN: usize = 32;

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
    /// The sums of all earlier spans are packed.
    plain_from: Span,
    /// The fingerprints of the blocks that it has counted, in the order of their spans.
    blocks: Vec<(Span, Vec<u64>)>,
}

impl Ledger {
    pub(super) const PRELOADING_STEPS: usize = 3;

    /// The index of a window's span, or where that would go, and the window's place in it.
    #[inline(always)]
    fn find(&self, window: Window) -> (Result<usize, usize>, usize) {
        match self.spans.last().map(|(last, _)| window.0.wrapping_sub(last.0 * Span::WINDOWS)) {
            Some(place @ ..Span::WINDOWS) => (Ok(self.spans.len() - 1), place as usize),
            _ => self.search(window),
        }
    }

    #[inline(never)]
    fn search(&self, window: Window) -> (Result<usize, usize>, usize) {
        let (span, first) = (Span::of(window), self.spans.first().map_or(0, |(first, _)| first.0));
        // Usually no span is missing.
        let guess = span.0.wrapping_sub(first) as usize;
        let index = match self.spans.get(guess) {
            Some((found, _)) if *found == span => Ok(guess),
            _ => self.spans.binary_search_by_key(&span, |(span, _)| *span),
        };
        (index, (window.0 % Span::WINDOWS) as usize)
    }

    #[inline(always)]
    pub fn get(&self, window: Window) -> Option<&Entry> {
        let (index, place) = self.find(window);
        Some(&self.spans[index.ok()?].1[place])
    }

    pub fn entry(&mut self, window: Window) -> &mut Entry {
        let (index, place) = self.find(window);
        self.plain_from = self.plain_from.min(Span::of(window));
        let index = index.unwrap_or_else(|index| {
            self.spans.insert(index, (Span::of(window), Box::new(std::array::from_fn(|_| Entry::default()))));
            index
        });
        &mut self.spans[index].1[place]
    }

    /// The windows of a stretch, or none if it has no reading.
    pub fn of(&self, stretch: Stretch) -> &[Entry] {
        const _: () = assert!(Span::WINDOWS.is_multiple_of(Stretch::WINDOWS));
        let (index, place) = self.find(stretch.windows().start);
        index.map_or(&[], |index| &self.spans[index].1[place..][..Stretch::WINDOWS as usize])
    }

    /// Whether a reading's slot is taken.
    #[inline(always)]
    pub fn holds(&self, head: &ReadingHead) -> bool {
        self.get(head.window()).is_some_and(|entry| entry.has(head.slot(), head.seat.index))
    }

    /// A bit for each seat that has taken the slot of this reading. Seats beyond the bits have not.
    #[inline(always)]
    pub fn taken(&self, head: &ReadingHead) -> &[u64] {
        self.get(head.window()).map_or(&[], |entry| entry.bits(head.slot()))
    }

    /// The slot of readings like this one, on a feeder of so many seats. `None` if it has no room for them, and may not
    /// `grow`. The sums of what is claimed follow with [`Self::add_own`].
    #[inline(always)]
    pub fn claims(&mut self, head: &ReadingHead, seats: usize, grow: bool) -> Option<Claims<'_>> {
        self.claims_at(head.window(), (head.slot(), head.interval), seats, grow)
    }

    /// The same by window, slot and interval.
    #[inline(always)]
    pub fn claims_at(
        &mut self,
        window: Window,
        slot: (u8, nordlicht_wire::Interval),
        seats: usize,
        grow: bool,
    ) -> Option<Claims<'_>> {
        let entry = match self.find(window) {
            (Ok(index), place) => &mut self.spans[index].1[place],
            _ if grow => self.entry(window),
            _ => return None,
        };
        entry.claims(slot, seats, grow)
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

    /// Loads what a commit needs of the windows up to `newest`, in [`Self::PRELOADING_STEPS`]. Each follows the
    /// pointers that the one before has loaded.
    #[inline]
    pub(super) fn preload(&self, step: usize, newest: Window) {
        let entries = || (0..COMMITTED_WINDOWS).filter_map(|back| self.get(newest.minus(back)));
        match step {
            0 => {
                self.spans.last().into_iter().for_each(preload);
                self.blocks.last().into_iter().for_each(preload);
            }
            1 => {
                entries().for_each(preload);
                self.blocks.last().and_then(|(_, all)| all.last()).into_iter().for_each(preload);
            }
            _ => entries().for_each(|entry| {
                entry.preload_sums();
                entry.preload_bits();
            }),
        }
    }

    /// It also packs what it keeps.
    pub(super) fn forget_before(&mut self, floor: Window) {
        self.spans.retain(|(span, _)| span.windows().start >= floor);
        self.blocks.retain(|(span, _)| span.windows().start >= floor);
        for (_, entries) in
            self.spans.iter_mut().rev().skip(PLAIN_SPANS).take_while(|(span, _)| *span >= self.plain_from)
        {
            Entry::pack_all(&mut entries[..]);
        }
        self.plain_from = self.spans.iter().nth_back(PLAIN_SPANS - 1).map_or(Span(0), |(span, _)| *span);
    }

    pub fn is_empty(&self) -> bool {
        self.spans.is_empty()
    }

    /// Whether these windows count each of their readings once. That holds while no bit is only claimed.
    pub fn counts_once(&self, mut windows: impl Iterator<Item = Window>) -> bool {
        windows.all(|window| self.get(window).is_some_and(Entry::counts_each_bit_once))
    }

    pub fn mark(&self, window: Window) -> Mark {
        let (readings, fingerprint) = self.get(window).map_or((0, 0), |it| (it.readings, it.fingerprint));
        Mark { window, readings, fingerprint }
    }

    /// The fingerprints of blocks whose readings it has.
    pub fn blocks(&self, span: Span) -> &[u64] {
        self.blocks.binary_search_by_key(&span, |(span, _)| *span).map_or(&[], |index| &self.blocks[index].1)
    }

    /// How many readings each window of a stretch has.
    pub fn counts(&self, stretch: Stretch) -> [u32; Stretch::WINDOWS as usize] {
        let entries = self.of(stretch);
        std::array::from_fn(|step| entries.get(step).map_or(0, |entry| entry.readings))
    }

    /// The windows from `first` on that hold readings.
    pub fn since(&self, first: Window) -> impl Iterator<Item = (Window, &Entry)> {
        let spans = self.spans.iter().skip_while(move |(span, _)| span.windows().end <= first);
        let all = spans.flat_map(|(span, entries)| (span.windows().start.0..).map(Window).zip(&**entries));
        all.filter(move |(window, entry)| *window >= first && entry.readings > 0)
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
        self.note(block);
    }

    /// Adds a block that shares no reading with the ledger.
    fn add<'a>(&mut self, block: &Block, planes: impl Iterator<Item = Plane<'a>>) {
        let mut intervals = &block.intervals()[..];
        for plane in planes {
            let entry = self.entry(plane.window);
            entry.set_bits(&plane, &mut intervals);
            entry.add_sums(&plane);
        }
        self.note(block);
    }

    fn note(&mut self, block: &Block) {
        match self.blocks.iter().rposition(|(span, _)| *span <= block.span()) {
            Some(index) if self.blocks[index].0 == block.span() => {
                self.blocks[index].1.push(block.fingerprint())
            }
            before => {
                let mut all = Vec::with_capacity(BLOCKS_IN_A_SPAN);
                all.push(block.fingerprint());
                self.blocks.insert(before.map_or(0, |index| index + 1), (block.span(), all));
            }
        }
    }

    /// Adds those readings of a block from a disk or a peer whose slots are free.
    pub fn merge(&mut self, block: &Block) -> Merged {
        let (mut overlaps, mut adds) = (false, false);
        let planes = SmallVec::<[Plane; COMMITTED_WINDOWS as usize]>::from_iter(block.planes());
        for plane in &planes {
            let entry = self.entry(plane.window);
            for (index, bits) in plane.words() {
                let held = entry.word(plane.slot, index);
                (overlaps, adds) = (overlaps | (bits & held != 0), adds | (bits & !held != 0));
            }
        }
        let is_free = |row: &Row| self.get(row.window).is_none_or(|entry| !entry.has(row.slot(), row.seat));
        let new = match (adds, overlaps) {
            (false, _) => None,
            (true, false) => Some(block.clone()).inspect(|new| self.add(new, planes.into_iter())),
            (true, true) => select([block], is_free).inspect(|new| self.add(new, new.planes())),
        };
        Merged { new, overlaps }
    }

    /// Counts the windows of a gain anew. With `others` it must have all their readings, and no bit may be only claimed.
    pub fn recount<'a>(&mut self, gain: &'a Gain, others: impl IntoIterator<Item = &'a Block>) {
        gain.windows.iter().for_each(|window| self.entry(*window).clear());
        let is_wanted = |block: &&Block| gain.windows.range(block.windows()).next().is_some();
        let blocks = gain.blocks.iter().chain(others).filter(is_wanted);
        select(blocks, |row| gain.windows.contains(&row.window)).inspect(|all| self.add(all, all.planes()));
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
    use nordlicht_wire::{Interval, Values};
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
