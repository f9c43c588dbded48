//! The additions and removals of nodes that some aggregator may have missed. One that is cut off goes on counting
//! majorities by its old map.

use std::collections::BTreeMap;
use std::sync::Arc;

use nordlicht_core::message::admin::Order;
use nordlicht_core::vouching::Changes;
use nordlicht_core::{ClusterMap, NodeId, NodeInfo, Role};
use nordlicht_state::State;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    New,
    /// Added where it was, which ends a drain.
    Kept,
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
            let change = match entry.order {
                Order::AddNode { node, ref info } => (node, self.addition(entry.version, node, info)),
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

    fn addition(&self, version: u64, node: NodeId, info: &NodeInfo) -> Kind {
        let is_unchanged = self.open.values().all(|it| it.0 != node || it.1 == Kind::Kept);
        let before = self.map.as_ref().filter(|map| map.version < version && is_unchanged);
        match before.map(|map| map.nodes.get(&node)) {
            Some(None) => Kind::New,
            Some(Some(old)) if (old.peer, &old.site) == (info.peer, &info.site) => Kind::Kept,
            _ => Kind::Replaced,
        }
    }

    pub fn on_heartbeat(&mut self, from: NodeId, map_version: u64) {
        if from.role == Role::Aggregator {
            self.shown.insert(from, map_version);
        }
    }

    /// The version of the map that an aggregator has last shown.
    pub fn map_of(&self, aggregator: NodeId) -> Option<u64> {
        self.shown.get(&aggregator).copied()
    }

    pub fn open(&self) -> Changes {
        let with = |kind| {
            self.open.values().filter(|it| it.1 == kind || it.1 == Kind::Replaced).map(|it| it.0).collect()
        };
        Changes { added: with(Kind::New), removed: with(Kind::Removed) }
    }

    /// The version up to which no aggregator can have missed an open one.
    pub fn newly_known(&self, map: &ClusterMap) -> Option<u64> {
        let shown = map.with_role(Role::Aggregator).map(|(node, _)| self.shown.get(&node)).min().flatten();
        let oldest = shown.copied().unwrap_or(0);
        let known = self.open.iter().take_while(|(version, it)| **version <= oldest || it.1 == Kind::Kept);
        known.last().map(|(version, _)| *version)
    }
}
