//! Sorts a reading by its clear header, so that duplicates and excess cost no decryption.

use nordlicht_core::ClusterTime;
use nordlicht_core::roster::Roll;
use nordlicht_wire::{HORIZON_WINDOWS, MAX_AHEAD_MS, ReadingHead, Refusal, Verdict};

use crate::counters::Counters;
use crate::vetting::Trust;

/// A younger reading is live: it needs no credit, it counts for control, and its ack is not yet due.
const LIVE_MS: u64 = 400;
/// A reading further ahead is refused. One between this and `MAX_AHEAD_MS` is left for its retry.
const FUTURE_MS: u64 = 5000;
/// Refusals for one seat in one commit.
pub const MOST_REFUSALS: u8 = 32;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Sort {
    Live,
    Old,
    Repeated,
    Unwanted(Verdict),
}

/// What one device has used since the last commit. Only authenticated frames spend it.
#[derive(Clone, Copy, Default)]
pub struct Quota {
    /// Old readings and duplicates, in eighths of a window, so that a device that reports faster may send more.
    pub old: u16,
    pub repeated: u16,
    pub refusals: u8,
    pub joined: bool,
}

/// Sorts the frames of one feeder that arrived together.
pub struct Admission<'a> {
    now_ms: u64,
    oldest_ms: u64,
    latest_ms: u64,
    allowance: u16,
    may_repeat: bool,
    roll: &'a Roll,
    trust: Trust<'a>,
}

impl<'a> Admission<'a> {
    pub fn new(
        time: ClusterTime,
        time_is_sure: bool,
        credit: u8,
        may_repeat: bool,
        roll: &'a Roll,
        trust: Trust<'a>,
    ) -> Self {
        let oldest_ms = time.window().minus(HORIZON_WINDOWS).start_ms();
        let latest_ms = if time_is_sure { time.ms() + FUTURE_MS } else { u64::MAX };
        // A commit spans two windows of eight eighths each.
        Self {
            now_ms: time.ms(),
            oldest_ms,
            latest_ms,
            allowance: u16::from(credit) * 16,
            may_repeat,
            roll,
            trust,
        }
    }

    /// `None` sheds the frame unopened. A seat is `limited` if its enrolment starts or ends near the present.
    #[inline(always)]
    pub fn sort(
        &self,
        head: &ReadingHead,
        held: bool,
        quota: &Quota,
        limited: bool,
        counters: &mut Counters,
    ) -> Option<Sort> {
        let unwanted = if head.time_ms > self.now_ms + MAX_AHEAD_MS {
            if head.time_ms <= self.latest_ms {
                return shed(&mut counters.shed_early);
            }
            Some(Verdict::Refused(Refusal::FutureDated))
        } else if head.time_ms < self.oldest_ms {
            Some(Verdict::Refused(Refusal::TooOld))
        } else if limited && !held {
            // What a gateway with an older roster has saved must not be saved again on another seat.
            unenrolled(self.roll, *head)
        } else {
            None
        };
        if let Some(verdict) = unwanted {
            let may_answer = quota.refusals < MOST_REFUSALS;
            return if may_answer {
                Some(Sort::Unwanted(verdict))
            } else {
                shed(&mut counters.shed_over_credit)
            };
        }
        let live = head.time_ms + LIVE_MS > self.now_ms;
        if held {
            let allowed = !live && self.may_repeat && quota.repeated < self.allowance;
            if allowed { Some(Sort::Repeated) } else { shed(&mut counters.shed_duplicates) }
        } else if live {
            Some(Sort::Live)
        } else if !self.trust.covers_free(head.window()) {
            shed(&mut counters.shed_uncompared)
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
fn unenrolled(roll: &Roll, head: ReadingHead) -> Option<Verdict> {
    match roll.run(head.seat.index) {
        Some(run) if run.covers(head.window()) => None,
        Some(run) if run.moved && head.window() >= run.until => Some(Verdict::Moved),
        _ => Some(Verdict::Refused(Refusal::NotEnrolled)),
    }
}
