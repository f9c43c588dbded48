//! Turns what an intake has taken since its last commit into drafts of acks.

use std::net::SocketAddr;

use nordlicht_core::message::query::Cause;
use nordlicht_runtime::prefetch_at;
use nordlicht_store::Row;
use nordlicht_wire::{Ack, Credit, Refusal, Seat, SeatId, Stretch, Summary, Verdict, Window};

use super::summaries::{Ask, Table, print};
use super::{Intake, LOOK_AHEAD, SeatState};
use crate::feeder::Ledger;
use crate::intake::admission::Quota;
use crate::replication::receipts::{Receipt, Receipts};

/// The readings that one ack names.
#[derive(Clone, Copy, Default)]
pub struct Note {
    seat: SeatId,
    source: u32,
    first: Window,
    slots: u32,
    dense: bool,
    fingerprint: u32,
}

impl Intake {
    /// Drafts the acks for everything taken since the last commit, and starts the next. `ledger` must have counted the rows.
    #[inline(never)]
    pub fn close(
        &mut self,
        (floor, now): (Window, Window),
        ledger: &Ledger,
        credit: Credit,
        unique: &mut u64,
    ) -> Receipts {
        let newest = Stretch::of(now.clamp(self.first, self.first.plus(Ack::WINDOWS)));
        let live = [newest.previous(), newest];
        self.summaries.add(&self.rows, self.seat_states.len(), floor);
        let fingerprints = self.fingerprints();
        for ask in self.summaries.take_asks(live, ledger) {
            self.answer(ask, live);
        }

        let mut receipts = Receipts { readings: self.rows.len() as u64, ..Receipts::default() };
        receipts.acks.reserve(self.rows.len().min(self.seat_states.len()) + self.late.len());
        let feeder = self.feeder;
        let mut draft = |note: Note, verdict, summaries: [Summary; 2], key| {
            let Note { seat: index, source, first, slots, dense, fingerprint } = note;
            let seat = Seat { feeder, index };
            let ack = Ack { seat, verdict, first, slots, dense, fingerprint, credit, summaries };
            *unique = unique.wrapping_add(1);
            Receipt { source, draft: ack.draft(*unique), key }
        };
        self.contacts.on_commit(now, self.seat_states.len());
        self.ration.on_commit(self.seat_states.len());
        let mut tables = live.map(|stretch| self.summaries.of(stretch, ledger));
        receipts.stretches.extend(live.into_iter().filter(|_| !self.rows.is_empty()));
        for (seat, fingerprint) in (0..).zip(fingerprints) {
            prefetch_at(&self.seat_states, seat as usize + LOOK_AHEAD);
            let seat_state = &mut self.seat_states[seat as usize];
            let SeatState { source, slots, key, .. } = *seat_state;
            (seat_state.slots, seat_state.quota) = (0, Quota::default());
            if slots != 0 {
                self.contacts.on_heard(seat);
                let note = Note { seat, source, first: self.first, slots, dense: false, fingerprint };
                receipts.acks.push(draft(note, Verdict::Saved, summaries(&mut tables, &note), key));
            }
        }

        self.late.sort_unstable_by_key(|note| (Stretch::of(note.first), note.seat));
        for notes in self.late.chunk_by(|a, b| Stretch::of(a.first) == Stretch::of(b.first)) {
            let stretches = [Stretch::of(notes[0].first), Stretch::of(notes[0].first).next()];
            let mut tables = stretches.map(|stretch| self.summaries.of(stretch, ledger));
            receipts.stretches.extend(stretches);
            for note in notes {
                self.contacts.on_heard(note.seat);
                let key = self.seat_states[note.seat as usize].key;
                receipts.acks.push(draft(*note, Verdict::Saved, summaries(&mut tables, note), key));
            }
        }
        for note in self.rivals.drain(..) {
            self.contacts.on_refused(note.seat, Cause::SlotTaken);
            let key = self.seat_states[note.seat as usize].key;
            receipts.acks.push(draft(note, Verdict::Refused(Refusal::Invalid), Default::default(), key));
        }
        for note in self.repeats.drain(..) {
            let key = self.seat_states[note.seat as usize].key;
            receipts.repeats.push((
                draft(note, Verdict::Saved, Default::default(), key),
                note.first,
                note.slots,
            ));
        }

        self.summaries.on_committed();
        self.late.clear();
        self.rows.clear();
        (self.first, self.joins) = (now.minus(1), 0);
        receipts.sources = std::mem::take(&mut self.sources);
        receipts
    }

    /// Notes an ack that has only summaries, unless the seat's live ack will have the one that it asks for.
    fn answer(&mut self, Ask { stretch, seat, from }: Ask, live: [Stretch; 2]) {
        let live_source = self.live_source(seat, from);
        if live_source.is_none() || !live.contains(&stretch) {
            let source = live_source.unwrap_or_else(|| self.source(from, true));
            self.late.push(Note { seat, source, first: stretch.windows().start, ..Note::default() });
        }
    }

    /// The source of the seat's next live ack, if it has one that goes to `from`.
    pub(super) fn live_source(&self, seat: SeatId, from: SocketAddr) -> Option<u32> {
        let SeatState { source, slots, .. } = self.seat_states[seat as usize];
        (slots != 0 && self.sources[source as usize] == from).then_some(source)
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

#[inline(always)]
fn summaries([older, newer]: &mut [Table<'_>; 2], note: &Note) -> [Summary; 2] {
    [older.summary(note.seat, note.first), newer.summary(note.seat, note.first)]
}

#[inline]
pub const fn bit(step: u64, slot: u8) -> u32 {
    1 << (8 * step as u8 + slot)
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
