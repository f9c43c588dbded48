//! When the log goes on to a newer [`Format`]: once every node that stores data runs a release that knows the format.

use nordlicht_core::{Mono, NodeId, Outbox, Role};
use nordlicht_state::{Cluster, Command, Format};

use super::background::Background;
use super::{COMPLAIN_EVERY, Coordinator};

/// The first release that knows [`Format::NEWEST`].
const FIRST_OF_NEWEST: [u16; 3] = [0, 6, 0];

impl<B: Background> Coordinator<B> {
    pub fn format(&self) -> Format {
        self.state.format
    }

    /// The format of a founding. Only the coordinators that take part count, since the others may be gone.
    pub(super) fn first_format(&self, now: Mono) -> Format {
        self.peers.least_format(now).filter(|_| self.hears_majority(now)).unwrap_or(Format::SHARED)
    }

    /// The format of a restore. A backup from the middle of an upgrade may keep its format, since the newer would shut
    /// out the nodes of the older release. None until enough nodes that store data are heard.
    pub(super) fn format_of_restore(&self, now: Mono) -> Option<Format> {
        let keeps_format = self.state.format == Format::SHARED
            && self.claims.need_older_format(self.state.cluster.as_ref()?)?;
        Some(if keeps_format { Format::SHARED } else { self.first_format(now) })
    }

    /// A running cluster waits for all nodes. A node that is away may come back with its old release, and be needed.
    pub(super) fn upgrade(&mut self, now: Mono, cluster: &Cluster, out: &mut Outbox) {
        if self.state.format == Format::NEWEST {
            return;
        }
        match cluster.map.nodes.keys().find(|node| !self.knows_newest_format(now, **node)) {
            None => self.insist(now, self.term, Command::Upgrade(Format::NEWEST), out),
            Some(node) if now >= self.next_complaint => {
                self.next_complaint = now + COMPLAIN_EVERY;
                tracing::warn!("the rules of this release wait for {node}; upgrade it, or remove it");
            }
            Some(_) => {}
        }
    }

    fn knows_newest_format(&self, now: Mono, node: NodeId) -> bool {
        match node.role {
            Role::Coordinator => self.peers.format(now, node.index) == Some(Format::NEWEST),
            Role::Gateway | Role::Aggregator => self.releases.get(&node) >= Some(&FIRST_OF_NEWEST),
            _ => true,
        }
    }
}
