//! Which nodes one coordinator hears. The map changes only when a majority agrees.

use std::collections::BTreeMap;
use std::time::Duration;

use nordlicht_core::message::member::Place;
use nordlicht_core::{ClusterMap, Mono, NodeId, NodeInfo, NodeState};
use serde::{Deserialize, Serialize};

/// Five heartbeats.
const SILENCE: Duration = Duration::from_millis(500);
/// How long a node has to appear after this coordinator starts, and a gateway to recover after it does.
const START_UP: Duration = Duration::from_millis(3000);
/// A longer gap between ticks means that this coordinator was stalled, and the silence may be its own.
const STALL: Duration = Duration::from_millis(100);

/// The nodes that a coordinator sees otherwise than the map does, each with whether it is running.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Opinion(pub Vec<(NodeId, bool)>);

#[derive(Clone, Copy, Debug)]
struct Heard {
    boot: u64,
    first: Mono,
    last: Mono,
    /// A gateway is ready once it reports.
    ready: bool,
    left: bool,
}

#[derive(Debug, Default)]
pub struct Liveness {
    heard: BTreeMap<NodeId, Heard>,
    /// The boot of each node that was last logged as being at another place than the map's.
    misplaced: BTreeMap<NodeId, u64>,
    started: Option<Mono>,
    last_tick: Mono,
    /// Silence counts from no earlier than this.
    awake_since: Mono,
}

impl Liveness {
    pub fn on_heartbeat(&mut self, now: Mono, node: NodeId, boot: u64, ready: bool) {
        let new = Heard { boot, first: now, last: now, ready, left: false };
        let heard = self.heard.entry(node).or_insert(new);
        *heard =
            if heard.boot == boot { Heard { last: now, ready: heard.ready || ready, ..*heard } } else { new };
    }

    /// At other addresses a node counts as silent, since others would send to where it is not.
    pub fn on_wrong_place(&mut self, node: NodeId, boot: u64, has: &Place, listed: &NodeInfo) {
        if self.misplaced.insert(node, boot) != Some(boot) {
            let outcome =
                if has.has_addresses_of(listed) { "the map's site counts" } else { "it counts as down" };
            tracing::error!(
                "{node} is at {has}, and the map has {}; {outcome} until `nordlicht node add {node}`",
                Place::of(listed)
            );
        }
    }

    pub fn on_report(&mut self, node: NodeId) {
        self.heard.entry(node).and_modify(|heard| heard.ready = true);
    }

    pub fn on_leave(&mut self, node: NodeId, boot: u64) {
        self.heard.entry(node).and_modify(|heard| heard.left |= heard.boot == boot);
    }

    pub fn tick(&mut self, now: Mono) {
        self.started.get_or_insert(now);
        if now.since(self.last_tick) > STALL {
            self.awake_since = now;
        }
        self.last_tick = now;
    }

    /// Whether it has been ready at any time since it or this coordinator last started.
    pub fn has_heard(&self, node: NodeId) -> bool {
        self.heard.get(&node).is_some_and(|heard| heard.ready)
    }

    /// None while it is too early to say.
    pub fn is_running(&self, now: Mono, node: NodeId) -> Option<bool> {
        let waited = |since: Mono, span| now.since(since.max(self.awake_since)) >= span;
        match self.heard.get(&node) {
            None => waited(self.started?, START_UP).then_some(false),
            Some(heard) if heard.left || waited(heard.last, SILENCE) => Some(false),
            Some(heard) if !heard.ready => waited(heard.first, START_UP).then_some(false),
            Some(heard) => (now.since(heard.last) < SILENCE).then_some(true),
        }
    }

    pub fn opinion(&self, now: Mono, me: NodeId, map: &ClusterMap) -> Opinion {
        let differs = |(&node, info): (&NodeId, &NodeInfo)| {
            let running = if node == me { true } else { self.is_running(now, node)? };
            (running == (info.state == NodeState::Down)).then_some((node, running))
        };
        Opinion(map.nodes.iter().filter_map(differs).collect())
    }
}
