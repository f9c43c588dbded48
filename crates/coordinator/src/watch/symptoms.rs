//! Grey failures: gateways that run, but can't do their work.
//!
//! A symptom counts only if it lasts, and only if other gateways with work are free of it. What ails them all is not
//! cured by moving feeders.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nordlicht_core::message::member::{FeederReport, GatewayReport};
use nordlicht_core::{ClusterMap, Mono, NodeId, NodeState, Owners, Placement, Role};

use super::feeders::{Feeders, REPORT_LIFE};
use crate::placement::{COOL, Conditions, Readiness};

const SLOW_COMMIT_MS: u32 = 250;
/// With commits this slow, acks are about to stop.
const STALLED_COMMIT_MS: u32 = 2000;
const SATURATED: f32 = 0.9;
/// A slow disk is left only if the other gateways would then be less busy than this.
const BUSY_AFTER_LEAVING: f32 = 0.8;
/// A gateway that has given up its work shows no symptom, so it is tried again after this, doubled each time.
const FIRST_PENALTY: Duration = Duration::from_secs(5);
const MAX_DOUBLINGS: u32 = 6;
/// A gateway that stays well for this long is forgiven its record.
const FORGIVEN: Duration = Duration::from_secs(600);

/// One ailment of one gateway.
#[derive(Clone, Copy, Debug, Default)]
struct Ailment {
    showing_since: Option<Mono>,
    /// It has lasted long enough to count.
    confirmed: bool,
    penalty_until: Mono,
    relapses: u32,
    /// It last came back during its penalty.
    is_stubborn: bool,
}

impl Ailment {
    fn observe(&mut self, now: Mono, showing: bool, must_last_ms: u64) {
        self.showing_since = showing.then(|| self.showing_since.unwrap_or(now));
        let confirmed =
            self.showing_since.is_some_and(|since| now.since(since) >= Duration::from_millis(must_last_ms));
        if confirmed && !self.confirmed {
            self.is_stubborn = self.lingers(now);
        }
        if confirmed && now >= self.penalty_until {
            let first = self.penalty_until == Mono(0) || now.since(self.penalty_until) > FORGIVEN;
            self.relapses = if first { 0 } else { (self.relapses + 1).min(MAX_DOUBLINGS) };
        }
        if confirmed {
            self.penalty_until = now + FIRST_PENALTY * (1 << self.relapses);
        }
        self.confirmed = confirmed;
    }

    fn lingers(&self, now: Mono) -> bool {
        now < self.penalty_until
    }

    /// Whether it has come back since it first passed, and is not forgiven yet.
    fn recurs(&self, now: Mono) -> bool {
        (self.is_stubborn || self.relapses > 0) && now.since(self.penalty_until) <= FORGIVEN
    }
}

#[derive(Debug, Default)]
struct Gateway {
    report: GatewayReport,
    reported: Mono,
    failed_disk: Ailment,
    slow_disk: Ailment,
    saturated: Ailment,
    no_aggregator: Ailment,
    /// Its devices' frames don't reach it.
    deaf: Ailment,
    /// Its acks don't reach them.
    mute: Ailment,
    /// Whether devices of most of its active feeders are looking for another gateway.
    deserted: bool,
    /// It reaches the copy of some feeder that it owns, or holds nothing and so is untried.
    may_pair: bool,
    unreachable: BTreeMap<u16, Ailment>,
}

#[derive(Debug, Default)]
pub struct Symptoms(BTreeMap<u16, Gateway>);

impl Symptoms {
    pub fn on_report(
        &mut self,
        now: Mono,
        index: u16,
        report: GatewayReport,
        map: &ClusterMap,
        feeders: &Feeders,
    ) {
        let mut gateway = self.0.remove(&index).unwrap_or_default();
        let before = gateway.diagnosis();
        let others: Vec<&Gateway> =
            self.0.values().filter(|other| now.since(other.reported) < REPORT_LIFE).collect();
        // An idle gateway shows no symptom, and so proves nothing.
        let unlike_most = |ails: &dyn Fn(&Gateway) -> bool| {
            let working = others.iter().filter(|other| !other.report.owned.is_empty());
            2 * working.clone().filter(|other| !ails(other)).count() > working.count()
        };
        // Congestion loses acks and copies as a cut does, and moving feeders would add to it.
        let calm = report.busy < COOL;
        // Without work, its last word on its disk may be stale for good.
        let works =
            map.placements.iter().any(|placement| placement.owner == index || placement.copy == index);

        gateway.failed_disk.observe(now, works && report.disk_failed, 200);
        let slow = report.commit_ms >= SLOW_COMMIT_MS
            && unlike_most(&|other| other.report.commit_ms > report.commit_ms / 4);
        gateway.slow_disk.observe(now, works && slow, 900);
        gateway.saturated.observe(now, report.busy >= SATURATED, 900);

        let cut_off = |report: &GatewayReport| {
            let runs = |node: &NodeId| map.nodes.get(node).is_some_and(|info| info.state != NodeState::Down);
            let reaches_none = |owners: &Owners| {
                let mut running =
                    owners.serving.iter().map(|it| Role::Aggregator.node(*it)).filter(runs).peekable();
                running.peek().is_some() && running.all(|aggregator| report.unreachable.contains(&aggregator))
            };
            !report.unreachable.is_empty() && map.owners.iter().any(reaches_none)
        };
        gateway.no_aggregator.observe(
            now,
            cut_off(&report) && unlike_most(&|other| cut_off(&other.report)),
            900,
        );

        let strays: BTreeSet<_> = others
            .iter()
            .flat_map(|other| &other.report.strays)
            .filter(|&&(feeder, joins_per_s)| feeders.is_more_than_a_trickle(feeder, joins_per_s))
            .map(|stray| stray.0)
            .collect();
        let sought_elsewhere = report.owned.iter().filter(|owned| strays.contains(&owned.feeder));
        // A feeder whose devices send nothing to anyone doesn't speak for the gateway.
        let active = |owned: &&FeederReport| owned.offered_per_s > 0 || strays.contains(&owned.feeder);
        let active = report.owned.iter().filter(active).count();
        gateway.deserted = 2 * sought_elsewhere.clone().count() > active;
        let unheard = sought_elsewhere.filter(|owned| owned.offered_per_s == 0).count();
        // A gateway without time to spare skips whole feeders between two reports, and its devices turn away too.
        gateway.deaf.observe(now, calm && 2 * unheard > active, 400);
        // Lost acks on the devices' own links look the same and pass, so this waits longer.
        gateway.mute.observe(now, calm && gateway.deserted && unlike_most(&|other| other.deserted), 4000);

        for (other, info) in map.with_role(Role::Gateway) {
            // A gateway goes on naming a former partner that was dead, for a while after it is back.
            let paired = |placement: &Placement| (placement.owner, placement.copy) == (index, other.index);
            let showing = calm
                && self.0.get(&other.index).is_none_or(|other| other.report.busy < COOL)
                && info.state != NodeState::Down
                && report.unreachable.contains(&other)
                && map.placements.iter().any(paired);
            if showing || gateway.unreachable.contains_key(&other.index) {
                gateway.unreachable.entry(other.index).or_default().observe(now, showing, 900);
            }
        }
        let mut copies = map
            .placements
            .iter()
            .filter(|placement| placement.owner == index)
            .map(|placement| Role::Gateway.node(placement.copy));
        gateway.may_pair = !works || copies.any(|copy| !report.unreachable.contains(&copy));
        for ailment in gateway.diagnosis().iter().filter(|ailment| !before.contains(ailment)) {
            tracing::warn!("{} {ailment}", Role::Gateway.node(index));
        }
        (gateway.report, gateway.reported) = (report, now);
        self.0.insert(index, gateway);
    }

    /// Whether it has time to spare and commits promptly, so that nothing of its own keeps acks from its devices.
    pub fn is_calm(&self, now: Mono, index: u16) -> bool {
        self.0.get(&index).is_some_and(|Gateway { report, reported, .. }| {
            now.since(*reported) < REPORT_LIFE && report.busy < COOL && report.commit_ms < SLOW_COMMIT_MS
        })
    }

    pub fn describe(&self, now: Mono, map: &ClusterMap, conditions: &mut Conditions) {
        let well = |index: &u16, readiness| {
            readiness == Readiness::Fit && self.0.get(index).is_some_and(|gateway| !gateway.has_bad_disk())
        };
        let site = |index: u16| map.nodes.get(&Role::Gateway.node(index)).map(|info| &info.site);
        let sound = conditions.gateways.iter().filter(|(index, condition)| well(index, condition.readiness));
        let (able, sites) =
            (sound.clone().count(), BTreeSet::from_iter(sound.map(|(index, _)| site(*index))));

        // Late acks from one gateway are better than an overload of all the others.
        let busy: f32 =
            self.0.values().filter(|it| now.since(it.reported) < REPORT_LIFE).map(|it| it.report.busy).sum();
        let others_have_room = busy < BUSY_AFTER_LEAVING * able as f32;

        // Where no pair works, new pairs would not either.
        let may_pair =
            self.0.values().any(|gateway| gateway.may_pair && now.since(gateway.reported) < REPORT_LIFE);
        for (&index, condition) in &mut conditions.gateways {
            condition.is_suspect = true;
            let Some(gateway) = self.0.get(&index) else { continue };
            let fresh = now.since(gateway.reported) < REPORT_LIFE;
            let is_stalled = gateway.report.commit_ms >= STALLED_COMMIT_MS;
            // A slow copy is better than none, and than a second in one site.
            let keeps_sites = sites.len() >= 2 || sites.contains(&site(index));
            let worth_leaving = able >= 2 && (others_have_room && keeps_sites || is_stalled);
            let cuts = self.0.values().filter_map(|other| other.unreachable.get(&index));
            let mut troubles = cuts.chain([&gateway.failed_disk, &gateway.slow_disk]);
            condition.is_suspect =
                !fresh || gateway.report.disk_failed || is_stalled || troubles.any(|it| it.recurs(now));
            if fresh && (gateway.failed_disk.confirmed || gateway.slow_disk.confirmed && worth_leaving) {
                condition.readiness = Readiness::Gone;
            } else if !fresh || gateway.failed_disk.lingers(now) || gateway.slow_disk.lingers(now) {
                condition.readiness = condition.readiness.max(Readiness::Wary);
            }
            condition.cannot_own =
                [gateway.no_aggregator, gateway.deaf, gateway.mute].iter().any(|cut| cut.lingers(now));
            condition.saturated = fresh && (gateway.saturated.confirmed || gateway.slow_disk.confirmed);
            // Nothing moves back to a gateway just because its relief worked.
            condition.busy = if gateway.saturated.lingers(now) { 1.0 } else { gateway.report.busy };
            for (&other, ailment) in gateway.unreachable.iter() {
                // A gateway with a slow disk answers late too, and has its own remedy.
                let excused = self.0.get(&other).is_some_and(Gateway::has_bad_disk);
                if may_pair && ailment.lingers(now) && !excused {
                    conditions.apart.extend([(index, other), (other, index)]);
                }
            }
        }
        // If most can't own, the fault is not theirs, and the few others could not carry the fleet.
        let running = conditions.gateways.values().filter(|condition| condition.readiness != Readiness::Gone);
        if 2 * running.clone().filter(|condition| condition.cannot_own).count() > running.count() {
            conditions.gateways.values_mut().for_each(|condition| condition.cannot_own = false);
        }
    }
}

impl Gateway {
    fn diagnosis(&self) -> Vec<&'static str> {
        let ailments = [
            (self.failed_disk, "can't write to its disk"),
            (self.slow_disk, "has a slow disk"),
            (self.saturated, "has no time to spare"),
            (self.no_aggregator, "reaches no aggregator"),
            (self.deaf, "doesn't hear its devices"),
            (self.mute, "isn't heard by its devices"),
        ];
        ailments.into_iter().filter(|(ailment, _)| ailment.confirmed).map(|(_, words)| words).collect()
    }

    fn has_bad_disk(&self) -> bool {
        self.failed_disk.confirmed || self.slow_disk.confirmed
    }
}
