//! How feeders' loads reach the controllers, from gateways and from aggregators.

use std::collections::BTreeMap;

use nordlicht_wire::RegionId;

use crate::message::control::{ControlMessage, Load};
use crate::{Message, NodeId, Outbox};

/// A load takes at most 166 bytes, so this many fit the urgent lane.
pub const LOADS_PER_MESSAGE: usize = 8;

/// For each node, its regions in rising order.
pub type Receivers = BTreeMap<NodeId, Vec<RegionId>>;

/// Of `all`, which have their regions, those for a node with these `regions`.
pub fn of_regions<T: Copy>(all: &[(RegionId, T)], regions: &[RegionId]) -> Vec<T> {
    all.iter().filter(|(region, _)| regions.binary_search(region).is_ok()).map(|(_, it)| *it).collect()
}

pub fn send_loads(loads: &[(RegionId, Load)], to: &Receivers, out: &mut Outbox) {
    for (node, regions) in to {
        for chunk in of_regions(loads, regions).chunks(LOADS_PER_MESSAGE) {
            out.send(*node, Message::Control(ControlMessage::Loads(chunk.to_vec())));
        }
    }
}
