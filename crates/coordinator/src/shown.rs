//! The map versions that nodes show, held against the log.

use std::collections::BTreeMap;
use std::time::Duration;

use nordlicht_core::{Mono, NodeId, Role};

use crate::state::State;

/// Versions are read as doubles. This leaves room below 2^53, and no real one comes near it before the year 2220.
const MAX_VERSION: u64 = 8_000_000_000_000_000;
/// A leader may take this long to apply what a follower has already served.
const LAG: Duration = Duration::from_secs(1);

/// The newest map versions that any node has shown. A log that ends before them has lost entries.
#[derive(Clone, Copy, Debug, Default)]
pub struct Seen {
    /// Of a node that works by that map now.
    pub in_use: u64,
    /// Also of one that did before it started.
    pub ever: u64,
}

#[derive(Debug, Default)]
pub struct Shown {
    pub seen: Seen,
    /// Each node's version that the state doesn't account for, and since when.
    unexplained: BTreeMap<NodeId, (u64, Mono)>,
    lost: Option<u64>,
}

impl Shown {
    pub fn hear(&mut self, now: Mono, node: NodeId, in_use: u64, saved: u64, state: &State) {
        if in_use.max(saved) >= MAX_VERSION {
            return;
        }
        self.seen =
            Seen { in_use: self.seen.in_use.max(in_use), ever: self.seen.ever.max(in_use).max(saved) };
        for version in [in_use, saved] {
            if is_unexplained(version, state) && !self.unexplained.contains_key(&node) {
                self.unexplained.insert(node, (version, now));
                self.on_state(state);
            }
        }
    }

    pub fn on_state(&mut self, state: &State) {
        self.unexplained.retain(|_, (version, _)| is_unexplained(*version, state));
        self.lost = self.credible(|version, _| state.history.has_lost(version));
    }

    /// A version that proves that the log has lost entries.
    pub fn lost(&self) -> Option<u64> {
        self.lost
    }

    /// The highest that the state doesn't account for.
    pub fn unexplained(&self) -> Option<u64> {
        self.credible(|_, _| true)
    }

    /// The same, if no lag explains it on a leader.
    pub fn overdue(&self, now: Mono) -> Option<u64> {
        self.credible(|_, since| now.since(since) >= LAG)
    }

    /// It stops the fleet, so it takes the word of two nodes, or of a controller, which could do that anyway.
    fn credible(&self, counts: impl Fn(u64, Mono) -> bool) -> Option<u64> {
        let all = self.unexplained.iter().filter(|(_, (version, since))| counts(*version, *since));
        let is_credible =
            all.clone().count() > 1 || all.clone().any(|(node, _)| node.role == Role::Controller);
        all.map(|(_, (version, _))| *version).max().filter(|_| is_credible)
    }
}

fn is_unexplained(version: u64, state: &State) -> bool {
    version > state.map_version() || state.history.has_lost(version)
}
