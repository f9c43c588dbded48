//! Sorts a reading by its clear header, so that duplicates and excess cost no decryption.

use std::ops::Range;

use nordlicht_core::ClusterTime;
use nordlicht_core::roster::SeatTable;
use nordlicht_wire::{
    Ack, HORIZON_WINDOWS, LiveBatch, MAX_AHEAD_MS, ReadingHead, Refusal, Stretch, Verdict, WINDOW_MS, Window,
};

use crate::budget::{Class, LIVE_FOR_EACH_OLD};
use crate::counters::Counters;
use crate::intake::Frames;
use crate::intake::seats::vouching::Vouched;

/// A younger reading is live. A device has only so many of those, so they need no limit.
pub const LIVE_MS: u64 = 1000;
/// Duplicates in frames of their own, for one seat in one commit. A device that lacks more acks sends a batch.
const MOST_DUPLICATES: u8 = 4;
/// Every live ack summarises at least this much.
const REPEATED_MS: u64 = (Stretch::WINDOWS - Ack::WINDOWS) * WINDOW_MS;
/// A reading further ahead is refused. One between this and `MAX_AHEAD_MS` is left for its retry.
const FUTURE_MS: u64 = 5000;
/// Refusals for one seat in one commit.
pub const MOST_REFUSALS: u8 = 32;
/// Batches for one seat in one commit: more than the highest credit needs at the shortest interval.
pub const MOST_BATCHES: u8 = 32;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Sort {
    Live,
    Old,
    Repeated,
    Unwanted(Verdict),
    /// Its seat was not taken in its window. Its device may have had another.
    Misseated,
}

/// What is opened beside live readings.
#[derive(Clone, Copy)]
pub struct Wanted {
    /// Up to this age a reading is live.
    live_ms: u64,
    backlog: bool,
    /// For each seat in one commit.
    duplicates: u16,
}

/// What a feeder gets even when the budget has nothing left, so that it doesn't pay for others' floods. It counts the
/// old readings and the duplicates that were taken on those terms, and that its commits have not yet made up for.
#[derive(Default)]
pub struct Ration([u32; 2]);

impl Ration {
    const CLASSES: [Class; 2] = [Class::Backlog, Class::Duplicates];

    /// `None` sheds the frames unopened.
    #[inline]
    pub fn wanted(&self, frames: Frames<'_>, affords: Class, counters: &mut Counters) -> Option<Wanted> {
        let [backlog, duplicates] = [0, 1].map(|it| affords >= Self::CLASSES[it] || self.0[it] == 0);
        let live_ms = LIVE_MS + if matches!(frames, Frames::Live(_)) { LiveBatch::WAIT_MS } else { 0 };
        match frames {
            // Only opening it shows what is new, and then the rest costs little.
            Frames::Batch(_) if backlog => Some(Wanted { live_ms, backlog, duplicates: u16::MAX }),
            Frames::Batch(_) => {
                counters.shed_backlog += frames.count() as u64;
                None
            }
            _ => Some(Wanted {
                live_ms,
                backlog,
                duplicates: if duplicates { MOST_DUPLICATES.into() } else { 0 },
            }),
        }
    }

    #[inline]
    pub fn taken(counters: &Counters) -> [u64; 2] {
        [counters.backlog_accepted, counters.duplicates_accepted]
    }

    /// Takes what [`Self::taken`] said `before` a run, and returns the run's old readings.
    #[inline]
    pub fn on_taken(&mut self, before: [u64; 2], affords: Class, counters: &Counters) -> u32 {
        let taken = [0, 1].map(|it| (Self::taken(counters)[it] - before[it]) as u32);
        (0..2).filter(|&it| affords < Self::CLASSES[it]).for_each(|it| self.0[it] += taken[it]);
        taken[0]
    }

    /// A commit has two live readings of each seat.
    pub fn on_commit(&mut self, seats: usize) {
        self.0 = self.0.map(|owed| owed.saturating_sub((2 * seats as u32).div_ceil(LIVE_FOR_EACH_OLD)));
    }
}

/// What one device has used since the last commit. Only authenticated frames spend it.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Quota {
    pub repeated: u8,
    /// Refusals and routes.
    pub answers: u8,
    pub batches: u8,
}

/// Sorts the frames of one feeder that arrived together.
pub struct Admission<'a> {
    now_ms: u64,
    oldest_ms: u64,
    latest_ms: u64,
    wanted: Wanted,
    table: &'a SeatTable,
    vouched: &'a Vouched,
}

impl<'a> Admission<'a> {
    pub fn new(
        time: ClusterTime,
        time_is_sure: bool,
        wanted: Wanted,
        table: &'a SeatTable,
        vouched: &'a Vouched,
    ) -> Self {
        let oldest_ms = time.window().minus(HORIZON_WINDOWS).start_ms();
        let latest_ms = if time_is_sure { time.ms() + FUTURE_MS } else { u64::MAX };
        Self { now_ms: time.ms(), oldest_ms, latest_ms, wanted, table, vouched }
    }

    #[inline(always)]
    pub fn is_live(&self, head: &ReadingHead) -> bool {
        head.time_ms + self.wanted.live_ms > self.now_ms
    }

    /// The sample times at which a new reading is [`Sort::Live`], if its seat is enrolled from `first` on and has no end.
    #[inline(always)]
    pub fn usual_ms(&self, first: Window) -> Range<u64> {
        let oldest_ms = (self.now_ms + 1).saturating_sub(self.wanted.live_ms).max(first.start_ms());
        oldest_ms..(self.now_ms + MAX_AHEAD_MS + 1).min(self.vouched.all_until().start_ms())
    }

    /// Whether it would take a new reading of this age.
    #[inline(always)]
    pub fn has_time_for(&self, head: &ReadingHead) -> bool {
        self.wanted.backlog || self.is_live(head)
    }

    /// Whether the next live ack of its seat would answer a duplicate anyway. One in a batch may be disputed.
    #[inline(always)]
    pub fn is_repeated_anyway(&self, head: &ReadingHead) -> bool {
        head.time_ms + REPEATED_MS > self.now_ms && self.wanted.duplicates <= MOST_DUPLICATES.into()
    }

    /// `None` sheds the frame unopened. A seat is `limited` unless it is known to be enrolled at that time.
    /// Most duplicates are shed without a look at the seat's state, which may be far away in memory.
    #[inline(always)]
    pub fn sort(
        &self,
        head: &ReadingHead,
        held: bool,
        quota: &Quota,
        limited: impl Fn() -> bool,
        counters: &mut Counters,
    ) -> Option<Sort> {
        let unwanted = if head.time_ms > self.now_ms + MAX_AHEAD_MS {
            if head.time_ms <= self.latest_ms {
                return shed(&mut counters.shed_early);
            }
            Some(Sort::Unwanted(Verdict::Refused(Refusal::FutureDated)))
        } else if !held && head.time_ms < self.oldest_ms {
            // A ledger reaches further back than devices resend, so it has every retry that was saved.
            Some(Sort::Unwanted(Verdict::Refused(Refusal::TooOld)))
        } else if !held && limited() {
            // What a gateway with an older roster has saved must not be saved again on another seat.
            let is_seated = is_seated(self.table, head);
            if is_seated && !self.vouched.covers(head.seat.index, head.window()) {
                return shed(&mut counters.shed_roster_unsure);
            }
            (!is_seated).then_some(Sort::Misseated)
        } else {
            None
        };
        if unwanted.is_some() {
            let may_answer = quota.answers < MOST_REFUSALS;
            return if may_answer { unwanted } else { shed(&mut counters.shed_over_credit) };
        }
        if held {
            let allowed = u16::from(quota.repeated) < self.wanted.duplicates;
            if allowed { Some(Sort::Repeated) } else { shed(&mut counters.shed_duplicates) }
        } else if self.is_live(head) {
            Some(Sort::Live)
        } else if self.wanted.backlog {
            Some(Sort::Old)
        } else {
            shed(&mut counters.shed_backlog)
        }
    }
}

/// Counts a frame that goes no further.
#[inline]
pub fn shed<T>(counter: &mut u64) -> Option<T> {
    *counter += 1;
    None
}

#[cold]
fn is_seated(table: &SeatTable, head: &ReadingHead) -> bool {
    table.term(head.seat.index).is_some_and(|term| term.covers(head.window()))
}
