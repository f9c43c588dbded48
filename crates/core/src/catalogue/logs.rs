//! What the catalogue knows of the gateways' logs: which log each has, what it may have lost, and when a lost one is back.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use nordlicht_wire::{FeederId, Window};
use serde::{Deserialize, Serialize};

use super::{Catalogue, Tenure};
use crate::ClusterTime;
use crate::ranges::{hull, overlap};

/// A log remembers where so many of its runs ended.
pub const RUNS_KEPT: usize = 16;
/// A reading may be dated so far ahead of its gateway's clock.
const AHEAD_WINDOWS: u64 = 5;

/// A place in a log, with the history that it belongs to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogMark {
    /// Drawn anew by each process that writes, but for its upper half, which is the log's. It is 0 in a log of 0.3.
    pub run: u64,
    /// 0 on an empty disk, and higher after each commit.
    pub position: u64,
}

impl LogMark {
    pub fn run_after(run: u64, random: u64) -> u64 {
        run >> 32 << 32 | random >> 32
    }

    pub fn are_of_one_log(run: u64, other: u64) -> bool {
        run >> 32 == other >> 32
    }

    /// Whether a log whose last runs ended at `ends`, oldest first, has come through this place.
    pub fn is_within(self, ends: &[Self]) -> bool {
        // After going back to 0.3, which knows no runs, and forward again, a place of any run may be without one.
        if self.run == 0 && ends.first().is_some_and(|first| first.run == 0 && first.position > 0) {
            return ends.last().is_some_and(|last| self.position <= last.position);
        }
        let is_forgotten = |oldest: &&Self| {
            ends.len() > RUNS_KEPT && (self.run == 0 || Self::are_of_one_log(self.run, oldest.run))
        };
        let end = ends.iter().find(|end| end.run == self.run).or(ends.first().filter(is_forgotten));
        self.position <= end.map_or(0, |end| end.position)
    }
}

/// How far a gateway's log has been fsynced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedLog {
    pub gateway: u16,
    pub position: u64,
    #[serde(default)]
    pub run: u64,
    /// The oldest window that it is taking readings of.
    #[serde(default)]
    pub open_from: Window,
}

/// What a check of a gateway's disk has learnt of its log, besides how long it is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckedLog {
    /// As in [`SavedLog`].
    pub run: u64,
    pub open_from: Window,
    /// Only at the first check of a boot.
    pub restart: Option<Restart>,
}

/// What is known of a log before and after a restart.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restart {
    /// The last that was heard of it. A log that has come through here has all that the catalogue took it to have.
    pub before: Option<LogMark>,
    /// Whatever it saved after that was of this window or a later one.
    pub open_from: Window,
    /// Where its runs ended, as it was found.
    pub found: Vec<LogMark>,
    /// It ended in a write that was cut short.
    pub is_torn: bool,
}

/// A log that a gateway had, and has come back without.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FormerLog {
    pub gateway: u16,
    pub end: LogMark,
    /// As in [`Restart`].
    #[serde(default)]
    pub open_from: Window,
}

/// A gateway has restarted, and its disk may have dropped what it saved last, which nobody had heard of. Then only the
/// `witness` has those readings. It lasts until all that the witness has of them is with their holders, or sealed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unvouched {
    pub gateway: u16,
    pub witness: u16,
    /// In rising order.
    pub feeders: Vec<FeederId>,
    pub windows: Range<Window>,
    /// As in [`Restart`], or the gateway is its own witness for a log that has come back. If the witness can't vouch either, the readings count as lost.
    pub is_torn: bool,
}

fn common(a: &Range<Window>, b: &Range<Window>) -> Range<Window> {
    a.start.max(b.start)..a.end.min(b.end)
}

impl Unvouched {
    /// Its `windows` of each feeder, as tenures without a holder.
    fn lost(
        &self,
        windows: Range<Window>,
        formers: Option<FormerLog>,
    ) -> impl Iterator<Item = (FeederId, Tenure)> {
        let tenure = Tenure { windows, holders: Vec::new(), formers: Vec::from_iter(formers) };
        self.feeders.iter().map(move |feeder| (*feeder, tenure.clone()))
    }
}

impl Catalogue {
    /// Whether some acked readings of these windows may be with none but a gateway that has yet to be compared with.
    pub fn is_unvouched(&self, feeder: FeederId, windows: &Range<Window>) -> bool {
        self.unvouched
            .iter()
            .any(|it| overlap(&it.windows, windows) && it.feeders.binary_search(&feeder).is_ok())
    }

    /// A log has come back as long as it was known to be. Nobody knows whether it was longer.
    pub(super) fn doubt_log(&mut self, at: ClusterTime, gateway: u16, restart: &Restart) {
        let Restart { open_from, is_torn, .. } = *restart;
        let (doubted, mut lost) = (open_from..at.window().plus(AHEAD_WINDOWS + 1), Vec::new());
        let others = self.unvouched.iter().filter(|it| it.gateway != gateway);
        for other in others.filter(|it| is_torn && it.is_torn && it.witness == gateway) {
            lost.extend(other.lost(common(&other.windows, &doubted), None));
        }
        let mut groups = BTreeMap::<_, BTreeSet<FeederId>>::new();
        for (feeder, tenures) in (0..=FeederId::MAX).zip(self.tenures.iter()) {
            for tenure in tenures.iter().filter(|it| it.holders.contains(&gateway)) {
                let windows = common(&tenure.windows, &doubted);
                match tenure.holders.iter().find(|holder| **holder != gateway) {
                    Some(&witness) => {
                        groups.entry((witness, windows.start, windows.end)).or_default().insert(feeder);
                    }
                    None if is_torn => {
                        lost.push((feeder, Tenure { windows, holders: Vec::new(), ..tenure.clone() }))
                    }
                    None => {}
                }
            }
        }
        for ((witness, start, end), feeders) in groups {
            let feeders = Vec::from_iter(feeders);
            self.add_unvouched(Unvouched { gateway, witness, feeders, windows: start..end, is_torn });
        }
        self.lose_tenures(at, lost);
    }

    fn add_unvouched(&mut self, new: Unvouched) {
        if new.windows.is_empty() || new.feeders.is_empty() {
            return;
        }
        let kind = |it: &Unvouched| (it.gateway, it.witness, it.is_torn);
        let is_like = |old: &&mut Unvouched| {
            kind(old) == kind(&new) && old.feeders == new.feeders && overlap(&old.windows, &new.windows)
        };
        match self.unvouched.iter_mut().find(is_like) {
            Some(old) => old.windows = hull(&old.windows, &new.windows),
            None => self.unvouched.push(new),
        }
    }

    /// See [`super::Change::Vouched`].
    pub(super) fn vouch(&mut self, from: Window, witness: u16, feeders: &[FeederId]) {
        let mut older = Vec::new();
        for doubt in self.unvouched.iter_mut().filter(|it| it.witness == witness && it.windows.end > from) {
            let vouched = doubt.feeders.extract_if(.., |it| feeders.contains(it)).collect();
            older.push(Unvouched { feeders: vouched, windows: doubt.windows.start..from, ..doubt.clone() });
        }
        older.into_iter().for_each(|older| self.add_unvouched(older));
    }

    /// Ends the doubts of the time of which all that their witnesses had is in listed files.
    pub(super) fn forget_vouched(&mut self) {
        let mut all = std::mem::take(&mut self.unvouched);
        all.iter_mut().for_each(|it| it.windows.start = it.windows.start.max(self.trimmable(it.witness)));
        all.retain(|it| !it.windows.is_empty() && !it.feeders.is_empty());
        self.unvouched = all;
    }

    /// The gateway has lost its log, so it will never vouch. Returns what has to count as lost.
    pub(super) fn lose_witness(
        &mut self,
        gateway: u16,
        former: Option<FormerLog>,
    ) -> Vec<(FeederId, Tenure)> {
        let ended = Vec::from_iter(self.unvouched.extract_if(.., |it| it.witness == gateway));
        ended.iter().filter(|it| it.is_torn).flat_map(|it| it.lost(it.windows.clone(), former)).collect()
    }

    /// Names a loss of unsealed readings, and keeps what it takes to withdraw it.
    pub(super) fn lose_tenures(&mut self, at: ClusterTime, mut lost: Vec<(FeederId, Tenure)>) {
        lost.retain(|(_, tenure)| !tenure.windows.is_empty());
        self.record_loss(at, false, lost.iter().map(|(feeder, tenure)| (*feeder, tenure.windows.clone())));
        if let Some(loss) = self.losses.last_mut().filter(|_| lost.iter().any(|it| !it.1.formers.is_empty()))
        {
            loss.tenures = lost;
        }
    }

    /// If the gateway has come back with a log that it had lost, it holds again what that one held. Its last seconds
    /// are in doubt as after any restart.
    pub(super) fn regain_log(&mut self, at: ClusterTime, gateway: u16, restart: &Restart) {
        let is_back = |it: &FormerLog| it.gateway == gateway && it.end.is_within(&restart.found);
        let has_back = |tenure: &Tenure| tenure.formers.iter().any(is_back);
        self.regain_untracked(is_back);
        let lost = self.losses.iter().flat_map(|loss| &loss.tenures).map(|(_, tenure)| tenure);
        let formers = self.tenures.iter().flatten().chain(lost).flat_map(|tenure| &tenure.formers);
        let Some(open_from) = formers.filter(|it| is_back(it)).map(|it| it.open_from).min() else { return };
        let mut regained = Vec::new();
        self.losses.retain_mut(|loss| {
            let before = regained.len();
            regained.extend(loss.tenures.extract_if(.., |(_, tenure)| has_back(tenure)));
            if regained.len() == before {
                return true;
            }
            // Nobody is left to vouch for what may have been torn off.
            for (feeder, tenure) in regained[before..].iter_mut().filter(|_| restart.is_torn) {
                let windows = common(&tenure.windows, &(open_from..Window::NEVER));
                let formers = tenure.formers.iter().copied().filter(|it| !is_back(it)).collect();
                tenure.windows.end = tenure.windows.end.min(open_from);
                loss.tenures.extend(
                    (!windows.is_empty())
                        .then_some((*feeder, Tenure { windows, holders: Vec::new(), formers })),
                );
            }
            loss.feeders = Vec::from_iter(BTreeSet::from_iter(loss.tenures.iter().map(|it| it.0)));
            let left = loss.tenures.iter().map(|it| it.1.windows.clone()).reduce(|a, b| hull(&a, &b));
            left.map(|left| loss.windows = left).is_some()
        });
        let mut groups = BTreeMap::<_, BTreeSet<FeederId>>::new();
        for (feeder, tenure) in regained {
            let Range { start, end } = tenure.windows;
            groups.entry((start, end.min(at.window()))).or_default().insert(feeder);
            let sealed = start.max(self.trimmable(gateway))..end.min(self.sealed_until);
            if !sealed.is_empty() {
                let awaited = self.awaited.entry(gateway).or_insert(sealed.clone());
                *awaited = hull(awaited, &sealed);
            }
            let windows = start.max(self.sealed_until)..end;
            if let Some(all) = Arc::make_mut(&mut self.tenures).get_mut(usize::from(feeder))
                && !windows.is_empty()
            {
                all.insert(0, Tenure { windows, ..tenure });
            }
        }
        // Until they have been passed on or sealed, readers may miss them, and they are lost again with this log.
        for ((start, end), feeders) in groups {
            let (feeders, windows) = (Vec::from_iter(feeders), start..end);
            self.add_unvouched(Unvouched { gateway, witness: gateway, feeders, windows, is_torn: true });
        }
        if self.tenures.iter().flatten().any(has_back) {
            for tenure in Arc::make_mut(&mut self.tenures).iter_mut().flatten().filter(|it| has_back(it)) {
                tenure.formers.retain(|it| !is_back(it));
                tenure.holders.push(gateway);
                tenure.holders.sort_unstable();
            }
        }
        self.doubt_log(at, gateway, &Restart { open_from, ..restart.clone() });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_place_without_a_run_is_held_against_the_end_of_a_log_that_has_come_from_then() {
        let mark = |run, position| LogMark { run, position };
        let is_within = |position, ends: &[LogMark]| mark(0, position).is_within(ends);
        let upgraded = [mark(0, 10), mark(7, 30)];
        assert!(is_within(20, &upgraded) && !is_within(31, &upgraded));
        assert!(!is_within(20, &[mark(0, 0), mark(7, 30)]), "another log, or one that has lost blocks");
    }
}
