//! What a catalogue from a backup has learnt of the time that the restore undid.
//!
//! Gateways keep a memo of what the coordinators knew, and hand it back. It brings back no order. It says which answers
//! the restore has made doubtful, and which of the backup's holders had nothing left to lose.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use nordlicht_wire::{FeederId, RegionId, Window};
use serde::{Deserialize, Serialize};

use super::recovery::AWAITED;
use super::{Catalogue, FileId, Loss};
use crate::ranges::overlap;
use crate::{ClusterTime, Roster};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Recalled {
    /// Set by [`super::Change::KeepsMemos`]. Until then, entries are replayed without the rules that came with the memos.
    pub is_kept: bool,
    /// The versions of the memos that have been taken since the last restore.
    pub memos: BTreeSet<u64>,
    pub miscounts: Vec<Miscount>,
    /// The lives of the cluster that its gateways have served, by their foundings.
    pub lives: BTreeSet<ClusterTime>,
    /// Files had gone to an archive.
    pub has_archive: bool,
    /// The backup's gateways that had left the cluster, by the newest memo.
    pub left: BTreeSet<u16>,
    /// The losses that only that memo has told of, by their times.
    losses: Vec<ClusterTime>,
    /// The times of the losses that it was told of at a tentative time. They have their true dates.
    pub(super) dated: BTreeSet<ClusterTime>,
    /// The archive's lists that were gone with some of their files, by their names, and the loss that stands for each.
    /// Likewise the files of an undone time that are nowhere to be found.
    pub lost_lists: BTreeMap<String, Loss>,
}

/// What has become of the archive's lists.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ListNews {
    pub lost: BTreeMap<String, Loss>,
    /// The catalogue has every file of these again.
    pub whole: Vec<String>,
}

/// In `windows`, other devices were enrolled than the roster says. One without feeders says that the roster is right for them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Miscount {
    pub windows: Range<Window>,
    pub feeders: BTreeSet<FeederId>,
    /// Those of the `feeders`, some of which the roster may lack. An [overstay](Self::overstay) has none.
    pub regions: BTreeSet<RegionId>,
    /// The `feeders` whose devices may have readings on seats that the roster doesn't give them.
    pub reseated: BTreeSet<FeederId>,
}

impl Miscount {
    /// After a forced enrolment, devices went on reporting on seats that had ended. No restore has a part in that.
    pub fn overstay(feeders: BTreeSet<FeederId>, windows: Range<Window>) -> Self {
        Self { windows, feeders, ..Self::default() }
    }

    pub fn is_overstay(&self) -> bool {
        self.regions.is_empty() && !self.feeders.contains(&Self::EVERY_FEEDER)
    }

    /// Whether the roster has got the true counts of that time. It gets those of all feeders at once.
    pub fn is_recounted(&self, roster: &Roster) -> bool {
        let ends = [self.feeders.first(), self.feeders.last()];
        ends.into_iter().all(|it| {
            it.and_then(|it| roster.roll(*it)).is_some_and(|it| it.is_recounted_until(self.windows.end))
        })
    }
}

/// What earlier restores have undone.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Undone {
    /// As in [`Catalogue::undone`].
    pub times: Vec<Range<Window>>,
    pub miscounts: Vec<Miscount>,
}

/// Where one memo differs from the restored state.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Recollection {
    pub memo: u64,
    pub founded: ClusterTime,
    /// Its `windows` are the undone time in which the memo was made.
    pub miscount: Miscount,
    pub has_archive: bool,
    /// The gateways with readings that the catalogue doesn't know, and their sites.
    pub added: BTreeMap<u16, String>,
    pub left: BTreeSet<u16>,
    pub losses: Vec<Loss>,
    /// As in [`Catalogue::late`].
    #[serde(default)]
    pub late: BTreeSet<FileId>,
}

impl Recalled {
    pub fn miscounts(&self, windows: &Range<Window>) -> impl Iterator<Item = &Miscount> {
        self.miscounts.iter().filter(move |it| overlap(&it.windows, windows) && !it.feeders.is_empty())
    }

    /// Whether it is settled which enrolments were made in this undone time.
    pub fn tells_of(&self, undone: &Range<Window>) -> bool {
        self.covers(&Miscount { windows: undone.clone(), ..Miscount::default() })
    }

    fn covers(&self, new: &Miscount) -> bool {
        self.miscounts.iter().filter(|old| old.windows.end != AWAITED).any(|old| {
            (old.windows.start <= new.windows.start && new.windows.end <= old.windows.end)
                && old.feeders.is_superset(&new.feeders)
                && old.regions.is_superset(&new.regions)
                && old.reseated.is_superset(&new.reseated)
        })
    }

    pub fn add_miscount(&mut self, new: Miscount) {
        match self.miscounts.iter_mut().find(|old| old.windows == new.windows) {
            _ if new.feeders.is_empty() => {}
            Some(old) => {
                old.feeders.extend(new.feeders);
                old.regions.extend(new.regions);
                old.reseated.extend(new.reseated);
            }
            None => self.miscounts.push(new),
        }
    }

    /// After a further restore every memo counts again, and none takes back what the backup knows.
    pub(super) fn start_over(&mut self) {
        (self.memos, self.left, self.losses) = Default::default();
    }
}

impl Catalogue {
    /// What this catalogue lacks of another's. What a tentative time has left open ends with the time that was last
    /// undone here.
    pub fn lacking_undone(&self, mut told: Undone) -> Option<Undone> {
        let until = self.undone().last().map_or(Window::NEVER, |it| it.end);
        let all = told.times.iter_mut().chain(told.miscounts.iter_mut().map(|it| &mut it.windows));
        all.filter(|it| it.end == Window::NEVER).for_each(|it| it.end = until);
        told.times.retain(|it| !it.is_empty() && !self.undone().contains(it));
        told.miscounts.retain(|it| !self.recalled.covers(it));
        (told != Undone::default()).then_some(told)
    }

    /// An earlier change of the same edit may have brought some of it.
    pub(super) fn take_undone(&mut self, told: &Undone) {
        let Undone { times, miscounts } = self.lacking_undone(told.clone()).unwrap_or_default();
        self.untracked.add_earlier(times);
        let recalled = Arc::make_mut(&mut self.recalled);
        for miscount in miscounts {
            match miscount.feeders.is_empty() && self.additions.is_some() {
                true => recalled.miscounts.push(miscount),
                false => recalled.add_miscount(miscount),
            }
        }
    }

    pub(super) fn recall(&mut self, at: ClusterTime, told: &Recollection) {
        self.late.extend(&told.late);
        let recalled = Arc::make_mut(&mut self.recalled);
        recalled.memos.insert(told.memo);
        recalled.lives.insert(told.founded);
        recalled.has_archive |= told.has_archive;
        recalled.add_miscount(told.miscount.clone());
        if let Some(unasked) = self.unasked.as_mut().filter(|_| told.has_archive) {
            unasked.end = unasked.end.max(told.miscount.windows.end.min(at.window()));
        }
        // A gateway that was away has an old memo, with gateways that have left and losses that were withdrawn.
        if recalled.memos.last() != Some(&told.memo) {
            return;
        }
        recalled.left.retain(|gateway| !self.untracked.is_unchecked(*gateway));
        recalled.left.extend(&told.left);
        let outdated = std::mem::take(&mut recalled.losses);
        self.losses.retain(|loss| !outdated.contains(&loss.at));
        for loss in &told.losses {
            if !self.has_named(loss) {
                Arc::make_mut(&mut self.recalled).losses.push(loss.at);
                // An earlier restore may have left it open, at a tentative time.
                let mut loss = loss.clone().dated(told.miscount.windows.end);
                let all = loss.tenures.iter_mut().map(|it| &mut it.1.windows).chain([&mut loss.windows]);
                all.filter(|it| it.end == Window::NEVER).for_each(|it| it.end = told.miscount.windows.end);
                self.add_told_loss(loss);
            }
        }
        self.expect_logs(&told.added, &told.miscount.windows);
    }

    /// One from a memo or the archive.
    pub(super) fn add_told_loss(&mut self, loss: Loss) {
        if self.undone().iter().any(|it| it.end == Window::NEVER) && loss.windows.end != Window::NEVER {
            Arc::make_mut(&mut self.recalled).dated.insert(loss.at);
        }
        self.reopen(&loss);
        self.add_loss(loss);
    }

    pub(super) fn follow_lists(&mut self, news: &ListNews) {
        for (name, loss) in &news.lost {
            if Arc::make_mut(&mut self.recalled).lost_lists.insert(name.clone(), loss.clone()).is_none() {
                self.add_told_loss(loss.clone());
            }
        }
        for name in &news.whole {
            let made_good = Arc::make_mut(&mut self.recalled).lost_lists.remove(name);
            self.losses.retain(|loss| Some(loss) != made_good.as_ref());
        }
    }
}
