//! The simulated cluster. Messages take no time, and a node that is off or cut loses them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use nordlicht_coordinator::time::TimeMark;
use nordlicht_coordinator::{Coordinator, Setup, Thresholds};
use nordlicht_core::folder::FolderSeen;
use nordlicht_core::member::{ClockReport, Member};
use nordlicht_core::message::admin::{AdminMessage, Order, Precondition, Refusal, Reply};
use nordlicht_core::message::history::HistoryMessage;
use nordlicht_core::message::member::{
    FeederReport, GatewayReport, Gathered, MemberMessage, Report, Waiting,
};
use nordlicht_core::message::recovery::ArchiveAnswer;
use nordlicht_core::message::recovery::ROSTER_SAVED;
use nordlicht_core::message::roster::EnrolmentMessage;
use nordlicht_core::message::sealed::{Memo, SealedMessage};
use nordlicht_core::settings::Droop;
use nordlicht_core::{
    ClusterMap, ClusterTime, Message, Mono, NodeId, NodeInfo, NodeState, Outbox, Role, Roster, Settings,
    WallTime, Witnesses,
};
use nordlicht_state::{Command, Founding, State};
use nordlicht_wire::{Seat, SigningKey};

use crate::disk::Disk;

pub const WALL_US: u64 = 1_800_000_000_000_000;
const STEP_US: u64 = 20_000;
/// How long a new copy takes to fetch a feeder's readings.
const COPY_US: u64 = 1_000_000;

pub fn info(port: u16, site: u16) -> NodeInfo {
    let address = |host| ([127, 0, 0, host], port).into();
    NodeInfo {
        peer: address(1),
        public: Some(address(2)),
        site: format!("site-{site}"),
        state: NodeState::Up,
    }
}

/// Nodes of each role go round three sites. Feeders have the uneven sizes of a drill.
pub fn founding(gateways: u16, relays: u16, feeders: u32, regions: u16) -> Arc<Founding> {
    let counts =
        [(Role::Coordinator, 3), (Role::Gateway, gateways), (Role::Relay, relays), (Role::Aggregator, 1)];
    let ids = counts.into_iter().flat_map(|(role, count)| (0..count).map(move |index| role.node(index)));
    let sizes: Vec<u32> = (0..feeders).map(|rank| (20_000.0 / f64::from(rank + 20).sqrt()) as u32).collect();
    Arc::new(Founding {
        archived: None,
        nodes: (1..).zip(ids).map(|(port, node)| (node, info(port, node.index % 3))).collect(),
        roster: Roster::numbered(&sizes, regions),
        settings: Settings::new(regions, Droop::default()),
    })
}

/// The first `count` seats of a feeder.
fn witnesses(count: u32, ms: i64) -> Witnesses {
    (0..count).map(|index| (Seat { feeder: 0, index }, ms)).collect()
}

/// Changes a healthy gateway's report.
pub type Ailment = Box<dyn Fn(u16, &ClusterMap, &mut GatewayReport)>;

/// What relays hear after a blackout.
#[derive(Clone, Copy, PartialEq)]
pub enum Devices {
    Silent,
    /// Too few to say anything.
    Few,
    /// They booted at this moment.
    Rebooted(u64),
    /// They tell the true time, a little late.
    Running,
}

pub struct World {
    pub now: u64,
    pub state: Arc<State>,
    pub coordinators: BTreeMap<u16, Coordinator>,
    pub members: BTreeMap<NodeId, Member>,
    /// A coordinator that hears only the other coordinators.
    pub cut_off: BTreeSet<u16>,
    /// This coordinator doesn't hear this node.
    pub dead_link: Option<(NodeId, u16)>,
    /// Coordinators that apply no entry.
    pub lagging: BTreeSet<u16>,
    /// Nodes that pass for the release before this one.
    pub outdated: BTreeSet<NodeId>,
    /// The gateways that have been sent [`MemberMessage::Upgraded`].
    pub told_to_take_carried: BTreeSet<NodeId>,
    /// Whether aggregators send reports, which name their release.
    pub aggregators_report: bool,
    /// All that aggregators have been told of requests.
    pub replies: Vec<Result<Reply, Refusal>>,
    /// The map versions that nodes say they had before their start.
    pub saved_versions: BTreeMap<NodeId, u64>,
    /// The folders of the nodes that don't run on the default.
    pub folders: BTreeMap<NodeId, FolderSeen>,
    pub wall_steps_s: [i64; 3],
    pub devices: Devices,
    /// The moment of the last reading that gateways have saved.
    pub saved_until: u64,
    /// How long before that the rebooted devices' own readings end, and how many of them relays hear.
    pub absent_for_ms: i64,
    pub rebooted: u32,
    /// Set if a few others have kept a time.
    pub survivors_ahead_s: Option<u64>,
    pub votes_late_us: u64,
    pub ailment: Ailment,
    /// The gateways that say that they have saved no roster.
    pub without_roster: Vec<u16>,
    /// A gateway that sends heartbeats, but no reports.
    pub unreporting: Option<NodeId>,
    /// Changes of owner or copy so far.
    pub moves: usize,
    leader: Option<u16>,
    pub index: u64,
    /// What the next coordinator to boot would found.
    pub founding: Arc<Founding>,
    pub marks: [TimeMark; 3],
    pub disks: BTreeMap<u16, Disk>,
    pub thresholds: Thresholds,
    /// The archive's manifest follows the catalogue.
    pub keeps_records: bool,
    pub archived_roster: ArchiveAnswer<Arc<Roster>>,
    /// By their histories.
    pub aggregators_memos: BTreeMap<u64, Memo>,
    copied_at: Vec<u64>,
}

impl World {
    pub fn start(founding: Arc<Founding>) -> Self {
        Self::start_with(founding, Thresholds::default())
    }

    pub fn start_with(founding: Arc<Founding>, thresholds: Thresholds) -> Self {
        let mut world = Self {
            now: 1_000_000,
            state: Arc::default(),
            coordinators: BTreeMap::new(),
            members: BTreeMap::new(),
            cut_off: BTreeSet::new(),
            dead_link: None,
            lagging: BTreeSet::new(),
            outdated: BTreeSet::new(),
            told_to_take_carried: BTreeSet::new(),
            aggregators_report: false,
            replies: Vec::new(),
            saved_versions: BTreeMap::new(),
            folders: BTreeMap::new(),
            wall_steps_s: [0; 3],
            devices: Devices::Few,
            saved_until: 0,
            absent_for_ms: 0,
            rebooted: 40,
            survivors_ahead_s: None,
            votes_late_us: 8000,
            unreporting: None,
            ailment: Box::new(|_, _, _| {}),
            without_roster: Vec::new(),
            moves: 0,
            leader: Some(0),
            index: 0,
            copied_at: vec![0; founding.roster.feeders().len()],
            founding: founding.clone(),
            marks: Default::default(),
            disks: BTreeMap::new(),
            keeps_records: true,
            aggregators_memos: BTreeMap::new(),
            archived_roster: ArchiveAnswer::Empty,
            thresholds,
        };
        founding.nodes.keys().for_each(|&node| world.boot(node));
        world.run(3000);
        world
    }

    pub fn map(&self) -> &ClusterMap {
        &self.state.cluster.as_ref().unwrap().map
    }

    pub fn roster(&self) -> &Roster {
        &self.state.cluster.as_ref().unwrap().roster
    }

    fn wall(&self, coordinator: u16) -> WallTime {
        WallTime(
            (WALL_US + self.now)
                .saturating_add_signed(self.wall_steps_s[usize::from(coordinator)] * 1_000_000),
        )
    }

    pub fn boot(&mut self, me: NodeId) {
        let coordinators = (0..3).map(|index| Role::Coordinator.node(index)).collect();
        if me.role != Role::Coordinator {
            if me.role == Role::Gateway {
                self.disks.entry(me.index).or_default().boot(self.now);
            }
            let (member, saved) =
                (Member::new(me, coordinators, self.now), ClusterTime(WALL_US + self.saved_until));
            let last = witnesses(40, saved.ms() as i64 - self.absent_for_ms);
            self.members
                .insert(me, if me.role == Role::Gateway { member.having_saved(saved, last) } else { member });
            return;
        }
        let setup = Setup {
            me,
            boot: self.now,
            coordinators,
            founding: Some(self.founding.clone()),
            token_key: SigningKey::from_bytes(&[1; 32]).verifying_key(),
            wall: self.wall(me.index),
            mark: self.marks[usize::from(me.index)],
            thresholds: self.thresholds,
        };
        let mut coordinator = Coordinator::new(Mono(self.now), setup);
        coordinator.start.begins = self.state.cluster.is_some() && self.coordinators.is_empty();
        self.coordinators.insert(me.index, coordinator);
    }

    pub fn kill(&mut self, node: NodeId) {
        self.members.remove(&node);
        self.coordinators.retain(|&index, _| Role::Coordinator.node(index) != node);
    }

    pub fn elect(&mut self, leader: Option<u16>) {
        self.leader = leader;
    }

    pub fn order(&mut self, order: Order) -> Result<Reply, Refusal> {
        self.order_with(order, Precondition { force: true, ..Precondition::default() })
    }

    pub fn order_with(&mut self, order: Order, precondition: Precondition) -> Result<Reply, Refusal> {
        let id = self.index;
        let at = ClusterTime(WALL_US + self.now);
        self.commit(&Command::of_order(id, at, (1, String::new()), order, precondition));
        let fate = |state: &State| {
            let put_off = state.put_off.as_ref().filter(|it| it.id == id);
            state.outcome(id).cloned().or(put_off.map(|it| Err(it.refusal.clone())))
        };
        for _ in 0..300 {
            if fate(&self.state).is_none() {
                self.run(20);
            }
        }
        fate(&self.state).unwrap()
    }

    pub fn commit(&mut self, command: &Command) {
        let before =
            self.state.cluster.as_ref().map(|cluster| cluster.map.placements.clone()).unwrap_or_default();
        self.index += 1;
        Arc::make_mut(&mut self.state).apply(self.index, command);
        let after = self.state.cluster.as_ref().map_or(&[][..], |cluster| &cluster.map.placements);
        self.copied_at.resize(after.len(), 0);
        for ((old, new), copied_at) in before.iter().zip(after).zip(&mut self.copied_at) {
            assert_ne!(new.owner, new.copy);
            self.moves += usize::from(new.epoch != old.epoch);
            if ![old.owner, old.copy].contains(&new.copy) {
                *copied_at = self.now + COPY_US;
            }
        }
        for index in Vec::from_iter(self.coordinators.keys().copied().filter(|it| !self.lagging.contains(it)))
        {
            let mut out = Outbox::default();
            self.coordinators.get_mut(&index).unwrap().on_state(Mono(self.now), self.state.clone(), &mut out);
            self.send(Role::Coordinator.node(index), out);
        }
    }

    pub fn run(&mut self, ms: u64) {
        for _ in 0..ms * 1000 / STEP_US {
            self.now += STEP_US;
            let now = Mono(self.now);
            for node in self.members.keys().copied().collect::<Vec<_>>() {
                let (mut out, mut member) = (Outbox::default(), self.members.remove(&node).unwrap());
                let clock_report = match self.devices {
                    Devices::Silent => None,
                    Devices::Few => Some(ClockReport::NoTime),
                    Devices::Rebooted(at) => self.now.checked_sub(at).map(|us| {
                        let time =
                            self.survivors_ahead_s.map(|it| ClusterTime(WALL_US + self.now + it * 1_000_000));
                        let waiting =
                            Waiting { uptime: Duration::from_micros(us), heard_for: Duration::ZERO, time };
                        ClockReport::Rebooted(
                            waiting,
                            Arc::new(witnesses(self.rebooted, -(at as i64) / 1000)),
                        )
                    }),
                    Devices::Running => {
                        Some(ClockReport::Time(ClusterTime(WALL_US + self.now - self.votes_late_us)))
                    }
                };
                if let Some(clock_report) =
                    clock_report.filter(|_| node.role == Role::Relay && member.roster().is_some())
                {
                    member.pass_on_device_clocks(now, clock_report);
                }
                let has_served =
                    node.role == Role::Gateway && self.disks.get(&node.index).is_some_and(|it| it.had_log);
                member.on_folder(FolderSeen {
                    has_served,
                    ..self.folders.get(&node).copied().unwrap_or_default()
                });
                member.tick(now, &mut out);
                let disk = self.disks.get(&node.index).filter(|_| node.role == Role::Gateway);
                if let Some(offer) = disk
                    .zip(member.roster())
                    .and_then(|(disk, roster)| disk.offer(roster, member.saved_until()))
                {
                    (0..3).for_each(|it| {
                        out.send(Role::Coordinator.node(it), Message::Recovery(offer.clone()))
                    });
                }
                if let Some(map) = member.map().filter(|_| {
                    node.role == Role::Gateway && member.report_due(now) && self.unreporting != Some(node)
                }) {
                    let gateway = Some(self.report(node.index, map, member.roster().unwrap()));
                    let lacks_roster = self.without_roster.contains(&node.index);
                    let gauges = lacks_roster.then(|| (ROSTER_SAVED.to_owned(), 0.0)).into_iter().collect();
                    member.report(now, Report { gateway, gauges, ..Report::default() }, &mut out);
                } else if self.aggregators_report && node.role == Role::Aggregator {
                    let aggregator = Some(Default::default());
                    member.report(now, Report { aggregator, ..Report::default() }, &mut out);
                }
                self.members.insert(node, member);
                self.send(node, out);
            }
            for index in self.coordinators.keys().copied().collect::<Vec<_>>() {
                let (mut out, wall) = (Outbox::default(), self.wall(index));
                let coordinator = self.coordinators.get_mut(&index).unwrap();
                coordinator.on_leader(self.leader.map_or(0, u64::from), self.leader);
                if coordinator.time(now).is_none() {
                    coordinator.on_state(now, self.state.clone(), &mut out);
                }
                coordinator.on_wall_clock(now, wall);
                coordinator.tick(now, &mut out);
                if let Some(mark) = coordinator.mark(now, wall).filter(|_| now.0.is_multiple_of(500_000)) {
                    self.marks[usize::from(index)] = mark;
                }
                let proposals = std::mem::take(&mut coordinator.proposals);
                self.send(Role::Coordinator.node(index), out);
                proposals.iter().for_each(|command| self.commit(command));
            }
        }
    }

    fn report(&mut self, gateway: u16, map: &ClusterMap, roster: &Roster) -> GatewayReport {
        let owned = (0..).zip(&map.placements).filter(|(_, placement)| placement.owner == gateway);
        let owned = owned.map(|(feeder, placement)| {
            let rate = roster.roll(feeder).unwrap().seats() * 5;
            let agreed = self.now >= self.copied_at[usize::from(feeder)]
                && self.members.contains_key(&Role::Gateway.node(placement.copy));
            FeederReport {
                feeder,
                epoch: placement.epoch,
                offered_per_s: rate,
                accepted_per_s: rate,
                backlog_per_s: 0,
                agreed,
            }
        });
        let mut report = GatewayReport {
            busy: 0.3,
            load: 0.3,
            commit_ms: 2,
            owned: owned.collect(),
            ..GatewayReport::default()
        };
        let running =
            self.disks.iter().filter(|(it, _)| self.members.contains_key(&Role::Gateway.node(**it)));
        report.copy_boots = running.map(|(it, disk)| (*it, disk.stamp.boot)).collect();
        let map_version = map.version;
        report.map_version = map_version;
        report.gathered = report
            .copy_boots
            .iter()
            .map(|(&gateway, &boot)| Gathered { gateway, boot, map_version })
            .collect();
        let disk = self.disks.entry(gateway).or_default();
        disk.report(&mut report);
        disk.feeders.extend((0..).zip(&map.placements).filter(|(_, it)| it.copy == gateway).map(|it| it.0));
        (self.ailment)(gateway, map, &mut report);
        report
    }

    pub fn send(&mut self, from: NodeId, out: Outbox) {
        for (to, mut message) in out.0 {
            if let Message::Member(MemberMessage::Heartbeat(beat)) = &mut message {
                beat.saved_version = self.saved_versions.get(&from).copied().unwrap_or(0);
            }
            match &mut message {
                // The kind of message that names the newest format.
                Message::Member(MemberMessage::Peer(bytes))
                    if bytes[0] == 2 && self.outdated.contains(&from) =>
                {
                    continue;
                }
                Message::Member(MemberMessage::Folder { .. }) if self.outdated.contains(&from) => continue,
                Message::Member(MemberMessage::Report(report)) if self.outdated.contains(&from) => {
                    report.version = [0, 5, 1];
                }
                Message::Member(MemberMessage::Upgraded) => _ = self.told_to_take_carried.insert(to),
                _ => {}
            }
            let (now, mut replies) = (Mono(self.now), Outbox::default());
            match (self.members.get_mut(&to), self.coordinators.get_mut(&to.index), message) {
                (Some(member), _, Message::Member(message)) => {
                    member.on_message(now, from, message, &mut replies)
                }
                (Some(_), _, Message::Enrolment(EnrolmentMessage::Notice { gateway, notice }))
                    if to.role == Role::Gateway =>
                {
                    replies
                        .send(from, Message::Enrolment(EnrolmentMessage::Noticed { gateway, id: notice.id }));
                }
                (Some(_), _, Message::Sealed(SealedMessage::Jobs(jobs))) => {
                    let answer = self.disks.entry(to.index).or_default().on_jobs(*jobs.clone());
                    // As an aggregator would say.
                    if self.keeps_records {
                        let mut word = Outbox::default();
                        word.send(from, Message::Sealed(SealedMessage::ArchiveRecorded(jobs.version)));
                        self.send(Role::Aggregator.node(0), word);
                    }
                    replies.send(from, Message::Sealed(answer));
                }
                (Some(_), _, Message::History(HistoryMessage::KeepMemo(memo))) => {
                    let saved = memo.as_ref().map(|it| it.id);
                    self.aggregators_memos.extend(memo.map(|it| (it.id.history, it)));
                    let all = self.aggregators_memos.values().map(|it| it.bytes.clone()).collect();
                    replies.send(from, Message::Sealed(SealedMessage::Memos { saved, all }));
                }
                (Some(member), _, Message::Recovery(message)) => {
                    let answer = match (to.role, member.roster().cloned()) {
                        (Role::Gateway, Some(roster)) => {
                            self.disks.entry(to.index).or_default().on_recovery_message(message, &roster)
                        }
                        _ => self.archived_roster.answer(message),
                    };
                    answer.into_iter().for_each(|answer| replies.send(from, Message::Recovery(answer)));
                }
                (Some(_), _, Message::Admin(AdminMessage::Reply { reply, .. })) => self.replies.push(reply),
                (_, Some(coordinator), message)
                    if to.role == Role::Coordinator
                        && self.dead_link != Some((from, to.index))
                        && (from.role == to.role || !self.cut_off.contains(&to.index)) =>
                {
                    coordinator.on_message(now, from, message, &mut replies);
                }
                _ => {}
            }
            self.send(to, replies);
        }
    }
}
