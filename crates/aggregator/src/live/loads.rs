//! An aggregator's part in the feeders' loads: it passes them on to their regions' controllers, unread.
//!
//! So a controller is woken by a few aggregators and not by every gateway, and has two ways to hear each.

use nordlicht_core::homes::Homes;
use nordlicht_core::message::control::{ControlMessage, Load};
use nordlicht_core::message::packed::Packed;
use nordlicht_core::{ClusterMap, Message, NodeId, Outbox};
use nordlicht_wire::RegionId;

#[derive(Default)]
pub struct LoadForwarder {
    /// By region, as of this version of the map.
    controllers: (u64, Vec<Vec<NodeId>>),
    /// For the next tick.
    waiting: Outbox,
}

impl LoadForwarder {
    pub fn on_loads(&mut self, map: &ClusterMap, region: RegionId, loads: &Packed<Load>) {
        if self.controllers.0 != map.version {
            let (homes, regions) = (Homes::of(map), 0..map.settings.regions.len() as RegionId);
            self.controllers = (map.version, regions.map(|region| homes.controllers(region)).collect());
        }
        for &controller in self.controllers.1.get(usize::from(region)).into_iter().flatten() {
            self.waiting
                .send(controller, Message::Control(ControlMessage::Loads { region, loads: loads.clone() }));
        }
    }

    pub fn tick(&mut self, out: &mut Outbox) {
        out.0.append(&mut self.waiting.0);
    }
}
