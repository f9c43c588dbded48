//! Whether a load balancer should send requests to this aggregator.

use nordlicht_core::message::member::Report;
use nordlicht_core::{Mono, NodeId, NodeState, Role};

use crate::View;
use crate::cluster::reports::FRESH;

/// The gauge by which aggregators tell each other whether they can pass orders on to the coordinators.
const TAKES_ORDERS: &str = "aggregator_takes_orders";

impl View {
    /// Why requests should go to another aggregator, if they should.
    ///
    /// An aggregator that can take no order stays in use unless another can, since reads need no coordinator.
    pub(crate) fn ailment(&self, now: Mono) -> Option<String> {
        if now >= self.tokens_until {
            return Some("this aggregator is cut off".to_owned());
        }
        // If all have lost the coordinators together, the others have said so before this ends.
        let was_in_touch = self.bounds.since(self.copies.current_at) <= FRESH;
        if self.takes_orders() || was_in_touch && !self.is_down() {
            return None;
        }
        // An aggregator of 0.5 has no such gauge, and calls itself healthy either way.
        let takes_orders = |node: &NodeId| {
            *node != self.me && self.report(*node).is_some_and(|it| it.gauges.get(TAKES_ORDERS) != Some(&0.0))
        };
        let other = self.map.with_role(Role::Aggregator).map(|(node, _)| node).find(takes_orders)?;
        Some(format!(
            "this aggregator is out of touch with the coordinators, and takes no orders; {other} does"
        ))
    }

    /// It hears a coordinator that has a leader, and the leader hears it.
    fn takes_orders(&self) -> bool {
        self.leader().is_some() && !self.is_down()
    }

    fn is_down(&self) -> bool {
        self.map.nodes.get(&self.me).is_none_or(|info| info.state == NodeState::Down)
    }
}

/// Adds this aggregator's word to its own report.
pub fn add_to(view: Option<&View>, report: &mut Report) {
    report.gauges.insert(TAKES_ORDERS.to_owned(), view.is_some_and(View::takes_orders).into());
}
