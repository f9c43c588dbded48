//! The state depends on the log alone, and replicas that differ anyway are brought together.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use nordlicht_core::disk::{Disk, MemoryDisk};
use nordlicht_core::message::admin::{Order, Precondition, Row};
use nordlicht_core::{ClusterTime, NodeInfo, NodeState, Role, Roster, Settings};
use nordlicht_state::{Beginning, Command, Format, Founding, State};
use openraft::storage::RaftStateMachine;
use openraft::type_config::alias::StoredMembershipOf;
use openraft::{EntryPayload, Membership, RaftSnapshotBuilder};
use tokio::sync::watch;

use super::agreement::{Digest, Standing, standing};
use super::file::Contents;
use super::machine::Machine;
use super::record::NAME;
use super::rpc::{Call, Packet};
use super::store::SET_ASIDE;
use super::{Entry, Index, LogId, Options, Provenance, Replica, SnapshotMeta, Store, Types, Vote};

const AT: ClusterTime = ClusterTime(1_800_000_000_000_000);

fn log_id(index: u64) -> LogId {
    LogId::new(Vote::new(1, 0).leader_id, index)
}

fn voters(count: Index) -> Membership<Index, ()> {
    Membership::new_with_defaults(vec![(0..count).collect()], 0..count)
}

pub fn found(coordinators: u16) -> Command {
    let ids = (0..coordinators).map(|index| Role::Coordinator.node(index));
    let ids = ids.chain([Role::Gateway.node(0), Role::Gateway.node(1), Role::Relay.node(0)]);
    let info = |port: u16| {
        let peer = ([127, 0, 0, 1], port).into();
        NodeInfo { peer, public: Some(peer), site: port.to_string(), state: NodeState::Up }
    };
    let nodes = ids.zip((7000..).map(info)).collect();
    let founding = Founding::new(nodes, Roster::numbered(&[3, 4], 1), Settings::new(1, Default::default()));
    Command::Found { founding: Arc::new(founding), at: AT, follows: false }
}

pub fn order(id: u64, order: Order) -> Command {
    let precondition = Precondition { force: true, ..Precondition::default() };
    Command::Order { id, at: AT, token: 0, who: String::new(), order, precondition }
}

pub fn boot(coordinator: u16, boot: u64, beginning: Option<Beginning>) -> Command {
    Command::Boot { coordinator, boot, at: AT, format: Format::V4, restored_to: None, beginning }
}

/// A coordinator is removed, too early and then in time, in the middle of an enrolment and a new history.
fn log() -> Vec<Entry> {
    let leaving = Role::Coordinator.node(3);
    let rows = Arc::new(vec![Row::Enrol { device: 99, feeder: 1, region: None }, Row::Revoke { device: 2 }]);
    let before = [
        boot(0, 1, None),
        found(4),
        order(1, Order::DrainNode { node: leaving }),
        Command::BeginVoters { after_version: 1, next: vec![0, 1, 2] },
        Command::SettleVoters { version: 2 },
        Command::Stage { id: 2, at: AT, upload: 1, part: 0, rows },
        order(3, Order::Enrol { upload: 1, parts: 1 }),
        order(4, Order::RemoveNode { node: leaving }),
    ];
    let beginning = Beginning::at(AT);
    let after = [
        order(5, Order::RemoveNode { node: leaving }),
        boot(0, 2, Some(beginning)),
        Command::Enrol { id: 3, at: AT, unheard: Default::default() },
    ];
    let payloads = [EntryPayload::Membership(voters(4))]
        .into_iter()
        .chain(before.map(EntryPayload::Normal))
        .chain([EntryPayload::Membership(voters(3))])
        .chain(after.map(EntryPayload::Normal));
    (0..).zip(payloads).map(|(index, payload)| Entry { log_id: log_id(index), payload }).collect()
}

/// A batch ends after each entry whose bit is set. With `restarts`, the machine then starts from its snapshot.
async fn replay(store: &Store, log: &[Entry], ends: u32, restarts: bool) -> Arc<State> {
    let (sender, state) = watch::channel(Arc::default());
    let mut machine = Machine::new(store.clone(), sender.clone());
    for batch in log.split_inclusive(|entry| ends >> entry.log_id.index & 1 == 1) {
        let entries = Vec::from_iter(batch.iter().map(|entry| Ok((entry.clone(), None))));
        machine.apply(futures_util::stream::iter(entries)).await.unwrap();
        if restarts {
            let snapshot = machine.build_snapshot().await.unwrap();
            machine = Machine::new(store.clone(), sender.clone());
            machine.install_snapshot(&snapshot.meta, snapshot.snapshot).await.unwrap();
        }
    }
    state.borrow().clone()
}

#[tokio::test]
async fn every_batching_of_one_log_and_a_snapshot_anywhere_give_the_same_bytes() {
    let (log, store) =
        (log(), Store::open(Arc::new(MemoryDisk::new()), true, &Provenance::default()).unwrap());
    let state = replay(&store, &log, u32::MAX, false).await;
    assert!(
        state.outcome(4).unwrap().is_err() && [3, 5].iter().all(|id| state.outcome(*id).unwrap().is_ok())
    );
    let encode = |state: Arc<State>| state.encode(Vec::new());
    let expected = encode(state);
    for ends in 0..1 << (log.len() - 1) {
        assert!(encode(replay(&store, &log, ends, false).await) == expected, "batches end at {ends:b}");
    }
    for index in 0..log.len() {
        assert!(encode(replay(&store, &log, 1 << index, true).await) == expected, "a snapshot at {index}");
    }
    store.close();
}

/// A state with this default limit.
fn state(w_per_device: u32) -> State {
    let mut state = State::default();
    state.raft_voters = (0..3).collect();
    let commands = [boot(0, 1, None), found(3), order(1, Order::DefaultLimit { w_per_device })];
    (1..).zip(&commands).for_each(|(index, command)| state.apply(index, command));
    state
}

#[test]
fn a_replica_gives_way_only_if_enough_others_run_for_it_to_catch_up() {
    let standings = |limits: &[u32]| {
        let digests =
            BTreeMap::from_iter((0..).zip(limits.iter().map(|it| Digest::of(log_id(3), &state(*it)))));
        Vec::from_iter(digests.keys().map(|me| standing(*me, Some(0), &BTreeSet::from([0, 1, 2]), &digests)))
    };
    use Standing::*;
    assert_eq!(standings(&[1, 1, 1]), [Agrees, Agrees, Agrees]);
    assert_eq!(standings(&[2, 1, 1]), [GivesWay, Differs, Differs]);
    assert_eq!(standings(&[1, 2, 3]), [Differs, GivesWay, Differs]);
    assert_eq!(standings(&[1, 2]), [Differs, Differs]);
}

/// Three replicas, whose packets the test carries.
struct Trio {
    replicas: Vec<Replica>,
    disks: [Arc<MemoryDisk>; 3],
    states: [Arc<State>; 3],
    packets: mpsc::Receiver<(u16, u16, Bytes)>,
    started: Instant,
    proposed: Instant,
}

impl Trio {
    /// From snapshots of one entry and the entries after it, or an empty disk.
    fn start(states: [Option<State>; 3], mut logs: [Vec<Entry>; 3]) -> Self {
        let ((post, packets), mut logs) = (mpsc::channel(), logs.iter_mut());
        let disks = states.map(|state| {
            let entries = std::mem::take(logs.next().unwrap()).into();
            let disk = Arc::new(MemoryDisk::new());
            let Some(state) = state else { return disk };
            let last_membership = StoredMembershipOf::<Types>::new(Some(log_id(0)), voters(3));
            let meta = SnapshotMeta { last_log_id: Some(log_id(3)), last_membership };
            let snapshot = Some((meta, postcard::to_stdvec(&state).unwrap().into()));
            let contents = Contents {
                snapshot,
                entries,
                whole: true,
                vote: Some(Vote::new(2, 0)),
                ..Contents::default()
            };
            disk.create(NAME).unwrap().write_all_at(&contents.encode(), 0).unwrap();
            disk
        });
        let start = |(me, disk): (u16, &Arc<MemoryDisk>)| {
            let (sender, disk) = (post.clone(), disk.clone());
            let (post, wake) = (Box::new(move |to, bytes| _ = sender.send((me, to, bytes))), Box::new(|| ()));
            let coordinators = (0..3).map(|index| (index, ([127, 0, 0, 1], 0).into())).collect();
            let provenance = Provenance::default();
            Replica::start(Options { me, boot: 7, coordinators, form: false, disk, provenance, post, wake })
                .unwrap()
        };
        let (replicas, now) = ((0..).zip(&disks).map(start).collect(), Instant::now());
        Self { replicas, disks, states: Default::default(), packets, started: now, proposed: now }
    }

    /// Carries one packet if it `passes`. Returns whether all have caught up.
    fn step(&mut self, passes: impl FnOnce(&Bytes) -> bool) -> bool {
        assert!(self.started.elapsed() < Duration::from_secs(120), "it doesn't end");
        if let Ok((from, to, bytes)) = self.packets.recv_timeout(Duration::from_millis(10))
            && passes(&bytes)
        {
            self.replicas[usize::from(to)].on_packet(from, bytes);
        }
        for (replica, state) in self.replicas.iter_mut().zip(&mut self.states) {
            replica.new_state().into_iter().for_each(|new| *state = new);
        }
        let late = (0..3).find(|index| self.states[usize::from(*index)].epochs.floor(*index, 7).is_none());
        if let Some(late) = late.filter(|_| self.proposed.elapsed() > Duration::from_millis(200)) {
            self.propose(&boot(late, 7, None));
            self.proposed = Instant::now();
        }
        late.is_none()
    }

    fn propose(&mut self, command: &Command) {
        self.replicas.iter_mut().for_each(|replica| replica.propose(command.clone()));
    }
}

/// Starts replicas with these limits. Returns the one on which they settle, and how many logs were set aside.
fn settle(limits: [u32; 3]) -> (u32, usize) {
    let mut trio = Trio::start(limits.map(|limit| Some(state(limit))), Default::default());
    let limit = |state: &Arc<State>| Some(state.cluster.as_ref()?.map.settings.limit_w_per_device);
    loop {
        if trio.step(|_| true)
            && trio.states.iter().all(|state| limit(state) == limit(&trio.states[0]))
            && trio.replicas.iter().all(|replica| !replica.differs())
        {
            let set_aside = trio.disks.iter().filter(|disk| disk.open(SET_ASIDE).is_ok());
            return (limit(&trio.states[0]).unwrap(), set_aside.count());
        }
    }
}

#[test]
fn a_snapshot_that_is_slower_than_the_log_is_sent_only_once() {
    assert!((0..30).any(|_| send_slow_snapshot_under_one_leader()), "the leader never stayed");
}

/// Returns false as soon as a second leader appears, as after a stall of the machine. That one rightly starts over.
fn send_slow_snapshot_under_one_leader() -> bool {
    let mut large = state(1);
    let (who, precondition) = ("x".repeat(100_000), Precondition::default());
    let order = Order::ClearManual { region: None };
    large.apply(3, &Command::Order { id: 9, at: AT, token: 0, who, order, precondition });
    let mut trio = Trio::start([Some(large.clone()), Some(large), None], Default::default());
    let (mut parcels, mut leaders, mut proposed) = (Vec::new(), BTreeSet::new(), None::<Instant>);
    while leaders.len() < 2 {
        // The rest of it waits until the log has grown by more than lies between two snapshots.
        let is_held = !parcels.is_empty() && trio.states[0].audit.len() < 1200;
        if is_held && proposed.is_none_or(|at| at.elapsed() > Duration::from_millis(200)) {
            proposed = Some(Instant::now());
            (0..200).for_each(|_| {
                trio.propose(&self::order(rand::random(), Order::ClearManual { region: None }))
            });
        }
        let passes = |bytes: &Bytes| match postcard::from_bytes(bytes) {
            Ok(Packet::Call(_, _, Call::Append(request))) => {
                leaders.insert(request.vote.leader_id);
                true
            }
            Ok(Packet::Call(_, _, Call::Piece { parcel, .. })) => {
                parcels.extend(Some(parcel).filter(|it| !parcels.contains(it)));
                assert_eq!(parcels.len(), 1, "it starts over");
                !is_held
            }
            _ => true,
        };
        if trio.step(passes) && trio.states[2].audit.len() >= 1200 {
            return true;
        }
    }
    false
}

#[test]
fn a_log_whose_changes_of_members_a_restore_has_undone_is_set_aside_though_none_is_applied() {
    let members = |index| Entry { log_id: log_id(index), payload: EntryPayload::Membership(voters(3)) };
    let restored =
        || vec![Entry { log_id: LogId::new(Vote::new(2, 0).leader_id, 4), payload: EntryPayload::Blank }];
    let mut trio = Trio::start(
        [1; 3].map(|limit| Some(state(limit))),
        [restored(), restored(), vec![members(4), members(5)]],
    );
    while !trio.step(|_| true) {}
    assert!(trio.disks[2].open(SET_ASIDE).is_ok());
}

#[test]
fn replicas_whose_snapshots_differ_come_to_one_state() {
    assert_eq!(settle([1, 2, 1]), (1, 1));
    assert_eq!(settle([1, 2, 3]).1, 2);
}

#[test]
fn a_rebuilt_cluster_outranks_the_versions_of_the_old_one() {
    let Command::Found { founding, at, .. } = found(3) else { unreachable!() };
    let founding =
        Arc::new(Founding { archived: Some((Default::default(), at)), ..Founding::clone(&founding) });
    let mut state = State::default();
    state.apply(1, &boot(0, 1, None));
    state.apply(2, &Command::Found { founding, at, follows: true });
    let cluster = state.cluster.unwrap();
    let versions = [cluster.map.version, cluster.map.settings.version, cluster.roster.version];
    assert!(
        versions
            .into_iter()
            .chain([cluster.catalogue.version, state.epochs.voters.version])
            .all(|it| it > at.0)
    );
}
