//! The devices that hold a later stop than the cluster knows of, as their hellos tell.

use std::collections::BTreeMap;

use nordlicht_core::Mono;
use nordlicht_core::message::member::Held;
use nordlicht_wire::{FeederId, Seat};
use rustc_hash::FxHashSet;

use crate::subscriptions::LIFETIME;

#[derive(Default)]
struct Feeder {
    seats: FxHashSet<u32>,
    stamp: u64,
    heard: Mono,
}

/// It is empty unless the coordinators have lost a stop.
#[derive(Default)]
pub struct HeldDevices(BTreeMap<FeederId, Feeder>);

impl HeldDevices {
    pub fn on_hello(&mut self, now: Mono, seat: Seat, held_by: u64) {
        if held_by > 0 {
            let feeder = self.0.entry(seat.feeder).or_default();
            if now.since(feeder.heard) >= LIFETIME {
                *feeder = Feeder::default();
            }
            feeder.seats.insert(seat.index);
            (feeder.stamp, feeder.heard) = (feeder.stamp.max(held_by), now);
        } else if self
            .0
            .get_mut(&seat.feeder)
            .is_some_and(|it| it.seats.remove(&seat.index) && it.seats.is_empty())
        {
            self.0.remove(&seat.feeder);
        }
    }

    pub fn report(&self, now: Mono) -> Vec<Held> {
        let recent = self.0.iter().filter(|(_, it)| now.since(it.heard) < LIFETIME);
        recent.map(|(&feeder, it)| Held { feeder, devices: it.seats.len() as u32, stamp: it.stamp }).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_device_counts_until_it_obeys_again_or_its_feeder_falls_silent() {
        let (mut held, seat) = (HeldDevices::default(), |feeder, index| Seat { feeder, index });
        for (feeder, index, stamp) in
            [(1, 0, 7), (1, 0, 7), (1, 4, 9), (1, 5, 9), (2, 0, 7), (2, 0, 0), (1, 5, 0)]
        {
            held.on_hello(Mono(0), seat(feeder, index), stamp);
        }
        assert_eq!(held.report(Mono(0)), [Held { feeder: 1, devices: 2, stamp: 9 }]);
        assert!(held.report(Mono(0) + LIFETIME).is_empty());
    }
}
