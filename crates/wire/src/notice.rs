//! How a concentrator and its devices find out together whether to go past it.
//!
//! A device whose hellos go unanswered can't tell a broken concentrator from silent relays, and neither can the
//! concentrator tell those from its own broken uplink. Notices are not sealed, so they decide only which way a hello takes.

use crate::bytes::{Reader, Writer};
use crate::frame::{Kind, Rejected, sized};
use crate::{DeviceId, Hello, HelloHead};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Says {
    /// To a device: the concentrator has got this hello, so the lack of a welcome is no cause to go direct.
    Wait = 0,
    /// To a concentrator: a relay has answered this hello, which went direct.
    AnsweredDirect = 1,
    /// To a device: the concentrator takes none of its frames, though it may still bring it commands.
    Barred = 2,
}

/// It travels alone, since firmware that doesn't know it drops the rest of its datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Notice {
    pub says: Says,
    /// Those of the hello.
    pub device: DeviceId,
    pub counter: u32,
}

impl Notice {
    pub const LEN: usize = 9;

    /// `None` if the frame is no hello.
    pub fn about(hello: &[u8], says: Says) -> Option<Self> {
        Hello::peek(hello).ok().map(|HelloHead { device, counter, .. }| Self { says, device, counter })
    }

    pub fn frame(&self) -> [u8; Self::LEN] {
        let (mut frame, first) = ([0; Self::LEN], Kind::Notice as u8 + self.says as u8);
        Writer(&mut frame).uint::<1>(first).uint::<4>(self.device).uint::<4>(self.counter);
        frame
    }

    pub fn parse(frame: &[u8]) -> Result<Self, Rejected> {
        let mut reader = Reader(sized::<{ Self::LEN }>(Kind::Notice, frame)?);
        let says = [Says::Wait, Says::AnsweredDirect, Says::Barred].get(usize::from(reader.u8() & 0x0F));
        Ok(Self { says: *says.ok_or(Rejected::Malformed)?, device: reader.u32(), counter: reader.u32() })
    }
}
