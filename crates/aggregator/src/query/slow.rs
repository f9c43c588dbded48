//! What a window of 200 ms can't say of devices that measure or act slowly. It comes from the nodes' reports.

use nordlicht_core::Role;
use nordlicht_core::message::member::Report;
use nordlicht_wire::{FeederId, RegionId};

use crate::live::region_view::share;
use crate::query::view::View;

/// Of one region.
#[derive(Clone, Copy, Default)]
pub struct Reported {
    pub heard_coverage: f64,
    /// None unless a relay of each feeder has reported.
    pub slow_devices: Option<u64>,
}

impl View {
    pub(super) fn reported(&self, region: RegionId) -> Reported {
        let all = self.reported.get_or_init(|| self.add_up_reports());
        all.get(usize::from(region)).copied().unwrap_or_default()
    }

    fn add_up_reports(&self) -> Vec<Reported> {
        let heard = self.by_feeder(Role::Gateway, |report| &report.reached.heard);
        let slow = self.by_feeder(Role::Relay, |report| &report.reached.slow);
        let relays = self.map.with_role(Role::Relay).filter(|(node, _)| self.report(*node).is_some());
        let relays = Vec::from_iter(relays.map(|(node, _)| node.index));
        let of_region = |region| {
            let (feeders, enrolled) = (self.layout.feeders(region), self.layout.enrolled(region));
            let all = || feeders.iter().copied().zip(enrolled.all_at(self.time.window()));
            let sum = |counts: &[u32]| all().map(|(it, most)| most.min(counts[usize::from(it)].into())).sum();
            let is_known = |(feeder, enrolled)| {
                enrolled == 0
                    || self
                        .map
                        .placement(feeder)
                        .is_some_and(|it| it.relays.iter().any(|it| relays.contains(it)))
            };
            Reported {
                heard_coverage: share(sum(&heard), all().map(|(_, enrolled)| enrolled).sum()),
                slow_devices: all().all(is_known).then(|| sum(&slow)),
            }
        };
        (0..self.region_count()).map(of_region).collect()
    }

    /// Two nodes that report a feeder may mean the same devices, so the higher count stands.
    fn by_feeder(&self, role: Role, counts: fn(&Report) -> &[(FeederId, u32)]) -> Vec<u32> {
        let mut all = vec![0; self.layout.feeder_count()];
        for &(feeder, count) in
            self.map.with_role(role).filter_map(|(node, _)| self.report(node)).flat_map(counts)
        {
            all.get_mut(usize::from(feeder)).into_iter().for_each(|most| *most = count.max(*most));
        }
        all
    }
}
