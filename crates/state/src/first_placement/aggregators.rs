//! The first two aggregators of each region: in different sites, with about as many feeders each.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use nordlicht_core::{ClusterMap, Owners, Role, Roster};

use super::{Readiness, nodes, same_site};

pub fn place_new_regions(map: &mut ClusterMap, roster: &Roster) {
    let placed = map.owners.len();
    let mut weights = vec![1; map.settings.regions.len().max(placed)];
    for roll in roster.feeders() {
        weights.get_mut(usize::from(roll.region)).into_iter().for_each(|weight| *weight += 1);
    }
    let mut loads = BTreeMap::<u16, u64>::new();
    for (owners, weight) in map.owners.iter().zip(&weights) {
        owners.receivers().for_each(|aggregator| *loads.entry(aggregator).or_default() += weight);
    }
    let mut heaviest_first = Vec::from_iter(placed..weights.len());
    heaviest_first.sort_by_key(|&region| Reverse(weights[region]));
    map.owners.resize(weights.len(), Owners { epoch: map.version, ..Owners::default() });
    for region in heaviest_first {
        let first = best(map, &loads, None);
        let serving = first.into_iter().chain(first.and_then(|first| best(map, &loads, Some(first))));
        map.owners[region].serving = serving.collect();
        for &aggregator in &map.owners[region].serving {
            *loads.entry(aggregator).or_default() += weights[region];
        }
    }
}

/// A region's first aggregator may be one that is down, and its second may not.
fn best(map: &ClusterMap, loads: &BTreeMap<u16, u64>, first: Option<u16>) -> Option<u16> {
    let able = nodes(map, Role::Aggregator).filter(|&(aggregator, readiness)| match readiness {
        Readiness::Up => Some(aggregator) != first,
        Readiness::Draining => false,
        Readiness::Down => first.is_none(),
    });
    let rank = |&(aggregator, readiness): &(u16, Readiness)| {
        let is_beside_first =
            first.is_some_and(|first| same_site(map, Role::Aggregator, [first, aggregator]));
        (readiness, is_beside_first, loads.get(&aggregator).copied().unwrap_or(0))
    };
    able.min_by_key(rank).map(|(aggregator, _)| aggregator)
}
