//! A cluster on one machine, on ports that nobody else uses.

use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;
use std::sync::Mutex;

use anyhow::{Context, Result};
use nordlicht_core::{Role, lock};

use super::{ClusterSpec, Fleet, NodeSpec};
use crate::random;

/// Below the ports that Linux hands to outgoing connections, so a killed node finds its own free again.
const PORTS: Range<u16> = 10_000..32_000;
const BLOCK: u16 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Counts {
    pub gateways: u16,
    pub aggregators: u16,
    pub controllers: u16,
    pub relays: u16,
    pub coordinators: u16,
}

impl ClusterSpec {
    /// Each node is a failure domain of its own.
    pub fn loopback(counts: Counts, fleet: Fleet) -> Result<Self> {
        let address = || free_port().map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)));
        let roles = [
            (Role::Coordinator, counts.coordinators, false),
            (Role::Gateway, counts.gateways, true),
            (Role::Aggregator, counts.aggregators, true),
            (Role::Controller, counts.controllers, false),
            (Role::Relay, counts.relays, true),
        ];
        let mut nodes = Vec::new();
        for (role, count, has_clients) in roles {
            for index in 0..count {
                let (peer, public) = (address()?, has_clients.then(address).transpose()?);
                let site = Some(format!("{}-{index}", role.name()));
                nodes.push(NodeSpec { id: role.node(index), peer, public, listen: None, xdp: None, site });
            }
        }
        Ok(Self {
            data_root: None,
            api_names: Vec::new(),
            drill: false,
            fleet,
            droop: Default::default(),
            repair_after_s: None,
            retention: Default::default(),
            archive: None,
            nodes,
            concentrators: Vec::new(),
            tunnels: Vec::new(),
            api_certificate: None,
        })
    }
}

/// A loopback port, free for TCP and UDP, that no other caller gets while this process lives.
///
/// Ports come in blocks. A process claims a block by holding a listener on its first port.
pub fn free_port() -> Result<u16> {
    static CLAIMED: Mutex<(Vec<TcpListener>, Range<u16>)> = Mutex::new((Vec::new(), 0..0));
    let (claims, unused) = &mut *lock(&CLAIMED);
    if unused.start == unused.end {
        let blocks = (PORTS.end - PORTS.start) / BLOCK;
        let start = u16::from_le_bytes(random()) % blocks;
        let (first, claim) = (0..blocks)
            .map(|step| PORTS.start + (start + step) % blocks * BLOCK)
            .find_map(|first| Some((first, claim_block(first)?)))
            .with_context(|| format!("no free ports from {} to {}", PORTS.start, PORTS.end))?;
        claims.push(claim);
        *unused = first + 1..first + BLOCK;
    }
    Ok(unused.next().expect("a new block has ports"))
}

fn claim_block(first: u16) -> Option<TcpListener> {
    let tcp = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port));
    let claim = tcp(first).ok()?;
    let free = |port| tcp(port).is_ok() && UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
    (first + 1..first + BLOCK).all(free).then_some(claim)
}
