//! Replacing a device's telemetry and control keys in the field.

use crate::bytes::Reader;
use crate::frame::{open, seal};
use crate::{DeviceId, HEADER, Key, Kind, Rejected, TAG};

/// Relay to device, sealed under a third key of the device, which no server holds. Reserved: no relay sends it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Rekey {
    pub device: DeviceId,
    /// It rises with each replacement. A generation has one pair of keys, so it can be the nonce.
    pub generation: u16,
    pub telemetry_key: Key,
    pub control_key: Key,
}

impl Rekey {
    pub const LEN: usize = HEADER + 32 + TAG;

    pub fn seal(&self, key: &Key) -> [u8; Self::LEN] {
        seal(key, Kind::Rekey as u8, |writer| {
            writer.uint::<4>(self.device).uint::<2>(self.generation).bytes(&[0; 9]);
            writer.bytes(&self.telemetry_key.0).bytes(&self.control_key.0);
        })
    }

    pub fn open(frame: &[u8], key: &Key) -> Result<Self, Rejected> {
        let plain = open::<{ Self::LEN }>(key, Kind::Rekey, frame)?;
        let (mut head, mut body) = (Reader(&frame[1..]), Reader(&plain[HEADER..]));
        Ok(Self {
            device: head.u32(),
            generation: head.u16(),
            telemetry_key: Key(body.array()),
            control_key: Key(body.array()),
        })
    }
}
