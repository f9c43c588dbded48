//! Signed commands. Every relay forwards the same bytes to every device of a range of feeders.

use ed25519_dalek::{Signature, Signer};

use crate::bytes::{Reader, Writer};
use crate::{
    FULL_ACTIVATION, FeederId, Kind, MAX_DATAGRAM, Mono, RegionId, Rejected, SigningKey, VERSION,
    VerifyingKey,
};

pub const MAX_ANCHORS: usize = 16;
pub const MAX_LIMITS: usize = 94;
pub const MAX_COUNTED: usize = 24;

const HEAD: usize = 55;
const ANCHOR: usize = 20;
const LIMIT: usize = 6;
const COUNTED: usize = 8;
const SIGNATURE: usize = 64;
const _: () = assert!(
    HEAD + MAX_ANCHORS * ANCHOR + MAX_LIMITS * LIMIT + MAX_COUNTED * COUNTED + SIGNATURE <= MAX_DATAGRAM
);

/// Numbers the leases of one region. None is issued twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize), serde(transparent))]
pub struct Epoch(pub u64);

impl Epoch {
    pub const fn plus(self, count: u64) -> Self {
        Self(self.0.saturating_add(count))
    }
}

impl core::fmt::Display for Epoch {
    fn fmt(&self, f: &mut core::fmt::Formatter<'_>) -> core::fmt::Result {
        self.0.fmt(f)
    }
}

/// Field order matters: any newer epoch outranks every older sequence.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
pub struct Fence {
    pub epoch: Epoch,
    pub seq: u64,
}

/// Whether operators let a region be controlled.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
#[repr(u8)]
pub enum Switch {
    #[default]
    Armed = 0,
    /// This region is not controlled.
    Disarmed = 1,
    /// No region is.
    Stopped = 2,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CommandHead {
    pub region: RegionId,
    /// The command is for the region's feeders from this one to `last_feeder`, inclusive.
    pub first_feeder: FeederId,
    pub last_feeder: FeederId,
    pub fence: Fence,
    /// The frequency nearest to 50 Hz for which the control law asks `response`.
    pub frequency_mhz: u16,
    /// What the control law asks, in thousandths of each device's headroom. A device whose own meter contradicts
    /// `frequency_mhz` drops it, and `boost` with it.
    pub response: i16,
    /// What an operator asks on top.
    pub offset: i16,
    /// Makes up for what limited feeders can't give.
    pub boost: i16,
    /// The [`crate::Class::bit`]s of the classes that act. The others keep to their own schedule. And [`Self::HELD`].
    pub classes: u8,
    /// These two are a [`crate::Summons`].
    pub quota: u8,
    pub estimate_mhz: u16,
    /// For how long after it was signed the setpoint holds.
    pub hold_ms: u16,
    /// For how long after it was signed its issuer's lease lasts at least, on any clock.
    pub accept_us: u32,
    pub switch: Switch,
    /// The stamp of the order that set `switch`. A later order has a higher one. Devices save no stop with a stamp of 0.
    pub switched: u64,
}

impl CommandHead {
    /// Set in `classes` while `response` is kept up as the frequency recovers, as FFR is.
    pub const HELD: u8 = 1 << 7;

    /// What the region is asked, before boost and limits.
    #[inline]
    pub fn activation(&self) -> i16 {
        self.response.saturating_add(self.offset).clamp(-FULL_ACTIVATION, FULL_ACTIVATION)
    }
}

/// When a command was signed, on one server's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Anchor {
    /// The server's boot number, which names the clock.
    pub clock: u64,
    /// The clock had reached this,
    pub issued: Mono,
    /// and was not past it by more than this.
    pub slack_us: u32,
}

impl Anchor {
    #[inline(always)]
    fn read(bytes: &[u8; ANCHOR]) -> Self {
        let mut reader = Reader(bytes);
        Self { clock: reader.uint::<8>(), issued: Mono(reader.uint::<8>()), slack_us: reader.u32() }
    }
}

/// Bounds on the activation of one feeder's devices.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
pub struct Limit {
    pub feeder: FeederId,
    pub low: i16,
    pub high: i16,
}

/// The tickets of one roll for whose claims a command was sized.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
pub struct Counted {
    pub roll: u32,
    /// The highest [`crate::Ticket::number`].
    pub up_to: u32,
}

impl Counted {
    /// No ticket has this roll. It carries the part of a [held](CommandHead::HELD) response that answers the present frequency.
    pub const UNHELD: u32 = 0;
    /// It counts no ticket. It asks devices with long tickets to greet at the usual pace, so that revoked ones are turned away.
    pub const RECALL: Self = Self { roll: u32::MAX, up_to: 0 };

    pub fn unheld(response: i16) -> Self {
        Self { roll: Self::UNHELD, up_to: i32::from(response).cast_unsigned() }
    }
}

/// A well-formed command. Only [`Command::verify`] shows that a controller signed it.
#[derive(Clone, Copy, Debug)]
pub struct Command<'a> {
    pub head: CommandHead,
    anchors: &'a [[u8; ANCHOR]],
    limits: &'a [[u8; LIMIT]],
    counted: &'a [[u8; COUNTED]],
    signed: &'a [u8],
    signature: &'a [u8; SIGNATURE],
}

impl<'a> Command<'a> {
    /// Writes a signed command into `buffer`, and returns the part that it fills.
    pub fn sign<'b>(
        head: &CommandHead,
        anchors: &[Anchor],
        limits: &[Limit],
        counted: &[Counted],
        key: &SigningKey,
        buffer: &'b mut [u8; MAX_DATAGRAM],
    ) -> &'b [u8] {
        assert!(anchors.len() <= MAX_ANCHORS && limits.len() <= MAX_LIMITS && counted.len() <= MAX_COUNTED);
        let mut writer = Writer(buffer);
        writer.uint::<1>(Kind::Command as u8).uint::<2>(VERSION).uint::<2>(head.region);
        writer.uint::<2>(head.first_feeder).uint::<2>(head.last_feeder);
        writer.uint::<8>(head.fence.epoch.0).uint::<8>(head.fence.seq);
        writer.uint::<2>(head.frequency_mhz).uint::<2>(head.response.cast_unsigned());
        writer.uint::<2>(head.offset.cast_unsigned()).uint::<2>(head.boost.cast_unsigned());
        writer.uint::<1>(head.classes).uint::<1>(head.quota);
        writer.uint::<2>(head.hold_ms).uint::<4>(head.accept_us);
        writer.uint::<1>(head.switch as u8).uint::<8>(head.switched);
        writer.bytes(&[anchors.len(), limits.len(), counted.len()].map(|count| count as u8));
        writer.uint::<2>(head.estimate_mhz);
        for anchor in anchors {
            writer.uint::<8>(anchor.clock).uint::<8>(anchor.issued.0).uint::<4>(anchor.slack_us);
        }
        for limit in limits {
            writer.uint::<2>(limit.feeder);
            writer.uint::<2>(limit.low.cast_unsigned()).uint::<2>(limit.high.cast_unsigned());
        }
        for counted in counted {
            writer.uint::<4>(counted.roll).uint::<4>(counted.up_to);
        }
        let len = MAX_DATAGRAM - writer.0.len();
        let signature = key.sign(&buffer[..len]).to_bytes();
        buffer[len..len + SIGNATURE].copy_from_slice(&signature);
        &buffer[..len + SIGNATURE]
    }

    pub fn parse(bytes: &'a [u8]) -> Result<Self, Rejected> {
        let (signed, signature) = bytes.split_last_chunk().ok_or(Rejected::Malformed)?;
        let (head, lists) = signed.split_at_checked(HEAD).ok_or(Rejected::Malformed)?;
        let mut reader = Reader(head);
        let kind = (reader.u8(), reader.u16());
        let head = CommandHead {
            region: reader.u16(),
            first_feeder: reader.u16(),
            last_feeder: reader.u16(),
            fence: Fence { epoch: Epoch(reader.uint::<8>()), seq: reader.uint::<8>() },
            frequency_mhz: reader.u16(),
            response: reader.u16().cast_signed(),
            offset: reader.u16().cast_signed(),
            boost: reader.u16().cast_signed(),
            classes: reader.u8(),
            quota: reader.u8(),
            hold_ms: reader.u16(),
            accept_us: reader.u32(),
            switch: *[Switch::Armed, Switch::Disarmed, Switch::Stopped]
                .get(usize::from(reader.u8()))
                .ok_or(Rejected::Malformed)?,
            switched: reader.uint::<8>(),
            estimate_mhz: Reader(&head[HEAD - 2..]).u16(),
        };
        let [anchors, limits, counted] = [ANCHOR, LIMIT, COUNTED].map(|size| usize::from(reader.u8()) * size);
        if kind != (Kind::Command as u8, VERSION.into()) || lists.len() != anchors + limits + counted {
            return Err(Rejected::Malformed);
        }
        let (anchors, rest) = lists.split_at(anchors);
        let (limits, counted) = rest.split_at(limits);
        Ok(Self {
            head,
            anchors: anchors.as_chunks().0,
            limits: limits.as_chunks().0,
            counted: counted.as_chunks().0,
            signed,
            signature,
        })
    }

    /// What is signed, and the signature.
    pub fn bytes(&self) -> [&'a [u8]; 2] {
        [self.signed, self.signature]
    }

    pub fn verify(&self, key: &VerifyingKey) -> Result<(), Rejected> {
        key.verify_strict(self.signed, &Signature::from_bytes(self.signature)).map_err(|_| Rejected::Forged)
    }

    /// Whether a device that holds the `earlier` command would gain nothing but a later hold, and the count of newer tickets.
    pub fn repeats(&self, earlier: &Self) -> bool {
        /// A controller sends no command for so little either.
        const SAME_ESTIMATE_MHZ: u16 = 5;
        let lasting = |head: CommandHead| CommandHead {
            fence: Fence { seq: 0, ..head.fence },
            accept_us: 0,
            estimate_mhz: 0,
            ..head
        };
        let roll = |it: Counted| if it.roll == Counted::UNHELD { it } else { Counted { up_to: 0, ..it } };
        lasting(self.head) == lasting(earlier.head)
            && self.head.estimate_mhz.abs_diff(earlier.head.estimate_mhz) <= SAME_ESTIMATE_MHZ
            && self.limits == earlier.limits
            && self.anchors().map(|it| it.clock).eq(earlier.anchors().map(|it| it.clock))
            && self.counted.len() == earlier.counted.len()
            && self.counted().all(|it| earlier.counted().any(|other| roll(it) == roll(other)))
    }

    #[inline]
    pub fn addresses(&self, region: RegionId, feeder: FeederId) -> bool {
        self.head.region == region && (self.head.first_feeder..=self.head.last_feeder).contains(&feeder)
    }

    #[inline(always)]
    pub fn anchors(&self) -> impl Iterator<Item = Anchor> + 'a {
        self.anchors.iter().map(Anchor::read)
    }

    #[inline(always)]
    pub fn anchor_of(&self, clock: u64) -> Option<Anchor> {
        self.anchors.iter().find(|bytes| Reader(&bytes[..]).uint::<8>() == clock).map(Anchor::read)
    }

    #[inline]
    pub fn limits(&self) -> impl Iterator<Item = Limit> + 'a {
        self.limits.iter().map(|bytes| {
            let mut reader = Reader(bytes);
            Limit { feeder: reader.u16(), low: reader.u16().cast_signed(), high: reader.u16().cast_signed() }
        })
    }

    #[inline]
    pub fn counted(&self) -> impl Iterator<Item = Counted> + 'a {
        self.counted.iter().map(|bytes| {
            let mut reader = Reader(bytes);
            Counted { roll: reader.u32(), up_to: reader.u32() }
        })
    }

    /// Whether it was sized for the claim that got the ticket with this roll and number.
    #[inline]
    pub fn counts(&self, roll: u32, number: u32) -> bool {
        self.counted_up_to(roll) >= Some(number)
    }

    /// The highest number that counts in a roll.
    #[inline]
    pub fn counted_up_to(&self, roll: u32) -> Option<u32> {
        self.counted().filter(|it| it.roll == roll).map(|it| it.up_to).max()
    }

    /// The activation for one feeder's devices, after boost and limits.
    #[inline(always)]
    pub fn order_for(&self, feeder: FeederId) -> i16 {
        self.orders_for(feeder)[0]
    }

    /// That, and the same for a device that drops the response.
    #[inline(always)]
    pub fn orders_for(&self, feeder: FeederId) -> [i16; 2] {
        self.limited(feeder, [self.head.activation().saturating_add(self.head.boost), self.head.offset])
    }

    /// The part of a held response that answers the present frequency, and the order of a device that drops the rest.
    pub fn unheld_for(&self, feeder: FeederId) -> [i16; 2] {
        let part = self.counted().find(|it| it.roll == Counted::UNHELD).map_or(0, |it| it.up_to as i16);
        [part, self.limited(feeder, [part.saturating_add(self.head.offset)])[0]]
    }

    /// Whether the feeder's limit rules out an order of 0.
    pub fn relieves(&self, feeder: FeederId) -> bool {
        self.limited(feeder, [0]) != [0]
    }

    #[inline(always)]
    fn limited<const N: usize>(&self, feeder: FeederId, wanted: [i16; N]) -> [i16; N] {
        let limit = self.limits().find(|limit| limit.feeder == feeder);
        let limited = limit.map_or(wanted, |limit| wanted.map(|it| it.max(limit.low).min(limit.high)));
        limited.map(|it| it.clamp(-FULL_ACTIVATION, FULL_ACTIVATION))
    }
}
