//! Runs a relay: one thread for other nodes, one for what devices send, and a few that send commands.
//!
//! Each sender has a socket and send buffer of its own. They share the public address, because a device
//! behind NAT hears only the address that it greeted.

use std::collections::BTreeMap;
use std::sync::{Arc, Condvar, Mutex, PoisonError};
use std::thread::{self, Builder};
use std::time::Duration;

use nordlicht_core::message::census::CensusMessage;
use nordlicht_core::message::member::Report;
use nordlicht_core::{ClusterMap, ClusterTime, Mono, NodeId, Outbox, Roster, lock};
use nordlicht_runtime::{DeviceSocket, Handle, Node, NodeConfig, RecvBatch, SendBatch, wait_readable};
use nordlicht_wire::{RegionId, Vote};

use crate::{DeviceClocks, Dispatch, Found, Reception, Relay};

const MAX_SENDERS: usize = 4;
/// A wake-up costs as much as ten copies, so a sender sleeps until this many may leave.
const COPIES_PER_SENDER: usize = 256;
/// Votes and hellos come by the thousand each second, and are taken in rounds, one before each digest. A vote that is
/// news starts a round at once. It ends when no vote waits, or after so long.
const LONGEST_ROUND: Duration = Duration::from_millis(2);
/// Each of these has a socket of its own, so no storm of hellos holds up a vote.
const LANES: &[u8] = &[Vote::NEWS, Vote::CALM];
const LANE_SLOTS: usize = 64;
/// Between rounds, while it lacks the time.
const TIMELESS_PAUSE: Duration = Duration::from_millis(4);
const IDLE: Duration = Duration::from_millis(20);
const COUNTING: Duration = Duration::from_millis(200);

/// What the main thread has learned from the coordinators.
#[derive(Clone)]
struct Membership {
    map: Arc<ClusterMap>,
    roster: Arc<Roster>,
    /// One instant on both clocks, once the coordinators are sure of the time.
    clocks: Option<(Mono, ClusterTime)>,
}

struct Shared {
    node: Handle,
    socket: DeviceSocket,
    membership: Mutex<Option<Membership>>,
    device_clocks: Mutex<DeviceClocks>,
    /// For the reception, which has asked for each.
    found: Mutex<Vec<Found>>,
    detours: Mutex<Vec<Found>>,
    census: Mutex<Vec<(NodeId, CensusMessage)>>,
    estimates: Mutex<BTreeMap<RegionId, u16>>,
    reception_counters: Mutex<Report>,
    dispatch: Mutex<Dispatch>,
    /// One for each sender.
    calls: [Condvar; MAX_SENDERS],
}

pub fn run(config: &NodeConfig) -> anyhow::Result<()> {
    let key = config.secrets.control_key()?;
    let mut node = Node::start(config)?;
    let shared = Shared {
        node: node.handle(),
        socket: node.device_socket()?.sorted(LANES)?,
        membership: Mutex::default(),
        device_clocks: Mutex::new(DeviceClocks::new(node.id, config.secrets.control_key()?)),
        found: Mutex::default(),
        detours: Mutex::default(),
        census: Mutex::default(),
        estimates: Mutex::default(),
        reception_counters: Mutex::default(),
        dispatch: Mutex::new(Dispatch::new(node.boot)),
        calls: Default::default(),
    };
    let mut reception = Reception::new(node.id, node.boot, key);
    reception.key_list = config.secrets.key_list()?;
    let relay = Relay::new(node.id, config.coordinator_ids(), node.boot);
    let senders = thread::available_parallelism().map_or(1, usize::from).min(MAX_SENDERS);
    let senders = (0..senders).map(|_| shared.socket.sender()).collect::<Result<Vec<_>, _>>()?;
    thread::scope(|scope| {
        let started = senders
            .iter()
            .enumerate()
            .try_for_each(|(index, socket)| {
                let shared = &shared;
                let send = move || shared.send(socket, index);
                Builder::new().name("commands".into()).spawn_scoped(scope, send).map(drop)
            })
            .and_then(|()| {
                Builder::new().name("reception".into()).spawn_scoped(scope, || shared.receive(reception))
            });
        if started.is_ok() {
            shared.serve_nodes(&mut node, relay);
        }
        node.stop();
        // Taking the lock first means that no sender is between its look at `stopping` and its wait.
        drop(lock(&shared.dispatch));
        shared.calls.iter().for_each(Condvar::notify_one);
        started.map(drop)
    })?;
    Ok(())
}

impl Shared {
    fn serve_nodes(&self, node: &mut Node, mut relay: Relay) {
        let mut out = Outbox::default();
        while !node.stopping() {
            while let Some((from, message)) = node.try_recv() {
                let now = node.now();
                if relay.on_message(now, from, message, || lock(&self.dispatch), &mut out) {
                    self.calls[0].notify_one();
                }
            }
            let now = node.now();
            relay.tick(now, &mut out);
            let member = &mut relay.member;
            if let (Some(map), Some(roster)) = (member.map(), member.roster()) {
                node.set_peers(map);
                let clocks = member.time_for_devices(now).map(|time| (now, time));
                *lock(&self.membership) =
                    Some(Membership { map: map.clone(), roster: roster.clone(), clocks });
                if clocks.is_some() {
                    lock(&self.found).append(&mut relay.found);
                    lock(&self.detours).append(&mut relay.detours);
                    lock(&self.census).append(&mut relay.census);
                    lock(&self.estimates).extend(std::mem::take(&mut relay.estimates));
                } else if member.has_its_tables() {
                    let mut device_clocks = lock(&self.device_clocks);
                    relay.found.drain(..).for_each(|found| device_clocks.on_found(found));
                    let clock_report = device_clocks.clock_report(now, roster);
                    device_clocks.ask(now, map, &mut out);
                    clock_report
                        .into_iter()
                        .for_each(|clock_report| member.pass_on_device_clocks(now, clock_report));
                }
            }
            if member.report_due(now) {
                let mut report = lock(&self.reception_counters).clone();
                lock(&self.dispatch).add_counters(now, &mut report);
                self.socket.add_counters(&mut report);
                node.add_counters(&mut report);
                member.report(now, report, &mut out);
            }
            node.flush(&mut out);
            node.wait(IDLE, &[]);
        }
        relay.member.leave(&mut out);
        node.flush(&mut out);
    }

    /// The first sender keeps the pace. One that falls behind calls the next.
    fn send(&self, socket: &DeviceSocket, index: usize) {
        let call = &self.calls[index];
        let mut dispatch = lock(&self.dispatch);
        while !self.node.stopping() {
            let now = self.node.now();
            let Some(batch) = dispatch.next_batch(now) else {
                dispatch = match dispatch.wait(now, COPIES_PER_SENDER).filter(|_| index == 0) {
                    Some(rest) => call.wait_timeout(dispatch, rest).unwrap_or_else(PoisonError::into_inner).0,
                    None => call.wait(dispatch).unwrap_or_else(PoisonError::into_inner),
                };
                continue;
            };
            let wants_help = index + 1 < dispatch.senders().min(MAX_SENDERS)
                && dispatch.backlog() > COPIES_PER_SENDER
                && dispatch.wait(now, 2 * COPIES_PER_SENDER) == Some(Duration::ZERO);
            drop(dispatch);
            if wants_help {
                self.calls[index + 1].notify_one();
            }
            socket.send_to_many(&batch.signed, batch.addresses());
            dispatch = lock(&self.dispatch);
        }
    }

    fn receive(&self, mut reception: Reception) {
        let (mut arrived, mut replies) =
            (RecvBatch::new((LANES.len() + 1) * LANE_SLOTS), SendBatch::default());
        let (mut out, mut counted) = (Outbox::default(), Mono(0));
        while !self.node.stopping() {
            let membership = lock(&self.membership).clone();
            let [earliest, latest] =
                if let Some(Membership { map, roster, clocks: Some(clocks) }) = membership {
                    reception.configure(&map, &roster);
                    let (now, detours) = (self.node.now(), std::mem::take(&mut *lock(&self.detours)));
                    detours.into_iter().for_each(|detour| reception.on_detour(now, detour));
                    for (region, mhz) in std::mem::take(&mut *lock(&self.estimates)) {
                        reception.on_estimate(region, mhz);
                    }
                    let read_clocks = || {
                        let now = self.node.now();
                        (now, ClusterTime(clocks.1.0 + now.since(clocks.0).as_micros() as u64))
                    };
                    let (now, time) =
                        take_round(&self.socket, &mut reception, read_clocks, &mut arrived, &mut replies);
                    reception.digest(now, time, &mut out);
                    self.node.flush(&mut out);
                    let found = std::mem::take(&mut *lock(&self.found));
                    for found in found {
                        reception.on_found(now, time, found, |to, frame| replies.bundle(to, frame));
                    }
                    self.socket.send(&mut replies);
                    let census = std::mem::take(&mut *lock(&self.census));
                    for (from, message) in census {
                        // A copied ticket's life counts from a time after it came.
                        reception.on_census(self.node.now(), from, message, &mut out);
                    }
                    reception.tick(now, time, &mut out);
                    self.node.flush(&mut out);
                    if let Some((region, deliveries)) = reception.relist(now) {
                        lock(&self.dispatch).set_deliveries(region, deliveries);
                    }
                    if now.since(counted) >= COUNTING {
                        counted = now;
                        reception.add_counters(now, &mut lock(&self.reception_counters));
                    }
                    reception.next_round()
                } else {
                    self.socket.recv(&mut arrived);
                    let (now, mut device_clocks) = (self.node.now(), lock(&self.device_clocks));
                    arrived.iter().for_each(|(_, datagram)| device_clocks.on_datagram(now, datagram));
                    [now, now + TIMELESS_PAUSE]
                };
            if !arrived.is_full() {
                thread::sleep(earliest.since(self.node.now()));
                let news = self.socket.fds().next().expect("it has the first lane");
                wait_readable(&[news], latest.since(self.node.now()));
            }
        }
    }
}

/// Reads until no vote waits, and returns when that was. The last replies are left to send, after the digest.
fn take_round(
    socket: &DeviceSocket,
    reception: &mut Reception,
    mut read_clocks: impl FnMut() -> (Mono, ClusterTime),
    arrived: &mut RecvBatch,
    replies: &mut SendBatch,
) -> (Mono, ClusterTime) {
    let (began, _) = read_clocks();
    loop {
        socket.recv(arrived);
        let (now, time) = read_clocks();
        if take_batch(reception, now, time, arrived, replies) < LANE_SLOTS
            || now.since(began) >= LONGEST_ROUND
        {
            return (now, time);
        }
        socket.send(replies);
    }
}

/// Returns how many of the datagrams were votes. The others are taken by source, so that the welcomes for one
/// concentrator leave together.
fn take_batch(
    reception: &mut Reception,
    now: Mono,
    time: ClusterTime,
    arrived: &RecvBatch,
    replies: &mut SendBatch,
) -> usize {
    reception.on_batch(now, arrived.is_full());
    reception.prefetch(now, arrived.iter().map(|(_, datagram)| datagram));
    let mut others = Vec::new();
    for arrival @ (_, _, datagram) in arrived.iter_with_age() {
        if matches!(datagram.first(), Some(&(Vote::NEWS | Vote::CALM))) {
            reception.on_datagram(now, time, arrival, |frame| replies.bundle(arrival.0, frame));
        } else {
            others.push(arrival);
        }
    }
    others.sort_by_key(|(from, ..)| *from);
    for &arrival in &others {
        reception.on_datagram(now, time, arrival, |frame| replies.bundle(arrival.0, frame));
    }
    arrived.len() - others.len()
}

#[cfg(test)]
mod tests {
    use nordlicht_core::Role;
    use nordlicht_wire::MasterKey;

    use super::*;

    #[test]
    fn a_round_leaves_no_vote_behind_its_digest_unless_it_runs_out_of_time() {
        for (batch_time, left) in [(Duration::ZERO, 0), (LONGEST_ROUND, 9)] {
            let socket = DeviceSocket::bind(([127, 0, 0, 1], 0).into()).unwrap().sorted(LANES).unwrap();
            socket.send_to_many(&[Vote::CALM; Vote::LEN], [socket.local_addr(); LANE_SLOTS + 9]);
            let mut reception = Reception::new(Role::Relay.node(0), 1, MasterKey([1; 32]));
            let (mut arrived, mut now) = (RecvBatch::new(3 * LANE_SLOTS), Mono(0));
            let read_clocks = || {
                now = now + batch_time;
                (now, ClusterTime(now.0))
            };
            take_round(&socket, &mut reception, read_clocks, &mut arrived, &mut SendBatch::default());
            assert_eq!(socket.recv(&mut arrived), left);
        }
    }
}
