//! The changes to the [`Safeguards`] that no operator orders.

use std::sync::Arc;

use nordlicht_core::panel::region_sizes;
use nordlicht_core::safeguards::{Quorum, Safeguards};
use nordlicht_wire::RegionId;
use serde::{Deserialize, Serialize};

use super::{Format, State};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SafeguardsChange {
    /// Those of the cluster file or of a rebuild's archive. Void once any are logged.
    First(Safeguards),
    RaiseQuorums(Vec<(RegionId, Quorum)>),
    /// Lowers each quorum that is over half of its region's enrolled devices.
    FitRoster,
}

impl State {
    /// The safeguards after this change in the entry of `version`, if it has any effect.
    pub fn safeguards_after(&self, version: u64, change: &SafeguardsChange) -> Option<Safeguards> {
        let cluster = self.cluster.as_ref().filter(|_| self.format >= Format::V6)?;
        let before = &cluster.map.settings.safeguards;
        let sizes = region_sizes(&cluster.roster);
        let most =
            |region: RegionId| Quorum::meters_among(sizes.get(usize::from(region)).copied().unwrap_or(0));
        let mut after = match change {
            SafeguardsChange::First(first) if !before.are_logged() => Safeguards {
                largest_device_w: Some(first.largest_device_w.clone().unwrap_or_default()),
                ..first.clone()
            },
            _ if !before.are_logged() => return None,
            _ => before.clone(),
        };
        if let SafeguardsChange::RaiseQuorums(raises) = change {
            for &(region, raise) in raises {
                let raise = Quorum { meters: raise.meters.min(most(region)), ..raise };
                if after.quorum(region).is_raised_by(raise) {
                    after.quorums.insert(region, raise);
                }
            }
        }
        for (region, quorum) in after.quorums.iter_mut().filter(|(region, it)| it.meters > most(**region)) {
            *quorum = Quorum { meters: most(*region), lowered: version };
        }
        (after != *before).then_some(after)
    }

    /// No lease waits for such a change, so the settings keep their version.
    pub(super) fn change_safeguards(&mut self, version: u64, change: &SafeguardsChange) {
        if let (Some(safeguards), Some(cluster)) = (self.safeguards_after(version, change), &mut self.cluster)
        {
            let map = Arc::make_mut(&mut cluster.map);
            (map.version, map.settings.safeguards) = (version, safeguards);
        }
    }
}
