//! Time in which gateways may have saved readings without these coordinators: before their founding, or after their backup.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use nordlicht_wire::{FeederId, HORIZON_WINDOWS, Window};
use serde::{Deserialize, Serialize};

use super::{Catalogue, FormerLog, SPAN_WINDOWS, Tenure};
use crate::ClusterTime;
use crate::ranges::{hull, overlap};

/// Beyond this the two oldest become one.
const RESTORES_KEPT: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Untracked {
    /// By gateway: the windows of which its log may have readings that no tenure names. Sealing ends that.
    logs: BTreeMap<u16, Range<Window>>,
    /// From the end of each backup to its restore.
    undone: Vec<Range<Window>>,
    /// The gateways' sites at the last restore, for as long as any log is untracked.
    sites: BTreeMap<u16, String>,
    /// Those of them that have not shown their disks since.
    unchecked: BTreeSet<u16>,
    /// The untracked logs that were gone by then.
    lost: BTreeMap<u16, (Range<Window>, Option<FormerLog>)>,
}

impl Catalogue {
    /// It was restored in window `at` from a backup that `ends` then, and has gateways in these `sites`. While the time
    /// is tentative, that window is [`Window::NEVER`].
    pub fn undo(&mut self, ends: ClusterTime, at: Window, sites: BTreeMap<u16, String>) {
        self.untracked.unchecked = sites.keys().copied().collect();
        self.untracked.sites = sites;
        let from = ends.window().minus(HORIZON_WINDOWS + SPAN_WINDOWS);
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
        all.for_each(|windows| windows.end = windows.end.min(at.window()));
        let is_open = |windows: &Range<Window>| windows.end >= since;
        let tentative = since..=from.window().plus(SPAN_WINDOWS);
        for loss in self.losses.iter_mut().filter(|it| tentative.contains(&it.at.window())) {
            if !loss.sealed && !loss.contested && is_open(&loss.windows) {
                (loss.at, loss.windows.end) = (at, at.window());
                let tenures = loss.tenures.iter_mut().map(|it| &mut it.1.windows);
                tenures.filter(|it| is_open(it)).for_each(|it| it.end = at.window());
            }
        }
    }

    /// It has shown its disk since the restore. What it had then is compared or sealed within seconds.
    pub(super) fn note_checked(&mut self, gateway: u16) {
        self.untracked.unchecked.remove(&gateway);
    }

    pub(super) fn untrack(&mut self, gateway: u16, from: Window, at: Window) {
        let new = from..at;
        self.untracked.logs.entry(gateway).and_modify(|old| *old = hull(old, &new)).or_insert(new);
    }

    pub(super) fn forget_tracked(&mut self) {
        let mut logs = std::mem::take(&mut self.untracked.logs);
        logs.retain(|gateway, windows| {
            windows.start = windows.start.max(self.trimmable(*gateway));
            self.disks.contains_key(gateway) && windows.start < windows.end
        });
        if logs.is_empty() {
            (self.untracked.sites, self.untracked.unchecked, self.untracked.lost) = Default::default();
        }
        self.untracked.logs = logs;
    }

    /// Returns what has to count as lost with this log. Two untracked ones may have been the pair of any feeder.
    pub(super) fn lose_untracked(
        &mut self,
        gateway: u16,
        former: Option<FormerLog>,
    ) -> Vec<(FeederId, Tenure)> {
        let Untracked { logs, sites, lost, unchecked, .. } = &mut self.untracked;
        let own = logs.get(&gateway).filter(|_| unchecked.contains(&gateway));
        let Some((own, site)) = own.zip(sites.get(&gateway)) else { return Vec::new() };
        let is_one_site = sites.values().all(|other| other == site);
        let partners =
            lost.iter().filter(|(it, _)| **it != gateway && (is_one_site || sites.get(it) != Some(site)));
        let tenures = Vec::from_iter(partners.map(|(_, (windows, other))| Tenure {
            windows: own.start.max(windows.start)..own.end.min(windows.end),
            holders: Vec::new(),
            formers: former.into_iter().chain(*other).collect(),
        }));
        lost.entry(gateway).or_insert((own.clone(), former));
        let feeders = (0..=FeederId::MAX).take(self.tenures.len());
        feeders.flat_map(|feeder| tenures.iter().map(move |it| (feeder, it.clone()))).collect()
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

    /// The times whose enrolments and changes of nodes a restore has undone, oldest first.
    pub fn undone(&self) -> &[Range<Window>] {
        &self.untracked.undone
    }
}
