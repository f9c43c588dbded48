//! The keys whose commands a device obeys, and how the operator replaces them.

use core::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use nordlicht_wire::{Command, KeyList, Rejected, VerifyingKey};

const NOBODY: usize = usize::MAX;

pub struct CommandKeys {
    root: VerifyingKey,
    number: u16,
    keys: [VerifyingKey; 2],
    /// The place of the key that signed the last command, or [`NOBODY`].
    last_signer: AtomicUsize,
}

/// Which command keys of the list before it a new list lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Withdrawn {
    Nothing,
    /// As at the end of a changeover, which is no step for the grid.
    OtherKey,
    /// The order in force may be a thief's.
    LastSigner,
}

impl CommandKeys {
    /// `list` is the last that [`crate::Host::save_key_list`] got, or else the flashed one.
    pub fn new(root: VerifyingKey, list: &KeyList) -> Result<Self, Rejected> {
        Ok(Self { root, number: list.number(), keys: list.verify(&root)?, last_signer: NOBODY.into() })
    }

    pub fn is_signed(&self, command: &Command<'_>) -> bool {
        self.has_signer(|key| command.verify(key).is_ok())
    }

    /// The same for a host of many devices, which may remember what a key has signed.
    pub fn has_signer(&self, has_signed: impl Fn(&VerifyingKey) -> bool) -> bool {
        let count = if self.keys[0] == self.keys[1] { 1 } else { 2 };
        let signer = self.keys[..count].iter().position(has_signed);
        signer.inspect(|place| self.last_signer.store(*place, Relaxed)).is_some()
    }

    pub fn number(&self) -> u16 {
        self.number
    }

    /// Takes a list with a higher number.
    pub fn take(&mut self, list: &KeyList) -> Result<Withdrawn, Rejected> {
        let before = self.keys;
        (self.keys, self.number) = (list.verify(&self.root)?, list.number());
        let places = before.map(|old| self.keys.iter().position(|key| *key == old));
        let signer = places.get(*self.last_signer.get_mut()).copied();
        self.last_signer = signer.flatten().unwrap_or(NOBODY).into();
        Ok(match signer {
            Some(None) => Withdrawn::LastSigner,
            _ if places.contains(&None) => Withdrawn::OtherKey,
            _ => Withdrawn::Nothing,
        })
    }
}
