//! What a coordinator saves about the time, in the file of its log.

use nordlicht_core::{ClusterTime, WallTime};
use serde::{Deserialize, Serialize};

/// How far a mark lies ahead of the cluster time at which it is made.
pub const MARK_AHEAD_US: u64 = 700_000;
/// A mark is out of date at once when the wall clock has stepped by more.
const STEP_US: u64 = 50_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeMark {
    /// Cluster time will not have passed this before the next mark is saved.
    pub not_before: ClusterTime,
    /// Cluster time minus the wall clock, which cancels the steps that the wall clock has made.
    pub offset_us: i64,
    /// When the coordinator was last part of a majority that had caught up.
    pub in_majority: ClusterTime,
}

impl TimeMark {
    /// What the wall clock showed. None for the default.
    pub fn saved_at(&self) -> Option<WallTime> {
        Some(WallTime(
            self.not_before.0.checked_sub(MARK_AHEAD_US)?.wrapping_sub(self.offset_us.cast_unsigned()),
        ))
    }

    /// Whether it should be saved without waiting: the wall clock has stepped, or a majority has just been joined.
    pub fn outdates(&self, saved: &Self) -> bool {
        self.offset_us.abs_diff(saved.offset_us) > STEP_US
            || self.in_majority.0.abs_diff(saved.in_majority.0) > MARK_AHEAD_US
    }
}
