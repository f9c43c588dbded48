//! Keeps each region of a large cluster on few gateways, since its windows wait for every gateway that has its feeders.

use std::collections::BTreeMap;

use nordlicht_core::{Placement, Roster};

/// With no more pairs than about 15 gateways have, every region is spread over all, and so is its storm.
const PAIRS_OF_A_SMALL_CLUSTER: usize = 36;
/// Three gateways' worth of load, on about eight. A region is spread evenly over each band that it has a part of.
const PAIRS_IN_A_BAND: usize = 6;

/// Deals the `new` feeders again, region after region, so that each owner and copy keep the load that they share.
/// `new` has the heaviest first.
pub fn gather(roster: &Roster, weights: &[u64], new: &[usize], placements: &mut [Placement]) {
    let weight = |feeder: usize| weights[feeder].cast_signed();
    let mut room = BTreeMap::<[u16; 2], i64>::new();
    for &feeder in new {
        *room.entry([placements[feeder].owner, placements[feeder].copy]).or_default() += weight(feeder);
    }
    let mut pairs =
        Vec::from_iter(room.keys().copied().filter(|&[a, b]| a <= b || !room.contains_key(&[b, a])));
    if pairs.len() <= PAIRS_OF_A_SMALL_CLUSTER {
        return;
    }
    // Each pair shares a gateway with one shortly before it, if any does.
    for next in 1..pairs.len() {
        let (before, rest) = pairs.split_at_mut(next);
        let last_seen = |gateway| before.iter().rposition(|pair| pair.contains(&gateway));
        let nearest = (0..rest.len()).max_by_key(|&it| {
            let [one, other] = rest[it].map(last_seen);
            let is_near = |seen: Option<usize>| seen.is_some_and(|it| it + PAIRS_IN_A_BAND >= next);
            (is_near(one) && is_near(other), one.max(other))
        });
        rest.swap(0, nearest.unwrap_or(0));
    }
    let mut by_region = new.to_vec();
    by_region.sort_by_key(|&feeder| roster.feeders()[feeder].region);
    let (mut feeders, mut left) = (by_region.into_iter().peekable(), 0);
    for band in pairs.chunks(PAIRS_IN_A_BAND) {
        let both_ways = band.iter().flat_map(|&[a, b]| [[a, b], [b, a]]);
        let mut band = Vec::from_iter(both_ways.filter_map(|pair| room.remove_entry(&pair)));
        left += band.iter().map(|(_, room)| room).sum::<i64>();
        let mut taken = Vec::new();
        while let Some(feeder) = feeders.next_if(|&it| weight(it) <= 2 * left) {
            left -= weight(feeder);
            taken.push(feeder);
        }
        taken.sort_by_key(|&feeder| -weight(feeder));
        for feeder in taken {
            let (pair, room) = band.iter_mut().max_by_key(|(_, room)| *room).expect("no band is empty");
            *room -= weight(feeder);
            [placements[feeder].owner, placements[feeder].copy] = *pair;
        }
    }
}
