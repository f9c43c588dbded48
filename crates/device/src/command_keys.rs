//! The keys whose commands a device obeys, and how the operator replaces them.

use nordlicht_wire::{Command, KeyList, Rejected, VerifyingKey};

pub struct CommandKeys {
    root: VerifyingKey,
    number: u16,
    keys: [VerifyingKey; 2],
    last_signer: Option<VerifyingKey>,
}

/// What a new list has taken away.
pub(crate) struct Withdrawn {
    pub any: bool,
    /// The key of the last command.
    pub last_signer: bool,
}

impl CommandKeys {
    /// `list` is the last that [`crate::Host::save_key_list`] got, or else the flashed one.
    pub fn new(root: VerifyingKey, list: &KeyList) -> Result<Self, Rejected> {
        Ok(Self { root, number: list.number(), keys: list.verify(&root)?, last_signer: None })
    }

    pub fn is_signed(&mut self, command: &Command<'_>) -> bool {
        let count = if self.keys[0] == self.keys[1] { 1 } else { 2 };
        let signer = self.keys[..count].iter().find(|key| command.verify(key).is_ok()).copied();
        self.last_signer = signer.or(self.last_signer);
        signer.is_some()
    }

    pub(crate) fn number(&self) -> u16 {
        self.number
    }

    /// Takes a list with a higher number.
    pub(crate) fn take(&mut self, list: &KeyList) -> Result<Withdrawn, Rejected> {
        let before = self.keys;
        (self.keys, self.number) = (list.verify(&self.root)?, list.number());
        let is_gone = |key: &VerifyingKey| !self.keys.contains(key);
        Ok(Withdrawn {
            any: before.iter().any(is_gone),
            last_signer: self.last_signer.take_if(|key| is_gone(key)).is_some(),
        })
    }
}
