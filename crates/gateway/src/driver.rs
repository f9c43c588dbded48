//! Runs a gateway on real sockets and a real disk: one thread for the state machine, a few that help it
//! under load, one for power, and the [`DiskThreads`].

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::{self, SyncSender};
use std::thread;
use std::time::Duration;

use anyhow::{Result, bail};
use nordlicht_core::disk::{Disk, WatchedDisk};
use nordlicht_core::message::member::Report;
use nordlicht_core::{Mono, Outbox};
use nordlicht_runtime::{DeviceSocket, Node, NodeConfig, RecvBatch, SendBatch, random, thread_time};
use nordlicht_store::{Damage, Sealed, Store};
use nordlicht_wire::{Ack, Reading};

use crate::disk::sealed::Worker;
use crate::disk::{Stored, Writer};
use crate::disk_threads::DiskThreads;
use crate::intake::pool::MOST_WORKERS;
use crate::live::{Baselines, PowerFiles, PowerJob};
use crate::pulse::Pulse;
use crate::reserve::Reserve;
use crate::sockets::{self, Reader};
use crate::turns::{Host, Received, Rest, Step, Turns};
use crate::{Feeders, Gateway, Replies};

/// Beyond this, windows of power are not saved, and requests for them are dropped.
const QUEUED_POWER_JOBS: usize = 1024;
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
    let reserve = Reserve::start()?;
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
        io.dropped_reads += disk.submit(io.now(), gateway.take_disk_work())?;
        gateway.limit_side_work(&disk.budget);
        reserve.follow(&gateway.need);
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
