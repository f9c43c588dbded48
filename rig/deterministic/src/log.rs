//! A model of Raft: one agreed log, a leader that needs a majority, and elections that take time.
//!
//! It stands in for openraft and the guard on its disk, which run on a real runtime and are covered by drills.

use std::sync::Arc;

use nordlicht_core::ClusterTime;
use nordlicht_core::message::admin::Order;
use nordlicht_state::{Cluster, Command, Restore, State, judge_removal};
use rand::Rng;

use crate::{MS, Micros, trace};

pub struct Log {
    /// The state after each entry, from none on.
    pub states: Vec<Arc<State>>,
    pub term: u64,
    pub leader: Option<u16>,
    /// Operators' orders that wait for a leader.
    pub orders: Vec<Order>,
    /// Every coordinator has been off since the last leader, so those that start begin a new history.
    pub has_lapsed: bool,
    /// The coordinators have been given a backup, and the log has yet to say so.
    pub restore: Option<Restore>,
    election_ends: Micros,
}

impl Log {
    pub fn new(coordinators: u16) -> Self {
        let mut first = State::default();
        first.raft_voters = (0..coordinators).collect();
        Self {
            states: vec![Arc::new(first)],
            term: 0,
            leader: None,
            orders: Vec::new(),
            has_lapsed: false,
            restore: None,
            election_ends: 0,
        }
    }

    /// `can_lead` holds for coordinators that are running and in touch with a majority.
    pub fn elect(&mut self, now: Micros, can_lead: &[u16], rng: &mut impl Rng) {
        if self.leader.is_some_and(|leader| can_lead.contains(&leader)) {
            return;
        }
        if self.leader.take().is_some() || can_lead.is_empty() {
            self.election_ends = now + rng.random_range(150 * MS..600 * MS);
        } else if now >= self.election_ends {
            (self.term, self.leader) = (self.term + 1, Some(can_lead[rng.random_range(0..can_lead.len())]));
            self.has_lapsed = false;
        }
    }

    pub fn take_orders(&mut self, by: u16, at: ClusterTime) {
        if self.leader == Some(by) {
            for order in std::mem::take(&mut self.orders) {
                if matches!(order, Order::RemoveNode { node } if judge_removal(self.cluster(), node, false).is_err())
                {
                    continue;
                }
                let id = self.states.len() as u64;
                self.propose(
                    by,
                    &Command::Order {
                        id,
                        at,
                        token: 0,
                        who: String::new(),
                        order,
                        precondition: Default::default(),
                    },
                );
            }
        }
    }

    pub fn propose(&mut self, by: u16, command: &Command) {
        if self.leader == Some(by) {
            self.append(command);
        }
    }

    pub fn append(&mut self, command: &Command) {
        let mut state = State::clone(&self.states[self.states.len() - 1]);
        state.apply(self.states.len() as u64, command);
        trace(|| format!("entry {}: {command:?}", self.states.len()));
        self.states.push(Arc::new(state));
        self.restore.take_if(
            |_| matches!(command, Command::Boot { beginning: Some(it), .. } if it.restore.is_some()),
        );
    }

    pub fn cluster(&self) -> &Cluster {
        self.states[self.states.len() - 1].cluster.as_ref().expect("the cluster is founded")
    }
}
