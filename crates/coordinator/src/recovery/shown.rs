//! The map versions that nodes show, held against the log.

use std::collections::BTreeMap;
use std::time::Duration;

use nordlicht_core::witnesses::quorum;
use nordlicht_core::{ClusterTime, Mono, NodeId, Role};
use nordlicht_raft::Seen;
use nordlicht_state::State;
use nordlicht_wire::Reminder;

/// Versions are read as doubles. This leaves room below 2^53, and no real one comes near it before the year 2220.
const MAX_VERSION: u64 = 8_000_000_000_000_000;
/// No lag is this many entries, and no new history begins closer to the last.
pub const LEAP: u64 = Reminder::LEAP;
/// A leader may take this long to apply what a follower has already served.
const LAG: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub struct Shown {
    pub seen: Seen,
    /// Each node's version that the state doesn't account for, and since when.
    unexplained: BTreeMap<NodeId, (u64, Mono)>,
    /// When each node last said since when it has run without a break.
    awake: BTreeMap<NodeId, (Mono, ClusterTime)>,
    /// One that the archive has, and the log has lost.
    archived: Option<u64>,
    lost: Option<u64>,
    has_missed_a_history: bool,
}

impl Shown {
    pub fn hear(&mut self, now: Mono, node: NodeId, in_use: u64, saved: u64, state: &State) {
        if in_use.max(saved) >= MAX_VERSION {
            return;
        }
        self.seen =
            Seen { in_use: self.seen.in_use.max(in_use), ever: self.seen.ever.max(in_use).max(saved) };
        for version in [in_use, saved] {
            let yields = |&(known, _): &(u64, Mono)| version > known + LEAP && !state.history.has_lost(known);
            if is_unexplained(version, state) && self.unexplained.get(&node).is_none_or(yields) {
                self.unexplained.insert(node, (version, now));
                self.on_state(state);
            }
        }
    }

    /// Enough devices with lost versions count as their relay's own word.
    pub fn hear_of_devices(&mut self, now: Mono, relay: NodeId, versions: &[u64], state: &State) {
        let lost = versions.iter().copied().filter(|version| state.history.has_lost(*version));
        if state.cluster.as_ref().is_some_and(|it| lost.clone().count() >= quorum(&it.roster)) {
            self.hear(now, relay, 0, lost.max().unwrap_or(0), state);
        }
    }

    pub fn hear_awake(&mut self, now: Mono, node: NodeId, since: ClusterTime) {
        self.awake.insert(node, (now, since));
    }

    /// Whether the node would show any map that it was offered from `time` until now.
    pub fn has_watched(&self, now: Mono, node: NodeId, time: ClusterTime) -> bool {
        self.awake.get(&node).is_some_and(|&(heard, since)| now.since(heard) < LAG && since <= time)
    }

    /// One aggregator's word will do, since operators' tokens pass through it anyway. It repeats that.
    pub fn hear_of_archive(&mut self, version: u64, state: &State) {
        if state.history.has_lost(version) {
            self.archived = Some(version);
            self.on_state(state);
        }
    }

    pub fn on_state(&mut self, state: &State) {
        self.archived.take_if(|version| !state.history.has_lost(*version));
        self.unexplained.retain(|_, (version, _)| is_unexplained(*version, state));
        self.lost = self.credible(|version, _| state.history.has_lost(version)).max(self.archived);
        self.has_missed_a_history =
            self.credible(|version, _| version > state.map_version() + LEAP).is_some();
    }

    /// Whether nodes have maps of a later history than the state's.
    pub fn has_missed_a_history(&self) -> bool {
        self.has_missed_a_history
    }

    /// Whether the node has had a map that the state doesn't account for.
    pub fn is_ahead(&self, node: NodeId) -> bool {
        self.unexplained.contains_key(&node)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_history_takes_the_word_of_a_controller_or_of_two_nodes() {
        let has_missed = |nodes: &[NodeId], version| {
            let (mut shown, state) = (Shown::default(), State::default());
            for version in [3, version] {
                nodes.iter().for_each(|node| shown.hear(Mono(0), *node, version, 0, &state));
            }
            shown.has_missed_a_history()
        };
        let (relays, later) = ([Role::Relay.node(0), Role::Relay.node(1)], 1_800_000_000_000_000);
        assert!(has_missed(&relays, later) && has_missed(&[Role::Controller.node(0)], later));
        assert!(
            !has_missed(&relays[..1], later) && !has_missed(&relays, 500) && !has_missed(&relays, u64::MAX)
        );
    }
}
