//! Tells every other gateway that this one may have lost readings, until each has heard.
//!
//! It has to be all of them: one that handed a feeder over may be the last to hold its readings.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nordlicht_core::message::copy::CopyMessage;
use nordlicht_core::{ClusterMap, Message, Mono, NodeId, NodeState, Outbox, Role};

const REPEAT: Duration = Duration::from_millis(400);
/// One that the map has down is told only in every so many rounds. A lost site would else be dialled all the time.
const ROUNDS_FOR_THE_DOWN: u64 = 16;

pub struct Doubt {
    me: NodeId,
    id: u64,
    damaged: bool,
    heard: BTreeSet<u16>,
    /// The id of each peer's own last doubt.
    theirs: BTreeMap<u16, u64>,
    due: Mono,
    rounds: u64,
}

impl Doubt {
    pub fn new(me: NodeId, boot: u64) -> Self {
        let (heard, theirs, due) = Default::default();
        Self { me, id: boot, damaged: false, heard, theirs, due, rounds: 0 }
    }

    pub fn on_damage(&mut self) {
        (self.id, self.damaged, self.due) = (self.id.wrapping_add(1), true, Mono(0));
        self.heard.clear();
        self.rounds = 0;
    }

    /// Returns whether this doubt of the peer's is new.
    pub fn on_doubt(&mut self, peer: u16, id: u64) -> bool {
        let is_new = self.theirs.insert(peer, id) != Some(id);
        // A peer that has restarted has forgotten the damage, perhaps before it had offered everything.
        if is_new && self.damaged {
            self.heard.remove(&peer);
        }
        // It may be running long before the map says so.
        if is_new {
            self.rounds = 0;
        }
        is_new
    }

    /// Whether the peer may still have readings that damage has taken from this gateway's log.
    pub fn awaits(&self, peer: u16) -> bool {
        self.damaged && !self.heard.contains(&peer)
    }

    pub fn on_answer(&mut self, peer: u16, id: u64) {
        if id == self.id {
            self.heard.insert(peer);
        }
    }

    pub fn tick(&mut self, now: Mono, map: &ClusterMap, out: &mut Outbox) {
        if now < self.due {
            return;
        }
        self.due = now + REPEAT;
        let tells_all = self.rounds.is_multiple_of(ROUNDS_FOR_THE_DOWN);
        self.rounds += 1;
        for (peer, _) in map.with_role(Role::Gateway).filter(|it| tells_all || it.1.state != NodeState::Down)
        {
            if peer != self.me && !self.heard.contains(&peer.index) {
                out.send(peer, Message::Copy(CopyMessage::Doubt { id: self.id, damaged: self.damaged }));
            }
        }
    }
}
