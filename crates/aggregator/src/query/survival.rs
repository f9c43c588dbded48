//! What the loss of some nodes would cost, as the cluster stands: those of a site, or the one that is to be restarted.

use std::collections::BTreeSet;

use nordlicht_api::reply::SiteLoss;
use nordlicht_core::message::member::{GatewayReport, Report};
use nordlicht_core::{NodeId, NodeState, Owners, Placement, Role};
use nordlicht_wire::{FeederId, RegionId};

use crate::{Copies, View};

/// The relays that each feeder hears. Thousands of feeders share a few.
pub(super) type RelayPairs = BTreeSet<[Option<u16>; 2]>;

/// The cluster without the nodes that are lost.
pub(super) struct Rest<'a, F> {
    view: &'a View,
    is_lost: F,
}

impl View {
    pub fn site_losses(&self, copies: &Copies) -> Vec<SiteLoss> {
        let (sites, pairs) =
            (BTreeSet::from_iter(self.map.nodes.values().map(|info| &info.site)), self.relay_pairs(|_| true));
        let loss = |site: &String| {
            let rest = self.without(|node| self.map.nodes.get(&node).is_some_and(|it| it.site == *site));
            let has_copy = |gateway| copies.is_present(gateway) && rest.has(Role::Gateway.node(gateway));
            SiteLoss {
                site: site.clone(),
                readings_survive: copies.has_all_without(|gateway| !has_copy(gateway)),
                acks_survive: Some(rest.keeps_a_pair()),
                leases_survive: rest.keeps_leases(),
                relays_survive: rest.keeps_relays(&pairs),
                history_survives: rest.keeps_history(),
            }
        };
        sites.into_iter().map(loss).collect()
    }

    pub(super) fn without<F: Fn(NodeId) -> bool>(&self, is_lost: F) -> Rest<'_, F> {
        Rest { view: self, is_lost }
    }

    /// A feeder that is not believed is taken to hear both.
    pub(super) fn relay_pairs(&self, is_believed: impl Fn(FeederId) -> bool) -> RelayPairs {
        let relays =
            self.map.with_role(Role::Relay).filter_map(|(relay, _)| Some((relay.index, self.report(relay)?)));
        let unheard =
            BTreeSet::from_iter(relays.flat_map(|(relay, report)| {
                report.reached.unreached.iter().map(move |feeder| (relay, *feeder))
            }));
        let heard = |(feeder, placement): (FeederId, &Placement)| {
            placement
                .relays
                .map(|relay| (!unheard.contains(&(relay, feeder)) || !is_believed(feeder)).then_some(relay))
        };
        let mut pairs = BTreeSet::new();
        pairs.extend((0..=FeederId::MAX).zip(&self.map.placements).map(heard));
        pairs
    }
}

impl<F: Fn(NodeId) -> bool> Rest<'_, F> {
    pub fn keeps_leases(&self) -> bool {
        let hears_majority = |report: &Report| {
            let heard =
                self.left(Role::Coordinator).filter(|it| !report.unheard_coordinators.contains(&it.index));
            2 * heard.count() > self.staying(Role::Coordinator).count()
        };
        [Role::Coordinator, Role::Controller].into_iter().all(|role| self.reports(role).any(hears_majority))
    }

    pub fn keeps_relays(&self, pairs: &RelayPairs) -> bool {
        // A controller that stands by for none of a relay's regions doesn't try it.
        let tried =
            BTreeSet::from_iter(self.reports(Role::Controller).flat_map(|it| it.peers.iter().copied()));
        let is_cut_off = |relay| tried.contains(&(relay, false)) && !tried.contains(&(relay, true));
        let is_deaf = |relay| self.view.cluster.relays.is_deaf(self.view.now, relay);
        let relays = self.view.map.with_role(Role::Relay).filter(|it| self.has(it.0)).map(|it| it.0.index);
        let serving = BTreeSet::from_iter(relays.filter(|it| !is_deaf(*it) && !is_cut_off(*it)));
        pairs.iter().all(|pair| pair.iter().flatten().any(|it| serving.contains(it)))
    }

    /// Whether two gateways are left that can save, and are seen to reach each other. They could ack readings together.
    pub fn keeps_a_pair(&self) -> bool {
        let Self { view, .. } = self;
        let hears = |one, other: NodeId| {
            // A report that names no neighbours says nothing against them.
            let greets = |node| view.report(node).is_some_and(|it| !it.peers.is_empty());
            let is_greeted = view.report(one).is_some_and(|it| it.peers.contains(&(other.index, true)));
            let is_answered = |it: &GatewayReport| !it.unreachable.contains(&other);
            view.gateway_report(one).is_some_and(is_answered)
                && (is_greeted || !(greets(one) && greets(other)))
        };
        let machine = |node: NodeId| view.map.nodes[&node].peer.ip();
        let are_apart = |one, other| {
            machine(one) != machine(other)
                || view.map.with_role(Role::Gateway).all(|it| machine(it.0) == machine(one))
        };
        let pair =
            |one, other| one < other && are_apart(one, other) && hears(one, other) && hears(other, one);
        let can_save = |it: &GatewayReport| !(it.disk_failed || it.is_cramped || it.is_stalled());
        let saving = Vec::from_iter(
            self.left(Role::Gateway).filter(|it| view.gateway_report(*it).is_some_and(can_save)),
        );
        saving.iter().any(|one| saving.iter().any(|other| pair(*one, *other)))
    }

    fn keeps_history(&self) -> bool {
        let has_history = |(region, owners): (RegionId, &Owners)| {
            let is_lost = |it: &&u16| (self.is_lost)(Role::Aggregator.node(**it));
            let lost = Vec::from_iter(owners.serving.iter().chain(&owners.leaving).filter(is_lost));
            owners.serving.iter().map(|it| Role::Aggregator.node(*it)).filter(|it| self.has(*it)).any(
                |node| {
                    let report =
                        self.view.report(node).and_then(|it| it.aggregator.as_ref()?.regions.get(&region));
                    report
                        .is_some_and(|it| it.ready && lost.iter().all(|lost| it.fetched_from.contains(lost)))
                },
            )
        };
        (0..=RegionId::MAX).zip(&self.view.map.owners).all(has_history)
    }

    fn has(&self, node: NodeId) -> bool {
        // Without a majority of working disks, the map can't mark such a coordinator as down.
        !(self.is_lost)(node)
            && self.view.map.nodes.get(&node).is_some_and(|info| info.state != NodeState::Down)
            && self.view.report(node).is_some_and(|report| !report.disk_failed)
    }

    fn staying(&self, role: Role) -> impl Iterator<Item = NodeId> {
        self.view
            .map
            .with_role(role)
            .filter(|(_, info)| info.state != NodeState::Draining)
            .map(|(node, _)| node)
    }

    fn left(&self, role: Role) -> impl Iterator<Item = NodeId> {
        self.staying(role).filter(|node| self.has(*node))
    }

    fn reports(&self, role: Role) -> impl Iterator<Item = &Report> {
        self.left(role).filter_map(|node| self.view.report(node))
    }
}
