//! Runs a relay: one thread for other nodes, one for votes, one for hellos and the census, and its [`Senders`] for commands.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread::{self, Builder};
use std::time::Duration;

use nordlicht_core::message::census::CensusMessage;
use nordlicht_core::message::member::{CommandKeys, LIST_IS_HELD_BACK, MemberMessage, Report};
use nordlicht_core::{ClusterMap, ClusterTime, Message, Mono, NodeId, Outbox, Role, Roster, lock};
use nordlicht_runtime::{
    DeviceSocket, Handle, Node, NodeConfig, RecvBatch, SendBatch, take_short_slices, wait_readable,
};
use nordlicht_wire::{FeederId, Key, RegionId, Reminder, Vote};

use crate::address_book::AddressBook;
use crate::key_list::OwnList;
use crate::senders::Senders;
use crate::{DeviceClocks, Dispatch, Electorate, Found, Heard, Misdirected, Reception, Relay, Teller, lend};

/// Votes come by the thousand each second, and are taken in rounds, one before each digest. A vote that is news starts a
/// round at once. It ends when no vote waits, or after so long.
const LONGEST_ROUND: Duration = Duration::from_millis(2);
/// Each of these has a socket of its own, and the next one is for hellos.
const LANES: &[u8] = &[Vote::NEWS, Vote::CALM];
const LANE_SLOTS: usize = 64;
/// Between two rounds of hellos. A hello's wait skews its device's clock by half as much.
const RECEPTION_PAUSE: Duration = Duration::from_millis(10);
/// Between rounds, while it lacks the time.
const TIMELESS_PAUSE: Duration = Duration::from_millis(4);
const IDLE: Duration = Duration::from_millis(20);
const COUNTING: Duration = Duration::from_millis(200);

/// What the main thread has learned from the coordinators.
#[derive(Clone)]
struct Membership {
    map: Arc<ClusterMap>,
    roster: Arc<Roster>,
    /// Once the coordinators are sure of the time.
    clocks: Option<Clocks>,
}

/// One instant on both clocks.
#[derive(Clone, Copy)]
struct Clocks(Mono, ClusterTime);

impl Clocks {
    fn read(self, node: &Handle) -> (Mono, ClusterTime) {
        let now = node.now();
        (now, ClusterTime(self.1.0 + now.since(self.0).as_micros() as u64))
    }
}

/// What the other threads have for the teller's. None holds the lock for longer than it takes to put that in.
#[derive(Default)]
struct ForTeller {
    clocks: Option<Clocks>,
    estimates: BTreeMap<RegionId, u16>,
    electorate: Option<Arc<Electorate>>,
    votes: Misdirected,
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
    /// A question that is repeated while it waits is answered once.
    borrowers: Mutex<BTreeSet<(NodeId, Vec<FeederId>)>>,
    heard: Mutex<Heard>,
    for_teller: Mutex<ForTeller>,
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
    if std::env::var("DAY").is_ok_and(|it| it.contains('s')) { take_short_slices(); }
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
        borrowers: Mutex::default(),
        heard: Mutex::default(),
        for_teller: Mutex::default(),
        key_list: Mutex::default(),
        reception_counters: Mutex::new(Report { is_starting: true, ..Report::default() }),
    };
    let (teller, reception) = (Teller::new(key.clone()), Reception::new(node.id, node.boot, key));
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
            .and_then(|()| Builder::new().name("votes".into()).spawn_scoped(scope, || shared.tell(teller)))
            .and_then(|_| {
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
        take_short_slices();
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
            lock(&self.borrowers).extend(relay.borrowers.drain(..));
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
                let clocks = member.time_for_devices(now).map(|time| Clocks(now, time));
                *lock(&self.membership) =
                    Some(Membership { map: map.clone(), roster: roster.clone(), clocks });
                let mut for_teller = lock(&self.for_teller);
                for_teller.clocks = clocks;
                for_teller.estimates.append(&mut relay.estimates);
                drop(for_teller);
                if clocks.is_some() {
                    lock(&self.found).append(&mut relay.found);
                    lock(&self.detours).append(&mut relay.detours);
                    lock(&self.census).append(&mut relay.census);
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

    fn tell(&self, mut teller: Teller) {
        take_short_slices();
        let (mut arrived, mut out) = (RecvBatch::of_single_datagrams(LANE_SLOTS), Outbox::default());
        while !self.node.stopping() {
            let mut given = lock(&self.for_teller);
            let ready = given.clocks.zip(given.electorate.clone());
            let (estimates, votes) = (std::mem::take(&mut given.estimates), std::mem::take(&mut given.votes));
            drop(given);
            let Some((clocks, electorate)) = ready.filter(|_| !self.is_replaced.load(Relaxed)) else {
                self.read_votes_for_their_time(&mut arrived);
                continue;
            };
            teller.configure(&electorate);
            estimates.into_iter().for_each(|(region, mhz)| teller.on_estimate(region, mhz));
            let (now, time) = clocks.read(&self.node);
            votes.arrivals(now).for_each(|arrival| teller.on_datagram(now, time, arrival));
            let (now, time, is_drained) =
                take_votes(&self.socket, &mut teller, || clocks.read(&self.node), &mut arrived);
            let [earliest, latest] = teller.digest(now, time, &mut out);
            self.node.flush(&mut out);
            teller.tidy(now, time);
            // The reception may have lost its core while it held the lock.
            if let Ok(mut heard) = self.heard.try_lock() {
                heard.append(&mut teller.heard);
            }
            if is_drained {
                thread::sleep(earliest.since(self.node.now()));
                let news = self.socket.fds().next().expect("it has the first lane");
                wait_readable(&[news], latest.since(self.node.now()));
            }
        }
    }

    /// While the relay lacks the time, or has been replaced, no vote is passed on.
    fn read_votes_for_their_time(&self, arrived: &mut RecvBatch) {
        let mut is_drained = true;
        for lane in 0..LANES.len() {
            self.socket.recv_part(lane, arrived);
            let (now, mut device_clocks) = (self.node.now(), lock(&self.device_clocks));
            arrived.iter().for_each(|(_, datagram)| device_clocks.on_datagram(now, datagram));
            is_drained &= !arrived.is_full();
        }
        if is_drained {
            thread::sleep(TIMELESS_PAUSE);
        }
    }

    fn receive(&self, mut reception: Reception) {
        let (mut arrived, mut replies) = (RecvBatch::of_single_datagrams(LANE_SLOTS), SendBatch::default());
        let (mut out, mut counted) = (Outbox::default(), Mono(0));
        while !self.node.stopping() {
            let membership = lock(&self.membership).clone();
            reception.key_list = *lock(&self.key_list);
            let borrowers = std::mem::take(&mut *lock(&self.borrowers));
            for borrower in borrowers {
                let lists = self.senders.dispatch().lists(self.node.now());
                lend(borrower, lists, &mut out);
                self.node.flush(&mut out);
            }
            let Some(Membership { map, roster, clocks: Some(clocks) }) = membership else {
                self.socket.recv_part(LANES.len(), &mut arrived);
                let (now, mut device_clocks) = (self.node.now(), lock(&self.device_clocks));
                for (from, datagram) in arrived.iter() {
                    device_clocks.on_datagram(now, datagram);
                    reception.on_datagram_without_time(now, datagram, |frame| replies.bundle(from, frame));
                }
                drop(device_clocks);
                self.socket.send(&mut replies);
                if !arrived.is_full() {
                    thread::sleep(TIMELESS_PAUSE);
                }
                continue;
            };
            reception.configure(&map, &roster);
            reception.on_own_restore(self.own_restore.load(Relaxed));
            let (began, detours) = (self.node.now(), std::mem::take(&mut *lock(&self.detours)));
            detours.into_iter().for_each(|detour| reception.on_detour(began, detour));
            let (heard, found) =
                (std::mem::take(&mut *lock(&self.heard)), std::mem::take(&mut *lock(&self.found)));
            self.socket.recv_part(LANES.len(), &mut arrived);
            let (now, time) = clocks.read(&self.node);
            take_hellos(&mut reception, now, time, &arrived, &mut replies);
            reception.on_heard(now, time, heard, |to, frame| replies.bundle(to, frame));
            for found in found {
                reception.on_found(now, time, found, |to, frame| replies.bundle(to, frame));
            }
            reception.dismiss(now, |to, frame| replies.bundle(to, frame));
            self.is_replaced.store(reception.is_replaced(now), Relaxed);
            let mut for_teller = lock(&self.for_teller);
            for_teller.votes.append(&mut reception.votes);
            let former = for_teller.electorate.replace(reception.electorate().clone());
            drop((for_teller, former));
            self.socket.send(&mut replies);
            let census = std::mem::take(&mut *lock(&self.census));
            for (from, message) in census {
                // A copied ticket's life counts from a time after it came.
                reception.on_census(self.node.now(), from, message, &mut out);
            }
            reception.tick(now, &mut out);
            self.node.flush(&mut out);
            let updates = reception.updates(now);
            if !updates.is_empty() {
                self.senders.dispatch().update(updates);
            }
            if now.since(counted) >= COUNTING {
                counted = now;
                reception.add_counters(now, &mut lock(&self.reception_counters));
            }
            if !arrived.is_full() {
                thread::sleep((began + RECEPTION_PAUSE).since(self.node.now()));
            }
        }
    }
}

/// Reads until no vote waits or the round's time is up. Returns when that was, and whether no vote waits.
fn take_votes(
    socket: &DeviceSocket,
    teller: &mut Teller,
    mut read_clocks: impl FnMut() -> (Mono, ClusterTime),
    arrived: &mut RecvBatch,
) -> (Mono, ClusterTime, bool) {
    let (mut now, mut time) = read_clocks();
    let (began, mut may_have_more) = (now, [true; LANES.len()]);
    while may_have_more.contains(&true) && now.since(began) < LONGEST_ROUND {
        // News is read last, so that none of it is older than the digest.
        for lane in (0..LANES.len()).rev() {
            socket.recv_part(lane, arrived);
            (now, time) = read_clocks();
            teller.prefetch(arrived.iter().map(|(_, datagram)| datagram));
            arrived.iter_with_age().for_each(|arrival| teller.on_datagram(now, time, arrival));
            may_have_more[lane] = arrived.is_full();
        }
    }
    (now, time, !may_have_more.contains(&true))
}

/// Takes the datagrams by source, so that the welcomes for one concentrator leave together.
fn take_hellos(
    reception: &mut Reception,
    now: Mono,
    time: ClusterTime,
    arrived: &RecvBatch,
    replies: &mut SendBatch,
) {
    reception.on_batch(now, arrived.is_full());
    reception.prefetch(now, arrived.iter().map(|(_, datagram)| datagram));
    let mut arrivals = Vec::from_iter(arrived.iter_with_age());
    arrivals.sort_by_key(|(from, ..)| *from);
    for arrival in arrivals {
        reception.on_datagram(now, time, arrival, |frame| replies.bundle(arrival.0, frame));
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_wire::MasterKey;

    use super::*;

    #[test]
    fn a_round_leaves_no_vote_behind_its_digest_unless_it_runs_out_of_time_and_takes_no_hello() {
        for (batch_time, left) in [(Duration::ZERO, 0), (LONGEST_ROUND, 9)] {
            let socket = DeviceSocket::bind(([127, 0, 0, 1], 0).into()).unwrap().sorted(LANES).unwrap();
            socket.send_to(socket.local_addr(), &[nordlicht_wire::Kind::Hello as u8]);
            socket.send_to_many(&[Vote::CALM; Vote::LEN], [socket.local_addr(); LANE_SLOTS + 9]);
            let (mut arrived, mut now) = (RecvBatch::of_single_datagrams(LANE_SLOTS), Mono(0));
            let read_clocks = || {
                now = now + batch_time;
                (now, ClusterTime(now.0))
            };
            take_votes(&socket, &mut Teller::new(MasterKey([1; 32])), read_clocks, &mut arrived);
            assert_eq!([0, 1, 2].map(|lane| socket.recv_part(lane, &mut arrived)), [0, left, 1]);
        }
    }
}
