//! The key that a controller signs with, and whether the relays still tell devices to obey it.

use std::collections::BTreeMap;

use nordlicht_core::message::member::CommandKeys;
use nordlicht_wire::SigningKey;

pub struct Signer {
    pub key: SigningKey,
    /// What each relay last announced.
    lists: BTreeMap<u16, CommandKeys>,
}

impl Signer {
    pub fn new(key: SigningKey) -> Self {
        Self { key, lists: BTreeMap::new() }
    }

    pub fn on_list(&mut self, relay: u16, list: CommandKeys) {
        self.lists.insert(relay, list);
    }

    /// Devices keep the newest list that any relay has, so one that is behind does no harm. A relay's word rules out
    /// only that relay, which could drop the commands anyway.
    pub fn has_ended_at(&self, relay: u16) -> bool {
        let has_key = |list: &CommandKeys| list.keys.contains(self.key.verifying_key().as_bytes());
        self.lists
            .get(&relay)
            .is_some_and(|own| !self.lists.values().any(|it| it.number >= own.number && has_key(it)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_has_ended_at_a_relay_that_has_withdrawn_it_and_not_at_one_that_is_behind() {
        let keys = [1, 2].map(|seed| SigningKey::from_bytes(&[seed; 32]));
        let [old, new] = keys.each_ref().map(|key| key.verifying_key().to_bytes());
        let ended = keys.map(|key| {
            let mut signer = Signer::new(key);
            for (relay, keys) in (0..).zip([[old, old], [new, old], [new, new]]) {
                signer.on_list(relay, CommandKeys { number: 3 + relay, keys });
            }
            [0, 1, 2, 3].map(|relay| signer.has_ended_at(relay))
        });
        assert_eq!(ended, [[false, false, true, false], [false; 4]]);
    }
}
