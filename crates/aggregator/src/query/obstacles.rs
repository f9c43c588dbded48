//! What keeps a region's devices from being commanded, by the reports of its controllers and relays.

use std::collections::BTreeMap;

use nordlicht_api::reply::{NoEstimate, OversizedDevices};
use nordlicht_core::Role;
use nordlicht_core::message::obstacles::{self, Obstacles};
use nordlicht_wire::RegionId;

use crate::query::view::View;

impl View {
    fn obstacles(&self, role: Role) -> impl Iterator<Item = &Obstacles> {
        self.map.with_role(role).filter_map(|(node, _)| Some(&self.report(node)?.reached.obstacles.0))
    }

    /// A controller that is cut off hears too few meters too, so the word of one that hears enough comes first.
    pub(super) fn no_estimate(&self, region: RegionId) -> Option<NoEstimate> {
        let all = self.obstacles(Role::Controller).flat_map(|it| &it.no_estimate);
        all.filter(|it| it.0 == region).map(|it| it.1).max().map(|it| match it {
            obstacles::NoEstimate::TooFewMeters => NoEstimate::TooFewMeters,
            obstacles::NoEstimate::Outvoted => NoEstimate::Outvoted,
        })
    }

    pub(super) fn oversized(&self, region: RegionId) -> Vec<OversizedDevices> {
        let is_here = |feeder| self.roster.roll(feeder).is_some_and(|roll| roll.region == region);
        let all = self.obstacles(Role::Relay).flat_map(|it| &it.oversized).filter(|it| is_here(it.0));
        // Both of a feeder's relays tell of the same devices.
        let by_feeder = BTreeMap::from_iter(all.copied()).into_iter();
        by_feeder
            .map(|(feeder, it)| OversizedDevices { feeder, devices: it.devices, device: it.example })
            .collect()
    }
}
