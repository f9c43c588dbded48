//! A coordinator's part in telling histories apart, and in finding the nodes after a restore.

use std::net::SocketAddr;

use nordlicht_core::message::member::{MemberMessage, Place};
use nordlicht_core::{ClusterMap, ClusterTime, Message, Mono, NodeId, NodeState, Outbox, Role};
use nordlicht_raft::TOGETHER;
use nordlicht_state::{Beginning, Command, Restore};

use super::Coordinator;
use super::background::Background;
use super::peers::Gossip;

impl<B: Background> Coordinator<B> {
    /// Whether the map's addresses of the coordinators may be out of date.
    pub fn seeks_coordinators(&self) -> bool {
        self.cluster().is_none_or(|cluster| cluster.map.settings.restored_to.is_some())
    }

    /// Whether it would know of an order that the other coordinators have confirmed without it: it is part of a
    /// majority, or most nodes have run since it last was, and show it their maps.
    pub fn has_watched(&self, now: Mono) -> bool {
        self.watched_until.is_some_and(|until| now.since(until) < TOGETHER) || self.have_nodes_watched(now)
    }

    /// For one that is starting, and knows the nodes only from its config.
    fn have_nodes_watched(&self, now: Mono) -> bool {
        let nodes =
            self.founding.iter().flat_map(|it| it.nodes.keys()).filter(|it| it.role != Role::Coordinator);
        let watching =
            nodes.clone().filter(|it| self.shown.has_watched(now, **it, self.timekeeper.in_majority));
        2 * watching.count() > nodes.count()
    }

    pub(super) fn hears_most_nodes(&self, now: Mono, map: &ClusterMap) -> bool {
        let nodes = map
            .nodes
            .iter()
            .filter(|(node, it)| node.role != Role::Coordinator && it.state != NodeState::Down);
        let heard = nodes.clone().filter(|(node, _)| self.liveness.is_heard(now, **node) == Some(true));
        2 * heard.count() > nodes.count()
    }

    pub(super) fn beginning(&self, now: Mono, at: ClusterTime, mut restore: Option<Restore>) -> Beginning {
        for (index, info) in restore.iter_mut().flat_map(|it| &mut it.coordinators).flatten() {
            let described =
                self.founding.as_ref().and_then(|it| it.nodes.get(&Role::Coordinator.node(*index)));
            described.inspect(|described| info.site.clone_from(&described.site));
        }
        // On a coordinator that lags, the highest may be explained yet.
        let shown = self.shown.lost().or(self.shown.unexplained()).unwrap_or(0);
        let behind_us = self.timekeeper.likely_time(now).map_or(0, |likely| likely.0.saturating_sub(at.0));
        let started = ClusterTime(at.0.saturating_sub(now.since(self.started).as_micros() as u64));
        Beginning {
            at,
            started,
            is_tentative: self.is_tentative(now),
            behind_us,
            step: self.step,
            shown,
            restore,
        }
    }

    /// Begins a new history if nodes have seen more than the log has, or once the time is sure.
    pub(super) fn keep_history(&mut self, now: Mono, time: ClusterTime, out: &mut Outbox) {
        let history = &self.state.history;
        let leads = self.leader == Some(self.me.index);
        let is_due = self.shown.lost().is_some()
            || leads
                && (self.shown.overdue(now).is_some()
                    || history.tentative_since.is_some() && !self.is_tentative(now));
        if is_due {
            self.insist(now, history.base, Command::Begin(self.beginning(now, time, None)), out);
        } else if let Some(command) = self.doubt_of_dates(now, time) {
            self.insist(now, self.state.settings_version(), command, out);
        }
    }

    /// What the leader keeps telling the places that a restore has taken coordinators from. Most of them may have been
    /// only cut off, and would go on granting leases.
    pub fn notices(&self) -> impl Iterator<Item = (NodeId, SocketAddr, Message)> {
        let history = &self.state.history;
        let former = history.former.iter().filter(|_| self.leader == Some(self.me.index));
        former.map(|&(index, address)| {
            let notice = Message::Member(MemberMessage::Replaced { restored: history.restored });
            (Role::Coordinator.node(index), address, notice)
        })
    }

    /// The same for the former relays, which only the public network may lead to.
    pub fn warn_former_relays(&self, now: Mono, out: &mut Outbox) {
        let Some(cluster) = self.cluster().filter(|_| self.leader == Some(self.me.index)) else { return };
        let (restored, mut places) =
            (self.restored_by_wall_clock(now), self.state.additions.former_relays.clone());
        places.retain(|place| cluster.map.nodes.values().all(|it| it.public != Some(*place)));
        for (relay, _) in cluster.map.with_role(Role::Relay).filter(|_| !places.is_empty()) {
            out.send(
                relay,
                Message::Member(MemberMessage::FormerRelays { restored, places: places.clone() }),
            );
        }
    }

    /// While the devices are with the old cluster, the time here stays at the backup's, and so do the versions.
    fn restored_by_wall_clock(&self, now: Mono) -> u64 {
        let times = self.timekeeper.likely_time(now).zip(self.time(now)).filter(|_| self.is_tentative(now));
        self.state.history.restored + times.map_or(0, |(likely, time)| likely.0.saturating_sub(time.0))
    }

    pub(super) fn on_replaced(&mut self, restored: u64) {
        if std::mem::replace(&mut self.replaced_at, restored) != restored && self.is_replaced() {
            tracing::error!(
                "the cluster has been restored on other machines, so this coordinator serves no more"
            );
        }
    }

    /// It ends if the coordinator gets that restore's log.
    pub(super) fn is_replaced(&self) -> bool {
        self.replaced_at > self.state.history.restored
    }

    /// Whether it has every order that has succeeded, as far as a majority has told it in the last moments.
    pub(super) fn is_current(&self, now: Mono) -> bool {
        let version = self.state.map_version();
        let is_no_newer = |voter| self.peers.recent(now, voter).map(|gossip| gossip.map_version <= version);
        self.voters().majority(is_no_newer) == Some(true)
    }

    /// False until the state has the coordinators that a restore puts in the place of the backup's.
    pub(super) fn knows_voters(&self) -> bool {
        let configured = self.start.restore.as_ref().and_then(|restore| restore.coordinators.as_ref());
        let replaces = configured.is_some_and(|it| !it.keys().eq(&self.state.epochs.voters.current));
        self.state.cluster.is_some() && (self.floor.is_some() || !replaces)
    }

    /// Whether a node that took the map could still find the coordinators. A backup's may name none that is left.
    pub(super) fn names_the_voters(&self) -> bool {
        let Some(cluster) = self.state.cluster.as_ref().filter(|_| self.knows_voters()) else { return false };
        let voters = self.state.raft_voters.iter().map(|index| Role::Coordinator.node(*index));
        voters.chain([self.me]).all(|node| cluster.map.nodes.contains_key(&node))
    }

    /// It has missed a restore or a rebuild, and is no member until it has set its log aside.
    pub(super) fn is_of_another_history(&self, gossip: &Gossip) -> bool {
        self.state.history.has_skipped(gossip.map_version)
            || gossip.founded.zip(self.state.epochs.founded()).is_some_and(|(theirs, own)| theirs != own)
    }

    /// Whether a node that `has` this place can be reached where the map says. After a restore, the map follows it.
    pub(super) fn is_in_place(
        &mut self,
        now: Mono,
        node: NodeId,
        boot: u64,
        has: Option<&Place>,
        out: &mut Outbox,
    ) -> bool {
        let Some(map) = self.cluster().map(|cluster| cluster.map.clone()) else { return true };
        let Some((has, listed)) = has.zip(map.nodes.get(&node)) else { return true };
        let is_reached = has.has_addresses_of(listed);
        if is_reached && has.site == listed.site {
            return true;
        }
        // One at the old address may have outlived the restore.
        if map.settings.restored_to.is_none()
            || !is_reached && self.liveness.is_heard(now, node) == Some(true)
        {
            self.liveness.on_wrong_place(node, boot, has, listed);
        } else {
            self.insist(now, map.version, Command::Located(node, has.clone()), out);
        }
        is_reached
    }
}
