//! How readings get from tenures into files.
//!
//! Time is *cut* into periods for all feeders at once, which only fixes the bounds of files. Each feeder's part of a
//! period is then sealed by itself: a tenure lasts until all that one of its holders has of it is in a listed file. So
//! a pair that is away keeps its tenures, and holds nobody else up.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use nordlicht_wire::{FeederId, Window};
use serde::{Deserialize, Serialize};

use super::logs::common;
use super::{Catalogue, File, FileId, SPAN_WINDOWS, Tenure};
use crate::ClusterTime;
use crate::ranges::overlap;

/// For each gateway: several times the files that it is given to seal at once.
const ABANDONED_KEPT: usize = 64;

/// The bounds of the periods that have no file to tell them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cuts {
    /// A period ends at each multiple of this. It is 0 until a leader has said.
    pub period_windows: u64,
    /// Where else one ends.
    others: BTreeSet<Window>,
}

/// What a gateway that was away may yet add to.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Awaited {
    pub start: Window,
    pub end: Window,
    /// None stands for all.
    #[serde(default)]
    pub feeders: Option<BTreeSet<FeederId>>,
}

impl Awaited {
    pub fn windows(&self) -> Range<Window> {
        self.start..self.end
    }

    pub fn has_feeder(&self, feeder: FeederId) -> bool {
        self.feeders.as_ref().is_none_or(|feeders| feeders.contains(&feeder))
    }
}

impl Catalogue {
    /// No feeder has a tenure before this window.
    pub fn sealed_until(&self) -> Window {
        self.tenures.iter().flatten().map(|it| it.windows.start).fold(self.cut_until, Window::min)
    }

    /// The same for some feeders.
    pub fn sealed_until_for(&self, feeders: &[FeederId]) -> Window {
        let tenures = feeders.iter().flat_map(|feeder| self.tenures(*feeder));
        tenures.map(|it| it.windows.start).fold(self.cut_until, Window::min)
    }

    /// Whether no log answers for any of the feeder's `windows`.
    pub fn is_sealed(&self, feeder: FeederId, windows: &Range<Window>) -> bool {
        windows.end <= self.cut_until && self.tenures_in(feeder, windows).next().is_none()
    }

    pub fn tenures_in(&self, feeder: FeederId, windows: &Range<Window>) -> impl Iterator<Item = &Tenure> {
        self.tenures(feeder).iter().filter(move |tenure| overlap(&tenure.windows, windows))
    }

    /// The bounds of any file that has this window. Time that is not cut yet goes by spans.
    pub fn period_of(&self, window: Window) -> Range<Window> {
        let (earlier, later) = self.periods.around(window);
        if let Some(period) = earlier.clone().filter(|it| it.contains(&window)) {
            return period;
        }
        let cell = |length: u64| window.minus(window.0 % length)..window.plus(length - window.0 % length);
        if window >= self.cut_until {
            return cell(SPAN_WINDOWS);
        }
        let (cell, cuts) = (cell(self.cuts.period_windows.max(SPAN_WINDOWS)), &self.cuts.others);
        let starts = cuts.range(..=window).next_back().copied().into_iter().chain(earlier.map(|it| it.end));
        let ends = cuts.range(window.plus(1)..).next().copied().into_iter().chain(later);
        starts.fold(cell.start, Window::max)..ends.fold(cell.end.min(self.cut_until), Window::min)
    }

    /// The tags of the files that the gateway was to seal, and that will never be listed.
    pub fn abandoned_by(&self, gateway: u16) -> Vec<Range<u64>> {
        let own = self.disks.get(&gateway).into_iter().flat_map(|disk| &disk.abandoned);
        let of_all = self.abandoned.iter().map(|attempt| attempt << 16..(attempt + 1) << 16);
        own.map(|id| id.tag..id.tag + 1).chain(of_all).collect()
    }

    /// Adds the files of the period that ends at `until`, and takes them for all that any log had before then.
    pub fn seal(&mut self, until: Window, files: Vec<File>) {
        self.take_over(until, files);
        self.end_tenures_before(until);
    }

    pub(super) fn cut(&mut self, until: Window, period_windows: u64) {
        self.cuts.period_windows = period_windows;
        let mut others = std::mem::take(&mut self.cuts.others);
        others.extend(Some(self.cut_until).filter(|it| it.0 % period_windows.max(SPAN_WINDOWS) != 0));
        others.retain(|cut| *cut >= self.kept_from && !self.periods.begins_at(*cut));
        (self.cuts.others, self.cut_until) = (others, self.cut_until.max(until));
    }

    pub(super) fn abandon(&mut self, id: FileId) {
        for sealer in self.drafts.remove(&id).unwrap_or_default() {
            if let Some(abandoned) = self.disks.get_mut(&sealer).map(|disk| &mut disk.abandoned) {
                abandoned.push_back(id);
                abandoned.drain(..abandoned.len().saturating_sub(ABANDONED_KEPT));
            }
        }
    }

    /// The file is being listed. A catalogue from a backup may have it as a draft, or have given it up.
    pub(super) fn accept(&mut self, id: FileId) {
        if self.drafts.remove(&id).is_none() {
            self.disks.values_mut().for_each(|disk| disk.abandoned.retain(|it| *it != id));
        }
    }

    /// See [`super::Change::Filed`].
    pub(super) fn take_filed(
        &mut self,
        at: ClusterTime,
        windows: &Range<Window>,
        feeders: &[FeederId],
        file: Option<&File>,
        sources: &[u16],
    ) {
        if let Some(file) = file {
            // Its sealers may be deleting it, so no tenure ends for it.
            if !self.drafts.contains_key(&file.id) || !self.can_adopt(file.id) {
                return;
            }
            self.adopt(at, file);
            if self.files_in(windows).any(|it| it.holders.is_empty()) {
                self.note_made_up(windows);
            }
        }
        for &feeder in feeders {
            for tenure in Vec::from_iter(self.tenures_in(feeder, windows).cloned()) {
                let sealed = common(&tenure.windows, windows);
                for &holder in tenure.holders.iter().filter(|it| !sources.contains(it)) {
                    if self.trimmable(holder) < sealed.end {
                        self.await_gateway(holder, &sealed, Some(&[feeder]));
                    }
                }
            }
            let Some(tenures) = Arc::make_mut(&mut self.tenures).get_mut(usize::from(feeder)) else {
                continue;
            };
            for tenure in std::mem::take(tenures) {
                let Range { start, end } = tenure.windows;
                if overlap(&tenure.windows, windows) && tenure.holders.iter().any(|it| sources.contains(it)) {
                    let left =
                        [start..windows.start, windows.end..end].into_iter().filter(|it| !it.is_empty());
                    tenures.extend(left.map(|windows| Tenure { windows, ..tenure.clone() }));
                } else {
                    tenures.push(tenure);
                }
            }
        }
    }

    pub(super) fn end_tenures_before(&mut self, until: Window) {
        if self.tenures.iter().flatten().any(|it| it.windows.start < until) {
            for tenures in Arc::make_mut(&mut self.tenures) {
                tenures.iter_mut().for_each(|it| it.windows.start = it.windows.start.max(until));
                tenures.retain(|it| !it.windows.is_empty());
            }
        }
    }

    /// `feeders` are as in [`Awaited`].
    pub(super) fn await_gateway(
        &mut self,
        gateway: u16,
        windows: &Range<Window>,
        feeders: Option<&[FeederId]>,
    ) {
        let Range { start, end } = *windows;
        let awaited = self.awaited.entry(gateway).or_insert(Awaited { start, end, feeders: Some([].into()) });
        (awaited.start, awaited.end) = (awaited.start.min(start), awaited.end.max(end));
        match (&mut awaited.feeders, feeders) {
            (Some(known), Some(feeders)) => known.extend(feeders),
            (known, _) => *known = None,
        }
    }

    /// All that the gateway's log has before `until` is in listed files.
    pub(super) fn advance(&mut self, gateway: u16, until: Window) {
        self.disks.entry(gateway).and_modify(|disk| disk.log_sealed_until = disk.log_sealed_until.max(until));
        self.awaited.entry(gateway).and_modify(|it| it.start = it.start.max(until));
        self.awaited.retain(|_, it| it.start < it.end);
    }
}
