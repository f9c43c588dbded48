//! Whether a request's client is still waiting for the reply, and whether it has made room for it.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::net::TcpStream;

/// Every request carries its own, as an extension.
#[derive(Clone)]
pub struct Connection(Arc<OwnedFd>);

impl Connection {
    pub fn of(socket: impl AsFd) -> io::Result<Self> {
        Ok(Self(Arc::new(socket.as_fd().try_clone_to_owned()?)))
    }

    /// It asks the kernel, which knows of a close even while the request is unread.
    pub fn is_open(&self) -> bool {
        let mut socket = [PollFd::new(&*self.0, PollFlags::RDHUP)];
        rustix::io::retry_on_intr(|| poll(&mut socket, Some(&Timespec::default()))) == Ok(0)
    }

    /// How long the request has lain unread, as while the process was paused.
    pub fn waited(&self) -> io::Result<Duration> {
        nordlicht_runtime::since_last_data(&*self.0)
    }

    /// Waits until the kernel has sent all that it was given, which it does once the client has room for it.
    pub async fn sent(&self) -> io::Result<()> {
        socket2::SockRef::from(&*self.0).set_tcp_notsent_lowat(1)?;
        // The server writes out what it has buffered whenever the body has nothing for it.
        tokio::task::yield_now().await;
        TcpStream::from_std(self.0.try_clone()?.into())?.writable().await
    }
}
