//! Listening for TCP connections, and what the kernel knows of one.

#![allow(unsafe_code)]

use std::io;
use std::mem::{MaybeUninit, size_of};
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

use nix::libc;
use tokio::net::{TcpListener, TcpSocket};

/// The kernel counts in ticks, which are at most this long.
const TICK: Duration = Duration::from_millis(10);

/// Calls that may wait to be accepted. One that finds no room is repeated only after a second, and then after two more.
const BACKLOG: u32 = 4096;

/// Call it within a Tokio runtime.
pub fn listen_tcp(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// What a stream socket has sent, and still holds for its peer.
pub fn queued_bytes(socket: impl AsFd) -> io::Result<usize> {
    let mut bytes: libc::c_int = 0;
    // SAFETY: the kernel writes one `int` for this request.
    if unsafe { libc::ioctl(socket.as_fd().as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) } != 0 {
        return Err(io::Error::last_os_error());
    }
    Ok(bytes as usize)
}

/// At least how long ago the newest data arrived, whether or not it has been read.
pub fn since_last_data(socket: impl AsFd) -> io::Result<Duration> {
    let (mut info, mut length) = (MaybeUninit::<libc::tcp_info>::zeroed(), size_of::<libc::tcp_info>() as _);
    let (socket, place) = (socket.as_fd().as_raw_fd(), info.as_mut_ptr().cast());
    // SAFETY: the kernel writes at most `length` bytes to `place`.
    if unsafe { libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, place, &raw mut length) } != 0 {
        return Err(io::Error::last_os_error());
    }
    // SAFETY: it began as zeros, and holds only integers.
    let ms = unsafe { info.assume_init() }.tcpi_last_data_recv;
    Ok(Duration::from_millis(ms.into()).saturating_sub(TICK))
}
