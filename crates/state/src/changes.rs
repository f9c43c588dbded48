//! When each region's orders last changed. An order that confirms a preview is refused if they have changed since.
//!
//! A stream's next setpoint is always on its way. So only the start of a stream is a change, or a new sender.

use std::collections::BTreeMap;
use std::sync::Arc;

use nordlicht_core::message::admin::Order;
use nordlicht_core::{ClusterTime, Settings};
use nordlicht_wire::RegionId;
use serde::{Deserialize, Serialize};

use super::{Format, State};

/// Kept since format 6.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Changes {
    /// The map version of each region's last order, without streams. None stands for the whole fleet.
    orders: Arc<BTreeMap<Option<RegionId>, u64>>,
    /// Each region's last stream: its sender, and the map version at which it started.
    streams: Arc<BTreeMap<RegionId, (String, u64)>>,
}

impl Changes {
    pub fn is_empty(&self) -> bool {
        self.orders.is_empty()
    }
}

impl State {
    /// Notes an order that has just been carried out. `before` are the settings that the order has changed.
    pub(super) fn note_change(&mut self, before: &Settings, order: &Order, who: &str, at: ClusterTime) {
        let Some(cluster) = self.cluster.as_ref().filter(|_| self.format >= Format::V6 && order.steers())
        else {
            return;
        };
        let (changes, version) = (&mut self.additions.changes, cluster.map.version);
        if changes.is_empty() {
            // The orders of older formats may have been for any region.
            Arc::make_mut(&mut changes.orders).insert(None, before.version);
        }
        let Order::Stream { region, .. } = *order else {
            let regions = order.regions(&cluster.roster).into_iter();
            return Arc::make_mut(&mut changes.orders).extend(regions.map(|region| (region, version)));
        };
        let is_same_sender = changes.streams.get(&region).is_some_and(|(sender, _)| sender == who);
        // In a suspended region every setpoint is refused, so senders that take turns hold up no resume.
        let goes_on =
            before.is_streaming(region, at) && (is_same_sender || before.suspension(region, at).is_some());
        if !goes_on {
            Arc::make_mut(&mut changes.streams).insert(region, (who.to_owned(), version));
        }
    }

    /// Whether a region that `order` is for has had another order since map version `previewed`.
    pub(super) fn has_changed_since(&self, previewed: u64, order: &Order) -> bool {
        let Some(cluster) = &self.cluster else { return true };
        let (changes, regions) = (&self.additions.changes, order.regions(&cluster.roster));
        let is_concerned = |region: Option<RegionId>| {
            region.is_none() || regions.contains(&None) || regions.contains(&region)
        };
        let orders = changes.orders.iter().map(|(region, version)| (*region, *version));
        // Streams start unasked, and must not keep an operator from disarming.
        let streams = changes.streams.iter().filter(|_| !order.halts());
        let mut all = orders.chain(streams.map(|(region, (_, version))| (Some(*region), *version)));
        let is_of_other_history = previewed > self.map_version()
            || previewed < self.additions.dates.restored()
            || self.history.has_skipped(previewed);
        is_of_other_history
            || changes.is_empty() && self.settings_version() > previewed
            || all.any(|(region, version)| version > previewed && is_concerned(region))
    }
}
