//! The interval at which each seat has reported in one window.
//!
//! Slots of different intervals overlap, so a seat that used two would count for more than one device.

use nordlicht_store::seats_of;
use nordlicht_wire::Interval;

/// Some of 64 seats, each with an interval.
#[derive(Clone, Copy)]
pub struct Word {
    pub seats: u64,
    /// The low and the high bit of each one's interval.
    digits: [u64; 2],
}

impl Word {
    #[inline(always)]
    pub fn alike(seats: u64, interval: Interval) -> Self {
        let digit = |place: u8| seats & u64::from(interval as u8 >> place & 1).wrapping_neg();
        Self { seats, digits: [digit(0), digit(1)] }
    }

    /// `intervals` has one for each of the seats, or none if all are 200 ms.
    pub fn of(seats: u64, intervals: &[Interval]) -> Self {
        let first = intervals.first().copied().unwrap_or_default();
        if intervals.iter().fold(true, |are_alike, it| are_alike & (*it == first)) {
            return Self::alike(seats, first);
        }
        let add = |[low, high]: [u64; 2], (place, interval): (u32, &Interval)| {
            let one = Self::alike(1 << place, *interval);
            [low | one.digits[0], high | one.digits[1]]
        };
        Self { seats, digits: seats_of(0, seats).zip(intervals).fold([0; 2], add) }
    }

    #[inline(always)]
    pub fn has_short_ones(self) -> bool {
        self.digits != [0; 2]
    }
}

/// For every 64 seats, two words with the bits of their intervals. That of 200 ms has none set, and so is not noted.
#[derive(Clone, Debug, Default)]
pub struct Intervals(Vec<[u64; 2]>);

impl Intervals {
    /// Those seats of the word at `index` that have had another interval. One of 200 ms shows only by a bit of `first_slot`.
    #[inline(always)]
    pub fn clashes(&self, index: usize, word: Word, first_slot: u64) -> u64 {
        let [low, high] = self.0.get(index).copied().unwrap_or_default();
        let (noted, differing) = (low | high, low ^ word.digits[0] | high ^ word.digits[1]);
        word.seats & (noted & differing | !noted & first_slot)
    }

    /// The first interval that is noted stands. The word at `index` is one of so many `words`.
    #[inline(always)]
    pub fn note(&mut self, index: usize, word: Word, words: usize) {
        if self.0.len() <= index {
            self.0.resize(words, [0; 2]);
        }
        let [low, high] = self.0[index];
        let unnoted = !(low | high);
        self.0[index] = [low | word.digits[0] & unnoted, high | word.digits[1] & unnoted];
    }
}
