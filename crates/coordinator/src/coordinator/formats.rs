//! When the log goes on to a newer [`Format`]. A coordinator can't read the entries of one that it doesn't know.
//! Gateways and aggregators likewise wait for each other before a block has what release 0.5.0 can't read.

use nordlicht_core::{Mono, NodeId, Outbox, Role};

use super::background::Background;
use super::{COMPLAIN_EVERY, Coordinator};
use crate::state::{Cluster, Command, Format};

/// The first release that reads carried readings.
const READS_CARRIED: [u16; 3] = [0, 5, 1];

fn is_reader(node: NodeId) -> bool {
    matches!(node.role, Role::Gateway | Role::Aggregator)
}

impl<B: Background> Coordinator<B> {
    pub fn format(&self) -> Format {
        self.state.format
    }

    /// That of a founding or a restore. It goes by those that take part, since the others may be gone for good.
    pub(super) fn first_format(&self, now: Mono) -> Format {
        self.peers.least_format(now).filter(|_| self.hears_majority(now)).unwrap_or(Format::SHARED)
    }

    /// A running cluster waits for all. One that is away may come back with its old release, and be needed.
    pub(super) fn upgrade(&mut self, now: Mono, cluster: &Cluster, out: &mut Outbox) {
        let coordinators = cluster.map.with_role(Role::Coordinator);
        match coordinators.map(|(node, _)| (self.peers.format(now, node.index), node)).min() {
            Some((Some(format), _)) if format > self.state.format => {
                self.insist(now, self.term, Command::Upgrade(format), out)
            }
            Some((None, node)) if self.state.format < Format::NEWEST && now >= self.next_complaint => {
                self.next_complaint = now + COMPLAIN_EVERY;
                tracing::warn!("the rules of this release wait for {node}; start it, or remove it");
            }
            _ => {}
        }
    }

    /// Whether it has gone back to a release that can't read every block. It then counts as down.
    pub(super) fn is_outdated(&self, node: NodeId) -> bool {
        self.state.additions.readers_upgraded
            && is_reader(node)
            && self.releases.get(&node).is_some_and(|it| *it < READS_CARRIED)
    }

    pub(super) fn note_release(&mut self, node: NodeId, release: [u16; 3]) {
        if self.releases.insert(node, release) != Some(release) && self.is_outdated(node) {
            tracing::warn!("{node} has a release that can't read all readings, and gets no work; upgrade it");
        }
    }

    /// Only after the log has gone on, since until then a node may go back.
    pub(super) fn upgrade_readers(&mut self, now: Mono, cluster: &Cluster, out: &mut Outbox) {
        let mut readers = cluster.map.nodes.keys().filter(|it| is_reader(**it));
        if self.state.format >= Format::V5
            && !self.state.additions.readers_upgraded
            && readers.all(|node| self.releases.get(node) >= Some(&READS_CARRIED))
        {
            self.insist(now, self.term, Command::ReadersUpgraded, out);
        }
    }
}
