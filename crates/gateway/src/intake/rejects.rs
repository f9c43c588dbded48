//! Answers to authenticated readings that are not new, or can't count.

use nordlicht_core::message::query::Cause;
use nordlicht_wire::{Ack, Reading, ReadingHead, Refusal, SeatId, Values, Verdict};

use super::acks::note;
use super::{Context, Intake, Sender, row};
use crate::counters::Counters;
use crate::disk::recall::{Dispute, Recall};
use crate::intake::admission::{MOST_REFUSALS, Sort};
use crate::intake::seats::misseated::Stray;

/// No device resends a younger reading, since its ack is not yet due.
const ACK_DUE_MS: u64 = 400;

impl Intake {
    #[inline(never)]
    pub(super) fn turn_away(
        &mut self,
        reading: &Reading,
        sort: Sort,
        source: u32,
        context: &mut Context<'_>,
    ) {
        let Reading { head, values } = *reading;
        self.stirred.add(head.seat.index);
        match sort {
            Sort::Repeated if values.is_valid() => self.repeat(&head, values, source, context),
            Sort::Unwanted(verdict) if values.is_valid() => self.refuse(reading, verdict, source, context),
            Sort::Misseated if values.is_valid() => self.pass_on(reading, source, context),
            _ => self.refuse(reading, Verdict::Refused(Refusal::Invalid), source, context),
        }
    }

    fn repeat(&mut self, head: &ReadingHead, values: Values, source: u32, context: &mut Context<'_>) {
        let quota = &mut self.seat_states[head.seat.index as usize].quota;
        quota.repeated = quota.repeated.saturating_add(1);
        self.duplicates += 1;
        context.worker.counters.duplicates_accepted += 1;
        let (row, from) = (row(head, values), self.sources[source as usize]);
        if head.time_ms + ACK_DUE_MS <= context.time.ms() {
            self.summaries.on_duplicate(row, from, self.seat_states.len());
        } else if self.seat_states[row.seat as usize].sender != Some(Sender::of(from)) {
            // It is no retry, and no link has doubled it. A device that loses every slot would hear nothing otherwise.
            self.summaries.dispute(row, from);
        }
    }

    /// A disputed reading is acked if its slot has that very one, and refused if it has only another.
    pub fn on_recalled(&mut self, Recall { resums, mut disputes, .. }: Recall, counters: &mut Counters) {
        self.summaries.on_recalled(&resums, &disputes);
        // An intake that was opened since may have no seats yet.
        disputes.retain(|it| (it.row.seat as usize) < self.seat_states.len());
        // One ack covers a seat's neighbouring slots if they come in order.
        disputes.sort_by_key(|it| (it.row.seat, it.from));
        for Dispute { row, from, is_saved } in disputes {
            let Some(is_saved) = is_saved else { continue };
            let source = self.source(from, true);
            note(if is_saved { &mut self.repeats } else { &mut self.rivals }, &row, source, false);
            counters.refused_slot_taken += u64::from(!is_saved);
        }
    }

    #[cold]
    fn pass_on(&mut self, reading: &Reading, source: u32, context: &mut Context<'_>) {
        let (head, print) = (reading.head, reading.print());
        let (seat, from) = (head.seat.index, self.sources[source as usize]);
        self.seat_states[seat as usize].quota.answers += 1;
        let held = context.table.device(seat).zip(context.table.term(seat));
        let key = self.seat_states[head.seat.index as usize].key;
        context.worker.misseated.extend(held.map(|(device, term)| Stray {
            device,
            key,
            head,
            print,
            term,
            from,
        }));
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
            let ack = Ack::of(head, reading.print(), verdict, self.old.turn.credit());
            let frame = ack.seal(&seat_state.key, context.worker.next_unique());
            context.worker.refusals.push((self.sources[source as usize], frame));
        }
    }
}
