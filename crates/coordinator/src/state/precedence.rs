//! What the audit log shows to have come when: orders that are too late, and the removal of controllers.

use nordlicht_core::message::admin::{AuditEntry, Order, Precondition, Refusal};
use nordlicht_core::{ClusterTime, Role};
use nordlicht_wire::{HORIZON_WINDOWS, Window};

use super::State;

/// No lease outlasts its holder's removal by as long.
const LAST_LEASE_WINDOWS: u64 = 5;

impl State {
    /// Why `order` must no longer be carried out, if so.
    pub fn voids(&self, order: &Order, precondition: &Precondition) -> Option<Refusal> {
        if self.supersedes(order, precondition.seen) {
            return Some(Refusal::Superseded { map_version: self.map_version() });
        } else if self.outdates(order, precondition) {
            return Some(Refusal::Outdated);
        }
        precondition.given.filter(|given| self.overtakes(order, *given)).map(|_| Refusal::Overtaken)
    }

    /// Whether an order that `order` overlaps may have been carried out after map version `seen`.
    pub(super) fn supersedes(&self, order: &Order, seen: u64) -> bool {
        let mut since = self.audit.iter().rev().take_while(|entry| entry.version > seen);
        self.oldest_of_many().is_some_and(|oldest| oldest.version > seen)
            || since.any(|entry| entry.order.overlaps(order))
            || self.has_streamed_since(order, seen)
    }

    /// Whether an order that `order` yields to may have been given since `given`.
    fn overtakes(&self, order: &Order, given: ClusterTime) -> bool {
        // Entries are dated by the coordinator that proposed them, so their times are not quite in order.
        order.lifts()
            && (self.oldest_of_many().is_some_and(|oldest| oldest.at >= given)
                || self.audit.iter().any(|entry| entry.at >= given && order.yields_to(&entry.order)))
    }

    /// The window from which the map has every controller that may have signed, as far back as logs are recalled.
    pub fn controllers_mapped_from(&self, time: ClusterTime) -> Window {
        let Some(cluster) = &self.cluster else { return Window::NEVER };
        // Twice as far, since the entries' times are not quite in order.
        let mut recent =
            self.audit.iter().rev().take_while(|it| it.at.window().plus(2 * HORIZON_WINDOWS) > time.window());
        let removal =
            recent.find(|it| matches!(it.order, Order::RemoveNode { node } if node.role == Role::Controller));
        let forgotten = removal.map(|it| &**it).or(self.oldest_of_many()).map(|it| it.at.window());
        let restored = cluster.catalogue.undone().last().map(|undone| undone.end);
        let founded = cluster.catalogue.founded.window();
        forgotten.into_iter().chain(restored).fold(founded, Window::max).plus(LAST_LEASE_WINDOWS)
    }

    /// The oldest entry of the audit log, if earlier ones have been forgotten.
    fn oldest_of_many(&self) -> Option<&AuditEntry> {
        self.audit.front().map(|oldest| &**oldest).filter(|oldest| oldest.number > 1)
    }
}
