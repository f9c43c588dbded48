//! How feeders' loads reach the controllers, from gateways and from aggregators.

use std::collections::BTreeMap;

use nordlicht_wire::RegionId;

use crate::message::control::{ControlMessage, Load};
use crate::{Message, NodeId, Outbox};

/// So many fit the urgent lane, however large their figures.
pub const LOADS_PER_MESSAGE: usize = 6;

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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ClusterTime;
    use crate::message::Lane;
    use crate::message::control::{Holding, Silent};
    use crate::message::power::Headroom;

    #[test]
    fn the_largest_loads_fit_a_datagram() {
        // Millions of devices, each at the most that a reading can say.
        let (watts, devices) = (1 << 54, u32::MAX);
        let headroom = Headroom { up_w: watts, down_w: watts };
        let holding = Holding { headroom, outdated: headroom, delivered_w: watts, moved: headroom };
        let load = Load {
            feeder: u16::MAX,
            time: ClusterTime(u64::MAX),
            devices,
            overruling: devices,
            power_w: watts,
            age_ms: u16::MAX,
            quick: holding,
            slow: holding,
            unsure: devices,
            idle: headroom,
            silent: Silent { devices, headroom, draw_w: watts as u64, feed_w: watts as u64 },
        };
        let message = Message::Control(ControlMessage::Loads(vec![load; LOADS_PER_MESSAGE]));
        assert!(postcard::to_stdvec(&message).unwrap().len() <= Lane::URGENT_BYTES);
    }
}
