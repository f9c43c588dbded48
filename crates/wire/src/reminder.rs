//! Tells a relay of a map version that its cluster may not know.

use crate::bytes::Reader;
use crate::frame::{open, seal, sized};
use crate::{DeviceId, HEADER, Hello, Key, Kind, Rejected};

/// From a device: the version that it had before the cluster's leapt. If the cluster never had that one, its disks have
/// gone back.
///
/// It is a [`Kind::Hello`] of a version that no hello has, so it takes the same ways, and older relays drop it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reminder {
    /// `None` from a relay of a restored cluster, which names the version of the restore.
    pub device: Option<DeviceId>,
    /// A sender uses each for one version only.
    pub unique: u64,
    pub version: u64,
}

impl Reminder {
    pub const LEN: usize = Hello::LEN;
    /// A version that is more than this ahead of the last is of a new history.
    pub const LEAP: u64 = 100_000;
    const FIRST: u8 = Kind::Hello as u8 | 0x0E;

    pub fn seal(&self, key: &Key) -> [u8; Self::LEN] {
        seal(key, Self::FIRST | u8::from(self.device.is_none()), |writer| {
            writer.uint::<4>(self.device.unwrap_or(0)).uint::<8>(self.unique).bytes(&[0; 3]);
            writer.uint::<8>(self.version);
        })
    }

    /// The `device` of a frame that is a reminder. It is not yet authenticated.
    #[inline]
    pub fn peek(frame: &[u8]) -> Result<Option<DeviceId>, Rejected> {
        let mut head = Reader(sized::<{ Self::LEN }>(Kind::Hello, frame)?);
        match head.u8().checked_sub(Self::FIRST) {
            Some(from_relay) => Ok((from_relay == 0).then(|| head.u32())),
            None => Err(Rejected::Malformed),
        }
    }

    pub fn open(frame: &[u8], key: &Key) -> Result<Self, Rejected> {
        let (device, plain) = (Self::peek(frame)?, open::<{ Self::LEN }>(key, Kind::Hello, frame)?);
        Ok(Self {
            device,
            unique: Reader(&frame[5..]).uint::<8>(),
            version: Reader(&plain[HEADER..]).uint::<8>(),
        })
    }
}
