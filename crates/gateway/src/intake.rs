//! The hot path: what an owner does with each frame of one feeder.

use std::net::SocketAddr;

use arrayvec::ArrayVec;
use nordlicht_core::ClusterTime;
use nordlicht_core::roster::Roll;
use nordlicht_runtime::prefetch;
use nordlicht_store::Row;
use nordlicht_wire::{
    Ack, FeederId, HORIZON_WINDOWS, Join, Key, MAX_DATAGRAM, MasterKey, Reading, ReadingHead, Refusal, Seat,
    SeatId, Verdict, Window,
};

use crate::admission::{Admission, MOST_REFUSALS, Quota, Sort, shed};
use crate::counters::Counters;
use crate::crew::Hand;
use crate::ledger::{Ledger, claim};
use crate::receipts::{Receipt, Receipts};

/// How far back a bundle's source is looked for among those already noted.
const SOURCES_SEARCHED: usize = 64;
/// A seat is loaded from memory while this many frames before it are opened.
const LOOK_AHEAD: usize = 8;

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

/// An ack for readings outside the windows of `Chair::slots`.
#[derive(Clone, Copy)]
struct Note {
    seat: SeatId,
    source: u32,
    first: Window,
    slots: u32,
}

/// What a desk needs to take one datagram.
pub struct Context<'a> {
    pub time: ClusterTime,
    pub from: SocketAddr,
    pub roll: &'a Roll,
    pub ledger: &'a mut Ledger,
    pub credit: u8,
    pub hand: &'a mut Hand,
}

/// An authenticated reading.
#[derive(Clone, Copy)]
struct Opened {
    sort: Sort,
    reading: Reading,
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
    joins: usize,
}

impl Desk {
    /// A full datagram.
    pub const MOST_TAKEN: usize = MAX_DATAGRAM / Reading::LEN;

    pub fn new(feeder: FeederId, now: Window) -> Self {
        let (chairs, rows, accepted, sources, late, repeats, joins) = Default::default();
        Self { feeder, chairs, first: now.minus(1), rows, accepted, sources, late, repeats, joins }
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
    pub fn take(&mut self, frames: &[[u8; Reading::LEN]], context: &mut Context<'_>) {
        let mut opened = ArrayVec::<Opened, { Self::MOST_TAKEN }>::new();
        // At the least credit, duplicates would take most of the time of a gateway that is short of it.
        let may_repeat = context.credit > 1 || self.repeats.len() < self.chairs.len().div_ceil(2);
        let mut admission =
            Admission::new(context.time, context.credit, may_repeat, context.roll, context.ledger);
        for (index, frame) in frames.iter().enumerate() {
            if let Some(later) = frames.get(index + LOOK_AHEAD) {
                self.warm_chair(later);
            }
            let head = Reading::head_of(frame);
            let Some(chair) = self.chairs.get(head.seat.index as usize) else {
                context.hand.counters.rejected_unknown_seat += 1;
                continue;
            };
            let Some(sort) = admission.sort(&head, &chair.quota, chair.limited, &mut context.hand.counters)
            else {
                continue;
            };
            let Ok(reading) = Reading::open(frame, &chair.key) else {
                context.hand.counters.rejected_forged += 1;
                continue;
            };
            let sort = if reading.values.is_valid() {
                sort
            } else {
                Sort::Unwanted(Verdict::Refused(Refusal::Invalid))
            };
            opened.push(Opened { sort, reading });
            self.rows.spare_capacity_mut().get(opened.len()).into_iter().for_each(prefetch);
        }
        let Some(source) = opened.first().map(|_| self.source(context.from, frames.len() > 1)) else {
            return;
        };
        let kind = |it: &Opened| (it.sort, it.reading.head.window(), it.reading.head.slot());
        for alike in opened.chunk_by(|a, b| kind(a) == kind(b)) {
            match alike[0].sort {
                Sort::Live | Sort::Old => self.accept(alike, source, context),
                Sort::Repeated => alike.iter().for_each(|it| self.repeat(&it.reading.head, source, context)),
                Sort::Unwanted(verdict) => {
                    alike.iter().for_each(|it| self.refuse(&it.reading.head, verdict, context))
                }
            }
        }
    }

    /// Takes new readings of one sort, window and slot.
    #[inline]
    fn accept(&mut self, alike: &[Opened], source: u32, context: &mut Context<'_>) {
        let Self { chairs, rows, late, .. } = self;
        let Opened { sort, reading: Reading { head, .. } } = alike[0];
        let (window, slot, before) = (head.window(), head.slot(), rows.len());
        let step = window.0.wrapping_sub(self.first.0);
        let (bits, chairs) = (context.ledger.entry(window).bits_mut(slot, chairs.len()), &mut chairs[..]);
        for Opened { reading, .. } in alike {
            let Reading {
                head: ReadingHead { seat: Seat { index: seat, .. }, time_ms, interval, .. },
                values,
            } = *reading;
            // One datagram may hold a reading twice.
            if !claim(bits, seat) {
                context.hand.counters.shed_duplicates += 1;
                continue;
            }
            rows.push(Row { window, seat, offset_ms: (time_ms - window.start_ms()) as u8, interval, values });
            let chair = &mut chairs[seat as usize];
            if step < Ack::WINDOWS {
                (chair.slots, chair.source) = (chair.slots | bit(step, slot), source);
            } else {
                note(late, seat, source, window, slot);
            }
            if sort == Sort::Live {
                context.hand.live.push(*reading);
            } else {
                chair.quota.old = chair.quota.old.saturating_add(interval.eighths());
                context.hand.credit_spent += 1;
            }
        }
        self.accepted += (rows.len() - before) as u32;
    }

    fn repeat(&mut self, head: &ReadingHead, source: u32, context: &mut Context<'_>) {
        let quota = &mut self.chairs[head.seat.index as usize].quota;
        quota.repeated = quota.repeated.saturating_add(head.interval.eighths());
        context.hand.credit_spent += 1;
        context.hand.counters.duplicates_accepted += 1;
        note(&mut self.repeats, head.seat.index, source, head.window(), head.slot());
    }

    #[cold]
    fn refuse(&mut self, head: &ReadingHead, verdict: Verdict, context: &mut Context<'_>) {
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
            context.hand.refusals.push((context.from, ack.seal(&chair.key)));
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
            (chair.slots, chair.quota) = (0, Quota::default());
        }
        // A retry's ack goes out twice while there are few, so that a second loss seldom costs another commit.
        for notes in [&mut self.late, &mut self.repeats] {
            if notes.len() <= 8 + self.chairs.len() / 8 {
                notes.extend_from_within(..);
            }
        }
        let key = |note: &Note| &self.chairs[note.seat as usize].key;
        fresh.extend(self.late.drain(..).map(|note| receipt(key(&note), note)));
        let repeats = self.repeats.drain(..).map(|note| (receipt(key(&note), note), note.first, note.slots));
        let (repeats, readings) = (repeats.collect(), self.rows.len() as u64);
        self.rows.clear();
        (self.first, self.joins) = (now.minus(1), 0);
        Receipts { sources: std::mem::take(&mut self.sources), fresh, repeats, readings }
    }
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
