//! Per-device keys.

use crate::{DeviceId, Rejected};

/// One device's AEGIS-128L key. A device has two: one for gateways and one for relays.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Key(pub [u8; 16]);

/// The secret from which one role derives its key for any device. Gateways and relays hold different ones.
#[derive(Clone, PartialEq, Eq)]
pub struct MasterKey(pub [u8; 32]);

impl MasterKey {
    pub fn device_key(&self, device: DeviceId) -> Key {
        self.key_and_lot(device).0
    }

    /// One that the holders of this master key share, and no device has.
    pub fn servers_key(&self) -> Key {
        Key(*blake3::keyed_hash(&self.0, b"among servers")
            .as_bytes()
            .first_chunk()
            .expect("a hash has 32 bytes"))
    }

    /// The lot is a random number that stays with the device, and that only holders of this master key know.
    pub fn key_and_lot(&self, device: DeviceId) -> (Key, u32) {
        let hash = blake3::keyed_hash(&self.0, &device.to_le_bytes());
        let (key, rest) = hash.as_bytes().split_first_chunk().expect("a hash has 32 bytes");
        (Key(*key), u32::from_le_bytes(*rest.first_chunk().expect("16 bytes are left")))
    }
}

/// The master keys that a gateway or relay accepts: one, or two while the fleet changes to the next generation.
#[derive(Clone)]
pub struct MasterKeys {
    /// That of `current`.
    pub generation: u8,
    pub current: MasterKey,
    pub next: Option<MasterKey>,
}

impl MasterKeys {
    /// Opens a frame of `device` under the generation that sealed it. Returns that key and lot too, for the answer.
    pub fn open<T>(
        &self,
        device: DeviceId,
        open: impl Fn(&Key) -> Result<T, Rejected>,
    ) -> Result<(T, (Key, u32)), Rejected> {
        let under = |master: &MasterKey| {
            let (key, lot) = master.key_and_lot(device);
            Ok((open(&key)?, (key, lot)))
        };
        match (under(&self.current), &self.next) {
            (Err(Rejected::Forged), Some(next)) => under(next),
            (outcome, _) => outcome,
        }
    }
}

impl From<MasterKey> for MasterKeys {
    fn from(current: MasterKey) -> Self {
        Self { generation: 0, current, next: None }
    }
}
