//! What the loss of each site would cost, as the cluster stands.

use std::collections::BTreeSet;

use nordlicht_api::reply::SiteLoss;
use nordlicht_core::message::member::Report;
use nordlicht_core::{NodeId, NodeState, Owners, Placement, Role};
use nordlicht_wire::{FeederId, RegionId};

use crate::{Copies, View};

impl View {
    pub fn site_losses(&self, copies: &Copies) -> Vec<SiteLoss> {
        let sites = BTreeSet::from_iter(self.map.nodes.values().map(|info| &info.site));
        let relays =
            self.map.with_role(Role::Relay).filter_map(|(relay, _)| Some((relay.index, self.report(relay)?)));
        let unheard =
            BTreeSet::from_iter(relays.flat_map(|(relay, report)| {
                report.reached.unreached.iter().map(move |feeder| (relay, *feeder))
            }));
        let heard = |(feeder, placement): (FeederId, &Placement)| {
            placement.relays.map(|relay| (!unheard.contains(&(relay, feeder))).then_some(relay))
        };
        let mut pairs = BTreeSet::new();
        pairs.extend((0..=FeederId::MAX).zip(&self.map.placements).map(heard));
        sites.into_iter().map(|site| self.site_loss(site, copies, &pairs)).collect()
    }

    /// `pairs` has the relays that each feeder hears. Thousands of feeders share a few.
    fn site_loss(&self, site: &str, copies: &Copies, pairs: &BTreeSet<[Option<u16>; 2]>) -> SiteLoss {
        // Without a majority of working disks, the map can't mark such a coordinator as down.
        let can_write = |report: &Report| !report.disk_failed;
        let is_left = |node: NodeId| {
            let is_elsewhere =
                |info: &nordlicht_core::NodeInfo| info.site != site && info.state != NodeState::Down;
            self.map.nodes.get(&node).is_some_and(is_elsewhere) && self.report(node).is_some_and(can_write)
        };
        let has_copy = |gateway: &u16| copies.is_present(*gateway) && is_left(Role::Gateway.node(*gateway));
        let staying = |role| self.map.with_role(role).filter(|(_, info)| info.state != NodeState::Draining);
        let left = |role| staying(role).map(|(node, _)| node).filter(|node| is_left(*node));
        let reports = |role| left(role).filter_map(|node| self.report(node));
        let controllers = Vec::from_iter(reports(Role::Controller));
        let hears_majority = |report: &Report| {
            let heard = left(Role::Coordinator).filter(|it| !report.unheard_coordinators.contains(&it.index));
            2 * heard.count() > staying(Role::Coordinator).count()
        };
        // A controller that stands by for none of a relay's regions doesn't try it.
        let tried = || controllers.iter().flat_map(|it| it.relays.iter().copied());
        let unreached = BTreeSet::from_iter(tried().filter(|it| !it.1).map(|it| it.0));
        let is_cut_off = |relay| unreached.contains(&relay) && !tried().any(|it| it == (relay, true));
        let serves = |relay| {
            is_left(Role::Relay.node(relay))
                && !self.cluster.relays.is_deaf(self.now, relay)
                && !is_cut_off(relay)
        };
        let has_history = |(region, owners): (RegionId, &Owners)| {
            let is_there = |it: &&u16| {
                self.map.nodes.get(&Role::Aggregator.node(**it)).is_some_and(|it| it.site == site)
            };
            let lost = Vec::from_iter(owners.serving.iter().chain(&owners.leaving).filter(is_there));
            owners.serving.iter().map(|it| Role::Aggregator.node(*it)).filter(|it| is_left(*it)).any(|node| {
                let report = self.report(node).and_then(|it| it.aggregator.as_ref()?.regions.get(&region));
                report.is_some_and(|it| it.ready && lost.iter().all(|lost| it.fetched_from.contains(lost)))
            })
        };
        SiteLoss {
            site: site.to_owned(),
            readings_survive: copies.has_all_without(|gateway| !has_copy(&gateway)),
            leases_survive: [Role::Coordinator, Role::Controller]
                .into_iter()
                .all(|role| reports(role).any(hears_majority)),
            relays_survive: pairs.iter().all(|pair| pair.iter().flatten().copied().any(serves)),
            history_survives: (0..=RegionId::MAX).zip(&self.map.owners).all(has_history),
        }
    }
}
