//! Whether the cluster can spare any one node now, as a rolling restart must know.

use std::collections::BTreeSet;

use nordlicht_api::reply::Region;
use nordlicht_api::spare::*;
use nordlicht_core::message::member::{GatewayReport, KEY_HAS_ENDED, LIST_IS_HELD_BACK};
use nordlicht_core::{NodeId, NodeState, Role};

use crate::cluster::service::Lack;
use crate::{Copies, View};

/// On a feeder with fewer running devices, one home with a bad link would pass for a cut.
const LEAST_WITNESSES: u32 = 3;

impl View {
    /// Every reason why it can't.
    pub(super) fn cannot_spare(&self, copies: &Copies, regions: &[Region]) -> Vec<String> {
        let mut reasons = Vec::new();
        for role in Role::ALL {
            let staying = self.map.with_role(role).filter(|(_, info)| info.state != NodeState::Draining);
            if staying.count() < if role == Role::Coordinator { 3 } else { 2 } {
                reasons.push(too_few(role));
            }
        }
        let nodes = self.map.nodes.iter();
        reasons
            .extend(nodes.filter_map(|(node, info)| {
                Some(format!("{node} {}", self.lack_of_node(*node, info.state)?))
            }));
        reasons.extend(
            regions
                .iter()
                .filter_map(|it| Some(format!("region {} {}", it.window.id, self.lack_of_region(it)?))),
        );
        if self.leader().is_none() {
            reasons.push("the coordinators have no leader".to_owned());
        }
        let one_copy = copies.one_copy().len();
        if one_copy > 0 {
            reasons.push(format!("{one_copy} {LACK_COPY}"));
        }
        let one_relay = self.map.placements.iter().filter(|it| it.relays[0] == it.relays[1]).count();
        if one_relay > 0 {
            reasons.push(format!("{one_relay} {LACK_RELAY}"));
        }
        // While something is amiss, this would only repeat it for each other node.
        if reasons.iter().all(|it| is_lasting(it, &reasons)) {
            reasons.extend(self.indispensable(|role| !reasons.contains(&too_few(role))));
        }
        reasons
    }

    /// Nodes that are all well may yet depend on one of them, because of what lies between them.
    fn indispensable(&self, has_enough: impl Fn(Role) -> bool) -> Vec<String> {
        let reports = self.map.with_role(Role::Gateway).filter_map(|(node, _)| self.report(node));
        let running = reports.flat_map(|it| it.reached.heard.iter());
        let believed = BTreeSet::from_iter(running.filter(|it| it.1 >= LEAST_WITNESSES).map(|it| it.0));
        let mut pairs = self.relay_pairs(|feeder| believed.contains(&feeder));
        // No restart costs those anything that hear neither.
        pairs.remove(&[None; 2]);
        let gateways = self.map.with_role(Role::Gateway).filter(|(_, info)| info.state == NodeState::Up);
        let machines = Vec::from_iter(gateways.map(|(_, info)| info.peer.ip()));
        // With two gateways, or two machines for them, acks pause for a restart whatever is mended.
        let has_spare_gateway = machines.len() > 2 && BTreeSet::from_iter(machines).len() != 2;
        let cost = |&node: &NodeId| {
            let rest = self.without(|it| it == node);
            let cost = match node.role {
                Role::Gateway if has_spare_gateway && !rest.keeps_a_pair() => {
                    "no two gateways on different machines would reach each other"
                }
                Role::Coordinator | Role::Controller if !rest.keeps_leases() => {
                    "no controller would get a lease"
                }
                Role::Coordinator if self.is_last_to_serve_new_gateways(node) => STRANDS_NEW_GATEWAYS,
                Role::Relay | Role::Controller if !rest.keeps_relays(&pairs) => {
                    "some feeders would have no relay that a controller and their devices reach"
                }
                _ => return None,
            };
            Some(format!("without {node}, {cost}"))
        };
        self.map.nodes.keys().filter(|node| has_enough(node.role)).filter_map(cost).collect()
    }

    /// A gateway of release 0.6 works only under a roster whose print a coordinator of that release has told it.
    fn is_last_to_serve_new_gateways(&self, coordinator: NodeId) -> bool {
        let new = |role| {
            let all = self.map.with_role(role).map(|(node, _)| node);
            all.filter(|node| self.report(*node).is_some_and(|it| it.version >= [0, 6, 0]))
        };
        new(Role::Coordinator).eq([coordinator]) && new(Role::Gateway).next().is_some()
    }

    /// Placement gives such a gateway no feeders, so none of its writes fails.
    fn lacks_room(&self, gateway: NodeId) -> bool {
        let is_cramped = |node| self.gateway_report(node).is_some_and(|it| it.is_cramped);
        is_cramped(gateway) && !self.map.with_role(Role::Gateway).all(|(other, _)| is_cramped(other))
    }

    fn lack_of_node(&self, node: NodeId, state: NodeState) -> Option<&'static str> {
        let Some(report) = self.report(node).filter(|_| state != NodeState::Down) else {
            return Some(IS_DOWN);
        };
        let is_voting = || {
            let overview = self.overviews().find(|(of, _)| *of == node);
            overview.is_some_and(|(_, it)| it.leader.is_some() && it.map_version > 0)
        };
        if report.disk_failed || self.gateway_report(node).is_some_and(|it| it.disk_failed) {
            Some("can't write to its disk")
        } else if self.lacks_room(node) {
            Some(LACKS_ROOM)
        } else if self.gateway_report(node).is_some_and(GatewayReport::is_stalled) {
            Some("waits for a disk that hangs")
        } else if report.gauges.get(KEY_HAS_ENDED) == Some(&1.0) {
            Some(HAS_ENDED_KEY)
        } else if report.gauges.get(LIST_IS_HELD_BACK) == Some(&1.0) {
            Some(HOLDS_LIST_BACK)
        } else if self.lacks_announced_keys(node) {
            Some(LACKS_ANNOUNCED_KEYS)
        } else if self.is_ahead_of_relays(node) {
            Some(IS_AHEAD_OF_RELAYS)
        } else if node.role == Role::Gateway && self.gateway_report(node).is_none_or(|it| it.is_behind) {
            Some("has a backlog")
        } else if report.is_starting || node.role == Role::Coordinator && !is_voting() {
            Some(IS_CATCHING_UP)
        } else {
            self.cluster.service.lack(self.now, (node, &report.reached), &self.map, &self.roster).map(
                |lack| match lack {
                    Lack::ServesNone => SERVES_NONE,
                    Lack::HasJustBegun => "has only just begun to serve devices",
                    Lack::IsUnconfirmed => "waits for devices to confirm that they hear it",
                },
            )
        }
    }

    fn lack_of_region(&self, region: &Region) -> Option<&'static str> {
        let has_history = |owner: &u16| {
            let report = self.report(Role::Aggregator.node(*owner));
            let held = report.and_then(|it| it.aggregator.as_ref()?.regions.get(&region.window.id));
            let mut others = region.aggregators.iter().filter(|it| *it != owner);
            held.is_some_and(|it| it.ready && others.all(|other| it.fetched_from.contains(other)))
        };
        // No command is given to a region whose devices are all off.
        let is_running = region.window.devices > 0;
        if is_running && region.controller.is_none() {
            Some("has no controller")
        } else if region.aggregators.len() < 2 || !region.aggregators.iter().all(has_history) {
            Some(LACKS_AGGREGATOR)
        } else {
            (region.window.stale || is_running && region.commands_stale).then_some("is stale")
        }
    }
}
