//! Turns what an intake has taken since its last commit into drafts of acks.

use nordlicht_core::ClusterTime;
use nordlicht_core::message::query::Cause;
use nordlicht_runtime::prefetch_at;
use nordlicht_store::Row;
use nordlicht_wire::{
    Ack, Credit, FeederId, Interval, ReadingHead, Refusal, Seat, SeatId, Stretch, Summary, Verdict, Window,
};

use super::summaries::{Ask, Table, print};
use super::{Intake, SeatState};
use crate::feeder::Ledger;
use crate::replication::receipts::{Acks, Receipt, Receipts};

/// A seat is loaded from memory while this many before it are visited.
const SEATS_AHEAD: usize = 96;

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

/// A reading's place in the live ack of its seat.
#[derive(Clone, Copy)]
pub struct LiveBit {
    pub dense: bool,
    /// Zero if it has none.
    pub bit: u32,
}

impl LiveBit {
    /// A dense one also has room for retries, and for a commit that is late. Older readings may have to wait for their ack.
    pub const WINDOWS_BEFORE: u64 = 8;

    /// `first` is the intake's.
    #[inline]
    pub fn of(first: Window, head: &ReadingHead) -> Self {
        let (dense, step) = (head.interval == Interval::Ms200, head.window().0.wrapping_sub(first.0));
        let step = if dense { step.wrapping_add(Self::WINDOWS_BEFORE) } else { step };
        Self { dense, bit: bit(dense, step, head.slot()) }
    }

    /// The oldest window of some dense bits, and the bits from it on.
    #[inline]
    fn from_oldest(first: Window, bits: u32) -> (Window, u32) {
        let skipped = bits.trailing_zeros();
        (Window(first.0 + u64::from(skipped)).minus(Self::WINDOWS_BEFORE), bits >> skipped)
    }

    /// The reverse, for young readings and another `first`.
    #[inline]
    fn moved((oldest, bits): (Window, u32), first: Window) -> u32 {
        bits << (oldest.0 + Self::WINDOWS_BEFORE - first.0)
    }

    /// The first window and the slots of an ack with these bits.
    #[inline]
    fn named(first: Window, dense: bool, bits: u32) -> (Window, u32) {
        let before = if dense { Self::WINDOWS_BEFORE } else { 0 };
        let unused = before.min(bits.trailing_zeros().into());
        (first.minus(before - unused), bits >> unused)
    }
}

/// The commit for which an intake is closed.
#[derive(Clone, Copy)]
pub struct Closing {
    /// Higher in each later commit, and never 0.
    pub number: u64,
    pub time: ClusterTime,
    pub floor: Window,
    pub credit: Credit,
    /// Another commit will follow on time: the feeder is not being handed over, and the gateway has time to spare.
    pub has_next: bool,
}

/// What the acks of one commit share.
struct Drafter {
    feeder: FeederId,
    credit: Credit,
    allows_batches: bool,
    unique: u64,
}

impl Drafter {
    #[inline(always)]
    fn draft(&mut self, note: &Note, verdict: Verdict, summaries: [Summary; 2], draft: &mut [u8; Ack::LEN]) {
        let Note { seat: index, first, slots, dense, fingerprint, .. } = *note;
        let (seat, credit) = (Seat { feeder: self.feeder, index }, self.credit);
        self.unique = self.unique.wrapping_add(1);
        Ack {
            seat,
            verdict,
            first,
            slots,
            dense,
            fingerprint,
            credit,
            allows_batches: self.allows_batches,
            summaries,
        }
        .draft_into(draft, self.unique);
    }
}

impl Intake {
    /// Drafts the acks for everything taken since the last commit, and starts the next. `ledger` must have counted the cells.
    /// The drafts go into `spare`, which is empty.
    #[inline(never)]
    pub fn close(&mut self, closing: Closing, ledger: &Ledger, unique: &mut u64, spare: Acks) -> Receipts {
        let (Closing { number, time, floor, credit, has_next }, now) = (closing, closing.time.window());
        let old = std::mem::take(&mut self.old.taken);
        let readings = self.cells.len() as u64 + old.readings;
        let mut receipts = self.pace.begin((number, time), has_next, self.seat_states.len(), readings);
        receipts.acks = spare;
        let newest = Stretch::of(now.clamp(self.first, self.first.plus(Ack::DENSE_WINDOWS)));
        let live = [newest.previous(), newest];
        let fingerprints = &mut self.fingerprints[..];
        self.summaries.add(&self.cells, fingerprints, floor);
        for Note { seat, fingerprint, .. } in &self.late {
            fingerprints[*seat as usize] = fingerprints[*seat as usize].wrapping_sub(*fingerprint);
        }
        self.summaries.add_sums(&old.sums, self.seat_states.len());
        self.late.extend(old.notes);
        for ask in self.summaries.take_asks(live, ledger) {
            self.answer(ask, live);
        }

        let due = self.visit_seats(now);
        receipts.acks.reserve(due.len() + self.late.len());
        let mut drafter =
            Drafter { feeder: self.feeder, credit, allows_batches: self.allows_batches, unique: *unique };
        self.contacts.on_commit(now, self.seat_states.len());
        let mut tables = None;
        receipts.stretches.extend(live.into_iter().filter(|_| receipts.named > 0));
        for seat in due {
            let tables = tables.get_or_insert_with(|| live.map(|stretch| self.summaries.of(stretch, ledger)));
            let seat_state = &mut self.seat_states[seat as usize];
            let SeatState { source, dense, key, .. } = *seat_state;
            let (first, slots) = LiveBit::named(self.first, dense, std::mem::take(&mut seat_state.slots));
            let fingerprint = std::mem::take(&mut self.fingerprints[seat as usize]);
            let note = Note { seat, source, first, slots, dense, fingerprint };
            self.contacts.on_heard(seat);
            drafter.draft(&note, Verdict::Saved, summaries(tables, &note), receipts.acks.add(source, key));
        }
        debug_assert!(
            (0..).zip(&self.seat_states).all(|(seat, it)| it.is_at_rest() || self.stirred.awaits_visit(seat))
        );

        self.late.sort_unstable_by_key(|note| (Stretch::of(note.first), note.seat));
        for notes in self.late.chunk_by(|a, b| Stretch::of(a.first) == Stretch::of(b.first)) {
            let stretches = [Stretch::of(notes[0].first), Stretch::of(notes[0].first).next()];
            let mut tables = stretches.map(|stretch| self.summaries.of(stretch, ledger));
            receipts.stretches.extend(stretches);
            for note in notes {
                self.contacts.on_heard(note.seat);
                let key = self.seat_states[note.seat as usize].key;
                drafter.draft(
                    note,
                    Verdict::Saved,
                    summaries(&mut tables, note),
                    receipts.acks.add(note.source, key),
                );
            }
        }
        for note in self.rivals.drain(..) {
            self.contacts.on_refused(note.seat, Cause::SlotTaken);
            let key = self.seat_states[note.seat as usize].key;
            let draft = receipts.acks.add(note.source, key);
            drafter.draft(&note, Verdict::Refused(Refusal::Invalid), Default::default(), draft);
        }
        for note in self.repeats.drain(..) {
            let key = self.seat_states[note.seat as usize].key;
            let mut receipt = Receipt { source: note.source, draft: [0; Ack::LEN], key };
            drafter.draft(&note, Verdict::Saved, Default::default(), &mut receipt.draft);
            receipts.repeats.push((receipt, note.first, note.slots));
        }

        *unique = drafter.unique;
        self.summaries.on_committed();
        self.late.clear();
        self.cells.clear();
        (self.first, self.joins, self.duplicates) = (now.minus(1), 0, 0);
        receipts.named -= self.pace.waiting();
        receipts.sources =
            if self.pace.waiting() > 0 { self.sources.clone() } else { std::mem::take(&mut self.sources) };
        receipts
    }

    /// Gives the seats new quotas, and returns those whose live ack doesn't wait for the next commit.
    #[inline(never)]
    fn visit_seats(&mut self, now: Window) -> Vec<SeatId> {
        let (seat_states, first, next_first) = (&mut self.seat_states[..], self.first, now.minus(1));
        let mut due = Vec::with_capacity(seat_states.len());
        self.pace.decide(|pace| {
            self.stirred.visit(&self.cells, |seat| {
                prefetch_at(seat_states, seat as usize + SEATS_AHEAD);
                let seat_state = &mut seat_states[seat as usize];
                seat_state.quota = Default::default();
                if seat_state.slots == 0 {
                    seat_state.sender = None;
                    return;
                }
                let from_oldest = LiveBit::from_oldest(first, seat_state.slots);
                if pace.waits(seat, from_oldest, seat_state.dense) {
                    seat_state.slots = LiveBit::moved(from_oldest, next_first);
                } else {
                    due.push(seat);
                }
            })
        });
        due
    }

    /// Notes an ack that has only summaries, unless the seat's live ack will have the one that it asks for.
    fn answer(&mut self, Ask { stretch, seat, from }: Ask, live: [Stretch; 2]) {
        let SeatState { source, slots, .. } = self.seat_states[seat as usize];
        let live_source = (slots != 0 && self.sources[source as usize] == from).then_some(source);
        if live_source.is_none() || self.pace.holds() || !live.contains(&stretch) {
            let source = live_source.unwrap_or_else(|| self.source(from, true));
            self.late.push(Note { seat, source, first: stretch.windows().start, ..Note::default() });
        }
    }
}

#[inline(always)]
fn summaries([older, newer]: &mut [Table<'_>; 2], note: &Note) -> [Summary; 2] {
    // The newer follows the older, and this checks that it is near enough.
    let place = Summary::default().placed(newer.stretch, note.first).place;
    let placed =
        |summary: Option<Summary>, place| summary.map_or_else(Summary::default, |it| Summary { place, ..it });
    [placed(older.summary(note.seat), place.strict_sub(1)), placed(newer.summary(note.seat), place)]
}

/// The bit of a slot so many windows after an ack's first, or 0 if that is too far.
#[inline]
pub fn bit(dense: bool, step: u64, slot: u8) -> u32 {
    let (windows, slots) = if dense { (Ack::DENSE_WINDOWS, 1) } else { (Ack::WINDOWS, 8) };
    if step < windows { 1 << (step as u8 * slots + slot) } else { 0 }
}

/// Adds a reading to the last note if it fits there. A device resends its oldest readings first. Only a reading in its
/// window's first slot can be noted `dense`.
pub fn note(notes: &mut Vec<Note>, row: &Row, source: u32, dense: bool) {
    Note::of((row.seat, source), (row.window, bit(dense, 0, row.slot()), dense), print(row)).add_to(notes);
}

impl Note {
    #[inline(always)]
    pub fn of(
        (seat, source): (SeatId, u32),
        (first, slots, dense): (Window, u32, bool),
        fingerprint: u32,
    ) -> Self {
        Self { seat, source, first, slots, dense, fingerprint }
    }

    /// It becomes part of the last note if all of it fits there.
    #[inline(always)]
    pub fn add_to(self, notes: &mut Vec<Self>) {
        let Self { seat, source, first, slots, dense, fingerprint } = self;
        if let Some(last) =
            notes.last_mut().filter(|it| (it.seat, it.source, it.dense) == (seat, source, dense))
            && let Some(new @ 1..) = slots.checked_mul(bit(dense, first.0.wrapping_sub(last.first.0), 0))
            && new & last.slots == 0
        {
            (last.slots, last.fingerprint) = (last.slots | new, last.fingerprint.wrapping_add(fingerprint));
        } else {
            notes.push(self);
        }
    }
}
