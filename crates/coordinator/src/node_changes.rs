//! The additions and removals of nodes that some aggregator may have missed. One that is cut off goes on counting
//! majorities by its old map.

use std::collections::BTreeMap;
use std::sync::Arc;

use nordlicht_core::message::admin::Order;
use nordlicht_core::vouching::Changes;
use nordlicht_core::{ClusterMap, NodeId, Role};

use crate::state::State;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    New,
    /// Added, and not known to have been new. The audit log doesn't say.
    Replaced,
    Removed,
}

#[derive(Default)]
pub struct NodeChanges {
    /// The version of the last entry of the audit log that has been read.
    read: u64,
    /// The map as it was then.
    map: Option<Arc<ClusterMap>>,
    /// Those after [`State::nodes_known`], by their versions.
    open: BTreeMap<u64, (NodeId, Kind)>,
    /// The version of the map that each aggregator last had.
    shown: BTreeMap<NodeId, u64>,
}

impl NodeChanges {
    pub fn on_state(&mut self, state: &State) {
        if state.map_version() < self.read {
            (self.read, self.map, self.open) = Default::default();
        }
        for entry in state.audit.range(state.audit.partition_point(|it| it.version <= self.read)..) {
            self.read = entry.version;
            let is_new = |node| {
                self.map
                    .as_ref()
                    .is_some_and(|map| map.version < entry.version && !map.nodes.contains_key(&node))
                    && self.open.values().all(|it| it.0 != node)
            };
            let change = match entry.order {
                Order::AddNode { node, .. } if is_new(node) => (node, Kind::New),
                Order::AddNode { node, .. } => (node, Kind::Replaced),
                Order::RemoveNode { node } => (node, Kind::Removed),
                _ => continue,
            };
            if entry.version > state.nodes_known {
                self.open.insert(entry.version, change);
            }
        }
        self.map = state.cluster.as_ref().map(|cluster| cluster.map.clone());
        self.open.retain(|version, _| *version > state.nodes_known);
    }

    pub fn on_heartbeat(&mut self, from: NodeId, map_version: u64) {
        if from.role == Role::Aggregator {
            self.shown.insert(from, map_version);
        }
    }

    pub fn open(&self) -> Changes {
        let all_but = |kind| self.open.values().filter(|it| it.1 != kind).map(|it| it.0).collect();
        Changes { added: all_but(Kind::Removed), removed: all_but(Kind::New) }
    }

    /// The version of the last open one that every aggregator has shown.
    pub fn newly_known(&self, map: &ClusterMap) -> Option<u64> {
        let oldest = map.with_role(Role::Aggregator).map(|(node, _)| self.shown.get(&node)).min()??;
        self.open.range(..=oldest).next_back().map(|(version, _)| *version)
    }
}
