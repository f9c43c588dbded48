//! The hot path: from a reading's frame to its cell.
//!
//! Nearly all readings are *usual*: live, new, and of a seat that is sure to be enrolled. Those are taken a slot at a time,
//! by a loop that does little beside the cipher. Every other frame is taken by itself, and [`Admission::sort`] decides on it.

use std::ops::Range;

use nordlicht_core::message::query::Cause;
use nordlicht_runtime::{prefetch, prefetch_at};
use nordlicht_store::Row;
use nordlicht_wire::{
    Batch, HEADER, Interval, Key, Kind, LiveBatch, MAX_AHEAD_MS, Reading, ReadingHead, Refusal, Rejected,
    Values, Verdict, WINDOW_MS,
};

use super::acks::{LiveBit, note};
use super::{COMMITS_TO_REST, Context, Frames, Intake, LOOK_AHEAD, Run, Sender};
use crate::feeder::Ledger;
use crate::intake::admission::{Admission, MOST_BATCHES, Ration, Sort, shed};
use crate::live::Paired;

/// How far the sample times in one train of datagrams lie from the first.
const SPREAD_MS: u64 = 40;
/// As [`LOOK_AHEAD`], for frames that are shed unopened.
const SHED_AHEAD: usize = 96;

/// A run while it is taken.
struct Taking<'a> {
    admission: Admission<'a>,
    /// The sample times of usual readings.
    usual_ms: Range<u64>,
    source: u32,
    sender: Sender,
    /// Something else than a new reading is to be answered at its source.
    is_answered: bool,
    /// It is one device's, whose credit is checked once.
    is_batch: bool,
}

/// A reading as it has come: in a frame of its own, or out of a batch that has been opened.
trait Offered: Copy {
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
        let (head, [before_ms, after_ms]) = match run.frames {
            // Links differ in their delay, so neighbouring frames may be in neighbouring slots.
            Frames::Single(frames) => (frames[0].head(), [SPREAD_MS; 2]),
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
                    Frames::Single(all) => all
                        .iter()
                        .take(LOOK_AHEAD)
                        .for_each(|it| self.warm_seat(it.head().seat.index as usize)),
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

    /// Without a concentrator each frame is a run of its own, so this looks ahead as [`Self::take_slot`] does in one.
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
        let Some(wanted) = self.ration.wanted(run.frames, context.affords, &mut context.worker.counters)
        else {
            return;
        };
        let admission =
            Admission::new(context.time, context.time_is_sure, wanted, context.table, context.vouched);
        self.unrested = COMMITS_TO_REST;
        let taken_before = Ration::taken(&context.worker.counters);
        let (cells_before, sources_before) = (self.cells.len(), self.sources.len());
        let waiting = self.seat_states.get(run.frames.seat()).filter(|it| it.slots != 0).map(|it| it.source);
        let known = waiting.filter(|source| self.sources[*source as usize] == run.from);
        let taking = &mut Taking {
            usual_ms: admission.usual_ms(self.all_enrolled_from),
            admission,
            source: known.unwrap_or_else(|| self.source(run.from, run.frames.count() > 1)),
            sender: Sender::of(run.from),
            is_answered: false,
            is_batch: matches!(run.frames, Frames::Batch(_)),
        };
        match run.frames {
            Frames::Single(frames) => self.take_train(frames, taking, context),
            Frames::Live(frames) => {
                let mut unbatched = std::mem::take(&mut context.worker.unbatched);
                self.unbatch(frames, &taking.admission, context, &mut unbatched);
                for readings in &mut unbatched {
                    let mut rest = &readings[..];
                    while let Some(first) = rest.first() {
                        let usual = self.take_usual(rest, taking, context, |_| false);
                        if usual == 0 {
                            self.take_opened(first, taking, context);
                        }
                        rest = &rest[usual.max(1)..];
                    }
                    readings.clear();
                }
                context.worker.unbatched = unbatched;
            }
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

    /// Links differ in their delay, so a train can have readings of several slots mixed. The first slot's turn puts the
    /// others off. Reports keep their place, since the readings that follow name them.
    #[inline(always)]
    fn take_train(
        &mut self,
        frames: &[[u8; Reading::LEN]],
        taking: &mut Taking<'_>,
        context: &mut Context<'_>,
    ) {
        let [mut put_off, mut others] = std::mem::take(&mut context.worker.put_off);
        let mut rest = frames;
        while !rest.is_empty() {
            let usual = self.take_usual(rest, taking, context, |frame| {
                let waits = Reading::is_one(frame) && taking.usual_ms.contains(&frame.head().time_ms);
                put_off.extend(waits.then_some(frame));
                waits
            });
            rest = &rest[if usual > 0 { usual } else { self.take_unusual(rest, taking, context) }..];
            if rest.is_empty() {
                std::mem::swap(&mut put_off, &mut others);
                put_off.clear();
                rest = &others;
            }
        }
        context.worker.put_off = [put_off, others];
    }

    /// Takes usual readings for the slot of the first, and passes over those that it can `put_off`. Returns how many.
    #[inline(always)]
    fn take_usual<F: Offered>(
        &mut self,
        frames: &[F],
        taking: &Taking<'_>,
        context: &mut Context<'_>,
        put_off: impl FnMut(&F) -> bool,
    ) -> usize {
        let (first, before) = (frames[0].head(), self.cells.len());
        if !frames[0].is_reading_at(first.interval)
            || !taking.usual_ms.contains(&first.time_ms)
            || context.ledger.holds(&first)
        {
            return 0;
        }
        let done = self.take_slot::<F, true>(frames, taking, context, put_off);
        context.worker.counters.frames_opened += (self.cells.len() - before) as u64;
        done
    }

    /// Makes readings for the slot of the first part of the next commit. It stops at one that is forged or invalid, whose
    /// slot is taken, or whose seat has another interval in that window. If they have to be `USUAL`, it stops at any other.
    /// If not, they must be authentic, since they can make the ledger grow.
    ///
    /// The cipher waits for every earlier write to reach the cache, so all that this writes must be warm.
    #[inline(never)]
    fn take_slot<F: Offered, const USUAL: bool>(
        &mut self,
        frames: &[F],
        &Taking { ref usual_ms, source, sender, .. }: &Taking<'_>,
        Context { time, ledger, worker, takes_carried, .. }: &mut Context<'_>,
        mut put_off: impl FnMut(&F) -> bool,
    ) -> usize {
        let (first, seat_states) = (frames[0].head(), &mut self.seat_states[..]);
        let (window, interval) = (first.window(), first.interval);
        let slot_ms = window.start_ms() + u64::from(first.slot() * interval.ms());
        let mut times_ms = slot_ms..slot_ms + u64::from(interval.ms());
        if USUAL {
            times_ms = times_ms.start.max(usual_ms.start)..times_ms.end.min(usual_ms.end);
        }
        let Some(mut claims) = ledger.claims(&first, seat_states.len(), !USUAL) else { return 0 };
        let LiveBit { dense, bit } = LiveBit::of(self.first, &first);
        let (latest, latest_ms) =
            (self.headrooms.seats(seat_states.len()), time.window().end_ms() + MAX_AHEAD_MS);
        let (mut rest, mut cells) = (frames, std::mem::take(&mut self.cells));
        let (paired, mut count) = (&mut worker.paired, 0);
        while let [frame, others @ ..] = rest {
            if let Some(later) = others.get(LOOK_AHEAD - 1) {
                prefetch_at(seat_states, later.head().seat.index as usize);
                prefetch_at(latest, later.head().seat.index as usize);
            }
            let (head, seat) = (frame.head(), frame.head().seat.index);
            if !frame.is_reading_at(interval) || !times_ms.contains(&head.time_ms) {
                if !put_off(frame) {
                    break;
                }
                rest = others;
                continue;
            }
            let Some(seat_state) = seat_states.get_mut(seat as usize) else { break };
            if !claims.is_free(seat) || USUAL && seat_state.ends || count >= Paired::MOST {
                break;
            }
            prefetch_at(&cells, cells.len() + LOOK_AHEAD);
            let Some(values) = frame.open(&seat_state.key).ok().filter(Values::is_valid) else { break };
            if values.is_carried && !*takes_carried {
                break;
            }

            claims.claim(seat);
            let row =
                Row { window, seat, offset_ms: (head.time_ms - window.start_ms()) as u8, interval, values };
            cells.push(row.into());
            paired.set(count, latest[seat as usize].on_reading(&head, &values, latest_ms));
            count += 1;
            // Each of two devices with one id must get only the acks of its own readings.
            let is_alone = (seat_state.slots == 0)
                | (seat_state.dense == dense) & (seat_state.source == source)
                || seat_state.dense == dense
                    && self.sources[seat_state.source as usize] == self.sources[source as usize];
            if bit != 0 && is_alone {
                (seat_state.slots, seat_state.dense) = (seat_state.slots | bit, dense);
                (seat_state.source, seat_state.sender) = (source, Some(sender));
            } else {
                note(&mut self.late, &cells[cells.len() - 1].row(), source, dense);
            }
            rest = others;
        }
        self.headrooms.dormant.wake(cells.iter().rev().take(count).map(|cell| cell.seat()));
        self.cells = cells;
        self.headrooms.add((window, interval), time.window(), paired, count);
        frames.len() - rest.len()
    }

    /// Takes the first frame, and any after it that it can shed at a glance. Returns how many that is.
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
        let Some(seat_state) = self.seat_states.get(head.seat.index as usize) else {
            counters.rejected_unknown_seat += 1;
            return 1;
        };
        let held = context.ledger.holds(&head);
        if held && seat_state.sender == Some(taking.sender) && taking.admission.is_repeated_anyway(&head) {
            // Whatever has the same header would be shed too.
            let header =
                |frame: &[u8; Reading::LEN]| frame.first_chunk::<HEADER>().copied().map(u128::from_ne_bytes);
            let copies = frames.iter().take_while(|it| header(it) == header(frame)).count();
            for later in frames.iter().skip(SHED_AHEAD).take(copies) {
                prefetch_at(&self.seat_states, later.head().seat.index as usize);
            }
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

    fn open_batch(&mut self, frame: &[u8], context: &mut Context<'_>) -> Option<Batch> {
        let (seat, counters) = (Kind::Batch.seat(frame)?.index, &mut context.worker.counters);
        let Some(seat_state) = self.seat_states.get_mut(seat as usize) else {
            return shed(&mut counters.rejected_unknown_seat);
        };
        if seat_state.quota.batches == MOST_BATCHES
            || !self.debts.allow(seat, context.credit, context.affords)
        {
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
        if matches!(sort, Sort::Old | Sort::Repeated)
            && !(taking.is_batch || self.debts.allow(head.seat.index, context.credit, context.affords))
        {
            return shed(&mut counters.shed_over_credit);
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
        if matches!(sort, Sort::Old | Sort::Repeated) {
            self.debts.charge(&reading.head, self.seat_states.len(), context.affords);
        }
        let is_new = matches!(sort, Sort::Live | Sort::Old);
        if is_new && self.take_slot::<_, false>(&[*reading], taking, context, |_| false) == 1 {
            context.worker.counters.backlog_accepted += u64::from(sort == Sort::Old);
        } else {
            let sort = if is_new { Sort::Unwanted(Verdict::Refused(Refusal::Invalid)) } else { sort };
            self.turn_away(reading, sort, taking.source, context);
            taking.is_answered = true;
        }
    }
}
