//! How long an aggregator may go on honouring tokens, given that it may have missed a revocation.
//!
//! Every node's report says which revocations it knows of. An aggregator needs a recent report with none that it
//! lacks from a majority of coordinators, a majority of all nodes, or all other aggregators. A revocation is called
//! done once each of the three has a member that objects, by any map that an aggregator may have.
//! An aggregator forgets what it has ordered when it restarts, so its word counts only once a majority has agreed with it.
//! Nor does that of any node count while it has an older map than before its start.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use nordlicht_core::message::admin::Overview;
use nordlicht_core::message::member::{Report, SettingsHeld};
use nordlicht_core::vouching::{Unaware, aggregators_can_vouch};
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
    /// A majority has agreed since this node's start.
    is_anchored: bool,
    has_gone_back: bool,
    /// The other aggregators that say the same of themselves.
    anchored: BTreeSet<NodeId>,
    ours: Option<SettingsHeld>,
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
    /// A report counts from when it was `made`, however long it has queued.
    pub fn on_report(
        &mut self,
        (made, time): (Mono, ClusterTime),
        (me, from): (NodeId, NodeId),
        report: &Report,
        map: &ClusterMap,
    ) {
        let Some(made_ms) = report.roster.map(|it| it.window.start_ms()) else { return };
        self.ours.take_if(|it| it.version != map.settings.version);
        let ours = *self.ours.get_or_insert_with(|| SettingsHeld::of(&map.settings));
        if made_ms > time.ms() + AHEAD_MS || report.has_gone_back || !ours.has_all_of(report.settings) {
            return;
        }
        self.agreed.insert(from, made);
        self.is_anchored = self.is_anchored || self.by_majority(me, map).is_some();
        match report.knows_revocations {
            Some(true) => _ = self.anchored.insert(from),
            Some(false) => _ = self.anchored.remove(&from),
            None => {}
        }
    }

    /// `report` is this node's own.
    pub fn add_to(&mut self, report: &mut Report) {
        self.has_gone_back = report.has_gone_back;
        self.is_anchored &= !self.has_gone_back;
        report.knows_revocations = Some(self.is_anchored);
    }

    pub fn tokens_until(&self, me: NodeId, map: &ClusterMap) -> Mono {
        let is_anchored = |node| if node == me { self.is_anchored } else { self.anchored.contains(&node) };
        let each = map
            .with_role(Role::Aggregator)
            .map(|(node, _)| self.agreed(me, node).filter(|_| is_anchored(node)));
        self.by_majority(me, map)
            .max(each.min().flatten().filter(|_| aggregators_can_vouch(map)))
            .map_or(Mono(0), |last| last + TRUST)
    }

    fn agreed(&self, me: NodeId, node: NodeId) -> Option<Mono> {
        if node == me {
            (!self.has_gone_back).then_some(Mono(u64::MAX))
        } else {
            self.agreed.get(&node).copied()
        }
    }

    /// When most coordinators, or most nodes, had last agreed.
    fn by_majority(&self, me: NodeId, map: &ClusterMap) -> Option<Mono> {
        let most = |role: Option<Role>| {
            let nodes = map.nodes.keys().filter(|node| role.is_none_or(|role| role == node.role));
            let mut times = Vec::from_iter(nodes.map(|node| self.agreed(me, *node)));
            times.sort_unstable();
            times.get(times.len().saturating_sub(1) / 2).copied().flatten()
        };
        most(Some(Role::Coordinator)).max(most(None))
    }
}

impl View {
    pub fn spread_of(&self, revoked_token: u64) -> Spread {
        let revoked = &self.map.settings.revoked_tokens;
        let ours = SettingsHeld::of(&self.map.settings);
        let knows = |node: NodeId| {
            node == self.me || self.report(node).is_some_and(|report| report.settings.has_all_of(ours))
        };
        let is_missed = |(_, overview): &(Mono, Arc<Overview>)| {
            let (map, changes) = (&*self.map, &overview.node_changes);
            let unaware = Unaware { map, changes, is_unaware: |node| !knows(node) };
            overview.map_version >= map.version
                && !unaware.may_be_most(Some(Role::Coordinator))
                && !unaware.may_be_most(None)
                && !unaware.may_be_all_aggregators()
        };
        if !revoked.contains(&revoked_token) {
            Spread::Few
        } else if self.map.with_role(Role::Aggregator).all(|(node, _)| knows(node)) {
            Spread::Everywhere
        } else if self.cluster.overviews.values().any(is_missed) {
            Spread::Majorities
        } else {
            Spread::Few
        }
    }
}
