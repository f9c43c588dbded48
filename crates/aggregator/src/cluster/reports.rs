//! What the other nodes have last said of themselves.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use nordlicht_core::catalogue::{Catalogue, Replica, Update};
use nordlicht_core::deaf_relays::DeafRelays;
use nordlicht_core::folder::Wait;
use nordlicht_core::message::admin::Overview;
use nordlicht_core::message::member::Report;
use nordlicht_core::message::sealed::SealedMessage;
use nordlicht_core::time::TimeBounds;
use nordlicht_core::{ClusterMap, Message, Mono, NodeId, NodeState, Outbox, Role};
use nordlicht_wire::Window;

use crate::cluster::copies::Copies;
use crate::cluster::currency::{Currency, moved_from};
use crate::cluster::service::Service;

/// What a node said longer ago than this is no longer believed.
pub const FRESH: Duration = Duration::from_secs(2);

const FRESH_OVERVIEW: Duration = Duration::from_millis(700);

/// For how long the copies of a gateway count after its last report.
const FRESH_COPIES: Duration = Duration::from_secs(1);

/// A gateway reports four times a second, so it has missed one by then.
const UNHEARD_AFTER: Duration = Duration::from_millis(600);

const FETCH_AGAIN_AFTER: Duration = Duration::from_millis(300);

#[derive(Clone, Default)]
pub struct Cluster {
    /// Each with the earliest that it can have been made: it may have waited in a socket.
    pub reports: BTreeMap<NodeId, (Mono, Arc<Report>)>,
    /// Those with a gateway's part, which has no counters, and when they came.
    pub gateways: BTreeMap<NodeId, (Mono, Arc<Report>)>,
    /// The earliest that each of those can have been made.
    made: BTreeMap<NodeId, Mono>,
    pub overviews: BTreeMap<NodeId, (Mono, Arc<Overview>)>,
    /// Why the leader gives these nodes no map, and when it last said so.
    pub waits: BTreeMap<NodeId, (Mono, Wait)>,
    pub catalogue: Replica,
    pub currency: Currency,
    pub relays: DeafRelays,
    pub service: Service,
    /// No page of it is asked for before this.
    pub next_fetch: Mono,
}

impl Cluster {
    pub fn on_report(&mut self, (now, made): (Mono, Mono), from: NodeId, report: Report) {
        if report.gateway.is_some() {
            self.made.insert(from, made);
            self.gateways.insert(from, (now, Arc::new(report)));
        } else {
            self.reports.insert(from, (made, Arc::new(report)));
        }
    }

    /// Why a node that runs gets no map. A report since then shows that the wait is over.
    pub fn wait(&self, now: Mono, node: NodeId) -> Option<&Wait> {
        let (told, wait) = self.waits.get(&node)?;
        let is_over = self.reports.get(&node).is_some_and(|(heard, _)| heard > told);
        (now.since(*told) < FRESH && !is_over).then_some(wait)
    }

    pub fn watch_relays(&mut self, now: Mono, from: NodeId, report: &Report, map: &ClusterMap) {
        self.service.on_report(now, from, report, map);
        report.gateway.iter().for_each(|gateway| self.relays.on_readings(now, gateway, map));
        if from.role == Role::Relay {
            self.relays.on_report(now, from.index, report);
        }
    }

    pub fn on_overview(
        &mut self,
        now: Mono,
        from: NodeId,
        overview: Overview,
        map: Option<&Arc<ClusterMap>>,
        out: &mut Outbox,
    ) {
        if now >= self.next_fetch && self.catalogue().is_none_or(|it| it.version < overview.catalogue_version)
        {
            self.fetch_catalogue(now, from, out);
        }
        let ours = self.catalogue().zip(map).map(|(catalogue, map)| [catalogue.version, map.version]);
        self.currency.on_overview(from, &overview, ours);
        self.overviews.insert(from, (now, Arc::new(overview)));
    }

    pub fn on_catalogue(&mut self, now: Mono, from: NodeId, update: Update, out: &mut Outbox) {
        let is_last = update.is_last();
        match (self.catalogue.on_update(update), is_last) {
            (true, true) => self.next_fetch = now,
            (true, false) => self.fetch_catalogue(now, from, out),
            (false, _) => {}
        }
    }

    fn fetch_catalogue(&mut self, now: Mono, from: NodeId, out: &mut Outbox) {
        self.next_fetch = now + FETCH_AGAIN_AFTER;
        out.send(from, Message::Sealed(SealedMessage::FetchCatalogue(self.catalogue.cursor())));
    }

    pub fn catalogue(&self) -> Option<&Catalogue> {
        self.catalogue.catalogue()
    }

    pub fn copies(&self, (now, time): (Mono, TimeBounds), map: &Arc<ClusterMap>) -> Copies {
        let running = map.with_role(Role::Gateway).filter(|(_, info)| info.state != NodeState::Down);
        let reports = running.filter_map(|(node, _)| {
            let (heard, report) = self.gateways.get(&node)?;
            (now.since(*heard) < FRESH_COPIES).then(|| (node.index, report.clone()))
        });
        let mut copies = Copies::new(map.clone(), self.catalogue.clone(), reports);
        (copies.current_at, copies.unmoved_until) =
            (self.currency.at(), self.unmoved_until(map, (now, time)));
        copies
    }

    /// See [`moved_from`]. It goes by all gateways' reports, since a feeder may have gone to any.
    pub fn moved_from(&self, map: &ClusterMap, (now, time): (Mono, TimeBounds)) -> Window {
        let is_heard = |gateway| {
            self.had_no_newer_map_at(Role::Gateway.node(gateway), map)
                .is_some_and(|at| now.since(at) < UNHEARD_AFTER)
        };
        moved_from(map, self.currency.at().window()..time.latest.window(), is_heard).unwrap_or(Window::NEVER)
    }

    /// Until this time, no pair that the map doesn't name has acked anything. Either the coordinators had no newer map
    /// then, or at most one gateway had.
    pub fn unmoved_until(&self, map: &ClusterMap, (now, time): (Mono, TimeBounds)) -> Mono {
        let each = map.with_role(Role::Gateway).map(|(gateway, _)| self.had_no_newer_map_at(gateway, map));
        let mut times = Vec::from_iter(each.map(Option::unwrap_or_default));
        times.sort_unstable();
        time.no_later_than(self.currency.at(), now).max(times.get(1).copied().unwrap_or(Mono(u64::MAX)))
    }

    fn had_no_newer_map_at(&self, gateway: NodeId, map: &ClusterMap) -> Option<Mono> {
        let report = self.gateways.get(&gateway)?.1.gateway.as_ref()?;
        self.made.get(&gateway).copied().filter(|_| report.map_version <= map.version)
    }

    pub fn fresh_overviews(&self, now: Mono) -> impl Iterator<Item = (NodeId, &Overview)> {
        let fresh = self.overviews.iter().filter(move |(_, (at, _))| now.since(*at) < FRESH_OVERVIEW);
        fresh.map(|(node, (_, overview))| (*node, &**overview))
    }

    pub fn forget_strangers(&mut self, map: &ClusterMap) {
        self.reports.retain(|node, _| map.nodes.contains_key(node));
        self.gateways.retain(|node, _| map.nodes.contains_key(node));
        self.made.retain(|node, _| map.nodes.contains_key(node));
        self.overviews.retain(|node, _| map.nodes.contains_key(node));
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_core::message::lease::Voters;
    use nordlicht_core::message::member::GatewayReport;
    use nordlicht_core::{ClusterTime, NodeInfo, Settings};

    use super::*;

    #[test]
    fn an_owner_that_is_cut_off_with_this_aggregator_vouches_for_nothing() {
        let (peer, site) = (([127, 0, 0, 1], 1).into(), String::new());
        let info = NodeInfo { peer, public: None, site, state: NodeState::Up };
        let nodes = (0..3).map(|it| (Role::Gateway.node(it), info.clone())).collect();
        let (settings, (placements, owners)) = (Settings::new(1, Default::default()), Default::default());
        let map = ClusterMap { version: 1, nodes, placements, owners, roster_version: 1, settings };
        let [cut, now] = [1000, 1003].map(|second| ClusterTime(second * 1_000_000));
        let moved_from = |confirmed, others| {
            let (mut cluster, leader) = (Cluster::default(), Role::Coordinator.node(0));
            let voters = Voters { current: vec![0], ..Voters::default() };
            let overview = Overview { leader: Some(leader), time: confirmed, voters, ..Overview::default() };
            cluster.currency.on_overview(leader, &overview, Some([1; 2]));
            for (index, (time, map_version)) in (0..).zip([(now, 1), others, others]) {
                let gateway = Some(GatewayReport { time, map_version, ..GatewayReport::default() });
                cluster.on_report(
                    (Mono(now.0), Mono(time.0)),
                    Role::Gateway.node(index),
                    Report { gateway, ..Report::default() },
                );
            }
            cluster.moved_from(&map, (Mono(now.0), TimeBounds { earliest: now, latest: now }))
        };
        assert_eq!([moved_from(now, (cut, 1)), moved_from(cut, (now, 1))], [Window::NEVER; 2]);
        // The horizon, the time to settle and a clock's error are 3,210 windows, and it goes back to a span's start.
        let with_backlogs = cut.window().minus(3250);
        assert_eq!([moved_from(cut, (cut, 1)), moved_from(cut, (now, 2))], [with_backlogs; 2]);
    }
}
