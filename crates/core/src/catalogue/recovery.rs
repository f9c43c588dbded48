//! What the catalogue records of the roster's recovery after a restore, so that aggregators can mark their answers.
//!
//! Both marks are [`Miscount`]s of [every feeder](Miscount::EVERY_FEEDER), since stored catalogues have no room for a field.

use std::ops::Range;
use std::sync::Arc;

use nordlicht_wire::{FeederId, RegionId, Window};
use serde::{Deserialize, Serialize};

use super::untracked::open_from;
use super::{Catalogue, Miscount};
use crate::ranges::overlap;

/// The end of the miscount that lasts until the roster is recovered.
pub(super) const AWAITED: Window = Window(Window::NEVER.0 - 1);

/// What a recovery has found out about the time since the backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Finding {
    /// Disks that have outlived the backup had the roster, so that time's answers need no mark.
    Whole,
    /// The gateways' disks may have gone back with the coordinators', or the two with the last enrolment may be missing.
    /// That time is in doubt until the operator resumes.
    MayHaveGoneBack,
    /// No disk had the last roster, or stored readings may be of a later one than any disk had. So that time is in doubt for good.
    NoRoster,
}

impl Miscount {
    /// Among its feeders, this one stands for all, even those that the roster lacks.
    pub const EVERY_FEEDER: FeederId = FeederId::MAX;

    pub fn of_every_feeder(windows: Range<Window>, regions: usize) -> Self {
        let regions = (0..=RegionId::MAX).take(regions).collect();
        Self { windows, feeders: [Self::EVERY_FEEDER].into(), regions, ..Self::default() }
    }
}

impl Catalogue {
    /// Whether the roster is a backup's, and its recovery has yet to end.
    pub fn awaits_roster(&self) -> bool {
        self.recalled.miscounts.iter().any(|it| it.windows.end == AWAITED)
    }

    /// Whether the cluster was rebuilt from the archive, and has not been restored since.
    pub fn is_just_rebuilt(&self) -> bool {
        self.inherited.is_some() && self.undone().last().is_some_and(|it| it.start < self.founded.window())
    }

    /// Whether any feeder may have had other devices in `windows` than the roster says.
    pub fn doubts_roster(&self, windows: &Range<Window>) -> bool {
        self.recalled.miscounts(windows).any(|it| it.feeders.contains(&Miscount::EVERY_FEEDER))
    }

    /// The end of the last time whose roster no disk had after a restore. No order lifts that doubt, so it lasts for as
    /// long as readings of that time are kept.
    pub fn roster_lost_until(&self) -> Option<Window> {
        let lost = self.recalled.miscounts.iter().filter(|it| it.feeders.contains(&Miscount::EVERY_FEEDER));
        lost.map(|it| it.windows.end).filter(|end| *end != AWAITED && *end > self.kept_from).max()
    }

    /// Whether no disk had the last roster after the last restore. A rebuild has the archive's.
    pub fn has_lost_roster(&self) -> bool {
        let is_doubted =
            self.undone().last().is_some_and(|it| self.doubts_roster(&(it.start..it.start.plus(1))));
        is_doubted && !self.awaits_roster() && !self.is_just_rebuilt()
    }

    /// Whether the last recovery has found [`Finding::MayHaveGoneBack`], and the operator has yet to resume.
    pub fn may_have_lost_roster(&self) -> bool {
        !self.awaits_roster() && self.undone().last().is_some_and(|it| !self.recalled.tells_of(it))
    }

    /// The roster of a cluster with so many `regions` may lack any enrolment from this window on.
    pub fn await_roster(&mut self, from: Window, regions: usize) {
        let from = self.end_wait_for_roster().map_or(from, |earlier| earlier.windows.start.min(from));
        Arc::make_mut(&mut self.recalled).miscounts.push(Miscount::of_every_feeder(from..AWAITED, regions));
    }

    /// The recovery has ended in window `until`.
    pub fn settle_roster(&mut self, version: u64, until: Window, finding: Finding) {
        let Some(awaited) = self.end_wait_for_roster() else { return };
        let windows = awaited.windows.start..until.max(self.undone().last().map_or(until, |it| it.end));
        Arc::make_mut(&mut self.recalled).miscounts.extend(match finding {
            Finding::Whole => Some(Miscount { windows, ..Miscount::default() }),
            Finding::MayHaveGoneBack => None,
            Finding::NoRoster => Some(Miscount { windows, ..awaited }),
        });
        self.version = version;
    }

    /// Ends the doubt of [`Finding::MayHaveGoneBack`].
    pub fn accept_undone_time(&mut self, version: u64) {
        if let Some(windows) = self.undone().last().filter(|it| !self.recalled.tells_of(it)).cloned() {
            Arc::make_mut(&mut self.recalled).miscounts.push(Miscount { windows, ..Miscount::default() });
            self.version = version;
        }
    }

    fn end_wait_for_roster(&mut self) -> Option<Miscount> {
        Arc::make_mut(&mut self.recalled).miscounts.extract_if(.., |it| it.windows.end == AWAITED).last()
    }

    /// The feeders from the `first` on were made after the backup, and have just got their tenures. They may have readings of
    /// all the time since, so whatever has put every other feeder in doubt for that time holds for them too.
    pub fn adopt_feeders(&mut self, first: usize) {
        let Some(awaited) = self.recalled.miscounts.iter().find(|it| it.windows.end == AWAITED) else {
            return;
        };
        let (since, new) =
            (open_from(awaited.windows.start)..Window::NEVER, Vec::from_iter(self.feeders().skip(first)));
        for tenure in Arc::make_mut(&mut self.tenures).iter_mut().skip(first).flatten() {
            tenure.windows.start = tenure.windows.start.min(since.start).max(self.cut_until);
        }
        let is_of_all = |feeders: &[FeederId], windows: &Range<Window>| {
            feeders.len() == first
                && overlap(windows, &since)
                && feeders.last().is_none_or(|last| usize::from(*last) < first)
        };
        for doubt in &mut self.unvouched {
            if is_of_all(&doubt.feeders, &doubt.windows) {
                doubt.feeders.extend(&new);
            }
        }
        for loss in self.losses.iter_mut().filter(|it| !it.sealed && !it.is_withdrawn()) {
            if is_of_all(&loss.feeders, &loss.windows) {
                let lost = Vec::from_iter(loss.tenures.iter().filter(|it| it.0 == 0).map(|it| it.1.clone()));
                loss.tenures
                    .extend(new.iter().flat_map(|feeder| lost.iter().map(|it| (*feeder, it.clone()))));
                loss.feeders.extend(&new);
            }
        }
    }
}
