//! The additions and removals of nodes that some aggregator may have missed. One that is cut off goes on counting
//! majorities by its old map.

use std::collections::BTreeMap;

use nordlicht_core::message::admin::Order;
use nordlicht_core::vouching::Changes;
use nordlicht_core::{ClusterMap, NodeId, Role};

use crate::state::State;

#[derive(Default)]
pub struct NodeChanges {
    /// The version of the last entry of the audit log that has been read.
    read: u64,
    /// Those after [`State::nodes_known`], by their versions. True for an addition.
    open: BTreeMap<u64, (NodeId, bool)>,
    /// The version of the map that each aggregator last had.
    shown: BTreeMap<NodeId, u64>,
}

impl NodeChanges {
    pub fn on_state(&mut self, state: &State) {
        if state.map_version() < self.read {
            (self.read, self.open) = Default::default();
        }
        for entry in state.audit.range(state.audit.partition_point(|it| it.version <= self.read)..) {
            self.read = entry.version;
            match entry.order {
                Order::AddNode { node, .. } => _ = self.open.insert(entry.version, (node, true)),
                Order::RemoveNode { node } => _ = self.open.insert(entry.version, (node, false)),
                _ => {}
            }
        }
        self.open.retain(|version, _| *version > state.nodes_known);
    }

    pub fn on_heartbeat(&mut self, from: NodeId, map_version: u64) {
        if from.role == Role::Aggregator {
            self.shown.insert(from, map_version);
        }
    }

    pub fn open(&self) -> Changes {
        let those = |added| self.open.values().filter(|it| it.1 == added).map(|it| it.0).collect();
        Changes { added: those(true), removed: those(false) }
    }

    /// The version of the last open one that every aggregator has shown.
    pub fn newly_known(&self, map: &ClusterMap) -> Option<u64> {
        let oldest = map.with_role(Role::Aggregator).map(|(node, _)| self.shown.get(&node)).min()??;
        self.open.range(..=oldest).next_back().map(|(version, _)| *version)
    }
}
