//! Runs a gateway on real sockets and a real disk: one thread for the state machine, a few that help it
//! under load, one that writes the log, one for sealed files, one for power, four that read, and one that looks whether the disk works.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, Sender, SyncSender, TryRecvError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use nordlicht_core::disk::{Disk, WatchedDisk};
use nordlicht_core::message::member::Report;
use nordlicht_core::message::sealed::ArchiveJob;
use nordlicht_core::{Mono, Outbox, Role};
use nordlicht_runtime::{DeviceSocket, Handle, Node, NodeConfig, RecvBatch, SendBatch, random, thread_time};
use nordlicht_store::{Archive, Damage, Sealed, Store};
use nordlicht_wire::{Ack, Reading};

use crate::disk::Stored;
use crate::disk::sealed::{Task, Worker, upload};
use crate::disk::{Done, Read, Write, Writer};
use crate::intake::pool::MOST_WORKERS;
use crate::live::{Baselines, PowerFiles, PowerJob};
use crate::pulse::Pulse;
use crate::sockets::{self, Reader};
use crate::turns::{Host, Received, Rest, Step, Turns};
use crate::{Feeders, Gateway, Replies};

/// Beyond this, reads are dropped, and whoever asked asks again.
const QUEUED_READS: usize = 2048;
/// Beyond this, windows of power are not saved, and requests for them are dropped.
const QUEUED_POWER_JOBS: usize = 1024;
/// While the main thread is short of a core, sealing rests so many times as long as it has worked. A tenth of a core
/// still gets it done.
const SEALING_YIELDS: u32 = 9;
/// Time for the last commits to be saved and acked after an orderly stop.
const LEAVING: Duration = Duration::from_millis(1000);

impl Replies for SendBatch {
    #[inline]
    fn reply(&mut self, to: SocketAddr, frame: &[u8]) {
        self.bundle(to, frame);
    }

    #[inline]
    fn acknowledge(&mut self, to: SocketAddr, acks: &[[u8; Ack::LEN]]) {
        self.bundle_all(to, acks);
    }
}

pub fn run(config: &NodeConfig) -> Result<()> {
    let mut node = Node::start(config)?;
    let archive = nordlicht_archive::of_node(config)?;
    let threads = (thread::available_parallelism()?.get() / 2).clamp(1, MOST_WORKERS);
    rayon::ThreadPoolBuilder::new()
        .num_threads(threads.max(2) - 1)
        .thread_name(|_| "intake".into())
        .build_global()?;
    let socket = sockets::divide(node.device_socket()?)?;
    let folder: Arc<dyn Disk> = Arc::new(WatchedDisk::new(node.disk()));
    let power = start_power_thread(&node, config)?;
    while let Some((feeders, store)) = open_log(&node, config, &folder)? {
        let stored = Stored { log: store.reader(), sealed: Sealed::new(folder.clone()) };
        let worker = Worker::new(folder.clone(), stored.sealed.clone(), store.reader(), archive.clone());
        let (master, random) = (config.secrets.telemetry_key()?, u128::from_le_bytes(random()));
        let writer = Writer::new(store.with_random(random as u64));
        let mut gateway =
            Gateway::new(node.id, config.coordinator_ids(), master, random, feeders, writer.found());
        gateway.set_threads(threads);
        gateway.recover_baselines(Baselines::read(&*node.disk()));
        let disk = DiskThreads::start(writer, worker, &stored, archive.clone(), &node.handle())?;
        serve(&mut gateway, &mut node, &socket, (&disk, &power))?;
        if !node.stopping() {
            tracing::error!(
                "files in {} were deleted; starting again with what is left",
                config.data.display()
            );
        }
        disk.finish();
    }
    Ok(())
}

fn start_power_thread(node: &Node, config: &NodeConfig) -> Result<SyncSender<PowerJob>> {
    let (limits, handle) = (&config.retention, node.handle());
    let mut files = PowerFiles::new(node.disk(), limits.readings_age_s, limits.readings_bytes);
    let (jobs, queue) = mpsc::sync_channel(QUEUED_POWER_JOBS);
    let work = move || {
        queue.iter().filter_map(|job| files.perform(job)).for_each(|(to, answer)| handle.send(to, &answer));
    };
    thread::Builder::new().name("power".to_owned()).spawn(work)?;
    Ok(jobs)
}

/// None once the node is stopping.
fn open_log(node: &Node, config: &NodeConfig, folder: &Arc<dyn Disk>) -> Result<Option<(Feeders, Store)>> {
    while !node.stopping() {
        let opened = folder.look(node.now()).and_then(|()| Store::open(folder.clone()));
        match opened.and_then(|it| Ok((Feeders::load(&it.reader())?, it))) {
            Ok(opened) => return Ok(Some(opened)),
            Err(error) if error.get_ref().is_some_and(|it| it.is::<Damage>()) => bail!(
                "refusing the data folder {}: it has {error}. Run the release that wrote it, or a later one",
                config.data.display()
            ),
            Err(error) => tracing::error!("can't open the log, and will try again: {error}"),
        }
        thread::sleep(Duration::from_secs(1));
    }
    Ok(None)
}

/// Until the node has stopped, or the gateway has lost its log.
fn serve(
    gateway: &mut Gateway,
    node: &mut Node,
    socket: &DeviceSocket,
    (disk, power): (&DiskThreads, &SyncSender<PowerJob>),
) -> Result<()> {
    let fds = Vec::from_iter(socket.fds());
    let (mut turns, mut map_version, mut leave_by) = (Turns::default(), 0, None);
    let io = &mut Io {
        pulse: Pulse::start(node.handle())?,
        node,
        socket,
        disk,
        reader: Reader::new(socket)?,
        replies: SendBatch::default(),
        out: Outbox::default(),
        dropped_reads: 0,
    };
    while !gateway.has_lost_its_log() {
        io.node.tend_folder(|seen| gateway.on_folder(seen));
        gateway.take_power_jobs().into_iter().for_each(|job| drop(power.try_send(job)));
        let rest = turns.take(gateway, io);
        if let Some(map) = gateway.map().filter(|map| map.version != map_version) {
            map_version = map.version;
            io.node.set_peers(map);
        }
        if io.node.stopping() {
            if leave_by.is_none() {
                gateway.leave(&mut io.out);
            }
            if io.now() >= *leave_by.get_or_insert(io.now() + LEAVING) {
                return Ok(());
            }
        }
        io.node.flush(&mut io.out);
        io.dropped_reads += disk.submit(gateway.take_disk_work())?;
        disk.must_yield.store(gateway.workload.is_short_of_cores(), Ordering::Relaxed);
        match rest {
            Rest::None => {}
            Rest::Nap(nap) => io.node.wait(nap, &[]),
            Rest::Wait(longest) => io.node.wait(longest, &fds),
        }
    }
    Ok(())
}

struct Io<'a> {
    node: &'a mut Node,
    pulse: Pulse,
    socket: &'a DeviceSocket,
    disk: &'a DiskThreads,
    reader: Reader<'a>,
    replies: SendBatch,
    out: Outbox,
    dropped_reads: u64,
}

impl Host for Io<'_> {
    fn now(&self) -> Mono {
        self.node.now()
    }

    fn thread_time(&self) -> Duration {
        thread_time()
    }

    fn receive(&mut self, gateway: &mut Gateway, now: Mono) -> Received {
        let (batch, received) = self.reader.read(now, gateway.uses_threads(), gateway.workload.is_flooded());
        hand_over(batch, gateway, now, &mut self.replies);
        received
    }

    fn tick(&mut self, gateway: &mut Gateway, now: Mono) {
        let add_counters = |report: &mut Report| {
            report.peers = self.node.greet_neighbours();
            self.node.add_counters(report);
            self.socket.add_counters(report);
            report.counters.insert("gateway_reads_dropped".to_owned(), self.dropped_reads);
            report.counters.insert("gateway_shed_stale_datagrams".to_owned(), self.reader.dropped);
        };
        gateway.tick(now, add_counters, &mut self.out);
        self.pulse.on_sent(&self.out);
        self.node.flush(&mut self.out);
    }

    fn step(&mut self, gateway: &mut Gateway, step: Step, now: Mono) -> bool {
        let out = &mut self.out;
        match step {
            Step::Work => {
                let worked = gateway.work(now, &mut self.replies, out);
                self.socket.send(&mut self.replies);
                worked
            }
            Step::Message => self
                .node
                .try_recv()
                .map(|(from, message)| gateway.on_message(now, from, message, out))
                .is_some(),
            // One step of each, since a lost reading's retry is among the repeats.
            Step::Spare => {
                gateway.use_spare_time(now, out)
                    | hand_over(self.reader.read_spare(), gateway, now, &mut self.replies)
            }
            Step::DiskResults => {
                self.disk.done.try_iter().map(|done| gateway.on_done(now, done, out)).count() > 0
            }
        }
    }
}

/// False if the batch is empty.
fn hand_over(batch: &RecvBatch, gateway: &mut Gateway, now: Mono, replies: &mut SendBatch) -> bool {
    if !batch.is_empty() {
        gateway.on_datagrams(now, batch.joined(Reading::LEN), replies);
    }
    !batch.is_empty()
}

/// The reads in their order, each in its newest form. It holds up to `most` beside those in the `queue`.
fn newest(queue: Receiver<Read>, most: usize) -> impl Iterator<Item = Read> {
    let mut waiting = VecDeque::<Read>::new();
    std::iter::from_fn(move || {
        let first = if waiting.is_empty() { Some(queue.recv().ok()?) } else { None };
        for read in first.into_iter().chain(queue.try_iter()).take(most - waiting.len()) {
            match waiting.iter_mut().find(|earlier| read.replaces(earlier)) {
                Some(earlier) => *earlier = read,
                None => waiting.push_back(read),
            }
        }
        waiting.pop_front()
    })
}

fn yielding<T>(must_yield: &AtomicBool, work: impl FnOnce() -> T) -> T {
    let (before, outcome) = (thread_time(), work());
    if must_yield.load(Ordering::Relaxed) {
        thread::sleep(SEALING_YIELDS * (thread_time() - before));
    }
    outcome
}

struct DiskThreads {
    /// Bounded by the state machine, which stops taking readings when too many bytes wait.
    writes: Sender<Vec<Write>>,
    /// Repairs, offers, exports and recalls don't queue behind each other.
    repairs: SyncSender<Read>,
    listings: SyncSender<Read>,
    queries: SyncSender<Read>,
    looks: SyncSender<Read>,
    recalls: SyncSender<Read>,
    /// Bounded by the state machine too.
    tasks: Sender<Task>,
    uploads: Sender<ArchiveJob>,
    done: Receiver<Done>,
    /// Tells the thread for sealed files that the main thread needs its core.
    must_yield: Arc<AtomicBool>,
    /// Those that write.
    threads: [JoinHandle<()>; 2],
}

impl DiskThreads {
    fn start(
        mut writer: Writer,
        mut worker: Worker,
        stored: &Stored,
        archive: Option<Archive>,
        node: &Handle,
    ) -> Result<Self> {
        let (finished, done) = mpsc::sync_channel(QUEUED_READS);
        let deliver = {
            let node = node.clone();
            move |done: Done| match done {
                Done::Send(to, message) => node.send(to, &message),
                done => {
                    // It fails only once the gateway has stopped.
                    finished.send(done).ok();
                    node.wake();
                }
            }
        };
        let start_reader = |name: &str, most| -> Result<SyncSender<Read>> {
            let (reads, queue) = mpsc::sync_channel::<Read>(most);
            let (stored, deliver) = (stored.clone(), deliver.clone());
            let serve =
                move || newest(queue, most).filter_map(|read| read.perform(&stored)).for_each(deliver);
            thread::Builder::new().name(name.to_owned()).spawn(serve)?;
            Ok(reads)
        };
        let (repairs, queries) =
            (start_reader("repairs", QUEUED_READS)?, start_reader("queries", QUEUED_READS)?);
        let recalls = start_reader("recalls", 1)?;
        let listings = start_reader("listings", QUEUED_READS)?;
        let looks = start_reader("looks", 1)?;
        let (uploads, queue) = mpsc::channel();
        let (sealed, report) = (stored.sealed.clone(), deliver.clone());
        let send = move || {
            queue.iter().for_each(|file| report(Done::Files(upload(archive.as_ref(), &sealed, file))))
        };
        thread::Builder::new().name("uploads".to_owned()).spawn(send)?;
        let (tasks, queue) = mpsc::channel::<Task>();
        let (report, must_yield) = (deliver.clone(), Arc::<AtomicBool>::default());
        let yields = must_yield.clone();
        let files = thread::Builder::new().name("sealed".to_owned()).spawn(move || {
            loop {
                let next = if worker.is_busy() { queue.try_recv() } else { queue.recv().map_err(Into::into) };
                let outcome = match next {
                    Ok(task) => worker.perform(task),
                    Err(TryRecvError::Empty) => yielding(&yields, || worker.step()),
                    Err(TryRecvError::Disconnected) => return,
                };
                outcome.map(Done::Files).into_iter().for_each(&report);
            }
        })?;
        let (writes, queue) = mpsc::channel::<Vec<Write>>();
        let log = thread::Builder::new().name("log".to_owned()).spawn(move || {
            while let Ok(first) = queue.recv() {
                writer.write(first.into_iter().chain(queue.try_iter().flatten()), &deliver);
            }
        })?;
        Ok(Self {
            writes,
            repairs,
            listings,
            queries,
            looks,
            recalls,
            tasks,
            uploads,
            done,
            must_yield,
            threads: [log, files],
        })
    }

    /// Returns once nothing writes to the folder any more.
    fn finish(self) {
        let Self { writes, tasks, done, threads, .. } = self;
        drop((writes, tasks, done));
        threads.into_iter().for_each(|thread| drop(thread.join()));
    }

    /// Returns how many reads were dropped.
    fn submit(&self, (writes, reads, tasks): (Vec<Write>, Vec<Read>, Vec<Task>)) -> Result<u64> {
        for task in tasks {
            let sent = match task {
                Task::Upload(file) => self.uploads.send(file).ok(),
                task => self.tasks.send(task).ok(),
            };
            sent.context("a thread for sealed files has ended")?;
        }
        if !writes.is_empty() {
            self.writes.send(writes).ok().context("the log's thread has ended")?;
        }
        let dropped = reads.into_iter().map(|read| match &read {
            Read::Page { to, .. } if to.role == Role::Aggregator => self.queries.try_send(read).is_err(),
            Read::Look(_) => self.looks.try_send(read).is_err(),
            Read::Recount { .. } | Read::Tail { .. } => self.queries.try_send(read).is_err(),
            Read::Offer { .. } | Read::Compare { .. } => self.listings.try_send(read).is_err(),
            Read::Recall(_) => self.recalls.try_send(read).is_err(),
            _ => self.repairs.try_send(read).is_err(),
        });
        Ok(dropped.map(u64::from).sum())
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_core::message::copy::Purpose;

    use super::*;

    #[test]
    fn offers_that_are_repeated_faster_than_they_are_compared_do_not_pile_up() {
        let (reads, queue) = mpsc::channel();
        for (id, peer) in (0..300).zip([1, 2].into_iter().cycle()) {
            for purpose in [Purpose::HandOver { id, boot: 0, map_version: 0 }, Purpose::Seal { attempt: 7 }] {
                reads
                    .send(Read::Compare { from: Role::Gateway.node(peer), purpose, spans: Vec::new() })
                    .unwrap();
            }
        }
        drop(reads);
        let done = newest(queue, QUEUED_READS).map(|read| match read {
            Read::Compare { from, purpose: Purpose::HandOver { id, .. }, .. } => (from.index, id),
            Read::Compare { from, purpose: Purpose::Seal { attempt }, .. } => (from.index, attempt),
            _ => unreachable!(),
        });
        assert_eq!(Vec::from_iter(done), [(1, 298), (1, 7), (2, 299), (2, 7)]);
    }
}
