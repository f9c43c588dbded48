//! The round trip between a device and a relay. It subscribes the device to commands, bounds the relay's
//! clock for it, and tells it the time and its place in the cluster.

use core::net::SocketAddr;

use crate::bytes::{ADDRESS, Reader, i24};
use crate::frame::{open, seal, sized};
use crate::{
    Class, ClusterTime, DeviceId, FeederId, HEADER, Key, Kind, Mono, RegionId, Rejected, Seat, TAG, VERSION,
    WINDOW_MS,
};

/// How long an appliance may take before it begins to act on an order, as behind a gateway that polls it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
pub enum Wait {
    #[default]
    None,
    Half,
    One,
    Two,
}

impl Wait {
    pub const ALL: [Self; 4] = [Self::None, Self::Half, Self::One, Self::Two];

    pub const fn ms(self) -> u64 {
        [0, 500, 1000, 2000][self as usize]
    }

    /// The shortest that is at most 100 ms under this time, or else the longest.
    pub fn covering(ms: u64) -> Self {
        Self::ALL.into_iter().find(|wait| ms <= wait.ms() + 100).unwrap_or(Self::Two)
    }
}

/// How often a device's meter has a new value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
pub enum Meter {
    /// In every window. Only such a device votes.
    #[default]
    Quick,
    Slow,
    Slower,
}

impl Meter {
    /// From the lowest two.
    pub const fn from_bits(bits: u8) -> Self {
        [Self::Quick, Self::Slow, Self::Slower, Self::Slower][bits as usize & 3]
    }

    /// The longest time between two readings.
    pub const fn gap_ms(self) -> u64 {
        [crate::WINDOW_MS, 1200, 2600][self as usize]
    }
}

/// The most that a device gives at a full order. A controller sizes its orders by the sum of these.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
pub struct Claim {
    pub class: Class,
    /// What it would draw at an order of 0.
    pub baseline_w: i32,
    /// How much less it would draw, and how much more.
    pub up_w: u32,
    pub down_w: u32,
    /// The energy that it has left for each, or [`Self::UNLIMITED_WH`].
    pub up_wh: u32,
    pub down_wh: u32,
    /// How long the appliance takes to give two thirds of an order.
    pub delay_ms: u16,
    /// The part of that in which it does nothing.
    pub wait: Wait,
    pub meter: Meter,
}

impl Claim {
    /// The most that a figure can be on the wire.
    pub const MAX: u32 = (1 << 24) - 1;
    pub const UNLIMITED_WH: u32 = Self::MAX;
    /// No home has more, so this much is believed on any feeder.
    pub const ANY_HOME_W: u32 = 100_000;
    const MAX_DELAY_MS: u16 = (1 << 13) - 1;

    /// Whether it takes longer to act than a command takes to reach it.
    pub const fn is_slow(&self) -> bool {
        self.delay_ms > 100
    }

    /// The longest that it may wait. `wait` is coarse, so the delay is often the closer bound.
    pub fn wait_ms(&self) -> u64 {
        self.wait.ms().min(self.delay_ms.into())
    }
}

/// Device to relay. A relay answers only rising (boot, counter) pairs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Hello {
    pub device: DeviceId,
    pub boot: u32,
    /// Until the first welcome, it also tells the device's uptime: see [`Self::counter_after`].
    pub counter: u32,
    /// It travels through a concentrator, which needs one copy of each command for all its devices.
    pub bundled: bool,
    /// The last round trip to a relay, or 0. Commands go out to the slowest links first.
    pub round_trip_ms: u8,
    /// The number of the [`crate::KeyList`] that the device holds.
    pub key_list: u16,
    pub claim: Claim,
    /// For each of its two relays, whether the last hello to it went unanswered.
    pub missed: [bool; 2],
    /// Its readings of the last second have no verdict, so no gateway may know its demand.
    pub lacks_acks: bool,
    /// Its figures are still those of a report that its gateway has had for a while.
    pub is_steady: bool,
    /// It hears commands, and will act as soon as one counts it.
    pub is_joining: bool,
    /// The stamp of a saved stop for which the device refuses armed commands, or 0.
    pub held_by: u64,
}

/// What the clear header of a hello says about its way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HelloHead {
    pub device: DeviceId,
    pub counter: u32,
    pub bundled: bool,
    pub round_trip_ms: u8,
}

impl Hello {
    pub const LEN: usize = HEADER + 26 + TAG;
    const FIRST: u8 = Kind::Hello as u8 | (VERSION - 1) << 1;

    /// The counter of a device that has waited this long for its first welcome. The next is for its other relay.
    pub const fn counter_after(uptime_ms: u64) -> u32 {
        (2 * (uptime_ms / WINDOW_MS + 1)) as u32
    }

    /// For how long at least the device has been up, if it has had no welcome since.
    pub fn waited_ms(&self) -> Option<u64> {
        (self.round_trip_ms == 0).then(|| u64::from(self.counter / 2).saturating_sub(1) * WINDOW_MS)
    }

    /// The number of the key list that the clear header names.
    pub fn peek_key_list(frame: &[u8]) -> Result<u16, Rejected> {
        Ok(Reader(&sized::<{ Self::LEN }>(Kind::Hello, frame)?[HEADER - 2..]).u16())
    }

    pub fn seal(&self, key: &Key) -> [u8; Self::LEN] {
        let Claim { class, baseline_w, up_w, down_w, up_wh, down_wh, delay_ms, wait, meter } = self.claim;
        seal(key, Self::FIRST | u8::from(self.bundled), |writer| {
            writer.uint::<4>(self.device).uint::<4>(self.boot).uint::<4>(self.counter);
            writer.uint::<1>(self.round_trip_ms).uint::<2>(self.key_list);
            let [first, second, lacks_acks, is_joining] =
                [self.missed[0], self.missed[1], self.lacks_acks, self.is_joining].map(u8::from);
            let flags = first << 2 | second << 3 | lacks_acks << 4 | is_joining << 5;
            writer.uint::<1>(class as u8 | flags | (wait as u8) << 6);
            writer.uint::<3>(i24(baseline_w));
            for figure in [up_w, down_w, up_wh, down_wh] {
                writer.uint::<3>(figure.min(Claim::MAX));
            }
            writer.uint::<2>(
                delay_ms.min(Claim::MAX_DELAY_MS) | u16::from(self.is_steady) << 13 | (meter as u16) << 14,
            );
            writer.uint::<8>(self.held_by);
        })
    }

    /// Not yet authenticated. A hello of another version is malformed.
    pub fn peek(frame: &[u8]) -> Result<HelloHead, Rejected> {
        let mut head = Reader(sized::<{ Self::LEN }>(Kind::Hello, frame)?);
        let (first, device, _boot, counter) = (head.u8(), head.u32(), head.u32(), head.u32());
        let head = HelloHead { device, counter, bundled: first & 1 != 0, round_trip_ms: head.u8() };
        if first & !1 == Self::FIRST { Ok(head) } else { Err(Rejected::Malformed) }
    }

    pub fn open(frame: &[u8], key: &Key) -> Result<Self, Rejected> {
        let HelloHead { device, bundled, .. } = Self::peek(frame)?;
        let plain = open::<{ Self::LEN }>(key, Kind::Hello, frame)?;
        let (mut head, mut body) = (Reader(&frame[5..]), Reader(&plain[HEADER..]));
        let (flags, baseline_w) = (body.u8(), body.i24());
        let [up_w, down_w, up_wh, down_wh] = [(); 4].map(|()| body.uint::<3>() as u32);
        let (class, wait) = (Class::ALL[usize::from(flags & 3)], Wait::ALL[usize::from(flags >> 6)]);
        let pace = body.u16();
        let delay_ms = pace & Claim::MAX_DELAY_MS;
        let meter = Meter::from_bits((pace >> 14) as u8);
        Ok(Self {
            device,
            bundled,
            boot: head.u32(),
            counter: head.u32(),
            round_trip_ms: head.u8(),
            key_list: head.u16(),
            claim: Claim { class, baseline_w, up_w, down_w, up_wh, down_wh, delay_ms, wait, meter },
            missed: [flags & 4 != 0, flags & 8 != 0],
            lacks_acks: flags & 16 != 0,
            is_steady: pace & 1 << 13 != 0,
            is_joining: flags & 32 != 0,
            held_by: body.uint::<8>(),
        })
    }
}

/// A relay's receipt for a [`Claim`]. A device pushes only under a command that [counts](crate::Command::counts) it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ticket {
    /// Names the series in which `number` rises. It is not 0.
    pub roll: u32,
    pub number: u32,
    /// For how long after the hello was sent the claim is kept at least.
    pub life_s: u8,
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
    /// The owner, then the gateway that takes over from it.
    pub gateways: [SocketAddr; 2],
    pub relays: [SocketAddr; 2],
    /// `None` if this relay doesn't count the feeder's devices.
    pub ticket: Option<Ticket>,
}

/// Relay to device. One with a `counter` of 0 answers no hello, and is only a prompt to greet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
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
    /// That of the relay's map. Relays of 0.5.0 leave it at 0 if there is no place.
    pub version: u64,
    /// `None` if the device is not enrolled.
    pub place: Option<Place>,
}

impl Welcome {
    pub const LEN: usize = HEADER + 32 + 17 + 4 * ADDRESS + 9 + TAG;

    /// The low 80 bits of `unique` must never repeat: count up from a random number drawn at boot.
    pub fn seal(&self, key: &Key, unique: u128) -> [u8; Self::LEN] {
        seal(key, Kind::Welcome as u8 | u8::from(self.place.is_some()), |writer| {
            writer.uint::<4>(self.device).bytes(&unique.to_le_bytes()[..10]);
            writer.uint::<1>(self.place.map_or(0, |place| place.rank));
            writer.uint::<4>(self.boot).uint::<4>(self.counter).uint::<8>(self.relay_boot);
            writer.uint::<8>(self.relay_clock.0).uint::<8>(self.cluster_time.0);
            let (seat, region, feeder) =
                self.place.map(|place| (place.seat, place.region, place.feeder)).unwrap_or_default();
            writer.seat(seat).uint::<2>(region).uint::<2>(feeder ^ seat.feeder).uint::<8>(self.version);
            if let Some(place) = &self.place {
                for address in place.gateways.iter().chain(&place.relays) {
                    writer.address(*address);
                }
                if let Some(Ticket { roll, number, life_s }) = place.ticket {
                    writer.uint::<4>(roll).uint::<4>(number).uint::<1>(life_s);
                }
            }
        })
    }

    pub fn open(frame: &[u8], key: &Key) -> Result<Self, Rejected> {
        let plain = open::<{ Self::LEN }>(key, Kind::Welcome, frame)?;
        let mut body = Reader(&plain[HEADER..]);
        let (boot, counter) = (body.u32(), body.u32());
        let [relay_boot, relay_clock, cluster_time] = [(); 3].map(|()| body.uint::<8>());
        let (seat, region, moved) = (body.seat(), body.u16(), body.u16());
        Ok(Self {
            device: Reader(&frame[1..]).u32(),
            boot,
            counter,
            relay_boot,
            relay_clock: Mono(relay_clock),
            cluster_time: ClusterTime(cluster_time),
            version: body.uint::<8>(),
            place: (frame[0] & 1 != 0).then(|| Place {
                seat,
                region,
                feeder: moved ^ seat.feeder,
                rank: frame[HEADER - 1],
                gateways: [body.address(), body.address()],
                relays: [body.address(), body.address()],
                ticket: Some(Ticket { roll: body.u32(), number: body.u32(), life_s: body.u8() })
                    .filter(|ticket| ticket.roll != 0),
            }),
        })
    }
}
