//! When a request came, and whether its client is still waiting for the reply.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use nordlicht_runtime::since_last_data;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// Every request carries its own, as an extension.
#[derive(Clone)]
pub struct Connection {
    socket: Arc<OwnedFd>,
    /// When the kernel had the request, which may be long before this process ran again.
    arrived: Instant,
}

impl Connection {
    pub fn of(socket: impl AsFd) -> io::Result<Self> {
        Ok(Self { arrived: last_data(&socket), socket: Arc::new(socket.as_fd().try_clone_to_owned()?) })
    }

    /// The same, for a request that has just been read, and that a handshake had `held_up` at the client.
    pub fn with_request(&self, held_up: Duration) -> Self {
        Self { socket: self.socket.clone(), arrived: earlier(last_data(&*self.socket), held_up) }
    }

    /// For how long the client has been kept waiting.
    pub fn waited(&self) -> Duration {
        self.arrived.elapsed()
    }

    /// It asks the kernel, which knows of a close even while the request is unread.
    pub fn is_open(&self) -> bool {
        let mut socket = [PollFd::new(&*self.socket, PollFlags::RDHUP)];
        rustix::io::retry_on_intr(|| poll(&mut socket, Some(&Timespec::default()))) == Ok(0)
    }
}

fn last_data(socket: impl AsFd) -> Instant {
    earlier(Instant::now(), since_last_data(socket).unwrap_or_default())
}

fn earlier(time: Instant, by: Duration) -> Instant {
    time.checked_sub(by).unwrap_or(time)
}
