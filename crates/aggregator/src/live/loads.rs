//! An aggregator's part: it merges the gateways' feeder loads, and passes them to their regions' controllers.

use std::collections::BTreeMap;
use std::time::Duration;

use nordlicht_core::homes::Homes;
use nordlicht_core::loads::{Receivers, send_loads};
use nordlicht_core::message::control::{ControlMessage, Load};
use nordlicht_core::{ClusterMap, Mono, NodeId, Outbox, Role, Roster};
use nordlicht_wire::{FeederId, RegionId};

const INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct LoadMerger {
    /// Each with its gateway.
    waiting: BTreeMap<FeederId, (NodeId, Load)>,
    /// With the version of the map that they are from.
    controllers: (u64, Receivers),
    due: Mono,
}

impl LoadMerger {
    /// Ignores everything but a gateway's loads.
    pub fn on_message(&mut self, from: NodeId, message: &ControlMessage) {
        let (Role::Gateway, ControlMessage::Loads(loads)) = (from.role, message) else { return };
        for &load in loads {
            let known = self.waiting.entry(load.feeder).or_insert((from, load));
            // While a feeder moves, two gateways report it. The one that hears more of it knows better.
            if known.0 == from || known.1.devices < load.devices {
                *known = (from, load);
            }
        }
    }

    /// Call it at least every 20 ms.
    pub fn tick(&mut self, now: Mono, map: &ClusterMap, roster: &Roster, out: &mut Outbox) {
        if now < self.due {
            return;
        }
        self.due = now + INTERVAL;
        if self.controllers.0 != map.version {
            let (homes, mut lines) = (Homes::of(map), Receivers::new());
            for region in 0..map.settings.regions.len() as RegionId {
                homes
                    .controllers(region)
                    .into_iter()
                    .for_each(|it| lines.entry(it).or_default().push(region));
            }
            self.controllers = (map.version, lines);
        }
        let region = |feeder: FeederId| Some(roster.feeders().get(usize::from(feeder))?.region);
        let loads = std::mem::take(&mut self.waiting)
            .into_values()
            .filter_map(|(_, load)| Some((region(load.feeder)?, load)));
        send_loads(&Vec::from_iter(loads), &self.controllers.1, out);
    }
}
