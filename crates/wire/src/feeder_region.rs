//! How a concentrator learns from a relay which region a feeder is in. Neither sealed nor signed, so it decides only
//! which links get a command first.

use crate::bytes::{Reader, Writer};
use crate::frame::{Kind, Rejected, sized};
use crate::{FeederId, RegionId};

/// Question and answer have one size, so a forged source gains nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FeederRegion {
    pub feeder: FeederId,
    /// `None` asks.
    pub region: Option<RegionId>,
}

impl FeederRegion {
    pub const LEN: usize = 5;

    pub fn frame(&self) -> [u8; Self::LEN] {
        let (mut frame, first) = ([0; Self::LEN], Kind::FeederRegion as u8 + u8::from(self.region.is_some()));
        Writer(&mut frame).uint::<1>(first).uint::<2>(self.feeder).uint::<2>(self.region.unwrap_or(0));
        frame
    }

    pub fn parse(frame: &[u8]) -> Result<Self, Rejected> {
        let [first, rest @ ..] = sized::<{ Self::LEN }>(Kind::FeederRegion, frame)?;
        let mut reader = Reader(rest);
        Ok(Self { feeder: reader.u16(), region: Some(reader.u16()).filter(|_| first & 1 == 1) })
    }
}
