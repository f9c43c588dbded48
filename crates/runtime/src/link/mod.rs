//! The links between nodes: an urgent lane of sealed datagrams and a bulk lane of TLS streams, on one port.
//!
//! Urgent messages never leave the caller's thread. One more thread makes the connections, and does what would block on
//! them. It also reads them, except on a gateway.

mod accept;
mod dial;
mod gather;
mod inbox;
mod neighbours;
mod operator;
mod own_streams;
mod packing;
mod receiver;
#[cfg(test)]
mod tests;
mod thread;
mod tls;
mod urgent;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use nordlicht_core::message::encoding;
use nordlicht_core::message::member::{MemberMessage, Report};
use nordlicht_core::roster::SeatTable;
use nordlicht_core::{ClusterMap, Lane, Message, NodeId, Role, lock};
pub use operator::{ask_coordinator, show_token, show_token_to};
pub use receiver::Receiver;
pub use thread::LinkThread;
pub use tls::Tls;
use tokio::sync::{broadcast, watch};

use self::dial::Queue;
use self::gather::Gather;
use self::inbox::Inbox;
use self::neighbours::Greetings;
use self::own_streams::OwnStreams;
use self::urgent::Sealer;
use crate::config::{LinkSecrets, OPERATOR};
use crate::counters::{add_to, counters};
use crate::drill::{Drill, Fate};
use crate::{DeviceSocket, Direction, NodeConfig, SendBatch, Waker};

/// The largest bulk message, encoded.
pub const MAX_MESSAGE_BYTES: usize = 512 << 20;
const _: () = assert!(SeatTable::MOST_BYTES < MAX_MESSAGE_BYTES, "a feeder's table travels as one message");
const KEPT_BYTES: usize = 32 << 10;
const NO_MAP: u64 = u64::MAX;

/// An encoded message for the urgent lane, with its receiver and whether it can wait.
type Urgent = (NodeId, Vec<u8>, bool);

thread_local! {
    /// Kept between sends, since growing it anew would copy each datagram again.
    static DATAGRAMS: RefCell<SendBatch> = RefCell::default();
    /// The same for encoding a message, up to [`KEPT_BYTES`].
    static ENCODED: RefCell<Vec<u8>> = RefCell::default();
}

counters!(Counters {
    bulk_sent,
    bulk_sent_bytes,
    bulk_received,
    connects,
    /// Connections in either direction whose handshake failed.
    handshakes_failed,
    dropped_no_address,
    dropped_too_large,
    dropped_queue_full,
    /// It waited too long for a connection, or was being written when that broke.
    dropped_unreachable,
    /// A datagram that no node of this cluster sealed for this one.
    dropped_forged,
    dropped_replayed,
    /// Authentic, but no message that this version knows.
    dropped_undecodable,
    /// From a node that has been removed or not yet added, or that the map has at another address.
    dropped_not_in_map,
    dropped_by_drill,
});

pub struct Links {
    me: NodeId,
    address: SocketAddr,
    /// It changes after `sealer` has, and ends every connection.
    tls: watch::Sender<Arc<Tls>>,
    socket: DeviceSocket,
    sealer: Mutex<Sealer>,
    peers: Mutex<BTreeMap<NodeId, Peer>>,
    map_version: AtomicU64,
    inbox: Inbox,
    /// Only on a gateway. Other roles have deadlines that a large message must not hold up.
    own_streams: Option<OwnStreams>,
    to_operators: broadcast::Sender<Vec<u8>>,
    pub waker: Waker,
    pub gather: Arc<Gather>,
    stopping: AtomicBool,
    pub starts_again: AtomicBool,
    /// See [`Self::seek_coordinators`].
    seeking: AtomicBool,
    pub runtime: tokio::runtime::Handle,
    drill: Option<Arc<Drill>>,
    counters: Counters,
}

struct Peer {
    address: SocketAddr,
    /// The address comes from the config or the map, so the peer's own traffic doesn't change it.
    listed: bool,
    /// Made by the first bulk message.
    queue: Option<Arc<Queue>>,
    /// Its address in the last map.
    mapped: Option<SocketAddr>,
    /// Where it was before this node's start. Datagrams go there too, until it is heard or a map has come.
    remembered: Option<SocketAddr>,
    is_heard: bool,
    greetings: Greetings,
}

impl Peer {
    fn new(address: SocketAddr, listed: bool) -> Self {
        Self {
            address,
            listed,
            queue: None,
            mapped: None,
            remembered: None,
            is_heard: false,
            greetings: Greetings::default(),
        }
    }
}

impl Links {
    pub fn start(config: &NodeConfig, drill: Option<Arc<Drill>>) -> Result<(Arc<Self>, LinkThread)> {
        let (me, address) = (config.id, config.peer);
        let gather = Arc::<Gather>::default();
        let idle = gather.clone();
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .on_thread_park(move || idle.wait())
            .build()?;
        let cannot_listen = || format!("{me} cannot listen on {address}");
        let listed = config.coordinators.iter().map(|node| (node.id, node.peer)).chain([(me, address)]);
        let mut socket = DeviceSocket::bind(address).with_context(cannot_listen)?;
        if matches!(me.role, Role::Coordinator | Role::Controller) {
            socket = socket.sorted_in_bursts(&[urgent::WAKES]).with_context(cannot_listen)?;
        }
        let own_streams = (me.role == Role::Gateway).then(|| OwnStreams::new(socket.as_fd())).transpose()?;
        let links = Arc::new(Self {
            me,
            address,
            tls: watch::Sender::new(Tls::new(me, &config.secrets.link)?.into()),
            socket: socket.impatient().with_context(cannot_listen)?,
            sealer: Mutex::new(Sealer::new(me, config.secrets.link.clone())),
            peers: Mutex::new(listed.map(|(id, address)| (id, Peer::new(address, true))).collect()),
            map_version: AtomicU64::new(NO_MAP),
            inbox: Inbox::default(),
            own_streams,
            to_operators: broadcast::Sender::new(16),
            waker: Waker::new()?,
            gather,
            stopping: AtomicBool::new(false),
            starts_again: AtomicBool::new(false),
            seeking: AtomicBool::new(false),
            runtime: runtime.handle().clone(),
            drill,
            counters: Counters::default(),
        });
        let thread = LinkThread::start(runtime, links.clone()).with_context(cannot_listen)?;
        Ok((links, thread))
    }

    pub fn change_keys(&self, secrets: &LinkSecrets) -> Result<()> {
        let tls = Tls::new(self.me, secrets)?;
        *lock(&self.sealer) = Sealer::new(self.me, secrets.clone());
        self.tls.send_replace(tls.into());
        Ok(())
    }

    pub fn stopping(&self) -> bool {
        self.stopping.load(Ordering::Relaxed)
    }

    pub fn stop(&self) {
        self.stopping.store(true, Ordering::Relaxed);
        self.waker.wake();
    }

    /// Stops the node, and settles whether its process is then started anew.
    fn end(&self, again: bool) {
        self.starts_again.store(again, Ordering::Relaxed);
        crate::again::ask(again);
        self.stop();
    }

    pub fn set_peers(&self, map: &ClusterMap) {
        if self.map_version.load(Ordering::Relaxed) == map.version {
            return;
        }
        let mut peers = lock(&self.peers);
        self.map_version.store(map.version, Ordering::Relaxed);
        for (id, peer) in peers.iter_mut() {
            (peer.listed, peer.remembered) = (*id == self.me, None);
        }
        for (&id, info) in map.nodes.iter().filter(|(id, _)| **id != self.me) {
            let is_known = peers.contains_key(&id);
            let peer = peers.entry(id).or_insert(Peer::new(info.peer, true));
            // A first map may be a backup's, so a coordinator that answers is left only when the map moves it.
            let is_no_news = peer.mapped.replace(info.peer).map_or(peer.is_heard, |old| old == info.peer);
            if !(is_known && self.is_sought(id) || id.role == Role::Coordinator && is_no_news) {
                peer.address = info.peer;
            }
            peer.listed = true;
        }
    }

    /// The config's coordinators may have moved to these addresses since it was written.
    pub fn try_also(&self, addresses: &[(NodeId, SocketAddr)]) {
        let mut peers = lock(&self.peers);
        for &(id, address) in addresses {
            peers
                .entry(id)
                .and_modify(|peer| peer.remembered = Some(address).filter(|it| *it != peer.address));
        }
    }

    /// While a coordinator's own map may be out of date, the others are where they speak from, or else where the
    /// config says.
    pub fn seek_coordinators(&self, seeking: bool) {
        if self.seeking.swap(seeking, Ordering::Relaxed) && !seeking {
            lock(&self.peers)
                .values_mut()
                .for_each(|peer| peer.address = peer.mapped.unwrap_or(peer.address));
        }
    }

    fn is_sought(&self, id: NodeId) -> bool {
        id.role == Role::Coordinator && self.seeking.load(Ordering::Relaxed)
    }

    /// Stops the node, and asks for its process to be started anew.
    pub fn start_again(&self, why: &str) {
        if !self.stopping() {
            tracing::warn!("starting again, since {why}");
            self.end(true);
        }
    }

    pub fn add_counters(&self, report: &mut Report) {
        self.counters.add_to(report, "link");
        self.socket.add_counters_as("link", report);
        let (spoken, accepted) = lock(&self.sealer).generations();
        report.gauges.insert("link_keys_spoken".to_owned(), spoken.into());
        report.gauges.insert("link_keys_accepted".to_owned(), accepted as f64);
        if let Some(drill) = &self.drill {
            add_to(report, "link", "dropped_by_drill", drill.delayed.overflows.get());
        }
    }

    pub fn send<'a>(self: &Arc<Self>, messages: impl IntoIterator<Item = (NodeId, &'a Message)>) {
        let (mut urgent, mut bulk, mut delayed) = (Vec::new(), Vec::new(), Vec::new());
        for (to, message) in messages {
            match (self.fate(to, Direction::Out, message), message.lane()) {
                (Fate::Lose, _) => {}
                (Fate::Pass, Lane::Bulk) => bulk.push((to, message)),
                (Fate::Pass, Lane::Urgent) => urgent.push((to, encode(message), message.can_wait())),
                (Fate::Delay(delay), _) => delayed.push((delay, to, message)),
            }
        }
        // Urgent messages don't wait while large ones are encoded.
        self.send_datagrams(urgent);
        self.send_later(Lane::Urgent, &delayed);
        // One peer's messages leave together, and keep their order.
        bulk.sort_by_key(|(to, _)| *to);
        for all in bulk.chunk_by(|one, next| one.0 == next.0) {
            self.enqueue(all[0].0, all.iter().map(|(_, message)| encode(message)).collect());
        }
        self.send_later(Lane::Bulk, &delayed);
    }

    /// Nothing is sent to where the node is known to be.
    pub fn send_at(&self, to: NodeId, address: SocketAddr, message: &Message) {
        let is_listed = lock(&self.peers).get(&to).is_some_and(|peer| peer.listed && peer.address == address);
        let encoded = encode(message);
        if !is_listed
            && self.fate(to, Direction::Out, message) != Fate::Lose
            && self.fits(to, &encoded, Lane::URGENT_BYTES)
        {
            let mut datagrams = SendBatch::default();
            self.seal_for(address, &[(to, encoded, true)], &mut datagrams);
            self.socket.send(&mut datagrams);
        }
    }

    /// Messages with the same delay stay one batch, so a drill's delay costs one wake-up for all of them.
    fn send_later(self: &Arc<Self>, lane: Lane, delayed: &[(Duration, NodeId, &Message)]) {
        let mut batches: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for &(delay, to, message) in delayed.iter().filter(|(_, _, message)| message.lane() == lane) {
            batches.entry(delay).or_default().push((to, encode(message), message.can_wait()));
        }
        for (delay, batch) in batches {
            self.later(
                delay,
                batch.iter().map(|(_, encoded, _)| encoded.len()).sum(),
                move |links| match lane {
                    Lane::Bulk => {
                        batch.into_iter().for_each(|(to, encoded, _)| links.enqueue(to, vec![encoded]))
                    }
                    Lane::Urgent => links.send_datagrams(batch),
                },
            );
        }
    }

    /// Those that can wait go last. Datagrams may arrive joined, and then the first decides for all.
    fn send_datagrams(&self, mut messages: Vec<Urgent>) {
        messages.retain(|(to, encoded, _)| self.fits(*to, encoded, Lane::URGENT_BYTES));
        // A command leaves before what its holder tells the standbys.
        messages.sort_by_key(|(to, _, can_wait)| (to.role != Role::Relay, *to, *can_wait));
        DATAGRAMS.with_borrow_mut(|datagrams| {
            messages.chunk_by(|one, next| one.0 == next.0).for_each(|all| self.seal(all, datagrams));
            if !datagrams.is_empty() {
                self.socket.send(datagrams);
            }
        });
    }

    /// The messages are for one peer.
    fn seal(&self, messages: &[Urgent], datagrams: &mut SendBatch) {
        let to = messages[0].0;
        let known = lock(&self.peers).get(&to).map(|peer| (peer.address, peer.remembered));
        let Some((address, remembered)) = known else { return self.counters.dropped_no_address.add(1) };
        for address in std::iter::once(address).chain(remembered) {
            self.seal_for(address, messages, datagrams);
        }
    }

    fn seal_for(&self, address: SocketAddr, messages: &[Urgent], datagrams: &mut SendBatch) {
        packing::pack(messages.iter().map(|(_, encoded, _)| &encoded[..]), |first, contents| {
            let (to, _, can_wait) = messages[first];
            datagrams.push(address, lock(&self.sealer).seal(to, contents, can_wait));
        });
    }

    fn enqueue(self: &Arc<Self>, to: NodeId, mut messages: Vec<Vec<u8>>) {
        messages.retain(|encoded| self.fits(to, encoded, MAX_MESSAGE_BYTES));
        if to == OPERATOR {
            // It fails if none is waiting any more.
            return messages.into_iter().for_each(|encoded| _ = self.to_operators.send(encoded));
        }
        let start = || Queue::start(self.clone(), to);
        let peer = lock(&self.peers)
            .get_mut(&to)
            .map(|peer| (peer.queue.get_or_insert_with(start).clone(), peer.address));
        match peer {
            Some((queue, address)) if queue.write_at_once(&messages, address) => self.count_sent(&messages),
            Some((queue, _)) => {
                let refused = messages.into_iter().map(|encoded| usize::from(!queue.push(encoded)));
                self.counters.dropped_queue_full.add(refused.sum());
            }
            None => self.counters.dropped_no_address.add(messages.len()),
        }
    }

    fn count_sent(&self, messages: &[Vec<u8>]) {
        self.counters.bulk_sent.add(messages.len());
        self.counters.bulk_sent_bytes.add(messages.iter().map(Vec::len).sum());
    }

    fn fits(&self, to: NodeId, encoded: &[u8], limit: usize) -> bool {
        if encoded.len() > limit {
            self.counters.dropped_too_large.add(1);
            if self.counters.dropped_too_large.get().is_power_of_two() {
                tracing::error!(%to, bytes = encoded.len(), limit, "a message is too large for its lane");
            }
        }
        encoded.len() <= limit
    }

    fn address_of(&self, id: NodeId) -> Option<SocketAddr> {
        lock(&self.peers).get(&id).map(|peer| peer.address)
    }

    /// Notes where an authenticated peer spoke from, so that it can be answered before the map lists it.
    fn learn(&self, id: NodeId, address: SocketAddr) {
        let mut peers = lock(&self.peers);
        let peer = peers.entry(id).or_insert(Peer::new(address, false));
        peer.is_heard = true;
        if peer.remembered.take() == Some(address) || !peer.listed || self.is_sought(id) {
            peer.address = address;
        }
    }

    /// Decodes an authenticated message. `None` if it is malformed or not allowed, or a drill lost or delayed it.
    fn admit(self: &Arc<Self>, from: NodeId, source: SocketAddr, encoded: &[u8]) -> Option<Message> {
        let Ok(message) = postcard::from_bytes(encoded) else {
            self.counters.dropped_undecodable.add(1);
            return None;
        };
        if !self.outsider_may_send(from, &message) && self.is_outsider(from, source) {
            self.counters.dropped_not_in_map.add(1);
            return None;
        }
        match self.fate(from, Direction::In, &message) {
            Fate::Pass => return Some(message),
            Fate::Lose => {}
            Fate::Delay(delay) => self.later(delay, encoded.len(), move |links| {
                links.inbox.push(from, message, None);
                links.waker.wake();
            }),
        }
        None
    }

    /// Acts on a message that is for the process, and not for its role.
    fn heed(&self, from: NodeId, message: &Message) {
        if let Message::Member(MemberMessage::Greeting) = message {
            lock(&self.peers).entry(from).and_modify(|peer| peer.greetings.heard = Some(Instant::now()));
        }
        if let Message::Member(MemberMessage::Outlived { map_version }) = *message
            && from.role == Role::Coordinator
            && map_version == self.map_version.load(Ordering::Relaxed)
        {
            self.start_again("the coordinators have gone back to a time before this node's map");
        }
    }

    /// A removed node's keys stay valid until the next rotation, so only the map tells it from a member. So do
    /// those of a machine that has been replaced. Coordinators settle their own addresses, since they make the map.
    fn is_outsider(&self, id: NodeId, source: SocketAddr) -> bool {
        let place = |it: SocketAddr| (it.ip().to_canonical(), it.port());
        let is_member = |peer: &Peer| {
            peer.listed && (id.role == Role::Coordinator || place(peer.address) == place(source))
        };
        let peers = lock(&self.peers);
        self.map_version.load(Ordering::Relaxed) != NO_MAP && !peers.get(&id).is_some_and(is_member)
    }

    /// A coordinator's own map may be the old one. Then heartbeats tell it so, and the leader that teaches it
    /// may be one that it has never heard of.
    fn outsider_may_send(&self, from: NodeId, message: &Message) -> bool {
        self.me.role == Role::Coordinator
            && match message {
                Message::Member(
                    MemberMessage::Heartbeat(_)
                    | MemberMessage::Folder { .. }
                    | MemberMessage::FetchMap { .. },
                ) => true,
                Message::Member(MemberMessage::Raft(_) | MemberMessage::Replaced { .. }) => {
                    from.role == Role::Coordinator
                }
                _ => self.is_sought(from),
            }
    }

    fn fate(&self, peer: NodeId, direction: Direction, message: &Message) -> Fate {
        let drill = self.drill.as_ref().filter(|_| peer != self.me);
        let fate = drill.map_or(Fate::Pass, |drill| match message.lane() {
            Lane::Bulk if drill.faults().streams_lost => Fate::Lose,
            _ => drill.fate(Some(peer), direction),
        });
        if fate == Fate::Lose {
            self.counters.dropped_by_drill.add(1);
        }
        fate
    }

    fn later(self: &Arc<Self>, delay: Duration, bytes: usize, then: impl FnOnce(Arc<Self>) + Send + 'static) {
        let links = Arc::downgrade(self);
        if let Some(drill) = &self.drill {
            drill.delayed.hold(delay, bytes, move || links.upgrade().map_or((), then));
        }
    }
}

fn encode(message: &Message) -> Vec<u8> {
    ENCODED.with_borrow_mut(|encoded| {
        encoded.clear();
        // A commit is a few large blocks, so measuring it is cheaper than growing into it.
        if let Message::Copy(_) = message {
            encoded.reserve_exact(postcard::experimental::serialized_size(message).unwrap_or(0));
        }
        encoding::append(message, encoded);
        if encoded.capacity() > KEPT_BYTES { std::mem::take(encoded) } else { encoded.clone() }
    })
}

/// A node's id in a datagram's header or a stream's greeting.
fn id_bytes(id: NodeId) -> [u8; 3] {
    let [low, high] = id.index.to_le_bytes();
    [id.role as u8, low, high]
}

fn id_from_bytes([role, low, high]: [u8; 3]) -> Option<NodeId> {
    let role = Role::ALL.into_iter().find(|known| *known as u8 == role)?;
    Some(role.node(u16::from_le_bytes([low, high])))
}
