//! Sorts a reading by its clear header, so that duplicates and excess cost no decryption.

use std::ops::Range;

use nordlicht_core::ClusterTime;
use nordlicht_core::roster::SeatTable;
use nordlicht_wire::{
    Ack, HORIZON_WINDOWS, LiveBatch, MAX_AHEAD_MS, ReadingHead, Refusal, Stretch, Verdict, WINDOW_MS, Window,
};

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
    /// For each seat in one commit.
    duplicates: u16,
}

impl Wanted {
    /// For readings that are open already. A duplicate among those costs little more.
    pub const ALL: Self = Self { live_ms: LIVE_MS, duplicates: u16::MAX };

    #[inline]
    pub fn of(frames: Frames<'_>, has_time_for_duplicates: bool) -> Self {
        let duplicates = if has_time_for_duplicates { MOST_DUPLICATES.into() } else { 0 };
        match frames {
            Frames::Single(_) => Self { live_ms: LIVE_MS, duplicates },
            Frames::Live(_) => Self { live_ms: LIVE_MS + LiveBatch::WAIT_MS, duplicates },
            Frames::Batch(_) => Self::ALL,
        }
    }
}

/// What one device has used since the last commit. Only authenticated frames spend it.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Quota {
    pub repeated: u8,
    /// Refusals and routes.
    pub answers: u8,
    /// An old reading that is taken in the place of a live one counts as one.
    pub batches: u8,
}

/// Sorts the frames of one feeder that arrived together.
#[derive(Clone, Copy)]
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

    /// Those of these `windows` in which a new reading of such a seat is [`Sort::Old`], unless it is live.
    pub fn plain(&self, windows: Range<Window>) -> Range<Window> {
        Window::of_ms(self.oldest_ms).max(windows.start)..windows.end.min(self.vouched.all_until())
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
        } else {
            Some(Sort::Old)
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
