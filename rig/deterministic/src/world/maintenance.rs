//! What stops and removals must leave: second copies, and marks on whatever is out of reach.

use nordlicht_core::NodeId;

use super::World;
use crate::server::Machine;

impl World {
    /// The gateway has just been removed, without force.
    pub fn demand_spared(&mut self, gateway: NodeId) {
        let (now, own) = (self.network.now, 1 << gateway.index);
        let lone = self.oracle.acked().find(|(.., holders)| (holders & !own).count_ones() < 2);
        self.oracle.require(lone.is_none(), now, || format!("{gateway} was removed with a copy of {lone:?}"));
        if self.plan.thresholds.is_some() {
            let copies = self.copies_of_the_past(|it| it != gateway.index);
            self.oracle.require(copies.iter().all(|it| *it >= 2), now, || {
                format!("{gateway} was removed, and leaves the past {copies:?} copies")
            });
        }
    }

    /// An aggregator whose time passes for the present, or whose page passes for whole, must reach every acked reading.
    pub fn demand_whole_pages(&mut self) {
        let now = self.network.now;
        for server in self.servers.iter().filter(|it| it.is_running()) {
            let Some(Machine::Aggregator(aggregator)) = &server.machine else { continue };
            let Some(view) = aggregator.view(server.now(now)) else { continue };
            let Some(catalogue) = view.copies.catalogue() else { continue };
            let missed = self.oracle.acked().find(|&(feeder, window, holders)| {
                let windows = window..window.plus(1);
                let read = view.copies.read_from(feeder, catalogue.holders(feeder, &windows));
                let is_reached =
                    read.iter().any(|it| 1u8.checked_shl((*it).into()).unwrap_or(0) & holders != 0);
                !is_reached && !view.copies.lacks(feeder, &windows)
                    || window > view.time.window().plus(2) && !view.is_tentative
            });
            self.oracle.require(missed.is_none(), now, || {
                format!("{} would leave out {missed:?} without a mark", server.id)
            });
        }
    }
}
