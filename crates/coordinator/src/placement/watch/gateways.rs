//! The judgement of each running gateway: it keeps up with its work, it is behind, or it is broken.
//!
//! Readings go unacked in the last two cases alike, but the remedies are opposite. A broken gateway has time to spare
//! and fails all the same, so its feeders must leave. One that is behind lacks only time, and every move costs it
//! more. So congestion excuses a gateway's symptoms, though only for a time, and so does a symptom that most others have.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nordlicht_core::message::member::GatewayReport;
use nordlicht_core::{ClusterMap, Mono, NodeId, NodeState, Owners, Role};
use nordlicht_wire::{HORIZON_WINDOWS, WINDOW_MS};

use super::feeders::{Feeders, JOINS_OF_TWO, REPORT_LIFE, TRICKLE};
use super::probation::{Excuse, Probation};
use crate::placement::{Conditions, FULL, Pace, Readiness, SATURATED};

/// If a gateway works over this share of the time, congestion may lose its acks and copies just as a cut would.
const COOL: f32 = 0.6;
/// For so long congestion excuses a symptom that most gateways don't have. Relief has had as many rounds by then.
const EXCUSE: Duration = Duration::from_secs(15);
/// The same if the remedy would load gateways or links that are full. Devices keep readings five times as long.
const LONGEST_EXCUSE: Duration = Duration::from_secs(120);
const SLOW_COMMIT_MS: u32 = 250;
/// Four reports.
pub const LASTING: Duration = Duration::from_millis(900);

const _: () = assert!(
    5 * LONGEST_EXCUSE.as_millis() <= (HORIZON_WINDOWS * WINDOW_MS) as u128,
    "feeders leave congestion long before devices drop readings"
);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Verdict {
    #[default]
    KeepsUp,
    Behind,
    Broken(Fault),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    FailedDisk,
    FullDisk,
    SlowDisk,
    /// It can't save or fetch the newest roster, and so takes no reading of that roster's new devices, or none at all.
    NoRoster,
    NoAggregator,
    /// Its devices' frames don't reach it.
    Deaf,
    /// Its acks don't reach them.
    Mute,
}

impl Fault {
    fn must_last(self) -> Duration {
        match self {
            Self::FailedDisk => Duration::from_millis(200),
            Self::Deaf => Duration::from_millis(400),
            Self::FullDisk | Self::SlowDisk | Self::NoAggregator => LASTING,
            // A large enrolment takes seconds to fetch and save.
            Self::NoRoster => Duration::from_secs(10),
            // Lost acks on the devices' own links look the same, and pass.
            Self::Mute => Duration::from_secs(4),
        }
    }

    /// With any other it may still hold copies.
    fn is_of_the_disk(self) -> bool {
        matches!(self, Self::FailedDisk | Self::FullDisk | Self::SlowDisk | Self::NoRoster)
    }

    fn words(self) -> &'static str {
        match self {
            Self::FailedDisk => "can't write to its disk",
            Self::FullDisk => "has too little room on its disk",
            Self::SlowDisk => "has a slow disk",
            Self::NoRoster => "has not saved the roster",
            Self::NoAggregator => "reaches no aggregator",
            Self::Deaf => "doesn't hear its devices",
            Self::Mute => "isn't heard by its devices",
        }
    }
}

/// A gateway's last report, and what the map and the other gateways' reports add to it.
#[derive(Debug, Default)]
struct Evidence {
    at: Mono,
    report: GatewayReport,
    /// Without feeders, its last word on its disk may be stale for good.
    holds_feeders: bool,
    /// The version of the roster that it has saved, if the cluster has a newer one.
    outdated_roster: Option<u64>,
    /// Its report before named the same.
    is_stuck_on_roster: bool,
    /// It reaches none of some region's running aggregators.
    lacks_aggregator: bool,
    /// On most of its active feeders, this share of the devices or more looks for another gateway.
    deserting: f32,
    /// On most, those are too many for the cause to be theirs.
    is_deserted: bool,
    /// On most, some do and it hears none. One or two devices may just have lost their retries.
    is_deaf: bool,
    /// It reaches the copy of some feeder that it owns, or holds nothing and so is untried.
    may_pair: bool,
}

impl Evidence {
    fn gather(now: Mono, index: u16, report: GatewayReport, map: &ClusterMap, feeders: &Feeders) -> Self {
        let holds_feeders = map.placements.iter().any(|it| it.owner == index || it.copy == index);
        let mut copies =
            map.placements.iter().filter(|it| it.owner == index).map(|it| Role::Gateway.node(it.copy));
        let reaches_none = |owners: &Owners| {
            let all = owners.serving.iter().map(|it| Role::Aggregator.node(*it));
            let mut running = all.filter(|it| runs(map, *it)).peekable();
            running.peek().is_some() && running.all(|it| report.unreachable.contains(&it))
        };
        // A feeder whose devices send nothing to anyone doesn't speak for the gateway, nor one that no owner satisfies.
        let active = report.owned.iter().filter_map(|it| Some((feeders.deserting(now, it.feeder)?, it)));
        let mut active =
            Vec::from_iter(active.filter(|(share, it)| *share > TRICKLE || it.offered_per_s > 0));
        active.sort_by(|a, b| b.0.total_cmp(&a.0));
        let unheard =
            Vec::from_iter(active.iter().filter_map(|(_, it)| feeders.unheard_joins(now, it.feeder)));
        Self {
            at: now,
            holds_feeders,
            lacks_aggregator: !report.unreachable.is_empty() && map.owners.iter().any(reaches_none),
            deserting: active.get(active.len() / 2).map_or(0.0, |(share, _)| *share),
            is_deserted: 2 * active.iter().filter(|(_, it)| feeders.is_deserted(now, it.feeder)).count()
                > active.len(),
            is_deaf: 2 * unheard.len() > active.len() && unheard.iter().sum::<f32>() > JOINS_OF_TWO,
            may_pair: !holds_feeders || copies.any(|copy| !report.unreachable.contains(&copy)),
            report,
            ..Self::default()
        }
    }

    fn is_fresh(&self, now: Mono) -> bool {
        now.since(self.at) < REPORT_LIFE
    }

    /// Whether nothing of its own keeps acks from its devices, or answers from its partners.
    fn is_at_ease(&self) -> bool {
        self.report.busy < COOL && self.has_time()
    }

    /// The same, but its links may be full.
    fn has_time(&self) -> bool {
        self.report.load < SATURATED && !self.report.is_behind && self.report.commit_ms < SLOW_COMMIT_MS
    }

    /// The faults that it shows, the most telling first, each with whether congestion may be the cause.
    ///
    /// `peers` are the other gateways that own feeders. An idle one fails at nothing, and so is no yardstick.
    fn symptoms(&self, peers: &[&Self]) -> Vec<(Fault, bool)> {
        let Self { report, holds_feeders, .. } = self;
        let is_rare =
            |has: &dyn Fn(&Self) -> bool| 2 * peers.iter().filter(|it| !has(it)).count() > peers.len();
        let is_deaf = self.is_deaf && 2 * peers.iter().filter(|it| it.is_deaf).count() <= peers.len();
        let is_slowest = self.is_slow() && is_rare(&|it| it.report.commit_ms > report.commit_ms / 4);
        let lacks_roster = self.is_stuck_on_roster && is_rare(&|it| it.outdated_roster.is_some());
        let is_mute = self.is_deserted
            && !report.unreachable.iter().any(|it| it.role == Role::Gateway)
            && is_rare(&|it| it.deserting >= self.deserting / 2.0);
        let is_saturated = report.load >= SATURATED || self.is_slow() && report.busy >= SATURATED;
        let all = [
            (Fault::FailedDisk, *holds_feeders && report.disk_failed, false),
            (Fault::FullDisk, report.is_cramped && is_rare(&|it| it.report.is_cramped), false),
            (Fault::Deaf, is_deaf, report.busy >= COOL || is_saturated),
            (Fault::SlowDisk, is_slowest, is_saturated),
            (Fault::NoRoster, lacks_roster, is_saturated),
            (
                Fault::NoAggregator,
                self.lacks_aggregator && is_rare(&|it| it.lacks_aggregator),
                report.busy >= SATURATED || is_saturated,
            ),
            (Fault::Mute, is_mute, !self.is_at_ease()),
        ];
        all.into_iter()
            .filter(|(_, shows, _)| *shows)
            .map(|(fault, _, is_excused)| (fault, is_excused))
            .collect()
    }

    fn is_slow(&self) -> bool {
        self.holds_feeders && self.report.commit_ms >= SLOW_COMMIT_MS
    }
}

#[derive(Debug, Default)]
struct Gateway {
    evidence: Evidence,
    verdict: Verdict,
    /// The last that counted.
    fault: Option<Fault>,
    broken: Probation,
    excuse: Excuse,
    saturated: Probation,
    /// The partners that have not answered it, though both had the time.
    cuts: BTreeMap<u16, Probation>,
    /// Those that have not answered it, for whatever reason.
    cut_excuses: BTreeMap<u16, Excuse>,
}

impl Gateway {
    fn judge(&mut self, now: Mono, evidence: &Evidence, peers: &[&Evidence]) {
        let (symptoms, is_saturated) = (evidence.symptoms(peers), evidence.report.load >= SATURATED);
        let are_others_full = 2 * peers.iter().filter(|it| it.report.load >= FULL).count() >= peers.len();
        let has_no_remedy = is_saturated && are_others_full;
        let limit = if has_no_remedy { LONGEST_EXCUSE } else { EXCUSE };
        let has_run_out = self.excuse.has_run_out(now, !symptoms.is_empty(), limit);
        let is_relapse = |fault| !has_no_remedy && self.fault == Some(fault) && self.broken.is_on_record(now);
        let counts = |&(fault, is_excused): &(Fault, bool)| has_run_out || is_relapse(fault) || !is_excused;
        self.verdict = match symptoms.into_iter().find(counts) {
            Some((fault, _)) => Verdict::Broken(fault),
            None if is_saturated || evidence.is_slow() => Verdict::Behind,
            None => Verdict::KeepsUp,
        };
    }
}

#[derive(Debug, Default)]
pub struct Gateways(BTreeMap<u16, Gateway>);

impl Gateways {
    pub fn on_report(
        &mut self,
        now: Mono,
        index: u16,
        (report, outdated_roster): (GatewayReport, Option<u64>),
        map: &ClusterMap,
        feeders: &Feeders,
    ) {
        let (mut gateway, node) = (self.0.remove(&index).unwrap_or_default(), Role::Gateway.node(index));
        let is_stuck_on_roster =
            outdated_roster.is_some() && outdated_roster == gateway.evidence.outdated_roster;
        let evidence = Evidence {
            outdated_roster,
            is_stuck_on_roster,
            ..Evidence::gather(now, index, report, map, feeders)
        };
        gateway.judge(
            now,
            &evidence,
            &Vec::from_iter(self.fresh(now).filter(|it| !it.report.owned.is_empty())),
        );

        // What saturated it before a restart has gone to others.
        if evidence.report.stamp.boot != gateway.evidence.report.stamp.boot {
            gateway.saturated = Probation::default();
        }
        let fault = if let Verdict::Broken(fault) = gateway.verdict { Some(fault) } else { None };
        let is_new = gateway.broken.observe(now, fault.map(Fault::must_last));
        if let Some(fault) =
            fault.filter(|it| is_new || gateway.broken.is_confirmed && gateway.fault != Some(*it))
        {
            tracing::warn!("{node} {}", fault.words());
            gateway.fault = Some(fault);
        }
        if gateway.saturated.observe(now, (evidence.report.load >= SATURATED).then_some(LASTING)) {
            tracing::warn!("{node} has no time to spare");
        }
        for (other, _) in map.with_role(Role::Gateway) {
            let both = |test: fn(&Evidence) -> bool| {
                test(&evidence) && self.evidence(now, other.index).is_some_and(test)
            };
            // A gateway goes on naming a former partner that was dead, for a while after it is back.
            let is_unanswered = evidence.report.unreachable.contains(&other)
                && runs(map, other)
                && map.placements.iter().any(|it| (it.owner, it.copy) == (index, other.index));
            let excuse = gateway.cut_excuses.entry(other.index).or_default();
            let has_run_out = excuse.has_run_out(now, is_unanswered, LONGEST_EXCUSE);
            let is_cut = is_unanswered && both(Evidence::has_time) || has_run_out;
            if is_cut || gateway.cuts.contains_key(&other.index) {
                let cut = gateway.cuts.entry(other.index).or_default();
                let is_clear = both(Evidence::is_at_ease) || cut.is_on_record(now) || has_run_out;
                if cut.observe(now, is_cut.then_some(if is_clear { LASTING } else { Duration::MAX })) {
                    tracing::warn!("{node} can't reach {other}");
                }
            }
        }
        self.0.insert(index, Gateway { evidence, ..gateway });
    }

    pub fn is_at_ease(&self, now: Mono, index: u16) -> bool {
        self.evidence(now, index).is_some_and(Evidence::is_at_ease)
    }

    fn evidence(&self, now: Mono, index: u16) -> Option<&Evidence> {
        self.0.get(&index).map(|it| &it.evidence).filter(|it| it.is_fresh(now))
    }

    /// Whether most of the gateways that publish to this aggregator can't reach it, though they are at ease.
    pub fn miss(&self, now: Mono, node: NodeId) -> bool {
        let serves = |it: &GatewayReport| !it.owned.is_empty() && !it.unserved.contains(&node.index);
        let owners = || self.fresh(now).filter(|it| serves(&it.report));
        2 * owners().filter(|it| it.is_at_ease() && it.report.unreachable.contains(&node)).count()
            > owners().count()
    }

    /// `conditions` come with the readiness that heartbeats show.
    pub fn describe(&self, now: Mono, map: &ClusterMap, conditions: &mut Conditions) {
        let can_spare = self.can_spare(now, map, conditions);
        // Where no pair works, new pairs would not either.
        let may_pair = self.fresh(now).any(|it| it.may_pair);
        for (&index, condition) in &mut conditions.gateways {
            let Some(gateway) = self.0.get(&index).filter(|it| it.evidence.is_fresh(now)) else {
                (condition.readiness, condition.is_suspect) =
                    (condition.readiness.max(Readiness::Wary), true);
                condition.pace = Pace::Behind;
                continue;
            };
            let Gateway { evidence, broken, saturated, excuse, .. } = gateway;
            let (report, is_stalled) = (&evidence.report, evidence.report.is_stalled());
            // Whatever the cause is, further feeders would fare no better than those that it has.
            if excuse.is_running() || evidence.outdated_roster.is_some() {
                condition.readiness = condition.readiness.max(Readiness::Wary);
            }
            match gateway.fault.filter(|_| broken.lasts(now)) {
                None => {}
                Some(fault) if !fault.is_of_the_disk() => condition.cannot_own = true,
                Some(fault) => {
                    let must_go = fault != Fault::SlowDisk || can_spare(index, is_stalled);
                    let worst =
                        if broken.is_confirmed && must_go { Readiness::Gone } else { Readiness::Wary };
                    condition.readiness = condition.readiness.max(worst);
                }
            }
            let mut cuts = self.0.values().filter_map(|other| other.cuts.get(&index));
            let relapses = gateway.fault.is_some_and(Fault::is_of_the_disk) && broken.recurs(now);
            condition.is_suspect = report.disk_failed
                || report.is_cramped
                || is_stalled
                || evidence.outdated_roster == Some(0)
                || relapses
                || cuts.any(|it| it.recurs(now));
            (condition.load, condition.has_backlog) = (report.load, report.is_behind);
            condition.pace = match gateway.verdict {
                _ if saturated.is_confirmed => Pace::Saturated,
                Verdict::Behind | Verdict::Broken(Fault::SlowDisk) => Pace::Behind,
                _ if saturated.lasts(now) => Pace::Recovering,
                _ => Pace::KeepsUp,
            };
        }
        let cuts =
            self.0.iter().flat_map(|(one, it)| it.cuts.iter().map(move |(other, cut)| (*one, *other, cut)));
        for (one, other, _) in cuts.filter(|(.., cut)| may_pair && cut.lasts(now)) {
            conditions.apart.extend([(one, other), (other, one)]);
        }
        // Going home takes a new copy, which the owner would have to send through links that are full already.
        for (feeder, placement) in conditions.feeders.iter_mut().zip(&map.placements) {
            let cut = self.0.get(&placement.owner).and_then(|it| it.cuts.get(&placement.copy));
            feeder.home = feeder.home.filter(|_| !cut.is_some_and(Probation::shows));
        }
        // If most can't own, the fault is not theirs, and the few others could not carry the fleet.
        let running = conditions.gateways.values().filter(|condition| condition.readiness != Readiness::Gone);
        if 2 * running.clone().filter(|condition| condition.cannot_own).count() > running.count() {
            conditions.gateways.values_mut().for_each(|condition| condition.cannot_own = false);
        }
    }

    /// Whether the others could do without a gateway whose disk is slow, or has stalled. Late acks from one gateway are
    /// better than an overload of all the others, and a slow copy is better than none, or than a second in one site.
    fn can_spare(
        &self,
        now: Mono,
        map: &ClusterMap,
        conditions: &Conditions,
    ) -> impl Fn(u16, bool) -> bool + use<> {
        let verdict = |index: u16| self.0.get(&index).map(|it| it.verdict);
        let has_disk = |it: Verdict| !matches!(it, Verdict::Broken(fault) if fault.is_of_the_disk());
        let fit =
            conditions.gateways.iter().filter(|(_, it)| it.readiness == Readiness::Fit).map(|(it, _)| *it);
        let sound = Vec::from_iter(fit.filter(|it| verdict(*it).is_some_and(has_disk)));
        let site = |index: u16| map.nodes.get(&Role::Gateway.node(index)).map(|info| &info.site);
        let sites = BTreeSet::from_iter(sound.iter().map(|it| site(*it)));
        let have_room = self.fresh(now).map(|it| it.report.load).sum::<f32>() < FULL * sound.len() as f32
            && sound.iter().all(|it| verdict(*it) != Some(Verdict::Behind));
        let keeps_sites = |index: &u16| sites.len() >= 2 || sites.contains(&site(*index));
        let spare = BTreeSet::from_iter(self.0.keys().copied().filter(|it| have_room && keeps_sites(it)));
        move |index, is_stalled| sound.len() >= 2 && (is_stalled || spare.contains(&index))
    }

    fn fresh(&self, now: Mono) -> impl Iterator<Item = &Evidence> {
        self.0.values().map(|it| &it.evidence).filter(move |it| it.is_fresh(now))
    }
}

fn runs(map: &ClusterMap, node: NodeId) -> bool {
    map.nodes.get(&node).is_some_and(|info| info.state != NodeState::Down)
}
