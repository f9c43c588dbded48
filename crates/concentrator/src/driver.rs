//! Runs a concentrator. Commands have a thread, and a socket on either side, of their own, so none waits behind
//! readings or acks.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::Range;
use std::os::fd::AsFd;
use std::sync::Mutex;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Context;
use nordlicht_core::{Mono, lock};
use nordlicht_runtime::{ConcentratorConfig, DeviceSocket, RecvBatch, SendBatch, wait_readable};
use nordlicht_wire::{FeederRegion, Kind, frames, unwrap_envelope};

use crate::directory::Directory;
use crate::{Barred, Bundler, FanOuts, MAX_DEVICES, Regions};

const SLOTS: usize = 64;
/// Welcomes wait for the end of a fan-out, unless they are more than one from each relay for every device.
const MAX_HELD_REPLIES: usize = 2 * MAX_DEVICES;
const IDLE: Duration = Duration::from_secs(1);
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(10);

/// Above those that Linux gives out unasked.
const RELAY_SIDE_PORTS: Range<u16> = 61_000..65_000;

/// Why something was dropped.
#[derive(Clone, Copy)]
enum Cause {
    Malformed,
    Stranger,
    Full,
    SeatTaken,
    Backlog,
}

const CAUSES: [&str; 5] = [
    "malformed",
    "to or from an address outside `servers`",
    "from devices beyond the limit of 2,000",
    "from a second device on one seat",
    "commands that came faster than they could be fanned out",
];
const _: () = assert!(MAX_DEVICES == 2000);

struct Concentrator<'a> {
    config: &'a ConcentratorConfig,
    devices: DeviceSocket,
    gateways: DeviceSocket,
    relays: DeviceSocket,
    directory: Mutex<Directory>,
    dropped: [AtomicU64; CAUSES.len()],
}

/// It keeps no state, so it runs until it is killed.
pub fn run(config: &ConcentratorConfig) -> anyhow::Result<()> {
    nordlicht_runtime::start_logging();
    let bind = |address| DeviceSocket::bind(address).with_context(|| format!("cannot listen on {address}"));
    let upstream = SocketAddr::new(upstream_ip(config), 0);
    let concentrator = Concentrator {
        config,
        devices: bind(config.listen)?,
        gateways: bind(upstream)?,
        relays: bind_relay_side(upstream.ip(), config.listen)
            .context("cannot open a port towards the relays")?,
        directory: Mutex::default(),
        dropped: Default::default(),
    };
    lock(&concentrator.directory).regions = Regions::new(&config.feeders);
    // Its small buffer makes a fan-out wait for a slow interface, whose queue would drop the fast links' copies.
    let commands = concentrator.devices.sender()?;
    std::thread::scope(|scope| {
        std::thread::Builder::new()
            .name("commands".into())
            .spawn_scoped(scope, || concentrator.carry_commands(&commands))?;
        tracing::info!(name = config.name, listen = %concentrator.devices.local_addr(), "started");
        concentrator.carry_telemetry()
    })
}

/// Relays send commands to the port from which hellos came, so a restart must find the same one. It goes by `listen`,
/// which tells the concentrators of one machine apart.
fn bind_relay_side(ip: IpAddr, listen: SocketAddr) -> io::Result<DeviceSocket> {
    let host = match listen.ip() {
        IpAddr::V4(host) => host.to_bits() as usize,
        IpAddr::V6(host) => host.to_bits() as u32 as usize,
    };
    let (count, first) = (RELAY_SIDE_PORTS.len(), host + usize::from(listen.port()));
    let ports = RELAY_SIDE_PORTS.cycle().skip(first % count).take(count);
    let mut tries = ports.map(|port| DeviceSocket::bind(SocketAddr::new(ip, port)));
    let is_taken =
        |tried: &io::Result<_>| tried.as_ref().is_err_and(|error| error.kind() == ErrorKind::AddrInUse);
    tries.find(|tried| !is_taken(tried)).unwrap_or(Err(ErrorKind::AddrInUse.into()))
}

/// Loopback if all servers are there, and otherwise every interface.
fn upstream_ip(config: &ConcentratorConfig) -> IpAddr {
    let all = |test: fn(IpAddr) -> bool| config.servers.iter().all(|network| test(network.network()));
    match (all(|ip| ip.is_ipv4()), all(|ip| ip.is_ipv4() && ip.is_loopback())) {
        (_, true) => Ipv4Addr::LOCALHOST.into(),
        (true, _) => Ipv4Addr::UNSPECIFIED.into(),
        _ => Ipv6Addr::UNSPECIFIED.into(),
    }
}

impl Concentrator<'_> {
    fn now(&self) -> Mono {
        Mono(nordlicht_runtime::steady_us())
    }

    fn count(&self, cause: Cause) {
        self.dropped[cause as usize].fetch_add(1, Relaxed);
    }

    fn carry_telemetry(&self) -> ! {
        let (mut arrived, mut replies) = (RecvBatch::new(SLOTS), SendBatch::default());
        let mut uplinks =
            [&self.gateways, &self.relays].map(|socket| (socket, Bundler::new(), SendBatch::default()));
        let mut complained = Mono(0);
        loop {
            self.devices.recv(&mut arrived);
            let now = self.now();
            let mut directory = lock(&self.directory);
            for (from, datagram) in arrived.iter() {
                let outcome = self.take_up(&mut directory, now, from, datagram, |server, kind, frame| {
                    let is_for_relay = matches!(kind, Kind::Hello | Kind::Vote | Kind::FeederRegion);
                    let (_, bundler, batch) = &mut uplinks[usize::from(is_for_relay)];
                    if kind == Kind::FeederRegion {
                        return batch.bundle(server, frame);
                    }
                    bundler.push(now, server, frame, |to, bundle| batch.push(to, bundle));
                });
                outcome.unwrap_or_else(|cause| self.count(cause));
            }
            drop(directory);
            for (socket, bundler, batch) in uplinks.iter_mut().rev() {
                bundler.flush(now, |to, bundle| batch.push(to, bundle));
                socket.send(batch);
            }

            self.gateways.recv(&mut arrived);
            self.take_down(&arrived, &mut replies, |_, _| self.count(Cause::Malformed));
            self.devices.send(&mut replies);
            if now.since(complained) >= COMPLAINT_INTERVAL {
                complained = now;
                self.complain();
            }
            let due = uplinks.iter().filter_map(|(_, bundler, _)| bundler.next_due()).min();
            wait_readable(
                &[self.devices.as_fd(), self.gateways.as_fd()],
                due.map_or(IDLE, |due| due.since(self.now())),
            );
        }
    }

    fn carry_commands(&self, devices: &DeviceSocket) {
        let (mut arrived, mut replies) = (RecvBatch::new(SLOTS), SendBatch::default());
        let mut waiting = FanOuts::default();
        loop {
            self.relays.recv(&mut arrived);
            self.take_down(&arrived, &mut replies, |directory, signed| {
                if waiting.on_command(self.now(), directory, signed) {
                    self.count(Cause::Backlog);
                }
            });
            waiting
                .send_batch(|signed, listeners| _ = devices.send_to_many(signed, listeners.iter().copied()));
            if !waiting.is_urgent() || replies.len() >= MAX_HELD_REPLIES {
                devices.send(&mut replies);
            }
            if waiting.is_empty() {
                wait_readable(&[self.relays.as_fd()], IDLE);
            }
        }
    }

    /// Passes on the frames of a device's datagram.
    fn take_up(
        &self,
        directory: &mut Directory,
        now: Mono,
        from: SocketAddr,
        datagram: &[u8],
        mut forward: impl FnMut(SocketAddr, Kind, &[u8]),
    ) -> Result<(), Cause> {
        let (server, contents) = unwrap_envelope(datagram).ok_or(Cause::Malformed)?;
        if !self.config.may_forward_to(server) {
            return Err(Cause::Stranger);
        }
        for frame in frames(contents) {
            let Ok((
                kind @ (Kind::Reading
                | Kind::LiveBatch
                | Kind::Batch
                | Kind::Headroom
                | Kind::Join
                | Kind::Hello
                | Kind::Vote),
                frame,
            )) = frame
            else {
                return Err(Cause::Malformed);
            };
            directory.on_frame(now, from, kind, frame).map_err(|barred| match barred {
                Barred::Full => Cause::Full,
                Barred::SeatTaken => Cause::SeatTaken,
            })?;
            forward(server, kind, frame);
            if kind == Kind::Hello {
                for question in directory.regions.questions(now) {
                    forward(server, Kind::FeederRegion, &question.frame());
                }
            }
        }
        Ok(())
    }

    /// Routes the servers' replies, and hands commands to the caller.
    fn take_down(
        &self,
        arrived: &RecvBatch,
        replies: &mut SendBatch,
        mut on_command: impl FnMut(&mut Directory, &[u8]),
    ) {
        let mut directory = lock(&self.directory);
        for (from, datagram) in arrived.iter() {
            if !self.config.may_forward_to(from) {
                self.count(Cause::Stranger);
                continue;
            }
            for frame in frames(datagram) {
                match frame {
                    Ok((Kind::Command, signed)) => on_command(&mut directory, signed),
                    Ok((kind @ (Kind::Ack | Kind::Route | Kind::Welcome | Kind::KeyList), frame)) => {
                        directory
                            .route(kind, frame)
                            .into_iter()
                            .for_each(|device| replies.bundle(device, frame));
                    }
                    Ok((Kind::FeederRegion, frame)) => {
                        FeederRegion::parse(frame).into_iter().for_each(|it| directory.regions.on_answer(it));
                    }
                    _ => self.count(Cause::Malformed),
                }
            }
        }
    }

    fn complain(&self) {
        for (count, cause) in self.dropped.iter().zip(CAUSES) {
            let count = count.swap(0, Relaxed);
            if count > 0 {
                tracing::warn!(count, "dropped in the last 10 s: {cause}");
            }
        }
    }
}
