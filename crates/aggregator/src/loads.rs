//! An aggregator's part: it merges the gateways' feeder loads and passes them to their regions' controllers.

use std::time::Duration;

use nordlicht_core::homes::Homes;
use nordlicht_core::loads::{Receivers, send_loads};
use nordlicht_core::message::control::{ControlMessage, Load};
use nordlicht_core::{ClusterMap, Mono, NodeId, Outbox, Role, Roster};
use nordlicht_wire::RegionId;

const INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct LoadMerger {
    waiting: Vec<(NodeId, Load)>,
    /// Indexed by feeder: where it is in `waiting`, if that entry is of this feeder.
    places: Vec<u16>,
    /// With the version of the map that they are from.
    controllers: (u64, Receivers),
    due: Mono,
}

impl LoadMerger {
    /// Ignores everything but a gateway's loads.
    pub fn on_message(&mut self, from: NodeId, message: &ControlMessage) {
        let (Role::Gateway, ControlMessage::Loads(loads)) = (from.role, message) else { return };
        for &load in loads {
            let feeder = usize::from(load.feeder);
            self.places.resize(self.places.len().max(feeder + 1), 0);
            match self
                .waiting
                .get_mut(usize::from(self.places[feeder]))
                .filter(|it| it.1.feeder == load.feeder)
            {
                // While a feeder moves, two gateways report it. The one that hears more of it knows better.
                Some((sender, known)) if *sender != from && load.devices <= known.devices => {}
                Some(entry) => *entry = (from, load),
                None => {
                    self.places[feeder] = self.waiting.len() as u16;
                    self.waiting.push((from, load));
                }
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
        let placed =
            |(_, load): (NodeId, Load)| Some((roster.feeders().get(usize::from(load.feeder))?.region, load));
        send_loads(&Vec::from_iter(self.waiting.drain(..).filter_map(placed)), &self.controllers.1, out);
    }
}
