//! The hot path: from a reading's frame to its cell.
//!
//! Nearly all readings are *usual*: live, new, and of a seat that is sure to be enrolled. Those are opened many in a row,
//! and then accepted many in a row. The processor then does all that needs only a header while the cipher runs, and
//! nothing waits for the cipher's result. Every other frame is taken by itself, and [`Admission::sort`] decides on it.

use std::ops::Range;

use nordlicht_core::message::query::Cause;
use nordlicht_runtime::{prefetch, prefetch_at};
use nordlicht_wire::{Batch, Body, Kind, Reading, ReadingHead, Refusal, Values, Verdict};

use super::acks::{LiveBit, note};
use super::{Context, Frames, Intake, LOOK_AHEAD, Run, Sender, row};
use crate::feeder::Ledger;
use crate::intake::admission::{Admission, MOST_BATCHES, Ration, Sort, shed};

/// How far the sample times in one train of datagrams lie from the first.
const SPREAD_MS: u64 = 40;
const OPENED_AT_ONCE: usize = 64;

/// A run while it is taken.
pub(super) struct Taking<'a> {
    pub admission: Admission<'a>,
    /// The sample times of usual readings.
    usual_ms: Range<u64>,
    source: u32,
    sender: Sender,
    /// Something else than a new reading is to be answered at its source.
    is_answered: bool,
}

impl Intake {
    /// How many calls of [`Self::warm`] prepare a run.
    pub const WARMING_STEPS: usize = 3;

    /// Starts loading what [`Self::take`] will need first. Feeders interleave, so little of it is in a cache.
    /// Each step follows pointers that the one before has loaded, so other work should come between them.
    #[inline]
    pub fn warm(&self, step: usize, run: &Run<'_>, ledger: &Ledger) {
        let Frames::Single(frames) = run.frames else { return };
        // Links differ in their delay, so neighbouring frames may be in neighbouring slots.
        let head = Reading::head_of(&frames[0]);
        let heads = [head.time_ms.saturating_sub(SPREAD_MS), head.time_ms + SPREAD_MS]
            .map(|time_ms| ReadingHead { time_ms, ..head });
        match step {
            0 => {
                ledger.warm_spans();
                heads.iter().for_each(|head| self.headrooms.warm_window(head.window()));
                self.sources.last().into_iter().for_each(prefetch);
            }
            1 => heads.iter().for_each(|head| ledger.warm_entry(head.window())),
            _ => {
                heads.iter().for_each(|head| ledger.warm_bits(head.window(), head.slot()));
                frames.iter().take(LOOK_AHEAD).for_each(|frame| self.warm_seat(&Reading::head_of(frame)));
            }
        }
    }

    #[inline(always)]
    pub(super) fn warm_seat(&self, head: &ReadingHead) {
        prefetch_at(&self.seat_states, head.seat.index as usize);
    }

    /// Sorts, opens and accepts a run's frames.
    #[inline(never)]
    pub fn take(&mut self, run: &Run<'_>, context: &mut Context<'_>) {
        let Some(wanted) = self.ration.wanted(run.frames, context.affords, &mut context.worker.counters)
        else {
            return;
        };
        let admission =
            Admission::new(context.time, context.time_is_sure, wanted, context.table, context.vouched);
        let taken_before = Ration::taken(&context.worker.counters);
        let (cells_before, sources_before) = (self.cells.len(), self.sources.len());
        let taking = &mut Taking {
            usual_ms: admission.usual_ms(self.all_enrolled_from),
            admission,
            source: self.source(run.from, run.frames.count() > 1),
            sender: Sender::of(run.from),
            is_answered: false,
        };
        self.headrooms.prepare(context.time.window(), self.seat_states.len());
        match run.frames {
            Frames::Single(mut frames) => {
                while !frames.is_empty() {
                    let usual = self.take_usual(frames, taking, context);
                    frames = &frames[usual..];
                    if usual < OPENED_AT_ONCE && !frames.is_empty() {
                        frames = &frames[self.take_unusual(frames, taking, context)..];
                    }
                }
            }
            Frames::Live(frames) => self.take_live_batches(frames, taking, context),
            Frames::Batch(frame) => {
                for reading in self.open_batch(frame, context).iter().flat_map(Batch::readings) {
                    self.take_opened(&reading, taking, context);
                }
            }
        }
        if !taking.is_answered && self.cells.len() == cells_before {
            self.sources.truncate(sources_before);
        }
        self.backlog += self.ration.on_taken(taken_before, context.affords, &context.worker.counters);
        self.accepted += (self.cells.len() - cells_before) as u32;
    }

    /// Takes some of the first frames while they are usual readings, and returns how many.
    #[inline(always)]
    fn take_usual(
        &mut self,
        frames: &[[u8; Reading::LEN]],
        taking: &mut Taking<'_>,
        context: &mut Context<'_>,
    ) -> usize {
        let count = self.open_usual(frames, &taking.usual_ms, context.ledger, &mut context.worker.opened.0);
        let mut done = 0;
        while done < count {
            let Context { ledger, worker, .. } = context;
            let accepted =
                self.accept_all(&frames[done..count], &worker.opened.0[done..count], taking, ledger);
            worker.counters.frames_opened += accepted as u64;
            done += accepted + 1;
            if done <= count {
                let reading = Reading {
                    head: Reading::head_of(&frames[done - 1]),
                    values: worker.opened.0[done - 1].values(),
                };
                self.take_opened(&reading, taking, context);
            }
        }
        count
    }

    #[inline(never)]
    fn open_usual(
        &self,
        frames: &[[u8; Reading::LEN]],
        usual_ms: &Range<u64>,
        ledger: &Ledger,
        opened: &mut [Body; OPENED_AT_ONCE],
    ) -> usize {
        for (index, (frame, body)) in frames.iter().zip(opened).enumerate() {
            let head = Reading::head_of(frame);
            if let Some(later) = frames.get(index + LOOK_AHEAD) {
                self.warm_seat(&Reading::head_of(later));
            }
            let Some(seat_state) = self.seat_states.get(head.seat.index as usize) else { return index };
            if !Reading::is_one(frame)
                || !usual_ms.contains(&head.time_ms)
                || ledger.holds(&head)
                || seat_state.ends
            {
                return index;
            }
            self.headrooms.warm(head.seat.index as usize);
            prefetch_at(&self.cells, self.cells.len() + index);
            if Reading::open_body(frame, &seat_state.key, body).is_err() {
                return index;
            }
        }
        frames.len().min(OPENED_AT_ONCE)
    }

    /// Returns how many came before the first that is invalid or has lost its slot.
    #[inline(never)]
    fn accept_all(
        &mut self,
        frames: &[[u8; Reading::LEN]],
        opened: &[Body],
        taking: &Taking<'_>,
        ledger: &mut Ledger,
    ) -> usize {
        for (index, (frame, body)) in frames.iter().zip(opened).enumerate() {
            if !self.accept(&Reading::head_of(frame), body.values(), taking, ledger) {
                return index;
            }
        }
        frames.len()
    }

    /// Takes the first frame, and any copies of it that it can shed. Returns how many that is.
    #[inline(never)]
    fn take_unusual(
        &mut self,
        frames: &[[u8; Reading::LEN]],
        taking: &mut Taking<'_>,
        context: &mut Context<'_>,
    ) -> usize {
        let (frame, counters) = (&frames[0], &mut context.worker.counters);
        let head = Reading::head_of(frame);
        if !Reading::is_one(frame) {
            self.take_headroom(head.seat.index, frame, counters);
            return 1;
        }
        let Some(&seat_state) = self.seat_states.get(head.seat.index as usize) else {
            counters.rejected_unknown_seat += 1;
            return 1;
        };
        let held = context.ledger.holds(&head);
        if held && seat_state.sender == Some(taking.sender) && taking.admission.is_repeated_anyway(&head) {
            let copies = frames.iter().take_while(|it| *it == frame).count();
            counters.shed_duplicates += copies as u64;
            return copies;
        }
        if let Some(sort) = self.sort(&head, held, taking, context) {
            let key = &mut self.seat_states[head.seat.index as usize].key;
            match self.next_keys.open(head.seat.index, key, |key| Reading::open(frame, key)) {
                Ok(reading) => self.take_sorted(&reading, sort, taking, context),
                Err(_) => {
                    context.worker.counters.rejected_forged += 1;
                    self.contacts.on_refused(head.seat.index, Cause::WrongKey);
                }
            }
        }
        1
    }

    fn open_batch(&mut self, frame: &[u8], Context { worker, .. }: &mut Context<'_>) -> Option<Batch> {
        let (seat, counters) = (Kind::Batch.seat(frame)?.index, &mut worker.counters);
        let Some(seat_state) = self.seat_states.get_mut(seat as usize) else {
            return shed(&mut counters.rejected_unknown_seat);
        };
        if seat_state.quota.batches == MOST_BATCHES {
            counters.shed_over_credit += Batch::count_of(frame) as u64;
            return None;
        }
        let Ok(batch) = self.next_keys.open(seat, &mut seat_state.key, |key| Batch::open(frame, key)) else {
            self.contacts.on_refused(seat, Cause::WrongKey);
            return shed(&mut counters.rejected_forged);
        };
        seat_state.quota.batches += 1;
        Some(batch)
    }

    /// Takes a reading out of an authentic live batch.
    #[inline(always)]
    pub(super) fn take_live(
        &mut self,
        reading: &Reading,
        taking: &mut Taking<'_>,
        context: &mut Context<'_>,
    ) {
        let Reading { head, values } = reading;
        let is_usual =
            taking.usual_ms.contains(&head.time_ms) && !self.seat_states[head.seat.index as usize].ends;
        if is_usual && self.accept(head, *values, taking, context.ledger) {
            context.worker.counters.frames_opened += 1;
        } else {
            self.take_opened(&{ *reading }, taking, context);
        }
    }

    /// Takes any authentic reading.
    #[inline(never)]
    fn take_opened(&mut self, reading: &Reading, taking: &mut Taking<'_>, context: &mut Context<'_>) {
        if let Some(sort) = self.sort(&reading.head, context.ledger.holds(&reading.head), taking, context) {
            self.take_sorted(reading, sort, taking, context);
        }
    }

    /// `None` sheds it. Its seat must exist.
    #[inline(always)]
    fn sort(
        &self,
        head: &ReadingHead,
        held: bool,
        taking: &Taking<'_>,
        context: &mut Context<'_>,
    ) -> Option<Sort> {
        let (seat_state, counters) =
            (&self.seat_states[head.seat.index as usize], &mut context.worker.counters);
        let limited = || {
            seat_state.ends
                || head.window() < self.all_enrolled_from
                || !context.vouched.covers_all(head.window())
        };
        let sort = taking.admission.sort(head, held, &seat_state.quota, limited, counters)?;
        counters.frames_opened += 1;
        Some(sort)
    }

    #[inline(always)]
    fn take_sorted(
        &mut self,
        reading: &Reading,
        sort: Sort,
        taking: &mut Taking<'_>,
        context: &mut Context<'_>,
    ) {
        let is_new = matches!(sort, Sort::Live | Sort::Old);
        if is_new && self.accept(&reading.head, reading.values, taking, context.ledger) {
            context.worker.counters.backlog_accepted += u64::from(sort == Sort::Old);
        } else {
            let sort = if is_new { Sort::Unwanted(Verdict::Refused(Refusal::Invalid)) } else { sort };
            self.turn_away(reading, sort, taking.source, context);
            taking.is_answered = true;
        }
    }

    /// Makes an authentic reading part of the next commit. False, and nothing has changed, if its values are invalid,
    /// its slot is taken, or its seat has another interval in that window.
    #[inline(always)]
    fn accept(
        &mut self,
        head: &ReadingHead,
        values: Values,
        taking: &Taking<'_>,
        ledger: &mut Ledger,
    ) -> bool {
        if !values.is_valid() || !ledger.claim(head, self.seat_states.len()) {
            return false;
        }
        self.cells.push(row(head, values).into());
        self.headrooms.add(head, &values);
        let (seat_state, source) = (&mut self.seat_states[head.seat.index as usize], taking.source);
        let LiveBit { dense, bit } = LiveBit::of(self.first, head);
        // Each of two devices with one id must get only the acks of its own readings. Whether the seat has an ack to
        // come is too scattered to predict, so that takes no branch.
        let is_alone = (seat_state.slots == 0) | (seat_state.dense == dense) & (seat_state.source == source)
            || seat_state.dense == dense
                && self.sources[seat_state.source as usize] == self.sources[source as usize];
        if bit != 0 && is_alone {
            (seat_state.slots, seat_state.dense) = (seat_state.slots | bit, dense);
            (seat_state.source, seat_state.sender) = (source, Some(taking.sender));
        } else {
            note(&mut self.late, &self.cells[self.cells.len() - 1].row(), source, dense);
        }
        true
    }
}

/// The bodies of the readings that were opened last.
pub struct Opened([Body; OPENED_AT_ONCE]);

impl Default for Opened {
    fn default() -> Self {
        Self([Body::default(); _])
    }
}
