//! Has the aggregators keep the leader's [memos](super::memos) too, and hand them back.
//!
//! Gateways that have gone back together have only old memos. An aggregator's then show what is missing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nordlicht_core::message::history::HistoryMessage;
use nordlicht_core::message::sealed::MemoId;
use nordlicht_core::{ClusterMap, Message, Mono, NodeState, Outbox, Role};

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

    /// For the leader.
    pub fn ask(&mut self, now: Mono, memos: &Memos, map: &ClusterMap, out: &mut Outbox) {
        self.answers.retain(|aggregator, _| running(map).any(|it| it == *aggregator));
        if now < self.next_round {
            return;
        }
        for aggregator in running(map) {
            let answer = self.answers.get(&aggregator);
            let due = memos.due(answer.copied().flatten());
            if answer.is_none() || due.is_some() {
                self.next_round = now + ASK_AGAIN_AFTER;
                out.send(Role::Aggregator.node(aggregator), Message::History(HistoryMessage::KeepMemo(due)));
            }
        }
    }

    /// Whether all have that can.
    pub fn have_answered(&self, map: &ClusterMap) -> bool {
        running(map).all(|it| self.answers.contains_key(&it) || self.failed.contains(&it))
    }
}

fn running(map: &ClusterMap) -> impl Iterator<Item = u16> {
    map.with_role(Role::Aggregator).filter(|(_, it)| it.state != NodeState::Down).map(|(node, _)| node.index)
}
