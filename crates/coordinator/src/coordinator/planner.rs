//! Hears the gateways' and aggregators' reports, and on the leader turns them into changes of placement and of the catalogue.

use std::sync::Arc;

use nordlicht_core::message::member::Report;
use nordlicht_core::message::recovery::ROSTER_SAVED;
use nordlicht_core::message::sealed::SealedMessage;
use nordlicht_core::{ClusterTime, Mono, NodeId, NodeState, Outbox, Role};
use nordlicht_state::{Command, State};

use crate::catalogue::{History, Thresholds};
use crate::placement::watch::{Opinion, Watch};
use crate::proposals::ProposalGate;

pub enum Input {
    /// Of a coordinator that has caught up.
    State(Arc<State>),
    Report(NodeId, Box<Report>),
    Sealed(NodeId, Box<SealedMessage>),
    Lead(Round),
    /// A gateway waits for its first map after a restore. The leader doesn't hear the `silent` nodes.
    Recall {
        at: ClusterTime,
        silent: Vec<NodeId>,
    },
}

/// What the leader knows from heartbeats.
pub struct Round {
    pub time: ClusterTime,
    /// The same, unless that is tentative and a gateway has told of later readings.
    pub past_readings: ClusterTime,
    pub term: u64,
    pub agreed: Opinion,
    /// Those that have not been ready since they or this coordinator last started.
    pub unheard: Vec<NodeId>,
}

pub struct Planner {
    state: Arc<State>,
    watch: Watch,
    history: History,
    pace: ProposalGate,
}

impl Planner {
    pub fn new(thresholds: Thresholds) -> Self {
        let mut watch = Watch::default();
        watch.aggregators.replace_after = thresholds.repair_after;
        Self {
            state: Arc::default(),
            watch,
            history: History::new(thresholds),
            pace: ProposalGate::default(),
        }
    }

    pub fn take(&mut self, now: Mono, input: Input, out: &mut Outbox, proposals: &mut Vec<Command>) {
        if let Input::State(state) = &input {
            self.state = state.clone();
        }
        let Some(cluster) = &self.state.cluster else { return };
        match input {
            Input::State(_) => {
                self.watch.on_cluster(now, cluster);
                self.history.on_cluster(now, cluster);
            }
            Input::Report(from, report) => {
                if from.role == Role::Relay {
                    if self.watch.relays.on_report(now, from.index, &report) {
                        tracing::warn!("{from} doesn't hear its devices, or can't send to them");
                    }
                } else if let (Role::Gateway, Some(gateway)) = (from.role, report.gateway) {
                    let saved_roster = report.gauges.get(ROSTER_SAVED).map(|version| *version as u64);
                    self.history.on_report(
                        now,
                        from.index,
                        (&gateway, report.reached.agreed_from.0),
                        cluster,
                    );
                    self.watch.on_report(now, from, (gateway, saved_roster), cluster);
                } else if let (Role::Aggregator, Some(regions)) = (from.role, report.aggregator) {
                    self.history.on_aggregator(from.index, report.disk_failed);
                    self.watch.on_aggregator(now, from, regions, report.disk_failed);
                }
            }
            Input::Sealed(from, message) => self.history.on_message(from, *message, cluster, out),
            Input::Recall { at, silent } => {
                proposals.extend(self.history.recall(at, (&self.state, cluster), &silent))
            }
            Input::Lead(Round { time, past_readings, term, mut agreed, unheard }) => {
                // Opinions lag behind the map.
                agreed.changes.retain(|(node, running)| {
                    cluster
                        .map
                        .nodes
                        .get(node)
                        .is_some_and(|info| *running == (info.state == NodeState::Down))
                });
                if self.pace.allows(now, cluster.map.version)
                    && let Some(plan) = self.watch.plan(now, time, cluster, agreed, &unheard)
                {
                    self.pace.take(now, cluster.map.version);
                    proposals.push(Command::Plan(plan));
                }
                proposals.extend(self.history.lead(
                    now,
                    (time, past_readings),
                    term,
                    (&self.state, cluster),
                    out,
                ));
            }
        }
    }
}
