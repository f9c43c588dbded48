//! How much more each gateway can take before `readings_bytes` makes the whole cluster give up its oldest readings.

use std::collections::BTreeMap;
use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::catalogue::Catalogue;

/// Adding up looks at every file, so it is done no more often, and only while files need copies.
const COUNT_LIFE: Duration = Duration::from_secs(5);
/// A gateway that has just started needs a moment to say that it has room.
const PATIENCE: Duration = Duration::from_secs(10);
/// Longer than a sweep of the largest catalogue, or a file would find the wait begun anew at each turn.
const LACK_LIFE: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct Room {
    limit: Option<u64>,
    now: Mono,
    /// The bytes that each gateway has or is fetching, and when they were added up.
    held: Option<(Mono, BTreeMap<u16, u64>)>,
    /// From when until when copies have kept finding no room.
    lacking: Option<(Mono, Mono)>,
}

impl Room {
    pub fn start_round(&mut self, now: Mono, limit: Option<u64>) {
        (self.now, self.limit) = (now, limit);
        self.held.take_if(|(at, _)| now.since(*at) >= COUNT_LIFE);
        self.lacking.take_if(|(_, last)| now.since(*last) >= LACK_LIFE);
    }

    /// Call it before [`Self::excess`], with the bytes that are on their way to each gateway.
    pub fn count(&mut self, catalogue: &Catalogue, coming: impl Iterator<Item = (u16, u64)>) {
        if self.limit.is_some() && self.held.is_none() {
            let mut held = BTreeMap::from_iter(coming);
            for file in catalogue.files() {
                file.holders.iter().for_each(|it| *held.entry(*it).or_default() += file.seal.bytes);
            }
            self.held = Some((self.now, held));
        }
    }

    /// By how much these bytes would take the gateway over the limit.
    pub fn excess(&self, gateway: u16, bytes: u64) -> u64 {
        let held = self.held.as_ref().and_then(|(_, held)| held.get(&gateway));
        self.limit.map_or(0, |limit| (held.unwrap_or(&0) + bytes).saturating_sub(limit))
    }

    /// False if they don't fit, and a gateway with room may yet turn up.
    pub fn take(&mut self, gateway: u16, bytes: u64) -> bool {
        if self.excess(gateway, bytes) > 0 {
            let since = self.lacking.map_or(self.now, |(since, _)| since);
            self.lacking = Some((since, self.now));
            if self.now.since(since) < PATIENCE {
                return false;
            }
        }
        self.held.iter_mut().for_each(|(_, held)| *held.entry(gateway).or_default() += bytes);
        true
    }
}
