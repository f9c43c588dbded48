//! The feeders that are left when others fall silent.
//!
//! A trip with a true step sends the same votes as a stall beside feeders of liars. Only the weight of the feeders that
//! are left tells the two apart, and that weight is a count, where a poll is a sample.

use super::members::Members;

/// More than the quarter that may lie, by what chance adds to their share of the members.
const MORE_THAN_LIARS: f32 = 0.275;
/// A feeder whose members mostly agree with the estimate seldom gives so many far votes in a row.
const FEEDER_RUN: u32 = 8;
/// With so many in all, no more than a tenth of those feeders' members can still agree.
const ALL_RUNS: u32 = 150;

impl Members {
    /// Whether the feeders that are still heard could all be liars, if they move the estimate to `mhz`. That is only
    /// asked while many members are silent: a poll `excuses_many`, or no longer lists them.
    pub fn are_too_few_for(&self, mhz: u16, excuses_many: bool, now_us: u64) -> bool {
        let (mut all, mut running, mut moved) = (0, 0, 0);
        for feeder in &self.feeders {
            let (weight, last_mhz) = (feeder.weight(now_us), feeder.record.mhz);
            (all, running) = (all + weight, running + feeder.running);
            moved += weight * u32::from(last_mhz.abs_diff(mhz) < last_mhz.abs_diff(self.estimate_mhz));
        }
        (excuses_many || 8 * (all - running) > running) && (moved as f32) < MORE_THAN_LIARS * all as f32
    }

    /// Whether the feeders that are far from the estimate as a whole have more members than may lie.
    pub fn are_too_many_to_lie(&self, now_us: u64) -> bool {
        let (mut all, mut far, mut runs) = (0, 0, 0_u32);
        for feeder in &self.feeders {
            all += feeder.weight(now_us);
            if feeder.record.far_votes >= FEEDER_RUN {
                (far, runs) = (far + feeder.running, runs.saturating_add(feeder.record.far_votes));
            }
        }
        runs >= ALL_RUNS && far as f32 >= MORE_THAN_LIARS * all as f32
    }
}
