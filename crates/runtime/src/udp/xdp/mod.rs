//! A way out that passes by the kernel's UDP and IP layers, its firewall and its queueing.
//!
//! It takes single IPv4 datagrams whose next hop the kernel already knows. The ordinary socket sends all others, and
//! receives everything.

mod ring;
mod routes;

use std::net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use nix::ifaddrs::getifaddrs;
use nix::libc::ARPHRD_ETHER;
use nordlicht_core::lock;
use serde::{Deserialize, Serialize};
use xdp::packet::net_types::{EthHdr, EtherType, IpProto, Ipv4Hdr, MacAddress, UdpHdr};
use xdp::packet::{Pod, csum};

use self::ring::{FRAMES_PER_CALL, Ring};
use self::routes::{Mac, Routes};
use super::sys::Run;

const HEADERS: usize = EthHdr::LEN + Ipv4Hdr::LEN + UdpHdr::LEN;
/// A router's replacement is followed within a small part of a command's hold.
const ROUTES_LAST: Duration = Duration::from_millis(250);

/// Has a relay or gateway send to direct devices through AF_XDP, at about a third of the CPU time a datagram.
///
/// It is off by default, since it needs `CAP_NET_RAW` and passes by the machine's firewall. Turn it on where direct
/// devices set the number of relays. `journal/af-xdp.md` has the figures, none of which is from a real card.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct XdpConfig {
    pub interface: String,
    /// As many threads can send at once. No two nodes of a machine may name the same.
    pub queues: Vec<u32>,
}

/// One of a node's queues. Clones share it.
#[derive(Clone)]
pub struct Xdp {
    interface: Arc<Interface>,
    queue: usize,
}

struct Interface {
    name: String,
    mac: Mac,
    source: SocketAddrV4,
    /// The machine's addresses, which no route of the main table shows.
    local: Vec<Ipv4Addr>,
    queues: Vec<Mutex<Queue>>,
    next_queue: AtomicUsize,
}

struct Queue {
    ring: Ring,
    routes: Routes,
    routes_until: Instant,
    /// Of the last datagram, for routers that have to fragment.
    identification: u16,
}

impl Xdp {
    /// `bound` is the address of the socket that it sends for.
    pub fn open(XdpConfig { interface: name, queues }: &XdpConfig, bound: SocketAddr) -> Result<Self> {
        let all = Vec::from_iter(getifaddrs().context("cannot list the interfaces")?);
        let own = || all.iter().filter(|it| it.interface_name == *name).filter_map(|it| it.address);
        let link = own().find_map(|it| it.as_link_addr().copied()).context("there is no such interface")?;
        let mac = link.addr().filter(|_| link.hatype() == ARPHRD_ETHER).context("it is not Ethernet")?;
        let ip = match bound.ip() {
            ip if ip.is_unspecified() => {
                own().find_map(|it| Some(it.as_sockaddr_in()?.ip())).context("it has no IPv4 address")?
            }
            IpAddr::V4(ip) if !ip.is_loopback() => ip,
            _ => bail!("it carries only IPv4 to other machines, and this node listens on {bound}"),
        };
        let open =
            |&queue| Queue::open(link.ifindex() as u32, queue).with_context(|| format!("queue {queue}"));
        let interface = Interface {
            name: name.clone(),
            mac,
            source: SocketAddrV4::new(ip, bound.port()),
            local: all.iter().filter_map(|it| Some(it.address?.as_sockaddr_in()?.ip())).collect(),
            queues: queues.iter().map(|queue| open(queue).map(Mutex::new)).collect::<Result<_>>()?,
            next_queue: AtomicUsize::new(0),
        };
        assert!(!interface.queues.is_empty(), "a checked config names a queue");
        Routes::read(name).context("cannot read the kernel's routes")?;
        Ok(Self { interface: Arc::new(interface), queue: 0 })
    }

    /// Gives out the queues in turn.
    pub fn for_another_thread(&self) -> Self {
        let turn = self.interface.next_queue.fetch_add(1, Ordering::Relaxed);
        Self { queue: turn % self.interface.queues.len(), ..self.clone() }
    }

    /// Sends what it can, and returns the rest. That is also all that a failing interface has no room for.
    pub fn send<'a>(&self, runs: &[Run<'a>], patience: Duration) -> Vec<Run<'a>> {
        let (interface, mut left, mut runs) = (&*self.interface, Vec::new(), runs.iter());
        let (mut queue, now) = (lock(&interface.queues[self.queue]), Instant::now());
        if now >= queue.routes_until {
            // Without routes the kernel sends everything, as it must once the socket has lost its interface.
            let works = queue.ring.flush(now + patience);
            queue.routes = Routes::read(&interface.name).ok().filter(|_| works).unwrap_or_default();
            queue.routes_until = now + ROUTES_LAST;
            // The kernel checks on a neighbour only while it sends there itself.
            left.extend(runs.next());
        }
        while runs.len() > 0 {
            left.extend(runs.by_ref().take(FRAMES_PER_CALL).filter(|run| !queue.push(interface, run)));
            if !queue.ring.flush(now + patience) {
                left.extend(runs.by_ref());
            }
        }
        left
    }
}

impl Queue {
    fn open(interface: u32, queue: u32) -> Result<Self> {
        let ring = Ring::open(interface, queue)?;
        Ok(Self { ring, routes: Routes::default(), routes_until: Instant::now(), identification: 0 })
    }

    /// A run of several datagrams is cheaper in the kernel, which carries it as one.
    fn push(&mut self, interface: &Interface, run: &Run) -> bool {
        let SocketAddr::V4(to) = run.to else { return false };
        if run.count() > 1 || to.ip().is_loopback() || interface.local.contains(to.ip()) {
            return false;
        }
        let Some(next_hop) = self.routes.next_hop(*to.ip()) else { return false };
        self.identification = self.identification.wrapping_add(1);
        self.ring.push(&interface.headers(next_hop, to, self.identification, run.bytes), run.bytes)
    }
}

impl Interface {
    fn headers(&self, next_hop: Mac, to: SocketAddrV4, identification: u16, payload: &[u8]) -> [u8; HEADERS] {
        let len = payload.len();
        let (destination, source) = (MacAddress(next_hop), MacAddress(self.mac));
        let ethernet = EthHdr { destination, source, ether_type: EtherType::Ipv4 };
        let mut ip = Ipv4Hdr::zeroed();
        ip.reset(64, IpProto::Udp);
        (ip.source, ip.destination) = (self.source.ip().to_bits().into(), to.ip().to_bits().into());
        (ip.total_length, ip.identification) =
            (((Ipv4Hdr::LEN + UdpHdr::LEN + len) as u16).into(), identification.into());
        ip.calc_checksum();
        let (source, destination) = (self.source.port().into(), to.port().into());
        let udp = UdpHdr { source, destination, length: ((UdpHdr::LEN + len) as u16).into(), check: 0 };
        let mut headers = [0; HEADERS];
        headers[..EthHdr::LEN].copy_from_slice(ethernet.as_bytes());
        headers[EthHdr::LEN..][..Ipv4Hdr::LEN].copy_from_slice(ip.as_bytes());
        headers[HEADERS - UdpHdr::LEN..].copy_from_slice(udp.as_bytes());
        let checksum = udp_checksum(&headers, payload);
        headers[HEADERS - checksum.len()..].copy_from_slice(&checksum);
        headers
    }
}

/// IPv4 allows a datagram without one, but a translator to IPv6 may drop that.
fn udp_checksum(headers: &[u8; HEADERS], payload: &[u8]) -> [u8; 2] {
    let [.., length_high, length_low, _, _] = *headers;
    let protocol_and_length = [0, IpProto::Udp, length_high, length_low];
    let addresses_and_udp = &headers[HEADERS - UdpHdr::LEN - 2 * size_of::<Ipv4Addr>()..];
    let sum =
        [&protocol_and_length, addresses_and_udp, payload].iter().fold(0, |sum, it| csum::partial(it, sum));
    // Zero would mean that there is none.
    match csum::fold_checksum(sum) {
        0 => [0xFF; 2],
        checksum => checksum.to_ne_bytes(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_datagram_has_a_checksum_that_adds_up() {
        let interface = Interface {
            name: String::new(),
            mac: [2; 6],
            source: "192.0.2.1:7400".parse().unwrap(),
            local: Vec::new(),
            queues: Vec::new(),
            next_queue: AtomicUsize::new(0),
        };
        let all_sums = (0..=u16::MAX).map(|word| word.to_be_bytes().to_vec());
        for payload in
            all_sums.chain((0..600).map(|len| Vec::from_iter((0..len).map(|at| (at * 37) as u8 | 0x80))))
        {
            let headers = interface.headers([4; 6], "203.0.113.9:61001".parse().unwrap(), 1, &payload);
            let udp = &headers[HEADERS - UdpHdr::LEN..];
            let covered = [&[192, 0, 2, 1, 203, 0, 113, 9, 0, 17], &udp[4..6], udp, &payload, &[0]].concat();
            let sum: u32 =
                covered.as_chunks().0.iter().map(|word| u32::from(u16::from_be_bytes(*word))).sum();
            assert!(sum.is_multiple_of(0xFFFF) && udp[6..] != [0; 2], "{payload:?}");
        }
    }
}
