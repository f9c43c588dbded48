//! What the state keeps of a time that was tentative or unsure after a blackout.

use std::ops::Range;
use std::sync::Arc;

use nordlicht_core::message::admin::{AuditEntry, Order};
use nordlicht_core::settings::{Dispatch, Manual};
use nordlicht_core::{ClusterTime, Settings};
use nordlicht_wire::Window;
use serde::{Deserialize, Serialize};

use super::{Format, State, restore};

/// Beyond so many unsure times, the oldest two become one.
const UNSURE_KEPT: usize = 16;
/// Coordinators don't step at quite the same moment.
const SPREAD_US: u64 = 1_000_000;

/// The jump with which a tentative time ended. Orders that were given before it last as long as they would have otherwise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    pub from: ClusterTime,
    pub by_us: u64,
}

impl Step {
    /// The true time of an order that was dated since the tentative time began.
    pub fn correct(self, at: ClusterTime) -> ClusterTime {
        let is_tentative = at.0 <= self.from.0 + SPREAD_US.min(self.by_us / 2);
        ClusterTime(at.0 + if is_tentative { self.by_us } else { 0 })
    }
}

impl State {
    /// Call it when a tentative time begins or ends.
    pub(crate) fn tell_catalogue_of_time(&mut self) {
        let catalogue = self.cluster.as_mut().map(|it| Arc::make_mut(&mut it.catalogue));
        if let Some(additions) = catalogue.and_then(|it| it.additions.as_mut()) {
            additions.is_tentative = self.history.tentative_since.is_some();
        }
    }

    pub(super) fn note_undated_setpoint(&mut self, order: &Order, at: ClusterTime) {
        if let Order::Stream { region, .. } = *order
            && self.history.tentative_since.is_some()
            && self.format >= Format::V5
        {
            self.additions.undated_setpoints.insert(region, at);
        }
    }
}

/// Dates all that has happened in a tentative time, which has lasted for these `versions`. It is now `at`, and `date`
/// gives the true time of an entry from its version and its time.
pub fn date_all(
    state: &mut State,
    versions: Range<u64>,
    at: ClusterTime,
    date: impl Fn(u64, ClusterTime) -> ClusterTime,
) {
    let Some(cluster) = &mut state.cluster else { return };
    let settings = &mut Arc::make_mut(&mut cluster.map).settings;
    let orders = state.audit.iter().rev().take_while(|entry| entry.version > versions.start);
    redate(settings, orders.map(|entry| (&**entry, date(entry.version, entry.at))));
    if state.format < Format::V5 {
        return;
    }
    for (region, was) in std::mem::take(&mut state.additions.undated_setpoints) {
        if let Some(setpoint) = &mut settings.regions[usize::from(region)].dispatch
            && let Some(version) = setpoint.streamed
        {
            let later_us = date(version, was).0 - was.0;
            [&mut setpoint.from, &mut setpoint.until].into_iter().for_each(|time| time.0 += later_us);
        }
    }
    let entries = Arc::make_mut(&mut state.audit).iter_mut().rev();
    for entry in entries.take_while(|entry| entry.version >= versions.start).map(Arc::make_mut) {
        let is = date(entry.version, entry.at);
        let mut ends = cluster.catalogue.undone().iter().map(|it| ClusterTime(it.start.start_ms() * 1000));
        if let Some(ends) = ends.next_back().filter(|_| restore::is_stop(entry)) {
            entry.note = restore::note(is, ends, state.format);
        }
        entry.at = is;
    }
    Arc::make_mut(&mut cluster.catalogue).date(versions.end, at);
}

/// Moves the setpoints and dispatches that `orders` have made. Each comes with its true time.
fn redate<'a>(settings: &mut Settings, orders: impl Iterator<Item = (&'a AuditEntry, ClusterTime)>) {
    let given = settings.regions.clone();
    for (entry, is) in orders {
        let for_s = match entry.order {
            Order::Manual { for_s, .. } | Order::Dispatch { for_s, .. } => for_s,
            Order::Test { trial, .. } => trial.length_s(),
            _ => continue,
        };
        let end = |start: ClusterTime| ClusterTime(start.0 + u64::from(for_s) * 1_000_000);
        let was = entry.at;
        for (region, given) in settings.regions.iter_mut().zip(&given) {
            if let Some(manual) = given.manual.filter(|it| it.until == end(was)) {
                region.manual = Some(Manual { until: end(is), ..manual });
            }
            if let Some(dispatch) = given.dispatch.filter(|it| (it.from, it.until) == (was, end(was))) {
                region.dispatch = Some(Dispatch { from: is, until: end(is), ..dispatch });
            }
        }
    }
}

/// Begins or ends a time whose dates are unsure.
pub fn mark_dates(state: &mut State, version: u64, at: Window, are_sure: bool) {
    let Some(cluster) = &mut state.cluster else { return };
    let mut unsure = cluster.map.settings.time_unsure.clone();
    match (unsure.last_mut(), are_sure) {
        (Some(last), true) if last.end == Window::NEVER => last.end = at.max(last.start).plus(1),
        (last, false) if last.as_ref().is_none_or(|it| it.end <= at) => unsure.push(at..Window::NEVER),
        _ => return,
    }
    if unsure.len() > UNSURE_KEPT {
        unsure[0].end = unsure.remove(1).end;
    }
    let map = Arc::make_mut(&mut cluster.map);
    (map.version, map.settings.version, map.settings.time_unsure) = (version, version, unsure);
}
