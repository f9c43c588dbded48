//! Runs a concentrator. Commands have a thread, and a socket on either side, of their own, so none waits behind
//! readings or acks.

use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::sync::Mutex;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Context;
use nordlicht_core::{Mono, lock};
use nordlicht_device::Lane;
use nordlicht_runtime::{ConcentratorConfig, DeviceSocket, RecvBatch, SendBatch, wait_readable};
use nordlicht_wire::{FeederRegion, Hello, Kind, Notice, Says, frames, unwrap_envelope};

use crate::directory::Directory;
use crate::upstream::Upstream;
use crate::{Barred, Bundler, FanOuts, Hellos, MAX_DEVICES, Regions};

const SLOTS: usize = 64;
/// Welcomes wait for the end of a fan-out, unless they are more than one from each relay for every device.
const MAX_HELD_REPLIES: usize = 2 * MAX_DEVICES;
/// The thread for commands sees a new port towards the relays this soon.
const IDLE: Duration = Duration::from_millis(100);
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(10);

/// Why something was dropped.
#[derive(Clone, Copy)]
enum Cause {
    Malformed,
    Stranger,
    Full,
    SeatTaken,
    TooOften,
    Backlog,
    Unsent,
}

const CAUSES: [&str; 7] = [
    "malformed",
    "to or from an address outside `servers`",
    "from devices beyond the limit of 2,000",
    "from a second device on one seat",
    "from a device that greets too often",
    "commands that came faster than they could be fanned out",
    "copies of commands that the kernel had no room or no route for",
];
const _: () = assert!(MAX_DEVICES == 2000);

struct Concentrator<'a> {
    config: &'a ConcentratorConfig,
    devices: DeviceSocket,
    gateways: Upstream,
    relays: Upstream,
    directory: Mutex<Directory>,
    dropped: [AtomicU64; CAUSES.len()],
}

/// It keeps no state, so it runs until it is killed.
pub fn run(config: &ConcentratorConfig) -> anyhow::Result<()> {
    nordlicht_runtime::start_logging();
    let concentrator = Concentrator {
        config,
        devices: DeviceSocket::bind(config.listen)
            .with_context(|| format!("cannot listen on {}", config.listen))?,
        gateways: Upstream::open(config, Lane::Gateways)
            .context("cannot open a port towards the gateways")?,
        relays: Upstream::open(config, Lane::Relays).context("cannot open a port towards the relays")?,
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

impl Concentrator<'_> {
    fn now(&self) -> Mono {
        Mono(nordlicht_runtime::steady_us())
    }

    fn count(&self, cause: Cause) {
        self.dropped[cause as usize].fetch_add(1, Relaxed);
    }

    fn carry_telemetry(&self) -> ! {
        let (mut arrived, mut replies) = (RecvBatch::new(SLOTS), SendBatch::default());
        // Repeated readings, the gateways' other frames, and the relays'. The last are sent first.
        let mut uplinks = [
            (&self.gateways, Bundler::new(), SendBatch::of_lower_effort()),
            (&self.gateways, Bundler::new(), SendBatch::default()),
            (&self.relays, Bundler::new(), SendBatch::default()),
        ];
        let (mut notices, mut complained) = (SendBatch::default(), Mono(0));
        loop {
            nordlicht_runtime::health::beat();
            self.devices.recv(&mut arrived);
            let now = self.now();
            let mut directory = lock(&self.directory);
            for (from, datagram) in arrived.iter() {
                let outcome = self.take_up(
                    &mut directory,
                    now,
                    from,
                    datagram,
                    |hellos, server, kind, frame, is_repeat| {
                        if Hellos::takes(kind) {
                            let send = |to, bundle: &[u8]| self.greet(now, to, bundle, &mut uplinks[2].2);
                            return hellos
                                .push(now, server, frame, send)
                                .iter()
                                .for_each(|it| notices.push(from, it));
                        }
                        let is_for_relay = matches!(kind, Kind::Vote | Kind::FeederRegion);
                        let (upstream, bundler, batch) =
                            &mut uplinks[if is_repeat { 0 } else { 1 + usize::from(is_for_relay) }];
                        upstream.on_sending(now, frame);
                        if kind == Kind::FeederRegion {
                            return batch.bundle(server, frame);
                        }
                        bundler.push(now, server, frame, |to, bundle| batch.push(to, bundle));
                    },
                );
                if let Err(cause) = outcome {
                    self.count(cause);
                    let hello = unwrap_envelope(datagram).filter(|_| matches!(cause, Cause::SeatTaken));
                    let barred = hello.and_then(|(_, hello)| Notice::about(hello, Says::Barred));
                    barred.iter().for_each(|it| notices.push(from, &it.frame()));
                }
            }
            directory.hellos.flush(now, |to, bundle| self.greet(now, to, bundle, &mut uplinks[2].2));
            let hellos_due = directory.hellos.next_due();
            drop(directory);
            for (upstream, bundler, batch) in uplinks.iter_mut().rev() {
                bundler.flush(now, |to, bundle| batch.push(to, bundle));
                upstream.socket().send(batch);
            }
            self.devices.send(&mut notices);

            let gateways = self.gateways.socket();
            gateways.recv(&mut arrived);
            self.take_down(&self.gateways, &arrived, &mut replies, |_, _| self.count(Cause::Malformed));
            self.devices.send(&mut replies);
            if now.since(complained) >= COMPLAINT_INTERVAL {
                complained = now;
                self.complain();
            }
            let due = uplinks.iter().filter_map(|(_, bundler, _)| bundler.next_due()).chain(hellos_due).min();
            wait_readable(
                &[self.devices.as_fd(), gateways.as_fd()],
                due.map_or(IDLE, |due| due.since(self.now())),
            );
        }
    }

    fn carry_commands(&self, devices: &DeviceSocket) {
        let (mut arrived, mut replies) = (RecvBatch::new(SLOTS), SendBatch::default());
        let mut waiting = FanOuts::default();
        loop {
            let relays = self.relays.socket();
            relays.recv(&mut arrived);
            self.take_down(&self.relays, &arrived, &mut replies, |directory, signed| {
                if waiting.on_command(self.now(), directory, signed) {
                    self.count(Cause::Backlog);
                }
            });
            waiting.send_batch(|signed, listeners| {
                let unsent = listeners.len() - devices.send_to_many(signed, listeners.iter().copied());
                self.dropped[Cause::Unsent as usize].fetch_add(unsent as u64, Relaxed);
            });
            if !waiting.is_urgent() || replies.len() >= MAX_HELD_REPLIES {
                devices.send(&mut replies);
            }
            if waiting.is_empty() {
                wait_readable(&[relays.as_fd()], IDLE);
            }
        }
    }

    fn greet(&self, now: Mono, relay: SocketAddr, hellos: &[u8], batch: &mut SendBatch) {
        hellos.chunks(Hello::LEN).for_each(|hello| self.relays.on_sending(now, hello));
        batch.push(relay, hellos);
    }

    /// Passes on the frames of a device's datagram, each with whether it is a repeated reading.
    fn take_up(
        &self,
        directory: &mut Directory,
        now: Mono,
        from: SocketAddr,
        datagram: &[u8],
        mut forward: impl FnMut(&mut Hellos, SocketAddr, Kind, &[u8], bool),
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
                | Kind::Notice
                | Kind::Vote),
                frame,
            )) = frame
            else {
                return Err(Cause::Malformed);
            };
            let is_repeat = directory.on_frame(now, from, kind, frame).map_err(|barred| match barred {
                Barred::Full => Cause::Full,
                Barred::SeatTaken => Cause::SeatTaken,
                Barred::TooOften => Cause::TooOften,
            })?;
            forward(&mut directory.hellos, server, kind, frame, is_repeat);
            if kind == Kind::Hello {
                for question in directory.regions.questions(now) {
                    forward(&mut directory.hellos, server, Kind::FeederRegion, &question.frame(), false);
                }
            }
        }
        Ok(())
    }

    /// Routes the servers' replies, and hands commands to the caller.
    fn take_down(
        &self,
        upstream: &Upstream,
        arrived: &RecvBatch,
        replies: &mut SendBatch,
        mut on_command: impl FnMut(&mut Directory, &[u8]),
    ) {
        let (mut directory, now) = (lock(&self.directory), self.now());
        for (from, datagram) in arrived.iter() {
            if !self.config.may_forward_to(from) {
                self.count(Cause::Stranger);
                continue;
            }
            for frame in frames(datagram) {
                frame.iter().for_each(|(kind, _)| directory.hellos.on_received(now, *kind));
                match frame.inspect(|(_, frame)| upstream.on_received(frame)) {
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
