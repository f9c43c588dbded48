//! Time in which gateways may have saved readings without these coordinators: before their founding, or after their backup.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use nordlicht_wire::{FeederId, HORIZON_WINDOWS, Window};
use serde::{Deserialize, Serialize};

use super::recovery::AWAITED;
use super::{Catalogue, FormerLog, Recalled, SPAN_WINDOWS, Tenure, Unvouched};
use crate::ClusterTime;
use crate::ranges::{hull, overlap};

/// Beyond this the two oldest become one.
const RESTORES_KEPT: usize = 16;
/// Among the sites, this stands for a log that an earlier restore has lost unheard. Stored catalogues have no room for a
/// field.
const LOST_EARLIER: u16 = u16::MAX;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Untracked {
    /// By gateway: the windows of which its log may have readings that no tenure names. Sealing ends that.
    logs: BTreeMap<u16, Range<Window>>,
    /// From the end of each backup to its restore.
    undone: Vec<Range<Window>>,
    /// The gateways' sites at the last restore, and of those that it has undone, for as long as any log is untracked
    /// or its time is [uncompared](Catalogue::uncompared).
    sites: BTreeMap<u16, String>,
    /// Those of them that have not shown their disks since.
    unchecked: BTreeSet<u16>,
    /// The untracked logs that were gone by then.
    lost: BTreeMap<u16, (Range<Window>, Option<FormerLog>)>,
    /// See [`Catalogue::partly_backed_up_from`].
    #[serde(default)]
    partly_sealed_from: Option<Window>,
}

impl Untracked {
    pub(super) fn add_earlier(&mut self, undone: Vec<Range<Window>>) {
        self.undone.splice(..0, undone);
    }

    /// Those of which any log may have readings that no tenure names.
    pub(super) fn windows(&self) -> impl Iterator<Item = &Range<Window>> {
        self.logs.values()
    }

    /// The same, and those of the logs that are gone.
    pub(super) fn windows_mut(&mut self) -> impl Iterator<Item = &mut Range<Window>> {
        self.logs.values_mut().chain(self.lost.values_mut().map(|it| &mut it.0))
    }

    /// Forgets which gateways the last restore has found, and which logs were lost, unless a log is still untracked.
    pub(super) fn forget_restore(&mut self) {
        if self.logs.is_empty() {
            (self.sites, self.unchecked, self.lost) = Default::default();
        }
    }

    pub(super) fn is_unchecked(&self, gateway: u16) -> bool {
        self.unchecked.contains(&gateway)
    }
}

/// The oldest window that may get a reading after a backup that `ends` then.
pub(super) fn open_from(ends: Window) -> Window {
    ends.minus(HORIZON_WINDOWS + SPAN_WINDOWS)
}

/// Two of one site become a pair while the other sites are away, and nothing that is left need show that. Entries from
/// before the memos are replayed without that rule.
fn may_be_a_pair(recalled: &Recalled, sites: &BTreeMap<u16, String>, one: u16, other: u16) -> bool {
    let is_one_site = || sites.values().all(|site| Some(site) == sites.get(&one));
    one != other && (recalled.is_kept || sites.get(&one) != sites.get(&other) || is_one_site())
}

impl Catalogue {
    /// It was restored in window `at` from a backup that `ends` then, and has gateways in these `sites`. While the time
    /// is tentative, that window is [`Window::NEVER`].
    pub fn undo(&mut self, ends: ClusterTime, at: Window, mut sites: BTreeMap<u16, String>) {
        sites.extend(self.unknown_logs().map(|(gateway, site)| (gateway, site.to_owned())));
        // What an earlier restore found lost has been made up for.
        if self.additions.is_some() && !self.has_lone_copies() {
            self.untracked.lost.clear();
        }
        self.untracked.unchecked = sites.keys().copied().collect();
        self.untracked.sites = sites;
        self.untracked.partly_sealed_from = Some(self.sealed_until()).filter(|it| *it < self.cut_until);
        Arc::make_mut(&mut self.recalled).start_over();
        let from = open_from(ends.window());
        Vec::from_iter(self.disks.keys().copied())
            .into_iter()
            .for_each(|gateway| self.untrack(gateway, from, at));
        let undone = &mut self.untracked.undone;
        undone.push(ends.window()..at);
        if undone.len() > RESTORES_KEPT {
            let oldest = undone.remove(0);
            undone[0] = hull(&oldest, &undone[0]);
        }
    }

    /// A tentative time that went on from the backup's has stepped `from` there, and it is now `at`. Whatever was found
    /// to be lost meanwhile may reach up to now. The undone time ends earlier if the operator has `enrolled` since, so
    /// that this counts as a repeat.
    pub fn date_restore(&mut self, from: ClusterTime, at: ClusterTime, enrolled: Option<ClusterTime>) {
        let Untracked { logs, undone, lost, .. } = &mut self.untracked;
        let Some(since) = undone.iter().find(|it| it.end == Window::NEVER).map(|it| it.start) else { return };
        let end = enrolled.unwrap_or(at).min(at).window();
        undone.iter_mut().filter(|it| it.end == Window::NEVER).for_each(|it| it.end = end);
        let all = logs.values_mut().chain(lost.values_mut().map(|it| &mut it.0));
        let miscounts = Arc::make_mut(&mut self.recalled).miscounts.iter_mut().map(|it| &mut it.windows);
        let miscounts = miscounts.filter(|it| it.end != AWAITED);
        self.unasked.iter_mut().filter(|it| it.start < it.end).for_each(|it| it.end = at.window());
        let unvouched =
            self.unvouched.iter_mut().map(|it| &mut it.windows).filter(|it| it.end == Window::NEVER);
        all.chain(miscounts).chain(unvouched).for_each(|windows| windows.end = windows.end.min(at.window()));
        let is_open = |windows: &Range<Window>| windows.end >= since;
        let dated = std::mem::take(&mut Arc::make_mut(&mut self.recalled).dated);
        let tentative = since..=from.window().plus(SPAN_WINDOWS);
        for loss in self.losses.iter_mut().filter(|it| tentative.contains(&it.at.window())) {
            if !loss.sealed && !loss.contested && is_open(&loss.windows) && !dated.contains(&loss.at) {
                (loss.at, loss.windows.end) = (at, at.window());
                let tenures = loss.tenures.iter_mut().map(|it| &mut it.1.windows);
                tenures.filter(|it| is_open(it)).for_each(|it| it.end = at.window());
            }
        }
    }

    /// It has shown its disk since the restore, or has left. What it had then is compared or sealed within seconds.
    pub(super) fn note_checked(&mut self, gateway: u16) {
        self.untracked.unchecked.remove(&gateway);
    }

    /// It is losing its disk. If that has files which are yet to be taken over, it is as if it had never shown it.
    pub(super) fn take_back_check(&mut self, gateway: u16) {
        let has_files = self.disks.get(&gateway).is_some_and(|it| it.log_sealed_until > self.cut_until)
            || self.brought(gateway).is_some();
        if self.recalled.is_kept && has_files && self.untracked.sites.contains_key(&gateway) {
            self.untracked.unchecked.insert(gateway);
            // It has served again, so its leaving no longer says that it has handed everything on.
            Arc::make_mut(&mut self.recalled).left.remove(&gateway);
        }
    }

    /// Exactly these unknown gateways, in these sites, have saved readings in the `undone` time.
    pub(super) fn expect_logs(&mut self, added: &BTreeMap<u16, String>, undone: &Range<Window>) {
        for gateway in Vec::from_iter(self.unknown_logs().map(|(gateway, _)| gateway)) {
            self.untracked.unchecked.remove(&gateway);
        }
        for (&gateway, site) in added {
            self.untrack(gateway, open_from(undone.start), undone.end);
            self.untracked.sites.insert(gateway, site.clone());
            self.untracked.unchecked.insert(gateway);
        }
    }

    /// The gateways that were added after the backup, and have not shown their disks since, with their sites.
    pub fn unknown_logs(&self) -> impl Iterator<Item = (u16, &str)> {
        let Untracked { logs, sites, unchecked, .. } = &self.untracked;
        let unknown = unchecked.iter().filter(|it| logs.contains_key(it) && !self.disks.contains_key(it));
        unknown.filter_map(|gateway| Some((*gateway, sites.get(gateway)?.as_str())))
    }

    /// The sites of those of them that may have readings of `windows`, and of the lost logs that they may make up for.
    pub fn sites_of_unknown_logs(&self, windows: &Range<Window>) -> Vec<&str> {
        let Untracked { logs, sites, lost, .. } = &self.untracked;
        let unknown = self.unknown_logs().filter(|(gateway, _)| overlap(&logs[gateway], windows));
        let mut found = Vec::from_iter(unknown.map(|(_, site)| site));
        if !found.is_empty() {
            found.extend(lost.keys().filter_map(|gateway| Some(sites.get(gateway)?.as_str())));
        }
        found
    }

    /// Whether it had left the cluster in the undone time, and has not shown a disk since.
    pub fn had_left(&self, gateway: u16) -> bool {
        self.recalled.left.contains(&gateway) && self.is_unchecked(gateway)
    }

    /// The same, and no log that may have taken its readings is known to be lost. If it had left with a last copy, the
    /// memo that tells of its leaving has that loss.
    pub(super) fn has_handed_on(&self, gateway: u16) -> bool {
        self.had_left(gateway) && self.untracked.lost.keys().all(|other| self.recalled.left.contains(other))
    }

    /// Any untracked log may have readings from this window on.
    pub(super) fn untrack_all_from(&mut self, from: Window) {
        self.untracked.logs.values_mut().for_each(|windows| windows.start = windows.start.min(from));
    }

    pub(super) fn untrack(&mut self, gateway: u16, from: Window, at: Window) {
        let new = from..at;
        self.untracked.logs.entry(gateway).and_modify(|old| *old = hull(old, &new)).or_insert(new);
    }

    pub(super) fn forget_tracked(&mut self) {
        let mut logs = std::mem::take(&mut self.untracked.logs);
        logs.retain(|gateway, windows| {
            windows.start = windows.start.max(self.trimmable(*gateway));
            let is_expected = self.disks.contains_key(gateway) || self.untracked.unchecked.contains(gateway);
            is_expected && windows.start < windows.end
        });
        if logs.is_empty() {
            self.untracked.unchecked.clear();
        }
        self.untracked.logs = logs;
        if !self.takes_comparisons() {
            self.untracked.forget_restore();
        }
    }

    /// The windows that may have got readings after the backup of the last restore, until the aggregators have held
    /// their sealed files against what was published.
    pub fn uncompared(&self) -> Option<Range<Window>> {
        let Untracked { undone, sites, lost, .. } = &self.untracked;
        let last = undone.last().filter(|_| !sites.is_empty())?;
        let earlier = undone.iter().rev().nth(1).filter(|_| sites.contains_key(&LOST_EARLIER));
        let first = open_from(earlier.map_or(last.start, |earlier| earlier.start.min(last.start)));
        Some(lost.values().fold(first..last.end, |all, (windows, _)| hull(&all, windows)))
    }

    /// The undone time had a restore of its own, which still [awaited its comparison](Self::awaits_comparison).
    pub(super) fn await_earlier_comparison(&mut self) {
        if self.uncompared().is_some() {
            self.untracked.sites.insert(LOST_EARLIER, String::new());
        }
    }

    pub(super) fn awaits_earlier_comparison(&self) -> bool {
        self.untracked.sites.contains_key(&LOST_EARLIER)
    }

    /// Whether a log of `windows` was lost unheard after a restore, and their comparison is yet to come. Nothing else
    /// can show that the other copy is whole, since its disk may be an old snapshot.
    pub fn awaits_comparison(&self, windows: &Range<Window>) -> bool {
        let mut lost =
            self.untracked.lost.iter().filter(|(gateway, _)| !self.recalled.left.contains(gateway));
        lost.any(|(_, (own, _))| overlap(own, windows))
            || self.awaits_earlier_comparison() && self.uncompared().is_some_and(|all| overlap(&all, windows))
    }

    /// Returns what has to count as lost with this log. Two untracked ones may have been the pair of any feeder.
    pub(super) fn lose_untracked(
        &mut self,
        gateway: u16,
        former: Option<FormerLog>,
    ) -> Vec<(FeederId, Tenure)> {
        let own = self.untracked.logs.get(&gateway).filter(|_| self.is_unchecked(gateway)).cloned();
        own.map_or(Vec::new(), |own| self.pair_with_lost_logs(gateway, &own, former))
    }

    /// The log that the gateway has shown lacks what it saved in a later one, during the undone time.
    pub(super) fn lose_later_log(&mut self, at: ClusterTime, gateway: u16) {
        let Some(windows) = self.uncompared() else { return };
        let passed_for_whole = Arc::make_mut(&mut self.recalled).left.remove(&gateway);
        if passed_for_whole || !self.untracked.lost.contains_key(&gateway) {
            let lost = self.pair_with_lost_logs(gateway, &windows, None);
            self.lose_tenures(at, lost);
            self.rely_on_untracked(|lost, _| lost == gateway);
        }
    }

    /// Notes that the gateway has lost its `own` windows. Returns what it may have shared with another lost log.
    fn pair_with_lost_logs(
        &mut self,
        gateway: u16,
        own: &Range<Window>,
        former: Option<FormerLog>,
    ) -> Vec<(FeederId, Tenure)> {
        let Untracked { sites, lost, .. } = &mut self.untracked;
        // One that had left may have had a single other copy. But of two that had, the later has named any loss.
        let have_left = |other: &u16| [*other, gateway].iter().all(|it| self.recalled.left.contains(it));
        let partners = lost
            .iter()
            .filter(|(it, _)| may_be_a_pair(&self.recalled, sites, **it, gateway) && !have_left(it));
        let tenures = Vec::from_iter(partners.map(|(_, (windows, other))| Tenure {
            windows: own.start.max(windows.start)..own.end.min(windows.end),
            holders: Vec::new(),
            formers: former.into_iter().chain(*other).collect(),
        }));
        lost.entry(gateway).or_insert((own.clone(), former));
        let feeders = (0..=FeederId::MAX).take(self.tenures.len());
        feeders.flat_map(|feeder| tenures.iter().map(move |it| (feeder, it.clone()))).collect()
    }

    /// An untracked log that has come back may have the last copy of what a lost one had, until it has been compared or
    /// sealed. Notes that for the `chosen` pairs of a lost log and such a witness.
    pub(super) fn rely_on_untracked(&mut self, chosen: impl Fn(u16, u16) -> bool) {
        let Untracked { logs, lost, unchecked, .. } = &self.untracked;
        let is_replaced = |it: &u16| {
            self.additions.is_some() && self.recalled.left.contains(it) && self.disks.contains_key(it)
        };
        let back = logs
            .iter()
            .filter(|(it, _)| !unchecked.contains(it) && (!lost.contains_key(it) || is_replaced(it)));
        let mut doubts = Vec::new();
        for (&witness, own) in back.filter(|_| self.recalled.is_kept) {
            for (&gateway, (gone, _)) in lost {
                let windows = own.start.max(gone.start)..own.end.min(gone.end);
                let feeders = Vec::from_iter((0..=FeederId::MAX).take(self.tenures.len()));
                let doubt = Unvouched { gateway, witness, feeders, windows, is_torn: true };
                doubts.extend((gateway != witness && chosen(gateway, witness)).then_some(doubt));
            }
        }
        doubts.into_iter().for_each(|doubt| self.add_unvouched(doubt));
    }

    /// Whether a log that has not been heard since the restore may have the last copy of what a lost one had.
    pub fn relies_on_strays(&self, windows: &Range<Window>) -> bool {
        let Untracked { logs, lost, .. } = &self.untracked;
        lost.values().any(|(gone, _)| overlap(gone, windows))
            && self.strays(windows).any(|it| overlap(&logs[&it], windows))
    }

    /// The gateway has come back with a log that it had lost.
    pub(super) fn regain_untracked(&mut self, is_back: impl Fn(&FormerLog) -> bool) {
        self.untracked.lost.retain(|_, (_, former)| !former.as_ref().is_some_and(&is_back));
    }

    /// The gateways that may have readings of `windows` without being named as their holders.
    pub fn untracked_logs(&self, windows: &Range<Window>) -> impl Iterator<Item = u16> {
        self.untracked.logs.iter().filter(move |(_, own)| overlap(own, windows)).map(|(gateway, _)| *gateway)
    }

    /// Whether the gateway is one of them, or has not been checked since the founding.
    pub fn may_have_untracked(&self, gateway: u16, windows: &Range<Window>) -> bool {
        match self.disks.contains_key(&gateway) {
            true => self.untracked.logs.get(&gateway).is_some_and(|own| overlap(own, windows)),
            false => self.inherited.is_none() && windows.start < self.founded.window().min(windows.end),
        }
    }

    /// Whether the gateway has yet to show its disk after a restore.
    pub fn is_unchecked(&self, gateway: u16) -> bool {
        self.untracked.is_unchecked(gateway)
    }

    /// Those that have not been heard since the restore, and may have readings of `windows`. Any two of them may be only
    /// cut off, even in one site, and go on acking and sealing for the coordinators that the restore has replaced.
    pub fn strays(&self, windows: &Range<Window>) -> impl Iterator<Item = u16> {
        let logs = self.untracked.logs.iter().filter(move |(_, own)| own.start < windows.end);
        logs.map(|(gateway, _)| *gateway).filter(|it| self.is_unchecked(*it) && !self.had_left(*it))
    }

    /// Whether a gateway is unheard since a restore. Any one may have the only copy of the newest memo.
    pub fn awaits_memos(&self) -> bool {
        self.strays(&(Window(0)..Window::NEVER)).next().is_some()
    }

    /// Whether it is late after a restore, and another gateway is, with which it may have acked until `now`.
    pub fn may_have_gone_on(&self, gateway: u16, now: Window) -> bool {
        let strays = Vec::from_iter(self.strays(&(now..Window::NEVER)));
        strays.len() > 1
            && strays.contains(&gateway)
            && self.undone().last().is_some_and(|it| it.end < now.minus(SPAN_WINDOWS))
    }

    /// Its log is gone. If it may have gone on, the doubt of that time outlasts it.
    pub(super) fn untrack_strays(&mut self, gateway: u16, now: Window) {
        if self.recalled.is_kept && self.may_have_gone_on(gateway, now) {
            let strays = Vec::from_iter(self.strays(&(now..Window::NEVER)));
            strays.into_iter().for_each(|stray| self.untrack(stray, now, now));
        }
    }

    /// Whether two gateways that may have sealed and archived `windows` together have not shown their logs since the restore.
    pub fn lacks_a_pair(&self, windows: &Range<Window>) -> bool {
        self.unshown_logs(windows).count() > 1
    }

    /// The gateways that may have saved `windows` in a log that is lost, or has not been shown since the restore.
    pub fn unshown_logs(&self, windows: &Range<Window>) -> impl Iterator<Item = u16> {
        let Untracked { lost, unchecked, .. } = &self.untracked;
        let unheard =
            self.untracked_logs(windows).filter(|it| unchecked.contains(it) && !lost.contains_key(it));
        unheard
            .chain(lost.iter().filter(|(_, (gone, _))| overlap(gone, windows)).map(|(gateway, _)| *gateway))
    }

    /// When the last backup was taken, some files from here on were yet to come, although it may list others.
    pub fn partly_backed_up_from(&self) -> Window {
        self.untracked.partly_sealed_from.unwrap_or(Window::NEVER)
    }

    /// The times whose enrolments and changes of nodes a restore has undone, oldest first.
    pub fn undone(&self) -> &[Range<Window>] {
        &self.untracked.undone
    }
}
