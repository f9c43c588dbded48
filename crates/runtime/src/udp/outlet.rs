//! The socket through which datagrams leave, and what to do when its buffer is full.
//!
//! Linux keeps datagrams for a neighbour that doesn't answer ARP for 3 s, and charges them to the socket that sent
//! them. They can't be taken back, and a few dead neighbours fill any buffer. So a socket whose buffer doesn't drain
//! is left to them, and a fresh one on the same address takes over.

use std::io;
use std::os::fd::AsFd;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use nix::poll::PollFlags;
use nordlicht_core::lock;
use socket2::Socket;

use super::port::Port;
use super::sys;
use crate::wake::poll;

/// An interface of 10 Mbit/s sends a command in this time. The smallest buffer holds 150 of them, so one for a dead
/// neighbour costs less time than one that is sent.
const DRAINING: Duration = Duration::from_micros(200);

pub struct Outlet {
    socket: Mutex<Arc<Socket>>,
    buffer_bytes: usize,
    /// How long one send may wait for a busy interface.
    pub patience: Duration,
}

pub enum Room {
    Drained,
    Replaced,
    None,
}

impl Outlet {
    pub fn new(socket: Arc<Socket>, buffer_bytes: usize, patience: Duration) -> io::Result<Self> {
        socket.set_send_buffer_size(buffer_bytes)?;
        Ok(Self { socket: Mutex::new(socket), buffer_bytes, patience })
    }

    pub fn with_patience(&self, patience: Duration) -> Self {
        Self { socket: Mutex::new(self.socket()), patience, ..*self }
    }

    pub fn socket(&self) -> Arc<Socket> {
        lock(&self.socket).clone()
    }

    /// Waits for as long as the full buffer drains, and takes that time from `patience`.
    pub fn make_room(&self, port: &Port, patience: &mut Duration) -> Room {
        let full = self.socket();
        let mut held = sys::bytes_unsent(full.as_fd());
        while !self.patience.is_zero() {
            let since = Instant::now();
            let polled = poll(std::iter::once(full.as_fd()), PollFlags::POLLOUT, DRAINING);
            let (drained, before) = (polled[0].any() == Some(true), held);
            held = sys::bytes_unsent(full.as_fd());
            if !drained && held >= before {
                break;
            }
            *patience = patience.saturating_sub(since.elapsed());
            match (drained, patience.is_zero()) {
                (_, true) => return Room::None,
                (true, false) => return Room::Drained,
                (false, false) => {}
            }
        }
        self.replace(port).map_or(Room::None, |()| Room::Replaced)
    }

    fn replace(&self, port: &Port) -> io::Result<()> {
        let fresh = port.deaf_socket()?;
        fresh.set_send_buffer_size(self.buffer_bytes)?;
        *lock(&self.socket) = Arc::new(fresh);
        Ok(())
    }
}
