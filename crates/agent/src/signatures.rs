//! Remembers which commands are signed. All devices of a region get the same bytes, so one check serves them all.

use std::cell::RefCell;
use std::collections::VecDeque;

use nordlicht_wire::{Command, VerifyingKey};

/// The commands of a few regions that may be on their way at one time.
const REMEMBERED: usize = 32;

thread_local! {
    /// The newest is first. A forgery is not remembered, so it pushes no true command out.
    static KNOWN: RefCell<VecDeque<(VerifyingKey, [Vec<u8>; 2])>> = RefCell::default();
}

pub fn has_signed(key: &VerifyingKey, command: &Command<'_>) -> bool {
    KNOWN.with_borrow_mut(|known| {
        if known.iter().any(|(signer, bytes)| signer == key && *bytes == command.bytes()) {
            return true;
        }
        let is_signed = command.verify(key).is_ok();
        if is_signed {
            known.truncate(REMEMBERED - 1);
            known.push_front((*key, command.bytes().map(Vec::from)));
        }
        is_signed
    })
}

#[cfg(test)]
mod tests {
    use nordlicht_wire::{CommandHead, MAX_DATAGRAM, SigningKey};

    use super::*;

    #[test]
    fn a_remembered_command_vouches_for_no_other_bytes_and_no_other_key() {
        let [key, other] = [1, 2].map(|byte| SigningKey::from_bytes(&[byte; 32]));
        let signed =
            Command::sign(&CommandHead::default(), &[], &[], &[], &key, &mut [0; MAX_DATAGRAM]).to_vec();
        let passes = |key: &SigningKey, bytes: &[u8]| {
            Command::parse(bytes).is_ok_and(|it| has_signed(&key.verifying_key(), &it))
        };
        assert!(passes(&key, &signed) && passes(&key, &signed) && !passes(&other, &signed));
        for place in 0..signed.len() {
            let mut changed = signed.clone();
            changed[place] ^= 1;
            assert!(!passes(&key, &changed), "byte {place}");
        }
    }
}
