//! Keeps an enrolment from giving away the seats of one that a restore has undone.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use nordlicht_core::Roster;
use nordlicht_core::ranges::overlap;
use nordlicht_core::roster::Seatings;
use nordlicht_wire::{FeederId, SeatId, Window};
use serde::{Deserialize, Serialize};

use super::{Cluster, State, push_bounded};

/// The first seats of the newest enrolments that hold from the same window as the one before, so that no term tells them apart.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Seams(Arc<VecDeque<(FeederId, SeatId)>>);

impl Seams {
    /// One enrolment has made `new` of `old`.
    pub(super) fn note(&mut self, old: &Roster, new: &Roster) {
        for (feeder, roll) in (0..=FeederId::MAX).zip(old.feeders()).filter(|it| it.1.seats() > 0) {
            let from = |seat| Some(new.table(feeder)?.term(seat)?.from);
            if from(roll.seats()).is_some_and(|it| from(roll.seats() - 1) == Some(it)) {
                push_bounded(&mut self.0, (feeder, roll.seats()), Seatings::KEPT);
            }
        }
    }

    pub fn all(&self) -> BTreeSet<(FeederId, SeatId)> {
        self.0.iter().copied().collect()
    }
}

impl State {
    /// What speaks against an enrolment, if it gives the seats of an undone one otherwise.
    pub(super) fn objection_to_seats(&self, old: &Roster, new: &Roster) -> Option<String> {
        let (feeder, seats) = self.additions.undone_seatings.broken_by(old, new)?;
        Some(format!(
            "a restore has undone an enrolment of {} device(s) on feeder {feeder}, whose stored readings this one would \
             give to others; repeat the undone enrolments first, in their order",
            seats.len()
        ))
    }

    /// Whether the last restore came with a loss of disks, no memo tells of its time, and nothing else checks the next
    /// enrolment. The archive's roster checks all but the first. Without an archive, the `resume` ends the repeats.
    pub fn has_untold_seatings(&self) -> bool {
        let Some(Cluster { catalogue, roster, map, .. }) = &self.cluster else { return false };
        // A rebuilt cluster knows the undone times of its former life, but has its roster from the archive.
        let rebuilt = catalogue.inherited.map(|_| catalogue.founded.window());
        let is_untold = |undone: &Range<Window>| {
            Some(undone.start) >= rebuilt
                && !catalogue.recalled.tells_of(undone)
                && catalogue.losses.iter().any(|it| overlap(&it.windows, undone))
        };
        let is_unchecked = roster.version <= self.additions.dates.restored()
            || catalogue.unaudited.end == Window::NEVER
            || catalogue.unasked.is_some() && map.settings.restored_to.is_some();
        is_unchecked && catalogue.undone().last().is_some_and(is_untold)
    }
}
