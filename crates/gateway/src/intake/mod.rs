//! The hot path: what an owner does with each frame of one feeder.

mod acks;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;

use nordlicht_control::live::Tally;
use nordlicht_core::ClusterTime;
use nordlicht_core::roster::Roll;
use nordlicht_runtime::prefetch;
use nordlicht_store::Row;
use nordlicht_wire::{
    Ack, Body, FeederId, HORIZON_WINDOWS, Join, Key, MAX_DATAGRAM, MasterKey, Reading, ReadingHead, Refusal,
    SeatId, Values, Verdict, Window,
};

use self::acks::{Note, bit, note};
use crate::admission::{Admission, MOST_REFUSALS, Quota, Sort, shed};
use crate::counters::Counters;
use crate::crew::Hand;
use crate::ledger::{Ledger, claim};
use crate::vetting::{Suspect, Trust};

/// How far back a bundle's source is looked for among those already noted.
const SOURCES_SEARCHED: usize = 64;
/// A seat is loaded from memory while this many frames before it are opened.
const LOOK_AHEAD: usize = 12;
/// How far the sample times in one train of datagrams lie from the first.
const SPREAD_MS: u64 = 40;

/// One device's state. Its counts run from one commit to the next.
#[derive(Clone, Copy)]
#[repr(C, align(32))]
struct Chair {
    key: Key,
    /// The slots to ack, from the desk's `first` window on.
    slots: u32,
    source: u32,
    quota: Quota,
    /// Its enrolment starts or ends, so each reading's window has to be checked against it.
    limited: bool,
}

/// Consecutive readings of one feeder in one datagram.
pub struct Run<'a> {
    pub feeder: FeederId,
    pub from: SocketAddr,
    pub frames: &'a [[u8; Reading::LEN]],
}

/// What a desk needs to take frames.
pub struct Context<'a> {
    pub time: ClusterTime,
    /// Otherwise the time may be far behind.
    pub time_is_sure: bool,
    pub trust: Trust<'a>,
    pub roll: &'a Roll,
    pub ledger: &'a mut Ledger,
    pub credit: u8,
    /// Datagrams are queueing, so only new readings are worth opening.
    pub hurried: bool,
    pub tally: &'a mut Tally,
    pub hand: &'a mut Hand,
}

/// An authenticated reading.
#[derive(Clone, Copy)]
struct Opened {
    /// Its position in its run.
    frame: u8,
    sort: Sort,
    body: Body,
}

/// One owned feeder: its seats, and the readings taken since its last commit.
pub struct Desk {
    feeder: FeederId,
    chairs: Vec<Chair>,
    first: Window,
    pub rows: Vec<Row>,
    /// New readings since the last report.
    pub accepted: u32,
    sources: Vec<SocketAddr>,
    late: Vec<Note>,
    repeats: Vec<Note>,
    /// Duplicates, or so it seems, that have to be looked up in the log.
    pub suspects: Vec<Suspect>,
    /// Those that turned out to be other readings.
    rivals: Vec<Note>,
    joins: usize,
}

impl Desk {
    /// A full datagram.
    pub const MOST_TAKEN: usize = MAX_DATAGRAM / Reading::LEN;

    pub fn new(feeder: FeederId, now: Window) -> Self {
        let (chairs, rows, accepted, sources, late, repeats, suspects, rivals, joins) = Default::default();
        Self {
            feeder,
            chairs,
            first: now.minus(1),
            rows,
            accepted,
            sources,
            late,
            repeats,
            suspects,
            rivals,
            joins,
        }
    }

    /// Adds the roll's new seats, and notes whose enrolment is limited.
    pub fn enrol(&mut self, roll: &Roll, master: &MasterKey, now: Window) {
        self.chairs.reserve_exact((roll.seats() as usize).saturating_sub(self.chairs.len()));
        for run in roll.runs.iter() {
            let limited = run.from > now.minus(HORIZON_WINDOWS) || run.until != Window::NEVER;
            for step in 0..run.count {
                if let Some(chair) = self.chairs.get_mut((run.first_seat + step) as usize) {
                    chair.limited = limited;
                    continue;
                }
                let key = master.device_key(run.first_device + step);
                let (slots, source, quota) = Default::default();
                self.chairs.push(Chair { key, slots, source, quota, limited });
            }
        }
    }

    pub fn seats(&self) -> usize {
        self.chairs.len()
    }

    /// Starts loading what [`Self::take`] will need first. Feeders interleave, so little of it is in a cache.
    #[inline]
    pub fn warm(&self, frames: &[[u8; Reading::LEN]], ledger: &Ledger) {
        frames.iter().take(LOOK_AHEAD).for_each(|frame| self.warm_chair(frame));
        let Some(head) = frames.first().map(Reading::head_of) else { return };
        // Links differ in their delay, so neighbouring frames may be in neighbouring slots.
        for time_ms in [head.time_ms.saturating_sub(SPREAD_MS), head.time_ms + SPREAD_MS] {
            let head = ReadingHead { time_ms, ..head };
            ledger.get(head.window()).into_iter().for_each(|entry| entry.warm(head.slot()));
        }
        self.rows.last().into_iter().for_each(prefetch);
        self.sources.last().into_iter().for_each(prefetch);
    }

    #[inline]
    fn warm_chair(&self, frame: &[u8; Reading::LEN]) {
        self.chairs.get(Reading::head_of(frame).seat.index as usize).into_iter().for_each(prefetch);
    }

    /// Takes this feeder's runs, of up to [`Self::MOST_TAKEN`] frames each.
    ///
    /// A run is opened whole before any of it is accepted, because the cipher waits for every earlier write to
    /// reach the cache, and the writes of an accepted reading often miss it.
    pub fn take(&mut self, runs: &[Run<'_>], context: &mut Context<'_>) {
        let mut opened = [Opened { frame: 0, sort: Sort::Live, body: Body::default() }; Self::MOST_TAKEN];
        for (index, run) in runs.iter().enumerate() {
            let next = runs.get(index + 1).map_or(&[][..], |next| next.frames);
            let count = self.open(run.frames, next, &mut opened, context);
            if count > 0 {
                self.accept(run, &opened[..count], context);
            }
        }
    }

    /// Authenticates the frames that are worth it, and sets the new ones' bits. Returns how many passed.
    #[inline(never)]
    fn open(
        &mut self,
        frames: &[[u8; Reading::LEN]],
        next: &[[u8; Reading::LEN]],
        opened: &mut [Opened; Self::MOST_TAKEN],
        context: &mut Context<'_>,
    ) -> usize {
        // At the least credit, duplicates would take most of the time of a gateway that is short of it.
        let repeats = self.repeats.len() + self.suspects.len();
        let may_repeat = !context.hurried && (context.credit > 1 || repeats < self.chairs.len().div_ceil(2));
        let admission = Admission::new(
            context.time,
            context.time_is_sure,
            context.credit,
            may_repeat,
            context.roll,
            context.trust,
        );
        let (ledger, counters, mut count) = (&mut *context.ledger, &mut context.hand.counters, 0);
        for (index, frame) in frames.iter().enumerate() {
            let ahead = index + LOOK_AHEAD;
            if let Some(later) = frames.get(ahead).or_else(|| next.get(ahead - frames.len())) {
                self.warm_chair(later);
            }
            let head = Reading::head_of(frame);
            let (seat, window, slot) = (head.seat.index, head.window(), head.slot());
            let Some(chair) = self.chairs.get(seat as usize) else {
                counters.rejected_unknown_seat += 1;
                continue;
            };
            let (word, bit) = (ledger.word_mut(window, slot, seat), 1 << (seat % 64));
            let held = word.as_deref().is_some_and(|word| word & bit != 0);
            let Some(sort) = admission.sort(&head, held, &chair.quota, chair.limited, counters) else {
                continue;
            };
            let place = &mut opened[count];
            (place.frame, place.sort) = (index as u8, sort);
            if place.body.open(frame, &chair.key).is_err() {
                counters.rejected_forged += 1;
                continue;
            }
            count += 1;
            self.rows.spare_capacity_mut().get(count).into_iter().for_each(prefetch);
            match (sort, word) {
                (Sort::Live | Sort::Old, Some(word)) => *word |= bit,
                (Sort::Live | Sort::Old, None) => {
                    claim(ledger.entry(window).bits_mut(slot, self.chairs.len()), seat);
                }
                (Sort::Repeated | Sort::Unwanted(_), _) => {}
            }
        }
        count
    }

    #[inline(never)]
    fn accept(&mut self, run: &Run<'_>, opened: &[Opened], context: &mut Context<'_>) {
        let (source, before) = (self.source(run.from, run.frames.len() > 1), self.rows.len());
        let mut tally = *context.tally;
        for Opened { frame, sort, body } in opened {
            let frame = &run.frames[usize::from(*frame)];
            let (head, values) = (Reading::head_of(frame), body.values());
            if !matches!(sort, Sort::Live | Sort::Old) || !values.is_valid() {
                self.turn_away(frame, *sort, values, source, context);
                continue;
            }
            let (seat, window, slot, interval) = (head.seat.index, head.window(), head.slot(), head.interval);
            self.rows.push(row(&head, values));
            let (chair, step) = (&mut self.chairs[seat as usize], window.0.wrapping_sub(self.first.0));
            if step < Ack::WINDOWS {
                (chair.slots, chair.source) = (chair.slots | bit(step, slot), source);
            } else {
                note(&mut self.late, seat, source, window, slot);
            }
            if *sort == Sort::Old {
                chair.quota.old = chair.quota.old.saturating_add(interval.eighths().into());
                context.hand.credit_spent += 1;
            } else if tally.add(&head, &values) {
                context.hand.votes.push(Reading { head: Reading::head_of(frame), values });
            }
        }
        *context.tally = tally;
        self.accepted += (self.rows.len() - before) as u32;
    }

    /// Answers an authenticated reading that is not new, or can't count.
    #[inline(never)]
    fn turn_away(
        &mut self,
        frame: &[u8; Reading::LEN],
        sort: Sort,
        values: Values,
        source: u32,
        context: &mut Context<'_>,
    ) {
        let (head, valid) = (Reading::head_of(frame), values.is_valid());
        let (mut none, bit) = (0, 1 << (head.seat.index % 64));
        let word = context.ledger.word_mut(head.window(), head.slot(), head.seat.index).unwrap_or(&mut none);
        if matches!(sort, Sort::Live | Sort::Old) {
            *word &= !bit;
        }
        match sort {
            // What it seemed to repeat came just before it, and was invalid.
            Sort::Repeated if *word & bit == 0 => context.hand.counters.shed_duplicates += 1,
            Sort::Repeated if valid => self.repeat(&head, values, source, context),
            Sort::Unwanted(verdict) if valid => self.refuse(&head, verdict, source, context),
            _ => self.refuse(&head, Verdict::Refused(Refusal::Invalid), source, context),
        }
    }

    fn repeat(&mut self, head: &ReadingHead, values: Values, source: u32, context: &mut Context<'_>) {
        let quota = &mut self.chairs[head.seat.index as usize].quota;
        quota.repeated = quota.repeated.saturating_add(head.interval.eighths().into());
        context.hand.credit_spent += 1;
        if context.trust.covers_held(head.window()) {
            context.hand.counters.duplicates_accepted += 1;
            note(&mut self.repeats, head.seat.index, source, head.window(), head.slot());
        } else {
            self.suspects.push(Suspect { row: row(head, values), from: self.sources[source as usize] });
        }
    }

    /// The log has a suspect's slot. If it has the `same` reading there, that is acked, and otherwise refused.
    pub fn on_vetted(&mut self, Suspect { row, from }: Suspect, same: bool, counters: &mut Counters) {
        let source = self.source(from, true);
        let (notes, counter) = if same {
            (&mut self.repeats, &mut counters.duplicates_accepted)
        } else {
            (&mut self.rivals, &mut counters.refused_slot_taken)
        };
        // A desk that was opened since may have no seats yet.
        if (row.seat as usize) < self.chairs.len() {
            note(notes, row.seat, source, row.window, row.slot());
            *counter += 1;
        }
    }

    #[cold]
    fn refuse(&mut self, head: &ReadingHead, verdict: Verdict, source: u32, context: &mut Context<'_>) {
        let counters = &mut context.hand.counters;
        *match verdict {
            Verdict::Refused(Refusal::TooOld) => &mut counters.refused_too_old,
            Verdict::Refused(Refusal::FutureDated) => &mut counters.refused_future_dated,
            Verdict::Refused(Refusal::Invalid) => &mut counters.refused_invalid,
            Verdict::Refused(Refusal::NotEnrolled) => &mut counters.refused_not_enrolled,
            Verdict::Moved | Verdict::Saved => &mut counters.refused_moved,
        } += 1;
        let chair = &mut self.chairs[head.seat.index as usize];
        if chair.quota.refusals < MOST_REFUSALS {
            chair.quota.refusals += 1;
            let (slots, credit) = (bit(0, head.slot()), context.credit);
            let ack = Ack { seat: head.seat, verdict, first: head.window(), slots, credit };
            context.hand.refusals.push((self.sources[source as usize], ack.seal(&chair.key)));
        }
    }

    /// The key with which to answer a join, if it is genuine and the device has not found its owner anyway.
    pub fn admit_join(&mut self, seat: SeatId, frame: &[u8], counters: &mut Counters) -> Option<Key> {
        // More joins than seats are a flood. Devices that it crowds out learn their route from a relay.
        self.joins += 1;
        if self.joins > self.chairs.len() + 16 {
            return shed(&mut counters.shed_joins);
        }
        let Some(chair) = self.chairs.get_mut(seat as usize) else {
            return shed(&mut counters.rejected_unknown_seat);
        };
        if chair.quota.joined || chair.slots != 0 {
            return shed(&mut counters.shed_joins);
        }
        chair.quota.joined = Join::open(frame, &chair.key).is_ok();
        if chair.quota.joined { Some(chair.key) } else { shed(&mut counters.rejected_forged) }
    }

    fn source(&mut self, from: SocketAddr, bundled: bool) -> u32 {
        let searched = if bundled { SOURCES_SEARCHED } else { 1 };
        let back = self.sources.iter().rev().take(searched).position(|source| *source == from);
        if back.is_none() {
            self.sources.push(from);
        }
        (self.sources.len() - 1 - back.unwrap_or(0)) as u32
    }
}

#[inline(always)]
fn row(head: &ReadingHead, values: Values) -> Row {
    let (window, offset_ms) = (head.window(), head.offset_ms());
    Row { window, seat: head.seat.index, offset_ms, interval: head.interval, values }
}
