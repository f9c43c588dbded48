//! Names the time for which a single log would have to vouch after a restore.
//!
//! A log that has gone back to a snapshot looks like one that a crash has ended. Only its partner's log can tell the two
//! apart. So if that one is lost, or both are copies, the time from the log's end to the restore is a possible loss. If
//! the log is sound, that time is the outage.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use nordlicht_core::Role;
use nordlicht_core::catalogue::{Catalogue, Change};
use nordlicht_state::{Cluster, State};
use nordlicht_wire::{FeederId, Window};
use serde::{Deserialize, Serialize};

use super::memos::Memos;

/// What the gateways' logs were like when they were first shown after a restore. The memos pass it from leader to leader.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LogEnds {
    /// By gateway: whatever its log may have lost at its end is of this window or a later one.
    open_from: BTreeMap<u16, Window>,
    /// The gateways that have shown a log in another folder than their committed one.
    copies: BTreeSet<u16>,
}

impl LogEnds {
    fn merge(&mut self, other: &Self) {
        other.open_from.iter().for_each(|(gateway, from)| self.lower(*gateway, *from));
        self.copies.extend(&other.copies);
    }

    fn lower(&mut self, gateway: u16, from: Window) {
        self.open_from.entry(gateway).and_modify(|it| *it = from.min(*it)).or_insert(from);
    }

    /// Learns from the checks among the `changes`. `was_open_from` is what a gateway has told of its log.
    pub fn note(
        &mut self,
        memos: &Memos,
        was_open_from: impl Fn(u16) -> Option<Window>,
        (state, cluster): (&State, &Cluster),
        changes: &[Change],
    ) {
        let catalogue = &cluster.catalogue;
        let Some(uncompared) = catalogue.uncompared().filter(|_| catalogue.takes_comparisons()) else {
            return *self = Self::default();
        };
        memos.log_ends(state, catalogue).for_each(|told| self.merge(told));
        for change in changes {
            let Change::Checked { gateway, ref log, .. } = *change else { continue };
            let (disk, found) = (catalogue.disks.get(&gateway), log.restart.as_ref().map(|it| &it.found[..]));
            if disk.is_some() && catalogue.unshown_logs(&uncompared).all(|it| it != gateway) {
                continue;
            }
            let was_idle = memos.last_of_idle(gateway, state, catalogue).zip(found);
            let was_idle = was_idle.is_some_and(|(last, found)| last.is_within(found));
            let from = was_open_from(gateway).filter(|_| !was_idle);
            self.lower(gateway, from.unwrap_or(Window::NEVER));
            let node = Role::Gateway.node(gateway);
            if from.is_some() && disk.is_some_and(|it| state.folders().is_replaced_since(node, it.stamp.boot))
            {
                self.copies.insert(gateway);
            }
        }
    }

    /// Beside a lost log the time is stale until [`Change::Compared`], so that log may yet return.
    pub fn plan(&self, memos: &Memos, (state, cluster): (&State, &Cluster), changes: &mut Vec<Change>) {
        let catalogue = &cluster.catalogue;
        let Some(uncompared) = catalogue.uncompared().filter(|it| it.end != Window::NEVER) else { return };
        let is_due = match catalogue.awaits_comparison(&uncompared) {
            true => changes.contains(&Change::Compared),
            false => self.copies.len() > 1,
        };
        if !is_due {
            return;
        }
        let unshown = BTreeSet::from_iter(catalogue.unshown_logs(&(Window(0)..Window::NEVER)));
        let windows = self.earliest(catalogue, &unshown).max(uncompared.start)..uncompared.end;
        let feeders = (0..=FeederId::MAX).take(cluster.roster.feeders().len());
        let after_ends = Vec::from_iter(feeders.map(|feeder| (feeder, windows.clone())));
        // No partner had what a lost log had only just brought back.
        let mut regained = memos.regained(state, catalogue);
        regained.retain(|(_, tenure)| tenure.holders.iter().all(|it| unshown.contains(it)));
        let until_restore = |it: Range<Window>| it.start..it.end.min(uncompared.end);
        let regained =
            Vec::from_iter(regained.into_iter().map(|(feeder, it)| (feeder, until_restore(it.windows))));
        let is_unnamed = |(feeder, windows): &(FeederId, Range<Window>)| {
            !windows.is_empty() && !catalogue.has_lost_all(*feeder, windows)
        };
        let doubts = [after_ends, regained].into_iter().filter(|doubt| doubt.iter().any(is_unnamed));
        changes.extend(doubts.map(Change::Shortfalls));
    }

    /// Of the logs that count as whole. One whose end has been forgotten may lack anything.
    fn earliest(&self, catalogue: &Catalogue, unshown: &BTreeSet<u16>) -> Window {
        let shown = BTreeSet::from_iter(catalogue.disks.keys().chain(self.open_from.keys()).copied());
        let ends = shown.difference(unshown).map(|it| self.open_from.get(it).copied().unwrap_or_default());
        ends.min().unwrap_or(Window::NEVER)
    }
}
