//! What the aggregators last said of their regions, and for how long each has been away.

use std::collections::BTreeMap;
use std::time::Duration;

use nordlicht_core::message::history::AggregatorReport;
use nordlicht_core::{Mono, NodeId, NodeState, Role};

use crate::placement::aggregators::{Condition, Conditions, Presence};
use crate::state::Cluster;

const REPORT_LIFE: Duration = Duration::from_secs(2);
/// A region whose owners are all down for longer gets another.
const RESTART: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub struct Aggregators {
    /// One that has been down for this long is replaced.
    pub replace_after: Duration,
    /// Since when this coordinator has seen each that is down so.
    down: BTreeMap<u16, Mono>,
    reports: BTreeMap<u16, (Mono, AggregatorReport)>,
}

impl Aggregators {
    pub fn on_cluster(&mut self, now: Mono, cluster: &Cluster) {
        let down = cluster.map.with_role(Role::Aggregator).filter(|(_, info)| info.state == NodeState::Down);
        self.down =
            down.map(|(it, _)| (it.index, self.down.get(&it.index).copied().unwrap_or(now))).collect();
        self.reports.retain(|index, _| !self.down.contains_key(index));
    }

    pub fn on_report(&mut self, now: Mono, from: u16, report: AggregatorReport) {
        self.reports.retain(|_, (heard, _)| now.since(*heard) < REPORT_LIFE);
        self.reports.insert(from, (now, report));
    }

    pub fn conditions(&self, now: Mono, cluster: &Cluster) -> Conditions<'_> {
        let condition = |node: NodeId| {
            let report = self.reports.get(&node.index).filter(|(heard, _)| now.since(*heard) < REPORT_LIFE);
            let presence = match self.down.get(&node.index).map(|since| now.since(*since)) {
                None => Presence::Running,
                Some(down) if down < RESTART => Presence::Restarting,
                Some(down) if down < self.replace_after => Presence::Away,
                Some(_) => Presence::Gone,
            };
            Condition {
                presence,
                draining: cluster.draining.contains(&node),
                report: report.map(|(_, it)| it),
            }
        };
        cluster.map.with_role(Role::Aggregator).map(|(node, _)| (node.index, condition(node))).collect()
    }
}
