//! Replacing keys in the field. The root key that signs a list never leaves the operator's machine.

use ed25519_dalek::{Signature, Signer};

use crate::bytes::{Reader, Writer};
use crate::{DeviceId, Kind, Rejected, SigningKey, VerifyingKey};

const SIGNED: usize = 2 + 2 * 32;

/// The keys under which commands are valid, with the root key's signature. Only [`KeyList::verify`] checks it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyList(pub [u8; Self::LEN]);

impl KeyList {
    pub const LEN: usize = SIGNED + 64;
    /// With its kind and the device for which it is meant, by which a concentrator routes it.
    pub const FRAME: usize = 5 + Self::LEN;

    /// `number` rises with each new list. Outside a changeover the two keys are the same.
    pub fn sign(number: u16, keys: [VerifyingKey; 2], root: &SigningKey) -> Self {
        let mut bytes = [0; Self::LEN];
        Writer(&mut bytes).uint::<2>(number).bytes(keys[0].as_bytes()).bytes(keys[1].as_bytes());
        let signature = root.sign(&bytes[..SIGNED]).to_bytes();
        bytes[SIGNED..].copy_from_slice(&signature);
        Self(bytes)
    }

    pub fn number(&self) -> u16 {
        Reader(&self.0).u16()
    }

    /// For one that trusts where the list came from.
    pub fn unverified_keys(&self) -> [[u8; 32]; 2] {
        let mut reader = Reader(&self.0[2..]);
        [(); 2].map(|()| reader.array())
    }

    /// Which of its flashed telemetry and control keys a device uses under the list with this number.
    pub const fn generation(number: u16) -> u8 {
        (number >> 8) as u8
    }

    pub fn verify(&self, root: &VerifyingKey) -> Result<[VerifyingKey; 2], Rejected> {
        let [first, second] = self.unverified_keys().map(|key| VerifyingKey::from_bytes(&key));
        let signature = Signature::from_bytes(&Reader(&self.0[SIGNED..]).array());
        root.verify_strict(&self.0[..SIGNED], &signature).map_err(|_| Rejected::Forged)?;
        first.ok().zip(second.ok()).map(Into::into).ok_or(Rejected::Malformed)
    }

    pub fn frame(&self, device: DeviceId) -> [u8; Self::FRAME] {
        let mut frame = [0; Self::FRAME];
        Writer(&mut frame).uint::<1>(Kind::KeyList as u8).uint::<4>(device).bytes(&self.0);
        frame
    }

    pub fn parse(frame: &[u8]) -> Result<Self, Rejected> {
        let frame = crate::frame::sized::<{ Self::FRAME }>(Kind::KeyList, frame)?;
        Ok(Self(Reader(&frame[5..]).array()))
    }
}
