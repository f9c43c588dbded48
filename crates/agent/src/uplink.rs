//! A device's way to the servers: UDP, or a tunnel while that is blocked.

use std::io;
use std::net::SocketAddr;

use anyhow::{Context, Result};
use nordlicht_device::{Fallback, Lane};
use nordlicht_tunnel::{Dialler, open_socket};
use nordlicht_wire::wrap_envelope;
use socket2::SockRef;
use tokio::net::UdpSocket;
use tokio::sync::mpsc::{self, Receiver, Sender};
use tracing::{debug, info};

use crate::flash::Keys;
use crate::now;

pub struct Uplink {
    socket: UdpSocket,
    /// By [`Lane`]. Empty if the cluster has no tunnel.
    lanes: Vec<(Fallback, Sender<Vec<u8>>)>,
    from_tunnel: Receiver<Vec<u8>>,
    /// Whether the last answer came while a lane used the tunnel.
    pub is_tunnelled: bool,
}

impl Uplink {
    pub fn open(keys: &Keys) -> Result<Self> {
        let ((down, from_tunnel), mut lanes) = (mpsc::channel(1), Vec::new());
        if let Some(first) = (keys.id as usize).checked_rem(keys.tunnels.len()) {
            let mut tunnels = keys.tunnels.clone();
            tunnels.rotate_left(first);
            let dialler = Dialler::new(&keys.tunnel_authority, keys.tunnel_name.as_deref(), tunnels)
                .context("bad `tunnel_authority` or `tunnel_name`")?;
            lanes.resize_with(2, || (Fallback::default(), dialler.lane(down.clone())));
        }
        let socket = open_socket().context("cannot open a UDP socket")?;
        Ok(Self { socket, lanes, from_tunnel, is_tunnelled: false })
    }

    /// The device treats a failure as any other lost datagram.
    pub fn send(&mut self, server: SocketAddr, frame: &[u8]) {
        if let Some((fallback, tunnel)) = self.lanes.get_mut(Lane::of(frame) as usize)
            && fallback.tunnels(now(), server, frame)
        {
            _ = tunnel.try_send([&wrap_envelope(server), frame].concat());
        } else if let Err(error) = SockRef::from(&self.socket).send_to(frame, &server.into()) {
            debug!("cannot send to {server}: {error}");
        }
    }

    pub async fn receive(&mut self) -> io::Result<Vec<u8>> {
        let mut buffer = [0; 1500];
        let (datagram, by_udp) = tokio::select! {
            length = self.socket.recv(&mut buffer) => (buffer[..length?].to_vec(), true),
            Some(datagram) = self.from_tunnel.recv() => (datagram, false),
        };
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
