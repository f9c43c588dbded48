//! What the state keeps of a time that was tentative or unsure after a blackout.

use std::sync::Arc;

use nordlicht_core::message::admin::{AuditEntry, Order};
use nordlicht_core::settings::{Dispatch, Manual};
use nordlicht_core::{ClusterTime, Settings};
use nordlicht_wire::Window;
use serde::{Deserialize, Serialize};

use super::State;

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

    /// Moves the setpoints and dispatches that `orders` have made. Each comes with the part of the step that has
    /// arisen after it.
    pub fn redate<'a>(self, settings: &mut Settings, orders: impl Iterator<Item = (&'a AuditEntry, u64)>) {
        let given = settings.regions.clone();
        for (entry, later_us) in orders {
            let for_s = match entry.order {
                Order::Manual { for_s, .. } | Order::Dispatch { for_s, .. } => for_s,
                Order::Test { trial, .. } => trial.length_s(),
                _ => continue,
            };
            let end = |start: ClusterTime| ClusterTime(start.0 + u64::from(for_s) * 1_000_000);
            let (was, is) =
                (entry.at, ClusterTime(self.correct(entry.at).0.saturating_sub(later_us)).max(entry.at));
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
