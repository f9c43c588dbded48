//! Heartbeats, gossip and the other messages of membership.

use nordlicht_core::folder::needs_committing;
use nordlicht_core::member::HEARTBEAT;
use nordlicht_core::message::lease::Stamp;
use nordlicht_core::message::member::{Echo, MemberMessage};
use nordlicht_core::{ClusterTime, Message, Mono, NodeId, Outbox, Role};
use nordlicht_state::{Cluster, Command, Format};

use super::background::{Background, Job};
use super::peers::{Gossip, PeerMessage};
use super::planner::Input;
use super::{Coordinator, enrolment};

impl<B: Background> Coordinator<B> {
    pub(super) fn on_member(&mut self, now: Mono, from: NodeId, message: MemberMessage, out: &mut Outbox) {
        let state = self.state.clone();
        match (message, state.cluster.as_ref().filter(|_| self.serves_maps(now))) {
            (MemberMessage::Heartbeat(beat), _) => {
                // One that has less than before its start doubts its revocations.
                let wanted = self.version_for(from).max(beat.saved_version.min(state.map_version()));
                let is_in_place = self.is_in_place(now, from, beat.boot, beat.place.as_ref(), out);
                if is_in_place {
                    self.claims.on_heartbeat(now, from, &beat);
                }
                if is_in_place && self.is_admitted(from) && self.liveness.counts(now, from, beat.sent) {
                    self.liveness.on_heartbeat(now, from, beat.boot, from.role != Role::Gateway);
                    self.liveness.on_map_version(now, from, beat.map_version, wanted);
                }
                if state.unadopted.contains(&from) {
                    self.insist(now, state.unadopted.len() as u64, Command::Adopted(from), out);
                }
                self.shown.hear(now, from, beat.map_version, beat.saved_version, &state);
                self.node_changes.on_heartbeat(from, beat.map_version);
                if beat.wants_echo || self.timekeeper.sure_time(now).is_none() || beat.map_version < wanted {
                    let is_served = beat.map_version > 0
                        || !needs_committing(from.role)
                        || is_in_place && self.may_have_first_map(from);
                    self.echo(now, from, (beat.boot, beat.sent), if is_served { wanted } else { 0 }, out);
                }
            }
            (MemberMessage::Folder { boot, folder }, _) => self.claims.on_folder(from, boot, folder),
            (MemberMessage::FetchMap { held: None }, _) if !self.may_have_first_map(from) => {}
            (MemberMessage::Time { stamp, time, device_clocks }, _) if stamp.boot == self.boot => {
                self.timekeeper.on_told(from, stamp.clock, now, time, device_clocks);
            }
            (MemberMessage::NoDeviceClocks { stamp }, _)
                if stamp.boot == self.boot && from.role == Role::Relay =>
            {
                self.timekeeper.expect_no_device_clocks(now);
            }
            (MemberMessage::Rebooted { stamp, waiting }, _)
                if stamp.boot == self.boot && from.role == Role::Relay =>
            {
                self.timekeeper.on_rebooted(now, from, waiting);
            }
            (MemberMessage::Uptimes { stamp, page }, _)
                if stamp.boot == self.boot && from.role == Role::Relay =>
            {
                self.timekeeper.reboots.on_uptimes(now, &page);
            }
            (MemberMessage::LastSaved(page), _) if from.role == Role::Gateway => {
                self.timekeeper.reboots.on_last_saved(&page);
            }
            (MemberMessage::Saved { until }, _) if from.role == Role::Gateway => {
                self.timekeeper.on_saved(from, until);
            }
            (MemberMessage::Warned(warning), _) => {
                self.warnings.note_taken(from, warning);
                if self.floor.is_some() && self.leader == Some(self.me.index) {
                    self.warnings.on_answer(now, from, warning, &state, out);
                }
            }
            (MemberMessage::RaiseQuorums(raises), Some(_)) if from.role == Role::Controller => {
                self.on_raised_quorums(now, raises.iter().collect(), out)
            }
            (MemberMessage::Awake { since }, _) => self.shown.hear_awake(now, from, since),
            (MemberMessage::DevicesHad(versions), _) if from.role == Role::Relay => {
                self.shown.hear_of_devices(now, from, &versions, &state)
            }
            (MemberMessage::Leave { boot }, _) => self.liveness.on_leave(from, boot),
            (MemberMessage::Report(report), Some(_)) if self.floor.is_some() && self.is_admitted(from) => {
                self.liveness.on_report(now, from, &report);
                self.releases.insert(from, report.version);
                self.claims.on_report(from, &report);
                self.run(now, Job::Plan(Input::Report(from, Box::new(report))), out);
            }
            (MemberMessage::MayAdopt, Some(_)) => {
                let expected = state.format == Format::V1 || state.unadopted.contains(&from);
                let founded = state.epochs.founded().unwrap_or_default();
                out.send(from, Message::Member(MemberMessage::Adoption { founded, expected }));
            }
            (MemberMessage::FetchMap { held: Some(held) }, Some(_))
                if state.history.has_skipped(held.version) =>
            {
                out.send(from, Message::Member(MemberMessage::Outlived { map_version: held.version }));
            }
            (MemberMessage::FetchMap { held }, Some(_)) if !self.lags_behind(now, from) => {
                self.run(now, Job::SendMap { to: from, boot: self.liveness.last_boot(from), held }, out)
            }
            (MemberMessage::AskRoster { id, version, question }, Some(Cluster { roster, .. }))
                if version <= roster.version =>
            {
                self.run(now, Job::Answer { to: from, id, question, roster: roster.clone() }, out);
            }
            _ if from.role != Role::Coordinator => {}
            (MemberMessage::Echo(Echo { boot, sent, time: Some(time), .. }), _) if boot == self.boot => {
                self.timekeeper.on_sample(from.index, sent..now, time, false);
            }
            (MemberMessage::TentativeEcho(Echo { boot, sent, time: Some(time), .. }), _)
                if boot == self.boot =>
            {
                self.timekeeper.on_sample(from.index, sent..now, time, true);
            }
            (MemberMessage::Peer(bytes), _) => match PeerMessage::decode(&bytes) {
                Some(PeerMessage::Gossip(gossip)) => self.on_gossip(now, from, gossip, out),
                Some(PeerMessage::Knows { boot, format }) => self.peers.hear_format(from.index, boot, format),
                Some(PeerMessage::UnsavedStop(stop)) => self.on_unsaved_stop(now, from, stop, out),
                Some(PeerMessage::StopSettled(stop)) => self.unsaved_stop.on_settled(stop),
                Some(PeerMessage::Propose(command)) if self.leader == Some(self.me.index) => {
                    self.proposals.push(command)
                }
                _ => {}
            },
            _ => {}
        }
    }

    fn on_gossip(&mut self, now: Mono, from: NodeId, gossip: Gossip, out: &mut Outbox) {
        if self.is_of_another_history(&gossip) {
            return;
        }
        if self.is_in_place(now, from, gossip.boot, gossip.place.as_ref(), out) && !gossip.disk_failed {
            self.liveness.on_heartbeat(now, from, gossip.boot, gossip.caught_up);
        }
        self.timekeeper.on_guess(now, from.index, gossip.boot, gossip.guess);
        self.ceiling = self.ceiling.max(gossip.ceiling);

        self.echo(now, from, (gossip.boot, gossip.sent), self.state.map_version(), out);
        self.peers.hear(now, from.index, gossip);
        self.answer_requests(now, out);
    }

    /// Catching up needs the time. After a blackout, relays need the roster first, to get that from the devices.
    pub(super) fn serves_maps(&self, now: Mono) -> bool {
        let is_ready = self.floor.is_some() && !self.shown.has_missed_a_history();
        let needs_time = self.leader.is_some() && self.time(now).is_none() && self.names_the_voters();
        (is_ready || needs_time) && self.shown.lost().is_none()
    }

    /// A node that has restarted would take this map, and lose orders and enrolments that it had. If most
    /// coordinators have no later one, their logs have gone back, and [`super::Shown`] deals with that.
    pub(super) fn lags_behind(&self, now: Mono, node: NodeId) -> bool {
        self.shown.is_ahead(node) && !self.is_current(now)
    }

    fn echo(&self, now: Mono, to: NodeId, (boot, sent): (u64, Mono), offered: u64, out: &mut Outbox) {
        let map_version = if self.serves_maps(now) && !self.lags_behind(now, to) { offered } else { 0 };
        if let Some(time) = self.time(now).filter(|_| to.role == Role::Gateway && self.floor.is_some()) {
            enrolment::unchanged(&self.state, time).into_iter().for_each(|message| out.send(to, message));
        }
        if to.role == Role::Gateway && self.state.format < Format::V6 {
            out.send(to, Message::Member(MemberMessage::Upgraded));
        }
        let stamp = Stamp { boot: self.boot, clock: now };
        let kind = if self.is_tentative(now) { MemberMessage::TentativeEcho } else { MemberMessage::Echo };
        out.send(to, Message::Member(kind(Echo { boot, sent, time: self.time(now), stamp, map_version })));
    }

    /// Ten times a second, and at once when there is news.
    pub(super) fn gossip(&mut self, now: Mono, out: &mut Outbox) {
        let drafted = self.state.next_enrolment().and_then(|(id, is_drafted)| is_drafted.then_some(id));
        self.drafted.take_if(|(id, _)| Some(*id) != drafted);
        self.drafted = self.drafted.or(drafted.zip(self.time(now).map(ClusterTime::window)));
        let settings_in_force =
            if self.cluster().is_some() { self.grantor.settings_in_force(now) } else { 0 };
        let cluster = self.cluster();
        let opinion =
            cluster.map(|cluster| self.liveness.opinion(now, self.me, &cluster.map)).unwrap_or_default();
        let unchanged = self.peers.recent(now, self.me.index).is_some_and(|last| {
            (&last.opinion, last.settings_in_force, last.drafted, last.map_version)
                == (&opinion, settings_in_force, drafted, self.state.map_version())
        });
        if now < self.next_gossip && unchanged && self.time(now).is_some() {
            return;
        }
        let gossip = Gossip {
            boot: self.boot,
            sent: now,
            guess: self.timekeeper.guess(now),
            caught_up: cluster.is_some(),
            would_rebuild: self.founding.as_ref().is_some_and(|it| it.archived.is_some()),
            disk_failed: self.disk_failed,
            founded: self.state.epochs.founded(),
            map_version: self.state.map_version(),
            place: self.place.clone(),
            ceiling: self.ceiling,
            voters_version: self.state.epochs.voters.version,
            settings_in_force,
            drafted,
            opinion,
        };
        let (boot, format) = (self.boot, Format::NEWEST);
        let knows = (self.state.format < format).then_some(PeerMessage::Knows { boot, format });
        let messages = knows.into_iter().chain([PeerMessage::Gossip(gossip.clone())]).map(|it| it.encode());
        let others: Vec<NodeId> = match self.state.cluster.as_ref().filter(|_| self.knows_voters()) {
            Some(cluster) => cluster.map.with_role(Role::Coordinator).map(|(node, _)| node).collect(),
            None => self.first_voters.members().map(|index| Role::Coordinator.node(index)).collect(),
        };
        for message in messages {
            others.iter().filter(|node| **node != self.me).for_each(|node| out.send(*node, message.clone()));
        }
        self.peers.hear_format(self.me.index, boot, format);
        self.peers.hear(now, self.me.index, gossip);
        self.next_gossip = now + HEARTBEAT;
    }
}
