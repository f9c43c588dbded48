//! Turns what an intake has taken since its last commit into sealed acks.

use std::cell::Cell;

use nordlicht_core::message::query::Cause;
use nordlicht_runtime::prefetch_at;
use nordlicht_store::Row;
use nordlicht_wire::{Ack, Credit, Kind, Refusal, Seat, SeatId, Verdict, Window};

use super::{Intake, LOOK_AHEAD, SeatState};
use crate::intake::admission::Quota;
use crate::replication::receipts::{Acks, Receipt, Receipts};

/// An ack is sealed once this many more have been drafted.
const DRAFTS: usize = 4;

/// An ack for readings outside the windows of `SeatState::slots`.
#[derive(Clone, Copy)]
pub struct Note {
    pub seat: SeatId,
    source: u32,
    first: Window,
    slots: u32,
    dense: bool,
    fingerprint: u32,
}

impl Intake {
    /// Seals the acks for everything taken since the last commit, and starts the next. The caller then takes the rows.
    #[inline(never)]
    pub fn close(&mut self, now: Window, credit: Credit, unique: &mut u64) -> Receipts {
        let (feeder, unique) = (self.feeder, Cell::from_mut(unique));
        let answer = |Note { seat, source, first, slots, dense, fingerprint }, verdict| {
            let ack =
                Ack { seat: Seat { feeder, index: seat }, verdict, first, slots, dense, fingerprint, credit };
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
        for (seat, fingerprint) in self.fingerprints().into_iter().enumerate() {
            prefetch_at(&self.seat_states, seat + LOOK_AHEAD);
            let seat_state = &mut self.seat_states[seat];
            let SeatState { source, slots, .. } = *seat_state;
            (seat_state.slots, seat_state.quota) = (0, Quota::default());
            if slots == 0 {
                continue;
            }
            self.contacts.on_heard(seat as SeatId);
            prefetch_at(&fresh.frames, sealed + DRAFTS + LOOK_AHEAD);
            fresh.push(draft(Note {
                seat: seat as SeatId,
                source,
                first: self.first,
                slots,
                dense: false,
                fingerprint,
            }));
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

    /// By seat, that of its new rows which no note covers.
    fn fingerprints(&self) -> Vec<u32> {
        let mut sums = vec![0u32; self.seat_states.len()];
        let late = self.late.iter().map(|note| (note.seat, note.fingerprint.wrapping_neg()));
        for (seat, print) in self.rows.iter().map(|row| (row.seat, print(row))).chain(late) {
            sums[seat as usize] = sums[seat as usize].wrapping_add(print);
        }
        sums
    }
}

#[inline]
pub const fn bit(step: u64, slot: u8) -> u32 {
    1 << (8 * step as u8 + slot)
}

#[inline]
fn print(row: &Row) -> u32 {
    row.values.print(row.window.start_ms() + u64::from(row.offset_ms), row.interval)
}

/// Adds a reading to the last note if it fits there. A device resends its oldest readings first. Only a reading in its
/// window's first slot can be noted `dense`.
pub fn note(notes: &mut Vec<Note>, row: &Row, source: u32, dense: bool) {
    let (windows, slots) = if dense { (Ack::DENSE_WINDOWS, 1) } else { (Ack::WINDOWS, 8) };
    let bit = |step: u64| 1 << (step as u8 * slots + row.slot());
    let last =
        notes.last_mut().filter(|last| (last.seat, last.source, last.dense) == (row.seat, source, dense));
    match last.map(|last| (row.window.0.wrapping_sub(last.first.0), last)) {
        Some((step, last)) if step < windows && last.slots & bit(step) == 0 => {
            (last.slots, last.fingerprint) =
                (last.slots | bit(step), last.fingerprint.wrapping_add(print(row)));
        }
        _ => notes.push(Note {
            seat: row.seat,
            source,
            first: row.window,
            slots: bit(0),
            dense,
            fingerprint: print(row),
        }),
    }
}
