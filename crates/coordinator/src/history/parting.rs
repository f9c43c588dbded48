//! Ends the tenure of a replaced pair, once one of the two is known to confirm no more of its commits.
//!
//! Until then the pair may go on acking, however long it is cut off, since gateways need no coordinator for that.

use std::collections::BTreeMap;

use nordlicht_core::catalogue::Change;
use nordlicht_wire::{FeederId, Window};

use super::gateways::States;
use crate::state::Cluster;

pub fn plan(cluster: &Cluster, states: &States, changes: &mut Vec<Change>) {
    let mut parted = BTreeMap::<&[u16], Vec<FeederId>>::new();
    for (feeder, placement) in (0..=FeederId::MAX).zip(&cluster.map.placements) {
        let Some((_, former)) = cluster.catalogue.tenures(feeder).split_last() else { continue };
        let has_stopped = |gateway: &u16| {
            states.present(*gateway).is_some_and(|it| {
                it.map_version >= placement.epoch && it.parting.binary_search(&feeder).is_err()
            })
        };
        for tenure in former.iter().filter(|it| it.windows.end == Window::NEVER) {
            if tenure.holders.len() < 2 || tenure.holders.iter().any(has_stopped) {
                parted.entry(&tenure.holders).or_default().push(feeder);
            }
        }
    }
    changes.extend(
        parted.into_iter().map(|(holders, feeders)| Change::Parted { holders: holders.to_vec(), feeders }),
    );
}
