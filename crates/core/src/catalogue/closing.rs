//! Closing sealed time, after which its totals can't change.
//!
//! A feeder's time is closed once it is sealed, no log or file is known that may add to it, and no loss of it may yet be withdrawn. A
//! file that turns up for closed time all the same is kept, and is *late*: readers get its readings, and no total does.

use std::collections::BTreeMap;
use std::ops::Range;

use nordlicht_wire::{FeederId, Window};
use serde::{Deserialize, Serialize};

use super::{Catalogue, File, Loss};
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

    /// Whether a new file of the feeder's `windows` is late. In format 4, time was closed in spite of a loss.
    pub fn is_late(&self, feeder: FeederId, windows: &Range<Window>) -> bool {
        self.is_closed(&[feeder], windows)
            && (self.additions.is_some() || !self.has_lost(feeder, &self.whole_periods(windows)))
    }

    /// Whether the file has both closed and open time of its feeders.
    pub(super) fn is_partly_closed(&self, file: &File) -> bool {
        let windows = file.id.windows();
        let has_closed =
            |it: &FeederId| self.closed.of(&[*it]).iter().any(|it| overlap(&(it.0..it.1), &windows));
        !self.is_closed(&file.feeders, &windows) && file.feeders.iter().any(has_closed)
    }

    /// Whether its [counted files](Self::counted_files) give the feeder's lasting totals of `windows`: that time is
    /// closed and not lost, and no file of its period has been lost since.
    pub fn is_final(&self, feeder: FeederId, windows: &Range<Window>) -> bool {
        let periods = self.whole_periods(windows);
        let spoils = |it: &Loss| it.touches(feeder, if self.is_lasting(it) { windows } else { &periods });
        self.is_closed(&[feeder], windows) && !self.losses.iter().any(spoils)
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
        let losses = Vec::from_iter(losses.map(|loss| (&loss.feeders, self.lost_periods(loss))));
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
        let (times, lost) = (&self.closed.times, self.lost_periods(loss));
        let left = |feeder| {
            let lost = if loss.feeders.binary_search(&feeder).is_ok() { &lost[..] } else { &[] };
            without(times, &without(&self.closed.of(&[feeder]), lost))
        };
        self.closed = self.close(times.clone(), left).into();
    }

    /// Whether no log or file is known whose return would make up for it.
    fn is_lasting(&self, loss: &Loss) -> bool {
        !loss.is_proven()
            && loss.tenures.is_empty()
            && !self.recalled.lost_lists.values().any(|it| it == loss)
    }

    /// Those that the loss keeps open. A lasting one holds up no sound window.
    fn lost_periods(&self, loss: &Loss) -> Times {
        let within = |Range { start, end }| match self.is_lasting(loss) {
            true if start == self.period_of(start).start => start..self.period_of(end).start,
            true => self.period_of(start).end..self.period_of(end).start,
            false => start..end,
        };
        let ranges =
            loss.ranges().into_iter().map(|(start, end)| start.max(self.kept_from)..end.min(self.cut_until));
        self.cut_periods(ranges.map(within))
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
        let windows = file.id.windows();
        let open = Vec::from_iter(file.feeders.iter().copied().filter(|it| !self.is_late(*it, &windows)));
        if self.list(file) && open.len() < file.feeders.len() && self.late.insert(file.id) {
            self.add_loss(Loss::new(at, open.into_iter().map(|feeder| (feeder, windows.clone()))));
        }
    }

    /// Widened to the periods that its ends lie in.
    fn whole_periods(&self, windows: &Range<Window>) -> Range<Window> {
        hull(&self.period_of(windows.start), &self.period_of(windows.end.minus(1)))
    }
}
