//! Sorts a train's frames by their clear headers, so that one slot's new readings can be opened together.
//!
//! Links differ in their delay, so a train mixes slots, and retries and replays lie between its new readings. A link may
//! reorder frames too, so taking them in another order changes no promise.

use std::ops::Range;

use nordlicht_store::seats_of;
use nordlicht_wire::{Reading, ReadingHead};

use super::slot::Sample;
use crate::feeder::Ledger;

pub type Frame = [u8; Reading::LEN];

/// A reading of the current slot, whose seat has none for it yet.
#[derive(Clone, Copy)]
#[repr(align(8))]
pub struct Fresh {
    pub sample: Sample,
    pub place: u16,
}

/// Each list has places in the train, in their order.
#[derive(Default)]
pub struct Sieve {
    pub fresh: Vec<Fresh>,
    pub reports: Vec<u16>,
    /// Readings that are not live, or whose slot is taken.
    pub unusual: Vec<u16>,
    /// Those that wait for their slot's turn, and a spare list.
    waiting: [Vec<u16>; 2],
}

impl Sieve {
    pub fn start(&mut self, frames: &[Frame]) {
        self.unusual.clear();
        self.waiting[0].extend(0..u16::try_from(frames.len()).expect("a train is taken in pieces"));
    }

    /// The fresh readings, and those that wait for their slot's turn.
    pub fn usual_left(&self) -> usize {
        self.fresh.len() + self.waiting[0].len()
    }

    /// Starts with only some frames: `kept` gives a bit for each of up to 64. Returns how many others there are.
    #[inline(always)]
    pub fn start_with(&mut self, frames: &[Frame], kept: impl Fn(&[Frame]) -> u64) -> usize {
        self.start(&[]);
        for (word, some) in frames.chunks(u64::BITS as usize).enumerate() {
            self.waiting[0].extend(seats_of(word, kept(some)).map(|place| place as u16));
        }
        frames.len() - self.waiting[0].len()
    }

    pub fn is_done(&self) -> bool {
        self.waiting[0].is_empty()
    }

    /// Finds the fresh readings of the next slot, and the reports. Usual readings are sampled in `usual_ms`.
    #[inline(never)]
    pub fn sift(&mut self, frames: &[Frame], usual_ms: &Range<u64>, ledger: &Ledger) {
        // The lists are moved out, so that their lengths stay in registers.
        let Self { mut fresh, mut reports, mut unusual, waiting: [mut places, mut put_off] } =
            std::mem::take(self);
        fresh.clear();
        reports.clear();
        let is_usual = |frame: &Frame| Reading::is_one(frame) && usual_ms.contains(&head(frame).time_ms);
        let first = places.iter().map(|place| &frames[usize::from(*place)]).find(|it| is_usual(it)).map(head);
        let interval = first.map(|it| it.interval).unwrap_or_default();
        let times_ms = first.map_or(0..0, |first| {
            let start_ms = first.window().start_ms() + u64::from(first.slot() * interval.ms());
            start_ms.max(usual_ms.start)..usual_ms.end.min(start_ms + u64::from(interval.ms()))
        });
        let window_ms = first.map_or(0, |first| first.window().start_ms());
        let (taken, mut last_seat) = (first.map_or(&[][..], |first| ledger.taken(&first)), u32::MAX);
        for &place in &places {
            let frame = &frames[usize::from(place)];
            let (seat, time_ms) = (head(frame).seat.index, head(frame).time_ms);
            if Reading::is_one_at(frame, interval) && times_ms.contains(&time_ms) {
                let is_taken = taken.get(seat as usize / 64).is_some_and(|it| it >> (seat % 64) & 1 != 0);
                // A flood may repeat a frame before its first copy is taken.
                if is_taken || std::mem::replace(&mut last_seat, seat) == seat {
                    unusual.push(place);
                } else {
                    fresh.push(Fresh { sample: Sample::of(&head(frame), window_ms), place });
                }
            } else if !Reading::is_one(frame) {
                reports.push(place);
            } else if usual_ms.contains(&time_ms) {
                put_off.push(place);
            } else {
                unusual.push(place);
            }
        }
        places.clear();
        *self = Self { fresh, reports, unusual, waiting: [put_off, places] };
    }
}

#[inline(always)]
pub fn head(frame: &Frame) -> ReadingHead {
    Reading::head_of(frame)
}
