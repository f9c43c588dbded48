//! Makes Raft's members follow the state: every coordinator of the map learns, and the lease voters vote.

use std::collections::BTreeSet;

use nordlicht_core::{NodeState, Role};
use nordlicht_state::State;
use openraft::{ChangeMembers, Membership};

use super::{Index, Raft};

pub enum Step {
    Change(ChangeMembers<Index, ()>),
    HandOver(Index),
}

/// What the leader `me` should do next, if anything.
pub fn next_step(me: Index, state: &State, members: &Membership<Index, ()>) -> Option<Step> {
    let map = &state.cluster.as_ref()?.map;
    let wanted: BTreeSet<Index> =
        map.with_role(Role::Coordinator).map(|(node, _)| node.index.into()).collect();
    let present: BTreeSet<Index> = members.nodes().map(|(index, ())| *index).collect();
    let voters: BTreeSet<Index> = state.epochs.voters.current.iter().map(|&index| index.into()).collect();
    if !wanted.is_subset(&present) {
        Some(Step::Change(ChangeMembers::AddNodes(wanted.into_iter().map(|index| (index, ())).collect())))
    } else if members.get_joint_config().as_slice() != std::slice::from_ref(&voters) {
        Some(Step::Change(ChangeMembers::ReplaceAllVoters(voters)))
    } else if !voters.contains(&me) {
        let up = |index: &Index| {
            map.nodes
                .get(&Role::Coordinator.node(*index as u16))
                .is_some_and(|info| info.state == NodeState::Up)
        };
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
