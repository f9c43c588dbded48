//! The hot path: from a reading's frame to its row.

use nordlicht_core::message::query::Cause;
use nordlicht_runtime::{prefetch, prefetch_at};
use nordlicht_store::Row;
use nordlicht_wire::{
    Batch, Interval, Key, Kind, Reading, ReadingHead, Refusal, Rejected, Values, Verdict, Window,
};

use super::acks::{LiveBit, note};
use super::{Context, Frames, Intake, LOOK_AHEAD, Run, Sender, row};
use crate::feeder::{Bit, Ledger};
use crate::intake::admission::{Admission, MOST_BATCHES, Ration, Sort, shed};

/// How far the sample times in one train of datagrams lie from the first.
const SPREAD_MS: u64 = 40;

/// Why a reading needs more than [`Intake::take_slot`] does.
enum Stop {
    /// It is the first of its slot. Only an authentic reading may make the ledger grow.
    NoRoom(ReadingHead),
    /// It is authentic, but a duplicate or to be refused.
    NotNew(Sort, Values),
}

/// A reading as it has come: in a frame of its own, or out of a batch that has been opened.
trait Offered: PartialEq {
    fn head(&self) -> ReadingHead;
    fn is_reading_at(&self, interval: Interval) -> bool;
    fn open(&self, key: &Key) -> Result<Values, Rejected>;
}

impl Offered for [u8; Reading::LEN] {
    #[inline(always)]
    fn head(&self) -> ReadingHead {
        Reading::head_of(self)
    }

    #[inline(always)]
    fn is_reading_at(&self, interval: Interval) -> bool {
        Reading::is_one_at(self, interval)
    }

    #[inline(always)]
    fn open(&self, key: &Key) -> Result<Values, Rejected> {
        Reading::open_values(self, key)
    }
}

impl Offered for Reading {
    fn head(&self) -> ReadingHead {
        self.head
    }

    fn is_reading_at(&self, interval: Interval) -> bool {
        self.head.interval == interval
    }

    fn open(&self, _: &Key) -> Result<Values, Rejected> {
        Ok(self.values)
    }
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
        let slots = || -> [(Window, u8); 2] {
            let head = Reading::head_of(&frames[0]);
            [head.time_ms.saturating_sub(SPREAD_MS), head.time_ms + SPREAD_MS]
                .map(|time_ms| ReadingHead { time_ms, ..head })
                .map(|head| (head.window(), head.slot()))
        };
        match step {
            0 => {
                ledger.warm_spans();
                self.headrooms.warm_window(Reading::head_of(&frames[0]).window());
                self.sources.last().into_iter().for_each(prefetch);
                prefetch(&frames[0]);
            }
            1 => slots().into_iter().for_each(|(window, _)| ledger.warm_entry(window)),
            _ => {
                slots().into_iter().for_each(|(window, slot)| ledger.warm_bits(window, slot));
                frames.iter().take(LOOK_AHEAD).for_each(|frame| self.warm_seat_state(frame));
                (0..LOOK_AHEAD).step_by(2).for_each(|ahead| prefetch_at(&self.rows, self.rows.len() + ahead));
            }
        }
    }

    #[inline(always)]
    fn warm_seat_state(&self, frame: &[u8; Reading::LEN]) {
        let seat = Reading::head_of(frame).seat.index as usize;
        prefetch_at(&self.seat_states, seat);
        self.headrooms.warm(seat);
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
        let (rows_before, sources_before) = (self.rows.len(), self.sources.len());
        let (source, mut answered) =
            ((self.source(run.from, run.frames.count() > 1), Sender::of(run.from)), false);
        match run.frames {
            Frames::Single(mut frames) => {
                while let Some(frame) = frames.first() {
                    if Reading::is_one(frame) {
                        frames =
                            &frames[self.take_some(frames, &admission, source, context, &mut answered)..];
                    } else {
                        self.take_headroom(frame.head().seat.index, frame, &mut context.worker.counters);
                        frames = &frames[1..];
                    }
                }
            }
            Frames::Live(frames) => {
                let mut unbatched = std::mem::take(&mut context.worker.unbatched);
                self.unbatch(frames, &admission, context, &mut unbatched);
                for readings in &mut unbatched {
                    let mut rest = &readings[..];
                    while !rest.is_empty() {
                        rest = &rest[self.take_some(rest, &admission, source, context, &mut answered)..];
                    }
                    readings.clear();
                }
                context.worker.unbatched = unbatched;
            }
            Frames::Batch(frame) => {
                for reading in self.open_batch(frame, context).iter().flat_map(Batch::readings) {
                    while self.take_some(&[reading], &admission, source, context, &mut answered) == 0 {}
                }
            }
        }
        if !answered && self.rows.len() == rows_before {
            self.sources.truncate(sources_before);
        }
        self.backlog += self.ration.on_taken(taken_before, context.affords, &context.worker.counters);
        self.accepted += (self.rows.len() - rows_before) as u32;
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

    /// Takes the first readings, or makes room for them, and returns how many it is done with.
    #[inline(always)]
    fn take_some(
        &mut self,
        frames: &[impl Offered],
        admission: &Admission<'_>,
        source: (u32, Sender),
        context: &mut Context<'_>,
        answered: &mut bool,
    ) -> usize {
        let (taken, stop) = self.take_slot(frames, admission, source, context);
        match stop {
            None => taken,
            Some(Stop::NoRoom(head)) => {
                context.ledger.make_room_for(&head, self.seat_states.len());
                taken
            }
            Some(Stop::NotNew(sort, values)) => {
                self.turn_away(&Reading { head: frames[taken].head(), values }, sort, source.0, context);
                *answered = true;
                taken + 1
            }
        }
    }

    /// Takes frames while they are readings for the same slot as the first, as most of a train are. Returns how many
    /// it took.
    ///
    /// The cipher waits for every earlier write to reach the cache, so all that this writes must be warm.
    #[inline(never)]
    fn take_slot(
        &mut self,
        frames: &[impl Offered],
        admission: &Admission<'_>,
        (source, sender): (u32, Sender),
        Context { time, vouched, ledger, worker, .. }: &mut Context<'_>,
    ) -> (usize, Option<Stop>) {
        let first = frames[0].head();
        let (window, slot, interval) = (first.window(), first.slot(), first.interval);
        let (window_ms, slot_ms) = (window.start_ms(), window.start_ms() + u64::from(slot * interval.ms()));
        let (bits, mut intervals) = ledger.slot(window, slot);
        let LiveBit { dense, bit } = LiveBit::of(self.first, &first);
        let is_unsure = window < self.all_enrolled_from || !vouched.covers_all(window);
        let mut power = self.headrooms.counter(window, interval, time.window(), self.seat_states.len());
        let seat_states = &mut self.seat_states[..];
        let mut rest = frames.iter().enumerate();
        while let Some((index, frame)) = rest.next() {
            let head = ReadingHead { interval, ..frame.head() };
            if !frame.is_reading_at(interval) || head.time_ms.wrapping_sub(slot_ms) >= interval.ms().into() {
                return (index, None);
            }
            if let Some(later) = frames.get(index + LOOK_AHEAD) {
                let seat = later.head().seat.index as usize;
                prefetch_at(seat_states, seat);
                power.warm(seat);
            }
            prefetch_at(&self.rows, self.rows.len() + LOOK_AHEAD);
            let seat = head.seat.index;
            let Some(seat_state) = seat_states.get_mut(seat as usize) else {
                worker.counters.rejected_unknown_seat += 1;
                continue;
            };
            let found = Bit::find(bits, seat);
            let held = found.as_ref().is_some_and(Bit::is_set);
            if held && seat_state.sender == Some(sender) && admission.is_repeated_anyway(&head) {
                let copies = frames[index + 1..].iter().take_while(|it| *it == frame).count();
                copies.checked_sub(1).and_then(|last| rest.nth(last));
                worker.counters.shed_duplicates += 1 + copies as u64;
                continue;
            }
            let limited = || is_unsure || seat_state.ends;
            let Some(sort) = admission.sort(&head, held, &seat_state.quota, limited, &mut worker.counters)
            else {
                continue;
            };
            worker.counters.frames_opened += 1;
            let Ok(values) = self.next_keys.open(seat, &mut seat_state.key, |key| frame.open(key)) else {
                worker.counters.rejected_forged += 1;
                self.contacts.on_refused(seat, Cause::WrongKey);
                continue;
            };
            if !matches!(sort, Sort::Live | Sort::Old) || !values.is_valid() {
                return (index, Some(Stop::NotNew(sort, values)));
            }
            if !intervals.allow(seat, interval) {
                return (
                    index,
                    Some(Stop::NotNew(Sort::Unwanted(Verdict::Refused(Refusal::Invalid)), values)),
                );
            }
            let Some(found) = found.filter(|_| intervals.note(seat, interval)) else {
                // It is opened again.
                worker.counters.frames_opened -= 1;
                return (index, Some(Stop::NoRoom(head)));
            };

            found.claim();
            let offset_ms = (head.time_ms - window_ms) as u8;
            self.rows.push(Row { window, seat, offset_ms, interval, values });
            power.add(&head, &values);
            // Each of two devices with one id must get only the acks of its own readings.
            let is_alone = seat_state.slots == 0
                || seat_state.dense == dense
                    && (seat_state.source == source
                        || self.sources[seat_state.source as usize] == self.sources[source as usize]);
            if bit != 0 && is_alone {
                (seat_state.slots, seat_state.dense) = (seat_state.slots | bit, dense);
                (seat_state.source, seat_state.sender) = (source, Some(sender));
            } else {
                note(&mut self.late, &row(&head, values), source, dense);
            }
            worker.counters.backlog_accepted += u64::from(sort == Sort::Old);
        }
        (frames.len(), None)
    }
}
