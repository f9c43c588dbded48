//! Streams of setpoints. They come every few seconds, so the audit log names their senders and not each one.

use nordlicht_core::ClusterTime;
use nordlicht_core::message::admin::Order;

use super::{Format, State};

/// A stream that runs on is entered again after this long.
const ENTERED_EVERY_US: u64 = 86_400_000_000;

impl State {
    /// Whether the audit log already shows that `who` streams to this order's region, with no other order since.
    pub(super) fn continues_stream(&self, order: &Order, who: &str, at: ClusterTime) -> bool {
        let recent = self.audit.iter().rev().take_while(|entry| entry.at.0 + ENTERED_EVERY_US > at.0);
        let counts =
            |other: &Order| other.overlaps(order) || self.format >= Format::V5 && !other.is_streamed();
        let counted = recent.filter(|entry| counts(&entry.order));
        order.is_streamed() && counted.take_while(|it| it.order.is_streamed()).any(|it| it.who == who)
    }

    /// Whether `order` would replace a setpoint that was streamed after map version `seen`.
    pub(super) fn has_streamed_since(&self, order: &Order, seen: u64) -> bool {
        let region = match *order {
            Order::Stream { region, .. } | Order::Dispatch { region, .. } | Order::Test { region, .. } => {
                Some(region)
            }
            Order::ClearDispatch { region } => region,
            _ => return false,
        };
        let all = (0..).zip(self.cluster.iter().flat_map(|it| &it.map.settings.regions));
        let concerned = all.filter(|(id, _)| region.is_none_or(|it| it == *id));
        let mut versions = concerned.filter_map(|(_, settings)| settings.dispatch?.streamed);
        // A cluster that was rebuilt from its archive may have one from a history with higher versions.
        versions.any(|version| seen < version && version <= self.map_version())
    }
}
