//! Who may vote through a relay, and which controllers get those votes.

use std::sync::Arc;

use nordlicht_core::panel::{Panel, region_sizes};
use nordlicht_core::{ClusterMap, Homes, NodeId, Roster};
use nordlicht_wire::RegionId;

use crate::invitations::Invitations;

/// The reception works it out from each map and roster, so that the teller need not.
#[derive(Default)]
pub struct Electorate {
    pub(crate) roster: Arc<Roster>,
    pub(crate) regions: Vec<Constituency>,
}

pub(crate) struct Constituency {
    pub panel: Panel,
    /// The share of the region's votes that come to this relay.
    pub share: f32,
    pub controllers: Vec<NodeId>,
    pub invitations: Invitations,
}

impl Electorate {
    /// The next one, in which the invitations stand.
    pub(crate) fn succeeded(&self, me: NodeId, map: &ClusterMap, roster: &Arc<Roster>) -> Self {
        let (sizes, homes) = (region_sizes(roster), Homes::of(map));
        let mut shares = vec![0.0; sizes.len()];
        for (placement, roll) in map.placements.iter().zip(roster.feeders()) {
            let (region, sides) =
                (usize::from(roll.region), placement.relays.iter().filter(|it| **it == me.index));
            shares[region] +=
                sides.count() as f32 / 2.0 * roll.open().max(1) as f32 / sizes[region].max(1) as f32;
        }
        let region = |(id, (size, share)): (RegionId, (u32, f32))| {
            let before = self.regions.get(usize::from(id));
            let mut invitations = before.map(|it| it.invitations.clone()).unwrap_or_default();
            invitations.set_share(share);
            Constituency { panel: Panel::of(size), share, controllers: homes.controllers(id), invitations }
        };
        let regions = (0..=RegionId::MAX).zip(sizes.into_iter().zip(shares)).map(region).collect();
        Self { roster: Arc::clone(roster), regions }
    }
}
