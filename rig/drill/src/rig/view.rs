//! What the drill last learned about the cluster. It outlasts the aggregators that it came from.

use std::collections::BTreeMap;

use nordlicht_api::reply::{FeederPlacement, Node, Placements, Status};
use nordlicht_core::{NodeId, NodeState, Role};
use nordlicht_record::Micros;
use nordlicht_wire::RegionId;

#[derive(Default)]
pub struct View {
    map_version: u64,
    /// Indexed by feeder.
    pub placements: Vec<FeederPlacement>,
    /// Each region's newest epoch, and its holder.
    leases: BTreeMap<RegionId, (u64, u16)>,
    /// Each region's aggregators.
    owners: BTreeMap<RegionId, Vec<u16>>,
    /// The Raft leader, and when it was last known to lead.
    leader: Option<(Micros, NodeId)>,
    /// Each aggregator's last word on what keeps the cluster from being whole.
    troubles: BTreeMap<u16, Option<(Health, String)>>,
    /// When an aggregator last said that every feeder has two copies.
    pub two_copies_at: Option<Micros>,
    /// The last report of each gateway, and when an aggregator heard it.
    pub gateways: BTreeMap<u16, (Micros, Node)>,
}

impl View {
    pub fn on_status(&mut self, now: Micros, aggregator: u16, status: &Status) {
        for region in &status.regions {
            self.owners.insert(region.window.id, region.aggregators.clone());
            if let Some(controller) = region.controller {
                self.on_lease(region.window.id, region.epoch, controller);
            }
        }
        for node in status.nodes.iter().filter(|node| node.leader) {
            if let Some(ago_ms) = node.heard_ms_ago {
                self.on_leader(now - ago_ms as Micros * 1000, node.node_id());
            }
        }
        for node in status.nodes.iter().filter(|node| node.role == Role::Gateway) {
            let heard = node.heard_ms_ago.map(|ms| now - ms as Micros * 1000);
            self.gateways.extend(heard.map(|at| (node.id, (at, node.clone()))));
        }
        if status.one_copy.is_empty() {
            self.two_copies_at = Some(now);
        }
        self.troubles.insert(aggregator, trouble(status));
    }

    pub fn on_placements(&mut self, placements: Placements) {
        if placements.map_version >= self.map_version {
            (self.map_version, self.placements) = (placements.map_version, placements.feeders);
        }
    }

    pub fn on_lease(&mut self, region: RegionId, epoch: u64, controller: u16) {
        let lease = self.leases.entry(region).or_default();
        *lease = (epoch, controller).max(*lease);
    }

    pub fn on_leader(&mut self, at: Micros, leader: NodeId) {
        self.leader = self.leader.max(Some((at, leader)));
    }

    pub fn controller(&self, region: RegionId) -> Option<u16> {
        self.leases.get(&region).map(|lease| lease.1)
    }

    /// The first of its owners.
    pub fn aggregator(&self, region: RegionId) -> Option<u16> {
        self.owners.get(&region)?.first().copied()
    }

    pub fn leader(&self) -> Option<NodeId> {
        self.leader.map(|leader| leader.1)
    }

    /// `None` once every aggregator sees the cluster that far.
    pub fn trouble(&self, aggregators: u16, wanted: Health) -> Option<String> {
        let of = |aggregator| match self.troubles.get(&aggregator) {
            None => Some(format!("aggregator:{aggregator} has not answered")),
            Some(trouble) => trouble.clone().filter(|trouble| trouble.0 <= wanted).map(|trouble| trouble.1),
        };
        let unplaced = || self.placements.is_empty().then(|| "no feeder is placed".to_owned());
        let leaderless = || self.leader.is_none().then(|| "the coordinators have no leader".to_owned());
        (0..aggregators).find_map(of).or_else(unplaced).or_else(leaderless)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    /// Devices can attach.
    Ready,
    /// Every region is covered and controlled.
    Whole,
}

/// The first level of health that the cluster misses, and why.
pub fn trouble(status: &Status) -> Option<(Health, String)> {
    let absent = status.nodes.iter().find(|node| node.state != NodeState::Up || node.heard_ms_ago.is_none());
    let idle = status.regions.iter().find(|region| region.controller.is_none());
    let partial = status.regions.iter().find(|region| region.window.partial || region.window.stale);
    let causes = [
        absent.map(|node| (Health::Ready, format!("{} is not up", node.node_id()))),
        status.one_copy.first().map(|feeder| (Health::Ready, format!("feeder {feeder} has only one copy"))),
        idle.map(|region| (Health::Whole, format!("region {} has no controller", region.window.id))),
        partial.map(|region| (Health::Whole, format!("region {} is partial or stale", region.window.id))),
    ];
    causes.into_iter().flatten().next()
}
