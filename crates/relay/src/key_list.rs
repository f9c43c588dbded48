//! When a relay may hand out its list of keys. A device never goes back to an older one, so a list without any
//! controller's key would end control.

use nordlicht_core::Mono;
use nordlicht_core::message::member::Report;
use nordlicht_wire::KeyList;

#[derive(Clone, Copy, Default)]
pub struct OwnList {
    /// A device whose own keys have ended gets it in any case, since it can be commanded under no other.
    pub list: Option<KeyList>,
    controllers: Controllers,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Controllers {
    #[default]
    Unheard,
    HeardSince(Mono),
    LackTheKey,
    MaySign,
}

impl OwnList {
    pub fn new(list: Option<KeyList>) -> Self {
        Self { list, ..Self::default() }
    }

    pub fn on_controllers_key(&mut self, key: [u8; 32]) {
        let is_listed = self.list.is_some_and(|list| list.unverified_keys().contains(&key));
        if self.controllers != Controllers::MaySign {
            self.controllers = if is_listed { Controllers::MaySign } else { Controllers::LackTheKey };
        }
    }

    /// Controllers of 0.5.0 probe, and name no key.
    pub fn on_probe(&mut self, now: Mono) {
        self.controllers = match self.controllers {
            Controllers::Unheard => Controllers::HeardSince(now),
            Controllers::HeardSince(since) if now.since(since) > Report::UNHEARD_AFTER => {
                Controllers::MaySign
            }
            same => same,
        };
    }

    pub fn to_hand_out(self) -> Option<KeyList> {
        self.list.filter(|_| !self.is_held_back())
    }

    pub fn is_held_back(self) -> bool {
        self.list.is_some() && self.controllers != Controllers::MaySign
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_wire::SigningKey;

    use super::*;

    #[test]
    fn a_list_is_held_back_unless_a_controller_has_its_key_or_names_none() {
        let [old, new] = [1, 2].map(|seed| SigningKey::from_bytes(&[seed; 32]));
        let is_held_back = |named: &[&SigningKey]| {
            let mut own = OwnList::new(Some(KeyList::sign(2, [new.verifying_key(); 2], &old)));
            own.on_probe(Mono(0));
            assert_eq!(own.to_hand_out(), None);
            named.iter().for_each(|key| own.on_controllers_key(key.verifying_key().to_bytes()));
            own.on_probe(Mono(60_000_000));
            own.is_held_back()
        };
        assert_eq!([&[&old][..], &[&old, &new, &old], &[]].map(is_held_back), [true, false, false]);
    }
}
