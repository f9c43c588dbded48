//! Brings the voters in line with the map's coordinators, by way of both majorities.

use nordlicht_core::message::lease::Voters;
use nordlicht_core::{Mono, Role};
use nordlicht_lease::SIT_OUT;
use nordlicht_state::{Cluster, Command};

use super::peers::Peers;

#[derive(Debug, Default)]
pub struct Succession {
    /// The version that a majority of the old voters was seen to know, and since when.
    known: Option<(u64, Mono)>,
}

impl Succession {
    pub fn next_step(
        &mut self,
        now: Mono,
        cluster: &Cluster,
        voters: &Voters,
        peers: &Peers,
    ) -> Option<Command> {
        let knows = |voter| {
            peers.recent(now, voter).filter(|gossip| gossip.caught_up).map(|gossip| gossip.voters_version)
        };
        if voters.next.is_some() {
            if self.known.is_none_or(|(version, _)| version != voters.version) {
                self.known = (voters.majority(knows)? >= voters.version).then_some((voters.version, now));
            }
            // From then on, no lease can be granted or renewed by the old majority alone.
            return (now.since(self.known?.1) >= SIT_OUT)
                .then_some(Command::SettleVoters { version: voters.version });
        }
        let staying =
            cluster.map.with_role(Role::Coordinator).filter(|(node, _)| !cluster.draining.contains(node));
        let indexes = staying.map(|(node, _)| node.index);
        let next: Vec<u16> =
            indexes.filter(|&index| voters.current.contains(&index) || knows(index).is_some()).collect();
        let joint = Voters { next: Some(next.clone()), ..voters.clone() };
        (next != voters.current && joint.majority(knows).is_some())
            .then_some(Command::BeginVoters { after_version: voters.version, next })
    }
}
