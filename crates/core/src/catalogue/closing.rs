//! Closing sealed time, after which its totals can't change.
//!
//! A feeder's time is closed once it is sealed, no log or file is known that may add to it, and no loss of it may yet be withdrawn. A
//! file that turns up for closed time all the same is kept, and is *late*: readers get its readings, and no total does.
//! The time around a loss closes without it, so a file that makes up for the loss is late in part.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use nordlicht_wire::{FeederId, Window};
use serde::{Deserialize, Serialize};

use super::logs::common;
use super::surpluses::ONLY_FLAGS;
use super::{Catalogue, File, FileId, Loss};
use crate::ClusterTime;
use crate::ranges::{contains, hull, merged, overlap, without};

/// As [`merged`] makes them.
type Times = Vec<(Window, Window)>;

/// Each feeder's closed times.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Closed {
    times: Times,
    /// Parts of those, each with the feeders for which just these are still open, in rising order.
    open: Vec<(Times, Vec<FeederId>)>,
}

impl Closed {
    /// No feeder's time from this window on is closed.
    pub(super) fn end(&self) -> Window {
        self.times.last().map_or(Window(0), |(_, until)| *until)
    }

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

    /// Whether all of the feeder's `windows` are closed, but for the periods in which it has a loss.
    pub fn is_closed_but_for_losses(&self, feeder: FeederId, windows: &Range<Window>) -> bool {
        let open = without(&[(windows.start, windows.end)], &self.closed.of(&[feeder]));
        let losses = self.losses.iter().filter(|loss| loss.feeders.binary_search(&feeder).is_ok());
        without(&open, &self.cut_periods(losses.map(|loss| loss.windows.clone()))).is_empty()
    }

    /// Whether a file may have readings of these feeders' `windows` that the final totals lack.
    pub fn has_late(&self, feeders: &[FeederId], windows: &Range<Window>) -> bool {
        self.late.iter().filter(|part| overlap(&part.windows(), windows)).any(|part| {
            let windows = part.windows();
            let mut files = self.files_in(&windows).filter(|file| file.id.tag == part.tag & !ONLY_FLAGS);
            files.any(|file| feeders.iter().any(|feeder| file.has_feeder(*feeder)))
        })
    }

    /// The times for which a new file of the feeder's `windows` is late. In format 4, time was closed in spite of a loss.
    pub fn late_times(&self, feeder: FeederId, windows: &Range<Window>) -> Times {
        let all = [(windows.start, windows.end)];
        let open = without(&all, &self.closed.of(&[feeder]));
        let counts_whole = self.additions.is_none()
            && (!open.is_empty() || self.has_lost(feeder, &self.whole_periods(windows)));
        if counts_whole { Times::new() } else { without(&all, &open) }
    }

    /// The times for which a listed file is late.
    pub fn late_parts(&self, file: FileId) -> Times {
        let [first, end] = [file.from, file.until].map(|from| FileId { from, ..FileId::default() });
        merged(self.late.range(first..end).filter(|it| it.tag == file.tag).map(|it| (it.from, it.until)))
    }

    pub(super) fn set_late_parts(&mut self, file: FileId, times: Times) {
        let part = |(from, until)| FileId { from, until, ..file };
        self.late_parts(file).into_iter().for_each(|old| _ = self.late.remove(&part(old)));
        self.late.extend(times.into_iter().map(part));
    }

    /// Cuts `windows` so that each file counts for all of a part, or for none.
    pub fn alike_parts(&self, windows: &Range<Window>) -> Vec<Range<Window>> {
        let late = self.files_in(windows).flat_map(|file| self.late_parts(file.id));
        let cuts = late.flat_map(<[Window; 2]>::from).filter(|cut| windows.contains(cut));
        let cuts = Vec::from_iter(BTreeSet::from_iter(cuts.chain([windows.start, windows.end])));
        cuts.windows(2).map(|pair| pair[0]..pair[1]).collect()
    }

    /// Whether the file has both closed and open time of its feeders.
    pub(super) fn is_partly_closed(&self, file: &File) -> bool {
        let windows = file.id.windows();
        let has_closed =
            |it: &FeederId| self.closed.of(&[*it]).iter().any(|it| overlap(&(it.0..it.1), &windows));
        !self.is_closed(&file.feeders, &windows) && file.feeders.iter().any(has_closed)
    }

    /// Whether its [counted files](Self::counted_files) give the feeder's lasting totals of `windows`: that time is
    /// closed and not lost. In format 4, a log that returns counts for all of its periods, closed or not.
    pub fn is_final(&self, feeder: FeederId, windows: &Range<Window>) -> bool {
        let (periods, closed) = (self.whole_periods(windows), self.closed.of(&[feeder]));
        let may_add = |loss: &Loss| {
            let mut around = closed.iter().map(|&(from, until)| common(&(from..until), &periods));
            !loss.is_proven() && !self.is_lasting(loss) && around.any(|it| loss.touches(feeder, &it))
        };
        contains(&closed, windows) && !self.losses.iter().any(|it| it.touches(feeder, windows) || may_add(it))
    }

    /// The files that make up the feeder's totals of `windows`, which are [alike](Self::alike_parts).
    /// A damaged one is left out once it has been salvaged.
    pub fn counted_files(&self, feeder: FeederId, windows: &Range<Window>) -> impl Iterator<Item = &File> {
        let counts = move |file: &&File| {
            !contains(&self.late_parts(file.id), &common(windows, &file.id.windows()))
                && !self.damage.salvaged.contains_key(&file.id)
        };
        self.files_in(windows).filter(move |file| file.has_feeder(feeder)).filter(counts)
    }

    /// What would be closed after [`super::Change::Close`].
    pub fn closable(&self, within: &Range<Window>) -> Closed {
        if self.has_unlisted() {
            return Closed::clone(&self.closed);
        }
        let outside = [Window(0)..within.start, within.end..Window::NEVER];
        let in_doubt = self.untracked.windows().chain(&self.unasked).chain([&self.unaudited]).chain(&outside);
        let for_all = self.awaited.values().filter(|it| it.feeders.is_none()).map(|it| it.windows());
        let sure = without(
            &merged([(Window(0), self.cut_until)]),
            &self.cut_periods(in_doubt.cloned().chain(for_all)),
        );
        let times = merged(sure.iter().chain(&self.closed.times).copied());
        if times == self.closed.times && self.closed.open.is_empty() {
            return Closed { times, open: Vec::new() };
        }
        let losses = self.named_losses().filter(|_| self.additions.is_some());
        let losses = Vec::from_iter(losses.map(|loss| (&loss.feeders, self.lost_times(loss))));
        self.close(times.clone(), |feeder| {
            let awaited = self.awaited.values().filter(|it| it.has_feeder(feeder)).map(|it| it.windows());
            let unvouched = self.unvouched.iter().filter(|it| it.feeders.binary_search(&feeder).is_ok());
            let logged =
                self.tenures(feeder).iter().map(|it| &it.windows).chain(unvouched.map(|it| &it.windows));
            let due = without(&sure, &self.cut_periods(logged.cloned().chain(awaited)));
            let lost = losses.iter().filter(|(feeders, _)| feeders.binary_search(&feeder).is_ok());
            let due = lost.fold(due, |due, (_, periods)| without(&due, periods));
            without(&without(&times, &self.closed.of(&[feeder])), &due)
        })
    }

    /// These `times`, but for what is `left` open of each feeder.
    fn close(&self, times: Times, left: impl Fn(FeederId) -> Times) -> Closed {
        let mut open = BTreeMap::<Times, Vec<FeederId>>::new();
        self.feeders().for_each(|feeder| open.entry(left(feeder)).or_default().push(feeder));
        open.remove(&Times::new());
        Closed { times, open: Vec::from_iter(open) }
    }

    /// For time that was closed without the readings of this loss: in format 4, or before a restored catalogue was told
    /// of it. They count if they turn up.
    pub(super) fn reopen(&mut self, loss: &Loss) {
        if self.additions.is_none() || loss.is_proven() {
            return;
        }
        let (times, lost) = (&self.closed.times, self.lost_times(loss));
        let left = |feeder| {
            let lost = if loss.feeders.binary_search(&feeder).is_ok() { &lost[..] } else { &[] };
            without(times, &without(&self.closed.of(&[feeder]), lost))
        };
        self.closed = self.close(times.clone(), left).into();
    }

    /// Whether no log or file is known whose return would make up for it.
    pub fn is_lasting(&self, loss: &Loss) -> bool {
        !loss.is_proven()
            && loss.tenures.is_empty()
            && !self.recalled.lost_lists.values().any(|it| it == loss)
    }

    /// The times that the loss keeps open. A lasting one keeps only the periods that it covers whole.
    fn lost_times(&self, loss: &Loss) -> Times {
        let ranges = loss
            .ranges()
            .into_iter()
            .map(|(start, end)| (start.max(self.kept_from), end.min(self.cut_until)));
        let covered = |(start, end)| match self.period_of(start) {
            first if first.start == start => start..self.period_of(end).start,
            first => first.end..self.period_of(end).start,
        };
        // A file that is yet to be salvaged after a restore may have any feeder, and must be listed as it is.
        let periods = self.whole_periods(&common(&loss.windows, &(self.kept_from..self.cut_until)));
        let awaits_a_file = self.recalled.lost_lists.values().any(|it| it.windows == periods);
        match self.is_lasting(loss) {
            true => self.cut_periods(ranges.map(covered)),
            false if awaits_a_file => self.cut_periods([periods].into_iter()),
            false => merged(ranges),
        }
    }

    /// The periods that are cut, and have any of these windows.
    fn cut_periods(&self, all: impl Iterator<Item = Range<Window>>) -> Times {
        let cut = all.map(|it| it.start..it.end.min(self.cut_until)).filter(|it| !it.is_empty());
        merged(cut.map(|it| self.whole_periods(&it)).map(|it| (it.start, it.end)))
    }

    /// Lists a file that may have new readings, and changes no final total.
    ///
    /// A file is late for all of its feeders or for none. Sealing keeps the two kinds apart, but a file from the
    /// archive can have both. It is late then, so the totals of its open feeders may lack readings.
    pub(super) fn adopt(&mut self, at: ClusterTime, file: &File) {
        let of_each = Vec::from_iter(file.feeders.iter().map(|it| self.late_times(*it, &file.id.windows())));
        let late = merged(of_each.iter().flatten().copied());
        // A memo or the archive may have told how the file counted before a restore.
        if self.list(file) && !late.is_empty() && self.late_parts(file.id).is_empty() {
            let short = file.feeders.iter().zip(&of_each).flat_map(|(feeder, own)| {
                without(&late, own).into_iter().map(|(from, until)| (*feeder, from..until))
            });
            self.add_loss(Loss::new(at, short));
            self.set_late_parts(file.id, late);
        }
    }

    /// Widened to the periods that its ends lie in.
    fn whole_periods(&self, windows: &Range<Window>) -> Range<Window> {
        hull(&self.period_of(windows.start), &self.period_of(windows.end.minus(1)))
    }
}
