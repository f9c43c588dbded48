//! Bulk messages that wait for the driver. Peers take turns, so none can bury another's.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Mutex;

use nordlicht_core::{Message, NodeId, lock};
use tokio::sync::OwnedSemaphorePermit;

/// A message's share of its sender's room in the inbox. Dropping it lets the stream be read on.
type Place = Option<OwnedSemaphorePermit>;

#[derive(Default)]
pub struct Inbox(Mutex<Queues>);

#[derive(Default)]
struct Queues {
    by_peer: BTreeMap<NodeId, VecDeque<(Message, Place)>>,
    /// The peers that have messages.
    turns: VecDeque<NodeId>,
}

impl Inbox {
    pub fn is_empty(&self) -> bool {
        lock(&self.0).turns.is_empty()
    }

    pub fn push(&self, from: NodeId, message: Message, place: Place) {
        let Queues { by_peer, turns } = &mut *lock(&self.0);
        let queue = by_peer.entry(from).or_default();
        if queue.is_empty() {
            turns.push_back(from);
        }
        queue.push_back((message, place));
    }

    pub fn pop(&self) -> Option<(NodeId, Message)> {
        let Queues { by_peer, turns } = &mut *lock(&self.0);
        let from = turns.pop_front()?;
        let queue = by_peer.get_mut(&from)?;
        let (message, _place) = queue.pop_front()?;
        if !queue.is_empty() {
            turns.push_back(from);
        }
        Some((from, message))
    }
}
