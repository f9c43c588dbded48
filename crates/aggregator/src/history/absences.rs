//! Why a region has no windows of some time. Only evidence makes a time `off` or `deleted`; all other is unknown.

use std::collections::BTreeSet;
use std::ops::Range;

use nordlicht_api::reply::{GapCause, Step};
use nordlicht_core::catalogue::{Catalogue, File, FileId};
use nordlicht_core::message::history::Absences;
use nordlicht_core::ranges::{contains, merged, without};
use nordlicht_wire::{FeederId, Window};

use crate::Copies;

/// Beyond it the oldest but the first are forgotten, and become unknown.
const MAX_RANGES: usize = 50_000;

pub trait Causes {
    /// Takes what `other` knows, and returns the times that were not known to be off.
    fn learn(&mut self, other: &Absences) -> Vec<Range<Window>>;
    fn is_off(&self, windows: &Range<Window>) -> bool;
    /// The parts of a time that has no windows of `step`, in rising order.
    fn causes(&self, step: Step, windows: Range<Window>) -> Vec<(Range<Window>, GapCause)>;
}

/// The times that are off, less those of any of the `files` that was not taken into account.
fn off_despite(absences: &Absences, files: &BTreeSet<FileId>) -> Vec<(Window, Window)> {
    let late = files.difference(&absences.files).filter(|id| id.from < absences.sealed_until);
    without(&absences.off, &merged(late.map(|id| (id.from, id.until))))
}

/// What the catalogue knows of the feeders' readings in `times`, by its periods from `version` on.
pub(super) fn grounds(
    catalogue: &Catalogue,
    (feeders, version): (&[FeederId], u64),
    times: &[(Window, Window)],
) -> Absences {
    let reaches = |windows: Range<Window>| {
        let next = times.get(times.partition_point(|(_, end)| *end <= windows.start));
        next.is_some_and(|(start, _)| *start < windows.end)
    };
    let days = catalogue.periods.days().filter(|it| it.summary().version >= version);
    let days = days.filter(|day| day.summary().periods.iter().any(|it| reaches(it.clone())));
    let periods = days.flat_map(|day| day.periods().values());
    let periods = periods.filter(|it| it.version >= version && reaches(it.windows()));
    let files = periods.flat_map(|it| &it.files).filter(|file| feeders.iter().any(|it| file.has_feeder(*it)));
    let files = files.map(|file| file.id).collect();
    Absences { files, sealed_until: catalogue.cut_until, ..Absences::default() }
}

impl Causes for Absences {
    fn learn(&mut self, other: &Absences) -> Vec<Range<Window>> {
        let (ours, theirs) = (off_despite(self, &other.files), off_despite(other, &self.files));
        let new = Vec::from_iter(without(&theirs, &self.off).into_iter().map(|it| it.0..it.1));
        self.off = merged(ours.into_iter().chain(theirs));
        if self.off.len() > MAX_RANGES {
            self.off.drain(1..self.off.len() - MAX_RANGES);
        }
        self.files.extend(&other.files);
        self.sealed_until = self.sealed_until.max(other.sealed_until);
        self.deleted_until = std::array::from_fn(|at| self.deleted_until[at].max(other.deleted_until[at]));
        new
    }

    fn is_off(&self, windows: &Range<Window>) -> bool {
        contains(&self.off, windows)
    }

    fn causes(
        &self,
        step: Step,
        Range { start: mut from, end }: Range<Window>,
    ) -> Vec<(Range<Window>, GapCause)> {
        let (mut parts, first) = (Vec::new(), self.off.partition_point(|(_, until)| *until <= from));
        for &(off_from, off_until) in self.off[first..].iter().chain([&(end, end)]) {
            let deleted_until = self.deleted_until[step as usize].min(off_from);
            for (until, cause) in [
                (deleted_until, GapCause::Deleted),
                (off_from, GapCause::Unknown),
                (off_until, GapCause::Off),
            ] {
                if from < until.min(end) {
                    parts.push((std::mem::replace(&mut from, until.min(end))..from, cause));
                }
            }
            if from >= end {
                break;
            }
        }
        parts
    }
}

/// Finds the times of which the catalogue shows that a region has no readings. It must do so before retention
/// deletes the readings around them, after which nothing does.
#[derive(Default)]
pub struct Survey {
    /// It has no doubt about any earlier time.
    settled_until: Window,
    /// The absences have been held against the catalogue's periods of earlier versions.
    pub(super) checked_until: u64,
    /// For so many feeders.
    pub(super) checked_feeders: usize,
}

impl Survey {
    /// Those that end by `until`.
    pub fn idle(&mut self, copies: &Copies, feeders: &[FeederId], until: Window) -> Vec<(Window, Window)> {
        // New coordinators know nothing until a gateway has shown them its disk.
        let Some(catalogue) = copies.catalogue().filter(|_| copies.present().next().is_some()) else {
            return Vec::new();
        };
        let mut from = self.settled_until.max(catalogue.kept_from);
        let (mut idle, mut settled_until) = (Vec::new(), catalogue.sealed_until_for(feeders).min(until));
        for (start, end) in busy(catalogue, feeders, from..until).into_iter().chain([(until, until)]) {
            let windows = std::mem::replace(&mut from, end)..start.min(until);
            if windows.is_empty() {
                continue;
            } else if catalogue.awaits(&windows) || feeders.iter().any(|it| copies.lacks(*it, &windows)) {
                settled_until = settled_until.min(windows.start);
            } else {
                idle.push((windows.start, windows.end));
            }
        }
        self.settled_until = self.settled_until.max(settled_until);
        idle
    }
}

/// The times that may have readings of the feeders, of those that reach into `windows`.
fn busy(catalogue: &Catalogue, feeders: &[FeederId], windows: Range<Window>) -> Vec<(Window, Window)> {
    let sealed = catalogue.periods.days_in(&windows).flat_map(|day| {
        let is_own =
            |file: &&File| file.id.until > windows.start && feeders.iter().any(|it| file.has_feeder(*it));
        match feeders.iter().any(|it| day.summary().is_in_every_period(*it)) {
            true => day.summary().periods.clone(),
            false => day.files().filter(is_own).map(|file| file.id.windows()).collect(),
        }
    });
    let tenures = feeders.iter().flat_map(|it| catalogue.tenures(*it)).map(|it| it.windows.clone());
    let losses = catalogue.losses.iter().filter(|loss| feeders.iter().any(|it| loss.touches(*it, &windows)));
    let all =
        sealed.filter(|it| it.start < windows.end).chain(tenures).chain(losses.map(|it| it.windows.clone()));
    merged(all.filter(|it| it.end > windows.start).map(|it| (it.start, it.end)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_cut_into_its_causes_and_off_outranks_deleted() {
        let mut absences =
            Absences { deleted_until: [Window(25), Window(0), Window(0)], ..Absences::default() };
        let off = [(0, 10), (20, 22), (30, 35), (35, 40)].map(|(start, end)| (Window(start), Window(end)));
        assert_eq!(absences.learn(&Absences { off: merged(off), ..Absences::default() }).len(), 3);
        assert_eq!(absences.learn(&absences.clone()), []);
        let causes = |step, from, to| {
            let all = absences.causes(step, Window(from)..Window(to)).into_iter();
            Vec::from_iter(all.map(|(windows, cause)| (windows.start.0..windows.end.0, cause)))
        };
        use GapCause::{Deleted, Off, Unknown};
        assert_eq!(
            causes(Step::Window, 5, 45),
            [
                (5..10, Off),
                (10..20, Deleted),
                (20..22, Off),
                (22..25, Deleted),
                (25..30, Unknown),
                (30..40, Off),
                (40..45, Unknown)
            ]
        );
        assert_eq!(causes(Step::Second, 10, 21), [(10..20, Unknown), (20..21, Off)]);
    }
}
