//! Three replicas in paused time, mostly on slow disks. In real time, any stall of the machine would start an election.

use std::io;
use std::sync::{Arc, Condvar, Mutex, OnceLock};
use std::time::Duration;

use nordlicht_core::disk::{Disk, DiskFile, MemoryDisk, Space};
use nordlicht_core::lock;
use nordlicht_core::message::admin::Order;
use nordlicht_state::{Command, State};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

use super::replay_tests::{boot, found, order};
use super::task::Task;
use super::{Input, Leadership, Options, Provenance, QUEUE, Store, TimeMark};

const STEP: Duration = Duration::from_millis(25);
/// As in the coordinator's driver. So a slow disk is never idle, and each write waits for the one before.
const MARK_EVERY: Duration = Duration::from_millis(500);
const DEADLINE: Duration = Duration::from_secs(60);

/// Holds each fsync until the test lets it end.
#[derive(Default)]
struct Gate {
    is_holding: Mutex<bool>,
    released: Condvar,
}

impl Gate {
    fn pass(&self) {
        let mut is_holding = lock(&self.is_holding);
        *is_holding = true;
        drop(self.released.wait_while(is_holding, |is_holding| *is_holding));
    }

    fn release(&self) {
        *lock(&self.is_holding) = false;
        self.released.notify_one();
    }
}

struct Gated<T>(T, Arc<Gate>);

impl Disk for Gated<MemoryDisk> {
    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }
    fn create(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        Ok(Box::new(Gated(self.0.create(name)?, self.1.clone())))
    }
    fn open(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        Ok(Box::new(Gated(self.0.open(name)?, self.1.clone())))
    }
    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }
    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }
    fn sync_folder(&self) -> io::Result<()> {
        self.0.sync_folder()
    }
    fn space(&self) -> io::Result<Space> {
        self.0.space()
    }
}

impl DiskFile for Gated<Box<dyn DiskFile>> {
    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }
    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }
    fn set_size(&self, size: u64) -> io::Result<()> {
        self.0.set_size(size)
    }
    fn sync(&self) -> io::Result<()> {
        self.1.pass();
        self.0.sync()
    }
}

struct Member {
    task: JoinHandle<()>,
    inputs: mpsc::Sender<Input>,
    state: watch::Receiver<Arc<State>>,
    leadership: watch::Receiver<Leadership>,
    /// The state at the moment when a leader was first named.
    first_led_state: Arc<OnceLock<Arc<State>>>,
    store: Store,
    disk: Arc<Gated<MemoryDisk>>,
    fsync_began: Option<Instant>,
}

impl Member {
    /// Waits for the disk's thread, while time stands still, until that thread is idle or within a slow fsync.
    fn settle_disk(&mut self, fsync: Duration) {
        loop {
            if *lock(&self.disk.1.is_holding) {
                if self.fsync_began.get_or_insert_with(Instant::now).elapsed() < fsync {
                    return;
                }
                self.fsync_began = None;
                self.disk.1.release();
            } else if self.store.is_idle() {
                return;
            }
            std::thread::sleep(Duration::from_micros(50));
        }
    }
}

struct Cluster {
    members: Vec<Member>,
    fsync: Duration,
    next_mark: Instant,
}

impl Cluster {
    fn boot(disks: [Arc<Gated<MemoryDisk>>; 3], boot: u64) -> Self {
        let (senders, queues): (Vec<_>, Vec<_>) = (0..3).map(|_| mpsc::channel(QUEUE)).unzip();
        let members = (0..).zip(queues).zip(disks).map(|((me, queue), disk)| {
            let ((new_state, state), (new_leadership, leadership)) =
                (watch::channel(Arc::default()), watch::channel((0, None)));
            let (peers, first_led_state) = (senders.clone(), Arc::<OnceLock<_>>::default());
            let (seen_state, seen_leadership, first) =
                (state.clone(), leadership.clone(), first_led_state.clone());
            let options = Options {
                me,
                boot,
                coordinators: (0..3).map(|index| (index, ([127, 0, 0, 1], 7000 + index).into())).collect(),
                form: true,
                disk: disk.clone(),
                provenance: Provenance::default(),
                post: Box::new(move |to, bytes| {
                    _ = peers[usize::from(to)].try_send(Input::Packet(me.into(), bytes));
                }),
                wake: Box::new(move || {
                    if seen_leadership.borrow().1.is_some() {
                        first.get_or_init(|| Arc::clone(&seen_state.borrow()));
                    }
                }),
            };
            let store = Store::open(options.disk.clone(), true, &options.provenance).unwrap();
            let task = Task::new(options, store.clone(), new_state, new_leadership, Arc::default());
            Member {
                task: tokio::spawn(task.run(queue)),
                inputs: senders[usize::from(me)].clone(),
                state,
                leadership,
                first_led_state,
                store,
                disk,
                fsync_began: None,
            }
        });
        Self { members: members.collect(), fsync: Duration::ZERO, next_mark: Instant::now() }
    }

    /// Founds the cluster on quick disks, and then makes each fsync take this long.
    async fn start(fsync_ms: u64) -> Self {
        let mut cluster = Self::boot([(); 3].map(|()| Arc::new(Gated(MemoryDisk::new(), Arc::default()))), 1);
        cluster.until("a leader", |cluster| cluster.leader().is_some()).await;
        [boot(0, 1, None), boot(1, 1, None), boot(2, 1, None), found(3)]
            .into_iter()
            .for_each(|it| cluster.propose(it));
        cluster.until("the founding", |cluster| cluster.all_have(|state| state.cluster.is_some())).await;
        cluster.pass(Duration::from_secs(1)).await;
        cluster.fsync = Duration::from_millis(fsync_ms);
        cluster
    }

    /// The term and the leader, if all agree on them.
    fn leader(&self) -> Option<(u64, u16)> {
        let first = *self.members[0].leadership.borrow();
        let agree = self.members.iter().all(|member| *member.leadership.borrow() == first);
        Some((first.0, first.1.filter(|_| agree)?))
    }

    fn all_have(&self, holds: impl Fn(&State) -> bool) -> bool {
        self.members.iter().all(|member| holds(&member.state.borrow()))
    }

    fn propose(&self, command: Command) {
        let (_, leader) = self.leader().expect("the cluster has a leader");
        assert!(self.members[usize::from(leader)].inputs.try_send(Input::Propose(command)).is_ok());
    }

    fn give_order(&self, id: u64) {
        self.propose(order(id, Order::DefaultLimit { w_per_device: id as u32 }));
    }

    fn has_applied(&self, id: u64) -> bool {
        self.all_have(|state| state.outcome(id).is_some_and(|outcome| outcome.is_ok()))
    }

    async fn step(&mut self) {
        if Instant::now() >= self.next_mark {
            self.next_mark = Instant::now() + MARK_EVERY;
            self.members.iter().for_each(|member| member.store.save_mark(TimeMark::default()));
        }
        self.members.iter_mut().for_each(|member| member.settle_disk(self.fsync));
        sleep(STEP).await;
    }

    async fn pass(&mut self, time: Duration) {
        let began = Instant::now();
        while began.elapsed() < time {
            self.step().await;
        }
    }

    async fn until(&mut self, what: &str, holds: impl Fn(&Self) -> bool) {
        let began = Instant::now();
        while !holds(self) {
            assert!(began.elapsed() < DEADLINE, "gave up waiting for {what}");
            self.step().await;
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for member in &mut self.members {
            member.task.abort();
            member.settle_disk(Duration::ZERO);
            member.store.close();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_does_not_give_way_to_slow_disks() {
    let mut cluster = Cluster::start(2000).await;
    let leader = cluster.leader();
    for id in 1..4 {
        cluster.give_order(id);
        cluster.until("the order", |cluster| cluster.has_applied(id)).await;
    }
    assert_eq!(cluster.leader(), leader);
}

/// Every call to a follower then finds a write under way, and brings a new entry.
#[tokio::test(start_paused = true)]
async fn orders_commit_on_disks_that_have_all_but_failed() {
    let mut cluster = Cluster::start(3500).await;
    let leader = cluster.leader();
    for id in 1..=14 {
        cluster.give_order(id);
        cluster.pass(Duration::from_secs(1)).await;
    }
    cluster.until("the orders", |cluster| (1..=14).all(|id| cluster.has_applied(id))).await;
    assert_eq!(cluster.leader(), leader);
}

/// Each new election would start before the last one's votes are saved.
#[tokio::test(start_paused = true)]
async fn a_leader_is_elected_on_slow_disks_after_a_stall() {
    for fsync_ms in [1500, 3500] {
        let mut cluster = Cluster::start(fsync_ms).await;
        let before = cluster.leader();
        let vote = |cluster: &Cluster| cluster.members[0].store.read(|contents| contents.vote);
        let first_vote = vote(&cluster);
        while vote(&cluster) == first_vote {
            cluster.pass(Duration::from_secs(1)).await;
            tokio::time::advance(Duration::from_millis(800)).await;
            cluster.pass(Duration::from_secs(8)).await;
        }
        cluster.until("a new leader", |cluster| cluster.leader() > before).await;
        cluster.give_order(1);
        cluster.until("the order", |cluster| cluster.has_applied(1)).await;
    }
}

/// A coordinator that took half of the log for all would see a cluster that never had devices, and ask none for the time.
#[tokio::test(start_paused = true)]
async fn after_a_blackout_no_leader_is_named_before_the_log_is_replayed() {
    let mut cluster = Cluster::start(0).await;
    (1..=100).for_each(|id| cluster.give_order(id));
    cluster.until("the orders", |cluster| cluster.has_applied(100)).await;
    for boot in 2..12 {
        cluster.pass(Duration::from_secs(1)).await;
        let disks = [0, 1, 2].map(|index| cluster.members[index].disk.clone());
        drop(cluster);
        cluster = Cluster::boot(disks, boot);
        cluster.until("a leader", |cluster| cluster.leader().is_some()).await;
        for member in &cluster.members {
            assert!(member.first_led_state.get().unwrap().outcome(100).is_some(), "boot {boot}");
        }
    }
}
