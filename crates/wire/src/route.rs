//! How a device finds its feeder's gateway without troubling a relay.

use core::net::SocketAddr;

use crate::bytes::{ADDRESS, Reader};
use crate::frame::{open, seal};
use crate::{HEADER, Key, Kind, Rejected, Seat, TAG};

/// Device to any gateway: "who owns my feeder?"
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Join {
    pub seat: Seat,
    pub boot: u32,
    pub counter: u32,
}

impl Join {
    pub const LEN: usize = HEADER + TAG;

    pub fn seal(&self, key: &Key) -> [u8; Self::LEN] {
        seal(key, Kind::Join as u8, |writer| {
            writer.seat(self.seat).uint::<4>(self.boot).uint::<4>(self.counter);
        })
    }

    pub fn open(frame: &[u8], key: &Key) -> Result<Self, Rejected> {
        open::<{ Self::LEN }>(key, Kind::Join, frame)?;
        let mut reader = Reader(&frame[1..]);
        Ok(Self { seat: reader.seat(), boot: reader.u32(), counter: reader.u32() })
    }
}

/// Gateway to device: the answer to a join, or to a reading that reached the wrong gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    pub seat: Seat,
    /// The version of the cluster map. A device ignores a route older than the one that it has.
    pub version: u64,
    /// The owner, then the gateway that takes over from it.
    pub gateways: [SocketAddr; 2],
}

impl Route {
    pub const LEN: usize = HEADER + 8 + 2 * ADDRESS + TAG;

    /// The low 80 bits of `unique` must never repeat: count up from a random number drawn at boot.
    pub fn seal(&self, key: &Key, unique: u128) -> [u8; Self::LEN] {
        seal(key, Kind::Route as u8, |writer| {
            writer.seat(self.seat).bytes(&unique.to_le_bytes()[..10]);
            writer.uint::<8>(self.version).address(self.gateways[0]).address(self.gateways[1]);
        })
    }

    pub fn open(frame: &[u8], key: &Key) -> Result<Self, Rejected> {
        let plain = open::<{ Self::LEN }>(key, Kind::Route, frame)?;
        let mut body = Reader(&plain[HEADER..]);
        let seat = Reader(&frame[1..]).seat();
        Ok(Self { seat, version: body.uint::<8>(), gateways: [body.address(), body.address()] })
    }
}
