//! Which history of the cluster a version belongs to.
//!
//! A log can go back: to a backup, or with old disks, and not always noticeably. So whenever the coordinators start
//! with none of them running, a new history begins. Its versions count on from cluster time in microseconds, and
//! outrank all that a device or node has seen. The versions that it skips name no map of its past, so a node that
//! shows one proves that entries were lost.

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;

use nordlicht_core::ClusterTime;
use nordlicht_core::message::admin::Order;
use serde::{Deserialize, Serialize};

use super::State;
use super::restore::{self, Restore};
use super::step::{self, Step};

/// How many beginnings are remembered.
const KEPT: usize = 1024;
/// A history that a node shows may have gone on by this many entries.
const MARGIN: u64 = 1_000_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    /// An entry's version is this plus its index.
    pub base: u64,
    /// The version of the last restore or rebuild, or 0.
    pub restored: u64,
    /// The index of its entry.
    pub(super) restored_index: u64,
    /// The version since which the time has been tentative. Until that ends, it may not outrank every other history.
    pub tentative_since: Option<u64>,
    /// The version of each beginning since then, and how far the time was behind the wall clock.
    behind_us: Vec<(u64, u64)>,
    /// How the last tentative time ended.
    pub(super) step: Step,
    /// Where coordinators were that a restore has put elsewhere. They may still run there.
    pub former: Vec<(u16, SocketAddr)>,
    /// In rising order.
    skipped: Vec<Range<u64>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Beginning {
    pub at: ClusterTime,
    /// When the coordinator that proposed it started.
    pub started: ClusterTime,
    pub is_tentative: bool,
    /// How far a tentative time is behind the wall clock.
    pub behind_us: u64,
    /// Set if the time was tentative until just now.
    pub step: Option<Step>,
    /// A version that nodes had shown before this was proposed, or 0.
    pub shown: u64,
    /// Set if the coordinators' logs are copies.
    pub restore: Option<Restore>,
}

impl Beginning {
    pub fn at(at: ClusterTime) -> Self {
        Self { at, started: at, is_tentative: false, behind_us: 0, step: None, shown: 0, restore: None }
    }

    /// The least [`History::base`] from its entry on.
    pub fn base(&self) -> u64 {
        self.at.0.max(self.shown.saturating_add(MARGIN))
    }
}

impl History {
    /// The first version of this history, or 0 for a cluster's first.
    pub fn began(&self) -> u64 {
        self.skipped.last().map_or(0, |range| range.end)
    }

    /// Whether a map of this version is of a history that has been given up.
    pub fn has_skipped(&self, version: u64) -> bool {
        self.skipped.iter().rev().take_while(|range| range.end > version).any(|range| range.start <= version)
    }

    /// The same, if no restore has stopped the fleet for that yet.
    pub fn has_lost(&self, version: u64) -> bool {
        version > self.restored && self.has_skipped(version)
    }

    /// Returns the version of the entry at `index`, which follows the map version `last`.
    pub(super) fn leap(&mut self, index: u64, last: u64, base: u64) -> u64 {
        self.base = self.base.max(base);
        self.skipped.push(last + 1..self.base + index);
        self.skipped.drain(..self.skipped.len().saturating_sub(KEPT));
        self.base + index
    }
}

impl State {
    /// Whether orders have been given at a tentative time, and have yet to be dated anew.
    pub fn has_undated_orders(&self) -> bool {
        self.history.tentative_since.zip(self.audit.back()).is_some_and(|(since, last)| last.version > since)
            || !self.additions.undated_setpoints.is_empty()
    }
}

pub fn begin(state: &mut State, index: u64, beginning: &Beginning) {
    let State { cluster: Some(cluster), history, .. } = state else { return };
    let &Beginning { at, started, is_tentative, behind_us, step, shown, ref restore } = beginning;
    let (map, roster_version) = (Arc::make_mut(&mut cluster.map), cluster.roster.version);
    let has_lost = shown > map.version || history.has_lost(shown);
    // Each coordinator that has found copies says so, and the operator may have resumed in between.
    let is_entered = |restore: &&Restore| {
        (map.settings.restored_to.is_some() || history.restored >= started.0)
            && history.restored_index > restore.last_index
    };
    let restore = restore.as_ref().filter(|restore| !is_entered(restore));
    let version = history.leap(index, map.version, beginning.base());
    // No lease counts for a controller that has the settings of another history.
    (map.version, map.settings.version) = (version, version);
    let mut is_dated = false;
    if is_tentative {
        history.tentative_since.get_or_insert(version);
        history.behind_us.push((version, behind_us));
        history.behind_us.drain(..history.behind_us.len().saturating_sub(KEPT));
    } else if let Some(since) = history.tentative_since.take() {
        let behind = std::mem::take(&mut history.behind_us);
        let behind_at = |version| behind.iter().rfind(|it| it.0 <= version).map_or(0, |it| it.1);
        // A coordinator that has started since has not seen the time step.
        let by_us = behind_at(version);
        let step = step.unwrap_or(Step { from: ClusterTime(at.0.saturating_sub(by_us)), by_us });
        history.step = step;
        // A restore at a tentative time had the backup's time, and so a version below those of the history that it undid.
        is_dated = history.restored >= since;
        if is_dated {
            let catalogue = Arc::make_mut(&mut cluster.catalogue);
            catalogue.restore(version);
            let later = state
                .audit
                .iter()
                .filter(|it| it.version > history.restored && !restore::is_by_coordinators(it));
            let enrolled = later.filter(|it| matches!(it.order, Order::Enrol { .. })).map(|it| it.at).min();
            catalogue.date_restore(step.from, at, enrolled);
        }
        // Each further power cut has set the time back by more.
        let later_us = |version| by_us.saturating_sub(behind_at(version));
        let date = |version, at| ClusterTime(step.correct(at).0.saturating_sub(later_us(version))).max(at);
        step::date_all(state, since..version, at, date);
    }
    state.tell_catalogue_of_time();
    if restore.is_some() || has_lost {
        let last_order = state.audit.back().map(|entry| entry.at).or(state.epochs.founded());
        let ends = restore.map(|restore| restore.ends).or(last_order).unwrap_or_default();
        restore::outrank(state, index, restore.and_then(|restore| restore.coordinators.as_ref()));
        restore::stop(state, version, at, ends);
        state.begin_recovery(ends, roster_version, restore.is_none());
    } else if is_dated {
        restore::outrank(state, index, None);
    }
}
