//! The coordinator as a state machine: messages and applied state in, messages and proposals out.

mod lineage;

use std::sync::Arc;
use std::time::Duration;

use nordlicht_core::member::HEARTBEAT;
use nordlicht_core::message::admin::{AdminMessage, Overview};
use nordlicht_core::message::lease::{LeaseMessage, Request, Stamp, Voters};
use nordlicht_core::message::member::{Echo, MemberMessage, Place};
use nordlicht_core::message::sealed::SealedMessage;
use nordlicht_core::{ClusterTime, Message, Mono, NodeId, Outbox, Role, WallTime};
use nordlicht_lease::{Grant, Grantor, Promised, Terms};
use nordlicht_wire::{Epoch, RegionId, VerifyingKey, Window};

use crate::absences::Absences;
use crate::background::{Background, Job, Worker};
use crate::duties::{ProposalGate, Succession};
use crate::history::Thresholds;
use crate::node_changes::NodeChanges;
use crate::notices::{self, Notices};
use crate::partings::Partings;
use crate::peers::{Gossip, PeerMessage, Peers};
use crate::planner::{Input, Round};
use crate::requests::{Context, Requests, Spread};
use crate::shown::{Seen, Shown};
use crate::state::{Cluster, Command, Format, Founding, Restore, State, Step};
use crate::timekeeper::{TimeMark, Timekeeper};
use crate::warnings::Warnings;
use crate::watch::{Liveness, Opinion};

/// How often [`Coordinator::tick`] should be called.
pub const TICK: Duration = Duration::from_millis(20);
const OVERVIEW_EVERY: Duration = Duration::from_millis(200);
const COMPLAIN_EVERY: Duration = Duration::from_secs(5);

pub struct Setup {
    pub me: NodeId,
    pub boot: u64,
    /// Those to ask until the log names them.
    pub coordinators: Vec<NodeId>,
    /// What the cluster starts with, if the log turns out not to say.
    pub founding: Option<Arc<Founding>>,
    pub token_key: VerifyingKey,
    pub wall: WallTime,
    /// The last that was saved, or the default.
    pub mark: TimeMark,
    pub thresholds: Thresholds,
}

/// What the coordinators found when this one joined the log.
#[derive(Clone, Debug, Default)]
pub struct Start {
    /// None was running, so a new history begins.
    pub begins: bool,
    pub restore: Option<Restore>,
}

pub struct Coordinator<B = Worker> {
    /// For the log, which may lose or repeat them. The driver drains this after every call.
    pub proposals: Vec<Command>,
    /// First promises. The driver drains this before it sends the replies.
    pub grants: Vec<Grant>,
    /// The driver sets this before it names a leader.
    pub start: Start,
    /// None unless it has a socket.
    pub place: Option<Place>,
    /// Its disk takes no writes. It still grants leases, and counts as down.
    pub disk_failed: bool,
    /// If it founds the cluster, an earlier one may have had the same keys.
    pub may_follow: bool,
    pub background: B,
    me: NodeId,
    boot: u64,
    started: Mono,
    first_voters: Voters,
    founding: Option<Arc<Founding>>,
    state: Arc<State>,
    term: u64,
    leader: Option<u16>,
    /// Known once this boot is in the log, which is when the coordinator has caught up.
    floor: Option<Epoch>,
    /// The cluster's age when a tentative time ended. Until then, the age was no bound on earlier epochs.
    late_floor: Epoch,
    /// The time at the last tick, if it was tentative.
    tentative: Option<(ClusterTime, Mono)>,
    step: Option<Step>,
    /// The version of a restore that has put another in its place.
    replaced_at: u64,
    ceiling: Epoch,
    shown: Shown,
    /// Up to when it has been part of a majority, or has heard most nodes without a break since.
    watched_until: Option<Mono>,
    grantor: Grantor,
    promised: Promised,
    timekeeper: Timekeeper,
    liveness: Liveness,
    absences: Absences,
    partings: Partings,
    notices: Notices,
    warnings: Warnings,
    node_changes: NodeChanges,
    peers: Peers,
    requests: Requests,
    succession: Succession,
    start_pace: ProposalGate,
    reserve_pace: ProposalGate,
    adoption_pace: ProposalGate,
    voters_pace: ProposalGate,
    enrolment_pace: ProposalGate,
    history_pace: ProposalGate,
    address_pace: ProposalGate,
    known_pace: ProposalGate,
    next_gossip: Mono,
    next_complaint: Mono,
    /// The enrolment that it has told the others it can apply, and since when.
    drafted: Option<(u64, Window)>,
    overview: (Mono, Overview),
}

impl Coordinator {
    /// One that does all its jobs itself.
    pub fn new(now: Mono, setup: Setup) -> Self {
        Self::with(now, Worker::new(setup.thresholds), setup)
    }
}

impl<B: Background> Coordinator<B> {
    pub fn with(now: Mono, background: B, setup: Setup) -> Self {
        let Setup { me, boot, .. } = setup;
        let current = setup.coordinators.iter().map(|node| node.index).collect();
        Self {
            proposals: Vec::new(),
            grants: Vec::new(),
            start: Start::default(),
            place: None,
            disk_failed: false,
            may_follow: false,
            me,
            boot,
            started: now,
            first_voters: Voters { current, ..Voters::default() },
            founding: setup.founding,
            state: Arc::default(),
            term: 0,
            leader: None,
            floor: None,
            late_floor: Epoch(0),
            tentative: None,
            step: None,
            replaced_at: 0,
            ceiling: Epoch(0),
            shown: Shown::default(),
            watched_until: None,
            grantor: Grantor::new(now, boot),
            promised: Promised::new(now),
            timekeeper: Timekeeper::new(me.index, now, setup.wall, setup.mark),
            liveness: Liveness::default(),
            absences: Absences::new(setup.thresholds.repair_after),
            partings: Partings::default(),
            notices: Notices::default(),
            warnings: Warnings::default(),
            node_changes: NodeChanges::default(),
            background,
            peers: Peers::default(),
            requests: Requests::new(setup.token_key),
            succession: Succession::default(),
            start_pace: ProposalGate::default(),
            reserve_pace: ProposalGate::default(),
            adoption_pace: ProposalGate::default(),
            voters_pace: ProposalGate::default(),
            enrolment_pace: ProposalGate::default(),
            history_pace: ProposalGate::default(),
            address_pace: ProposalGate::default(),
            known_pace: ProposalGate::default(),
            next_gossip: now,
            next_complaint: now,
            drafted: None,
            overview: (now, Overview::default()),
        }
    }

    /// The state after the entries that have been applied so far.
    pub fn on_state(&mut self, now: Mono, state: Arc<State>, out: &mut Outbox) {
        let announced = self.cluster().map(|cluster| cluster.map.version);
        self.floor = state.epochs.floor(self.me.index, self.boot);
        self.ceiling = self.ceiling.max(state.epochs.ceiling);
        let old = std::mem::replace(&mut self.state, state.clone());
        self.shown.on_state(&state);
        self.node_changes.on_state(&state);
        self.requests.on_state(&self.state);
        self.answer_requests(now, out);
        self.run(now, Job::KeepMap(state.clone()), out);
        if let Some((old, new)) =
            old.cluster.as_ref().zip(state.cluster.as_ref()).filter(|_| announced.is_some())
        {
            self.partings.on_placements(now, &old.map.placements, &new.map.placements);
        }
        if state.next_enrolment().is_some_and(|(_, is_drafted)| !is_drafted) {
            self.run(now, Job::DraftEnrolment(state.clone()), out);
        }
        if old.staged_rows() > state.staged_rows() {
            self.run(now, Job::Discard(old), out);
        }
        if let Some(cluster) = state.cluster.as_ref().filter(|_| self.floor.is_some()) {
            self.founding = None;
            self.absences.on_cluster(now, cluster);
            self.run(now, Job::Plan(Input::State(state.clone())), out);
            let map_version = cluster.map.version;
            let others = cluster.map.nodes.keys().filter(|node| node.role != Role::Coordinator);
            for &node in others.filter(|_| announced != Some(map_version)) {
                out.send(node, Message::Member(MemberMessage::Changed { map_version }));
            }
        }
    }

    pub fn on_leader(&mut self, term: u64, leader: Option<u16>) {
        (self.term, self.leader) = (term, leader);
    }

    pub fn on_message(&mut self, now: Mono, from: NodeId, message: Message, out: &mut Outbox) {
        match message {
            Message::Member(MemberMessage::Replaced { restored }) if from.role == Role::Coordinator => {
                self.on_replaced(restored)
            }
            _ if self.is_replaced() => {}
            Message::Lease(LeaseMessage::Request(request)) => self.on_lease_request(now, from, &request, out),
            Message::Member(message) => self.on_member(now, from, message, out),
            Message::Sealed(SealedMessage::ArchiveHad(version)) if from.role == Role::Aggregator => {
                self.shown.hear_of_archive(version, &self.state);
            }
            Message::Sealed(message) if self.floor.is_some() => {
                self.run(now, Job::Plan(Input::Sealed(from, Box::new(message))), out)
            }
            Message::Enrolment(message) if self.floor.is_some() && self.leader == Some(self.me.index) => {
                self.notices.on_message(now, from, &message, &self.state, out)
            }
            Message::Admin(message) => {
                let parting_relays =
                    self.cluster().map_or_else(Vec::new, |it| self.partings.running(now, &it.map));
                let is_current = self.is_current(now);
                let context = self.time(now).filter(|_| self.floor.is_some()).map(|time| Context {
                    state: &self.state,
                    time,
                    token_time: self.timekeeper.likely_time(now).unwrap_or(time),
                    has_leader: self.leader.is_some(),
                    is_current,
                    lease_holders: self.grantor.leases(now).map(|lease| lease.holder).collect(),
                    parting_relays,
                    absences: &self.absences,
                });
                if let Some(command) = self.requests.on_message(now, from, message, context, out) {
                    self.propose(command, out);
                }
                self.answer_requests(now, out);
            }
            _ => {}
        }
    }

    pub fn tick(&mut self, now: Mono, out: &mut Outbox) {
        if self.is_replaced() {
            return;
        }
        self.liveness.tick(now);
        let voters = self.voters().clone();
        self.keep_time(now, &voters);
        self.gossip(now, out);
        self.answer_requests(now, out);
        let Some(time) = self.time(now) else { return };
        let state = self.state.clone();
        let caught_up = self.floor.is_some();
        let Some(cluster) = state.cluster.as_ref().filter(|_| caught_up) else {
            return self.join(now, time, caught_up, out);
        };
        self.keep_history(now, time, out);
        if voters.majority(|voter| self.peers.recent(now, voter).map(|gossip| gossip.caught_up)) == Some(true)
        {
            self.timekeeper.in_majority = time;
            self.watched_until = Some(now);
        } else if self.has_watched(now) && self.hears_most_nodes(now, &cluster.map) {
            self.watched_until = Some(now);
        }
        let used = self.grantor.used().max(self.late_floor);
        if state.epochs.runs_low(used) && self.reserve_pace.take(now, state.epochs.ceiling.0) {
            self.propose(Command::Reserve { used }, out);
        }
        if self.leader == Some(self.me.index) {
            self.lead(now, time, cluster, &voters, out);
        }
        self.send_overview(now, time, cluster, out);
    }

    pub fn time(&self, now: Mono) -> Option<ClusterTime> {
        self.timekeeper.time(now)
    }

    /// Whether it has a time that may be far behind, since no device has been heard after a blackout.
    pub fn is_tentative(&self, now: Mono) -> bool {
        self.time(now).is_some() && self.timekeeper.sure_time(now).is_none()
    }

    /// Cluster time follows the coordinators' wall clocks. Tell it this one's about as often as it ticks.
    pub fn on_wall_clock(&mut self, now: Mono, wall: WallTime) {
        self.timekeeper.on_wall_clock(now, wall);
    }

    /// How far cluster time is ahead of the majority's wall clocks, and of this coordinator's.
    pub fn offsets_us(&self, now: Mono) -> [Option<i64>; 2] {
        self.timekeeper.offsets_us(now, self.voters())
    }

    /// What to save, every [`crate::timekeeper::MARK_EVERY`], for the next start.
    pub fn mark(&self, now: Mono, wall: WallTime) -> Option<TimeMark> {
        // With a mark, the next start would wait for devices, and relays hear none before the founding.
        self.timekeeper.mark(now, wall).filter(|_| self.state.cluster.is_some() || self.timekeeper.has_run())
    }

    /// Since when it has been ready to apply the next enrolment. The leader proposes that once most are.
    pub fn enrolment_ready(&self) -> Option<Window> {
        self.drafted.map(|(_, since)| since)
    }

    pub fn seen(&self) -> Seen {
        self.shown.seen
    }

    pub fn voters(&self) -> &Voters {
        if self.knows_voters() { &self.state.epochs.voters } else { &self.first_voters }
    }

    /// None until this coordinator has caught up.
    pub fn cluster(&self) -> Option<&Cluster> {
        self.state.cluster.as_ref().filter(|_| self.floor.is_some())
    }

    pub fn has_heard(&self, now: Mono, coordinator: u16, within: Duration) -> bool {
        self.peers.has_heard(now, coordinator, within)
    }

    fn hears_majority(&self, now: Mono) -> bool {
        self.voters().majority(|voter| self.peers.recent(now, voter).map(drop)).is_some()
    }

    fn keep_time(&mut self, now: Mono, voters: &Voters) {
        let serving = self.state.cluster.as_ref().filter(|_| self.leader.is_some());
        if serving.is_some_and(|cluster| cluster.stocked.is_empty()) {
            self.timekeeper.expect_no_device_clocks(now);
        }
        self.timekeeper.tick(now, voters, serving);
        let Some(time) = self.time(now) else { return };
        let tentative = self.is_tentative(now).then_some((time, now));
        match (std::mem::replace(&mut self.tentative, tentative), tentative) {
            (None, Some(_)) => {
                tracing::warn!(
                    "no device is heard after a blackout, so cluster time goes on from where it stopped"
                );
            }
            (Some((last, at)), None) => {
                let from = ClusterTime(last.0 + now.since(at).as_micros() as u64);
                self.step = Some(Step { from, by_us: time.0.saturating_sub(from.0) });
                self.late_floor = self.state.epochs.latest(time);
                tracing::info!("devices are heard, and cluster time has caught up");
            }
            _ => {}
        }
    }

    fn on_lease_request(&mut self, now: Mono, from: NodeId, request: &Request, out: &mut Outbox) {
        let time = self.timekeeper.sure_time(now).filter(|_| {
            self.tentative.is_none() && self.shown.lost().is_none() && !self.state.has_undated_orders()
        });
        let (Some(cluster), Some(floor), Some(time)) = (&self.state.cluster, self.floor, time) else {
            return;
        };
        let terms = Terms {
            voters: self.state.epochs.voters.clone(),
            regions: cluster.map.settings.regions.len() as RegionId,
            floor: floor.max(self.late_floor),
            ceiling: self.ceiling.min(self.state.epochs.latest(time)),
            settings: cluster.map.settings.version,
        };
        // Settings that no coordinator has are of another history, and may lack any order.
        let unknown = (request.settings > cluster.map.version.max(self.peers.map_version()))
            .then(|| Request { settings: 0, ..request.clone() });
        let request = unknown.as_ref().unwrap_or(request);
        if cluster.map.nodes.contains_key(&from)
            && let Some(reply) = self.grantor.on_request(now, from, request, &terms, &mut self.grants)
        {
            self.promised.on_reply(now, from.index, &reply);
            out.send(from, Message::Lease(LeaseMessage::Reply(reply)));
        }
    }

    fn answer_requests(&mut self, now: Mono, out: &mut Outbox) {
        let of_most = |version: fn(&Gossip) -> u64| {
            self.voters().majority(|voter| self.peers.recent(now, voter).map(version)).unwrap_or(0)
        };
        let spread =
            Spread { settings: of_most(|it| it.settings_in_force), map: of_most(|it| it.map_version) };
        self.requests.answer(spread, out);
    }

    fn on_member(&mut self, now: Mono, from: NodeId, message: MemberMessage, out: &mut Outbox) {
        let state = self.state.clone();
        match (message, state.cluster.as_ref().filter(|_| self.serves_maps(now))) {
            (MemberMessage::Heartbeat(beat), _) => {
                if self.is_in_place(now, from, beat.boot, beat.place.as_ref(), out) {
                    self.liveness.on_heartbeat(now, from, beat.boot, from.role != Role::Gateway);
                    self.liveness.on_map_version(now, from, beat.map_version, state.map_version());
                }
                if state.unadopted.contains(&from)
                    && self.adoption_pace.take(now, state.unadopted.len() as u64)
                {
                    self.propose(Command::Adopted(from), out);
                }
                self.shown.hear(now, from, beat.map_version, beat.saved_version, &state);
                self.node_changes.on_heartbeat(from, beat.map_version);
                if beat.wants_echo
                    || self.timekeeper.sure_time(now).is_none()
                    || beat.map_version < self.state.map_version()
                {
                    self.echo(now, from, beat.boot, beat.sent, out);
                }
            }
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
            (MemberMessage::Warned(warning), _)
                if self.floor.is_some() && self.leader == Some(self.me.index) =>
            {
                self.warnings.on_answer(now, from, warning, &state, out);
            }
            (MemberMessage::Leave { boot }, _) => self.liveness.on_leave(from, boot),
            (MemberMessage::Report(report), Some(_)) if self.floor.is_some() => {
                self.liveness.on_report(now, from);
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
                self.run(now, Job::SendMap { to: from, held }, out)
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

        self.echo(now, from, gossip.boot, gossip.sent, out);
        self.peers.hear(now, from.index, gossip);
        self.answer_requests(now, out);
    }

    /// Catching up needs the time. After a blackout, relays need the roster first, to get that from the devices.
    fn serves_maps(&self, now: Mono) -> bool {
        let is_ready = self.floor.is_some() && !self.shown.has_missed_a_history();
        let needs_time = self.leader.is_some() && self.time(now).is_none() && self.names_the_voters();
        (is_ready || needs_time) && self.shown.lost().is_none()
    }

    /// A node that has restarted would take this map, and lose orders and enrolments that it had. If most
    /// coordinators have no later one, their logs have gone back, and [`Shown`] deals with that.
    fn lags_behind(&self, now: Mono, node: NodeId) -> bool {
        self.shown.is_ahead(node) && !self.is_current(now)
    }

    fn echo(&self, now: Mono, to: NodeId, boot: u64, sent: Mono, out: &mut Outbox) {
        let map_version =
            if self.serves_maps(now) && !self.lags_behind(now, to) { self.state.map_version() } else { 0 };
        if let Some(time) = self.time(now).filter(|_| to.role == Role::Gateway && self.floor.is_some()) {
            notices::unchanged(&self.state, time).into_iter().for_each(|message| out.send(to, message));
        }
        let stamp = Stamp { boot: self.boot, clock: now };
        let kind = if self.is_tentative(now) { MemberMessage::TentativeEcho } else { MemberMessage::Echo };
        out.send(to, Message::Member(kind(Echo { boot, sent, time: self.time(now), stamp, map_version })));
    }

    /// Ten times a second, and at once when there is news.
    fn gossip(&mut self, now: Mono, out: &mut Outbox) {
        let drafted = self.state.next_enrolment().and_then(|(id, is_drafted)| is_drafted.then_some(id));
        self.drafted.take_if(|(id, _)| Some(*id) != drafted);
        self.drafted = self.drafted.or(drafted.zip(self.time(now).map(ClusterTime::window)));
        let applied = self.cluster().map(|cluster| cluster.map.settings.version);
        let settings_in_force = applied.map_or(0, |applied| self.grantor.settings_in_force(now, applied));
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
        let message = PeerMessage::Gossip(gossip.clone()).encode();
        let others: Vec<NodeId> = match self.state.cluster.as_ref().filter(|_| self.knows_voters()) {
            Some(cluster) => cluster.map.with_role(Role::Coordinator).map(|(node, _)| node).collect(),
            None => self.first_voters.members().map(|index| Role::Coordinator.node(index)).collect(),
        };
        others.into_iter().filter(|node| *node != self.me).for_each(|node| out.send(node, message.clone()));
        self.peers.hear(now, self.me.index, gossip);
        self.next_gossip = now + HEARTBEAT;
    }

    /// Puts this boot in the log. If the log then shows no cluster, the leader founds it.
    fn join(&mut self, now: Mono, at: ClusterTime, caught_up: bool, out: &mut Outbox) {
        let command = match &self.founding {
            _ if !caught_up => Command::Boot {
                coordinator: self.me.index,
                boot: self.boot,
                at,
                format: Format::V4,
                restored_to: None,
                beginning: self.start.begins.then(|| self.beginning(now, at, self.start.restore.clone())),
            },
            Some(founding) if self.leader == Some(self.me.index) => {
                if let Some(other) = self.peers.rebuilder().filter(|_| founding.archived.is_none()) {
                    if now >= self.next_complaint {
                        self.next_complaint = now + COMPLAIN_EVERY;
                        tracing::error!(
                            "coordinator:{other} has the form-cluster file of a rebuild, and this one doesn't; copy \
                             it into every coordinator's data folder, and start them again"
                        );
                    }
                    return;
                }
                let follows = self.may_follow || founding.archived.is_some() || self.shown.seen.ever > 0;
                Command::Found { founding: founding.clone(), at, follows }
            }
            _ => return,
        };
        if self.leader.is_some() && self.start_pace.take(now, self.term * 2 + u64::from(caught_up)) {
            self.propose(command, out);
        }
    }

    fn lead(&mut self, now: Mono, time: ClusterTime, cluster: &Cluster, voters: &Voters, out: &mut Outbox) {
        if let Some(step) = self.succession.next_step(now, cluster, voters, &self.peers)
            && self.voters_pace.take(now, voters.version)
        {
            self.proposals.push(step);
        }
        if let Some(step) = self.enrolment_step(now, time, cluster, voters, out) {
            self.proposals.push(step);
        }
        if let Some(version) = self.node_changes.newly_known(&cluster.map)
            && self.known_pace.take(now, version)
        {
            self.proposals.push(Command::NodesKnown { version });
        }
        let agreed = Opinion::agreed(voters, |voter| Some(&self.peers.recent(now, voter)?.opinion));
        let unheard = cluster.map.nodes.keys().filter(|node| !self.liveness.has_heard(**node));
        let round = Round { time, term: self.term, agreed, unheard: unheard.copied().collect() };
        self.run(now, Job::Plan(Input::Lead(round)), out);
    }

    /// The entry that applies the next enrolment or puts it off, once the nodes have had their say.
    fn enrolment_step(
        &mut self,
        now: Mono,
        time: ClusterTime,
        cluster: &Cluster,
        voters: &Voters,
        out: &mut Outbox,
    ) -> Option<Command> {
        let (id, _) = self.state.next_enrolment().filter(|(_, is_drafted)| *is_drafted)?;
        let is_ready = |index| self.peers.recent(now, index).is_some_and(|it| it.drafted == Some(id));
        voters.majority(|voter| is_ready(voter).then_some(()))?;
        let (state, changes) = ((&*self.state, cluster), self.node_changes.open());
        let unheard = self.notices.give(now, id, state, out);
        let misled = self.warnings.give(now, id, state, (is_ready, &changes), out);
        let (unheard, misled) = unheard.zip(misled).filter(|_| self.enrolment_pace.take(now, id))?;
        let at = self.timekeeper.past_readings(now).unwrap_or(time);
        Some(match self.timekeeper.may_have_later_readings(now, &cluster.map) {
            silent if !silent.is_empty() => Command::CannotDate { id, silent },
            _ if !misled.is_empty() => Command::Unwarned { id, aggregators: misled },
            _ => Command::Enrol { id, at, unheard },
        })
    }

    fn run(&mut self, now: Mono, job: Job, out: &mut Outbox) {
        self.background.run(now, job, out, &mut self.proposals);
    }

    fn propose(&mut self, command: Command, out: &mut Outbox) {
        match self.leader {
            Some(leader) if leader == self.me.index => self.proposals.push(command),
            Some(leader) => out.send(Role::Coordinator.node(leader), PeerMessage::Propose(command).encode()),
            None => {}
        }
    }

    fn send_overview(&mut self, now: Mono, time: ClusterTime, cluster: &Cluster, out: &mut Outbox) {
        let mut overview = Overview {
            term: self.term,
            leader: self
                .leader
                .filter(|_| self.hears_majority(now))
                .map(|index| Role::Coordinator.node(index)),
            leases: self.grantor.leases(now).collect(),
            catalogue_version: cluster.catalogue.version,
            map_version: cluster.map.version,
            voters: self.state.epochs.voters.clone(),
            node_changes: self.node_changes.open(),
            time: self.overview.1.time,
        };
        if overview != self.overview.1 || now.since(self.overview.0) >= OVERVIEW_EVERY {
            overview.time = time;
            let map = (cluster.map.version, self.state.controllers_mapped_from(time));
            let promises = self.promised.tell(now, time, &self.state.epochs.voters, map);
            for (aggregator, _) in cluster.map.with_role(Role::Aggregator) {
                out.send(aggregator, Message::Lease(LeaseMessage::Promises(promises.clone())));
                out.send(aggregator, Message::Admin(AdminMessage::Overview(overview.clone())));
            }
            self.overview = (now, overview);
        }
    }
}
