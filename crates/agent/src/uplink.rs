//! A device's way to the servers: UDP, or a tunnel while that is blocked.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result};
use nordlicht_device::{Fallback, Lane, PortWatch};
use nordlicht_tunnel::{Dialler, open_socket};
use nordlicht_wire::{Kind, wrap_envelope};
use socket2::SockRef;
use tokio::net::UdpSocket;
use tokio::sync::mpsc::{self, Receiver, Sender};
use tracing::{debug, info};

use crate::flash::Keys;
use crate::now;

pub struct Uplink {
    /// By [`Lane`]. Both have the same socket until one of them needs a new port.
    sockets: [(Arc<UdpSocket>, PortWatch); 2],
    /// By [`Lane`]. Empty if the cluster has no tunnel.
    lanes: Vec<(Fallback, Sender<Vec<u8>>)>,
    from_tunnel: Receiver<Vec<u8>>,
    /// Whether the device holds an order. Commands that give it none prove no way, since they come even if its hellos are lost.
    pub has_order: Arc<AtomicBool>,
    /// Whether the last answer came while a lane used the tunnel.
    pub is_tunnelled: bool,
}

impl Uplink {
    pub fn open(keys: &Keys) -> Result<Self> {
        let ((down, from_tunnel), mut lanes, mut has_order) = (mpsc::channel(1), Vec::new(), Arc::default());
        if let Some(first) = (keys.id as usize).checked_rem(keys.tunnels.len()) {
            let mut tunnels = keys.tunnels.clone();
            tunnels.rotate_left(first);
            let dialler = Dialler::new(&keys.tunnel_authority, keys.tunnel_name.as_deref(), tunnels)
                .context("bad `tunnel_authority` or `tunnel_name`")?;
            lanes.resize_with(2, || (Fallback::default(), dialler.lane(down.clone())));
            has_order = dialler.has_order;
        }
        let socket = Arc::new(open_socket().context("cannot open a UDP socket")?);
        let sockets = [socket.clone(), socket].map(|socket| (socket, PortWatch::default()));
        Ok(Self { sockets, lanes, from_tunnel, has_order, is_tunnelled: false })
    }

    /// The device treats a failure as any other lost datagram.
    pub fn send(&mut self, server: SocketAddr, frame: &[u8]) {
        if let Some((fallback, tunnel)) = self.lanes.get_mut(Lane::of(frame) as usize)
            && fallback.tunnels(now(), server, frame)
        {
            _ = tunnel.try_send([&wrap_envelope(server), frame].concat());
        } else if let Err(error) = self.send_by_udp(server, frame) {
            debug!("cannot send to {server}: {error}");
        }
    }

    fn send_by_udp(&mut self, server: SocketAddr, frame: &[u8]) -> io::Result<usize> {
        let (socket, watch) = &mut self.sockets[Lane::of(frame) as usize];
        if watch.needs_new_port(now(), frame) {
            debug!(lane = ?Lane::of(frame), "no answer comes, so it takes a new port");
            *socket = Arc::new(open_socket()?);
        }
        SockRef::from(&**socket).send_to(frame, &server.into())
    }

    pub async fn receive(&mut self) -> io::Result<Vec<u8>> {
        let [(of_gateways, _), (of_relays, _)] = &self.sockets;
        let (datagram, by_udp) = tokio::select! {
            datagram = receive_from(of_gateways) => (datagram?, true),
            datagram = receive_from(of_relays) => (datagram?, true),
            Some(datagram) = self.from_tunnel.recv() => (datagram, false),
        };
        let is_command = datagram.first().is_some_and(|first| first & 0xF0 == Kind::Command as u8);
        if by_udp && (!is_command || self.has_order.load(Ordering::Relaxed)) {
            self.sockets[Lane::of(&datagram) as usize].1.on_received(&datagram);
        }
        if let Some((fallback, _)) = self.lanes.get_mut(Lane::of(&datagram) as usize) {
            fallback.on_received(now(), &datagram, by_udp);
        }
        if self.lanes.iter().any(|(fallback, _)| fallback.is_tunnelled()) != self.is_tunnelled {
            self.is_tunnelled ^= true;
            info!(
                "{}",
                if self.is_tunnelled { "UDP gets no answer, so it uses a tunnel" } else { "UDP works again" }
            );
        }
        Ok(datagram)
    }
}

async fn receive_from(socket: &UdpSocket) -> io::Result<Vec<u8>> {
    let mut buffer = [0; 1500];
    let length = socket.recv(&mut buffer).await?;
    Ok(buffer[..length].to_vec())
}
