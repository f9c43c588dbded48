//! Orders that were given while the time was tentative last as long as they would have otherwise.

use nordlicht_core::message::admin::{AuditEntry, Order};
use nordlicht_core::settings::{Dispatch, Manual};
use nordlicht_core::{ClusterTime, Settings};
use serde::{Deserialize, Serialize};

/// Coordinators don't step at quite the same moment.
const SPREAD_US: u64 = 1_000_000;

/// The jump with which a tentative time ended.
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
            let (Order::Manual { for_s, .. } | Order::Dispatch { for_s, .. }) = entry.order else { continue };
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
