//! How feeders' loads leave a gateway, and reach the controllers.

pub mod extent;
pub mod join;
pub mod legacy;
mod owners;

use std::collections::BTreeMap;

use nordlicht_wire::{FeederId, RegionId};
use serde::{Deserialize, Serialize};

use self::legacy::UnjoinedLoad;
pub use self::owners::Owners;
use crate::message::control::{ControlMessage, Load};
use crate::message::packed::Packed;
use crate::{ClusterTime, Message, NodeId, Outbox};

/// For each node, its regions in rising order.
pub type Receivers = BTreeMap<NodeId, Vec<RegionId>>;

/// The trailer of a list of loads: their gateway, and the map by which it owns their feeders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ownership {
    pub map_version: u64,
    pub gateway: u16,
}

/// A list of one gateway's loads, of either release. Aggregators and controllers pass it on as it came.
#[derive(Clone, Debug)]
pub enum LoadList {
    Joined(Packed<Load>),
    Unjoined(Packed<UnjoinedLoad>),
}

impl LoadList {
    /// The loads, and the ownership of their gateway.
    pub fn unpack(&self) -> (Vec<Load>, Option<Ownership>) {
        match self {
            Self::Joined(loads) => loads.unpack(),
            Self::Unjoined(loads) => {
                let (loads, ownership) = loads.unpack();
                (loads.into_iter().map(Load::from).collect(), ownership)
            }
        }
    }

    /// The feeder and the time of the first load, with which that begins in either release.
    pub fn first(&self) -> Option<(FeederId, ClusterTime)> {
        postcard::from_bytes(self.bytes()).ok()
    }

    pub fn bytes(&self) -> &[u8] {
        match self {
            Self::Joined(loads) => loads.bytes(),
            Self::Unjoined(loads) => loads.bytes(),
        }
    }

    /// The datagram that passes the list on.
    pub fn message(&self, region: RegionId) -> Message {
        Message::Control(match self.clone() {
            Self::Joined(loads) => ControlMessage::Loads { region, loads },
            Self::Unjoined(loads) => ControlMessage::UnjoinedLoads { region, loads },
        })
    }
}

/// Of `all`, which have their regions, those for a node with these `regions`.
pub fn of_regions<T: Copy>(all: &[(RegionId, T)], regions: &[RegionId]) -> Vec<T> {
    all.iter().filter(|(region, _)| regions.binary_search(region).is_ok()).map(|(_, it)| *it).collect()
}

/// A receiver that `lacks` them gets them by its stream too.
pub fn send_loads(
    loads: &[(RegionId, Load)],
    ownership: Ownership,
    to: &Receivers,
    lacks: impl Fn(&NodeId) -> bool,
    out: &mut Outbox,
) {
    let mut sorted = Vec::from_iter(loads);
    sorted.sort_by_key(|(region, _)| *region);
    for of_region in sorted.chunk_by(|one, next| one.0 == next.0) {
        let region = of_region[0].0;
        for loads in Packed::with_trailer(of_region.iter().map(|(_, load)| *load), &ownership) {
            for (node, _) in to.iter().filter(|(_, regions)| regions.binary_search(&region).is_ok()) {
                out.send(*node, Message::Control(ControlMessage::Loads { region, loads: loads.clone() }));
                if lacks(node) {
                    let streamed = ControlMessage::StreamedLoads { region, loads: loads.clone() };
                    out.send(*node, Message::Control(streamed));
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::Lane;
    use crate::message::control::{Holding, Joined, Part};
    use crate::message::power::Headroom;

    #[test]
    fn the_largest_loads_fit_a_datagram_and_can_be_read_without_their_tenure() {
        // Millions of devices, each at the most that a reading can say.
        let (watts, devices) = (1 << 54, u32::MAX);
        let headroom = Headroom { up_w: watts, down_w: watts };
        let holding = Holding { headroom, outdated: headroom, delivered_w: watts, moved: headroom };
        let part = Part { seats: devices, headroom, demand_w: [watts; 2] };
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
            joined: Joined {
                is_whole: true,
                is_unjoined: false,
                seats: devices,
                counted: headroom,
                claimed_w: [watts; 2],
                unclaimed_w: [watts; 2],
                oversized_w: [watts; 2],
                voters: devices,
                unsure: headroom,
                unsure_delivered_w: watts,
                fading_w: watts,
                awaited: devices,
                telling: part,
                quiet: part,
                gone: part,
            },
        };
        let ownership = Ownership { map_version: u64::MAX, gateway: u16::MAX };
        let lists = Packed::with_trailer([load; 20], &ownership);
        assert_eq!(Vec::from_iter(lists.iter().flat_map(Packed::iter)), [load; 20]);
        assert_eq!(Packed::lists([load])[0].unpack::<Ownership>(), (vec![load], None));
        for loads in lists {
            assert_eq!(loads.unpack(), (loads.iter().collect(), Some(ownership)));
            assert_eq!(LoadList::Joined(loads.clone()).first(), Some((load.feeder, load.time)));
            let message = Message::Control(ControlMessage::Loads { region: RegionId::MAX, loads });
            assert!(postcard::to_stdvec(&message).unwrap().len() <= Lane::URGENT_BYTES);
        }
    }
}
