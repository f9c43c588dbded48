//! The coordinator as a state machine: messages and applied state in, messages and proposals out.

mod additions;
mod answers;
pub mod background;
mod drains;
mod enrolment;
mod folders;
mod formats;
mod histories;
mod members;
mod node_changes;
pub(crate) mod peers;
mod planner;
mod removals;
mod requests;
mod roster_recovery;
mod safeguards;
mod succession;
pub mod time;
mod unsaved_stop;
mod unsure_dates;

use std::collections::HashMap;
use std::mem::{Discriminant, discriminant};
use std::sync::Arc;
use std::time::Duration;

use nordlicht_core::message::admin::{AdminMessage, Overview};
use nordlicht_core::message::lease::{LeaseMessage, Request, Voters};
use nordlicht_core::message::member::{MemberMessage, Place};
use nordlicht_core::message::sealed::SealedMessage;
use nordlicht_core::{ClusterTime, Message, Mono, NodeId, Outbox, Role, WallTime};
use nordlicht_lease::{Grant, Grantor, Promised, Terms};
use nordlicht_raft::Seen;
pub use nordlicht_raft::Start;
use nordlicht_state::{Cluster, Command, Format, Founding, State, Step};
use nordlicht_wire::{Epoch, RegionId, VerifyingKey, Window};

use self::background::{Background, Job, Worker};
use self::enrolment::{Notices, Warnings};
use self::folders::Claims;
use self::node_changes::NodeChanges;
use self::peers::{Gossip, PeerMessage, Peers};
use self::planner::{Input, Round};
use self::removals::{Holders, Partings};
use self::requests::{Context, Requests, Spread};
use self::safeguards::Keeper;
use self::succession::Succession;
use self::time::{TimeMark, Timekeeper};
use self::unsaved_stop::UnsavedStop;
use crate::catalogue::{Limits, Thresholds};
use crate::placement::watch::{Liveness, Opinion};
use crate::proposals::ProposalGate;
use crate::recovery::roster::Offers;
use crate::recovery::shown::Shown;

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

/// Its driver calls [`Self::on_message`] for each message, [`Self::on_state`] and [`Self::on_leader`] when the log has
/// news, and [`Self::tick`] every [`TICK`]. It changes no state but by `proposals`, which it repeats until the state
/// shows them. It grants no lease until its own boot has come back through the log.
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
    /// That of the last map which gateways and relays have to fetch.
    routing_version: u64,
    ceiling: Epoch,
    shown: Shown,
    /// Up to when it has been part of a majority, or has heard most nodes without a break since.
    watched_until: Option<Mono>,
    grantor: Grantor,
    promised: Promised,
    timekeeper: Timekeeper,
    liveness: Liveness,
    /// The release that each node has last reported.
    releases: HashMap<NodeId, [u16; 3]>,
    claims: Claims,
    partings: Partings,
    holders: Holders,
    notices: Notices,
    warnings: Warnings,
    offers: Offers,
    node_changes: NodeChanges,
    peers: Peers,
    requests: Requests,
    unsaved_stop: UnsavedStop,
    succession: Succession,
    safeguards: Keeper,
    limits: Limits,
    /// One for each kind of command that it [insists](Self::insist) on.
    gates: HashMap<Discriminant<Command>, ProposalGate>,
    /// One for all the ways in which an enrolment can leave the queue.
    enrolment_gate: ProposalGate,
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
            safeguards: Keeper::new(setup.founding.as_deref()),
            limits: setup.thresholds.limits,
            founding: setup.founding,
            state: Arc::default(),
            term: 0,
            leader: None,
            floor: None,
            late_floor: Epoch(0),
            tentative: None,
            step: None,
            replaced_at: 0,
            routing_version: 0,
            ceiling: Epoch(0),
            shown: Shown::default(),
            watched_until: None,
            grantor: Grantor::new(now, boot),
            promised: Promised::new(now),
            timekeeper: Timekeeper::new(me.index, now, setup.wall, setup.mark),
            liveness: Liveness::default(),
            releases: HashMap::new(),
            claims: Claims::default(),
            partings: Partings::default(),
            holders: Holders::default(),
            notices: Notices::default(),
            warnings: Warnings::default(),
            offers: Offers::new(setup.thresholds.limits.archive_after.is_some()),
            node_changes: NodeChanges::default(),
            background,
            peers: Peers::default(),
            requests: Requests::new(setup.token_key),
            unsaved_stop: UnsavedStop::default(),
            succession: Succession::default(),
            gates: HashMap::new(),
            enrolment_gate: ProposalGate::default(),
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
        let maps = old.cluster.as_ref().zip(state.cluster.as_ref()).map(|(old, new)| (&old.map, &new.map));
        if maps.is_none_or(|(old, new)| old.version != new.version && !answers::only_streams(old, new)) {
            self.routing_version = state.map_version();
        }
        if old.cluster.is_some() && old.format < state.format {
            tracing::info!("the log has gone on to format {}", state.format.number());
        }
        self.grantor.on_settings(now, state.settings_version(), state.changes_since(&old));
        self.shown.on_state(&state);
        self.node_changes.on_state(&state);
        self.requests.on_state(&self.state);
        self.unsaved_stop.on_state(&state);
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
            self.run(now, Job::Plan(Input::State(state.clone())), out);
            let map_version = cluster.map.version;
            if announced != Some(map_version) {
                // The others must know of this version before a controller shows it to them.
                self.gossip(now, out);
            }
            let others = cluster.map.nodes.keys().filter(|node| node.role != Role::Coordinator);
            for &node in others.filter(|_| announced != Some(map_version)) {
                if self.version_for(node) == map_version {
                    out.send(node, Message::Member(MemberMessage::Changed { map_version }));
                }
            }
        }
    }

    /// The version of the map that a node should have at least.
    fn version_for(&self, node: NodeId) -> u64 {
        match node.role {
            Role::Gateway | Role::Relay => self.routing_version,
            _ => self.state.map_version(),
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
            Message::Lease(_) if self.unsaved_stop.withholds_leases() => {}
            Message::Lease(LeaseMessage::Request(request)) => self.on_lease_request(now, from, &request, out),
            Message::Member(message) => self.on_member(now, from, message, out),
            Message::Sealed(SealedMessage::ArchiveHad(version)) if from.role == Role::Aggregator => {
                self.shown.hear_of_archive(version, &self.state);
            }
            // The catalogue would lift the marks from answers that the aggregator still gives by the backup's roster.
            Message::Sealed(SealedMessage::FetchCatalogue(_))
                if self.node_changes.map_of(from) < self.state.additions.recovered => {}
            Message::Recovery(message) => self.on_recovery_message(now, from, message, out),
            Message::Sealed(message) if self.floor.is_some() => {
                self.run(now, Job::Plan(Input::Sealed(from, Box::new(message))), out)
            }
            Message::Enrolment(message) if self.floor.is_some() && self.leader == Some(self.me.index) => {
                self.notices.on_message(now, from, &message, &self.state, out)
            }
            Message::Admin(message) => {
                let parting_relays =
                    self.cluster().map_or_else(Vec::new, |it| self.partings.running(now, &it.map));
                let (is_current, recovery) = (self.is_current(now), self.recovery_progress(now));
                // An order that was decided before this one must not pass for a later one.
                let latest = self.timekeeper.bounds(now).map(|time| time.latest);
                let context = latest.filter(|_| self.floor.is_some()).map(|time| Context {
                    state: &self.state,
                    time,
                    token_time: self.timekeeper.likely_time(now).unwrap_or(time),
                    has_leader: self.leader.is_some(),
                    is_current,
                    is_tentative: self.tentative.is_some(),
                    unsaved_stop: &mut self.unsaved_stop,
                    lease_holders: self
                        .grantor
                        .leases(now)
                        .map(|lease| lease.holder)
                        .chain(self.holders.recent(now))
                        .collect(),
                    parting_relays,
                    recovery,
                    limits: self.limits,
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
        self.press_stop(now, time, cluster, out);
        self.recover_roster(now, time, cluster, out);
        if voters.majority(|voter| self.peers.recent(now, voter).map(|gossip| gossip.caught_up)) == Some(true)
        {
            self.timekeeper.in_majority = time;
            self.watched_until = Some(now);
        } else if self.has_watched(now) && self.hears_most_nodes(now, &cluster.map) {
            self.watched_until = Some(now);
        }
        self.holders.note(now, self.grantor.leases(now).map(|lease| lease.holder));
        let used = self.grantor.used().max(self.late_floor);
        if state.epochs.runs_low(used) {
            self.insist(now, state.epochs.ceiling.0, Command::Reserve { used }, out);
        }
        if self.leader == Some(self.me.index) {
            self.lead(now, time, cluster, &voters, out);
        }
        self.send_overview(now, time, cluster, out);
    }

    pub fn time(&self, now: Mono) -> Option<ClusterTime> {
        self.timekeeper.time(now)
    }

    /// The date for what it vouches for.
    pub fn earliest_time(&self, now: Mono) -> Option<ClusterTime> {
        Some(self.timekeeper.bounds(now)?.earliest)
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

    /// What to save, every [`super::time::MARK_EVERY`], for the next start.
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
        if serving.is_some_and(|cluster| {
            cluster.stocked.is_empty() && self.timekeeper.are_logs_empty(now, &cluster.map)
        }) {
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
        };
        // Settings that no coordinator has are of another history, and may lack any order.
        let unknown = (request.settings > cluster.map.version.max(self.peers.map_version())
            || self.state.history.has_skipped(request.settings))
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

    /// Puts this boot in the log. If the log then shows no cluster, the leader founds it.
    fn join(&mut self, now: Mono, at: ClusterTime, caught_up: bool, out: &mut Outbox) {
        let first_format = self.first_format(now);
        let format = match self.start.restore.is_some() && !caught_up {
            true => self.format_of_restore(now),
            false => Some(Format::SHARED),
        };
        let Some(format) = format else { return };
        let command = match &self.founding {
            _ if !caught_up => Command::Boot {
                coordinator: self.me.index,
                boot: self.boot,
                at,
                format,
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
                let found = Command::Found { founding: founding.clone(), at, follows };
                if first_format > self.state.format {
                    self.insist(now, self.term, Command::Upgrade(first_format), out);
                }
                found
            }
            _ => return,
        };
        if self.leader.is_some() {
            self.insist(now, self.term, command, out);
        }
    }

    fn lead(&mut self, now: Mono, time: ClusterTime, cluster: &Cluster, voters: &Voters, out: &mut Outbox) {
        self.upgrade(now, cluster, out);
        self.keep_safeguards(now, cluster, out);
        self.commit_folders(now, cluster, out);
        if let Some(step) = self.succession.next_step(now, cluster, voters, &self.peers) {
            self.insist(now, voters.version, step, out);
        }
        if let Some(step) = self.enrolment_step(now, time, cluster, voters, out) {
            self.proposals.push(step);
        }
        if let Some(version) = self.node_changes.newly_known(&cluster.map) {
            self.insist(now, version, Command::NodesKnown { version }, out);
        }
        let agreed = Opinion::agreed(voters, |voter| Some(&self.peers.recent(now, voter)?.opinion));
        let unheard = cluster.map.nodes.keys().filter(|node| !self.liveness.has_heard(**node));
        let past_readings = self.timekeeper.past_readings(now).unwrap_or(time);
        let round =
            Round { time, past_readings, term: self.term, agreed, unheard: unheard.copied().collect() };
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
        let (unheard, misled) = unheard.zip(misled).filter(|_| self.enrolment_gate.take(now, id))?;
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

    /// Proposes it, unless one of its kind for the state that `basis` names may still be on its way.
    fn insist(&mut self, now: Mono, basis: u64, command: Command, out: &mut Outbox) {
        if self.gates.entry(discriminant(&command)).or_default().take(now, basis) {
            self.propose(command, out);
        }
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
            overview.time = self.earliest_time(now).unwrap_or(time);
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
