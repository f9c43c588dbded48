//! Runs a [`Coordinator`] and its [`Replica`] on real sockets, clocks and a disk.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use anyhow::Context;
use nordlicht_core::member::{HEARTBEAT, REPORT};
use nordlicht_core::message::admin::LOG_FORMAT;
use nordlicht_core::message::member::{MemberMessage, Report, RosterHeld, SettingsHeld};
use nordlicht_core::{Message, NodeId, Outbox, Placement, Role};
use nordlicht_raft::{DISK_FAILED, End, Leadership, Options, Provenance, Replica};
use nordlicht_runtime::{Initial, Node, NodeConfig};
use nordlicht_state::{Cluster, Command, Founding, strays};
use nordlicht_wire::Epoch;
use serde::Serialize;

use crate::backdating::backdate;
use crate::right_of_way::RightOfWay;
use crate::threads::Threads;
use crate::time::MARK_EVERY;
use crate::{Coordinator, Limits, Setup, TICK, Thresholds};

/// At most this many messages are taken between two looks at the clock and the log.
const BATCH: usize = 64;
/// A tick may come this much early, so that most need no wake-up of their own.
const TICK_SLACK: Duration = Duration::from_millis(10);

/// A line of a drill's record.
#[derive(Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
enum Witness {
    Grant { region: u16, epoch: Epoch, holder: String, holder_boot: u64, majority: usize },
    Leader { term: u64 },
}

/// `form` allows a new cluster to be formed, where none exists.
pub fn run(config: &NodeConfig, form: bool) -> anyhow::Result<()> {
    Driver::start(config, form)?
        .run()
        .with_context(|| format!("refusing the data folder {}", config.data.display()))
}

pub struct Driver {
    pub node: Node,
    replica: Replica,
    coordinator: Coordinator<Threads>,
    /// By the coordinator's other threads.
    proposed: Receiver<Command>,
    right_of_way: RightOfWay,
    leadership: Leadership,
    grants: u64,
    enrolments_waiting: usize,
    out: Outbox,
}

impl Driver {
    pub fn start(config: &NodeConfig, form: bool) -> anyhow::Result<Self> {
        let token_key = config.secrets.token_public_key()?;
        let initial = if form { Some(config.initial()?) } else { config.initial().ok() };
        let first = |initial: &Initial| Founding::new(initial.nodes(), initial.roster(), initial.settings());
        let founding =
            crate::recovery::rebuild::founding(&config.data)?.or_else(|| initial.map(first)).map(Arc::new);
        let node = Node::start(config)?;
        let (poster, waker) = (node.handle(), node.waker());
        let cannot_open = || format!("cannot open {}", config.data.display());
        let provenance =
            Provenance::of(&config.data, node.real_disk(), config.secrets.cluster(), node.id.index);
        let options = Options {
            me: node.id.index,
            boot: node.boot,
            coordinators: config.coordinators.iter().map(|it| (it.id.index, it.peer)).collect(),
            form,
            disk: node.disk(),
            provenance: provenance.with_context(cannot_open)?,
            post: Box::new(move |to, bytes| {
                poster.send(Role::Coordinator.node(to), &Message::Member(MemberMessage::Raft(bytes)))
            }),
            wake: Box::new(move || waker.wake()),
        };
        let replica = Replica::start(options).with_context(cannot_open)?;
        let setup = Setup {
            me: node.id,
            boot: node.boot,
            coordinators: config.coordinator_ids(),
            founding,
            token_key,
            wall: node.wall(),
            mark: replica.mark(),
            thresholds: thresholds(config),
        };
        let ((proposer, proposed), waker) = (mpsc::channel(), node.waker());
        let propose = move |command| _ = proposer.send(command).map(|()| waker.wake());
        let threads = Threads::start(&node, setup.thresholds, propose)?;
        let mut coordinator = Coordinator::with(node.now(), threads, setup);
        coordinator.place = Some(config.place());
        coordinator.may_follow = form;
        node.seek_coordinators(true);
        Ok(Self {
            node,
            replica,
            coordinator,
            proposed,
            right_of_way: RightOfWay::default(),
            leadership: (0, None),
            grants: 0,
            enrolments_waiting: 0,
            out: Outbox::default(),
        })
    }

    /// Until the node is stopped, or its log turns out to be a stranger's.
    pub fn run(mut self) -> anyhow::Result<()> {
        let [mut next_tick, mut next_mark, mut next_report, mut next_notices] = [self.node.now(); 4];
        let (mut saved_mark, mut reported_ready) = (self.replica.mark(), None);
        while !self.node.stopping() {
            match self.replica.end() {
                Some(End::Refused(cause)) => anyhow::bail!("{cause}"),
                Some(End::Readable) => self.node.start_again("its log can be read now"),
                None => {}
            }
            let mut taken = 0;
            while taken < BATCH
                && let Some((from, message)) = self.node.try_recv()
            {
                taken += 1;
                self.on_message(from, message);
            }
            let (news, now) = (self.follow_log(), self.node.now());
            if news || now + TICK_SLACK >= next_tick {
                next_tick = now + TICK + TICK_SLACK / 2;
                self.coordinator.on_wall_clock(now, self.node.wall());
                self.coordinator.tick(now, &mut self.out);
                self.replica.set_seen(self.coordinator.seen(), self.coordinator.has_watched(now));
                self.coordinator.disk_failed = self.replica.stalled_for() >= DISK_FAILED;
            }
            if let Some(mark) = self
                .coordinator
                .mark(now, self.node.wall())
                .filter(|mark| now >= next_mark || mark.outdates(&saved_mark))
            {
                saved_mark = mark;
                next_mark = now + MARK_EVERY;
                self.replica.save_mark(mark);
            }
            let ready = self.coordinator.enrolment_ready();
            if std::mem::replace(&mut reported_ready, ready) != ready || now >= next_report {
                next_report = now + REPORT;
                self.report();
                self.coordinator.warn_former_relays(now, &mut self.out);
            }
            if now >= next_notices {
                next_notices = now + HEARTBEAT;
                self.coordinator.notices().for_each(|(to, at, notice)| self.node.send_at(to, at, &notice));
            }
            self.flush();
            if taken < BATCH {
                self.node.wait(next_tick.since(self.node.now()), &[]);
            }
        }
        Ok(())
    }

    fn on_message(&mut self, from: NodeId, message: Message) {
        match message {
            Message::Member(MemberMessage::Raft(bytes)) if from.role == Role::Coordinator => {
                self.replica.on_packet(from.index, bytes)
            }
            message => {
                self.coordinator.on_message(self.node.now(), from, message, &mut self.out);
                self.flush();
            }
        }
    }

    /// Returns whether the state or the leader has changed.
    fn follow_log(&mut self) -> bool {
        let (leadership @ (term, leader), state) = (self.replica.leadership(), self.replica.new_state());
        let news = leadership != self.leadership || state.is_some();
        if leadership != self.leadership && leader == Some(self.node.id.index) {
            tracing::info!(term, "leading");
            self.node.witness(&Witness::Leader { term });
        }
        self.leadership = leadership;
        if news {
            self.coordinator.start = self.replica.how_started();
        }
        self.coordinator.on_leader(term, leader);
        if let Some(state) = state {
            state.cluster.iter().for_each(|cluster| self.node.set_peers(&cluster.map));
            state.cluster.iter().for_each(|cluster| self.right_of_way.on_cluster(cluster));
            self.enrolments_waiting = state.enrolments_waiting();
            let before = self.coordinator.cluster().cloned();
            self.coordinator.on_state(self.node.now(), state, &mut self.out);
            self.node.seek_coordinators(self.coordinator.seeks_coordinators());
            before
                .iter()
                .zip(self.coordinator.cluster())
                .for_each(|(before, after)| log_changes(before, after));
        }
        news
    }

    fn flush(&mut self) {
        let majority = self.coordinator.voters().current.len() / 2 + 1;
        let grants = std::mem::take(&mut self.coordinator.grants);
        for grant in &grants {
            let (region, epoch, holder_boot) = (grant.region, grant.epoch, grant.holder_boot);
            self.node.witness(&Witness::Grant {
                region,
                epoch,
                holder: grant.holder.to_string(),
                holder_boot,
                majority,
            });
        }
        self.node.flush(&mut self.out);
        for grant in grants {
            self.grants += 1;
            tracing::info!(region = grant.region, epoch = grant.epoch.0, holder = %grant.holder, "promised");
        }
        let (now, proposals) = (self.node.now(), self.coordinator.proposals.drain(..));
        proposals.chain(self.proposed.try_iter()).for_each(|command| self.right_of_way.push(now, command));
        for mut command in self.right_of_way.take(now) {
            self.node.backdated_to().into_iter().for_each(|founded| backdate(&mut command, founded));
            self.replica.propose(command);
        }
    }

    fn report(&mut self) {
        let Some(cluster) = self.coordinator.cluster() else { return };
        let (term, leader) = self.leadership;
        let counters = [
            ("coordinator_grants", self.grants),
            ("coordinator_raft_inputs_dropped", self.replica.dropped),
            ("coordinator_jobs_dropped", self.coordinator.background.dropped),
        ];
        let gauges = [
            ("raft_leader", u64::from(leader == Some(self.node.id.index))),
            ("raft_term", term),
            ("cluster_time_tentative", self.coordinator.is_tentative(self.node.now()).into()),
            ("coordinator_enrolments_waiting", self.enrolments_waiting as u64),
            ("coordinator_map_version", cluster.map.version),
            (LOG_FORMAT, self.coordinator.format().number().into()),
            ("coordinator_disk_failed", self.coordinator.disk_failed.into()),
            ("coordinator_state_differs", self.replica.differs().into()),
        ];
        let mut report = Report {
            counters: counters.map(|(name, count)| (name.to_owned(), count)).into(),
            gauges: gauges.map(|(name, value)| (name.to_owned(), value as f64)).into(),
            ..Report::default()
        };
        let offsets = self.coordinator.offsets_us(self.node.now());
        for (name, us) in
            ["cluster_time_offset_seconds", "own_wall_clock_offset_seconds"].into_iter().zip(offsets)
        {
            report.gauges.extend(us.map(|us| (name.to_owned(), us as f64 / 1e6)));
        }
        self.node.add_counters(&mut report);
        report.settings = SettingsHeld::of(&cluster.map.settings);
        report.disk_failed = self.coordinator.disk_failed;
        let is_heard = |it| self.coordinator.has_heard(self.node.now(), it, Report::UNHEARD_AFTER);
        report.set_heard_coordinators(&cluster.map, is_heard);
        if let Some(time) = self.coordinator.earliest_time(self.node.now()) {
            report.roster = Some(RosterHeld { version: cluster.roster.version, window: time.window() });
            report.enrolment_ready = self.coordinator.enrolment_ready();
        }
        for (aggregator, _) in cluster.map.with_role(Role::Aggregator) {
            self.out.send(aggregator, Message::Member(MemberMessage::Report(report.clone())));
        }
    }
}

fn thresholds(config: &NodeConfig) -> Thresholds {
    let limits = Limits {
        age: config.retention.readings_age_s.map(Duration::from_secs),
        bytes: config.retention.readings_bytes,
        archive_after: config.archive.as_ref().map(|archive| Duration::from_secs(archive.after_s)),
    };
    let usual = Thresholds::default();
    Thresholds {
        repair_after: config.repair_after_s.map_or(usual.repair_after, Duration::from_secs),
        limits,
        ..usual
    }
}

fn log_changes(before: &Cluster, after: &Cluster) {
    let version = after.map.version;
    for (node, info) in &after.map.nodes {
        if before.map.nodes.get(node).is_none_or(|old| old.state != info.state) {
            tracing::info!(version, %node, state = ?info.state, "node changed");
        }
    }
    let pairs = before.map.placements.iter().zip(&after.map.placements);
    let count = |changed: fn(&Placement, &Placement) -> bool| {
        pairs.clone().filter(|(old, new)| changed(old, new)).count()
    };
    let owners = count(|old, new| old.owner != new.owner);
    let copies = count(|old, new| ![old.owner, old.copy].contains(&new.copy));
    let relays = count(|old, new| old.relays != new.relays);
    if owners + copies + relays > 0 {
        tracing::info!(version, owners, copies, relays, "feeders moved");
    }
    let away = strays(after);
    if away.len() > 1 && away != strays(before) {
        tracing::warn!(
            "{} have not been heard since the restore, so windows are stale and nothing is sealed; start them, or \
             remove those that are gone with --force",
            Vec::from_iter(away.iter().map(NodeId::to_string)).join(", ")
        );
    }
    let (before, after) = (&before.catalogue, &after.catalogue);
    if !before.drafts.is_empty() && after.sealed_until() > before.sealed_until() {
        tracing::info!(until_ms = after.sealed_until().start_ms(), "sealed");
    }
    for (gateway, _) in after.unknown_logs().filter(|new| before.unknown_logs().all(|old| old != *new)) {
        tracing::warn!("gateway:{gateway} was added after the backup, and has readings; `node add` it again");
    }
    for loss in after.losses.iter().filter(|loss| before.losses.iter().all(|known| known.at != loss.at)) {
        tracing::error!(feeders = ?loss.feeders, "the last copy of some acked readings of these feeders is gone");
    }
}
