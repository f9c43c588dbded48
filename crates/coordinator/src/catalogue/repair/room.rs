//! How much more each gateway can take before `readings_bytes` makes the whole cluster give up its oldest readings.

use std::collections::BTreeMap;
use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::catalogue::Catalogue;

/// Adding up looks at every day, so it is done no more often, and only while files need copies.
const COUNT_LIFE: Duration = Duration::from_secs(5);
/// A gateway that has just started needs a moment to say that it has room.
const TIME_TO_REPORT_ROOM: Duration = Duration::from_secs(10);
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
    /// The same for each gateway that copies have waited for.
    awaited: BTreeMap<u16, (Mono, Mono)>,
    /// Of the checked disks. One that has started again may be empty.
    boots: Vec<u64>,
}

impl Room {
    pub fn start_round(&mut self, now: Mono, limit: Option<u64>, catalogue: &Catalogue) {
        (self.now, self.limit) = (now, limit);
        let boots = Vec::from_iter(catalogue.disks.values().map(|disk| disk.stamp.boot));
        self.held.take_if(|(at, _)| now.since(*at) >= COUNT_LIFE || boots != self.boots);
        self.boots = boots;
        self.awaited.retain(|_, (_, last)| now.since(*last) < LACK_LIFE);
        self.lacking.take_if(|(_, last)| now.since(*last) >= LACK_LIFE);
    }

    /// Call it before [`Self::fullness`], with the bytes that are on their way to each gateway.
    pub fn count(&mut self, catalogue: &Catalogue, coming: impl Iterator<Item = (u16, u64)>) {
        if self.limit.is_some() && self.held.is_none() {
            let mut held = BTreeMap::from_iter(coming);
            for set in catalogue.periods.held() {
                set.holders.iter().for_each(|it| *held.entry(*it).or_default() += set.bytes);
            }
            self.held = Some((self.now, held));
        }
    }

    fn held(&self, gateway: u16) -> u64 {
        self.held.as_ref().and_then(|(_, held)| held.get(&gateway)).copied().unwrap_or(0)
    }

    /// By how much these bytes would take the gateway over half the limit. Those below that share a repair by their loads.
    pub fn fullness(&self, gateway: u16, bytes: u64) -> u64 {
        self.limit.map_or(0, |limit| (self.held(gateway) + bytes).saturating_sub(limit / 2))
    }

    /// Whether to wait for one of these emptier gateways, which have not said that they have room.
    pub fn awaits(&mut self, gateways: &[u16]) -> bool {
        let mut is_worth_it = false;
        for &gateway in gateways {
            let (since, last) = self.awaited.entry(gateway).or_insert((self.now, self.now));
            *last = self.now;
            is_worth_it |= self.now.since(*since) < TIME_TO_REPORT_ROOM;
        }
        is_worth_it
    }

    /// False if they don't fit, and a gateway with room may yet turn up.
    pub fn take(&mut self, gateway: u16, bytes: u64) -> bool {
        if self.limit.is_some_and(|limit| self.held(gateway) + bytes > limit) {
            let since = self.lacking.map_or(self.now, |(since, _)| since);
            self.lacking = Some((since, self.now));
            if self.now.since(since) < TIME_TO_REPORT_ROOM {
                return false;
            }
        }
        self.awaited.remove(&gateway);
        self.held.iter_mut().for_each(|(_, held)| *held.entry(gateway).or_default() += bytes);
        true
    }
}
