//! Which aggregators are in the map of every other one. One that was added beyond a cut is not, so the others don't
//! miss its word.

use std::collections::BTreeMap;

use nordlicht_core::message::admin::Order;
use nordlicht_core::{ClusterMap, NodeId, Role};

use crate::state::State;

#[derive(Default)]
pub struct Introductions {
    /// The version of the last entry of the audit log that has been read.
    read: u64,
    /// By aggregator: the version that added it, unless it is a founder, and that of the map that it last had.
    added: BTreeMap<u16, u64>,
    shown: BTreeMap<u16, u64>,
}

impl Introductions {
    pub fn on_state(&mut self, state: &State) {
        for entry in state.audit.range(state.audit.partition_point(|it| it.version <= self.read)..) {
            self.read = entry.version;
            if let Order::AddNode { node: NodeId { role: Role::Aggregator, index }, .. } = entry.order {
                self.added.insert(index, entry.version);
            }
        }
    }

    pub fn on_heartbeat(&mut self, from: NodeId, map_version: u64) {
        if from.role == Role::Aggregator {
            self.shown.insert(from.index, map_version);
        }
    }

    pub fn introduced(&self, map: &ClusterMap) -> Vec<u16> {
        let all = || map.with_role(Role::Aggregator).map(|(node, _)| node.index);
        let is_known = |one: u16, to: u16| one == to || self.added.get(&one) <= self.shown.get(&to);
        all().filter(|one| all().all(|other| is_known(*one, other))).collect()
    }
}
