//! Shortfalls: readings that were published in windows, and that the sealed files lack.
//!
//! A disk that has gone back to an old snapshot can pass every check, if the coordinators have gone back too. The
//! aggregators' counts are then the only evidence. So the aggregators hold each final count against what was published,
//! and the catalogue names the difference as a loss. `journal/no-count-falls.md` has the reasons.

use std::ops::Range;

use nordlicht_wire::{FeederId, RegionId, Window};
use serde::{Deserialize, Serialize};

use super::untracked::open_from;
use super::{Catalogue, Loss, Surplus};
use crate::ClusterTime;
use crate::ranges::{overlap, without};

/// What an aggregator has found by holding a region's sealed files against its published windows.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Comparison {
    pub region: RegionId,
    /// The windows in which each feeder's files lack readings, and that no loss names yet.
    pub shortfalls: Vec<(FeederId, Range<Window>)>,
    /// The surpluses whose windows lack the flag `late`.
    pub surpluses: Vec<Surplus>,
    /// The catalogue's [uncompared time](Catalogue::uncompared), once both lists are empty.
    pub compared: Option<Range<Window>>,
}

impl Comparison {
    /// Whether the catalogue has something to learn from it.
    pub fn has_findings(&self) -> bool {
        !self.shortfalls.is_empty() || !self.surpluses.is_empty()
    }
}

impl Catalogue {
    /// False before format 6, and in a replica.
    pub fn takes_comparisons(&self) -> bool {
        self.additions.as_ref().is_some_and(|it| it.takes_comparisons)
    }

    /// Names a possible loss. It extends an earlier one of the same feeders, since shortfalls are found 10 s at a time.
    pub(super) fn name_shortfalls(&mut self, at: ClusterTime, shortfalls: &[(FeederId, Range<Window>)]) {
        // An old snapshot lacks all that came later too, and a crash takes the aggregators' last counts along.
        let to_restore = |(feeder, windows): &(FeederId, Range<Window>)| {
            let restored = self.undone_around(windows).map(|undone| undone.end.min(at.window()));
            (*feeder, windows.start..restored.fold(windows.end, Window::max))
        };
        let mut loss = Loss::new(at, shortfalls.iter().map(to_restore));
        let extends = |old: &Loss| old.feeders == loss.feeders && !old.contested && self.is_lasting(old);
        if let Some(old) = self.losses.iter().rposition(extends).map(|place| self.losses.remove(place)) {
            loss.name([old.parts(), loss.parts()].concat());
        }
        self.add_told_loss(loss);
    }

    /// The undone times in which readings of `windows` may have been acked.
    fn undone_around(&self, windows: &Range<Window>) -> impl Iterator<Item = &Range<Window>> {
        self.undone().iter().filter(|undone| overlap(&(open_from(undone.start)..undone.end), windows))
    }

    /// Whether a final count of `windows` may be from files that a restore has left short. Earlier counts may have been
    /// too few to show that for these very windows.
    pub fn doubts_counts(&self, windows: &Range<Window>) -> bool {
        let may_be_lost = |loss: &Loss| overlap(&loss.windows, windows) && self.is_lasting(loss);
        self.undone_around(windows).next().is_some()
            && (self.awaits_comparison(windows) || self.losses.iter().any(may_be_lost))
    }

    /// Whether one loss names all of the feeder's `windows`.
    pub fn has_lost_all(&self, feeder: FeederId, windows: &Range<Window>) -> bool {
        let all = [(windows.start, windows.end)];
        let mut own = self.losses.iter().filter(|loss| loss.touches(feeder, windows));
        own.any(|loss| without(&all, &loss.ranges()).is_empty())
    }

    /// Whether the feeder has a file of `windows` that was sealed before the restore of that time. The restore can't have
    /// changed that file, so a window that was counted from it needs no second count, unless an earlier restore had left
    /// that count in doubt.
    pub fn has_file_from_before_restore(&self, feeder: FeederId, windows: &Range<Window>) -> bool {
        let restored = self.undone_around(windows).map(|undone| undone.end).min().unwrap_or(Window::NEVER);
        !self.awaits_earlier_comparison()
            && self.counted_files(feeder, windows).any(|file| Window::of_ms(file.id.attempt()) < restored)
    }
}
