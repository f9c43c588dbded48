//! The envelope in which a device hands a frame to its concentrator.

use core::net::SocketAddr;

use crate::bytes::{ADDRESS, Reader, Writer};

/// The length of the envelope: the address of the server that the frames after it are for.
pub const ENVELOPE: usize = ADDRESS;

pub fn wrap_envelope(server: SocketAddr) -> [u8; ENVELOPE] {
    let mut envelope = [0; ENVELOPE];
    Writer(&mut envelope).address(server);
    envelope
}

/// The server's address, and the frames for it.
pub fn unwrap_envelope(datagram: &[u8]) -> Option<(SocketAddr, &[u8])> {
    let (envelope, frames) = datagram.split_at_checked(ENVELOPE)?;
    Some((Reader(envelope).address(), frames))
}
