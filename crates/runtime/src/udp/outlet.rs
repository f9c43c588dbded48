//! The socket through which datagrams leave, and what to do when the kernel has no room for them.
//!
//! Linux keeps datagrams for a neighbour that doesn't answer ARP for 3 s, and charges them to the socket that sent
//! them. They can't be taken back, and a few dead neighbours fill any buffer. So a socket whose buffer doesn't drain
//! is set aside, and a fresh one on the same address takes over.
//!
//! A buffer also stands still behind other traffic on a busy link, and for a while the two look alike. So setting a
//! socket aside must do no harm there:
//!
//! - The socket is still watched. Once its datagrams leave, the sender waits for the link as it would have.
//! - Until then, fresh sockets may fill the interface's queue. They are told when it refuses a datagram, which is then
//!   sent again.

use std::collections::VecDeque;
use std::io;
use std::os::fd::AsFd;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use nordlicht_core::lock;
use socket2::Socket;

use super::port::Port;
use super::sys;

/// An interface of 10 Mbit/s sends a command in this time. The smallest buffer holds 150 of them, so one for a dead
/// neighbour costs less time than one that is sent.
const LOOK: Duration = Duration::from_micros(200);
/// Enough of the smallest buffers to fill an interface's usual queue of 1,000 twice.
const MOST_SET_ASIDE: usize = 16;

pub struct Outlet {
    socket: Mutex<Arc<Socket>>,
    /// The oldest first.
    set_aside: Mutex<VecDeque<SetAside>>,
    buffer_bytes: usize,
    /// How long one send may wait for a busy interface.
    pub patience: Duration,
}

/// A former socket, which still had datagrams when it was last looked at.
struct SetAside {
    socket: Arc<Socket>,
    unsent: u32,
    /// When it was set aside, or last seen to drain.
    moved: Instant,
}

pub enum Room {
    Drained,
    Replaced,
    None,
}

impl Outlet {
    pub fn new(socket: Arc<Socket>, buffer_bytes: usize, patience: Duration) -> io::Result<Self> {
        socket.set_send_buffer_size(buffer_bytes)?;
        Ok(Self { socket: Mutex::new(socket), set_aside: Mutex::default(), buffer_bytes, patience })
    }

    pub fn socket(&self) -> Arc<Socket> {
        lock(&self.socket).clone()
    }

    /// For a full buffer. Waits for as long as any datagram of this outlet leaves, and takes that time from `patience`.
    pub fn make_room(&self, port: &Port, patience: &mut Duration) -> Room {
        let full = self.socket();
        let mut buffer = sys::send_buffer(full.as_fd());
        while !self.patience.is_zero() {
            let (waited, before) = (pause(), buffer.unsent);
            buffer = sys::send_buffer(full.as_fd());
            let has_room = buffer.unsent <= buffer.size / 2;
            if !(self.watch_set_aside() || has_room || buffer.unsent < before) {
                break;
            }
            *patience = patience.saturating_sub(waited);
            match (has_room, patience.is_zero()) {
                (true, _) => return Room::Drained,
                (false, true) => return Room::None,
                (false, false) => {}
            }
        }
        self.replace(port, buffer.unsent).map_or(Room::None, |()| Room::Replaced)
    }

    /// For a datagram that the interface's queue has refused. Returns whether to send it again, after a wait that is taken
    /// from `patience`.
    ///
    /// It waits only while sockets that were set aside may be what fills the queue. Any other refusal may be for one
    /// destination, which must not hold up the rest.
    pub fn await_queue(&self, patience: &mut Duration) -> bool {
        let waits = !patience.is_zero() && (self.watch_set_aside() || !lock(&self.set_aside).is_empty());
        if waits {
            *patience = patience.saturating_sub(pause());
        }
        waits
    }

    /// Returns whether any of their datagrams have left. A socket that has stood still for longer than a send would wait
    /// is closed, and the kernel frees it with its last datagram.
    fn watch_set_aside(&self) -> bool {
        let (mut sockets, now, mut has_drained) = (lock(&self.set_aside), Instant::now(), false);
        for aside in sockets.iter_mut() {
            let unsent = sys::send_buffer(aside.socket.as_fd()).unsent;
            if unsent < std::mem::replace(&mut aside.unsent, unsent) {
                (aside.moved, has_drained) = (now, true);
            }
        }
        // In one queue, the others stand still behind the one that drains.
        let last_moved = sockets.iter().map(|aside| aside.moved).max();
        sockets.retain(|aside| aside.unsent > 0 && last_moved.is_some_and(|at| now - at < self.patience));
        has_drained
    }

    fn replace(&self, port: &Port, unsent: u32) -> io::Result<()> {
        let fresh = port.deaf_socket()?;
        fresh.set_send_buffer_size(self.buffer_bytes)?;
        let socket = std::mem::replace(&mut *lock(&self.socket), Arc::new(fresh));
        if !self.patience.is_zero() {
            let mut sockets = lock(&self.set_aside);
            if sockets.len() == MOST_SET_ASIDE {
                sockets.pop_front();
            }
            sockets.push_back(SetAside { socket, unsent, moved: Instant::now() });
        }
        Ok(())
    }
}

/// Returns how long it took.
fn pause() -> Duration {
    let since = Instant::now();
    std::thread::sleep(LOOK);
    since.elapsed()
}
