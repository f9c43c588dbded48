//! Whether the gateways that stay have room for a drain. Otherwise `readings_bytes` would delete the oldest readings.

use std::collections::BTreeMap;

use nordlicht_core::catalogue::has_archive;
use nordlicht_core::message::admin::Refusal;
use nordlicht_core::{NodeId, Role};
use nordlicht_state::Cluster;

use crate::Limits;

/// The files of one set of holders are shared out in so many parts.
const PARTS: u64 = 16;

/// Shares the copies out as the repair will: to another site if there is one, and to the emptiest gateway there.
pub fn judge_room(cluster: &Cluster, leaving: NodeId, limits: Limits) -> Result<(), Refusal> {
    let Cluster { map, catalogue, draining, .. } = cluster;
    // With an archive, the limit deletes no reading.
    let deletes = limits.archive_after.is_none() && !catalogue.recalled.has_archive;
    let Some(limit) = limits.bytes.filter(|_| deletes && leaving.role == Role::Gateway) else {
        return Ok(());
    };
    let staying = map.with_role(Role::Gateway).filter(|(it, _)| *it != leaving && !draining.contains(it));
    let sites = BTreeMap::from_iter(staying.map(|(it, info)| (it.index, &info.site)));
    let mut held = BTreeMap::from_iter(sites.keys().map(|it| (*it, 0)));
    let sets =
        || catalogue.periods.held().filter(|set| !has_archive(&set.holders) && !set.holders.is_empty());
    for set in sets() {
        held.iter_mut().filter(|(it, _)| set.holders.contains(it)).for_each(|(_, bytes)| *bytes += set.bytes);
    }
    let before = held.clone();
    for set in sets().flat_map(|set| std::iter::repeat_n(set, PARTS as usize)) {
        let mut holders = Vec::from_iter(set.holders.iter().copied().filter(|it| sites.contains_key(it)));
        while holders.len() < 2 {
            let shares_site = |gateway: u16| holders.iter().any(|it| sites[it] == sites[&gateway]);
            let others = held.iter_mut().filter(|(it, _)| !holders.contains(it));
            let Some((&gateway, bytes)) = others.min_by_key(|(it, bytes)| (shares_site(**it), **bytes))
            else {
                break;
            };
            *bytes += set.bytes.div_ceil(PARTS);
            holders.push(gateway);
        }
    }
    match held.iter().filter(|(it, bytes)| **bytes > before[it].max(limit)).max_by_key(|(_, bytes)| **bytes) {
        None => Ok(()),
        Some((gateway, bytes)) => Err(Refusal::NeedsForce(format!(
            "without {leaving}, gateway:{gateway} would hold {bytes} bytes of readings, so `readings_bytes` = {limit} \
             would delete the oldest readings of every feeder; first add a gateway, or raise that limit"
        ))),
    }
}
