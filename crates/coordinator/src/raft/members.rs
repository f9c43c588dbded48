//! Makes Raft's members follow the state: every coordinator of the map learns, and the lease voters vote.

use std::collections::BTreeSet;

use nordlicht_core::Role;
use openraft::{ChangeMembers, Membership};

use super::Raft;
use crate::state::State;

pub enum Step {
    Change(ChangeMembers<u16, ()>),
    HandOver(u16),
}

/// What the leader `me` should do next, if anything.
pub fn next_step(me: u16, state: &State, members: &Membership<u16, ()>) -> Option<Step> {
    let map = &state.cluster.as_ref()?.map;
    let wanted: BTreeSet<u16> = map.with_role(Role::Coordinator).map(|(node, _)| node.index).collect();
    let present: BTreeSet<u16> = members.nodes().map(|(index, ())| *index).collect();
    let voters: BTreeSet<u16> = state.epochs.voters.current.iter().copied().collect();
    if !wanted.is_subset(&present) {
        Some(Step::Change(ChangeMembers::AddNodes(wanted.into_iter().map(|index| (index, ())).collect())))
    } else if members.get_joint_config().as_slice() != std::slice::from_ref(&voters) {
        Some(Step::Change(ChangeMembers::ReplaceAllVoters(voters)))
    } else if !voters.contains(&me) {
        let up =
            |index: &u16| map.nodes[&Role::Coordinator.node(*index)].state == nordlicht_core::NodeState::Up;
        voters.into_iter().find(up).map(Step::HandOver)
    } else {
        (wanted != present).then(|| Step::Change(ChangeMembers::RemoveNodes(&present - &wanted)))
    }
}

/// A step that fails is worked out again.
pub async fn take(raft: Raft, step: Step) {
    let failure = match step {
        Step::Change(change) => {
            raft.change_membership(change, true).await.err().map(|error| error.to_string())
        }
        Step::HandOver(to) => raft.trigger().transfer_leader(to).await.err().map(|error| error.to_string()),
    };
    if let Some(cause) = failure {
        tracing::debug!("a change of Raft's members must wait: {cause}");
    }
}
