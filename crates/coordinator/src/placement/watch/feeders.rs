//! Each feeder's measured load, when it last moved, and whether its devices reach its owner.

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
/// Devices that turn to the copy for this long are cut off from the owner. Lost acks on their own links pass sooner.
const DESERTION: Duration = Duration::from_secs(8);
/// The joins of a few devices leave gaps between reports.
const JOINS_LIFE: Duration = Duration::from_millis(2500);
/// With more accepted readings than this for each join, most of its devices are acked.
const READINGS_PER_JOIN: u64 = 20;
/// For so long the feeder doesn't go back by choice.
const SHUNNING: Duration = Duration::from_secs(600);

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
    /// From when until when its devices have kept turning to its copy, under this owner.
    deserted: Option<(Mono, Mono)>,
    shunned: Option<(u16, Mono)>,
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
            feeder.deserted = feeder.deserted.filter(|_| new.owner == old.owner);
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
            deserted: None,
            shunned: None,
        }));
    }

    pub fn on_report(&mut self, now: Mono, gateway: u16, report: &GatewayReport, map: &ClusterMap) {
        for entry in &report.owned {
            let current = map
                .placement(entry.feeder)
                .is_some_and(|now| (now.owner, now.epoch) == (gateway, entry.epoch));
            if let Some(feeder) = self.all.get_mut(usize::from(entry.feeder)).filter(|_| current) {
                feeder.two_copies = entry.agreed.then_some(now);
                // A backlog passes, so it must not make a feeder look hot.
                let most = if report.is_behind { feeder.accepted } else { u64::MAX };
                feeder.accepted = (7 * feeder.accepted + u64::from(entry.accepted_per_s).min(most)) / 8;
                feeder.offered = (7 * feeder.offered + u64::from(entry.offered_per_s)) / 8;
            }
        }
    }

    /// Takes the joins that a gateway hears for others' feeders. Those of an owner that `is_at_ease` count as a desertion
    /// of that one feeder, as when its access network has lost a route.
    pub fn on_strays(
        &mut self,
        now: Mono,
        gateway: u16,
        strays: &[(FeederId, u32)],
        is_at_ease: impl Fn(u16) -> bool,
    ) {
        let is_deserted = |it: &Feeder| it.deserted.is_some_and(|(_, last)| now.since(last) < JOINS_LIFE);
        let mut is_rare = None;
        for &(id, joins_per_s) in strays {
            let counts = |it: &&mut Feeder| {
                it.placement.copy == gateway && READINGS_PER_JOIN * u64::from(joins_per_s) > it.accepted
            };
            let Some(feeder) = self.all.get_mut(usize::from(id)).filter(counts) else { continue };
            let since = feeder.deserted.filter(|_| is_deserted(feeder)).map_or(now, |(since, _)| since);
            let owner = feeder.placement.owner;
            feeder.deserted = is_at_ease(owner).then_some((since, now));
            // What ails many feeders is a whole gateway's trouble, or is not cured by moving them.
            let few_are =
                || 3 * self.all.iter().filter(|it| is_deserted(it)).count() <= self.all.len().max(3);
            if is_at_ease(owner) && now.since(since) >= DESERTION && *is_rare.get_or_insert_with(few_are) {
                self.all[usize::from(id)].shunned = Some((owner, now));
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
                shunned: feeder
                    .shunned
                    .filter(|(_, at)| now.since(*at) < SHUNNING)
                    .map(|(gateway, _)| gateway),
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
