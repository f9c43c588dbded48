//! Closing sealed time, after which its totals can't change.
//!
//! A feeder's time is closed once it is sealed and no log or file is known that may add to it. That is never taken back. A
//! file that turns up for closed time all the same is kept, and is *late*: readers get its readings, and no total does.

use std::collections::BTreeMap;
use std::ops::Range;

use nordlicht_wire::{FeederId, Window};
use serde::{Deserialize, Serialize};

use super::{Catalogue, File, Loss};
use crate::ClusterTime;
use crate::ranges::{contains, hull, merged, without};

/// As [`merged`] makes them.
type Times = Vec<(Window, Window)>;

/// Each feeder's closed times, which only grow.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Closed {
    times: Times,
    /// Parts of those, each with the feeders for which just these are still open, in rising order.
    open: Vec<(Times, Vec<FeederId>)>,
}

impl Closed {
    /// The times that are closed for all of these feeders.
    pub fn of(&self, feeders: &[FeederId]) -> Times {
        let own = self.open.iter().filter(|(_, all)| feeders.iter().any(|it| all.binary_search(it).is_ok()));
        own.fold(self.times.clone(), |closed, (open, _)| without(&closed, open))
    }
}

impl Catalogue {
    /// Whether all of `windows` is closed for all of these feeders.
    pub fn is_closed(&self, feeders: &[FeederId], windows: &Range<Window>) -> bool {
        contains(&self.closed.of(feeders), windows)
    }

    /// Whether the feeder's totals of `windows` are those of its [counted files](Self::counted_files) for good. What is
    /// lost may yet turn up, and then counts, so a loss keeps its whole period open for its feeders.
    pub fn is_final(&self, feeder: FeederId, windows: &Range<Window>) -> bool {
        self.is_closed(&[feeder], windows) && !self.has_lost(feeder, &self.whole_periods(windows))
    }

    /// The files that make up the feeder's totals of `windows`. A damaged one is left out once it has been salvaged.
    pub fn counted_files(&self, feeder: FeederId, windows: &Range<Window>) -> impl Iterator<Item = &File> {
        let counts =
            |file: &&File| !self.late.contains(&file.id) && !self.damage.salvaged.contains_key(&file.id);
        self.files_in(windows).filter(move |file| file.has_feeder(feeder)).filter(counts)
    }

    /// What would be closed after [`super::Change::Close`].
    pub fn closable(&self, within: &Range<Window>) -> Closed {
        if self.has_unlisted() {
            return Closed::clone(&self.closed);
        }
        let periods = |all: &mut dyn Iterator<Item = Range<Window>>| {
            let cut = all.map(|it| it.start..it.end.min(self.cut_until)).filter(|it| !it.is_empty());
            merged(cut.map(|it| self.whole_periods(&it)).map(|it| (it.start, it.end)))
        };
        let outside = [Window(0)..within.start, within.end..Window::NEVER];
        let in_doubt = self.untracked.windows().chain(&self.unasked).chain([&self.unaudited]).chain(&outside);
        let for_all = self.awaited.values().filter(|it| it.feeders.is_none()).map(|it| it.windows());
        let sure =
            without(&merged([(Window(0), self.cut_until)]), &periods(&mut in_doubt.cloned().chain(for_all)));
        let times = merged(sure.iter().chain(&self.closed.times).copied());
        if times == self.closed.times && self.closed.open.is_empty() {
            return Closed { times, open: Vec::new() };
        }
        let mut open = BTreeMap::<Times, Vec<FeederId>>::new();
        for (feeder, tenures) in (0..=FeederId::MAX).zip(self.tenures.iter()) {
            let awaited = self.awaited.values().filter(|it| it.has_feeder(feeder)).map(|it| it.windows());
            let unvouched = self.unvouched.iter().filter(|it| it.feeders.binary_search(&feeder).is_ok());
            let logged = tenures.iter().map(|it| &it.windows).chain(unvouched.map(|it| &it.windows));
            let due = without(&sure, &periods(&mut logged.cloned().chain(awaited)));
            let left = without(&without(&times, &self.closed.of(&[feeder])), &due);
            if !left.is_empty() {
                open.entry(left).or_default().push(feeder);
            }
        }
        Closed { times, open: Vec::from_iter(open) }
    }

    /// Lists a file that may have new readings, and changes no final total.
    ///
    /// A file is late for all of its feeders or for none. Sealing keeps the two kinds apart, but a file that other
    /// coordinators had sealed can have both. It is late then, so the totals of its open feeders may lack readings.
    pub(super) fn adopt(&mut self, at: ClusterTime, file: &File) {
        let windows = file.id.windows();
        let open = Vec::from_iter(file.feeders.iter().copied().filter(|it| !self.is_final(*it, &windows)));
        if self.list(file) && open.len() < file.feeders.len() && self.late.insert(file.id) {
            self.add_loss(Loss::new(at, open.into_iter().map(|feeder| (feeder, windows.clone()))));
        }
    }

    /// Widened to the periods that its ends lie in.
    fn whole_periods(&self, windows: &Range<Window>) -> Range<Window> {
        hull(&self.period_of(windows.start), &self.period_of(windows.end.minus(1)))
    }
}
