//! When a relay may hand out its list of keys. A device never goes back to an older one, so a list without any
//! controller's key would end control.

use nordlicht_wire::{Command, KeyList, VerifyingKey};

#[derive(Clone, Copy, Default)]
pub struct OwnList {
    /// A device whose own keys have ended gets it in any case, since it can be commanded under no other.
    pub list: Option<KeyList>,
    /// Whether a controller has a key of it, once any has shown its own.
    has_signer: Option<bool>,
}

impl OwnList {
    pub fn new(list: Option<KeyList>) -> Self {
        Self { list, has_signer: None }
    }

    pub fn on_controllers_key(&mut self, key: [u8; 32]) {
        self.learn(|listed| *listed == key);
    }

    /// A command shows its controller's key too, and comes sooner after a restart than the controller's report.
    pub fn on_command(&mut self, signed: &[u8]) {
        self.learn(|listed| {
            VerifyingKey::from_bytes(listed)
                .is_ok_and(|key| Command::parse(signed).and_then(|it| it.verify(&key)).is_ok())
        });
    }

    fn learn(&mut self, is_signers: impl Fn(&[u8; 32]) -> bool) {
        if self.has_signer != Some(true) {
            self.has_signer = self.list.map(|list| list.unverified_keys().iter().any(is_signers));
        }
    }

    pub fn to_hand_out(self) -> Option<KeyList> {
        self.list.filter(|_| self.has_signer == Some(true))
    }

    pub fn is_held_back(self) -> bool {
        self.has_signer == Some(false)
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_wire::SigningKey;

    use super::*;

    #[test]
    fn a_list_is_handed_out_once_any_controller_has_a_key_of_it() {
        let [old, new] = [1, 2].map(|seed| SigningKey::from_bytes(&[seed; 32]));
        let mut own = OwnList::new(Some(KeyList::sign(2, [new.verifying_key(); 2], &old)));
        assert_eq!(own.to_hand_out(), None);
        for (key, is_out) in [(&old, false), (&new, true), (&old, true)] {
            own.on_controllers_key(key.verifying_key().to_bytes());
            assert_eq!((own.to_hand_out().is_some(), own.is_held_back()), (is_out, !is_out));
        }
    }
}
