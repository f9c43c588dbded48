//! An emergency stop that the log doesn't take, as when most disks are full or no leader can be elected.
//!
//! Leases need no log, so the fleet would push on. A coordinator therefore keeps such a stop, passes it to the others,
//! and grants no lease until it is saved. Without commands, the devices stop by themselves.

use std::time::Duration;

use nordlicht_core::message::admin::{Order, Precondition};
use nordlicht_core::{ClusterTime, Mono, NodeId, Outbox, Role};
use nordlicht_state::{Cluster, Command, State};
use serde::{Deserialize, Serialize};

use super::Coordinator;
use super::background::Background;
use super::peers::PeerMessage;
use crate::proposals::ProposalGate;

/// An election takes less, and a stop that is saved reaches the devices sooner than their commands lapse.
const WAIT_FOR_THE_LOG: Duration = Duration::from_secs(1);
const STOP: Order = Order::EmergencyStop { stop: true };

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stop {
    pub id: u64,
    pub token: u64,
    pub who: String,
    /// The map version and the time when a coordinator got it.
    pub seen: u64,
    pub at: ClusterTime,
    /// The version that its sender has named, if any.
    pub if_match: Option<u64>,
}

impl Stop {
    /// Whether it is saved, void or lifted. A resume that was waiting for the disks before it has only the later version.
    fn is_settled(&self, state: &State) -> bool {
        let mut since = state.audit.iter().rev().take_while(|entry| entry.version > self.seen);
        state.outcome(self.id).is_some()
            || self.if_match.is_some_and(|seen| state.voids(&STOP, &self.who, &after(seen)).is_some())
            || since.any(|it| it.at > self.at && STOP.is_superseded_by(&it.order))
    }
}

fn after(seen: u64) -> Precondition {
    Precondition { seen, ..Precondition::default() }
}

#[derive(Debug, Default)]
pub struct UnsavedStop {
    /// The latest, and since when one has been waiting.
    waiting: Option<(Stop, Mono)>,
    /// By the state of another coordinator. This one may lag for as long as its disk is full.
    settled: Option<Stop>,
    is_overdue: bool,
    repeats: ProposalGate,
}

impl UnsavedStop {
    pub fn is_waiting(&self) -> bool {
        self.waiting.is_some()
    }

    pub fn withholds_leases(&self) -> bool {
        self.is_overdue && self.is_waiting()
    }

    pub fn keep(&mut self, now: Mono, stop: Stop, state: &State) {
        // One that may turn out to be void can't stand in for another.
        let rank = |it: &Stop| (it.if_match.unwrap_or(u64::MAX), it.at);
        let is_latest = self.waiting.as_ref().is_none_or(|(kept, _)| rank(kept) < rank(&stop));
        if is_latest && self.settled.as_ref() != Some(&stop) && !stop.is_settled(state) {
            self.waiting = Some((stop, self.waiting.as_ref().map_or(now, |(_, since)| *since)));
        }
    }

    pub fn on_state(&mut self, state: &State) {
        self.waiting.take_if(|(stop, _)| stop.is_settled(state));
    }

    pub fn on_settled(&mut self, settled: Stop) {
        if self.waiting.take_if(|(stop, _)| *stop == settled).is_some() {
            self.settled = Some(settled);
        }
    }
}

impl<B: Background> Coordinator<B> {
    pub(super) fn on_unsaved_stop(&mut self, now: Mono, from: NodeId, stop: Stop, out: &mut Outbox) {
        if stop.is_settled(&self.state) {
            out.send(from, PeerMessage::StopSettled(stop).encode());
        } else if self.floor.is_some() {
            self.unsaved_stop.keep(now, stop, &self.state);
        }
    }

    pub(super) fn press_stop(&mut self, now: Mono, time: ClusterTime, cluster: &Cluster, out: &mut Outbox) {
        let UnsavedStop { waiting, is_overdue, repeats, .. } = &mut self.unsaved_stop;
        let overdue = waiting.as_ref().filter(|(_, since)| now.since(*since) >= WAIT_FOR_THE_LOG);
        if !std::mem::replace(is_overdue, overdue.is_some()) && *is_overdue {
            tracing::error!(
                "an emergency stop can't be saved, so this coordinator grants no lease until it is"
            );
        }
        let Some((stop, _)) = overdue.filter(|(stop, _)| repeats.take(now, stop.id)).cloned() else { return };
        for (node, _) in cluster.map.with_role(Role::Coordinator).filter(|(node, _)| *node != self.me) {
            out.send(node, PeerMessage::UnsavedStop(stop.clone()).encode());
        }
        let precondition = after(stop.if_match.unwrap_or(cluster.map.version));
        self.propose(Command::of_order(stop.id, time, (stop.token, stop.who), STOP, precondition), out);
    }
}
