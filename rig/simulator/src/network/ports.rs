//! A shard's sockets.
//!
//! There are too few file descriptors for every device to have one. On loopback each device and concentrator
//! has its own 127.x.y.z on a shared port. Elsewhere a concentrator has its own socket, and neighbouring
//! devices share an address, as behind a NAT.

use std::cell::RefCell;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use anyhow::Context;
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nordlicht_runtime::{DeviceSocket, RecvBatch, SendBatch};
use nordlicht_scenario::{Action, DeviceEffect, Fault, Scenario};
use rustix::net::sockopt::{Ipv4PathMtuDiscovery, set_ip_mtu_discover};

use crate::plan::Plan;

/// A device that is readdressed goes round this many addresses.
pub const ADDRESSES: u8 = 3;
/// The low bits of a device's loopback address are its index. The two above them are 0 for concentrators.
const INDEX_BITS: u32 = 22;
pub const MAX_DEVICES: u32 = (1 << INDEX_BITS) - 1;
/// Sockets for devices on loopback. Each has room for a command from two relays to a few thousand.
const LOOPBACK_SOCKETS: u32 = 16;
/// The address of the first concentrator on loopback, and how many share a port there.
const FIRST_CONCENTRATOR: u32 = Ipv4Addr::new(127, 1, 0, 0).to_bits();
const CONCENTRATORS_PER_PORT: usize = 32;
/// A process leaves most of the machine's ephemeral ports to others.
const MAX_SOCKETS: u64 = 16_000;
const OTHER_FILES: u64 = 256;
/// A socket that holds more than this is read again in the next pass.
const READS_PER_PASS: usize = 2;

/// How many sockets the process may open for first addresses.
pub fn socket_budget(scenario: &Scenario) -> anyhow::Result<usize> {
    let (_, hard) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, hard, hard).context("cannot raise the limit on open files")?;
    let readdresses =
        |fault: &Fault| matches!(fault.action, Action::Devices { effect: DeviceEffect::Readdress, .. });
    let addresses = if scenario.faults.iter().any(readdresses) { ADDRESSES } else { 1 };
    Ok(hard.saturating_sub(OTHER_FILES).min(MAX_SOCKETS) as usize / usize::from(addresses))
}

/// Whom a datagram came for.
#[derive(Clone, Copy)]
pub enum Addressee {
    Concentrator(u16),
    Device {
        home: u32,
        address: u8,
    },
    /// One of the devices that share a socket.
    Neighbours {
        group: u32,
        address: u8,
    },
}

struct Port {
    socket: DeviceSocket,
    batch: SendBatch,
    /// The readings that its concentrators mark as repeats.
    repeats: SendBatch,
    /// `None` if the destination's address names it.
    addressee: Option<Addressee>,
}

pub struct Ports {
    /// The concentrators' come first.
    ports: Vec<Port>,
    /// The ports with something to send.
    waiting: Vec<usize>,
    /// The batch that was sent last, which is still in the cache. It goes to the next port that has something to send.
    warm: SendBatch,
    epoll: Epoll,
    /// What to bind to.
    local: SocketAddr,
    concentrator_ports: usize,
    /// On loopback: this many consecutive devices share a port.
    per_port: u32,
    /// Off loopback: by group and address, the port, which is opened at its first use.
    shared: Vec<[Option<usize>; ADDRESSES as usize]>,
    /// Datagrams that found no socket.
    unsent: u64,
    clears_marks: bool,
}

/// The buffers of [`Ports::receive`].
struct Inbox {
    ready: Vec<EpollEvent>,
    batch: RecvBatch,
}

thread_local! {
    static INBOX: RefCell<Inbox> =
        RefCell::new(Inbox { ready: vec![EpollEvent::empty(); 128], batch: RecvBatch::new(32) });
}

impl Ports {
    /// `groups` is 0 if each concentrator and device is to have its own loopback address.
    pub fn open(plan: &Plan, concentrators: usize, devices: u32, groups: usize) -> anyhow::Result<Self> {
        let relays = &plan.relays[..];
        let ip: IpAddr = match relays {
            [first, ..] if relays.iter().all(|relay| relay.ip().is_loopback()) => first.ip(),
            _ if relays.iter().any(SocketAddr::is_ipv6) => Ipv6Addr::UNSPECIFIED.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        };
        let mut ports = Self {
            ports: Vec::new(),
            waiting: Vec::new(),
            warm: SendBatch::default(),
            epoll: Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?,
            local: SocketAddr::new(ip, 0),
            concentrator_ports: if groups == 0 {
                concentrators.div_ceil(CONCENTRATORS_PER_PORT)
            } else {
                concentrators
            },
            per_port: devices.div_ceil(LOOPBACK_SOCKETS).max(1024),
            shared: vec![[None; ADDRESSES as usize]; groups],
            unsent: 0,
            clears_marks: plan.scenario.fleet.clears_marks,
        };
        let no_socket = "cannot open the simulator's sockets; is the limit on open files high enough?";
        for concentrator in 0..if groups == 0 { 0 } else { concentrators } {
            let addressee = Addressee::Concentrator(concentrator as u16);
            ports.add(DeviceSocket::bind(ports.local), Some(addressee)).context(no_socket)?;
        }
        for _ in 0..if groups == 0 {
            ports.concentrator_ports + devices.div_ceil(ports.per_port) as usize
        } else {
            0
        } {
            ports.add(for_loopback_hosts(), None).context(no_socket)?;
        }
        Ok(ports)
    }

    fn add(
        &mut self,
        socket: std::io::Result<DeviceSocket>,
        addressee: Option<Addressee>,
    ) -> anyhow::Result<usize> {
        let socket = socket?;
        self.epoll.add(&socket, EpollEvent::new(EpollFlags::EPOLLIN, self.ports.len() as u64))?;
        self.ports.push(Port {
            socket,
            batch: SendBatch::default(),
            repeats: if self.clears_marks { SendBatch::default() } else { SendBatch::of_lower_effort() },
            addressee,
        });
        Ok(self.ports.len() - 1)
    }

    #[inline]
    fn batch(&mut self, port: usize) -> &mut SendBatch {
        let batch = &mut self.ports[port].batch;
        if batch.is_empty() {
            self.waiting.push(port);
            std::mem::swap(batch, &mut self.warm);
        }
        batch
    }

    #[inline]
    pub fn send_as_concentrator(&mut self, concentrator: u16, to: SocketAddr, datagram: &[u8]) {
        let (port, source) = self.of_concentrator(concentrator);
        self.batch(port).push_from(source, to, datagram);
    }

    #[inline]
    pub fn send_repeats(&mut self, concentrator: u16, to: SocketAddr, datagram: &[u8]) {
        let (port, source) = self.of_concentrator(concentrator);
        let repeats = &mut self.ports[port].repeats;
        self.waiting.extend(repeats.is_empty().then_some(port));
        repeats.push_from(source, to, datagram);
    }

    /// Its port, and its address there.
    #[inline]
    fn of_concentrator(&self, concentrator: u16) -> (usize, Ipv4Addr) {
        if self.shared.is_empty() {
            let source = Ipv4Addr::from_bits(FIRST_CONCENTRATOR + u32::from(concentrator));
            (usize::from(concentrator) / CONCENTRATORS_PER_PORT, source)
        } else {
            (concentrator.into(), Ipv4Addr::UNSPECIFIED)
        }
    }

    #[inline]
    pub fn send_as_device(&mut self, home: u32, address: u8, to: SocketAddr, datagram: &[u8]) {
        let source = Ipv4Addr::from_bits(127 << 24 | u32::from(address + 1) << INDEX_BITS | home);
        self.batch(self.concentrator_ports + (home / self.per_port) as usize).push_from(source, to, datagram);
    }

    pub fn send_as_neighbour(&mut self, group: u32, address: u8, to: SocketAddr, datagram: &[u8]) {
        let place = (group as usize, usize::from(address));
        let port = self.shared[place.0][place.1].or_else(|| {
            self.add(DeviceSocket::bind(self.local), Some(Addressee::Neighbours { group, address })).ok()
        });
        self.shared[place.0][place.1] = port;
        match port {
            Some(port) => self.batch(port).push(to, datagram),
            None => self.unsent += 1,
        }
    }

    pub fn flush(&mut self) {
        for port in self.waiting.drain(..) {
            let Port { socket, batch, repeats, .. } = &mut self.ports[port];
            for batch in [&mut *batch, repeats].into_iter().filter(|batch| !batch.is_empty()) {
                self.unsent += (batch.len() - socket.send(batch)) as u64;
            }
            std::mem::swap(batch, &mut self.warm);
        }
    }

    /// Passes on what has arrived, and says whether more may be waiting. Never blocks.
    pub fn receive(&self, arrived: impl FnMut(Addressee, SocketAddr, &[u8])) -> bool {
        INBOX.with_borrow_mut(|inbox| self.receive_into(inbox, arrived))
    }

    fn receive_into(&self, inbox: &mut Inbox, mut arrived: impl FnMut(Addressee, SocketAddr, &[u8])) -> bool {
        let count = self.epoll.wait(&mut inbox.ready, EpollTimeout::ZERO).unwrap_or(0);
        let mut more = count == inbox.ready.len();
        for event in &inbox.ready[..count] {
            let port = &self.ports[event.data() as usize];
            more |= (0..READS_PER_PASS).all(|_| {
                port.socket.recv(&mut inbox.batch);
                for (from, to, datagram) in inbox.batch.iter_with_local_ip() {
                    arrived(port.addressee.unwrap_or_else(|| addressee_at(to)), from, datagram);
                }
                inbox.batch.is_full()
            });
        }
        more
    }

    /// Datagrams that the kernel would not send, or had no room for. It asks every socket.
    pub fn lost(&self) -> u64 {
        self.unsent + self.ports.iter().map(|port| port.socket.kernel_drops()).sum::<u64>()
    }
}

/// A socket that stands for many addresses in 127.0.0.0/8.
fn for_loopback_hosts() -> std::io::Result<DeviceSocket> {
    let socket = DeviceSocket::bind((Ipv4Addr::UNSPECIFIED, 0).into())?.loopback_only()?.with_local_ips()?;
    // A datagram that may be fragmented gets its id from a table over which all cores fight.
    set_ip_mtu_discover(&socket, Ipv4PathMtuDiscovery::DO)?;
    Ok(socket)
}

fn addressee_at(ip: Ipv4Addr) -> Addressee {
    match (ip.to_bits() >> INDEX_BITS & 3) as u8 {
        0 => Addressee::Concentrator(ip.to_bits().wrapping_sub(FIRST_CONCENTRATOR) as u16),
        address => Addressee::Device { home: ip.to_bits() & MAX_DEVICES, address: address - 1 },
    }
}
