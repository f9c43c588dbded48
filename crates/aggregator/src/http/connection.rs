//! Whether a request's client is still waiting for the reply.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;

use rustix::event::{PollFd, PollFlags, Timespec, poll};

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
}
