//! Turns what an intake has taken since its last commit into sealed acks.

use std::cell::Cell;

use nordlicht_core::message::query::Cause;
use nordlicht_runtime::prefetch_at;
use nordlicht_wire::{Ack, Credit, Kind, Refusal, Seat, SeatId, Verdict, Window};

use super::{Intake, LOOK_AHEAD, SeatState};
use crate::admission::Quota;
use crate::receipts::{Acks, Receipt, Receipts};

/// An ack is sealed once this many more have been drafted.
const DRAFTS: usize = 4;

/// An ack for readings outside the windows of `SeatState::slots`.
#[derive(Clone, Copy)]
pub struct Note {
    pub seat: SeatId,
    source: u32,
    first: Window,
    slots: u32,
}

impl Intake {
    /// Seals the acks for everything taken since the last commit, and starts the next. The caller then takes the
    /// rows, which this has loaded into the cache while the cipher ran.
    #[inline(never)]
    pub fn close(&mut self, now: Window, credit: u8, unique: &mut u64) -> Receipts {
        let (feeder, credit, unique) = (self.feeder, Credit::whole(credit), Cell::from_mut(unique));
        let answer = |Note { seat, source, first, slots }, verdict| {
            let ack = Ack {
                seat: Seat { feeder, index: seat },
                verdict,
                first,
                slots,
                dense: false,
                fingerprint: 0,
                credit,
            };
            Receipt { source, frame: ack.draft(unique.replace(unique.get().wrapping_add(1))) }
        };
        let draft = |note| answer(note, Verdict::Saved);
        let seal = |seat_states: &[SeatState], frame: &mut [u8; Ack::LEN]| {
            let seat = Kind::Ack.seat(frame).expect("an ack names its seat");
            Ack::seal_draft(frame, &seat_states[seat.index as usize].key);
        };
        let (mut fresh, mut sealed) = (Acks::default(), 0);
        let stragglers = 2 * (self.late.len() + self.repeats.len());
        fresh.frames.reserve(self.rows.len().min(self.seat_states.len()) + stragglers);
        self.contacts.on_commit(now, self.seat_states.len());
        for seat in 0..self.seat_states.len() {
            prefetch_at(&self.seat_states, seat + LOOK_AHEAD);
            let seat_state = &mut self.seat_states[seat];
            let SeatState { source, slots, .. } = *seat_state;
            (seat_state.slots, seat_state.quota) = (0, Quota::default());
            if slots == 0 {
                continue;
            }
            self.contacts.on_heard(seat as SeatId);
            prefetch_at(&self.rows, 2 * sealed);
            prefetch_at(&fresh.frames, sealed + DRAFTS + LOOK_AHEAD);
            fresh.push(draft(Note { seat: seat as SeatId, source, first: self.first, slots }));
            if fresh.frames.len() > DRAFTS {
                seal(&self.seat_states, &mut fresh.frames[sealed]);
                sealed += 1;
            }
        }
        self.late.iter().for_each(|note| self.contacts.on_heard(note.seat));
        self.rivals.iter().for_each(|note| self.contacts.on_refused(note.seat, Cause::SlotTaken));
        // A retry's ack goes out twice while there are few, so that a second loss seldom costs another commit.
        for notes in [&mut self.late, &mut self.repeats] {
            if notes.len() <= 8 + self.seat_states.len() / 8 {
                notes.extend_from_within(..);
            }
        }
        self.late.drain(..).for_each(|note| fresh.push(draft(note)));
        self.rivals.drain(..).for_each(|note| fresh.push(answer(note, Verdict::Refused(Refusal::Invalid))));
        let mut repeats: Vec<_> =
            self.repeats.drain(..).map(|note| (draft(note), note.first, note.slots)).collect();
        let unsealed =
            fresh.frames[sealed..].iter_mut().chain(repeats.iter_mut().map(|(it, ..)| &mut it.frame));
        unsealed.for_each(|frame| seal(&self.seat_states, frame));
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
    let last = notes.last_mut().filter(|last| (last.seat, last.source) == (seat, source));
    match last.map(|last| (window.0.wrapping_sub(last.first.0), last)) {
        Some((step @ ..Ack::WINDOWS, last)) => last.slots |= bit(step, slot),
        _ => notes.push(Note { seat, source, first: window, slots: bit(0, slot) }),
    }
}
