//! Closing sealed time, after which its totals can't change.
//!
//! Time is closed once it is sealed and no log or file is known that may still add to it. That is never taken back. A
//! file that turns up for closed time all the same is kept, and is *late*: readers get its readings, and no total does.

use std::ops::Range;

use nordlicht_wire::{FeederId, Window};

use super::{Catalogue, File, SPAN_WINDOWS};
use crate::ranges::{contains, hull, merged, without};

impl Catalogue {
    /// Whether all of `windows` is closed.
    pub fn is_closed(&self, windows: &Range<Window>) -> bool {
        contains(&self.closed, windows)
    }

    /// Whether the feeder's totals of `windows` are those of its [counted files](Self::counted_files) for good. What is
    /// lost may yet turn up, and then counts, so a loss keeps its whole period open for its feeders.
    pub fn is_final(&self, feeder: FeederId, windows: &Range<Window>) -> bool {
        self.is_closed(windows) && !self.has_lost(feeder, &self.whole_periods(windows))
    }

    /// The files that make up the feeder's totals of `windows`. A damaged one is left out once it has been salvaged.
    pub fn counted_files(&self, feeder: FeederId, windows: &Range<Window>) -> impl Iterator<Item = &File> {
        let counts =
            |file: &&File| !self.late.contains(&file.id) && !self.damage.salvaged.contains_key(&file.id);
        self.files_in(windows).filter(move |file| file.has_feeder(feeder)).filter(counts)
    }

    /// What would be closed after [`super::Change::Close`].
    pub fn closable(&self, from: Window) -> Vec<(Window, Window)> {
        if self.has_unlisted() {
            return self.closed.clone();
        }
        let before = Window(0)..from;
        let open = (self.awaited.values())
            .chain(self.unvouched.iter().map(|it| &it.windows))
            .chain(self.untracked.windows())
            .chain(&self.unasked)
            .chain([&self.unaudited, &before]);
        let open = open.filter(|it| !it.is_empty()).map(|it| self.whole_periods(it));
        let open = merged(open.map(|it| (it.start, it.end)));
        let closable = without(&merged([(Window(0), self.sealed_until)]), &open);
        merged(closable.into_iter().chain(self.closed.iter().copied()))
    }

    /// Whether a file that is added now is late.
    pub(super) fn is_too_late(&self, file: &File) -> bool {
        file.feeders.iter().all(|feeder| self.is_final(*feeder, &file.id.windows()))
    }

    /// Widened to whole spans, and to the periods that its ends lie in.
    fn whole_periods(&self, windows: &Range<Window>) -> Range<Window> {
        let around = |window: Window| {
            let period = self.periods.range(..=window).next_back().map(|(_, period)| period.windows());
            let span = window.minus(window.0 % SPAN_WINDOWS);
            period.filter(|it| it.contains(&window)).unwrap_or(span..span.plus(SPAN_WINDOWS))
        };
        hull(&around(windows.start), &around(windows.end.minus(1)))
    }
}
