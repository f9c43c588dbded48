//! The time by the devices' clocks, which alone run through a power cut of all servers.
//!
//! While a relay has no cluster time, it reads it off sentinels, and tells the coordinators.

use std::time::Duration;

use nordlicht_core::{ClusterTime, Mono, Roster};
use nordlicht_wire::{Kind, MasterKey, Seat, Sentinel, frames};
use rustc_hash::FxHashMap;

/// One vote a seat, so that a few stolen keys can't outshout the fleet.
const MAX_VOTES: usize = 1024;
const ENOUGH_VOTES: u32 = 25;
const LISTEN: Duration = Duration::from_millis(50);

pub struct Hearsay {
    key: MasterKey,
    /// Each device's sample time minus this node's clock.
    offsets_us: FxHashMap<Seat, i64>,
    first_vote: Option<Mono>,
}

impl Hearsay {
    pub fn new(key: MasterKey) -> Self {
        Self { key, offsets_us: FxHashMap::default(), first_vote: None }
    }

    pub fn on_datagram(&mut self, now: Mono, roster: &Roster, datagram: &[u8]) {
        for (_, frame) in frames(datagram).flatten().filter(|(kind, _)| *kind == Kind::Sentinel) {
            if let Ok(head) = Sentinel::peek(frame)
                && self.offsets_us.len() < MAX_VOTES
                && let Some(device) =
                    roster.device(head.seat).filter(|&device| roster.seat(device) == Some(head.seat))
                && Sentinel::open(frame, &self.key.device_key(device)).is_ok()
            {
                self.offsets_us.insert(head.seat, (head.time_ms * 1000).wrapping_sub(now.0).cast_signed());
                self.first_vote.get_or_insert(now);
            }
        }
    }

    /// The median, late by the usual delay of a link. None until enough devices have spoken.
    pub fn time(&self, now: Mono, roster: &Roster) -> Option<ClusterTime> {
        let seats: u64 = roster.feeders().iter().map(|roll| u64::from(roll.seats())).sum();
        let enough = (seats / 4).clamp(1, ENOUGH_VOTES.into()) as usize;
        if self.offsets_us.len() < enough || now.since(self.first_vote?) < LISTEN {
            return None;
        }
        let mut offsets: Vec<i64> = self.offsets_us.values().copied().collect();
        Some(ClusterTime(
            now.0.wrapping_add_signed(*offsets.select_nth_unstable(self.offsets_us.len() / 2).1),
        ))
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_wire::{Interval, ReadingHead};

    use super::*;

    #[test]
    fn neither_a_loud_few_nor_a_wrong_key_moves_the_time() {
        let (key, roster) = (MasterKey([1; 32]), Roster::numbered(&[200], 1));
        let mut hearsay = Hearsay::new(key.clone());
        let vote = |hearsay: &mut Hearsay, index, time_ms, key: &MasterKey| {
            let head =
                ReadingHead { seat: Seat { feeder: 0, index }, time_ms, interval: Interval::Ms200, boot: 1 };
            hearsay.on_datagram(
                Mono(0),
                &roster,
                &Sentinel { head, frequency_mhz: 50_000 }.seal(&key.device_key(index)),
            );
        };
        (0..500).for_each(|repeat| vote(&mut hearsay, repeat % 10, 9_000_000, &key));
        (50..200).for_each(|index| vote(&mut hearsay, index, 9_000_000, &MasterKey([2; 32])));
        assert_eq!(hearsay.time(Mono(60_000), &roster), None);
        (10..40).for_each(|index| vote(&mut hearsay, index, 5000, &key));
        assert_eq!(hearsay.time(Mono(60_000), &roster), Some(ClusterTime(5_060_000)));
    }
}
