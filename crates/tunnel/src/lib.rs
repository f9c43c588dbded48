//! The tunnel: it carries datagrams over TLS, for devices whose UDP is blocked. It holds no device's key.
//!
//! Each datagram travels behind its length. On the way up it is in an envelope, as for a concentrator.

pub mod cli;
mod client;
mod server;

use std::io;
use std::time::Duration;

pub use client::Dialler;
use nordlicht_wire::{ENVELOPE, MAX_DATAGRAM};
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;

/// A connection ends if its handshake takes this long, or its data goes unanswered.
const STALL: Duration = Duration::from_secs(5);

async fn read_datagram(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    let len = usize::from(stream.read_u16_le().await?);
    if len > ENVELOPE + MAX_DATAGRAM {
        return Err(io::Error::other("the datagram is too long"));
    }
    let mut datagram = vec![0; len];
    stream.read_exact(&mut datagram).await?;
    Ok(datagram)
}

async fn write_datagram(stream: &mut (impl AsyncWrite + Unpin), datagram: &[u8]) -> io::Result<()> {
    stream.write_all(&[&(datagram.len() as u16).to_le_bytes(), datagram].concat()).await?;
    stream.flush().await
}

fn tune(tcp: &TcpStream) -> io::Result<()> {
    tcp.set_nodelay(true)?;
    SockRef::from(tcp).set_tcp_user_timeout(Some(STALL))
}
