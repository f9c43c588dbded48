//! What the catalogue knows of the gateways' logs: which log each has, what it may have lost, and when a lost one is back.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use nordlicht_wire::{FeederId, MAX_AHEAD_MS, WINDOW_MS, Window};
use serde::{Deserialize, Serialize};

use super::{Catalogue, Loss, Tenure};
use crate::ClusterTime;
use crate::ranges::{hull, merged, overlap};

/// A log remembers where so many of its runs ended.
pub const RUNS_KEPT: usize = 16;
/// A reading may be dated so far ahead of its gateway's clock.
const AHEAD_WINDOWS: u64 = 5;
/// Beyond this, the nearest holes of a feeder are told as one.
const MOST_HOLES: usize = 8;

const _: () = assert!(AHEAD_WINDOWS * WINDOW_MS >= MAX_AHEAD_MS, "it covers all that gateways accept");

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

/// For each feeder, one stretch of windows of which a log has lost blocks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holes(BTreeMap<FeederId, Range<Window>>);

impl Holes {
    /// A few, which between them cover the windows of these blocks.
    pub fn around(blocks: &[(FeederId, Range<Window>)]) -> Vec<Self> {
        let (mut by_feeder, mut all) = (BTreeMap::<_, Vec<_>>::new(), Vec::<Self>::new());
        blocks.iter().for_each(|(feeder, it)| by_feeder.entry(*feeder).or_default().push((it.start, it.end)));
        for (feeder, lost) in by_feeder {
            let lost = merged(lost);
            let mut cuts = Vec::from_iter(1..lost.len());
            cuts.sort_by_key(|&at| Reverse(lost[at].0.0 - lost[at - 1].1.0));
            cuts.truncate(MOST_HOLES - 1);
            cuts.extend([0, lost.len()]);
            cuts.sort_unstable();
            cuts.dedup();
            all.resize_with(all.len().max(cuts.len() - 1), Self::default);
            for (holes, part) in all.iter_mut().zip(cuts.windows(2)) {
                holes.0.insert(feeder, lost[part[0]].0..lost[part[1] - 1].1);
            }
        }
        all
    }

    pub fn of(&self, feeder: FeederId) -> Range<Window> {
        self.0.get(&feeder).cloned().unwrap_or_default()
    }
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

pub(super) fn common(a: &Range<Window>, b: &Range<Window>) -> Range<Window> {
    a.start.max(b.start)..a.end.min(b.end)
}

impl Unvouched {
    pub fn touches(&self, feeder: FeederId, windows: &Range<Window>) -> bool {
        overlap(&self.windows, windows) && self.feeders.binary_search(&feeder).is_ok()
    }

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
        self.unvouched.iter().any(|it| it.touches(feeder, windows)) || self.relies_on_strays(windows)
    }

    /// A log has come back as long as it was known to be. Nobody knows whether it was longer.
    pub(super) fn doubt_log(&mut self, at: ClusterTime, gateway: u16, restart: &Restart) {
        let Restart { open_from, is_torn, .. } = *restart;
        let (doubted, mut lost) = (open_from..self.latest(at).plus(AHEAD_WINDOWS + 1), Vec::new());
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

    pub(super) fn add_unvouched(&mut self, new: Unvouched) {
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
        let is_open = |(feeder, tenure): &(FeederId, Tenure)| {
            let own = |it: &&Unvouched| it.gateway == it.witness && tenure.holders.contains(&it.witness);
            tenure.holders.is_empty() || all.iter().filter(own).any(|it| it.touches(*feeder, &tenure.windows))
        };
        self.losses.retain_mut(|loss| {
            loss.tenures.retain(is_open);
            !(loss.is_withdrawn() && loss.tenures.is_empty())
        });
        self.unvouched = all;
    }

    /// The gateway has lost its log, so it will never vouch, unless it `keeps_some`. Returns what has to count as lost.
    pub(super) fn lose_witness(
        &mut self,
        gateway: u16,
        former: Option<FormerLog>,
        keeps_some: bool,
    ) -> Vec<(FeederId, Tenure)> {
        // What it had brought back, with the other logs that have it, or had.
        let mut brought = BTreeMap::<FeederId, Vec<Tenure>>::new();
        for loss in &mut self.losses {
            loss.tenures.retain_mut(|(feeder, tenure)| {
                if !tenure.holders.contains(&gateway) {
                    return true;
                }
                let mut left = tenure.clone();
                left.holders.retain(|it| *it != gateway);
                left.formers.extend(former);
                brought.entry(*feeder).or_default().push(left.clone());
                if left.holders.is_empty() {
                    return keeps_some;
                }
                *tenure = left;
                true
            });
        }
        let (ended, mut all) =
            (Vec::from_iter(self.unvouched.extract_if(.., |it| it.witness == gateway)), Vec::new());
        for doubt in ended.iter().filter(|it| it.is_torn) {
            for (feeder, whole) in doubt.lost(doubt.windows.clone(), former) {
                let known = brought.get(&feeder).filter(|_| doubt.gateway == gateway).into_iter().flatten();
                let parts =
                    known.map(|it| Tenure { windows: common(&it.windows, &whole.windows), ..it.clone() });
                let before = all.len();
                all.extend(parts.filter(|it| !it.windows.is_empty()).map(|it| (feeder, it)));
                all.extend((all.len() == before).then_some((feeder, whole)));
            }
        }
        self.unvouched.extend(ended.into_iter().filter(|_| keeps_some));
        let (lost, held): (Vec<_>, Vec<_>) = all.into_iter().partition(|it| it.1.holders.is_empty());
        self.await_regained(Window::NEVER, &held);
        lost
    }

    /// The first holder of each tenure has brought it back. Until it has passed on or sealed what it has before `until`,
    /// readers may miss that, and it is lost again with this log.
    fn await_regained(&mut self, until: Window, regained: &[(FeederId, Tenure)]) {
        let mut groups = BTreeMap::<_, BTreeSet<FeederId>>::new();
        for (feeder, Tenure { windows, holders, .. }) in regained {
            groups.entry((holders[0], windows.start, windows.end.min(until))).or_default().insert(*feeder);
            let sealed = common(windows, &(self.trimmable(holders[0])..self.cut_until));
            if !sealed.is_empty() {
                self.await_gateway(holders[0], &sealed, None);
            }
        }
        for ((gateway, start, end), feeders) in groups {
            let (feeders, windows) = (Vec::from_iter(feeders), start..end);
            self.add_unvouched(Unvouched { gateway, witness: gateway, feeders, windows, is_torn: true });
        }
    }

    /// Names a loss of unsealed readings, and keeps what it takes to withdraw it.
    pub(super) fn lose_tenures(&mut self, at: ClusterTime, mut lost: Vec<(FeederId, Tenure)>) {
        lost.retain(|(_, tenure)| !tenure.windows.is_empty());
        let loss = Loss::new(at, lost.iter().map(|(feeder, tenure)| (*feeder, tenure.windows.clone())));
        let may_return = lost.iter().any(|it| !it.1.formers.is_empty());
        self.add_loss(Loss { tenures: if may_return { lost } else { Vec::new() }, ..loss });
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
        let hold = |tenure: &mut Tenure| {
            if let Err(place) = tenure.holders.binary_search(&gateway) {
                tenure.holders.insert(place, gateway);
            }
        };
        let mut regained = Vec::new();
        for loss in self.losses.iter_mut().filter(|loss| loss.tenures.iter().any(|it| has_back(&it.1))) {
            for (feeder, mut tenure) in std::mem::take(&mut loss.tenures) {
                if has_back(&tenure) {
                    tenure.formers.retain(|it| !is_back(it));
                    if restart.is_torn {
                        // It can't vouch for what may have been torn off.
                        let windows = common(&tenure.windows, &(open_from..Window::NEVER));
                        loss.tenures.push((feeder, Tenure { windows, ..tenure.clone() }));
                        tenure.windows.end = tenure.windows.end.min(open_from);
                    }
                    let was_lost = tenure.holders.is_empty();
                    hold(&mut tenure);
                    regained.extend(was_lost.then(|| (feeder, tenure.clone())));
                }
                loss.tenures.push((feeder, tenure));
            }
            loss.tenures.retain(|it| !it.1.windows.is_empty());
            loss.restate();
        }
        self.await_regained(self.latest(at), &regained);
        if self.tenures.iter().flatten().any(has_back) {
            for tenure in Arc::make_mut(&mut self.tenures).iter_mut().flatten().filter(|it| has_back(it)) {
                tenure.formers.retain(|it| !is_back(it));
                hold(tenure);
            }
        }
        for (feeder, tenure) in regained {
            let windows = common(&tenure.windows, &(self.cut_until..Window::NEVER));
            if let Some(all) = Arc::make_mut(&mut self.tenures).get_mut(usize::from(feeder))
                && !windows.is_empty()
            {
                all.insert(0, Tenure { windows, ..tenure });
            }
        }
        self.doubt_log(at, gateway, &Restart { open_from, ..restart.clone() });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holes_stay_apart_but_for_the_nearest_of_too_many() {
        let starts = [0, 2, 10, 20, 30, 33, 40, 50, 60, 70];
        let blocks = starts.map(|at| (3, Window(at)..Window(at + 2)));
        let holes = Holes::around(&[&blocks[..], &[(5, Window(7)..Window(8))]].concat());
        let of =
            |feeder| Vec::from_iter(holes.iter().map(|it| it.of(feeder)).map(|it| (it.start.0, it.end.0)));
        assert_eq!(of(3), [(0, 4), (10, 12), (20, 22), (30, 35), (40, 42), (50, 52), (60, 62), (70, 72)]);
        assert_eq!(of(5)[..2], [(7, 8), (0, 0)]);
    }

    #[test]
    fn a_place_without_a_run_is_held_against_the_end_of_a_log_that_has_come_from_then() {
        let mark = |run, position| LogMark { run, position };
        let is_within = |position, ends: &[LogMark]| mark(0, position).is_within(ends);
        let upgraded = [mark(0, 10), mark(7, 30)];
        assert!(is_within(20, &upgraded) && !is_within(31, &upgraded));
        assert!(!is_within(20, &[mark(0, 0), mark(7, 30)]), "another log, or one that has lost blocks");
    }
}
