//! When a relay may hand out its list of keys. A device never goes back to an older one, so a list without any
//! controller's key would end control.

use nordlicht_wire::KeyList;

#[derive(Clone, Copy, Default)]
pub struct OwnList {
    /// A device whose own keys have ended gets it in any case, since it can be commanded under no other.
    pub list: Option<KeyList>,
    has_signer: bool,
}

impl OwnList {
    pub fn new(list: Option<KeyList>) -> Self {
        Self { list, has_signer: false }
    }

    pub fn on_controllers_key(&mut self, key: [u8; 32]) {
        self.has_signer |= self.list.is_some_and(|list| list.unverified_keys().contains(&key));
    }

    pub fn to_hand_out(self) -> Option<KeyList> {
        self.list.filter(|_| self.has_signer)
    }

    pub fn is_held_back(self) -> bool {
        self.list.is_some() && !self.has_signer
    }
}
