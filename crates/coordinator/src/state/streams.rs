//! Streams of setpoints. They come every few seconds, so the audit log names their senders and not each one.

use nordlicht_core::ClusterTime;
use nordlicht_core::message::admin::{Order, Precondition};

use super::State;

/// A stream that runs on is entered again after this long.
const ENTERED_EVERY_US: u64 = 86_400_000_000;
/// Senders know the cluster's time only so well. Of setpoints that were decided closer together, the last to come wins.
const SIMULTANEOUS_US: u64 = 100_000;

impl State {
    /// Whether the audit log already shows that `who` streams to this order's region, with no other order on it since.
    pub(super) fn continues_stream(&self, order: &Order, who: &str, at: ClusterTime) -> bool {
        let recent = self.audit.iter().rev().take_while(|entry| entry.at.0 + ENTERED_EVERY_US > at.0);
        let on_region = recent.filter(|entry| entry.order.overlaps(order));
        order.is_streamed() && on_region.take_while(|it| it.order.is_streamed()).any(|it| it.who == who)
    }

    /// Whether `order` is a setpoint from before its region's last setpoint, dispatch or clearing. Versions can't tell
    /// that, since a sender that still waits tries again with the newest.
    pub(super) fn outdates(&self, order: &Order, precondition: &Precondition) -> bool {
        let (&Order::Stream { region, .. }, Some(given)) = (order, precondition.given) else { return false };
        // A date in the future is from before cluster time was set back.
        let later = ClusterTime(given.0.saturating_add(SIMULTANEOUS_US))..precondition.until;
        let settings = self.cluster.as_ref().and_then(|it| it.map.settings.regions.get(usize::from(region)));
        let mut since = self.audit.iter().rev().take_while(|entry| later.contains(&entry.at));
        settings.and_then(|it| it.dispatch).is_some_and(|it| later.contains(&it.from))
            || since.any(|it| matches!(it.order, Order::ClearDispatch { .. }) && it.order.overlaps(order))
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
