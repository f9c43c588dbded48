//! How a device finds its feeder's servers without a relay.

use core::net::SocketAddr;

use crate::bytes::{ADDRESS, Reader};
use crate::frame::{open, seal};
use crate::{HEADER, Key, Kind, Rejected, Seat, TAG};

/// Which two servers of a feeder a join or a route is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Servers {
    /// The owner, then the gateway that takes over from it.
    Gateways = 0,
    Relays = 1,
}

impl Servers {
    /// Those that a join or a route names. Any other frame is about gateways.
    pub fn of(frame: &[u8]) -> Self {
        let names_relays =
            [Kind::Join, Kind::Route].iter().any(|&kind| frame.first() == Some(&(kind as u8 | 1)));
        if names_relays { Self::Relays } else { Self::Gateways }
    }
}

/// Device to any gateway: "who serves my feeder?"
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Join {
    pub seat: Seat,
    pub servers: Servers,
    pub boot: u32,
    pub counter: u32,
}

impl Join {
    pub const LEN: usize = HEADER + TAG;

    pub fn seal(&self, key: &Key) -> [u8; Self::LEN] {
        seal(key, Kind::Join as u8 | self.servers as u8, |writer| {
            writer.seat(self.seat).uint::<4>(self.boot).uint::<4>(self.counter);
        })
    }

    pub fn open(frame: &[u8], key: &Key) -> Result<Self, Rejected> {
        open::<{ Self::LEN }>(key, Kind::Join, frame)?;
        let mut reader = Reader(&frame[1..]);
        Ok(Self {
            seat: reader.seat(),
            servers: Servers::of(frame),
            boot: reader.u32(),
            counter: reader.u32(),
        })
    }
}

/// Gateway to device: the answer to a join, or to a reading that reached the wrong gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    pub seat: Seat,
    /// The version of the cluster map. A device ignores a route older than the one that it has.
    pub version: u64,
    pub servers: Servers,
    pub addresses: [SocketAddr; 2],
}

impl Route {
    pub const LEN: usize = HEADER + 8 + 2 * ADDRESS + TAG;

    /// The low 80 bits of `unique` must never repeat: count up from a random number drawn at boot.
    pub fn seal(&self, key: &Key, unique: u128) -> [u8; Self::LEN] {
        seal(key, Kind::Route as u8 | self.servers as u8, |writer| {
            writer.seat(self.seat).bytes(&unique.to_le_bytes()[..10]);
            writer.uint::<8>(self.version).address(self.addresses[0]).address(self.addresses[1]);
        })
    }

    pub fn open(frame: &[u8], key: &Key) -> Result<Self, Rejected> {
        let plain = open::<{ Self::LEN }>(key, Kind::Route, frame)?;
        let mut body = Reader(&plain[HEADER..]);
        let (seat, servers) = (Reader(&frame[1..]).seat(), Servers::of(frame));
        Ok(Self { seat, version: body.uint::<8>(), servers, addresses: [body.address(), body.address()] })
    }
}
