//! Which orders came too late up to format 4.

use nordlicht_core::ClusterTime;
use nordlicht_core::message::admin::{Order, Precondition, Refusal};

use crate::State;

/// Of setpoints that were decided closer together, the last to come won.
const SIMULTANEOUS_US: u64 = 100_000;

pub fn refuse_by_date(state: &State, order: &Order, precondition: &Precondition) -> Option<Refusal> {
    let given = precondition.given?;
    if outdates(state, order, given, precondition.until) {
        return Some(Refusal::Outdated);
    }
    overtakes(state, order, given).then_some(Refusal::Overtaken)
}

/// Whether `order` is a setpoint from before its region's last setpoint, dispatch or clearing.
fn outdates(state: &State, order: &Order, given: ClusterTime, until: ClusterTime) -> bool {
    let &Order::Stream { region, .. } = order else { return false };
    let later = ClusterTime(given.0.saturating_add(SIMULTANEOUS_US))..until;
    let settings = state.cluster.as_ref().and_then(|it| it.map.settings.regions.get(usize::from(region)));
    let mut since = state.audit.iter().rev().take_while(|entry| later.contains(&entry.at));
    settings.and_then(|it| it.dispatch).is_some_and(|it| later.contains(&it.from))
        || since.any(|it| matches!(it.order, Order::ClearDispatch { .. }) && it.order.overlaps(order))
}

/// Whether a stop or a disarming that `order` would lift may have been given since `given`.
fn overtakes(state: &State, order: &Order, given: ClusterTime) -> bool {
    order.lifts()
        && (state.oldest_of_many().is_some_and(|oldest| oldest.at >= given)
            || state.audit.iter().any(|it| it.at >= given && it.order.halts() && it.order.overlaps(order)))
}
