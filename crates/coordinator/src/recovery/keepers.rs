//! Has the aggregators keep the leader's [memos](super::memos) too, and hand them back.
//!
//! Gateways that have gone back together have only old memos. An aggregator's then show what is missing. So after a restore
//! no gateway works until the aggregators have been heard, whenever those start.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nordlicht_core::message::history::HistoryMessage;
use nordlicht_core::message::sealed::MemoId;
use nordlicht_core::{ClusterMap, Message, Mono, NodeId, NodeInfo, NodeState, Outbox, Role};
use nordlicht_state::{Cluster, State};

use super::memos::Memos;

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(300);

#[derive(Default)]
pub struct Keepers {
    /// The aggregators that have answered since they were last down, with the memos that they have saved.
    answers: BTreeMap<u16, Option<MemoId>>,
    /// Those whose disks have failed, and so may never answer.
    failed: BTreeSet<u16>,
    next_round: Mono,
}

impl Keepers {
    pub fn on_report(&mut self, aggregator: u16, disk_failed: bool) {
        match disk_failed {
            true => self.failed.insert(aggregator),
            false => self.failed.remove(&aggregator),
        };
    }

    pub fn on_answer(&mut self, aggregator: u16, saved: Option<MemoId>) {
        self.answers.insert(aggregator, saved);
    }

    /// For the leader. It hears an aggregator's memos before it replaces one of them.
    pub fn ask(&mut self, now: Mono, memos: &Memos, (state, map): (&State, &ClusterMap), out: &mut Outbox) {
        self.answers.retain(|aggregator, _| running(map).any(|it| it.index == *aggregator));
        if now < self.next_round {
            return;
        }
        // One whose disk is newer than the backup counts as down until the operator has chosen that disk.
        let is_asked = |info: &NodeInfo| info.state != NodeState::Down || state.awaits_folders();
        for (aggregator, _) in map.with_role(Role::Aggregator).filter(|(_, info)| is_asked(info)) {
            let answer = self.answers.get(&aggregator.index);
            let due = answer.and_then(|saved| memos.due(*saved));
            if answer.is_none() || due.is_some() {
                self.next_round = now + ASK_AGAIN_AFTER;
                out.send(aggregator, Message::History(HistoryMessage::KeepMemo(due)));
            }
        }
    }

    /// Whether all have answered that can. The `silent` ones can be spared only if another has kept its memos.
    pub fn have_answered(&self, memos: &Memos, cluster: &Cluster, silent: &[NodeId]) -> bool {
        let all = || cluster.map.with_role(Role::Aggregator).map(|(node, _)| node);
        // A rebuild begins with empty disks.
        let can_spare = all().any(|it| memos.has_any_from(it)) || cluster.catalogue.is_just_rebuilt();
        all().all(|it| match silent.contains(&it) {
            true => can_spare,
            false => self.answers.contains_key(&it.index) || self.failed.contains(&it.index),
        })
    }
}

fn running(map: &ClusterMap) -> impl Iterator<Item = NodeId> {
    map.with_role(Role::Aggregator).filter(|(_, it)| it.state != NodeState::Down).map(|(node, _)| node)
}
