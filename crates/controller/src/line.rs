//! A controller's place among those that may hold a region's lease.

use nordlicht_core::{ClusterMap, Homes, NodeId};
use nordlicht_wire::RegionId;

/// A controller's place among those of one region.
#[derive(Default)]
pub struct Line {
    pub is_member: bool,
    pub rivals: Vec<NodeId>,
    /// The rivals in sites that the region prefers.
    pub nearer_home: Vec<NodeId>,
}

impl Line {
    pub fn of(me: NodeId, region: RegionId, map: &ClusterMap, homes: &Homes<'_>) -> Self {
        let mut rivals = homes.controllers(region);
        if !rivals.contains(&me) {
            return Self::default();
        }
        rivals.retain(|node| *node != me);
        let rank = |node: &NodeId| homes.site_rank(region, &map.nodes[node].site);
        let nearer_home = rivals.iter().copied().filter(|rival| rank(rival) < rank(&me)).collect();
        Self { is_member: true, rivals, nearer_home }
    }
}
