//! What a role's driver holds: its clocks, its disk and its links.

use std::net::SocketAddr;
use std::ops::Deref;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use nordlicht_core::disk::Disk;
use nordlicht_core::folder::{FolderDuty, FolderSeen, Wait};
use nordlicht_core::message::member::{DeviceKeysHeld, MemberMessage, Place, Report};
use nordlicht_core::{ClusterMap, Message, Mono, NodeId, Outbox, Role, WallTime};
use serde::Serialize;

use crate::clock::{steady_us, wall_us};
use crate::drill::{Drill, VolatileDisk};
use crate::folder::{self, Found};
use crate::folder_watch::{FolderWatch, MOUNTED};
use crate::last_version::LastVersion;
use crate::link::{LinkThread, Links, Receiver};
use crate::{DeviceSocket, NodeConfig, RealDisk, Waker, XdpConfig, random, start_logging};

/// The receiving side belongs to one thread. Everything else is on [`Handle`], to which it derefs.
///
/// Dropping it gives queued messages a moment to leave.
pub struct Node {
    handle: Handle,
    receiver: Receiver,
    _thread: LinkThread,
}

/// The part of a [`Node`] that any thread may use.
#[derive(Clone)]
pub struct Handle {
    pub id: NodeId,
    /// Random at each start.
    pub boot: u64,
    links: Arc<Links>,
    disk: Arc<dyn Disk>,
    /// The folder under `disk`.
    real: Arc<RealDisk>,
    watch: FolderWatch,
    last_version: Option<LastVersion>,
    drill: Option<Arc<Drill>>,
    clients: Option<SocketAddr>,
    xdp: Option<XdpConfig>,
    /// As the map should have it.
    place: Place,
    /// The config, as SIGHUP last read it.
    pub reloaded: tokio::sync::watch::Receiver<NodeConfig>,
    device_keys: Option<DeviceKeysHeld>,
}

impl Node {
    /// Locks the data folder and checks whose it is, binds the peer port, and from then on takes SIGTERM and SIGINT as a stop.
    pub fn start(config: &NodeConfig) -> Result<Self> {
        start_logging();
        let id = config.id;
        if id.role == Role::Gateway {
            crate::legacy::refuse_unbrought_readings(&config.data)?;
            crate::legacy::await_noted_disk(&config.data)?;
        }
        let real = RealDisk::open(&config.data)?;
        let owner = crate::owner_file(&config.secrets.cluster(), id);
        let found = folder::inspect(&real, config)?;
        let real = Arc::new(real.named(owner.clone(), folder::format_file(id.role)));
        let drill = config.drill.as_ref().map(|drill| Drill::start(id, &drill.dir)).transpose()?;
        let (links, thread) = Links::start(config, drill.clone())?;
        let mut receiver = Receiver::new(links.clone());
        let reloaded = crate::reload::on_hangup(config, &links)?;
        match found {
            // It asks the others whose its log is, and names the folder with its first write.
            Found::Unnamed { .. } if id.role == Role::Coordinator => {}
            Found::Unnamed { last_written } => {
                folder::ask_to_adopt(&links, &mut receiver, config, last_written)?;
                real.write_names().with_context(|| format!("cannot write to {}", config.data.display()))?;
            }
            // A full or read-only disk is the role's to deal with. No data is written without the name.
            Found::Own => _ = real.write_names(),
        }
        let disk: Arc<dyn Disk> = match &drill {
            Some(drill) => Arc::new(VolatileDisk::new(real.clone(), drill.clone())?),
            None => real.clone(),
        };
        tracing::info!(node = %id, peer = %config.peer, drill = drill.is_some(), "started");
        let (boot, clients) = (u64::from_le_bytes(random()), config.public_listen().ok());
        let (watch, place) =
            (FolderWatch::start(id, &disk, &real, config.data.join(owner), &links)?, config.place());
        let keeps_version = id.role != Role::Coordinator;
        let last_version = keeps_version.then(|| LastVersion::start(&disk, config)).transpose()?;
        last_version.iter().for_each(|last| links.try_also(&last.coordinators()));
        let device_keys = config.secrets.device_keys();
        let handle = Handle {
            id,
            boot,
            links,
            disk,
            real,
            watch,
            last_version,
            drill,
            clients,
            xdp: config.xdp.clone(),
            place,
            reloaded,
            device_keys,
        };
        Ok(Self { handle, receiver, _thread: thread })
    }

    pub fn handle(&self) -> Handle {
        self.handle.clone()
    }

    /// The next message, urgent ones first. Peers with bulk messages take turns.
    pub fn try_recv(&mut self) -> Option<(NodeId, Message)> {
        self.receiver.try_recv()
    }

    /// Sleeps until there is a message, a readable socket, a wake or a stop, or until the timeout.
    pub fn wait(&self, timeout: Duration, sockets: &[BorrowedFd]) {
        self.receiver.wait(timeout, sockets);
    }
}

impl Deref for Node {
    type Target = Handle;

    fn deref(&self) -> &Handle {
        &self.handle
    }
}

impl Handle {
    pub fn now(&self) -> Mono {
        Mono(self.drill.as_ref().map_or_else(steady_us, |drill| drill.monotonic_us()))
    }

    /// Microseconds since 1970 by this machine's clock, which may step.
    pub fn wall(&self) -> WallTime {
        WallTime(
            wall_us()
                .saturating_add_signed(self.drill.as_ref().map_or(0, |drill| drill.faults().wall_step_us)),
        )
    }

    /// See [`crate::Faults::backdated_to_us`].
    pub fn backdated_to(&self) -> Option<nordlicht_core::ClusterTime> {
        self.drill.as_ref()?.faults().backdated_to_us.map(nordlicht_core::ClusterTime)
    }

    pub fn disk(&self) -> Arc<dyn Disk> {
        self.disk.clone()
    }

    /// The same without a drill's faults, for files that are never fsynced.
    pub fn real_disk(&self) -> Arc<dyn Disk> {
        self.real.clone()
    }

    /// Shows a gateway's or aggregator's state machine its folder, and does what the machine asks. Never blocks.
    pub fn tend_folder(&self, machine: impl FnOnce(FolderSeen) -> Option<FolderDuty>) {
        let duty = machine(self.watch.seen());
        if duty == Some(FolderDuty::Move) {
            self.start_again(MOUNTED);
        }
        self.watch.set_duty(duty);
    }

    /// Why the coordinators give this node no map.
    pub fn folder_wait(&self) -> Option<Wait> {
        self.watch.wait()
    }

    /// Binds the node's public address.
    pub fn device_socket(&self) -> Result<DeviceSocket> {
        let address = self.clients.with_context(|| format!("{} has no `public` address", self.id))?;
        let socket = DeviceSocket::bind(address).with_context(|| format!("cannot listen on {address}"))?;
        let socket = self.xdp.iter().try_fold(socket, DeviceSocket::with_xdp)?;
        Ok(socket.under_drill(self.drill.clone()))
    }

    /// Never blocks. What can't be sent is dropped and counted.
    pub fn send(&self, to: NodeId, message: &Message) {
        self.links.send([(to, message)]);
    }

    /// Sends an urgent message to another address than the node is known at.
    pub fn send_at(&self, to: NodeId, address: SocketAddr, message: &Message) {
        self.links.send_at(to, address, message);
    }

    /// For [`Report::peers`] of a gateway.
    pub fn greet_neighbours(&self) -> Box<[(u16, bool)]> {
        self.links.greet_neighbours()
    }

    /// Sends and empties the outbox. All its urgent messages leave in one system call.
    pub fn flush(&self, outbox: &mut Outbox) {
        for (_, message) in &mut outbox.0 {
            if let Message::Member(MemberMessage::Heartbeat(beat)) = message {
                beat.place = Some(self.place.clone());
                beat.saved_version = self.last_version.as_ref().map_or(0, |last| last.found);
            }
        }
        self.links.send(outbox.0.iter().map(|(to, message)| (*to, message)));
        outbox.0.clear();
    }

    /// From now on, nodes that the map doesn't list are not heard.
    /// Costs nothing when the map's version is the one last given.
    pub fn set_peers(&self, map: &ClusterMap) {
        self.links.set_peers(map);
        self.last_version.iter().for_each(|last| last.note(map));
    }

    /// For a coordinator whose map may be out of date: the others are where they speak from, or else where the
    /// config says.
    pub fn seek_coordinators(&self, seeking: bool) {
        self.links.seek_coordinators(seeking);
    }

    /// Stops the node, and lets [`crate::start_again_if_asked`] start its process anew.
    pub fn start_again(&self, why: &str) {
        self.links.start_again(why);
    }

    /// Whether it is stopping for that reason.
    pub fn starts_again(&self) -> bool {
        self.links.starts_again.load(std::sync::atomic::Ordering::Relaxed)
    }

    /// From now on bulk messages wait up to this long, in and out, so that one wake-up serves many. The thread that
    /// first asks for a wait is unparked after each.
    pub fn gather_bulk(&self, wait: Duration) {
        if !wait.is_zero() {
            self.links.gather.receiver.get_or_init(std::thread::current);
        }
        self.links.gather.set(wait);
    }

    pub fn waker(&self) -> Waker {
        self.links.waker.clone()
    }

    /// Ends the node's current or next [`Node::wait`].
    pub fn wake(&self) {
        self.links.waker.wake();
    }

    pub fn stopping(&self) -> bool {
        self.links.stopping()
    }

    /// Has the effect of SIGTERM on this node alone.
    pub fn stop(&self) {
        self.links.stop();
    }

    /// In a drill, adds a line to the node's record: the fields of `event`, `t_us` and `node`.
    pub fn witness(&self, event: &impl Serialize) {
        if let Some(drill) = &self.drill {
            drill.witness(event);
        }
    }

    /// Adds the links' counters, the room on the disk, the process id and the state of its keys.
    pub fn add_counters(&self, report: &mut Report) {
        self.links.add_counters(report);
        self.watch.add_to(report);
        report.has_gone_back = self.last_version.iter().any(|last| last.has_gone_back());
        crate::counters::add_to(report, "log", "lines_dropped", crate::logging::lines_dropped());
        report.device_keys = self.device_keys;
        report.version = nordlicht_core::release();
        report.pid = Some(std::process::id());
    }
}
