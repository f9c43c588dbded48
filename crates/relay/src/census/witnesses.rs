//! Whether a feeder's devices have shown that they hear this relay.
//!
//! Each hello says whether the device's last one to this relay was answered. That is proof if this run of the relay has
//! answered that one. A served device would not greet again for 20 s, so a few are prompted to.

use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::message::census::Entry;
use nordlicht_wire::{DeviceId, Hello};

const MOST_WITNESSES: usize = 3;
/// A prompted device greets once its last hello is 3 s old. After this, another device may take its place.
const PLACE_IS_KEPT: Duration = Duration::from_secs(4);

struct Witness {
    device: DeviceId,
    /// The boot count and counter of the hello that was answered.
    hello: (u32, u32),
    prompted: Mono,
    /// A device that takes new keys forgets which answers it has missed.
    keeps_its_keys: bool,
}

#[derive(Default)]
pub struct Witnesses {
    prompted: Vec<Witness>,
    pub have_confirmed: bool,
}

impl Witnesses {
    /// Takes a hello that this relay answers. Returns whether to prompt the device.
    pub fn choose(&mut self, now: Mono, hello: &Hello, keeps_its_keys: bool) -> bool {
        // A device that has had no welcome greets any relay, and notes no misses.
        if self.have_confirmed || hello.round_trip_ms == 0 {
            return false;
        }
        if self.prompted.len() == MOST_WITNESSES {
            self.prompted.retain(|it| now.since(it.prompted) < PLACE_IS_KEPT);
        }
        let has_room = self.prompted.len() < MOST_WITNESSES;
        let (device, hello) = (hello.device, (hello.boot, hello.counter));
        self.prompted.extend(has_room.then_some(Witness { device, hello, prompted: now, keeps_its_keys }));
        has_room
    }

    /// Takes a hello to either of the feeder's relays, of which this one has that `rank`.
    #[inline]
    pub fn on_hello(&mut self, rank: usize, &Entry { device, hello: (boot, counter), missed, .. }: &Entry) {
        // The two hellos of one greeting have counters in a row.
        let is_earlier = |it: &Witness| it.device == device && it.hello < (boot, counter.saturating_sub(1));
        let Some(place) = self.prompted.iter().position(is_earlier) else { return };
        let witness = self.prompted.swap_remove(place);
        if witness.hello.0 == boot && witness.keeps_its_keys && !missed[rank] {
            *self = Self { prompted: Vec::new(), have_confirmed: true };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hello(device: DeviceId) -> Hello {
        Hello { device, boot: 1, counter: 10, round_trip_ms: 9, ..Hello::default() }
    }

    #[test]
    fn only_a_later_greeting_than_an_answered_one_is_proof() {
        let is_proof = |answered: Hello, keeps_its_keys, next: Entry| {
            let mut witnesses = Witnesses::default();
            witnesses.choose(Mono(0), &answered, keeps_its_keys);
            witnesses.on_hello(1, &next);
            witnesses.have_confirmed
        };
        let next = Entry { device: 7, hello: (1, 12), missed: [true, false], ..Entry::default() };
        assert!(is_proof(hello(7), true, next));
        assert!(!is_proof(hello(7), false, next));
        for answered in [hello(8), Hello { round_trip_ms: 0, ..hello(7) }] {
            assert!(!is_proof(answered, true, next), "{answered:?}");
        }
        for later in [(1, 9), (1, 10), (1, 11), (2, 12)] {
            assert!(!is_proof(hello(7), true, Entry { hello: later, ..next }), "{later:?}");
        }
        assert!(!is_proof(hello(7), true, Entry { missed: [false, true], ..next }));
    }

    #[test]
    fn few_devices_are_prompted_and_none_after_the_proof() {
        let mut witnesses = Witnesses::default();
        let prompted = |witnesses: &mut Witnesses, now| {
            (0..100).filter(|device| witnesses.choose(now, &hello(*device), true)).count()
        };
        assert_eq!(prompted(&mut witnesses, Mono(0)), MOST_WITNESSES);
        assert_eq!(prompted(&mut witnesses, Mono(3_900_000)), 0);
        assert_eq!(prompted(&mut witnesses, Mono(0) + PLACE_IS_KEPT), MOST_WITNESSES);
        witnesses.on_hello(1, &Entry { hello: (1, 13), ..Entry::default() });
        assert_eq!(prompted(&mut witnesses, Mono(60_000_000)), 0);
    }
}
