//! The tunnel: it carries datagrams over TLS, for devices whose UDP is blocked. It holds no device's key.

pub mod cli;
mod client;
mod framing;
mod server;
mod servers;

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

pub use client::Dialler;
use socket2::{Domain, SockRef, Socket, Type};
use tokio::net::{TcpStream, UdpSocket};

/// A connection ends if its handshake takes this long, or its data goes unanswered.
const STALL: Duration = Duration::from_secs(5);

fn tune(tcp: &TcpStream) -> io::Result<()> {
    tcp.set_nodelay(true)?;
    SockRef::from(tcp).set_tcp_user_timeout(Some(STALL))
}

/// One UDP socket for both families, or for IPv4 on a machine that has no IPv6.
pub fn open_socket() -> io::Result<UdpSocket> {
    let bind = |address: SocketAddr| {
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
        if address.is_ipv6() {
            socket.set_only_v6(false)?;
        }
        socket.bind(&address.into())?;
        UdpSocket::from_std(socket.into())
    };
    bind((Ipv6Addr::UNSPECIFIED, 0).into()).or_else(|_| bind((Ipv4Addr::UNSPECIFIED, 0).into()))
}
