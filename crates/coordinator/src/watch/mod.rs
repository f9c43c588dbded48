//! What a coordinator observes of the other nodes, and the plan that the leader makes of it.
//!
//! Every coordinator watches, so a new leader knows at once what the old one knew.

mod aggregators;
mod feeders;
mod liveness;
mod symptoms;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use aggregators::Aggregators;
use feeders::Feeders;
pub use liveness::{Liveness, Opinion};
use nordlicht_core::deaf_relays::DeafRelays;
use nordlicht_core::message::member::GatewayReport;
use nordlicht_core::{ClusterTime, Mono, NodeId, NodeState, Role};
use symptoms::Symptoms;

use crate::placement::{self, Conditions, Readiness};
use crate::state::{Cluster, Plan};

/// How long a node that came up is given nothing.
const ARRIVAL: Duration = Duration::from_millis(500);
/// Devices have their second relay, and a change costs each of them a hello, so a relay gets time to restart.
const RELAY_ABSENCE: Duration = Duration::from_millis(2500);
/// How often the leader looks for grey failures, and for moves by choice.
const REPAIR_ROUND: Duration = Duration::from_millis(250);
const CHOICE_ROUND: Duration = Duration::from_millis(1000);

#[derive(Debug, Default)]
pub struct Watch {
    symptoms: Symptoms,
    feeders: Feeders,
    pub aggregators: Aggregators,
    pub relays: DeafRelays,
    /// Gateways that have said that their logs have readings.
    stocked: BTreeSet<u16>,
    /// Whether the map has each node running, and when that changed, if this coordinator saw it.
    running: BTreeMap<NodeId, (bool, Option<Mono>)>,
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

    pub fn on_report(&mut self, now: Mono, gateway: NodeId, report: GatewayReport, cluster: &Cluster) {
        if cluster.map.nodes.contains_key(&gateway) {
            self.feeders.on_report(now, gateway.index, &report, &cluster.map);
            self.feeders.on_strays(now, gateway.index, &report.strays, |it| self.symptoms.is_calm(now, it));
            self.relays.on_readings(now, &report, &cluster.map);
            self.stocked.extend((report.log.saved.position > 0).then_some(gateway.index));
            self.symptoms.on_report(now, gateway.index, report, &cluster.map, &self.feeders);
        }
    }

    /// What the leader should propose, given the nodes that a majority sees differently from the map.
    pub fn plan(
        &mut self,
        now: Mono,
        time: ClusterTime,
        cluster: &Cluster,
        running: Vec<(NodeId, bool)>,
        unheard: &[NodeId],
    ) -> Option<Plan> {
        if running.is_empty() && now < self.next_repair {
            return None;
        }
        self.next_repair = now + REPAIR_ROUND;
        let by_choice = running.is_empty() && now >= self.next_choice;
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
                Some((true, Some(since))) if now.since(since) < ARRIVAL => Readiness::Arriving,
                Some((false, Some(since))) if now.since(since) < absence => Readiness::Arriving,
                Some((false, _)) => Readiness::Gone,
                _ if unheard.contains(&node) => Readiness::Arriving,
                _ => by_map,
            }
        };
        for (&index, condition) in &mut conditions.gateways {
            condition.readiness = readiness(Role::Gateway.node(index), condition.readiness, Duration::ZERO);
        }
        for (&index, condition) in &mut conditions.relays {
            *condition = readiness(Role::Relay.node(index), *condition, RELAY_ABSENCE);
            if self.relays.is_deaf(now, index) {
                *condition = Readiness::Gone;
            }
        }
        self.feeders.describe(now, &mut conditions.feeders);
        self.symptoms.describe(now, &cluster.map, &mut conditions);
        conditions
    }
}
