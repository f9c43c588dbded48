//! The hot path: from a reading's frame to its cell.
//!
//! Nearly all readings are *usual*: live, new, and of a seat that is sure to be enrolled. A [`Sieve`] finds those of one
//! slot, and they are opened several at once. Every other frame is taken by itself, and [`Admission::sort`] decides on it.

use std::ops::Range;

use nordlicht_cipher::Opening;
use nordlicht_core::message::query::Cause;
use nordlicht_runtime::{prefetch, prefetch_at, preload};
use nordlicht_wire::{HEADER, Key, LiveBatch, Reading, ReadingHead, Refusal, Verdict, WINDOW_MS};

use super::coming::{ComingSeats, DENSE_ONE_IN};
use super::sieve::{Frame, Fresh, Sieve, head};
use super::slot::{Known, Slot};
use super::{Context, Frames, Intake, LOOK_AHEAD, Run, Sender};
use crate::feeder::Ledger;
use crate::intake::admission::{Admission, Sort, Wanted, shed};
use crate::live::Paired;

/// How far the sample times in one train of datagrams lie before and after the first.
const SPREAD_MS: [u64; 2] = [20, 90];

/// A run while it is taken.
pub(super) struct Taking<'a> {
    pub admission: Admission<'a>,
    /// The sample times of usual readings.
    usual_ms: Range<u64>,
    pub source: u32,
    pub sender: Sender,
    /// Something else than a new reading is to be answered at its source.
    is_answered: bool,
    /// Its old readings have had their wait in the lane.
    has_waited: bool,
}

impl<'a> Taking<'a> {
    pub fn of_old(admission: Admission<'a>, sender: Sender) -> Self {
        Self { admission, usual_ms: 0..0, source: 0, sender, is_answered: false, has_waited: true }
    }
}

/// A slot while a train's `fresh` frames are opened for it.
struct Filling<'a, 'b, 'c> {
    frames: &'a [Frame],
    fresh: &'a [Fresh],
    unusual: &'a mut Vec<u16>,
    slot: &'a mut Slot<'b>,
    coming: ComingSeats<'c>,
}

impl Opening<{ Reading::LEN }, { Reading::BODY }> for Filling<'_, '_, '_> {
    #[inline(always)]
    fn sealed(&self, index: usize) -> (&Frame, &Key) {
        let Fresh { sample, place } = self.fresh[index];
        (&self.frames[usize::from(place)], self.slot.key(sample.seat))
    }

    #[inline(always)]
    fn on_opened(&mut self, index: usize, body: Option<&[u8; Reading::BODY]>) {
        let Fresh { sample, place } = self.fresh[index];
        self.coming.step();
        // In a closure, this would stay a call.
        if let Some(body) = body
            && let Some(values) = Reading::valid_values_in(body)
            && self.slot.accept_valid(sample, values)
        {
            return;
        }
        self.unusual.push(place);
    }
}

impl Intake {
    /// How many calls of [`Self::warm`] prepare a run.
    pub const WARMING_STEPS: usize = 3;

    /// Starts loading what [`Self::take`] will need first. Feeders interleave, so little of it is in a cache.
    /// Each step follows pointers that the one before has loaded, so other work should come between them.
    #[inline]
    pub fn warm(&self, step: usize, run: &Run<'_>, ledger: &Ledger) {
        let (head, [before_ms, after_ms]) = match run.frames {
            // Links differ in their delay, so neighbouring frames may be in neighbouring slots.
            Frames::Single(frames) => (Reading::head_of(&frames[0]), SPREAD_MS),
            Frames::Live(frames) => (LiveBatch::newest_of(&frames[0]), [LiveBatch::WAIT_MS, 0]),
            Frames::Batch(_) => return,
        };
        let times_ms = (head.time_ms.saturating_sub(before_ms)..head.time_ms).step_by(WINDOW_MS as usize);
        let heads = times_ms.chain([head.time_ms + after_ms]).map(|time_ms| ReadingHead { time_ms, ..head });
        match step {
            0 => {
                ledger.warm_spans();
                heads.for_each(|head| self.headrooms.warm_window(head.window()));
                self.sources.last().into_iter().for_each(prefetch);
            }
            1 => heads.for_each(|head| ledger.warm_entry(head.window())),
            _ => {
                heads.for_each(|head| ledger.warm_bits(head.window(), head.slot()));
                match run.frames {
                    Frames::Single(all) if all.len() > LOOK_AHEAD => {}
                    Frames::Single(all) => {
                        all.iter().for_each(|it| self.warm_seat(Reading::head_of(it).seat.index as usize))
                    }
                    Frames::Live(all) => all
                        .iter()
                        .take(LOOK_AHEAD)
                        .for_each(|it| self.warm_seat(LiveBatch::newest_of(it).seat.index as usize)),
                    Frames::Batch(_) => {}
                }
                (0..LOOK_AHEAD)
                    .step_by(4)
                    .for_each(|ahead| prefetch_at(&self.cells, self.cells.len() + ahead));
            }
        }
    }

    #[inline(always)]
    pub(super) fn warm_seat(&self, seat: usize) {
        prefetch_at(&self.seat_states, seat);
        self.headrooms.warm(seat);
    }

    /// Without a concentrator each frame is a run of its own, so this looks ahead as [`Self::take_fresh`] does in one.
    pub fn take_all(&mut self, runs: &[Run<'_>], context: &mut Context<'_>) {
        for (index, run) in runs.iter().enumerate() {
            runs.get(index + LOOK_AHEAD).inspect(|later| self.warm_seat(later.frames.seat()));
            if let Some(seat_state) =
                runs.get(index + 3).and_then(|it| self.seat_states.get(it.frames.seat()))
            {
                prefetch_at(&self.sources, seat_state.source as usize);
            }
            self.take(run, context);
        }
    }

    /// Sorts, opens and accepts a run's frames.
    #[inline(never)]
    pub fn take(&mut self, run: &Run<'_>, context: &mut Context<'_>) {
        let wanted = Wanted::of(run.frames, context.has_rested || self.duplicates < self.old.turn.ration());
        let admission =
            Admission::new(context.time, context.time_is_sure, wanted, context.table, context.vouched);
        let (cells_before, sources_before) = (self.cells.len(), self.sources.len());
        let waiting = self.seat_states.get(run.frames.seat()).filter(|it| it.slots != 0).map(|it| it.source);
        let known = waiting.filter(|source| self.sources[*source as usize] == run.from);
        let taking = &mut Taking {
            usual_ms: admission.usual_ms(self.all_enrolled_from),
            admission,
            source: known.unwrap_or_else(|| self.source(run.from, run.frames.count() > 1)),
            sender: Sender::of(run.from),
            is_answered: false,
            has_waited: false,
        };
        match run.frames {
            Frames::Single(frames) => {
                let mut sieve = std::mem::take(&mut context.worker.sieve);
                frames.chunks(Paired::MOST).for_each(|it| self.take_train(it, &mut sieve, taking, context));
                context.worker.sieve = sieve;
            }
            Frames::Live(frames) => {
                let mut unbatched = std::mem::take(&mut context.worker.unbatched);
                self.unbatch(frames, &taking.admission, context, &mut unbatched);
                for readings in &mut unbatched {
                    let mut rest = &readings[..];
                    while let Some(first) = rest.first() {
                        let usual = self.take_usual(rest, taking, context);
                        if usual == 0 {
                            self.take_opened(first, taking, context);
                        }
                        rest = &rest[usual.max(1)..];
                    }
                    readings.clear();
                }
                context.worker.unbatched = unbatched;
            }
            Frames::Batch(frame) => self.open_batch(frame, taking, context),
        }
        if !taking.is_answered && self.cells.len() == cells_before {
            self.sources.truncate(sources_before);
        }
        self.accepted += (self.cells.len() - cells_before) as u32;
    }

    /// Reports go first, since the readings that follow name them.
    #[inline(always)]
    fn take_train(
        &mut self,
        frames: &[Frame],
        sieve: &mut Sieve,
        taking: &mut Taking<'_>,
        context: &mut Context<'_>,
    ) {
        let at = |place: &u16| &frames[usize::from(*place)];
        self.start_sieve(frames, sieve, &taking.admission, context);
        let mut has_all_seats = false;
        while !sieve.is_done() {
            sieve.sift(frames, &taking.usual_ms, context.ledger);
            has_all_seats = has_all_seats || self.preload_seats(sieve);
            if !sieve.reports.is_empty() {
                self.take_reports(frames, &sieve.reports, &mut context.worker.counters);
            }
            if !sieve.fresh.is_empty() && !self.take_fresh(frames, sieve, taking, context) {
                // Only an authentic reading may make the ledger grow.
                let is_authentic = |frame: &&Frame| {
                    let seat_state = self.seat_states.get(head(frame).seat.index as usize);
                    seat_state.is_some_and(|it| Reading::open(*frame, &it.key).is_ok())
                };
                match sieve.fresh.iter().map(|it| at(&it.place)).find(is_authentic) {
                    Some(frame) => {
                        context.ledger.claims(&head(frame), self.seat_states.len(), true);
                        self.take_fresh(frames, sieve, taking, context);
                    }
                    None => sieve.unusual.extend(sieve.fresh.iter().map(|it| it.place)),
                }
            }
        }
        self.shed_at_a_glance(frames, &mut sieve.unusual, &taking.admission, context);
        let mut rest = &sieve.unusual[..];
        while !rest.is_empty() {
            let done = self.take_unusual(frames, rest, taking, context);
            for later in rest.iter().skip(LOOK_AHEAD).take(done) {
                prefetch_at(&self.seat_states, head(at(later)).seat.index as usize);
            }
            rest = &rest[done..];
        }
    }

    /// Loads the seats of the fresh readings, in case [`ComingSeats`] has not. Returns whether it has loaded all seats.
    #[inline(never)]
    fn preload_seats(&self, sieve: &Sieve) -> bool {
        let (states, latest) = (&self.seat_states[..], self.headrooms.latest());
        let is_dense = DENSE_ONE_IN * sieve.usual_left() > states.len();
        if is_dense {
            preload(states);
            preload(latest);
        } else {
            for seat in sieve.fresh.iter().map(|it| it.sample.seat as usize) {
                states.get(seat).into_iter().for_each(preload);
                latest.get(seat).into_iter().for_each(preload);
            }
        }
        is_dense
    }

    /// Opens and takes the frames at the `fresh` places, which are of one slot, and adds those that it can't to `unusual`.
    /// So a seat changes to its next key only once no frame is left that was opened under the last. False, and it does
    /// nothing, if the ledger has no room for the slot.
    #[inline(never)]
    fn take_fresh(
        &mut self,
        frames: &[Frame],
        Sieve { fresh, unusual, .. }: &mut Sieve,
        taking: &Taking<'_>,
        context: &mut Context<'_>,
    ) -> bool {
        let first = (&head(&frames[usize::from(fresh[0].place)]), Known::UsualTime);
        let mut coming = context.coming;
        let taken = self.fill_slot(first, (taking.source, taking.sender), context, |slot| {
            let filling = &mut Filling { frames, fresh, unusual, slot, coming };
            nordlicht_cipher::open_each(fresh.len(), filling);
            coming = filling.coming;
        });
        context.coming = coming;
        context.worker.counters.frames_opened += taken.unwrap_or(0) as u64;
        taken.is_some()
    }

    /// Takes the first readings of a live batch, while they are usual and of one window. Returns how many those are.
    #[inline(never)]
    fn take_usual(&mut self, readings: &[Reading], taking: &Taking<'_>, context: &mut Context<'_>) -> usize {
        let first = &readings[0].head;
        let is_usual =
            |head: &ReadingHead| head.window() == first.window() && taking.usual_ms.contains(&head.time_ms);
        let taken =
            self.fill_slot((first, Known::UsualTime), (taking.source, taking.sender), context, |slot| {
                for reading in readings.iter().take(Paired::MOST) {
                    if !is_usual(&reading.head) || !slot.accept(reading) {
                        break;
                    }
                }
            });
        context.worker.counters.frames_opened += taken.unwrap_or(0) as u64;
        taken.unwrap_or(0)
    }

    /// Takes the frame at the first of the `places`, and any after it that it can shed at a glance. Returns how many that is.
    #[inline(never)]
    fn take_unusual(
        &mut self,
        frames: &[Frame],
        places: &[u16],
        taking: &mut Taking<'_>,
        context: &mut Context<'_>,
    ) -> usize {
        let (frame, counters) = (&frames[usize::from(places[0])], &mut context.worker.counters);
        let head = head(frame);
        let Some(seat_state) = self.seat_states.get(head.seat.index as usize) else {
            counters.rejected_unknown_seat += 1;
            return 1;
        };
        let held = context.ledger.holds(&head);
        if held && seat_state.sender == Some(taking.sender) && taking.admission.is_repeated_anyway(&head) {
            // Whatever has the same header would be shed too.
            let is_copy = |place: &&u16| frames[usize::from(**place)][..HEADER] == frame[..HEADER];
            let copies = places.iter().take_while(is_copy).count();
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

    /// Takes any authentic reading.
    #[inline(never)]
    pub(super) fn take_opened(
        &mut self,
        reading: &Reading,
        taking: &mut Taking<'_>,
        context: &mut Context<'_>,
    ) {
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
        if sort == Sort::Old && !taking.has_waited && !seat_state.takes_stand_in(head, context.lane) {
            let has_room = self.old.has_room_for_late(head.seat.index, self.seat_states.len(), context.lane);
            return if has_room { Some(sort) } else { shed(&mut counters.shed_backlog) };
        }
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
        if sort == Sort::Old && !taking.has_waited {
            let seat_state = &mut self.seat_states[reading.head.seat.index as usize];
            if !seat_state.takes_stand_in(&reading.head, context.lane) {
                self.queue_old(self.sources[taking.source as usize], [*reading].into_iter(), context);
                return;
            }
            seat_state.quota.batches = 1;
            self.stirred.add(reading.head.seat.index);
            self.backlog += 1;
        }
        let is_new = matches!(sort, Sort::Live | Sort::Old);
        let (first, from) = ((&reading.head, Known::Admitted), (taking.source, taking.sender));
        if is_new && self.fill_slot(first, from, context, |it| _ = it.accept(reading)) == Some(1) {
            context.worker.counters.backlog_accepted += u64::from(sort == Sort::Old);
        } else {
            let sort = if is_new { Sort::Unwanted(Verdict::Refused(Refusal::Invalid)) } else { sort };
            self.turn_away(reading, sort, taking.source, context);
            taking.is_answered = true;
        }
    }
}
