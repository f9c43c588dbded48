//! Sorts a reading by its clear header, so that duplicates and excess cost no decryption.

use nordlicht_core::ClusterTime;
use nordlicht_core::roster::SeatTable;
use nordlicht_wire::{Credit, HORIZON_WINDOWS, MAX_AHEAD_MS, ReadingHead, Refusal, Verdict};

use crate::counters::Counters;
use crate::intake::seats::vouching::Vouched;

/// A younger reading is live: it needs no credit, and its ack is not yet due.
const LIVE_MS: u64 = 400;
/// A device resends a reading once it has gone unacked for this long, and sooner only with credit to spare.
const OVERDUE_MS: u64 = 1200;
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

/// Which duplicates are opened, to be acked again.
#[derive(Clone, Copy)]
pub enum Repeats {
    None,
    /// Only those whose devices must have missed the ack. In a flood, most others repeat what was just acked.
    Overdue,
    All,
}

/// What one device has used since the last commit. Only authenticated frames spend it.
#[derive(Clone, Copy, Default)]
#[repr(Rust, packed)]
pub struct Quota {
    /// Old readings and duplicates, in eighths of a window, so that a device that reports faster may send more.
    pub old: u16,
    pub repeated: u16,
    /// Refusals and routes.
    pub answers: u8,
    pub batches: u8,
}

/// Sorts the frames of one feeder that arrived together.
pub struct Admission<'a> {
    now_ms: u64,
    oldest_ms: u64,
    latest_ms: u64,
    allowance: u16,
    /// Duplicates from then on are shed.
    repeats_end_ms: u64,
    table: &'a SeatTable,
    vouched: &'a Vouched,
}

impl<'a> Admission<'a> {
    pub fn new(
        time: ClusterTime,
        time_is_sure: bool,
        credit: Credit,
        repeats: Repeats,
        table: &'a SeatTable,
        vouched: &'a Vouched,
    ) -> Self {
        let oldest_ms = time.window().minus(HORIZON_WINDOWS).start_ms();
        let latest_ms = if time_is_sure { time.ms() + FUTURE_MS } else { u64::MAX };
        // A commit spans two windows of eight eighths each.
        Self {
            now_ms: time.ms(),
            oldest_ms,
            latest_ms,
            allowance: credit.0.div_ceil(16),
            repeats_end_ms: match repeats {
                Repeats::None => 0,
                Repeats::Overdue => (time.ms() + 1).saturating_sub(OVERDUE_MS),
                Repeats::All => u64::MAX,
            },
            table,
            vouched,
        }
    }

    #[inline(always)]
    pub fn is_live(&self, head: &ReadingHead) -> bool {
        head.time_ms + LIVE_MS > self.now_ms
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
        if !held && self.is_live(head) && head.time_ms <= self.now_ms + MAX_AHEAD_MS && !limited() {
            return Some(Sort::Live);
        }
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
            let allowed = head.time_ms < self.repeats_end_ms && quota.repeated < self.allowance;
            if allowed { Some(Sort::Repeated) } else { shed(&mut counters.shed_duplicates) }
        } else if self.is_live(head) {
            Some(Sort::Live)
        } else if quota.old < self.allowance + 16 {
            Some(Sort::Old)
        } else {
            shed(&mut counters.shed_over_credit)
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
