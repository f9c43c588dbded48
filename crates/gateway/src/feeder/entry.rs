//! What a ledger has of one window. A gateway keeps a million of these, so each takes one cache line.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ops::Range;

use nordlicht_core::Totals;
use nordlicht_core::totals::Planes;
use nordlicht_runtime::preload;
use nordlicht_store::{Plane, seats_of};
use nordlicht_wire::{Interval, SeatId};

use super::intervals::{Intervals, Word};
use super::words::Words;

#[derive(Clone, Debug, Default)]
#[repr(align(64))]
pub struct Entry {
    /// For each slot in turn, a bit for each seat.
    words: Words,
    /// The words of one slot.
    width: u32,
    pub(super) readings: u32,
    pub(super) fingerprint: u64,
    published_readings: u32,
    sums: Stored,
    unusual: Option<Box<Unusual>>,
}

const _: () = assert!(size_of::<Entry>() == 64);

#[derive(Clone, Debug, Default)]
struct Unusual {
    intervals: Intervals,
    /// The seats with two readings in a slot, or with two intervals.
    conflicts: BTreeSet<SeatId>,
}

#[derive(Clone, Debug, Default)]
struct Sums {
    planes: Planes,
    published: Totals,
}

#[derive(Clone, Debug)]
enum Stored {
    Plain(Box<Sums>),
    /// In a fifth of the room. No bytes stand for no readings.
    Packed(Box<[u8]>),
}

impl Default for Stored {
    fn default() -> Self {
        Self::Packed(Box::default())
    }
}

impl Entry {
    /// A slot's bits. Seats beyond them have no reading.
    #[inline]
    pub(super) fn bits(&self, slot: u8) -> &[u64] {
        self.words.get(self.range(slot)).unwrap_or_default()
    }

    /// A slot's bits for at least so many seats.
    #[inline]
    fn bits_mut(&mut self, slot: u8, seats: usize) -> &mut [u64] {
        if self.bits(slot).len() < seats.div_ceil(64) {
            self.grow(slot.into(), seats.div_ceil(64));
        }
        let range = self.range(slot);
        &mut self.words.to_mut()[range]
    }

    #[inline]
    fn range(&self, slot: u8) -> Range<usize> {
        usize::from(slot) * self.width()..(usize::from(slot) + 1) * self.width()
    }

    #[inline(always)]
    fn width(&self) -> usize {
        self.width as usize
    }

    #[inline(always)]
    pub(super) fn word(&self, slot: u8, index: usize) -> u64 {
        let word = self.words.get(usize::from(slot) * self.width() + index);
        word.filter(|_| index < self.width()).copied().unwrap_or(0)
    }

    #[inline(always)]
    pub fn has(&self, slot: u8, seat: SeatId) -> bool {
        self.word(slot, seat as usize / 64) >> (seat % 64) & 1 != 0
    }

    #[cold]
    fn grow(&mut self, slot: usize, width: usize) {
        let (slots, width) = (self.slots().max(slot + 1), width.max(self.width()));
        let mut words = vec![0; slots * width];
        for (new, old) in words.chunks_mut(width).zip(self.words.chunks(self.width().max(1))) {
            new[..old.len()].copy_from_slice(old);
        }
        (self.words, self.width) = (Words::Own(words.into()), width as u32);
    }

    /// Loads its first bits.
    #[inline]
    pub fn preload_bits(&self) {
        preload(&self.words[..self.words.len().min(32)]);
    }

    #[inline]
    pub(super) fn preload_sums(&self) {
        if let Stored::Plain(sums) = &self.sums {
            preload(&**sums);
        }
    }

    /// The bits of each slot that has room.
    #[inline]
    pub fn slot_bits(&self) -> impl Iterator<Item = &[u64]> {
        self.words.chunks(self.width().max(1))
    }

    fn slots(&self) -> usize {
        self.words.len() / self.width().max(1)
    }

    /// A word of the seats that have a reading in any slot.
    pub fn seen(&self, index: usize) -> u64 {
        self.slot_bits().filter_map(|bits| bits.get(index)).fold(0, |seen, word| seen | word)
    }

    /// See [`super::Ledger::claims`].
    #[inline(always)]
    pub(super) fn claims(
        &mut self,
        (slot, interval): (u8, Interval),
        seats: usize,
        grow: bool,
    ) -> Option<Claims<'_>> {
        let lacks_intervals = interval != Interval::Ms200 && self.unusual.is_none();
        if lacks_intervals || self.bits(slot).len() < seats.div_ceil(64) {
            grow.then(|| self.bits_mut(slot, seats))?;
            if lacks_intervals {
                self.unusual = Some(Box::default());
            }
        }
        let Range { start, end } = self.range(slot);
        let (earlier, bits) = self.words.to_mut()[..end].split_at_mut(start);
        let intervals = self.unusual.as_mut().map(|it| &mut it.intervals);
        Some(Claims { bits, earlier, interval, intervals })
    }

    /// Takes one of `intervals` for each of the plane's seats. There need be none if all are 200 ms.
    pub(super) fn set_bits(&mut self, plane: &Plane, intervals: &mut &[Interval]) {
        let Some((last, _)) = plane.words().last() else { return };
        let mut conflicts = Vec::new();
        if plane.words().any(|(index, bits)| bits & self.word(plane.slot, index) != 0) {
            conflicts.extend(plane.seats().filter(|seat| self.has(plane.slot, *seat)));
        }
        let held = self.bits_mut(plane.slot, (last + 1) * 64);
        plane.words().for_each(|(index, bits)| held[index] |= bits);
        if !intervals.is_empty() || self.unusual.is_some() {
            for (index, bits) in plane.words() {
                let word =
                    Word::of(bits, intervals.split_off(..bits.count_ones() as usize).unwrap_or_default());
                let (first_slot, width) =
                    (if plane.slot > 0 { self.word(0, index) } else { 0 }, self.width());
                if word.has_short_ones() || self.unusual.is_some() {
                    let noted = &mut self.unusual.get_or_insert_default().intervals;
                    conflicts.extend(seats_of(index, noted.clashes(index, word, first_slot)));
                    noted.note(index, word, width);
                }
            }
        }
        if !conflicts.is_empty() {
            self.unusual.get_or_insert_default().conflicts.extend(conflicts);
        }
    }

    pub(super) fn add_sums(&mut self, plane: &Plane) {
        self.sums_mut().planes.add(plane.slot, plane.totals);
        self.readings = self.readings.wrapping_add(plane.totals.readings);
        self.fingerprint = self.fingerprint.wrapping_add(plane.fingerprint);
    }

    /// Whether each set bit is counted once. Only a conflict adds readings beyond the bits.
    pub fn counts_each_bit_once(&self) -> bool {
        let bits: u32 = self.words.iter().map(|word| word.count_ones()).sum();
        let has_conflicts = self.unusual.as_ref().is_some_and(|it| !it.conflicts.is_empty());
        if has_conflicts { self.readings >= bits } else { self.readings == bits }
    }

    pub fn has_conflict(&self, seat: SeatId) -> bool {
        self.unusual.as_ref().is_some_and(|it| it.conflicts.contains(&seat))
    }

    pub fn totals(&self) -> Totals {
        let conflicts = self.unusual.as_ref().map(|it| it.conflicts.len() as u32);
        let devices = match conflicts {
            None if self.slots() <= 1 => self.readings,
            _ => (0..self.width()).map(|index| self.seen(index).count_ones()).sum(),
        };
        Totals { conflicts: conflicts.unwrap_or(0), ..self.sums().planes.totals(devices) }
    }

    /// The newest totals known to have been on two disks.
    pub fn published(&self) -> Totals {
        self.sums().published
    }

    pub fn published_readings(&self) -> u32 {
        self.published_readings
    }

    pub fn is_published(&self) -> bool {
        self.published_readings == self.readings
    }

    /// False if they are no news.
    pub fn publish(&mut self, totals: Totals) -> bool {
        let is_news = totals.readings > self.published_readings;
        if is_news {
            (self.sums_mut().published, self.published_readings) = (totals, totals.readings);
        }
        is_news
    }

    /// Forgets all but what was published.
    pub(super) fn clear(&mut self) {
        let published = std::mem::take(self).published();
        self.publish(published);
    }

    /// For consecutive windows that are unlikely to change again.
    pub(super) fn pack_all(entries: &mut [Self]) {
        for at in 0..entries.len() {
            entries[at].pack();
            if let [.., before, entry] = &mut entries[..=at] {
                entry.words.share(&mut before.words);
            }
        }
    }

    fn pack(&mut self) {
        if let Stored::Plain(sums) = &self.sums {
            // An owner has usually published all, and a copy nothing.
            let published = Some(sums.published).filter(|it| it.readings > 0 && it != sums.planes.sums());
            let bytes = postcard::to_extend(&(sums.planes, published), Vec::with_capacity(256));
            self.sums = Stored::Packed(bytes.expect("sums have a postcard encoding")[..].into());
        }
    }

    fn sums(&self) -> Cow<'_, Sums> {
        match &self.sums {
            Stored::Plain(sums) => Cow::Borrowed(sums),
            Stored::Packed(bytes) if bytes.is_empty() => Cow::default(),
            Stored::Packed(bytes) => {
                let (planes, published): (Planes, Option<Totals>) =
                    postcard::from_bytes(bytes).expect("they were packed here");
                let usual = if self.published_readings > 0 { *planes.sums() } else { Totals::default() };
                Cow::Owned(Sums { planes, published: published.unwrap_or(usual) })
            }
        }
    }

    fn sums_mut(&mut self) -> &mut Sums {
        if let Stored::Packed(_) = self.sums {
            self.sums = Stored::Plain(Box::new(self.sums().into_owned()));
        }
        let Stored::Plain(sums) = &mut self.sums else { unreachable!("they were just unpacked") };
        sums
    }
}

/// One slot of a window, for readings at one interval. It has room for all seats.
pub struct Claims<'a> {
    bits: &'a mut [u64],
    /// Those of the earlier slots.
    earlier: &'a [u64],
    interval: Interval,
    intervals: Option<&'a mut Intervals>,
}

impl Claims<'_> {
    #[inline(always)]
    pub fn is_free(&self, seat: SeatId) -> bool {
        self.bits[seat as usize / 64] >> (seat % 64) & 1 == 0 && self.fits(seat)
    }

    /// Whether the seat's other readings have this interval.
    #[inline(always)]
    fn fits(&self, seat: SeatId) -> bool {
        let (index, word) = (seat as usize / 64, Word::alike(1 << (seat % 64), self.interval));
        let first_slot = || self.earlier.get(index).copied().unwrap_or(0);
        self.intervals.as_ref().is_none_or(|it| it.clashes(index, word, first_slot()) == 0)
    }

    #[inline(always)]
    pub fn claim(&mut self, seat: SeatId) {
        let (index, bit) = (seat as usize / 64, 1 << (seat % 64));
        debug_assert!(self.bits[index] & bit == 0, "seat {seat} has claimed one slot twice");
        self.bits[index] |= bit;
        if let Some(intervals) = self.intervals.as_mut().filter(|_| self.interval != Interval::Ms200) {
            intervals.note(index, Word::alike(bit, self.interval), self.bits.len());
        }
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_store::{Encoder, Row};
    use nordlicht_wire::Values;

    use super::*;

    #[test]
    fn packed_windows_with_the_same_seats_share_their_bits_until_one_gets_a_reading() {
        let claim =
            |entry: &mut Entry, seat| entry.claims((0, Interval::Ms200), 100, true).unwrap().claim(seat);
        let mut entries = [3, 3, 3, 3, 70].map(|seat| {
            let mut entry = Entry::default();
            claim(&mut entry, seat);
            entry
        });
        let places =
            |entries: &[Entry]| BTreeSet::from_iter(entries.iter().map(|it| it.bits(0).as_ptr())).len();
        Entry::pack_all(&mut entries);
        assert_eq!(places(&entries), 2);
        claim(&mut entries[0], 4);
        let late = Encoder::default().encode(0, &[Row { seat: 5, ..Row::default() }]);
        late.planes().for_each(|plane| entries[2].set_bits(&plane, &mut &[][..]));
        Entry::pack_all(&mut entries);
        assert_eq!(entries.each_ref().map(|it| it.bits(0)), [[24, 0], [8, 0], [40, 0], [8, 0], [0, 64]]);
    }

    #[test]
    fn packing_changes_no_totals_whatever_was_published() {
        let values = Values { power_w: -700, frequency_mhz: 50_010, ..Values::default() };
        for published_after in 0..5 {
            let mut entry = Entry::default();
            for (step, (seat, offset_ms)) in [(0, 0), (70, 0), (70, 100), (3, 100)].into_iter().enumerate() {
                let row = Row { seat, offset_ms, interval: Interval::Ms100, values, ..Row::default() };
                entry.claims((row.slot(), row.interval), 100, true).unwrap().claim(seat);
                Encoder::default().encode(0, &[row]).planes().for_each(|plane| entry.add_sums(&plane));
                assert!(step != published_after || entry.publish(entry.totals()));
                let before = (entry.totals(), entry.published());
                entry.pack();
                assert_eq!((entry.totals(), entry.published()), before);
                assert_eq!(before.0.readings as usize, step + 1);
            }
        }
    }
}
