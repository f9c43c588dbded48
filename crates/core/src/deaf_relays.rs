//! Relays that run, and don't serve their devices.
//!
//! Devices say in their hellos whether each of their relays answers. Only if neither relay hears them is that word
//! missing, and then the gateways' readings show that there are devices to hear.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::message::member::{GatewayReport, Reached, Report};
use crate::{ClusterMap, Mono};

/// A device greets each of its relays at least every 40 s.
const SILENCE: Duration = Duration::from_secs(50);
/// A longer gap in its feeders' readings starts that time again.
const GAP: Duration = Duration::from_secs(5);
/// Without feeders no device says whether it has mended, so it is tried again after this.
const PENALTY: Duration = Duration::from_secs(600);

#[derive(Clone, Debug, Default)]
struct Relay {
    /// The frames that it had had from devices, when that had last risen.
    heard: u64,
    /// Since then: when readings of its feeders first and last came.
    needed: Option<(Mono, Mono)>,
    deaf_until: Mono,
}

#[derive(Clone, Debug, Default)]
pub struct DeafRelays(BTreeMap<u16, Relay>);

impl DeafRelays {
    pub fn on_readings(&mut self, now: Mono, report: &GatewayReport, map: &ClusterMap) {
        let running = report.owned.iter().filter(|it| it.accepted_per_s > 0);
        let mut is_needed = Vec::new();
        for relay in running.filter_map(|it| map.placement(it.feeder)).flat_map(|it| it.relays) {
            is_needed.resize(is_needed.len().max(usize::from(relay) + 1), false);
            if !std::mem::replace(&mut is_needed[usize::from(relay)], true) {
                self.need(now, relay);
            }
        }
    }

    fn need(&mut self, now: Mono, index: u16) {
        let needed = &mut self.0.entry(index).or_default().needed;
        *needed =
            Some((needed.filter(|(_, last)| now.since(*last) < GAP).map_or(now, |(first, _)| first), now));
    }

    /// Returns whether this report is the first to show that it is deaf, or that nobody hears it.
    pub fn on_report(&mut self, now: Mono, index: u16, report: &Report) -> bool {
        let (relay, &Reached { feeders, ref unreached, frames: heard, .. }) =
            (self.0.entry(index).or_default(), &*report.reached);
        let (was_deaf, hears) = (now < relay.deaf_until, std::mem::replace(&mut relay.heard, heard) != heard);
        relay.needed.take_if(|_| hears);
        let is_silent = relay.needed.take_if(|(first, last)| last.since(*first) >= SILENCE).is_some();
        if is_silent || 2 * unreached.len() > feeders as usize {
            relay.deaf_until = now + PENALTY;
        } else if hears && feeders > 0 {
            relay.deaf_until = now;
        }
        !was_deaf && now < relay.deaf_until
    }

    pub fn is_deaf(&self, now: Mono, index: u16) -> bool {
        self.0.get(&index).is_some_and(|relay| now < relay.deaf_until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds in which a relay counts as deaf.
    fn deaf(is_needed: impl Fn(u64) -> bool, heard: impl Fn(u64) -> u64) -> Vec<u64> {
        deaf_or_mute(is_needed, heard, |_| Reached { feeders: 3, ..Reached::default() })
    }

    fn deaf_or_mute(
        is_needed: impl Fn(u64) -> bool,
        heard: impl Fn(u64) -> u64,
        reached: impl Fn(u64) -> Reached,
    ) -> Vec<u64> {
        let (mut relays, mut report) = (DeafRelays::default(), Report::default());
        let is_deaf = |&second: &u64| {
            let now = Mono(second * 1_000_000);
            if is_needed(second) {
                relays.need(now, 1);
            }
            *report.reached = Reached { frames: heard(second), ..reached(second) };
            relays.on_report(now, 1, &report);
            relays.is_deaf(now, 1)
        };
        (0..1000).filter(is_deaf).collect()
    }

    #[test]
    fn a_relay_is_deaf_once_it_has_missed_a_greeting_of_running_devices_until_it_hears_one_or_is_tried_again()
    {
        assert!(deaf(|_| true, |second| second / 40).is_empty());
        assert!(deaf(|second| second % 100 < 30, |_| 0).is_empty());
        assert_eq!(deaf(|_| true, |second| second.saturating_sub(69)), Vec::from_iter(50..70));
        assert_eq!(deaf(|second| second < 60, |_| 0), Vec::from_iter(50..650));
    }

    #[test]
    fn so_is_one_that_most_of_its_feeders_do_not_hear_though_it_hears_them() {
        let deaf = |unreached: u16, feeders_later: u32| {
            let reached = |second| match second {
                10..20 => Reached { feeders: 3, unreached: (0..unreached).collect(), ..Reached::default() },
                _ => Reached { feeders: feeders_later, ..Reached::default() },
            };
            deaf_or_mute(|_| true, |second| second, reached)
        };
        assert!(deaf(1, 3).is_empty());
        assert_eq!(deaf(2, 3), Vec::from_iter(10..20));
        assert_eq!(deaf(2, 0), Vec::from_iter(10..619), "the hellos of guests say nothing of it");
    }
}
