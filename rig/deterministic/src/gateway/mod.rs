//! A gateway's process, on one core that its threads share, with a socket that can overflow.
//!
//! Its main thread takes the same [`Turns`] as in the real driver. Each piece of work moves that thread's clock on by
//! what it [`costs`], and what it sends leaves when true time has got there.

pub mod costs;
mod threads;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use nordlicht_core::disk::{MemoryDisk, WatchedDisk};
use nordlicht_core::message::copy::CopyMessage;
use nordlicht_core::message::query::QueryMessage;
use nordlicht_core::{Message, Mono, NodeId, Outbox};
use nordlicht_gateway::disk::Stored;
use nordlicht_gateway::disk::sealed::{Task, Worker};
use nordlicht_gateway::disk::{Read, Write, Writer};
use nordlicht_gateway::turns::{Host, Received, Rest, Step, Turns};
use nordlicht_gateway::{Feeders, Gateway, Replies};
use nordlicht_store::{Archive, Block, Sealed, Store};
use nordlicht_wire::{Kind, frames};
use rand::Rng;
use threads::DiskThreads;

use crate::STEP;
use crate::clock::Clock;
use crate::constants::TELEMETRY;
use crate::network::{Network, Packet, Payload};
use crate::party::End;
use crate::server::MOST_QUEUED;

/// Of true time, or of a processor's.
type Nanos = u64;

pub struct GatewayProcess {
    id: NodeId,
    pub gateway: Gateway,
    turns: Turns,
    io: Io,
    /// How it rests after its last turn.
    rest: Rest,
}

enum Output {
    Datagram(SocketAddr, Vec<u8>),
    Message(NodeId, Box<Message>),
    Disk((Vec<Write>, Vec<Read>, Vec<Task>)),
}

struct Io {
    clock: Clock,
    weight: u64,
    /// The true time that the main thread has reached, and the processor time that it has had.
    at: Nanos,
    ran: Nanos,
    /// What the gateway's counters have cost so far.
    counted: Nanos,
    socket: VecDeque<(SocketAddr, Vec<u8>)>,
    queued_frames: u64,
    has_overflowed: bool,
    messages: VecDeque<(NodeId, Message)>,
    disk: DiskThreads,
    out: Outbox,
    /// Each with the time at which it leaves.
    outputs: VecDeque<(Nanos, Output)>,
}

impl GatewayProcess {
    /// None if its log can't be opened.
    pub fn start(
        id: NodeId,
        coordinators: Vec<NodeId>,
        disk: &MemoryDisk,
        (clock, weight): (Clock, u64),
        network: &mut Network,
    ) -> Option<Self> {
        let (disk, random): (_, u128) =
            (Arc::new(WatchedDisk::new(Arc::new(disk.clone()))), network.rng.random());
        let store = Store::open(disk.clone()).ok()?;
        let (reader, writer) = (store.reader(), Writer::new(store.with_random(random as u64)));
        let gateway =
            Gateway::new(id, coordinators, TELEMETRY, random, Feeders::load(&reader).ok()?, writer.found());
        let stored = Stored { log: reader.clone(), sealed: Sealed::new(disk.clone()) };
        let archive = Some(Archive(Arc::new(network.archive.clone())));
        let worker = Worker::new(disk, stored.sealed.clone(), reader, archive);
        let (at, disk) = (network.now * 1000, DiskThreads::new(id.index, weight, writer, stored, worker));
        let (ran, counted, socket, queued_frames, messages, out, outputs) = Default::default();
        let has_overflowed = false;
        let io = Io {
            clock,
            weight,
            at,
            ran,
            counted,
            socket,
            queued_frames,
            has_overflowed,
            messages,
            disk,
            out,
            outputs,
        };
        Some(Self { id, gateway, turns: Turns::default(), io, rest: Rest::None })
    }

    /// What finds its queue full is lost.
    pub fn enqueue(&mut self, Packet { from, payload, .. }: Packet) {
        let io = &mut self.io;
        match (from, payload) {
            (End::Node(from), Payload::Message(message)) if io.messages.len() < MOST_QUEUED => {
                io.messages.push_back((from, *message));
            }
            (_, Payload::Datagram(bytes))
                if io.socket.len() < MOST_QUEUED && io.queued_frames * io.weight < costs::SOCKET_FRAMES =>
            {
                io.queued_frames += frames(&bytes).count() as u64;
                io.socket.push_back((from.address(), bytes));
            }
            (_, Payload::Datagram(_)) => io.has_overflowed = true,
            _ => {}
        }
    }

    /// Runs its threads for one step of the world.
    pub fn run(&mut self, network: &mut Network, out: &mut Outbox) {
        let (io, now, step) = (&mut self.io, network.now * 1000, STEP * 1000);
        let has_news = !(io.messages.is_empty() && io.disk.done.is_empty());
        let mut wakes = match self.rest {
            Rest::None => io.at,
            Rest::Wait(_) if !io.socket.is_empty() => io.at,
            _ if has_news => io.at,
            Rest::Nap(span) | Rest::Wait(span) => io.at + span.as_nanos() as u64,
        };
        while wakes < now + step {
            io.at = wakes.max(now);
            self.rest = self.turns.take(&mut self.gateway, io);
            io.flush();
            io.outputs.push_back((io.at, Output::Disk(self.gateway.take_disk_work())));
            wakes = if self.rest == Rest::None { io.at } else { Nanos::MAX };
        }
        while let Some((_, output)) = io.outputs.pop_front_if(|(at, _)| *at <= now) {
            match output {
                Output::Datagram(to, bytes) => {
                    network.send(End::Node(self.id), End::at(to), Payload::Datagram(bytes))
                }
                Output::Message(to, message) => out.send(to, *message),
                Output::Disk(work) => io.disk.submit(work, network),
            }
        }
        let main_thread = io.at.saturating_sub(now).min(step);
        let each = (step - main_thread) / io.disk.busy().max(1) + main_thread / (io.disk.busy() + 1);
        io.disk.work(each, network);
    }
}

impl Io {
    /// The main thread spends this much for each real device that a simulated one stands for.
    fn spend(&mut self, cost: Nanos) {
        self.ran += self.weight * cost;
        self.at += self.weight * cost * (1 + self.disk.busy());
    }

    /// Pays for the work that only the gateway's counters show.
    fn spend_counted(&mut self, gateway: &Gateway) {
        let total = gateway.count(|it| {
            costs::OPEN * (it.frames_opened - it.backlog_in_bulk)
                + costs::QUEUE * it.backlog_queued
                + costs::BULK * it.backlog_in_bulk
                + costs::COMMIT * it.readings_accepted.saturating_sub(it.backlog_in_bulk)
                + costs::SEAT * it.seats_committed
                + costs::PLANE * it.planes_committed
                + costs::ROUTE * it.routes_sent
                + costs::RECALL * it.readings_summed
        });
        let before = std::mem::replace(&mut self.counted, total);
        self.spend(total - before);
    }

    fn flush(&mut self) {
        let messages = self.out.0.drain(..).map(|(to, message)| Output::Message(to, Box::new(message)));
        self.outputs.extend(messages.map(|message| (self.at, message)));
    }
}

impl Replies for Io {
    fn reply(&mut self, to: SocketAddr, frame: &[u8]) {
        if matches!(frames(frame).next(), Some(Ok((Kind::Ack, _)))) {
            self.spend(costs::ACK);
        }
        self.outputs.push_back((self.at, Output::Datagram(to, frame.to_vec())));
    }
}

impl Host for Io {
    fn now(&self) -> Mono {
        Mono(self.clock.read(self.at / 1000))
    }

    fn thread_time(&self) -> Duration {
        Duration::from_nanos(self.ran)
    }

    fn receive(&mut self, gateway: &mut Gateway, now: Mono) -> Received {
        let (mut batch, mut taken) = (Vec::new(), 0);
        while let Some(datagram) = self.socket.pop_front_if(|_| taken * self.weight < costs::BATCH_FRAMES) {
            taken += frames(&datagram.1).count() as u64;
            batch.push(datagram);
        }
        if !batch.is_empty() {
            self.queued_frames -= taken;
            gateway.on_datagrams(now, batch.iter().map(|(from, bytes)| (*from, bytes.as_slice())), self);
            self.spend(costs::RECEIVE * taken);
            self.spend_counted(gateway);
        }
        let fill = (taken * self.weight.max(1)) as f64 / costs::SOCKET_FRAMES as f64;
        Received { fill, is_full: !self.socket.is_empty(), loses: std::mem::take(&mut self.has_overflowed) }
    }

    fn tick(&mut self, gateway: &mut Gateway, now: Mono) {
        gateway.tick(now, |_| {}, &mut self.out);
        self.spend_counted(gateway);
        self.flush();
    }

    fn step(&mut self, gateway: &mut Gateway, step: Step, now: Mono) -> bool {
        let mut out = std::mem::take(&mut self.out);
        let worked = match step {
            Step::Work => gateway.work(now, self, &mut out),
            Step::Message => self.messages.pop_front().is_some_and(|(from, message)| {
                if self.weight > 0 {
                    self.spend(costs::COPY * readings_in(&message));
                }
                gateway.on_message(now, from, message, &mut out);
                true
            }),
            Step::Spare => gateway.use_spare_time(now, &mut out),
            Step::DiskResults => {
                self.disk.done.drain(..).map(|done| gateway.on_done(now, done, &mut out)).count() > 0
            }
        };
        self.out = out;
        self.spend_counted(gateway);
        worked
    }
}

fn readings_in(message: &Message) -> u64 {
    let blocks = match message {
        Message::Copy(CopyMessage::Copy { batches, .. }) => {
            batches.iter().flat_map(|it| &it.blocks).collect()
        }
        Message::Query(QueryMessage::Page { blocks, .. } | QueryMessage::Lacking { blocks, .. }) => {
            blocks.iter().collect()
        }
        _ => Vec::new(),
    };
    blocks.into_iter().flat_map(|bytes| Block::parse(bytes.clone())).map(|it| u64::from(it.readings())).sum()
}
