//! Answers to authenticated readings that are not new, or can't count.

use nordlicht_core::message::query::Cause;
use nordlicht_wire::{Ack, Reading, ReadingHead, Refusal, SeatId, Values, Verdict};

use super::acks::note;
use super::{Context, Intake, row};
use crate::counters::Counters;
use crate::intake::admission::{MOST_REFUSALS, Repeats, Sort};
use crate::intake::duplicates::Suspect;
use crate::intake::seats::misseated::Stray;

impl Intake {
    /// The few duplicates that lost acks cause are answered even in a hurry, so that a quiet feeder doesn't pay for a
    /// flood by others.
    pub(super) fn repeats_wanted(&self, context: &Context<'_>) -> Repeats {
        let few = self.repeats.len() + self.suspects.len() < 8 + self.seat_states.len() / 16;
        match (context.hurried, few) {
            (false, true) => Repeats::All,
            (false, false) | (true, true) => Repeats::Overdue,
            (true, false) => Repeats::None,
        }
    }

    #[inline(never)]
    pub(super) fn turn_away(
        &mut self,
        reading: &Reading,
        sort: Sort,
        source: u32,
        context: &mut Context<'_>,
    ) {
        let Reading { head, values } = *reading;
        match sort {
            Sort::Repeated if values.is_valid() => self.repeat(&head, values, source, context),
            Sort::Unwanted(verdict) if values.is_valid() => self.refuse(reading, verdict, source, context),
            Sort::Misseated if values.is_valid() => self.pass_on(reading, source, context),
            _ => self.refuse(reading, Verdict::Refused(Refusal::Invalid), source, context),
        }
    }

    fn repeat(&mut self, head: &ReadingHead, values: Values, source: u32, context: &mut Context<'_>) {
        let quota = &mut self.seat_states[head.seat.index as usize].quota;
        quota.repeated = quota.repeated.saturating_add(head.interval.eighths().into());
        context.worker.credit_spent += 1;
        self.suspects.push(Suspect { row: row(head, values), from: self.sources[source as usize] });
    }

    /// A suspect's slot was found. If it has the `same` reading, that is acked, and otherwise refused.
    pub fn on_vetted(&mut self, Suspect { row, from }: Suspect, same: bool, counters: &mut Counters) {
        let source = self.source(from, true);
        let (notes, counter) = if same {
            (&mut self.repeats, &mut counters.duplicates_accepted)
        } else {
            (&mut self.rivals, &mut counters.refused_slot_taken)
        };
        // An intake that was opened since may have no seats yet.
        if (row.seat as usize) < self.seat_states.len() {
            note(notes, &row, source, false);
            *counter += 1;
        }
    }

    #[cold]
    fn pass_on(&mut self, reading: &Reading, source: u32, context: &mut Context<'_>) {
        let (head, print) = (reading.head, reading.print());
        let (seat, from) = (head.seat.index, self.sources[source as usize]);
        self.seat_states[seat as usize].quota.answers += 1;
        let held = context.table.device(seat).zip(context.table.term(seat));
        context.worker.misseated.extend(held.map(|(device, term)| Stray { device, head, print, term, from }));
    }

    /// Counts a refusal, and keeps its cause for an operator who asks about the seat.
    pub fn on_refused(&mut self, seat: SeatId, verdict: Verdict, counters: &mut Counters) {
        let (counter, cause) = match verdict {
            Verdict::Refused(Refusal::TooOld) => (&mut counters.refused_too_old, Cause::TooOld),
            Verdict::Refused(Refusal::FutureDated) => {
                (&mut counters.refused_future_dated, Cause::FutureDated)
            }
            Verdict::Refused(Refusal::Invalid) => (&mut counters.refused_invalid, Cause::Invalid),
            Verdict::Refused(Refusal::NotEnrolled) => {
                (&mut counters.refused_not_enrolled, Cause::NotEnrolled)
            }
            Verdict::Moved | Verdict::Saved => (&mut counters.refused_moved, Cause::Moved),
        };
        *counter += 1;
        self.contacts.on_refused(seat, cause);
    }

    #[cold]
    fn refuse(&mut self, reading: &Reading, verdict: Verdict, source: u32, context: &mut Context<'_>) {
        let head = &reading.head;
        self.on_refused(head.seat.index, verdict, &mut context.worker.counters);
        let seat_state = &mut self.seat_states[head.seat.index as usize];
        if seat_state.quota.answers < MOST_REFUSALS {
            seat_state.quota.answers += 1;
            let ack = Ack::of(head, reading.print(), verdict, context.credit);
            let frame = ack.seal(&seat_state.key, context.worker.next_unique());
            context.worker.refusals.push((self.sources[source as usize], frame));
        }
    }
}
