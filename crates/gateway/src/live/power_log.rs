//! The windows of power that a gateway has sent, kept for aggregators that missed them.

use std::collections::BTreeMap;
use std::ops::Range;

use nordlicht_core::message::power::FeederPower;
use nordlicht_wire::{FeederId, HORIZON_WINDOWS, RegionId, Window};

/// A window is sent again as it grows, until it is this much older than the newest.
const GROWING_WINDOWS: u64 = 5;

#[derive(Default)]
pub struct PowerLog {
    growing: BTreeMap<(Window, RegionId, FeederId), FeederPower>,
    /// In postcard, which takes a quarter of the room.
    grown: BTreeMap<(Window, RegionId), Box<[u8]>>,
}

impl PowerLog {
    pub fn add(&mut self, sent: &[(RegionId, FeederPower)]) {
        self.growing.extend(sent.iter().map(|(region, it)| ((it.window, *region, it.feeder), *it)));
        let Some(newest) = sent.iter().map(|(_, it)| it.window).max() else { return };
        let young = self.growing.split_off(&(newest.minus(GROWING_WINDOWS), 0, 0));
        let mut encoded = BTreeMap::<_, Vec<u8>>::new();
        for ((window, region, _), power) in std::mem::replace(&mut self.growing, young) {
            let bytes = encoded.entry((window, region)).or_default();
            *bytes = postcard::to_extend(&power, std::mem::take(bytes)).expect("plain data always encodes");
        }
        self.grown.extend(encoded.into_iter().map(|(key, bytes)| (key, bytes.into())));
        while self.grown.first_key_value().is_some_and(|((first, _), _)| first.plus(HORIZON_WINDOWS) < newest)
        {
            self.grown.pop_first();
        }
    }

    pub fn of(&self, region: RegionId, windows: &Range<Window>) -> Vec<FeederPower> {
        let mut found = Vec::new();
        let from_start = self.grown.range((windows.start, 0)..).take_while(|((it, _), _)| *it < windows.end);
        for (_, bytes) in from_start.filter(|((_, of), _)| *of == region) {
            let mut bytes = &bytes[..];
            while let Ok((power, rest)) = postcard::take_from_bytes(bytes) {
                found.push(power);
                bytes = rest;
            }
        }
        let growing =
            self.growing.iter().filter(|((window, of, _), _)| *of == region && windows.contains(window));
        found.extend(growing.map(|(_, power)| *power));
        found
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
            log.add(&[(1, power(7, window, 8)), (1, power(7, window - 1, 16)), (0, power(2, window, 8))]);
        }
        assert_eq!(log.of(1, &(Window(0)..Window(1002))), [power(7, 1000, 16), power(7, 1001, 16)]);
        assert_eq!(log.of(1, &(Window(3999)..Window(4050))), [power(7, 3999, 16), power(7, 4000, 8)]);
    }
}
