//! Passes the feeders' loads on to their regions' controllers, as they came.
//!
//! So a controller is woken by a few aggregators and not by every gateway, and has two ways to hear each.

use std::collections::BTreeMap;

use nordlicht_core::homes::Homes;
use nordlicht_core::loads::LoadList;
use nordlicht_core::message::control::ControlMessage;
use nordlicht_core::{ClusterMap, Message, NodeId, Outbox};
use nordlicht_wire::RegionId;

/// A gateway sends loads at least as often as power, so it has lost some if so many messages of power come in a row.
const LACKING: u8 = 4;

#[derive(Default)]
pub struct LoadForwarder {
    /// By region, as of this version of the map.
    controllers: (u64, Vec<Vec<NodeId>>),
    /// For each gateway, the messages of power since its last datagram of loads.
    unmatched: BTreeMap<NodeId, u8>,
    /// For the next tick.
    waiting: Outbox,
}

impl LoadForwarder {
    pub fn on_datagram(&mut self, gateway: NodeId) {
        self.unmatched.insert(gateway, 0);
    }

    /// Power comes by the gateway's stream. If only that gets through, the loads must take it too.
    pub fn on_power(&mut self, gateway: NodeId) {
        let unmatched = self.unmatched.entry(gateway).or_default();
        *unmatched = unmatched.saturating_add(1);
        if *unmatched >= LACKING {
            self.waiting.send(gateway, Message::Control(ControlMessage::LacksLoads));
        }
    }

    pub fn on_loads(&mut self, map: &ClusterMap, region: RegionId, loads: &LoadList) {
        if self.controllers.0 != map.version {
            let (homes, regions) = (Homes::of(map), 0..map.settings.regions.len() as RegionId);
            self.controllers = (map.version, regions.map(|region| homes.controllers(region)).collect());
        }
        for &controller in self.controllers.1.get(usize::from(region)).into_iter().flatten() {
            self.waiting.send(controller, loads.message(region));
        }
    }

    pub fn tick(&mut self, out: &mut Outbox) {
        out.0.append(&mut self.waiting.0);
    }
}
