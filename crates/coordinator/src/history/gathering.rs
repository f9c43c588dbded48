//! Shortens the tenures of former holders, and the doubts that they can settle, once a feeder's owner and copy both have what those had.

use std::collections::BTreeMap;

use nordlicht_core::ClusterTime;
use nordlicht_core::catalogue::{Change, settled_before};
use nordlicht_wire::FeederId;

use super::gateways::States;
use crate::state::Cluster;

/// How far a gateway's clock may be ahead of this one's.
const AHEAD_WINDOWS: u64 = 10;

pub fn plan(at: ClusterTime, cluster: &Cluster, states: &States, changes: &mut Vec<Change>) {
    let (catalogue, from) = (&cluster.catalogue, settled_before(at.window().plus(AHEAD_WINDOWS)));
    let mut gathered = BTreeMap::<Vec<u16>, Vec<FeederId>>::new();
    let mut vouched = BTreeMap::<u16, Vec<FeederId>>::new();
    for (owner, _, report) in states.all_present() {
        for entry in &report.owned {
            let Some((_, former)) = catalogue.tenures(entry.feeder).split_last() else { continue };
            let Some(placement) = cluster.map.placement(entry.feeder) else { continue };
            let copy = states.present(placement.copy).map(|copy| copy.stamp.boot);
            if placement.owner != owner || !copy.is_some_and(|boot| report.agrees(entry, placement, boot)) {
                continue;
            }
            let has_all_of = |gateway: &u16| {
                let boot = catalogue.disks.get(gateway).map(|disk| disk.stamp.boot);
                let mut offers =
                    report.gathered.iter().filter(|it| (it.gateway, Some(it.boot)) == (*gateway, boot));
                [owner, placement.copy].contains(gateway)
                    || offers.any(|it| it.map_version >= placement.epoch)
            };
            for doubt in catalogue.unvouched.iter().filter(|it| it.windows.end > from) {
                if doubt.feeders.binary_search(&entry.feeder).is_ok() && has_all_of(&doubt.witness) {
                    vouched.entry(doubt.witness).or_default().push(entry.feeder);
                }
            }
            let recent = former.iter().filter(|tenure| tenure.windows.end > from);
            let gateways: Vec<u16> = recent.flat_map(|it| &it.holders).copied().filter(has_all_of).collect();
            if !gateways.is_empty() {
                gathered.entry(gateways).or_default().push(entry.feeder);
            }
        }
    }
    changes.extend(vouched.into_iter().map(|(witness, feeders)| Change::Vouched { from, witness, feeders }));
    changes.extend(gathered.into_iter().map(|(gateways, feeders)| Change::Gathered {
        from,
        gateways,
        feeders,
    }));
}
