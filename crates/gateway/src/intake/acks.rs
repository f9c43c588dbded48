//! Turns what a desk has taken since its last commit into sealed acks.

use nordlicht_runtime::prefetch;
use nordlicht_wire::{Ack, Kind, Refusal, Seat, SeatId, Verdict, Window};

use super::{Chair, Desk, LOOK_AHEAD};
use crate::admission::Quota;
use crate::receipts::{Receipt, Receipts};

/// An ack is sealed once this many more have been drafted.
const DRAFTS: usize = 4;

/// An ack for readings outside the windows of `Chair::slots`.
#[derive(Clone, Copy)]
pub struct Note {
    seat: SeatId,
    source: u32,
    first: Window,
    slots: u32,
}

impl Desk {
    /// Seals the acks for everything taken since the last commit, and starts the next. The caller then takes the
    /// rows, which this has loaded into the cache while the cipher ran.
    pub fn close(&mut self, now: Window, credit: u8) -> Receipts {
        let feeder = self.feeder;
        let answer = |Note { seat, source, first, slots }, verdict| {
            let ack = Ack { seat: Seat { feeder, index: seat }, verdict, first, slots, credit };
            Receipt { source, frame: ack.draft() }
        };
        let draft = |note| answer(note, Verdict::Saved);
        let seal = |chairs: &[Chair], Receipt { frame, .. }: &mut Receipt| {
            let seat = Kind::Ack.seat(frame).expect("an ack names its seat");
            Ack::seal_draft(frame, &chairs[seat.index as usize].key);
        };
        let (mut rows, mut sealed) = (self.rows.iter().step_by(2), 0);
        let mut fresh = Vec::with_capacity(self.rows.len().min(self.chairs.len()) + self.late.len());
        for seat in 0..self.chairs.len() {
            self.chairs.get(seat + LOOK_AHEAD).into_iter().for_each(prefetch);
            let chair = &mut self.chairs[seat];
            let Chair { source, slots, .. } = *chair;
            (chair.slots, chair.quota) = (0, Quota::default());
            if slots == 0 {
                continue;
            }
            rows.next().into_iter().for_each(prefetch);
            fresh.spare_capacity_mut().get(LOOK_AHEAD).into_iter().for_each(prefetch);
            fresh.push(draft(Note { seat: seat as SeatId, source, first: self.first, slots }));
            if fresh.len() > DRAFTS {
                seal(&self.chairs, &mut fresh[sealed]);
                sealed += 1;
            }
        }
        // A retry's ack goes out twice while there are few, so that a second loss seldom costs another commit.
        for notes in [&mut self.late, &mut self.repeats] {
            if notes.len() <= 8 + self.chairs.len() / 8 {
                notes.extend_from_within(..);
            }
        }
        fresh.extend(self.late.drain(..).map(draft));
        fresh.extend(self.rivals.drain(..).map(|note| answer(note, Verdict::Refused(Refusal::Invalid))));
        let mut repeats: Vec<_> =
            self.repeats.drain(..).map(|note| (draft(note), note.first, note.slots)).collect();
        let unsealed = fresh[sealed..].iter_mut().chain(repeats.iter_mut().map(|(receipt, ..)| receipt));
        unsealed.for_each(|receipt| seal(&self.chairs, receipt));
        let readings = self.rows.len() as u64;
        (self.first, self.joins) = (now.minus(1), 0);
        Receipts { sources: std::mem::take(&mut self.sources), fresh, repeats, readings }
    }
}

#[inline]
pub const fn bit(step: u64, slot: u8) -> u32 {
    1 << (8 * step as u8 + slot)
}

/// Adds a reading to the last note if it fits there. A device resends its oldest readings first.
pub fn note(notes: &mut Vec<Note>, seat: SeatId, source: u32, window: Window, slot: u8) {
    let last = notes.last_mut().filter(|last| last.seat == seat);
    match last.map(|last| (window.0.wrapping_sub(last.first.0), last)) {
        Some((step @ ..Ack::WINDOWS, last)) => last.slots |= bit(step, slot),
        _ => notes.push(Note { seat, source, first: window, slots: bit(0, slot) }),
    }
}
