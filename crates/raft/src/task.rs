//! Runs openraft behind the guard, and serves the other coordinators' calls.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use nordlicht_core::message::admin::MAX_ROWS_PER_PART;
use nordlicht_core::{Mono, NodeId, Role, lock};
use nordlicht_state::State;
use openraft::async_runtime::WatchReceiver;
use openraft::{Config, EntryPayload, Membership, RaftMetrics, SnapshotPolicy};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::agreement::{Digest, Standing, standing};
use super::file::Contents;
use super::fitness::Fitness;
use super::guard::{Bar, Guard, LogStatus, Phase, Verdict, Wait};
use super::machine::{Machine, Snapshot};
use super::origin::{REMEDY, file_time_us};
use super::record::{NAME, Origin, Record};
use super::rpc::{Answer, Call, Exchange, Network, Packet, WRITE_TIMEOUT};
use super::store::SET_ASIDE;
use super::store::Store;
use super::transfer::{Arriving, wants_snapshot};
use super::{
    End, Entry, Findings, Index, Input, Leadership, LogId, Options, Raft, SnapshotMeta, Types, Vote, members,
};
use crate::{Start, TOGETHER};

/// The pace of chores until the coordinator has caught up, and after. Its questions must not crowd out a snapshot.
const STARTING: Duration = Duration::from_millis(25);
const RUNNING: Duration = Duration::from_millis(100);
const LOG_STATUS_TIMEOUT: Duration = Duration::from_millis(400);
/// How long an election that is under way is left alone on a quick disk. It passed a pre-vote, so it most likely waits
/// for an fsync, and each new one would queue another behind that.
const BALLOT_PATIENCE: Duration = Duration::from_secs(2);
const COMPLAIN_EVERY: Duration = Duration::from_secs(5);
/// How often states are compared, and a file that could not be read is tried again.
const CHECK_EVERY: Duration = Duration::from_secs(1);
/// Calls and proposals in progress. More are dropped, and come again.
const MAX_JOBS: usize = 1024;

fn config() -> Config {
    Config {
        cluster_name: "nordlicht".into(),
        heartbeat_interval: 50,
        election_timeout_min: 150,
        election_timeout_max: 300,
        enable_pre_vote: Some(true),
        // A leader that hears no majority falls silent, or its heartbeats would keep the others from electing.
        quorum_loss_probe_interval: Some(1000),
        // The guard allows these two, when it is safe.
        enable_elect: false,
        allow_log_reversion: Some(true),
        enable_leader_restore: Some(false),
        backoff: Some("20ms 20ms 20ms".into()),
        install_snapshot_timeout: 120_000,
        max_payload_entries: 32,
        // See `wants_snapshot`.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: 16,
        ..Config::default()
    }
}

pub struct Task {
    me: Index,
    boot: u64,
    coordinators: BTreeMap<Index, SocketAddr>,
    store: Store,
    exchange: Arc<Exchange>,
    wake: Box<dyn Fn() + Send>,
    state: watch::Sender<Arc<State>>,
    leadership: watch::Sender<Leadership>,
    findings: Arc<Mutex<Findings>>,
    cluster: String,
    started: Instant,
    /// None once the coordinator has caught up.
    guard: Option<Guard>,
    raft: Option<Raft>,
    jobs: JoinSet<Option<()>>,
    /// Questions for a log status. Each ends with the coordinator that was asked, and any answer.
    questions: JoinSet<(Index, Option<LogStatus>)>,
    /// The coordinators with an open question. Asking those again would give a slow one more to do, the slower it gets.
    asked: BTreeSet<Index>,
    member_change: JoinSet<()>,
    /// Only while it leads.
    fitness: Option<Fitness>,
    /// Each ends with the voter, if it has answered.
    probes: JoinSet<Option<Index>>,
    arriving: Arriving,
    /// The staged rows and the coordinators at the last chores.
    landmarks: Option<(usize, Vec<NodeId>)>,
    is_snapshot_due: bool,
    complained: Instant,
    /// A leader's entry that contradicts one applied here, and the coordinators that are known to have it or more.
    rival: Option<(LogId, BTreeSet<Index>)>,
    /// The end of a leader's snapshot that is beyond this log, and of an earlier term than its last entries.
    outdone_by: Option<LogId>,
    /// The latest vote, and when it was first seen.
    ballot: (Option<Vote>, Instant),
    /// The lowest commit that Raft has heard of since it started. That is the first, unless a restore has shortened the log.
    replay_until: Option<u64>,
    digest: watch::Receiver<Option<Digest>>,
    /// Those that the others have named since the last check.
    digests: BTreeMap<Index, Digest>,
    checked: Instant,
}

impl Task {
    pub fn new(
        options: Options,
        store: Store,
        state: watch::Sender<Arc<State>>,
        leadership: watch::Sender<Leadership>,
        findings: Arc<Mutex<Findings>>,
    ) -> Self {
        let Options { me, boot, coordinators, post, wake, provenance, .. } = options;
        let coordinators = BTreeMap::from_iter(coordinators.into_iter().map(|(it, peer)| (it.into(), peer)));
        let me = me.into();
        Self {
            me,
            boot,
            guard: Some(Guard::new(me, Mono(0), coordinators.clone())),
            coordinators,
            exchange: Arc::new(Exchange::new(post, store.clone(), boot)),
            store,
            wake,
            state,
            leadership,
            findings,
            cluster: provenance.cluster,
            rival: None,
            outdone_by: None,
            started: Instant::now(),
            raft: None,
            jobs: JoinSet::new(),
            questions: JoinSet::new(),
            asked: BTreeSet::new(),
            member_change: JoinSet::new(),
            fitness: None,
            probes: JoinSet::new(),
            arriving: Arriving::default(),
            landmarks: None,
            is_snapshot_due: false,
            complained: Instant::now(),
            ballot: (None, Instant::now()),
            replay_until: None,
            digest: watch::channel(None).1,
            digests: BTreeMap::new(),
            checked: Instant::now(),
        }
    }

    pub async fn run(mut self, mut inputs: mpsc::Receiver<Input>) {
        let (mut states, mut next_chores) = (self.state.subscribe(), Instant::now());
        loop {
            tokio::select! {
                input = inputs.recv() => match input {
                    Some(input) => self.on_input(input),
                    None => return,
                },
                Some(_) = self.jobs.join_next() => {}
                Some(Ok((from, answer))) = self.questions.join_next() => {
                    self.asked.remove(&from);
                    if let Some(log_status) = answer {
                        self.on_log_status(from, log_status).await;
                    }
                }
                _ = states.changed() => (self.wake)(),
                () = sleep_until(next_chores) => {
                    self.chores().await;
                    next_chores = Instant::now() + if self.guard.is_some() && self.arriving.is_idle() { STARTING } else { RUNNING };
                }
            }
            self.publish_leadership();
        }
    }

    fn now(&self) -> Mono {
        Mono(self.started.elapsed().as_micros() as u64)
    }

    fn log_status(&self) -> LogStatus {
        let phase = match (&self.guard, &self.raft) {
            (None, _) => Phase::Trusted,
            (_, None) => Phase::Waiting,
            _ if lock(&self.findings).start.begins => Phase::Beginning,
            _ => Phase::Joining,
        };
        let digest = self.digest.borrow().filter(|_| phase == Phase::Trusted);
        let has_watched = lock(&self.findings).watched.is_some_and(|at| at.elapsed() < TOGETHER);
        LogStatus {
            digest,
            has_watched,
            ..self.store.read(|contents| LogStatus::of(contents, phase, file_time_us()))
        }
    }

    /// None once the coordinator has caught up.
    fn bar(&self) -> Option<Result<Bar, Wait>> {
        let seen = lock(&self.findings).seen;
        Some(self.guard.as_ref()?.bar(self.now(), &self.log_status(), seen))
    }

    fn may_vote_for(&self, log: Option<LogId>) -> bool {
        self.bar().is_none_or(|bar| bar.is_ok_and(|bar| log >= bar.last_log))
    }

    fn end(&self, end: End) {
        lock(&self.findings).end.get_or_insert(end);
        (self.wake)();
    }

    fn may_campaign(&mut self) -> bool {
        let (vote, last_log) = self.store.read(|contents| (contents.vote, contents.last_log_id()));
        if vote != self.ballot.0 {
            self.ballot = (vote, Instant::now());
        }
        // An election saves a voter's vote and then the winner's, and each can wait for a write that is under way.
        let patience = (BALLOT_PATIENCE + 4 * self.store.time_to_save_vote()).min(2 * WRITE_TIMEOUT);
        let undecided = vote.is_some_and(|vote| !vote.committed) && self.ballot.1.elapsed() < patience;
        // At a start, an open vote is an old one.
        self.may_vote_for(last_log) && !(undecided && self.guard.is_none())
    }

    fn publish_leadership(&mut self) {
        let now = self.raft.as_ref().map_or((0, None), |raft| {
            let metrics = raft.metrics();
            let metrics = metrics.borrow_watched();
            // After a restart, Raft names the leader on its disk, which may be long gone. And whoever sees a leader
            // takes the state for the cluster's, which it is not in the middle of the log's replay.
            let committed = metrics.cluster_committed.map(|id| id.index);
            self.replay_until = self.replay_until.into_iter().chain(committed).min();
            let has_replayed = metrics.cluster_committed.is_some()
                && metrics.last_applied.map(|id| id.index) >= self.replay_until;
            let leader = metrics.current_leader.filter(|_| has_replayed);
            (metrics.vote.leader_id.term, leader.map(|index| index as u16))
        });
        if self.leadership.send_if_modified(|known| std::mem::replace(known, now) != now) {
            (self.wake)();
        }
    }

    async fn chores(&mut self) {
        let state = self.state.borrow().clone();
        if state.cluster.is_some()
            && state.epochs.floor(self.me as u16, self.boot).is_some()
            && self.guard.take().is_some()
        {
            tracing::info!(after_ms = self.now().0 / 1000, "caught up with the log");
            self.store.caught_up();
        }
        if let Some(snapshot) = self.outdone_by.take() {
            self.restart(false).await;
            // No leader can commit those, and Raft installs no snapshot over them.
            let void = |own: &Contents| own.entries.iter().map(|it| it.log_id).find(|id| *id > snapshot);
            if let Some(first) = self.store.read(void) {
                self.store.record(Record::Truncate(first.index));
            }
            return;
        }
        self.consult_guard().await;
        if self.checked.elapsed() >= CHECK_EVERY {
            self.checked = Instant::now();
            self.check().await;
        }
        let Some(raft) = self.raft.clone() else { return };
        raft.runtime_config().elect(self.may_campaign());
        let metrics = raft.metrics().borrow_watched().clone();
        if let Err(fatal) = metrics.running_state {
            tracing::error!("Raft stopped, and starts again: {fatal}");
            return self.restart(false).await;
        }
        self.lead_only_if_fit(&raft, &metrics);
        let Some(cluster) = state.cluster.as_ref().filter(|_| self.guard.is_none()) else { return };
        self.member_change.try_join_next();
        if raft.is_leader()
            && self.member_change.is_empty()
            && let Some(step) = members::next_step(self.me, &state, metrics.membership_config.membership())
        {
            self.member_change.spawn(members::take(raft.clone(), step));
        }
        // A snapshot frees a large enrolment's rows. It also lets a restart find coordinators that the config doesn't name.
        let rows = state.staged_rows();
        let coordinators: Vec<_> = cluster.map.with_role(Role::Coordinator).map(|(node, _)| node).collect();
        let before = self.landmarks.replace((rows, coordinators.clone()));
        self.is_snapshot_due |=
            before.is_some_and(|old| old.0 >= rows + MAX_ROWS_PER_PART || old.1 != coordinators);
        let [applied, covered] =
            [metrics.last_applied, metrics.snapshot].map(|id| id.map_or(0, |id| id.index));
        if wants_snapshot(
            applied.saturating_sub(covered),
            self.is_snapshot_due,
            self.exchange.is_transferring(),
        ) {
            self.is_snapshot_due = false;
            self.spawn(async move { raft.trigger().snapshot().await.ok() });
        }
    }

    fn lead_only_if_fit(&mut self, raft: &Raft, metrics: &RaftMetrics<Types>) {
        let (now, term, leads) = (self.now(), metrics.vote.leader_id.term, metrics.state.is_leader());
        self.fitness.take_if(|it| !leads || it.term != term);
        let answers = Vec::from_iter(std::iter::from_fn(|| self.probes.try_join_next()).flatten().flatten());
        let trouble = leads.then(|| {
            let fitness = self.fitness.get_or_insert_with(|| Fitness::new(term, now));
            answers.into_iter().for_each(|voter| fitness.on_reached(now, voter));
            let committed = metrics.cluster_committed.map(|id| id.index);
            fitness.on_log(now, metrics.last_log_index, committed, self.exchange.pieces.load(Relaxed));
            fitness.trouble(now, self.me, metrics.membership_config.membership().get_joint_config())
        });
        let (trouble, config) = (trouble.flatten(), raft.runtime_config());
        if let Some(trouble) = trouble.filter(|_| config.is_heartbeat_enabled()) {
            tracing::warn!("this leader gives way, since {trouble}");
        }
        config.heartbeat(trouble.is_none());
    }

    async fn consult_guard(&mut self) {
        let Some(guard) = &self.guard else { return };
        let own = self.log_status();
        let verdict = guard.whose_log(self.now(), &own);
        self.ask_log_statuses(guard.to_ask(&own));
        if let Verdict::Stranger(others) = &verdict {
            let cause = format!("its {NAME} is of another cluster than the logs of coordinators {others:?}");
            return self.end(End::Refused(format!("{cause}. Its entries were not changed; {REMEDY}")));
        }
        let Some(bar) = self.bar() else { return };
        if self.complained.elapsed() >= COMPLAIN_EVERY {
            self.complained = Instant::now();
            let reason: &dyn std::fmt::Display = match &bar {
                _ if verdict != Verdict::Own => {
                    &"too few coordinators confirm that this log is the cluster's"
                }
                Err(wait) => wait,
                Ok(bar) if bar.is_blank => {
                    &"no cluster exists; to form a new one, restart this coordinator with an empty file \
                      `form-cluster` in its data folder, or once with --form"
                }
                Ok(bar) if own.last_log < bar.last_log => {
                    &"this log lacks entries, and no leader has sent them"
                }
                Ok(_) => &"Raft has no leader",
            };
            tracing::warn!("not serving yet: {reason}");
        }
        if let Some(bar) = bar.ok().filter(|_| verdict == Verdict::Own && self.raft.is_none())
            && let Err(error) = self.start_raft(bar, &own).await
        {
            tracing::error!("Raft cannot start from this disk, and will catch up from the others: {error:#}");
            self.restart(true).await;
        }
    }

    async fn check(&mut self) {
        if self.store.has_become_readable() {
            return self.end(End::Readable);
        }
        let (own, mut digests) = (self.log_status(), std::mem::take(&mut self.digests));
        let others = BTreeSet::from_iter(own.voters.iter().flatten().copied().filter(|it| *it != self.me));
        for &voter in others.iter().filter(|_| self.fitness.is_some()) {
            let exchange = self.exchange.clone();
            self.probes.spawn(async move { exchange.probe(voter).await.then_some(voter) });
        }
        let (Some(digest), [voters]) = (own.digest, &own.voters[..]) else { return };
        digests.insert(self.me, digest);
        let standing = standing(self.me, self.leadership.borrow().1.map(Index::from), voters, &digests);
        let differs = standing != Standing::Agrees;
        if !std::mem::replace(&mut lock(&self.findings).differs, differs) && differs {
            tracing::error!("the coordinators' states differ after entry {}", digest.after.index);
        }
        if standing == Standing::GivesWay {
            tracing::error!("taking the others' state, and keeping this log as {SET_ASIDE}");
            return self.restart(true).await;
        }
        self.ask_log_statuses(others);
    }

    fn ask_log_statuses(&mut self, others: BTreeSet<Index>) {
        for other in others.into_iter().filter(|other| self.asked.insert(*other)) {
            let exchange = self.exchange.clone();
            self.questions.spawn(async move {
                match exchange.call(other, Call::LogStatus, LOG_STATUS_TIMEOUT).await {
                    Some(Answer::LogStatus(log_status)) => (other, Some(log_status)),
                    _ => (other, None),
                }
            });
        }
    }

    async fn on_log_status(&mut self, from: Index, log_status: LogStatus) {
        let (now, own) = (self.now(), self.log_status());
        if let Some((entry, witnesses)) = &mut self.rival
            && log_status.is_trusted()
            && log_status.origin == own.origin
            && log_status.last_log >= Some(*entry)
        {
            witnesses.insert(from);
            if own.voters.iter().all(|voters| 2 * voters.intersection(witnesses).count() > voters.len()) {
                tracing::error!(
                    "a majority's log contradicts entries applied here, as after a restore; taking theirs, and keeping this one as {SET_ASIDE}"
                );
                return self.restart(true).await;
            }
        }
        self.digests.extend(log_status.digest.map(|digest| (from, digest)));
        if let Some(guard) = &mut self.guard {
            guard.on_answer(now, from, log_status);
        }
    }

    async fn start_raft(&mut self, bar: Bar, own: &LogStatus) -> anyhow::Result<()> {
        self.store.adopt(&self.cluster);
        let is_founder = self.store.forming && bar.is_blank;
        if is_founder {
            self.store.record(Record::Whole);
        }
        // Never as a vote that won: that would make an emptied leader believe that it still leads.
        if let Some(vote) = bar.vote.filter(|vote| own.vote.is_none_or(|own| own.leader_id < vote.leader_id))
        {
            self.store.record(Record::Vote(Vote { committed: false, ..vote }));
        }
        if let Some(restore) = &bar.restore {
            tracing::warn!(
                "the coordinators' logs may lack confirmed orders, so the cluster starts with the emergency stop on"
            );
            if let (Some(_), Some(last), Some(vote)) = (&restore.coordinators, own.last_log, bar.vote)
                && own.last_log == bar.last_log
                && own.voters != [self.coordinators.keys().copied().collect()]
            {
                self.replace_voters(last, vote);
            }
        }
        {
            let start = &mut lock(&self.findings).start;
            *start = Start { begins: start.begins || bar.begins, restore: bar.restore };
        }
        let machine = Machine::new(self.store.clone(), self.state.clone());
        self.digest = machine.digest.subscribe();
        let network = Network(self.exchange.clone());
        let raft =
            Raft::new(self.me, Arc::new(config().validate()?), network, self.store.clone(), machine).await?;
        self.raft = Some(raft.clone());
        if is_founder {
            let founders: BTreeSet<_> = self.coordinators.keys().copied().collect();
            // It is refused if another founder got there first, which is as good.
            self.spawn(async move { raft.initialize(founders).await.ok() });
        }
        Ok(())
    }

    /// Makes the coordinators of the config the voters, by an entry that no leader has made.
    fn replace_voters(&self, last: LogId, after: Vote) {
        let voters: BTreeSet<_> = self.coordinators.keys().copied().collect();
        tracing::warn!(
            "the backup's coordinators have been replaced, so those of the config vote: {voters:?}"
        );
        let vote = Vote::new(after.leader_id.term + 1, self.me);
        let payload = EntryPayload::Membership(Membership::new_with_defaults(vec![voters.clone()], voters));
        self.store.record(Record::Vote(vote));
        self.store
            .record(Record::Entry(Entry { log_id: LogId::new(vote.leader_id, last.index + 1), payload }));
    }

    async fn restart(&mut self, set_aside: bool) {
        if let Some(raft) = self.raft.take()
            && let Err(error) = raft.shutdown().await
        {
            tracing::warn!("Raft did not stop in order: {error}");
        }
        if set_aside {
            self.store.set_aside();
            // Nodes may have its map under a version of the others'.
            lock(&self.findings).start.begins = true;
        }
        (self.rival, self.digest) = (None, watch::channel(None).1);
        self.replay_until = None;
        self.store.forming = false;
        self.state.send_replace(Arc::default());
        self.guard = Some(Guard::new(self.me, self.now(), self.coordinators.clone()));
    }

    fn spawn(&mut self, job: impl Future<Output = Option<()>> + Send + 'static) {
        if self.jobs.len() < MAX_JOBS {
            self.jobs.spawn(job);
        }
    }

    fn on_input(&mut self, input: Input) {
        match input {
            Input::Propose(command) => {
                if let Some(raft) = self.raft.clone() {
                    self.spawn(async move { raft.client_write_ff(command, None).await.ok() });
                }
            }
            Input::Packet(from, bytes) => match postcard::from_bytes(&bytes) {
                Ok(Packet::Answer(id, answer)) => self.exchange.on_answer(from, id, answer),
                Ok(Packet::Call(id, _, Call::LogStatus)) => {
                    self.exchange.answer(from, id, Answer::LogStatus(self.log_status()))
                }
                Ok(Packet::Call(id, _, Call::Probe(bytes))) => {
                    self.exchange.answer(from, id, Answer::Probe(bytes))
                }
                Ok(Packet::Call(_, origin, _))
                    if self.store.read(|own| Origin::differ(own.origin, origin)) => {}
                Ok(Packet::Call(id, _, Call::Unpack(parcel))) => {
                    if let Some(Ok(call)) = self.arriving.take(parcel).map(|it| postcard::from_bytes(&it)) {
                        self.on_call(from, id, call);
                    }
                }
                Ok(Packet::Call(id, _, call)) => self.on_call(from, id, call),
                Err(error) => tracing::warn!("coordinator:{from} sent a malformed Raft message: {error}"),
            },
        }
    }

    fn on_call(&mut self, from: Index, id: u64, call: Call) {
        let Some(entry) = self.rival_entry(&call) else { return self.serve(from, id, call) };
        if self.rival.as_ref().is_none_or(|(known, _)| known.leader_id != entry.leader_id) {
            tracing::error!("coordinator:{from} has a log that contradicts entries applied here");
            self.rival = Some((entry, BTreeSet::new()));
        }
        // One peer's word is not enough to give up a log.
        let voters = self.log_status().voters.into_iter().flatten();
        self.ask_log_statuses(voters.filter(|voter| *voter != self.me).collect());
    }

    /// The first entry that the caller can have made, if it is the latest leader and contradicts what is known to be
    /// committed here. Raft assumes that this can't happen, and would keep both histories.
    fn rival_entry(&self, call: &Call) -> Option<LogId> {
        let applied = self.raft.as_ref()?.data_metrics().borrow_watched().last_applied;
        let applied = applied.max(self.store.read(Contents::known_committed))?;
        let (vote, first, entries) = match call {
            Call::Append(request) => (request.vote, request.prev_log_id, &request.entries[..]),
            Call::Install { vote, meta, .. } => (*vote, meta.last_log_id, &[][..]),
            _ => return None,
        };
        let mut ids = first.into_iter().chain(entries.iter().map(|entry| entry.log_id));
        let is_rival = self.store.read(|own| {
            own.vote.is_none_or(|own| own.leader_id <= vote.leader_id)
                && ids.any(|id| own.contradicts(applied, id))
        });
        is_rival.then(|| LogId::new(vote.leader_id, 0))
    }

    fn serve(&mut self, from: Index, id: u64, call: Call) {
        let mut snapshot = Bytes::new();
        match &call {
            Call::PreVote(request) | Call::Vote(request) if !self.may_vote_for(request.last_log_id) => return,
            Call::Piece { parcel, offset, data } => {
                let received = self.arriving.add(*parcel, *offset, data);
                return self.exchange.answer(from, id, Answer::Piece { received });
            }
            Call::Install { vote, meta: SnapshotMeta { last_log_id: Some(end), .. }, .. }
                if self.store.read(|own| {
                    own.vote.is_none_or(|own| own.leader_id <= vote.leader_id)
                        && own.last_log_id().is_some_and(|last| last > *end && last.index < end.index)
                }) =>
            {
                self.outdone_by = self.raft.as_ref().and(Some(*end));
                return;
            }
            Call::Install { snapshot: parcel, .. } => {
                let Some(bytes) = self.raft.as_ref().and_then(|_| self.arriving.take(*parcel)) else {
                    return;
                };
                snapshot = bytes;
            }
            _ => {}
        }
        let (Some(raft), exchange) = (self.raft.clone(), self.exchange.clone()) else { return };
        self.spawn(async move {
            let answer = match call {
                Call::PreVote(request) => Answer::Vote(raft.pre_vote(request).await.ok()?),
                Call::Vote(request) => Answer::Vote(raft.vote(request).await.ok()?),
                Call::Append(request) => {
                    Answer::Append(raft.append_entries(request).await.ok()?.map_err(Into::into))
                }
                Call::Install { vote, meta, .. } => {
                    Answer::Install(raft.install_full_snapshot(vote, Snapshot { meta, snapshot }).await.ok()?)
                }
                Call::Transfer(request) => Answer::Transfer(raft.handle_transfer_leader(request).await.ok()?),
                Call::LogStatus | Call::Probe(_) | Call::Piece { .. } | Call::Unpack(_) => return None,
            };
            exchange.answer(from, id, answer);
            Some(())
        });
    }
}
