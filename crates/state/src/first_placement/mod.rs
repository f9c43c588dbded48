//! The first nodes of new feeders and regions.
//!
//! The log's entries call this, so every release must get the same result for one [`Format`]. That is why the leader's
//! planner, which may be tuned at will, shares none of these choices, though it began as the same code.

mod aggregators;
mod gateways;
mod partners;
mod regions;
mod relays;
mod teams;

use std::cmp::Reverse;

use nordlicht_core::{ClusterMap, NodeState, Placement, Role, Roster};
use nordlicht_wire::WINDOW_MS;

pub use self::aggregators::place_new_regions;
use self::gateways::Holders;
pub use self::partners::Partners;
use self::relays::Relays;
pub use self::teams::{MAX_RELAYS_PER_REGION, Teams};
use super::Format;
use crate::legacy;

const MOST_ROUNDS: usize = 50;

/// How ready a node is for new feeders. The order is that of preference.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Readiness {
    Up,
    Draining,
    Down,
}

/// Places the feeders and regions that the map doesn't have yet.
pub fn place_new_feeders(map: &mut ClusterMap, roster: &Roster, format: Format) {
    let readings_per_s = |seats: u32| u64::from(seats.max(1)) * 1000 / WINDOW_MS;
    let weights = Vec::from_iter(roster.feeders().iter().map(|roll| readings_per_s(roll.seats())));
    let mut heaviest_first = Vec::from_iter(map.placements.len()..weights.len());
    heaviest_first.sort_by_key(|&feeder| Reverse(weights[feeder]));
    let new = &heaviest_first[..];

    let mut placements = map.placements.clone();
    placements.resize(weights.len(), Placement { epoch: map.version, owner: 0, copy: 0, relays: [0; 2] });
    if format < Format::V4 {
        legacy::holders::place(map, |feeder| weights[feeder], new, &mut placements);
    } else {
        Holders::new(map, &weights, &map.placements).place(new, &mut placements);
        regions::gather(roster, &weights, new, &mut placements);
        let mut holders = Holders::new(map, &weights, &placements);
        settle(&mut placements, |placements| holders.even_out(new, placements));
    }
    let mut relays = Relays::new(map, roster, format);
    for &feeder in new {
        placements[feeder].relays = relays.place(feeder);
    }
    settle(&mut placements, |placements| relays.even_out(new, placements));
    if format >= Format::V6 {
        relays.gather(map.placements.len(), &mut placements);
    }
    map.placements = placements;
    place_new_regions(map, roster);
}

/// Gives every feeder two relays, whichever it had.
pub fn place_relays_anew(map: &mut ClusterMap, roster: &Roster) {
    let mut fresh = ClusterMap { placements: Vec::new(), ..map.clone() };
    place_new_feeders(&mut fresh, roster, Format::V2);
    map.placements.iter_mut().zip(fresh.placements).for_each(|(placed, fresh)| placed.relays = fresh.relays);
}

/// Moves of new feeders cost nothing, so this makes those now that would otherwise be made under load.
fn settle(placements: &mut [Placement], mut even_out: impl FnMut(&mut [Placement])) {
    for _ in 0..MOST_ROUNDS {
        let before = placements.to_vec();
        even_out(placements);
        if *placements == before {
            break;
        }
    }
}

/// Every node of a role, by index.
fn nodes(map: &ClusterMap, role: Role) -> impl Iterator<Item = (u16, Readiness)> {
    map.with_role(role).map(|(node, info)| match info.state {
        NodeState::Up => (node.index, Readiness::Up),
        NodeState::Draining => (node.index, Readiness::Draining),
        NodeState::Down => (node.index, Readiness::Down),
    })
}

/// Whether two nodes of a role would fail together.
pub fn same_site(map: &ClusterMap, role: Role, pair: [u16; 2]) -> bool {
    let [first, second] = pair.map(|index| map.nodes.get(&role.node(index)).map(|info| &info.site));
    first == second
}

pub fn has_several_sites(map: &ClusterMap, role: Role) -> bool {
    let mut sites = map.with_role(role).map(|(_, info)| &info.site);
    sites.next().is_some_and(|first| sites.any(|other| other != first))
}

/// No two numbers have the same result.
pub fn scrambled(number: u32) -> u32 {
    (0..3).fold(number, |it, _| (it ^ it >> 15).wrapping_add(1).wrapping_mul(0x9E37_79B1))
}

fn moves_in_a_round(new_feeders: usize) -> usize {
    (new_feeders / 20).max(2)
}

/// Whether moving `weight` between two loads narrows their gap by more than an eighth of the larger.
fn narrows_the_gap(from: u64, to: u64, weight: u64) -> bool {
    from > to + weight + from / 8
}
