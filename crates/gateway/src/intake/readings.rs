//! The hot path: from a reading's frame to its row.

use nordlicht_core::message::query::Cause;
use nordlicht_runtime::{prefetch, prefetch_at};
use nordlicht_wire::{Ack, Reading, ReadingHead, Window};

use super::acks::{bit, note};
use super::{Context, Desk, LOOK_AHEAD, Run, row};
use crate::admission::{Admission, Sort};
use crate::ledger::{Bit, Ledger};

/// How far the sample times in one train of datagrams lie from the first.
const SPREAD_MS: u64 = 40;

impl Desk {
    /// How many calls of [`Self::warm`] prepare a run.
    pub const WARMING_STEPS: usize = 3;

    /// Starts loading what [`Self::take`] will need first. Feeders interleave, so little of it is in a cache.
    /// Each step follows pointers that the one before has loaded, so other work should come between them.
    #[inline]
    pub fn warm(&self, step: usize, run: &Run<'_>, ledger: &Ledger) {
        // Links differ in their delay, so neighbouring frames may be in neighbouring slots.
        let slots = || -> [(Window, u8); 2] {
            let head = Reading::head_of(&run.frames[0]);
            [head.time_ms.saturating_sub(SPREAD_MS), head.time_ms + SPREAD_MS]
                .map(|time_ms| ReadingHead { time_ms, ..head })
                .map(|head| (head.window(), head.slot()))
        };
        match step {
            0 => {
                ledger.warm_spans();
                self.sources.last().into_iter().for_each(prefetch);
                prefetch(&run.frames[0]);
            }
            1 => slots().into_iter().for_each(|(window, _)| ledger.warm_entry(window)),
            _ => {
                slots().into_iter().for_each(|(window, slot)| ledger.warm_bits(window, slot));
                run.frames.iter().take(LOOK_AHEAD).for_each(|frame| self.warm_chair(frame));
                (0..LOOK_AHEAD).step_by(2).for_each(|ahead| self.warm_row(ahead));
            }
        }
    }

    #[inline(always)]
    fn warm_chair(&self, frame: &[u8; Reading::LEN]) {
        let seat = Reading::head_of(frame).seat.index as usize;
        prefetch_at(&self.chairs, seat);
        self.headrooms.warm(seat);
    }

    #[inline(always)]
    fn warm_row(&self, ahead: usize) {
        prefetch_at(&self.rows, self.rows.len() + ahead);
    }

    /// Sorts, opens and accepts a run's frames.
    ///
    /// The cipher waits for every earlier write to reach the cache, so all that this writes must be warm.
    #[inline(never)]
    pub fn take(&mut self, run: &Run<'_>, context: &mut Context<'_>) {
        let admission = Admission::new(
            context.time,
            context.time_is_sure,
            context.credit,
            self.repeats_wanted(context),
            context.table,
            context.trust,
        );
        let (rows_before, sources_before) = (self.rows.len(), self.sources.len());
        let (source, mut tally, mut genuine) =
            (self.source(run.from, run.frames.len() > 1), *context.tally, false);
        for (index, frame) in run.frames.iter().enumerate() {
            if let Some(later) = run.frames.get(index + LOOK_AHEAD) {
                self.warm_chair(later);
            }
            self.warm_row(LOOK_AHEAD);
            let (head, seats, counters) =
                (Reading::head_of(frame), self.chairs.len(), &mut context.hand.counters);
            let (seat, window, slot) = (head.seat.index, head.window(), head.slot());
            let Some(chair) = self.chairs.get_mut(seat as usize) else {
                counters.rejected_unknown_seat += 1;
                continue;
            };
            let found = context.ledger.bit(window, slot, seat);
            let held = found.as_ref().is_some_and(Bit::is_set);
            let Some(sort) = admission.sort(&head, held, &chair.quota, &chair.limited, counters) else {
                if held && slot == 0 && admission.is_live(&head) && chair.live.has_rival_of(window, frame) {
                    self.check_rival(seat, frame);
                }
                continue;
            };
            let Ok(values) = Reading::open_values(frame, &chair.key) else {
                counters.rejected_forged += 1;
                self.contacts.on_refused(seat, Cause::WrongKey);
                continue;
            };
            genuine = true;
            if !matches!(sort, Sort::Live | Sort::Old) || !values.is_valid() {
                self.turn_away(frame, sort, values, source, context);
                continue;
            }

            match found {
                Some(found) => found.claim(),
                None => context.ledger.make_bit(window, slot, seat, seats).claim(),
            };
            self.rows.push(row(&head, values));
            match window.0.wrapping_sub(self.first.0) {
                // Each of two devices on one seat must get the acks of its own readings.
                step @ ..Ack::WINDOWS if self.shared.is_empty() || !self.shared.contains(&seat) => {
                    (chair.slots, chair.source) = (chair.slots | bit(step, slot), source)
                }
                _ => note(&mut self.late, seat, source, window, slot),
            }
            if matches!(sort, Sort::Old) {
                chair.quota.old = chair.quota.old.saturating_add(head.interval.eighths().into());
                context.hand.credit_spent += 1;
            } else {
                tally.add(&head, &values);
                if slot == 0 {
                    chair.live.note(window, frame);
                }
            }
        }
        if !genuine {
            self.sources.truncate(sources_before);
        }
        *context.tally = tally;
        self.headrooms.count(&self.rows[rows_before..], context.time.window());
        self.accepted += (self.rows.len() - rows_before) as u32;
    }
}
