//! From a fault's selectors to the nodes and devices that they mean now.

use std::collections::BTreeSet;

use nordlicht_core::{NodeId, Role};
use nordlicht_scenario::{Action, DeviceChoice, DeviceSet, Fault, NodeEffect, Peer, Scenario, Selector};
use nordlicht_wire::FeederId;
use serde::{Deserialize, Serialize};

use crate::rig::view::View;

/// A fault's target, or why it has none.
pub type Resolved = Result<Target, String>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Target {
    pub struck: Group,
    /// For a cut, unless it is from everything.
    pub peers: Option<Group>,
    /// The devices attached to the `node` of a choice of devices.
    pub attached: Option<DeviceSet>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Group {
    pub servers: Vec<NodeId>,
    pub concentrators: Vec<usize>,
    pub devices: bool,
}

/// Whether the fault's target depends on the state of the cluster. If not, every host works it out for itself.
pub fn needs_view(fault: &Fault) -> bool {
    use Selector::*;
    let changes = |selector: &Selector| {
        matches!(
            selector,
            BusiestGateway
                | GatewayOf(_)
                | AggregatorOf(_)
                | ControllerOf(_)
                | RelayOf(_)
                | Leader
                | Follower
        )
    };
    match &fault.action {
        Action::Node { node, effect: NodeEffect::Cut { from: Some(peers), .. } } => {
            changes(node)
                || peers.iter().any(|peer| matches!(peer, Peer::Nodes(selector) if changes(selector)))
        }
        Action::Node { node, .. } => changes(node),
        Action::Devices { devices, .. } => devices.node.is_some_and(|node| !node.is_concentrator()),
    }
}

pub struct Resolver<'a> {
    pub scenario: &'a Scenario,
    pub view: &'a View,
    pub under_fault: BTreeSet<NodeId>,
}

impl Resolver<'_> {
    pub fn resolve(&self, fault: &Fault) -> Resolved {
        let mut target = Target::default();
        match &fault.action {
            Action::Node { node, effect } => {
                self.add(*node, &mut target.struck)?;
                if let NodeEffect::Cut { from: Some(peers), .. } = effect {
                    let group = target.peers.insert(Group::default());
                    for peer in peers {
                        match peer {
                            Peer::Devices => group.devices = true,
                            Peer::Nodes(selector) => self.add(*selector, group)?,
                        }
                    }
                }
            }
            Action::Devices { devices: DeviceChoice { node: Some(node), .. }, .. } => {
                let mut group = Group::default();
                self.add(*node, &mut group)?;
                if matches!(node, Selector::Site(_)) {
                    group.servers.retain(|node| node.role == Role::Gateway);
                }
                target.attached = Some(self.attached(&group));
            }
            Action::Devices { .. } => {}
        }
        Ok(target)
    }

    fn add(&self, selector: Selector, group: &mut Group) -> Result<(), String> {
        let Scenario { cluster, fleet, .. } = self.scenario;
        let concentrators = |wanted: &dyn Fn(usize, FeederId) -> bool| {
            let all = fleet.concentrators().into_iter().enumerate();
            all.filter(|(index, found)| wanted(*index, found.feeder))
                .map(|(index, _)| index)
                .collect::<Vec<_>>()
        };
        match selector {
            Selector::All => group.servers.extend(cluster.nodes()),
            Selector::Every(role) => group.servers.extend(cluster.with_role(role)),
            Selector::Site(site) => group.servers.extend(cluster.in_site(site)),
            Selector::EveryConcentrator => group.concentrators.extend(concentrators(&|_, _| true)),
            Selector::Concentrator(wanted) => group.concentrators.push(wanted as usize),
            Selector::ConcentratorOf(wanted) => {
                group.concentrators.extend(concentrators(&|_, feeder| feeder == wanted))
            }
            one => group.servers.push(self.server(one).ok_or_else(|| format!("no node is {one} now"))?),
        }
        Ok(())
    }

    fn server(&self, selector: Selector) -> Option<NodeId> {
        let (cluster, placements) = (&self.scenario.cluster, &self.view.placements);
        let placement = |feeder: FeederId| placements.get(usize::from(feeder));
        match selector {
            Selector::Node(node) => Some(node),
            Selector::GatewayOf(feeder) => Some(Role::Gateway.node(placement(feeder)?.owner)),
            Selector::RelayOf(feeder) => Some(Role::Relay.node(placement(feeder)?.relays[0])),
            Selector::AggregatorOf(region) => Some(Role::Aggregator.node(self.view.aggregator(region)?)),
            Selector::ControllerOf(region) => Some(Role::Controller.node(self.view.controller(region)?)),
            Selector::BusiestGateway => cluster.with_role(Role::Gateway).max_by_key(|gateway| {
                let owned = placements.iter().filter(|feeder| feeder.owner == gateway.index);
                owned.fold((0, 0), |sum, feeder| {
                    (sum.0 + u64::from(feeder.accepted_per_s), sum.1 + feeder.enrolled)
                })
            }),
            Selector::Leader => self.view.leader(),
            Selector::Follower => {
                let leader = self.view.leader()?;
                cluster
                    .with_role(Role::Coordinator)
                    .find(|node| *node != leader && !self.under_fault.contains(node))
            }
            _ => None,
        }
    }

    fn attached(&self, group: &Group) -> DeviceSet {
        let fleet = &self.scenario.fleet;
        let serves = |node: &NodeId, feeder: FeederId| {
            let (placement, region) = (self.view.placements.get(usize::from(feeder)), fleet.region(feeder));
            match node.role {
                Role::Gateway => placement.is_some_and(|placement| placement.owner == node.index),
                Role::Relay => placement.is_some_and(|placement| placement.relays.contains(&node.index)),
                Role::Controller => self.view.controller(region) == Some(node.index),
                Role::Aggregator => self.view.aggregator(region) == Some(node.index),
                Role::Coordinator => true,
            }
        };
        let served =
            fleet.feeder_ids().filter(|&feeder| group.servers.iter().any(|node| serves(node, feeder)));
        let concentrators = fleet.concentrators();
        let behind = group.concentrators.iter().map(|&index| concentrators[index].devices.clone());
        served.map(|feeder| fleet.devices_on(feeder)).chain(behind).collect()
    }
}
