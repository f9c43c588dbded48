//! What gateways and aggregators do for the control loop. None of it waits for a disk.

mod merger;
mod view;

use std::collections::BTreeMap;

pub use merger::LoadMerger;
use nordlicht_core::message::control::{ControlMessage, Load};
use nordlicht_core::{Message, NodeId, Outbox};
use nordlicht_wire::RegionId;
pub use view::{LiveView, Tally};

/// A load takes at most 24 bytes, so this many fit the urgent lane.
const LOADS_PER_MESSAGE: usize = 55;

/// For each node, its regions in rising order.
type Receivers = BTreeMap<NodeId, Vec<RegionId>>;

/// Of `all`, which have their regions, those for a node with these `regions`.
fn of_regions<T: Copy>(all: &[(RegionId, T)], regions: &[RegionId]) -> Vec<T> {
    all.iter().filter(|(region, _)| regions.binary_search(region).is_ok()).map(|(_, it)| *it).collect()
}

fn send_loads(loads: &[(RegionId, Load)], to: &Receivers, out: &mut Outbox) {
    for (node, regions) in to {
        for chunk in of_regions(loads, regions).chunks(LOADS_PER_MESSAGE) {
            out.send(*node, Message::Control(ControlMessage::Loads(chunk.to_vec())));
        }
    }
}
