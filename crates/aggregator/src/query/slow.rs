//! What a window of 200 ms can't say of devices that measure or act slowly. It comes from the nodes' reports.

use std::collections::BTreeMap;

use nordlicht_core::Role;
use nordlicht_core::message::member::Report;
use nordlicht_wire::{FeederId, RegionId};

use crate::live::region_view::share;
use crate::query::view::View;

impl View {
    pub(super) fn heard_coverage(&self, region: RegionId) -> f64 {
        let enrolled = self.enrolled_feeders(region).map(|(_, enrolled)| u64::from(enrolled)).sum();
        share(self.reported_devices(region, Role::Gateway, |report| &report.reached.heard), enrolled)
    }

    pub(super) fn slow_devices(&self, region: RegionId) -> Option<u64> {
        let reports = |relay: &u16| self.report(Role::Relay.node(*relay)).is_some();
        let is_known =
            |(feeder, _)| self.map.placement(feeder).is_some_and(|it| it.relays.iter().any(reports));
        let count = || self.reported_devices(region, Role::Relay, |report| &report.reached.slow);
        self.enrolled_feeders(region).all(is_known).then(count)
    }

    /// Two nodes that report a feeder may mean the same devices, so the higher count stands.
    fn reported_devices(
        &self,
        region: RegionId,
        role: Role,
        counts: fn(&Report) -> &[(FeederId, u32)],
    ) -> u64 {
        let mut feeders =
            BTreeMap::from_iter(self.enrolled_feeders(region).map(|(id, enrolled)| (id, (0, enrolled))));
        for (feeder, count) in
            self.map.with_role(role).filter_map(|(node, _)| self.report(node)).flat_map(counts)
        {
            if let Some((most, enrolled)) = feeders.get_mut(feeder) {
                *most = (*count).clamp(*most, *enrolled);
            }
        }
        feeders.into_values().map(|(most, _)| u64::from(most)).sum()
    }

    /// Each with the number of its enrolled devices.
    fn enrolled_feeders(&self, region: RegionId) -> impl Iterator<Item = (FeederId, u32)> {
        let rolls = (0..=FeederId::MAX)
            .zip(self.roster.feeders().iter())
            .filter(move |(_, roll)| roll.region == region);
        rolls.map(|(id, roll)| (id, roll.enrolled(self.time.window()))).filter(|(_, enrolled)| *enrolled > 0)
    }
}
