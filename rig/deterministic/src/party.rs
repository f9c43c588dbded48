//! Who sends and receives.

use std::net::{Ipv4Addr, SocketAddr};

use nordlicht_core::{NodeId, Role};
use nordlicht_wire::{DeviceId, FeederId};

/// A sender or receiver.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum End {
    Node(NodeId),
    Device(FeederId, DeviceId),
    Concentrator(FeederId),
    /// One of a concentrator's ports towards the gateways. Each start gets new ones.
    Uplink(FeederId, u16),
}

impl End {
    pub fn address(self) -> SocketAddr {
        match self {
            Self::Node(node) => (Ipv4Addr::new(127, 0, node.role as u8, node.index as u8), 0).into(),
            Self::Device(feeder, id) => (Ipv4Addr::new(127, 1, 0, feeder as u8), id as u16).into(),
            Self::Concentrator(feeder) => (Ipv4Addr::new(127, 2, 0, feeder as u8), 0).into(),
            Self::Uplink(feeder, port) => (Ipv4Addr::new(127, 3, 0, feeder as u8), port).into(),
        }
    }

    pub fn at(address: SocketAddr) -> Self {
        let SocketAddr::V4(address) = address else { unreachable!("every address comes from `address`") };
        match address.ip().octets() {
            [_, 0, role, index] => Self::Node(Role::ALL[usize::from(role)].node(index.into())),
            [_, 2, _, feeder] => Self::Concentrator(feeder.into()),
            [_, 3, _, feeder] => Self::Uplink(feeder.into(), address.port()),
            [.., feeder] => Self::Device(feeder.into(), address.port().into()),
        }
    }
}

/// One side of a cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Party {
    Node(NodeId),
    Role(Role),
    Feeder(FeederId),
    Devices,
}

impl Party {
    pub fn includes(self, end: End) -> bool {
        match (self, end) {
            (Self::Node(node), End::Node(end)) => node == end,
            (Self::Role(role), End::Node(end)) => role == end.role,
            (Self::Feeder(feeder), End::Device(end, _) | End::Concentrator(end) | End::Uplink(end, _)) => {
                feeder == end
            }
            (party, end) => party == Self::Devices && !matches!(end, End::Node(_)),
        }
    }
}
