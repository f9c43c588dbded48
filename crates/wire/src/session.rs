//! The round trip between a device and a relay. It subscribes the device to commands, bounds the relay's
//! clock for it, and tells it the time and its place in the cluster.

use core::net::SocketAddr;

use crate::bytes::{ADDRESS, Reader};
use crate::frame::{open, seal};
use crate::{
    ClusterTime, DeviceId, FeederId, HEADER, Key, Kind, Mono, RegionId, Rejected, Seat, TAG, WINDOW_MS,
};

/// Device to relay. A relay answers only rising (boot, counter) pairs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hello {
    pub device: DeviceId,
    pub boot: u32,
    /// Until the first welcome, it also tells the device's uptime: see [`Self::counter_after`].
    pub counter: u32,
    /// The [`crate::VERSION`] that the firmware speaks, 1 to 8.
    pub version: u8,
    /// It travels through a concentrator, which needs one copy of each command for all its devices.
    pub bundled: bool,
    /// The last round trip to a relay, or 0. Commands go out to the slowest links first.
    pub round_trip_ms: u8,
    /// The number of the [`crate::KeyList`] that the device holds, or 0 if it can take none.
    pub key_list: u16,
}

impl Hello {
    pub const LEN: usize = HEADER + TAG;

    /// The counter of a device that has waited this long for its first welcome. The next is for its other relay.
    pub const fn counter_after(uptime_ms: u64) -> u32 {
        (2 * (uptime_ms / WINDOW_MS + 1)) as u32
    }

    /// For how long at least the device has been up, if it has had no welcome since.
    pub fn waited_ms(&self) -> Option<u64> {
        (self.round_trip_ms == 0).then(|| u64::from(self.counter / 2).saturating_sub(1) * WINDOW_MS)
    }

    pub fn seal(&self, key: &Key) -> [u8; Self::LEN] {
        seal(key, Kind::Hello as u8 | (self.version - 1) << 1 | u8::from(self.bundled), |writer| {
            writer.uint::<4>(self.device).uint::<4>(self.boot).uint::<4>(self.counter);
            writer.uint::<1>(self.round_trip_ms).uint::<2>(self.key_list);
        })
    }

    /// The fields, not yet authenticated.
    pub fn peek(frame: &[u8]) -> Result<Self, Rejected> {
        let mut reader = Reader(crate::frame::sized::<{ Self::LEN }>(Kind::Hello, frame)?);
        let flags = reader.u8() & 15;
        let (version, bundled) = (flags / 2 + 1, flags & 1 != 0);
        let (device, boot, counter) = (reader.u32(), reader.u32(), reader.u32());
        Ok(Self {
            device,
            boot,
            counter,
            version,
            bundled,
            round_trip_ms: reader.u8(),
            key_list: reader.u16(),
        })
    }

    pub fn open(frame: &[u8], key: &Key) -> Result<Self, Rejected> {
        open::<{ Self::LEN }>(key, Kind::Hello, frame)?;
        Self::peek(frame)
    }
}

/// Where an enrolled device belongs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    /// Where its readings go. It may be a former seat, of which the device still has some.
    pub seat: Seat,
    /// The feeder that it is on now, whose commands and limit it takes.
    pub feeder: FeederId,
    pub region: RegionId,
    /// The device votes while this is below its region's quota.
    pub rank: u8,
    /// The version of the cluster map that the addresses come from.
    pub version: u64,
    /// The owner, then the gateway that takes over from it.
    pub gateways: [SocketAddr; 2],
    pub relays: [SocketAddr; 2],
}

/// Relay to device.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Welcome {
    pub device: DeviceId,
    /// Echoed from the hello.
    pub boot: u32,
    /// Echoed from the hello.
    pub counter: u32,
    /// Random at each start of a relay. It names the clock of `relay_clock`.
    pub relay_boot: u64,
    /// The relay's monotonic clock, read after the hello arrived.
    pub relay_clock: Mono,
    /// Microseconds of cluster time since 1970.
    pub cluster_time: ClusterTime,
    /// `None` if the device is not enrolled.
    pub place: Option<Place>,
}

impl Welcome {
    pub const LEN: usize = HEADER + 32 + 17 + 4 * ADDRESS + TAG;

    /// The low 80 bits of `unique` must never repeat: count up from a random number drawn at boot.
    pub fn seal(&self, key: &Key, unique: u128) -> [u8; Self::LEN] {
        seal(key, Kind::Welcome as u8 | u8::from(self.place.is_some()), |writer| {
            writer.uint::<4>(self.device).bytes(&unique.to_le_bytes()[..10]);
            writer.uint::<1>(self.place.map_or(0, |place| place.rank));
            writer.uint::<4>(self.boot).uint::<4>(self.counter).uint::<8>(self.relay_boot);
            writer.uint::<8>(self.relay_clock.0).uint::<8>(self.cluster_time.0);
            if let Some(place) = &self.place {
                writer.seat(place.seat).uint::<2>(place.region).uint::<2>(place.feeder ^ place.seat.feeder);
                writer.uint::<8>(place.version);
                for address in place.gateways.iter().chain(&place.relays) {
                    writer.address(*address);
                }
            }
        })
    }

    pub fn open(frame: &[u8], key: &Key) -> Result<Self, Rejected> {
        let plain = open::<{ Self::LEN }>(key, Kind::Welcome, frame)?;
        let mut body = Reader(&plain[HEADER..]);
        Ok(Self {
            device: Reader(&frame[1..]).u32(),
            boot: body.u32(),
            counter: body.u32(),
            relay_boot: body.uint::<8>(),
            relay_clock: Mono(body.uint::<8>()),
            cluster_time: ClusterTime(body.uint::<8>()),
            place: (frame[0] & 1 != 0).then(|| {
                let seat = body.seat();
                Place {
                    seat,
                    region: body.u16(),
                    feeder: body.u16() ^ seat.feeder,
                    rank: frame[HEADER - 1],
                    version: body.uint::<8>(),
                    gateways: [body.address(), body.address()],
                    relays: [body.address(), body.address()],
                }
            }),
        })
    }
}
