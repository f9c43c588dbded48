//! The cluster map: which nodes exist, and which of them serve each feeder and region.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use nordlicht_wire::{FeederId, RegionId};
use serde::{Deserialize, Serialize};

use crate::{NodeId, Role, Settings};

/// How long devices may depend on a relay that their feeder has left. Voters, direct devices and some of each
/// concentrator's learn of that at their next routine hello, within 20 s.
pub const RELAY_PARTING: std::time::Duration = std::time::Duration::from_secs(23);

/// The coordinators' agreed state, as every node holds a copy of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// Rises with every change.
    pub version: u64,
    pub nodes: BTreeMap<NodeId, NodeInfo>,
    /// Indexed by feeder.
    pub placements: Vec<Placement>,
    /// Indexed by region.
    #[serde(default)]
    pub owners: Vec<Owners>,
    /// The version of the roster that goes with this map.
    pub roster_version: u64,
    pub settings: Settings,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    /// Where other nodes reach it, by both UDP and TCP.
    pub peer: SocketAddr,
    /// Where clients reach it: devices for a gateway or relay, HTTP for an aggregator.
    pub public: Option<SocketAddr>,
    /// Its failure domain. The two copies of a feeder, and its two relays, go to different ones if they can.
    pub site: String,
    pub state: NodeState,
}

impl NodeInfo {
    pub const MAX_SITE_BYTES: usize = 64;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    Up,
    Down,
    /// Running, but handing its work to others.
    Draining,
}

/// The gateways and relays of one feeder, by their index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// The map version at which `owner` or `copy` last changed.
    pub epoch: u64,
    pub owner: u16,
    /// Never the owner. While it is down and no other gateway is up, nothing is acked.
    pub copy: u16,
    /// The same twice only in a cluster with one relay.
    pub relays: [u16; 2],
}

/// The aggregators of one region, by their index.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owners {
    /// The map version at which these last changed.
    pub epoch: u64,
    /// They keep the region's windows and command log, and answer for it. Two, except in the middle of a move.
    pub serving: Vec<u16>,
    /// It keeps them too, and answers once it has their history.
    pub joining: Option<u16>,
    /// Former owners that may have history which the others lack, until they have handed it over.
    pub leaving: Vec<u16>,
}

impl Owners {
    /// Those that are sent the region's windows, loads and commands.
    pub fn receivers(&self) -> impl Iterator<Item = u16> {
        self.serving.iter().copied().chain(self.joining)
    }
}

impl ClusterMap {
    pub fn owners(&self, region: RegionId) -> &Owners {
        static NONE: Owners = Owners { epoch: 0, serving: Vec::new(), joining: None, leaving: Vec::new() };
        self.owners.get(usize::from(region)).unwrap_or(&NONE)
    }

    /// The regions whose windows, loads and commands an aggregator is sent.
    pub fn regions_of(&self, aggregator: u16) -> impl Iterator<Item = RegionId> {
        let all = (0..=RegionId::MAX).zip(&self.owners);
        all.filter(move |(_, owners)| owners.receivers().any(|it| it == aggregator)).map(|(region, _)| region)
    }

    pub fn placement(&self, feeder: FeederId) -> Option<&Placement> {
        self.placements.get(usize::from(feeder))
    }

    /// The version at which any of these feeders last changed its owner or copy.
    pub fn epoch_of(&self, feeders: &[FeederId]) -> u64 {
        feeders.iter().filter_map(|feeder| self.placement(*feeder)).map(|it| it.epoch).max().unwrap_or(0)
    }

    /// Every node of a role, in any state.
    pub fn with_role(&self, role: Role) -> impl Iterator<Item = (NodeId, &NodeInfo)> {
        self.nodes.range(role.node(0)..=role.node(u16::MAX)).map(|(id, info)| (*id, info))
    }

    /// Whether gateways in these `sites`, one in each, may have both copies of a reading. Those are in two sites, if
    /// there are any.
    pub fn may_hold_a_pair<'a>(&self, mut sites: impl Iterator<Item = &'a str>) -> bool {
        let Some(first) = sites.next() else { return false };
        sites.any(|other| other != first || self.with_role(Role::Gateway).all(|(_, any)| any.site == first))
    }

    /// Where devices reach a feeder's owner and its copy.
    pub fn gateway_addresses(&self, feeder: FeederId) -> Option<[SocketAddr; 2]> {
        let placement = self.placement(feeder)?;
        self.public_pair(Role::Gateway, [placement.owner, placement.copy])
    }

    pub fn relay_addresses(&self, feeder: FeederId) -> Option<[SocketAddr; 2]> {
        self.public_pair(Role::Relay, self.placement(feeder)?.relays)
    }

    fn public_pair(&self, role: Role, pair: [u16; 2]) -> Option<[SocketAddr; 2]> {
        // Each join asks for these, and each copy of an address stalls.
        let public = |index| self.nodes.get(&role.node(index))?.public.as_ref();
        Some([*public(pair[0])?, *public(pair[1])?])
    }
}
