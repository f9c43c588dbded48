//! What a coordinator observes of the other nodes, and the plan that the leader makes of it.
//!
//! Every coordinator watches, so a new leader knows at once what the old one knew.

mod aggregators;
mod feeders;
mod gateways;
mod liveness;
mod probation;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use aggregators::Aggregators;
use feeders::Feeders;
use gateways::Gateways;
pub use liveness::{Liveness, Opinion};
use nordlicht_core::deaf_relays::DeafRelays;
use nordlicht_core::message::history::AggregatorReport;
use nordlicht_core::message::member::GatewayReport;
use nordlicht_core::{ClusterTime, Mono, NodeId, NodeState, Role};
use nordlicht_state::{Cluster, Plan};

use crate::placement::{self, Conditions, Readiness};

/// How long a node that came up is given nothing.
const ARRIVAL: Duration = Duration::from_millis(500);
/// Devices have their second relay, and a change costs each of them a hello, so a relay gets time to restart.
const RELAY_ABSENCE: Duration = Duration::from_millis(2500);
/// How often the leader looks for grey failures, and for moves by choice.
const REPAIR_ROUND: Duration = Duration::from_millis(250);
const CHOICE_ROUND: Duration = Duration::from_millis(1000);

#[derive(Debug, Default)]
pub struct Watch {
    gateways: Gateways,
    feeders: Feeders,
    pub aggregators: Aggregators,
    pub relays: DeafRelays,
    /// Gateways that have said that their logs have readings.
    stocked: BTreeSet<u16>,
    /// Whether the map has each node running, and when that changed, if this coordinator saw it.
    running: BTreeMap<NodeId, (bool, Option<Mono>)>,
    /// The gateways that were faltering at the last plan.
    faltering: Vec<u16>,
    next_repair: Mono,
    next_choice: Mono,
}

impl Watch {
    /// Call it with every new map.
    pub fn on_cluster(&mut self, now: Mono, cluster: &Cluster) {
        self.running.retain(|node, _| cluster.map.nodes.contains_key(node));
        for (&node, info) in &cluster.map.nodes {
            let running = info.state != NodeState::Down;
            let known = self.running.entry(node).or_insert((running, None));
            if known.0 != running {
                *known = (running, Some(now));
                self.next_repair = now;
            }
        }
        self.feeders.on_map(now, &cluster.map);
        self.aggregators.on_cluster(now, cluster);
        self.stocked.retain(|gateway| cluster.map.nodes.contains_key(&Role::Gateway.node(*gateway)));
    }

    /// `saved_roster` is the version of the roster on the gateway's disk, if the gateway tells that.
    pub fn on_report(
        &mut self,
        now: Mono,
        gateway: NodeId,
        (report, saved_roster): (GatewayReport, Option<u64>),
        cluster: &Cluster,
    ) {
        if cluster.map.nodes.contains_key(&gateway) {
            self.feeders.on_report(now, gateway.index, &report, &cluster.map);
            self.feeders.on_strays(now, gateway.index, &report.strays, &cluster.roster, |it| {
                self.gateways.is_at_ease(now, it)
            });
            self.relays.on_readings(now, &report, &cluster.map);
            self.stocked.extend((report.log.saved.position > 0).then_some(gateway.index));
            let outdated_roster = saved_roster.filter(|saved| *saved < cluster.roster.version);
            self.gateways.on_report(
                now,
                gateway.index,
                (report, outdated_roster),
                &cluster.map,
                &self.feeders,
            );
        }
    }

    pub fn on_aggregator(&mut self, now: Mono, node: NodeId, report: AggregatorReport, disk_failed: bool) {
        let fault = match disk_failed {
            true => Some("can't write to its disk"),
            false => self.gateways.miss(now, node).then_some("is out of most gateways' reach"),
        };
        self.aggregators.on_report(now, node, report, fault);
    }

    /// What the leader should propose, given what a majority sees differently from the map.
    pub fn plan(
        &mut self,
        now: Mono,
        time: ClusterTime,
        cluster: &Cluster,
        Opinion { changes: running, faltering }: Opinion,
        unheard: &[NodeId],
    ) -> Option<Plan> {
        // A failover may be waiting for a gateway that was faltering.
        if running.is_empty() && faltering == self.faltering && now < self.next_repair {
            return None;
        }
        (self.next_repair, self.faltering) = (now + REPAIR_ROUND, faltering);
        let by_choice = running.is_empty() && self.faltering.is_empty() && now >= self.next_choice;
        if by_choice {
            self.next_choice = now + CHOICE_ROUND;
        }
        let conditions = self.conditions(now, cluster, &running, unheard);
        let plan = Plan {
            map_version: cluster.map.version,
            running,
            placements: placement::replan(&cluster.map, &cluster.roster, &conditions, by_choice),
            owners: placement::aggregators::replan(
                &cluster.map,
                &cluster.roster,
                &self.aggregators.conditions(now, cluster),
            ),
            stocked: self.stocked.difference(&cluster.stocked).copied().collect(),
            at: time,
            loss: None,
        };
        (plan != Plan { map_version: plan.map_version, at: time, ..Plan::default() }).then_some(plan)
    }

    fn conditions(
        &self,
        now: Mono,
        cluster: &Cluster,
        changes: &[(NodeId, bool)],
        unheard: &[NodeId],
    ) -> Conditions {
        let mut conditions = Conditions::nominal(&cluster.map, &cluster.roster);
        let readiness = |node: NodeId, by_map: Readiness, absence: Duration| {
            let change = changes.iter().find(|(changed, _)| *changed == node);
            let state = change.map(|&(_, running)| (running, Some(now))).or(self.running.get(&node).copied());
            match state {
                Some((true, Some(since))) if now.since(since) < ARRIVAL => Readiness::Unsure,
                Some((false, Some(since))) if now.since(since) < absence => Readiness::Unsure,
                Some((false, _)) => Readiness::Gone,
                _ if unheard.contains(&node) => Readiness::Unsure,
                _ => by_map,
            }
        };
        for (&index, condition) in &mut conditions.gateways {
            condition.readiness = readiness(Role::Gateway.node(index), condition.readiness, Duration::ZERO);
            if self.faltering.contains(&index) {
                condition.readiness = condition.readiness.max(Readiness::Unsure);
            }
        }
        for (&index, condition) in &mut conditions.relays {
            *condition = readiness(Role::Relay.node(index), *condition, RELAY_ABSENCE);
            if self.relays.is_deaf(now, index) {
                *condition = Readiness::Gone;
            }
        }
        self.feeders.describe(now, &mut conditions.feeders);
        self.gateways.describe(now, &cluster.map, &mut conditions);
        // One feeder may have lost its route. Two show a gateway that serves only the devices that it already has.
        for (&index, condition) in &mut conditions.gateways {
            if conditions.feeders.iter().filter(|it| it.shunned == Some(index)).nth(1).is_some() {
                condition.readiness = condition.readiness.max(Readiness::Wary);
            }
        }
        conditions
    }
}
