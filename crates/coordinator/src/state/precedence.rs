//! Which orders have come too late.

use nordlicht_core::ClusterTime;
use nordlicht_core::message::admin::{AuditEntry, Order, Precondition, Refusal};

use super::State;

impl State {
    /// Why `order` must no longer be carried out, if so.
    pub fn voids(&self, order: &Order, precondition: &Precondition) -> Option<Refusal> {
        if self.supersedes(order, precondition.seen) {
            return Some(Refusal::Superseded { map_version: self.map_version() });
        }
        precondition.given.filter(|given| self.overtakes(order, *given)).map(|_| Refusal::Overtaken)
    }

    /// Whether an order that `order` overlaps may have been carried out after map version `seen`.
    pub(super) fn supersedes(&self, order: &Order, seen: u64) -> bool {
        let mut since = self.audit.iter().rev().take_while(|entry| entry.version > seen);
        self.oldest_of_many().is_some_and(|oldest| oldest.version > seen)
            || since.any(|entry| entry.order.overlaps(order))
    }

    /// Whether an order that `order` yields to may have been given since `given`.
    fn overtakes(&self, order: &Order, given: ClusterTime) -> bool {
        let halts = [Order::EmergencyStop { stop: true }, Order::Arm { region: None, armed: false }];
        // Entries are dated by the coordinator that proposed them, so their times are not quite in order.
        halts.iter().any(|halt| order.yields_to(halt))
            && (self.oldest_of_many().is_some_and(|oldest| oldest.at >= given)
                || self.audit.iter().any(|entry| entry.at >= given && order.yields_to(&entry.order)))
    }

    /// The oldest entry of the audit log, if earlier ones have been forgotten.
    fn oldest_of_many(&self) -> Option<&AuditEntry> {
        self.audit.front().map(|oldest| &**oldest).filter(|oldest| oldest.number > 1)
    }
}
