//! Runs a relay: one thread for other nodes, one for what devices send, and its [`Senders`] for commands.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread::{self, Builder};
use std::time::Duration;

use nordlicht_core::message::census::CensusMessage;
use nordlicht_core::message::member::{CommandKeys, LIST_IS_HELD_BACK, MemberMessage, Report};
use nordlicht_core::{ClusterMap, ClusterTime, Message, Mono, NodeId, Outbox, Role, Roster, lock};
use nordlicht_runtime::{DeviceSocket, Handle, Node, NodeConfig, RecvBatch, SendBatch, wait_readable};
use nordlicht_wire::{Key, RegionId, Reminder, Vote};

use crate::address_book::AddressBook;
use crate::key_list::OwnList;
use crate::senders::Senders;
use crate::{DeviceClocks, Dispatch, Found, Reception, Relay};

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
    key_list: Mutex<OwnList>,
    reception_counters: Mutex<Report>,
    senders: Senders,
    servers_key: Key,
    /// See [`Reception::is_replaced`].
    is_replaced: AtomicBool,
    /// See [`Reception::on_own_restore`].
    own_restore: AtomicU64,
}

pub fn run(config: &NodeConfig) -> anyhow::Result<()> {
    let key = config.secrets.control_key()?;
    let mut node = Node::start(config)?;
    let socket = node.device_socket()?.sorted(LANES)?;
    let shared = Shared {
        node: node.handle(),
        senders: Senders::new(Dispatch::new(node.boot), &socket)?,
        socket,
        servers_key: key.current.servers_key(),
        is_replaced: AtomicBool::new(false),
        own_restore: AtomicU64::new(0),
        membership: Mutex::default(),
        device_clocks: Mutex::new(DeviceClocks::new(node.id, config.secrets.control_key()?)),
        found: Mutex::default(),
        detours: Mutex::default(),
        census: Mutex::default(),
        estimates: Mutex::default(),
        key_list: Mutex::default(),
        reception_counters: Mutex::new(Report { is_starting: true, ..Report::default() }),
    };
    let reception = Reception::new(node.id, node.boot, key);
    let mut relay = Relay::new(node.id, config.coordinator_ids(), node.boot);
    relay.key_list = OwnList::new(config.secrets.key_list()?);
    let book = AddressBook::open(node.disk(), shared.node.wall())?;
    thread::scope(|scope| {
        let started = (0..shared.senders.count())
            .try_for_each(|index| {
                let shared = &shared;
                let send = move || shared.senders.run(&shared.node, index);
                Builder::new().name("commands".into()).spawn_scoped(scope, send).map(drop)
            })
            .and_then(|()| {
                Builder::new().name("reception".into()).spawn_scoped(scope, || shared.receive(reception))
            });
        if started.is_ok() {
            shared.serve_nodes(&mut node, relay, book, config.secrets.first_command_keys());
        }
        node.stop();
        shared.senders.dismiss();
        started.map(drop)
    })?;
    Ok(())
}

impl Shared {
    fn serve_nodes(
        &self,
        node: &mut Node,
        mut relay: Relay,
        mut book: AddressBook,
        first_keys: Option<CommandKeys>,
    ) {
        let mut out = Outbox::default();
        while !node.stopping() {
            while let Some((from, message)) = node.try_recv() {
                let now = node.now();
                let is_heeded = from.role != Role::Controller || !self.is_replaced.load(Relaxed);
                if is_heeded && relay.on_message(now, from, message, || self.senders.dispatch(), &mut out) {
                    self.senders.wake();
                }
            }
            let now = node.now();
            relay.tick(now, &mut out);
            *lock(&self.key_list) = relay.key_list;
            if let Some((version, places)) = relay.former_relays.take() {
                self.own_restore.store(version, Relaxed);
                let mut words = SendBatch::default();
                let word = Reminder { device: None, unique: version, version }.seal(&self.servers_key);
                places.into_iter().for_each(|place| words.bundle(place, &word));
                self.socket.send(&mut words);
            }
            let member = &mut relay.member;
            if let (Some(map), Some(roster)) = (member.map(), member.roster()) {
                node.set_peers(map);
                book.tick((now, self.node.wall()), (node.id.index, map), || self.senders.dispatch());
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
                self.senders.dispatch().add_counters(now, &mut report);
                report.is_starting |= relay.handover.is_waiting();
                report.gauges.insert(LIST_IS_HELD_BACK.to_owned(), relay.key_list.is_held_back().into());
                self.socket.add_counters(&mut report);
                node.add_counters(&mut report);
                member.report(now, report, &mut out);
                let keys = relay.key_list.to_hand_out().as_ref().map(CommandKeys::of).or(first_keys);
                if let Some((map, keys)) = member.map().zip(keys) {
                    for (controller, _) in map.with_role(Role::Controller) {
                        out.send(controller, Message::Member(MemberMessage::CommandKeys(keys)));
                    }
                }
            }
            node.flush(&mut out);
            node.wait(IDLE, &[]);
        }
        relay.member.leave(&mut out);
        node.flush(&mut out);
    }

    fn receive(&self, mut reception: Reception) {
        let (mut arrived, mut replies) =
            (RecvBatch::new((LANES.len() + 1) * LANE_SLOTS), SendBatch::default());
        let (mut out, mut counted) = (Outbox::default(), Mono(0));
        while !self.node.stopping() {
            let membership = lock(&self.membership).clone();
            reception.key_list = *lock(&self.key_list);
            let [earliest, latest] = if let Some(Membership { map, roster, clocks: Some(clocks) }) =
                membership
            {
                reception.configure(&map, &roster);
                reception.on_own_restore(self.own_restore.load(Relaxed));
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
                self.is_replaced.store(reception.is_replaced(now), Relaxed);
                reception.digest(now, time, &mut out);
                self.node.flush(&mut out);
                let found = std::mem::take(&mut *lock(&self.found));
                for found in found {
                    reception.on_found(now, time, found, |to, frame| replies.bundle(to, frame));
                }
                reception.dismiss(now, |to, frame| replies.bundle(to, frame));
                self.socket.send(&mut replies);
                let census = std::mem::take(&mut *lock(&self.census));
                for (from, message) in census {
                    // A copied ticket's life counts from a time after it came.
                    reception.on_census(self.node.now(), from, message, &mut out);
                }
                reception.tick(now, time, &mut out);
                self.node.flush(&mut out);
                if let Some((region, deliveries)) = reception.relist(now) {
                    self.senders.dispatch().set_deliveries(region, deliveries);
                }
                if now.since(counted) >= COUNTING {
                    counted = now;
                    reception.add_counters(now, &mut lock(&self.reception_counters));
                }
                reception.next_round()
            } else {
                self.socket.recv(&mut arrived);
                let (now, mut device_clocks) = (self.node.now(), lock(&self.device_clocks));
                for (from, datagram) in arrived.iter() {
                    device_clocks.on_datagram(now, datagram);
                    reception.on_datagram_without_time(now, datagram, |frame| replies.bundle(from, frame));
                }
                self.socket.send(&mut replies);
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
