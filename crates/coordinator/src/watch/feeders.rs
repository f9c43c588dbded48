//! Each feeder's measured load, and when it last moved.

use std::time::Duration;

use nordlicht_core::message::member::GatewayReport;
use nordlicht_core::{ClusterMap, Mono, Placement};
use nordlicht_wire::FeederId;

use crate::placement::FeederCondition;

pub const REPORT_LIFE: Duration = Duration::from_millis(1000);
/// The least time between two changes by choice of a feeder's owner, or of its copy.
const HOLDER_REST: Duration = Duration::from_secs(10);
/// Devices learn of a new relay with their next hello, so the other relay must stay until all have sent one.
const RELAY_REST: Duration = Duration::from_secs(25);

#[derive(Clone, Copy, Debug)]
struct Feeder {
    placement: Placement,
    owner_changed: Option<Mono>,
    copy_changed: Option<Mono>,
    relay_changed: Option<Mono>,
    /// When its owner last said so, of this placement.
    two_copies: Option<Mono>,
    /// Averages over about two seconds.
    accepted: u64,
    offered: u64,
}

#[derive(Debug, Default)]
pub struct Feeders {
    all: Vec<Feeder>,
}

impl Feeders {
    pub fn on_map(&mut self, now: Mono, map: &ClusterMap) {
        for (feeder, &new) in self.all.iter_mut().zip(&map.placements) {
            let old = std::mem::replace(&mut feeder.placement, new);
            let mark = |changed: bool, before| if changed { Some(now) } else { before };
            feeder.owner_changed = mark(new.owner != old.owner, feeder.owner_changed);
            feeder.copy_changed = mark(![old.owner, old.copy].contains(&new.copy), feeder.copy_changed);
            feeder.relay_changed = mark(new.relays != old.relays, feeder.relay_changed);
            feeder.two_copies = feeder.two_copies.filter(|_| new.epoch == old.epoch);
        }
        self.all.truncate(map.placements.len());
        self.all.extend(map.placements[self.all.len()..].iter().map(|&placement| Feeder {
            placement,
            owner_changed: None,
            copy_changed: None,
            relay_changed: None,
            two_copies: None,
            accepted: 0,
            offered: 0,
        }));
    }

    pub fn on_report(&mut self, now: Mono, gateway: u16, report: &GatewayReport, map: &ClusterMap) {
        for entry in &report.owned {
            let current = map
                .placement(entry.feeder)
                .is_some_and(|now| (now.owner, now.epoch) == (gateway, entry.epoch));
            if let Some(feeder) = self.all.get_mut(usize::from(entry.feeder)).filter(|_| current) {
                feeder.two_copies = entry.agreed.then_some(now);
                feeder.accepted = (7 * feeder.accepted + u64::from(entry.accepted_per_s)) / 8;
                feeder.offered = (7 * feeder.offered + u64::from(entry.offered_per_s)) / 8;
            }
        }
    }

    /// Lossy links always make a few devices look for another gateway, even once the rest have fallen silent.
    pub fn is_more_than_a_trickle(&self, feeder: FeederId, joins_per_s: u32) -> bool {
        self.all.get(usize::from(feeder)).is_some_and(|feeder| 100 * u64::from(joins_per_s) > feeder.accepted)
    }

    /// `conditions` come with their nominal weights, which stand unless a feeder is clearly hotter.
    pub fn describe(&self, now: Mono, conditions: &mut [FeederCondition]) {
        for (condition, feeder) in conditions.iter_mut().zip(&self.all) {
            let weight =
                if feeder.accepted > 2 * condition.weight { feeder.accepted } else { condition.weight };
            *condition = FeederCondition {
                weight,
                offered: feeder.offered.max(1),
                two_copies: within(now, feeder.two_copies, REPORT_LIFE),
                new_owner: within(now, feeder.owner_changed, HOLDER_REST),
                new_copy: within(now, feeder.copy_changed, HOLDER_REST),
                new_relay: within(now, feeder.relay_changed, RELAY_REST),
            };
        }
    }
}

fn within(now: Mono, moment: Option<Mono>, span: Duration) -> bool {
    moment.is_some_and(|moment| now.since(moment) < span)
}
