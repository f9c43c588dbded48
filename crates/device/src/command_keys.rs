//! The keys whose commands a device obeys, and how the operator replaces them.

use nordlicht_wire::{Command, KeyList, Rejected, VerifyingKey};

pub struct CommandKeys {
    root: VerifyingKey,
    number: u16,
    keys: [VerifyingKey; 2],
}

impl CommandKeys {
    /// `list` is the last that [`crate::Host::save_key_list`] got, or else the flashed one.
    pub fn new(root: VerifyingKey, list: &KeyList) -> Result<Self, Rejected> {
        Ok(Self { root, number: list.number(), keys: list.verify(&root)? })
    }

    pub fn is_signed(&self, command: &Command<'_>) -> bool {
        let count = if self.keys[0] == self.keys[1] { 1 } else { 2 };
        self.keys[..count].iter().any(|key| command.verify(key).is_ok())
    }

    pub fn number(&self) -> u16 {
        self.number
    }

    /// Takes a list with a higher number. True if it withdraws a key.
    pub fn take(&mut self, list: &KeyList) -> Result<bool, Rejected> {
        let before = self.keys;
        (self.keys, self.number) = (list.verify(&self.root)?, list.number());
        Ok(before.iter().any(|key| !self.keys.contains(key)))
    }
}
