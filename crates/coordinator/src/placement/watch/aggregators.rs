//! What the aggregators last said of their regions, and for how long each has been away or of no use.

use std::collections::BTreeMap;
use std::time::Duration;

use nordlicht_core::message::history::AggregatorReport;
use nordlicht_core::{Mono, NodeId, NodeState, Role};
use nordlicht_state::Cluster;

use super::gateways::LASTING;
use super::probation::Probation;
use crate::placement::aggregators::{Condition, Conditions, Presence};

const REPORT_LIFE: Duration = Duration::from_secs(2);
/// A region whose owners are all down for longer gets another.
const RESTART: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub struct Aggregators {
    /// One that has been down for this long is replaced.
    pub replace_after: Duration,
    /// Since when this coordinator has seen each that is down so.
    down: BTreeMap<u16, Mono>,
    /// Those that run and can't keep their regions count as down too, from this moment until their next trial.
    broken: BTreeMap<u16, (Probation, Mono)>,
    reports: BTreeMap<u16, (Mono, AggregatorReport)>,
}

impl Aggregators {
    pub fn on_cluster(&mut self, now: Mono, cluster: &Cluster) {
        let down = cluster.map.with_role(Role::Aggregator).filter(|(_, info)| info.state == NodeState::Down);
        self.down =
            down.map(|(it, _)| (it.index, self.down.get(&it.index).copied().unwrap_or(now))).collect();
        self.reports.retain(|index, _| !self.down.contains_key(index));
    }

    pub fn on_report(&mut self, now: Mono, from: NodeId, report: AggregatorReport, fault: Option<&str>) {
        let (probation, since) = self.broken.entry(from.index).or_default();
        if !probation.lasts(now) {
            *since = now;
        }
        if probation.observe(now, fault.map(|_| LASTING)) {
            tracing::warn!("{from} {}", fault.unwrap_or_default());
        }
        self.reports.retain(|_, (heard, _)| now.since(*heard) < REPORT_LIFE);
        self.reports.insert(from.index, (now, report));
    }

    pub fn conditions(&self, now: Mono, cluster: &Cluster) -> Conditions<'_> {
        let condition = |node: NodeId| {
            let report = self.reports.get(&node.index).filter(|(heard, _)| now.since(*heard) < REPORT_LIFE);
            let broken = self.broken.get(&node.index).filter(|(it, _)| it.lasts(now)).map(|(_, since)| since);
            let presence = match broken
                .into_iter()
                .chain(self.down.get(&node.index))
                .min()
                .map(|since| now.since(*since))
            {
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
