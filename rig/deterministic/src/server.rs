//! One node: its disk, and while it has power its state machine, driven as the real driver drives it.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;

use nordlicht_aggregator::Aggregator;
use nordlicht_aggregator::history::{HistoryStore, HistoryWriter, Retention};
use nordlicht_controller::Controller;
use nordlicht_coordinator::time::{MARK_EVERY, TimeMark};
use nordlicht_coordinator::{Coordinator, Setup, Thresholds};
use nordlicht_core::disk::{MemoryDisk, Snapshot};
use nordlicht_core::folder::{FolderDuty, FolderSeen};
use nordlicht_core::message::member::Report;
use nordlicht_core::message::sealed::SealedMessage;
use nordlicht_core::{Message, Mono, NodeId, Outbox, Role, WallTime};
use nordlicht_relay::{DeviceClocks, Dispatch, Reception, Relay, Teller, lend};
use nordlicht_state::Founding;
use nordlicht_store::Block;
use nordlicht_wire::SigningKey;
use rand::Rng;

use crate::clock::Clock;
use crate::constants::{COMMAND_SEED, CONTROL, TOKEN_SEED, WALL_AT_START_US};
use crate::copies::Tail;
use crate::gateway::GatewayProcess;
use crate::network::{Network, Packet, Payload};
use crate::party::End;
use crate::{MS, Micros};

/// What a paused process's sockets hold.
pub const MOST_QUEUED: usize = 4000;

pub enum Machine {
    Gateway(Box<GatewayProcess>),
    Aggregator(Box<Aggregator>),
    Controller(Box<Controller>),
    Relay(Box<(Relay, Reception, Dispatch, DeviceClocks, Teller)>),
    Coordinator(Box<Coordinator>),
}

/// The data folder that a server's disk stands for, and what the node has last asked of its driver about it.
#[derive(Default)]
pub struct Folder {
    pub seen: FolderSeen,
    pub duty: Option<FolderDuty>,
}

pub struct Server {
    pub id: NodeId,
    pub machine: Option<Machine>,
    /// A running aggregator's, and when it next follows a view.
    pub history: Option<(Arc<HistoryStore>, HistoryWriter, Micros)>,
    pub disk: MemoryDisk,
    /// Only a story names folders. Otherwise a node passes for being on the same one, whatever that holds.
    pub folder: Option<Folder>,
    pub old_disk: Snapshot,
    pub tail: Tail,
    /// What a coordinator keeps on disk: its time mark, and how much of the log it has applied.
    pub mark: TimeMark,
    pub applied: usize,
    /// The length of log that the running coordinator has been told of.
    pub told: Option<usize>,
    pub has_power: bool,
    pub paused: bool,
    pub inbox: VecDeque<Packet>,
    pub out: Outbox,
    clock: Clock,
    /// See [`crate::Plan::weight`].
    weight: u64,
    pub wall_us: u64,
    next_tick: Micros,
    next_mark: Micros,
}

struct Datagrams<'a>(End, &'a mut Network);

impl Datagrams<'_> {
    fn reply(&mut self, to: SocketAddr, frame: &[u8]) {
        self.1.send(self.0, End::at(to), Payload::Datagram(frame.to_vec()));
    }
}

impl Server {
    pub fn new(id: NodeId, weight: u64, rng: &mut impl Rng) -> Self {
        let (machine, disk, old_disk, mark, applied, told) = Default::default();
        let (has_power, paused, inbox, out, next_tick, next_mark) = Default::default();
        // One coordinator's wall clock may be an hour out.
        let worst_us = if id.index == 1 && rng.random() { 3_600_000_000 } else { 20 * MS };
        let error_us = rng.random_range(0..worst_us);
        let (clock, wall_us) = (Clock::draw(rng), WALL_AT_START_US + error_us);
        Self {
            id,
            machine,
            history: None,
            disk,
            folder: None,
            old_disk,
            tail: Tail::default(),
            mark,
            applied,
            told,
            has_power,
            paused,
            inbox,
            out,
            clock,
            weight,
            wall_us,
            next_tick,
            next_mark,
        }
    }

    pub fn now(&self, now: Micros) -> Mono {
        Mono(self.clock.read(now))
    }

    /// The blocks that a power cut would leave.
    pub fn durable_blocks(&mut self) -> Vec<Block> {
        self.tail.all_blocks(&self.disk)
    }

    pub fn is_running(&self) -> bool {
        self.machine.is_some() && !self.paused
    }

    /// A gateway whose log can't be opened stays down, and is started again later.
    pub fn start(&mut self, founding: &Arc<Founding>, thresholds: Thresholds, network: &mut Network) {
        (self.clock, self.told) = (Clock::draw(&mut network.rng), None);
        let (me, boot): (NodeId, u64) = (self.id, network.rng.random());
        if let Some(Folder { seen, duty }) = &mut self.folder {
            let is_data = |name: &str| [".seg", ".sealed", ".windows"].iter().any(|it| name.ends_with(it));
            seen.has_served = self.disk.files().iter().any(|(name, _)| is_data(name));
            (seen.mounted, *duty) = (None, None);
        }
        let coordinators = founding.nodes.keys().copied().filter(|it| it.role == Role::Coordinator).collect();
        self.machine = Some(match me.role {
            Role::Gateway => {
                let started =
                    GatewayProcess::start(me, coordinators, &self.disk, (self.clock, self.weight), network);
                let Some(process) = started else { return };
                Machine::Gateway(Box::new(process))
            }
            Role::Aggregator => {
                let store = Arc::new(HistoryStore::new(Arc::new(self.disk.clone())));
                self.history =
                    Some((store.clone(), HistoryWriter::new(store, Retention::default(), boot), 0));
                Machine::Aggregator(Box::new(Aggregator::new(me, coordinators, boot)))
            }
            Role::Controller => {
                let key = SigningKey::from_bytes(&COMMAND_SEED);
                Machine::Controller(Box::new(Controller::new(me, coordinators, boot, key)))
            }
            Role::Relay => {
                let reception = Reception::new(me, boot, CONTROL);
                Machine::Relay(Box::new((
                    Relay::new(me, coordinators, boot),
                    reception,
                    Dispatch::new(boot),
                    DeviceClocks::new(me, CONTROL),
                    Teller::new(CONTROL),
                )))
            }
            Role::Coordinator => {
                let (founding, wall) = (Some(founding.clone()), WallTime(self.wall_us + network.now));
                let token_key = SigningKey::from_bytes(&TOKEN_SEED).verifying_key();
                let setup =
                    Setup { me, boot, coordinators, founding, token_key, wall, mark: self.mark, thresholds };
                Machine::Coordinator(Box::new(Coordinator::new(self.now(network.now), setup)))
            }
        });
    }

    pub fn receive(&mut self, packet: Packet, network: &mut Network) {
        let (now, out) = (self.now(network.now), &mut self.out);
        let Some(machine) = &mut self.machine else { return };
        if let Machine::Gateway(process) = machine {
            return process.enqueue(packet);
        }
        if self.paused {
            self.inbox.extend((self.inbox.len() < MOST_QUEUED).then_some(packet));
            return;
        }
        let replies = &mut Datagrams(End::Node(self.id), network);
        match (packet.from, packet.payload, machine) {
            (End::Node(from), Payload::Message(message), machine) => match machine {
                Machine::Gateway(_) => {}
                Machine::Aggregator(aggregator) => match (*message, &mut self.history) {
                    (Message::History(message), Some((_, writer, _))) => {
                        writer.on_message(now, from, message, out)
                    }
                    (message, _) => aggregator.on_message(now, from, message, out),
                },
                Machine::Controller(controller) => controller.on_message(now, from, *message, out),
                Machine::Coordinator(coordinator) => coordinator.on_message(now, from, *message, out),
                Machine::Relay(parts) => {
                    let (relay, _, dispatch, ..) = &mut **parts;
                    relay.on_message(now, from, *message, || &mut *dispatch, out);
                    relay.borrowers.drain(..).for_each(|it| lend(it, dispatch.lists(now), out));
                }
            },
            (from, Payload::Datagram(bytes), Machine::Relay(parts)) => {
                let (relay, reception, _, device_clocks, teller) = &mut **parts;
                if let (Some(map), Some(roster), Some(time)) =
                    (relay.member.map(), relay.member.roster(), relay.member.time_for_devices(now))
                {
                    reception.configure(map, roster);
                    teller.configure(reception.electorate());
                    let arrival = (from.address(), Default::default(), &bytes[..]);
                    if !Teller::takes(&bytes) {
                        reception.on_datagram(now, time, arrival, |frame| replies.reply(arrival.0, frame));
                    } else if !reception.is_replaced(now) {
                        teller.on_datagram(now, time, arrival);
                    }
                } else {
                    device_clocks.on_datagram(now, &bytes);
                }
            }
            _ => {}
        }
    }

    fn show_folder(&mut self) {
        let Some(Folder { seen, duty }) = &mut self.folder else { return };
        *duty = match &mut self.machine {
            Some(Machine::Gateway(process)) => process.gateway.on_folder(*seen),
            Some(Machine::Aggregator(aggregator)) => aggregator.on_folder(*seen),
            _ => None,
        };
        seen.is_chosen &= *duty != Some(FolderDuty::DropChoice);
    }

    pub fn tick(&mut self, network: &mut Network) {
        if self.paused || network.now < self.next_tick {
            return;
        }
        self.next_tick = match self.id.role {
            Role::Gateway => 0,
            Role::Aggregator => network.now + 16 * MS,
            _ => network.now + 4 * MS,
        };
        self.show_folder();
        let (now, out) = (self.now(network.now), &mut self.out);
        match &mut self.machine {
            None => {}
            Some(Machine::Gateway(process)) => process.run(network, out),
            Some(Machine::Aggregator(aggregator)) => {
                aggregator.tick(now, out);
                let Some((store, writer, next_view)) = &mut self.history else { return };
                aggregator.take_chunks().into_iter().for_each(|(region, chunk)| writer.save(region, chunk));
                if network.now >= *next_view {
                    *next_view = network.now + 200 * MS;
                    aggregator.take_logs().into_iter().for_each(|(region, log)| writer.save_log(region, log));
                    for view in aggregator.view(now).iter() {
                        writer.follow(view.assignment());
                        // The archive's upkeep is not simulated, so its records count as written.
                        let Some(catalogue) = view.copies.catalogue() else { continue };
                        let recorded = Message::Sealed(SealedMessage::ArchiveRecorded(catalogue.version));
                        view.map
                            .with_role(Role::Coordinator)
                            .for_each(|(to, _)| out.send(to, recorded.clone()));
                    }
                }
                writer.tick(now, out);
                if aggregator.member().report_due(now) {
                    let mut report = Report::default();
                    store.add_to(&mut report);
                    aggregator.report(now, report, out);
                }
            }
            Some(Machine::Controller(controller)) => controller.tick(now, out, |_| {}),
            Some(Machine::Relay(parts)) => {
                let (relay, reception, dispatch, device_clocks, teller) = &mut **parts;
                relay.tick(now, out);
                let member = &mut relay.member;
                if member.time_for_devices(now).is_none()
                    && let Some((map, roster)) =
                        member.map().zip(member.roster()).filter(|_| member.has_its_tables())
                {
                    relay.found.drain(..).for_each(|found| device_clocks.on_found(found));
                    let clock_report = device_clocks.clock_report(now, roster);
                    device_clocks.ask(now, map, out);
                    clock_report
                        .into_iter()
                        .for_each(|clock_report| member.pass_on_device_clocks(now, clock_report));
                }
                if member.report_due(now) {
                    member.report(now, Report::default(), out);
                }
                if let (Some(map), Some(roster), Some(time)) =
                    (member.map(), member.roster(), member.time_for_devices(now))
                {
                    reception.configure(map, roster);
                    let mut replies = Datagrams(End::Node(self.id), network);
                    for found in relay.found.drain(..) {
                        reception.on_found(now, time, found, |to, frame| replies.reply(to, frame));
                    }
                    reception.dismiss(now, |to, frame| replies.reply(to, frame));
                    relay.census.drain(..).for_each(|(from, it)| reception.on_census(now, from, it, out));
                    std::mem::take(&mut relay.estimates)
                        .into_iter()
                        .for_each(|(region, mhz)| teller.on_estimate(region, mhz));
                    teller.configure(reception.electorate());
                    let votes = std::mem::take(&mut reception.votes);
                    votes.arrivals(now).for_each(|arrival| teller.on_datagram(now, time, arrival));
                    teller.digest(now, time, out);
                    teller.tidy(now, time);
                    let heard = std::mem::take(&mut teller.heard);
                    reception.on_heard(now, time, heard, |to, frame| replies.reply(to, frame));
                    reception.tick(now, out);
                    dispatch.update(reception.updates(now));
                }
                while let Some(batch) = dispatch.next_batch(now) {
                    batch
                        .addresses()
                        .for_each(|to| Datagrams(End::Node(self.id), network).reply(to, &batch.signed));
                }
            }
            Some(Machine::Coordinator(coordinator)) => {
                coordinator.on_wall_clock(now, WallTime(self.wall_us + network.now));
                coordinator.tick(now, out);
                if network.now >= self.next_mark
                    && let Some(mark) = coordinator.mark(now, WallTime(self.wall_us + network.now))
                {
                    (self.mark, self.next_mark) = (mark, network.now + MARK_EVERY.as_micros() as u64);
                }
            }
        }
    }
}
