//! A meter's vote on its region's frequency, on a path that telemetry doesn't share.

use crate::bytes::Reader;
use crate::frame::{open, seal, sized};
use crate::{HEADER, Key, Kind, Rejected, Seat, TAG, Window};

/// Device to relay, once in each window while the device's rank is below its region's quota.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Vote {
    pub seat: Seat,
    /// With `counter`, it keeps nonces apart whatever the device's clock does.
    pub boot: u32,
    pub counter: u32,
    /// It differs from the meter's last one by [`Self::NEWS_MHZ`] or more. That wakes the relay.
    pub is_news: bool,
    pub window: Window,
    pub frequency_mhz: u16,
}

impl Vote {
    pub const LEN: usize = HEADER + 7 + TAG;
    pub const NEWS_MHZ: u16 = 25;
    /// The first byte of a vote that is news, and of one that is not.
    pub const NEWS: u8 = Kind::Vote as u8 | 1;
    pub const CALM: u8 = Kind::Vote as u8;
    /// The quota while no command is in force.
    pub const NOMINAL_QUOTA: u8 = 16;

    pub fn seal(&self, key: &Key) -> [u8; Self::LEN] {
        seal(key, if self.is_news { Self::NEWS } else { Self::CALM }, |writer| {
            writer.seat(self.seat).uint::<4>(self.boot).uint::<4>(self.counter).uint::<2>(0u16);
            writer.uint::<5>(self.window.0).uint::<2>(self.frequency_mhz);
        })
    }

    /// The seat, not yet authenticated.
    pub fn peek(frame: &[u8]) -> Result<Seat, Rejected> {
        Ok(Reader(&sized::<{ Self::LEN }>(Kind::Vote, frame)?[1..]).seat())
    }

    pub fn open(frame: &[u8], key: &Key) -> Result<Self, Rejected> {
        let plain = open::<{ Self::LEN }>(key, Kind::Vote, frame)?;
        let (mut header, mut body) = (Reader(frame), Reader(&plain[HEADER..]));
        Ok(Self {
            is_news: header.u8() == Self::NEWS,
            seat: header.seat(),
            boot: header.u32(),
            counter: header.u32(),
            window: Window(body.uint::<5>()),
            frequency_mhz: body.u16(),
        })
    }
}
