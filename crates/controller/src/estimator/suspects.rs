//! Members that have no say in a poll, so that they hold no step back. The census counts them all the same.

use super::members::{Feeder, Member, Members};
use super::record::{FeederRecord, Suspects};
use super::{MANY_MEMBERS, NEAR_MHZ};

/// Of the members heard, in percent. Fewer frozen ones hold no step back. More are no minority.
const FROZEN_SHARE: std::ops::RangeInclusive<usize> = 10..=60;
/// So many votes in a row speak for a whole feeder. That is far sooner than each member votes again.
const FEEDER_VOTES: u32 = 16;
/// By then the slower meters have seen the same step.
const FEEDER_DISSENT_US: u64 = 10_000;

impl Member {
    /// A dissenter counts again once it agrees, and a frozen meter with its next new value.
    #[inline]
    pub fn abstains(&self, feeder: &Feeder, estimate_mhz: u16, suspects: Suspects) -> bool {
        let (own, feeder) = (&self.record, &feeder.record);
        let is_far = own.far_votes > 0 && self.mhz.abs_diff(estimate_mhz) > NEAR_MHZ;
        let is_frozen = || {
            own.looks_frozen || (feeder.repeats >= FEEDER_VOTES && self.mhz == feeder.mhz && own.is_noisy())
        };
        (is_far && (own.is_dissenter || feeder.dissents_in(self.sampled_us)))
            || (suspects != Suspects::Dissenters && is_frozen())
            || (suspects == Suspects::AndBehind && own.is_behind)
    }

    /// Whether it would have repeated its feeder's frozen value, had it not been resting.
    pub fn rests_frozen(&self, feeder: &Feeder, suspects: Suspects) -> bool {
        suspects != Suspects::Dissenters && feeder.record.repeats >= FEEDER_VOTES && self.record.is_noisy()
    }
}

impl FeederRecord {
    /// Whether it is far from the estimate as a whole, and no dissenter yet.
    #[inline]
    pub(super) fn strays(&self) -> bool {
        self.far_votes >= FEEDER_VOTES && !self.is_dissenter
    }
}

impl Members {
    #[inline]
    pub fn abstains(&self, row: &Member, suspects: Suspects) -> bool {
        row.abstains(&self.feeders[usize::from(row.feeder)], self.estimate_mhz, suspects)
    }

    /// Names the dissenters, if two fifths of the members heard agree with the estimate, and no side
    /// of it has half.
    /// Returns the number of suspects, and the ways in which to take each poll, the more suspicious first.
    pub fn judge(&mut self) -> (u32, &'static [Suspects]) {
        let (mut heard, mut suspects, mut sides) = (0, 0, [0; 2]);
        for row @ Member { record, .. } in self.heard() {
            heard += 1;
            suspects += usize::from(self.abstains(row, Suspects::AndBehind));
            sides[usize::from(record.is_above)] += usize::from(record.far_votes > 0);
        }
        if (1..heard).contains(&(2 * sides[0].max(sides[1]))) && 5 * (sides[0] + sides[1]) < 3 * heard {
            // One far vote may be of a step that is not proven yet.
            self.rows.iter_mut().for_each(|row| row.record.is_dissenter |= row.record.far_votes >= 2);
        }
        let ways: &[_] =
            match (FROZEN_SHARE.contains(&(100 * suspects / heard.max(1))), heard >= MANY_MEMBERS) {
                (false, _) => &[Suspects::Dissenters],
                (true, true) => &[Suspects::AndBehind, Suspects::Dissenters],
                (true, false) => &[Suspects::AndBehind, Suspects::AndFrozen, Suspects::Dissenters],
            };
        (suspects as u32, ways)
    }

    /// Names the feeders that dissent: feeders with most of the members that run have agreed since these began to stray.
    /// A feeder that has been silent since then may have tripped with a true step, so its last vote says nothing.
    pub fn judge_feeders(&mut self) {
        self.has_stray_feeder = false;
        if !self.feeders.iter().any(|it| it.record.strays()) {
            return;
        }
        let agreeing = self.feeders.iter().filter(|it| it.record.far_votes == 0);
        let mut agreeing = Vec::from_iter(agreeing.map(|it| (it.record.agreed_us, it.running)));
        agreeing.sort_unstable();
        let (all, mut newer) = (self.feeders.iter().map(|it| it.running).sum::<u32>(), 0);
        let makes_majority = |(_, running): &(u64, u32)| {
            newer += running;
            2 * newer > all
        };
        let Some((agreed_us, _)) = agreeing.into_iter().rev().find(makes_majority) else { return };
        for it in self.feeders.iter_mut().map(|feeder| &mut feeder.record) {
            it.is_dissenter |= it.strays() && agreed_us >= it.far_since_us + FEEDER_DISSENT_US;
        }
    }
}
