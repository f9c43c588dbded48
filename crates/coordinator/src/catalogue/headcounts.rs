//! How many devices each feeder had in a time that a restore has undone. With that, its windows can be `final` again.

use std::collections::{BTreeMap, BTreeSet};

use nordlicht_core::Roster;
use nordlicht_core::catalogue::Miscount;
use nordlicht_wire::{FeederId, Window};
use serde::{Deserialize, Serialize};

use super::memos::{LAG_WINDOWS, resumed};
use crate::state::{Cluster, Recount, State};

/// About 130 kB of a memo.
const KEPT: usize = 8192;

/// The newest changes of a roster's counts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Headcounts {
    changes: BTreeSet<(Window, FeederId, u32)>,
    /// It has all after this window. None in the memos of earlier releases.
    whole_after: Option<Window>,
}

impl Headcounts {
    pub fn of(roster: &Roster) -> Self {
        let mut all = Vec::from_iter(changes(roster).filter(|it| it.0 > Window(0)));
        all.sort_unstable();
        let newest = all.split_off(all.len().saturating_sub(KEPT));
        Self {
            changes: newest.into_iter().collect(),
            whole_after: Some(all.last().map_or(Window(0), |it| it.0)),
        }
    }

    /// None unless these have every change of that time which the roster or any of the `others` has. They may be of
    /// different histories.
    pub fn recount<'a>(
        &self,
        mut others: impl Iterator<Item = &'a Self>,
        roster: &Roster,
        Miscount { windows, feeders, .. }: &Miscount,
    ) -> Option<Recount> {
        let time = windows.start.minus(LAG_WINDOWS)..windows.end;
        let is_known = |it: (Window, FeederId, u32)| !time.contains(&it.0) || self.changes.contains(&it);
        let is_within = |other: &Self| {
            other.whole_after.is_some_and(|it| it < time.start) && other.changes.iter().copied().all(is_known)
        };
        if !(others.all(is_within) && changes(roster).all(is_known)) {
            return None;
        }
        let mut headcounts = BTreeMap::from_iter(feeders.iter().map(|it| (*it, Vec::new())));
        for &(from, feeder, count) in self.changes.iter().filter(|it| time.contains(&it.0)) {
            headcounts.entry(feeder).and_modify(|own| own.push((from, count)));
        }
        Some(Recount { basis: roster.version, end: windows.end, headcounts })
    }
}

fn changes(roster: &Roster) -> impl Iterator<Item = (Window, FeederId, u32)> {
    let rolls = (0..=FeederId::MAX).zip(roster.feeders());
    rolls.flat_map(|(feeder, roll)| roll.headcounts().iter().map(move |&(from, count)| (from, feeder, count)))
}

/// What the last restore has left miscounted, if the backup had all of those feeders. Aggregators may have counted that
/// time without any other.
pub fn to_recount<'a>(state: &State, cluster: &'a Cluster) -> Option<&'a Miscount> {
    let undone = resumed(state, cluster).filter(|it| it.end != Window::NEVER)?;
    let miscount = cluster.catalogue.recalled.miscounts(undone).find(|it| it.windows == *undone)?;
    let had = |feeder: &FeederId| cluster.roster.first_enrolled(&[*feeder]) < undone.end;
    Some(miscount).filter(|it| !it.is_recounted(&cluster.roster) && it.feeders.iter().all(had))
}
