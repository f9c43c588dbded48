//! The hot path: what an owner does with each frame of one feeder.
//!
//! A frame is sorted by its clear header first, so duplicates and excess cost no decryption. Only an
//! authenticated frame changes a seat or spends its quota.

use std::net::SocketAddr;

use arrayvec::ArrayVec;
use nordlicht_control::live::LiveView;
use nordlicht_core::ClusterTime;
use nordlicht_core::roster::Roll;
use nordlicht_runtime::prefetch;
use nordlicht_store::Row;
use nordlicht_wire::{
    Ack, FeederId, HORIZON_WINDOWS, Join, Key, MAX_AHEAD_MS, MAX_DATAGRAM, MasterKey, Reading, ReadingHead,
    Refusal, Seat, SeatId, Values, Verdict, Window,
};

use crate::counters::Counters;
use crate::credit::Credit;
use crate::ledger::Ledger;
use crate::receipts::{Receipt, Receipts, Replies};

/// A younger reading is live: it needs no credit, it counts for control, and its ack is not yet due.
const LIVE_MS: u64 = 400;
/// A reading further ahead is refused. One between this and `MAX_AHEAD_MS` is left for its retry.
const FUTURE_MS: u64 = 5000;
/// Refusals and routes for one seat in one commit.
const MOST_ANSWERS: u8 = 32;
/// How far back a bundle's source is looked for among those already noted.
const SOURCES_SEARCHED: usize = 64;
/// A seat is loaded from memory while this many frames before it are opened.
const LOOK_AHEAD: usize = 6;

/// One device's state. Its counts run from one commit to the next.
#[derive(Clone, Copy)]
#[repr(C, align(32))]
struct Chair {
    key: Key,
    /// The slots to ack, from the desk's `first` window on.
    slots: u32,
    source: u32,
    /// Old readings and duplicates, in eighths of a window, so that a device that reports faster may send more.
    old: u8,
    repeated: u8,
    answers: u8,
    joined: bool,
    /// Its enrolment starts or ends, so each reading's window has to be checked against it.
    limited: bool,
}

/// An ack for readings outside the windows of `Chair::slots`.
#[derive(Clone, Copy)]
struct Note {
    seat: SeatId,
    source: u32,
    first: Window,
    slots: u32,
}

/// What the desks share while they take one datagram.
pub struct Context<'a, R> {
    pub time: ClusterTime,
    pub from: SocketAddr,
    pub roll: &'a Roll,
    pub ledger: &'a mut Ledger,
    pub live: &'a mut LiveView,
    pub credit: &'a mut Credit,
    pub counters: &'a mut Counters,
    pub replies: &'a mut R,
}

/// What a frame's header says it is.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Sort {
    Live,
    Old,
    Repeated,
    Unwanted(Verdict),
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
}

impl Desk {
    /// A full datagram.
    pub const MOST_TAKEN: usize = MAX_DATAGRAM / Reading::LEN;

    pub fn new(feeder: FeederId, now: Window) -> Self {
        let (chairs, rows, accepted, sources, late, repeats) = Default::default();
        Self { feeder, chairs, first: now.minus(1), rows, accepted, sources, late, repeats }
    }

    /// Adds the roll's new seats, and notes whose enrolment is limited.
    pub fn enrol(&mut self, roll: &Roll, master: &MasterKey, now: Window) {
        self.chairs.reserve_exact((roll.seats() as usize).saturating_sub(self.chairs.len()));
        for run in &roll.runs {
            let limited = run.from > now.minus(HORIZON_WINDOWS) || run.until != Window::NEVER;
            for step in 0..run.count {
                if let Some(chair) = self.chairs.get_mut((run.first_seat + step) as usize) {
                    chair.limited = limited;
                    continue;
                }
                let key = master.device_key(run.first_device + step);
                let (slots, source, old, repeated, answers, joined) = Default::default();
                self.chairs.push(Chair { key, slots, source, old, repeated, answers, joined, limited });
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
        if let Some(entry) = ledger.get(head.window()) {
            entry.warm(head.slot());
        }
        self.sources.last().into_iter().for_each(prefetch);
    }

    #[inline]
    fn warm_chair(&self, frame: &[u8; Reading::LEN]) {
        self.chairs.get(Reading::head_of(frame).seat.index as usize).into_iter().for_each(prefetch);
    }

    /// Takes up to [`Self::MOST_TAKEN`] consecutive reading frames of this feeder from one datagram.
    ///
    /// All are opened before any is accepted, because the cipher waits for every earlier write to reach the
    /// cache, and the writes of an accepted reading often miss it.
    pub fn take(&mut self, frames: &[[u8; Reading::LEN]], context: &mut Context<'_, impl Replies>) {
        let mut opened = ArrayVec::<(Sort, &[u8; Reading::LEN], Values), { Self::MOST_TAKEN }>::new();
        for (index, frame) in frames.iter().enumerate() {
            if let Some(later) = frames.get(index + LOOK_AHEAD) {
                self.warm_chair(later);
            }
            let head = Reading::head_of(frame);
            let Some(sort) = self.sort(&head, context) else { continue };
            match Reading::open(frame, &self.chairs[head.seat.index as usize].key) {
                Ok(reading) => opened.push((sort, frame, reading.values)),
                Err(_) => context.counters.rejected_forged += 1,
            }
            if let Some(row) = self.rows.spare_capacity_mut().get(opened.len()) {
                prefetch(row);
            }
        }
        let (mut source, before) = (None, self.rows.len());
        for &(sort, frame, values) in &opened {
            let head = Reading::head_of(frame);
            match sort {
                Sort::Unwanted(verdict) => self.refuse(&head, verdict, context),
                _ if !values.is_valid() => self.refuse(&head, Verdict::Refused(Refusal::Invalid), context),
                _ => {
                    let source = *source.get_or_insert_with(|| self.source(context.from, frames.len() > 1));
                    self.accept(&Reading { head, values }, sort, source, context);
                }
            }
        }
        self.accepted += (self.rows.len() - before) as u32;
    }

    /// `None` sheds the frame unopened.
    #[inline]
    fn sort(&self, head: &ReadingHead, context: &mut Context<'_, impl Replies>) -> Option<Sort> {
        let (now_ms, window, counters) = (context.time.ms(), head.window(), &mut *context.counters);
        let Some(chair) = self.chairs.get(head.seat.index as usize) else {
            return shed(&mut counters.rejected_unknown_seat);
        };
        let age_ms = now_ms.saturating_sub(head.time_ms);
        let unwanted = if head.time_ms > now_ms + MAX_AHEAD_MS {
            if head.time_ms <= now_ms + FUTURE_MS {
                return shed(&mut counters.shed_early);
            }
            Some(Verdict::Refused(Refusal::FutureDated))
        } else if window < context.time.window().minus(HORIZON_WINDOWS) {
            Some(Verdict::Refused(Refusal::TooOld))
        } else if chair.limited {
            unenrolled(context.roll, head)
        } else {
            None
        };
        if let Some(verdict) = unwanted {
            let may_answer = chair.answers < MOST_ANSWERS;
            return if may_answer {
                Some(Sort::Unwanted(verdict))
            } else {
                shed(&mut counters.shed_over_credit)
            };
        }
        // A commit spans two windows of eight eighths each.
        let allowance = context.credit.per_reading * 16;
        if context.ledger.get(window).is_some_and(|entry| entry.holds(head.slot(), head.seat.index)) {
            let allowed = age_ms >= LIVE_MS && chair.repeated < allowance;
            if allowed { Some(Sort::Repeated) } else { shed(&mut counters.shed_duplicates) }
        } else if age_ms < LIVE_MS {
            Some(Sort::Live)
        } else if chair.old < allowance + 16 {
            Some(Sort::Old)
        } else {
            shed(&mut counters.shed_over_credit)
        }
    }

    #[inline]
    fn accept(
        &mut self,
        reading: &Reading,
        sort: Sort,
        source: u32,
        context: &mut Context<'_, impl Replies>,
    ) {
        let Reading { head, values } = *reading;
        let (seat, window, slot, seats) = (head.seat.index, head.window(), head.slot(), self.chairs.len());
        let chair = &mut self.chairs[seat as usize];
        if sort == Sort::Repeated {
            chair.repeated = chair.repeated.saturating_add(head.interval.eighths());
            context.credit.spent += 1;
            context.counters.duplicates_accepted += 1;
            return note(&mut self.repeats, seat, source, window, slot);
        }
        // One datagram may hold a reading twice.
        if !context.ledger.entry(window).claim(slot, seat, seats) {
            context.counters.shed_duplicates += 1;
            return;
        }
        if sort == Sort::Live {
            context.live.observe(context.time, reading);
        } else {
            chair.old = chair.old.saturating_add(head.interval.eighths());
            context.credit.spent += 1;
        }
        self.rows.push(Row { window, seat, offset_ms: head.offset_ms(), interval: head.interval, values });
        match window.0.wrapping_sub(self.first.0) {
            step @ ..Ack::WINDOWS => (chair.slots, chair.source) = (chair.slots | bit(step, slot), source),
            _ => note(&mut self.late, seat, source, window, slot),
        }
    }

    #[cold]
    fn refuse(&mut self, head: &ReadingHead, verdict: Verdict, context: &mut Context<'_, impl Replies>) {
        let counters = &mut *context.counters;
        *match verdict {
            Verdict::Refused(Refusal::TooOld) => &mut counters.refused_too_old,
            Verdict::Refused(Refusal::FutureDated) => &mut counters.refused_future_dated,
            Verdict::Refused(Refusal::Invalid) => &mut counters.refused_invalid,
            Verdict::Refused(Refusal::NotEnrolled) => &mut counters.refused_not_enrolled,
            Verdict::Moved | Verdict::Saved => &mut counters.refused_moved,
        } += 1;
        let chair = &mut self.chairs[head.seat.index as usize];
        if chair.answers < MOST_ANSWERS {
            chair.answers += 1;
            let (slots, credit) = (bit(0, head.slot()), context.credit.per_reading);
            let ack = Ack { seat: head.seat, verdict, first: head.window(), slots, credit };
            context.replies.reply(context.from, &ack.seal(&chair.key));
        }
    }

    /// The key with which to answer a join, if it is genuine and the device has not found its owner anyway.
    pub fn admit_join(&mut self, seat: SeatId, frame: &[u8], counters: &mut Counters) -> Option<Key> {
        let Some(chair) = self.chairs.get_mut(seat as usize) else {
            return shed(&mut counters.rejected_unknown_seat);
        };
        if chair.joined || chair.slots != 0 {
            return shed(&mut counters.shed_joins);
        }
        chair.joined = Join::open(frame, &chair.key).is_ok();
        if chair.joined { Some(chair.key) } else { shed(&mut counters.rejected_forged) }
    }

    fn source(&mut self, from: SocketAddr, bundled: bool) -> u32 {
        let searched = if bundled { SOURCES_SEARCHED } else { 1 };
        let back = self.sources.iter().rev().take(searched).position(|source| *source == from);
        if back.is_none() {
            self.sources.push(from);
        }
        (self.sources.len() - 1 - back.unwrap_or(0)) as u32
    }

    /// The windows of the duplicates taken since the last commit.
    pub fn repeated_windows(&self) -> impl Iterator<Item = Window> {
        self.repeats.iter().flat_map(|note| {
            let steps = (0..Ack::WINDOWS).filter(|step| (note.slots >> (8 * step)) as u8 != 0);
            steps.map(|step| note.first.plus(step))
        })
    }

    /// Seals the acks for everything taken since the last commit, and starts the next.
    pub fn close(&mut self, now: Window, credit: u8) -> Receipts {
        let feeder = self.feeder;
        let receipt = |key: &Key, Note { seat, source, first, slots }| {
            let ack =
                Ack { seat: Seat { feeder, index: seat }, verdict: Verdict::Saved, first, slots, credit };
            Receipt { source, frame: ack.seal(key) }
        };
        let mut fresh = Vec::with_capacity(self.rows.len().min(self.chairs.len()) + self.late.len());
        for (seat, chair) in (0..).zip(&mut self.chairs) {
            let Chair { source, slots, .. } = *chair;
            if slots != 0 {
                fresh.push(receipt(&chair.key, Note { seat, source, first: self.first, slots }));
            }
            (chair.slots, chair.old, chair.repeated, chair.answers, chair.joined) = (0, 0, 0, 0, false);
        }
        let key = |note: &Note| &self.chairs[note.seat as usize].key;
        fresh.extend(self.late.drain(..).map(|note| receipt(key(&note), note)));
        let repeats = self.repeats.drain(..).map(|note| (receipt(key(&note), note), note.first, note.slots));
        let (repeats, readings) = (repeats.collect(), self.rows.len() as u64);
        self.rows.clear();
        self.first = now.minus(1);
        Receipts { sources: std::mem::take(&mut self.sources), fresh, repeats, readings }
    }
}

#[inline]
fn shed<T>(counter: &mut u64) -> Option<T> {
    *counter += 1;
    None
}

#[inline]
const fn bit(step: u64, slot: u8) -> u32 {
    1 << (8 * step as u8 + slot)
}

/// Adds a reading to the last note if it fits there. A device resends its oldest readings first.
fn note(notes: &mut Vec<Note>, seat: SeatId, source: u32, window: Window, slot: u8) {
    let last = notes.last_mut().filter(|last| last.seat == seat);
    match last.map(|last| (window.0.wrapping_sub(last.first.0), last)) {
        Some((step @ ..Ack::WINDOWS, last)) => last.slots |= bit(step, slot),
        _ => notes.push(Note { seat, source, first: window, slots: bit(0, slot) }),
    }
}

fn unenrolled(roll: &Roll, head: &ReadingHead) -> Option<Verdict> {
    match roll.run(head.seat.index) {
        Some(run) if run.covers(head.window()) => None,
        Some(run) if run.moved && head.window() >= run.until => Some(Verdict::Moved),
        _ => Some(Verdict::Refused(Refusal::NotEnrolled)),
    }
}
