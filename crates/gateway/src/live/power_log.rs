//! The windows of power that a gateway has sent lately, kept for aggregators that missed them.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use nordlicht_core::message::encoding;
use nordlicht_core::message::power::FeederPower;
use nordlicht_wire::{FeederId, HORIZON_WINDOWS, LiveBatch, RegionId, Window};
use serde::de::DeserializeOwned;

/// A window is sent again as it grows, until it is this old.
const GROWING_WINDOWS: u64 = 5 + LiveBatch::WAIT_WINDOWS;

#[derive(Default)]
pub struct PowerLog {
    /// Each feeder's newest, in postcard, which takes a fraction of the room.
    growing: BTreeMap<(Window, RegionId), Growing>,
    grown: BTreeMap<(Window, RegionId), Bytes>,
    /// An earlier life may have sent earlier windows, or they are forgotten.
    whole_from: Option<Window>,
}

/// One window of a region's feeders.
#[derive(Default)]
struct Growing {
    bytes: Vec<u8>,
    /// In the order of feeders: where each one's newest is in the bytes.
    places: Vec<(FeederId, Range<usize>)>,
}

impl Growing {
    fn add(&mut self, power: &FeederPower) {
        let start = self.bytes.len();
        encoding::append(power, &mut self.bytes);
        match self.places.binary_search_by_key(&power.feeder, |(feeder, _)| *feeder) {
            Ok(index) => self.places[index].1 = start..self.bytes.len(),
            Err(index) => self.places.insert(index, (power.feeder, start..self.bytes.len())),
        }
    }

    fn newest(&self) -> Bytes {
        Vec::from_iter(self.places.iter().map(|(_, place)| &self.bytes[place.clone()])).concat().into()
    }
}

pub fn decode<T: DeserializeOwned>(mut bytes: &[u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || {
        let power;
        (power, bytes) = postcard::take_from_bytes(bytes).ok()?;
        Some(power)
    })
}

impl PowerLog {
    /// Returns the windows that have stopped growing. Those without any headroom add nothing to a region's megawatts.
    pub fn add(&mut self, now: Window, sent: &[(RegionId, FeederPower)]) -> Vec<((Window, RegionId), Bytes)> {
        for (region, power) in sent.iter().filter(|(_, it)| it.known_eighths > 0) {
            self.growing.entry((power.window, *region)).or_default().add(power);
        }
        let old = self.growing.extract_if(..(now.minus(GROWING_WINDOWS), 0), |_, _| true);
        let grown = Vec::from_iter(old.map(|(key, it)| (key, it.newest())));
        self.grown.extend(grown.iter().cloned());
        let kept_from = now.minus(HORIZON_WINDOWS);
        self.whole_from = Some(self.whole_from.unwrap_or(now.plus(2)).max(kept_from));
        while self.grown.first_key_value().is_some_and(|((first, _), _)| *first < kept_from) {
            self.grown.pop_first();
        }
        grown
    }

    /// Whether the disk can have no more of `windows`.
    pub fn has_all(&self, windows: &Range<Window>) -> bool {
        self.whole_from.is_some_and(|from| from <= windows.start)
    }

    pub fn of(&self, region: RegionId, windows: &Range<Window>) -> Vec<FeederPower> {
        let from_start = self.grown.range((windows.start, 0)..).take_while(|((it, _), _)| *it < windows.end);
        let grown = from_start.filter(|((_, of), _)| *of == region).flat_map(|(_, bytes)| decode(bytes));
        let mut all = Vec::from_iter(grown);
        for (_, growing) in self.growing.iter().filter(|((it, of), _)| *of == region && windows.contains(it))
        {
            all.extend(decode::<FeederPower>(&growing.newest()));
        }
        all
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_repeats_the_last_revision_of_a_regions_windows_up_to_the_horizon() {
        let power = |feeder, window, known_eighths| FeederPower {
            feeder,
            window: Window(window),
            known_eighths,
            ..FeederPower::default()
        };
        let mut log = PowerLog::default();
        for window in 1..=4000 {
            let sent = [(1, power(7, window, 8)), (1, power(7, window - 1, 16)), (0, power(2, window, 8))];
            log.add(Window(window), &sent);
        }
        assert_eq!(log.of(1, &(Window(0)..Window(1002))), [power(7, 1000, 16), power(7, 1001, 16)]);
        assert_eq!(log.of(1, &(Window(3999)..Window(4050))), [power(7, 3999, 16), power(7, 4000, 8)]);
        assert_eq!([999, 1000].map(|from| log.has_all(&(Window(from)..Window(1050)))), [false, true]);
    }
}
