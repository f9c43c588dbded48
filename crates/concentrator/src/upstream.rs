//! The concentrator's two sockets towards the servers, each of which takes a new port when its path has died.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::Range;
use std::sync::{Arc, Mutex};

use nordlicht_core::{Mono, lock};
use nordlicht_device::{DeviceTime, Lane, PortWatch};
use nordlicht_runtime::{ConcentratorConfig, DeviceSocket};

/// Above those that Linux gives out unasked.
const RELAY_SIDE_PORTS: Range<u16> = 61_000..65_000;

pub struct Upstream {
    lane: Lane,
    socket: Mutex<Arc<DeviceSocket>>,
    watch: Mutex<PortWatch>,
}

impl Upstream {
    /// Relays send commands to the port from which hellos came, so a restart must find the same one. It goes by `listen`,
    /// which tells the concentrators of one machine apart.
    pub fn open(config: &ConcentratorConfig, lane: Lane) -> io::Result<Self> {
        let host = match config.listen.ip() {
            IpAddr::V4(host) => host.to_bits() as usize,
            IpAddr::V6(host) => host.to_bits() as u32 as usize,
        };
        let socket = bind(lane, local_ip(config), host + usize::from(config.listen.port()))?;
        Ok(Self { lane, socket: Mutex::new(socket.into()), watch: Mutex::default() })
    }

    pub fn socket(&self) -> Arc<DeviceSocket> {
        lock(&self.socket).clone()
    }

    /// Call it for each frame that is about to be sent.
    pub fn on_sending(&self, now: Mono, frame: &[u8]) {
        if !lock(&self.watch).needs_new_port(DeviceTime(now.0), frame) {
            return;
        }
        let old = self.socket().local_addr();
        let next = usize::from(old.port().saturating_sub(RELAY_SIDE_PORTS.start)) + 1;
        match bind(self.lane, old.ip(), next) {
            Ok(socket) => {
                tracing::warn!(lane = ?self.lane, port = socket.local_addr().port(), "no answer comes, so it takes a new port");
                *lock(&self.socket) = socket.into();
            }
            Err(error) => {
                tracing::warn!(lane = ?self.lane, "no answer comes, and it cannot open a new port: {error}")
            }
        }
    }

    pub fn on_received(&self, frame: &[u8]) {
        lock(&self.watch).on_received(frame);
    }
}

/// Any port towards the gateways. Towards the relays, the first that is free from this place in their range on.
fn bind(lane: Lane, ip: IpAddr, place: usize) -> io::Result<DeviceSocket> {
    if lane == Lane::Gateways {
        return DeviceSocket::bind(SocketAddr::new(ip, 0));
    }
    let count = RELAY_SIDE_PORTS.len();
    let ports = RELAY_SIDE_PORTS.cycle().skip(place % count).take(count);
    let mut tries = ports.map(|port| DeviceSocket::bind(SocketAddr::new(ip, port)));
    let is_taken =
        |tried: &io::Result<_>| tried.as_ref().is_err_and(|error| error.kind() == ErrorKind::AddrInUse);
    tries.find(|tried| !is_taken(tried)).unwrap_or(Err(ErrorKind::AddrInUse.into()))
}

/// Loopback if all servers are there, and otherwise every interface.
fn local_ip(config: &ConcentratorConfig) -> IpAddr {
    let all = |test: fn(IpAddr) -> bool| config.servers.iter().all(|network| test(network.network()));
    match (all(|ip| ip.is_ipv4()), all(|ip| ip.is_ipv4() && ip.is_loopback())) {
        (_, true) => Ipv4Addr::LOCALHOST.into(),
        (true, _) => Ipv4Addr::UNSPECIFIED.into(),
        _ => Ipv6Addr::UNSPECIFIED.into(),
    }
}
