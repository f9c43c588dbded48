//! How long an aggregator may go on honouring tokens, given that it may have missed a revocation.
//!
//! Every node's report says how many revocations it knows of. An aggregator needs a recent report with none that it
//! lacks from a majority of coordinators, a majority of all nodes, or all other aggregators. A revocation is called
//! done once both majorities and the ordering aggregator know it, so each of the three then has a member that objects.

use std::collections::BTreeMap;
use std::time::Duration;

use nordlicht_core::message::member::Report;
use nordlicht_core::{ClusterMap, ClusterTime, Mono, NodeId, Role};

use crate::View;

/// How long one report counts.
pub const TRUST: Duration = Duration::from_secs(5);
/// A report from further ahead shows that this node has missed a leap of cluster time, and can't date it.
const AHEAD_MS: u64 = 1000;

#[derive(Default)]
pub struct Access {
    /// When each node last knew of no revocation that this one lacked.
    agreed: BTreeMap<NodeId, Mono>,
}

/// Who is known to have heard of a revocation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Spread {
    Few,
    /// Any aggregator that has not heard refuses every token within [`TRUST`].
    Majorities,
    /// Every aggregator.
    Everywhere,
}

impl Access {
    /// A report counts from when it was made, however long it has queued.
    pub fn on_report(
        &mut self,
        now: Mono,
        time: ClusterTime,
        from: NodeId,
        report: &Report,
        map: &ClusterMap,
    ) {
        let Some(made_ms) = report.roster().map(|(_, window)| window.start_ms()) else { return };
        if made_ms <= time.ms() + AHEAD_MS && report.revoked_tokens() <= map.settings.revocations() {
            let made = Mono(now.0.saturating_sub(time.ms().saturating_sub(made_ms) * 1000));
            self.agreed.insert(from, made);
        }
    }

    pub fn tokens_until(&self, me: NodeId, map: &ClusterMap) -> Mono {
        let agreed = |node: &NodeId| {
            if *node == me { Some(Mono(u64::MAX)) } else { self.agreed.get(node).copied() }
        };
        let times = |role: Option<Role>| {
            let nodes = map.nodes.keys().filter(|node| role.is_none_or(|role| role == node.role));
            let mut times: Vec<_> = nodes.map(agreed).collect();
            times.sort_unstable();
            times
        };
        let majority = |times: Vec<_>| times.get(times.len().saturating_sub(1) / 2).copied().flatten();
        let all_aggregators = times(Some(Role::Aggregator)).first().copied().flatten();
        let last = majority(times(Some(Role::Coordinator))).max(majority(times(None))).max(all_aggregators);
        last.map_or(Mono(0), |last| last + TRUST)
    }
}

impl View {
    pub fn spread_of(&self, revoked_token: u64) -> Spread {
        let revoked = &self.map.settings.revoked_tokens;
        let knows = |node: &&NodeId| {
            **node == self.me
                || self
                    .report(**node)
                    .is_some_and(|report| report.revoked_tokens() >= self.map.settings.revocations())
        };
        let nodes = |role: Option<Role>| {
            self.map.nodes.keys().filter(move |node| role.is_none_or(|it| it == node.role))
        };
        let most_know = |role| nodes(role).filter(knows).count() * 2 > nodes(role).count();
        if !revoked.contains(&revoked_token) {
            Spread::Few
        } else if nodes(Some(Role::Aggregator)).all(|node| knows(&node)) {
            Spread::Everywhere
        } else if most_know(Some(Role::Coordinator)) && most_know(None) {
            Spread::Majorities
        } else {
            Spread::Few
        }
    }
}
