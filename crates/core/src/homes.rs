//! Each region's home site and its line of controllers. Both follow from the list of nodes alone.

use std::collections::BTreeMap;

use nordlicht_wire::RegionId;

use crate::{ClusterMap, NodeId, NodeState, Role};

/// A holder and two standbys.
const LINE: usize = 3;

/// The controllers of each site that has any, in any state, so that no failure moves a home.
pub struct Homes<'a> {
    map: &'a ClusterMap,
    sites: Vec<(&'a str, Vec<NodeId>)>,
}

impl<'a> Homes<'a> {
    pub fn of(map: &'a ClusterMap) -> Self {
        let mut sites: BTreeMap<&str, Vec<NodeId>> = BTreeMap::new();
        for (node, info) in map.with_role(Role::Controller) {
            sites.entry(&info.site).or_default().push(node);
        }
        Self { map, sites: sites.into_iter().collect() }
    }

    /// 0 for the region's home, 1 for the site of its first standby, and so on. Sites without a controller come last.
    pub fn site_rank(&self, region: RegionId, site: &str) -> usize {
        self.sites_for(region).position(|(name, _)| *name == site).unwrap_or(self.sites.len())
    }

    /// The controllers that hear the region's votes, in the order in which they claim it: one from each site in
    /// turn, until three of them are up. The others are there too, since the map may be behind.
    pub fn controllers(&self, region: RegionId) -> Vec<NodeId> {
        let first = usize::from(region) / self.sites.len().max(1);
        let rounds = 0..self.sites.iter().map(|(_, nodes)| nodes.len()).max().unwrap_or(0);
        let in_order = rounds.flat_map(|round| {
            let with_more = self.sites_for(region).filter(move |(_, nodes)| round < nodes.len());
            with_more.map(move |(_, nodes)| *pick(nodes, first, round))
        });
        let mut up = 0;
        let is_needed = |node: &NodeId| {
            let is_needed = up < LINE;
            up += usize::from(self.map.nodes[node].state == NodeState::Up);
            is_needed
        };
        in_order.take_while(is_needed).collect()
    }

    fn sites_for(&self, region: RegionId) -> impl Iterator<Item = &(&'a str, Vec<NodeId>)> {
        (0..self.sites.len()).map(move |rank| pick(&self.sites, region.into(), rank))
    }
}

/// The choice of this rank for a number. Numbers with the same first choice differ in their second, so the others
/// share the work of one that fails.
fn pick<T>(choices: &[T], number: usize, rank: usize) -> &T {
    let count = choices.len();
    let distance = if rank == 0 { 0 } else { 1 + (number / count + rank - 1) % (count - 1) };
    &choices[(number + distance) % count]
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::settings::Droop;
    use crate::{NodeInfo, Settings};

    fn lines(controllers: u16, sites: u16, down: &[u16], regions: RegionId) -> Vec<Vec<u16>> {
        let node = |index: u16| {
            let state = if down.contains(&index) { NodeState::Down } else { NodeState::Up };
            let (peer, site) = (([127, 0, 0, 1], index).into(), (index % sites).to_string());
            (Role::Controller.node(index), NodeInfo { peer, public: None, site, state })
        };
        let map = ClusterMap {
            version: 1,
            nodes: (0..controllers).map(node).collect(),
            placements: Vec::new(),
            owners: Vec::new(),
            roster_version: 1,
            settings: Settings::new(regions, Droop::default()),
        };
        let line = |region| Homes::of(&map).controllers(region).iter().map(|node| node.index).collect();
        (0..regions).map(line).collect()
    }

    #[test]
    fn homes_and_standbys_spread_over_the_sites() {
        assert_eq!(lines(3, 3, &[], 6), [[0, 1, 2], [1, 2, 0], [2, 0, 1], [0, 2, 1], [1, 0, 2], [2, 1, 0]]);
        assert_eq!(lines(4, 1, &[], 3), [[0, 1, 2], [1, 2, 3], [2, 3, 0]]);
        assert_eq!(lines(1, 1, &[], 2), [[0], [0]]);
    }

    #[test]
    fn nine_controllers_share_the_work_and_a_lost_site_lengthens_the_lines() {
        let all = lines(9, 3, &[], 63).concat();
        assert!((0..9).all(|index| all.iter().filter(|it| **it == index).count() == 21));
        assert_eq!(lines(9, 3, &[0, 3, 6], 1), [[0, 1, 2, 3, 4]]);
    }
}
