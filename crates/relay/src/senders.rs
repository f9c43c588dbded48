//! The threads that send commands.
//!
//! Each has a socket and send buffer of its own. They share the public address, because a device behind NAT hears only
//! the address that it greeted.

use std::ops::DerefMut;
use std::sync::{Condvar, Mutex, PoisonError};
use std::{io, thread};

use nordlicht_core::lock;
use nordlicht_runtime::{DeviceSocket, Handle, take_short_slices};

use crate::Dispatch;

const MAX_SENDERS: usize = 16;
/// A wake-up costs as much as ten copies, so a sender sleeps until this many may leave.
const COPIES_PER_SENDER: usize = 256;

/// Give each of [`Self::count`] threads to [`Self::run`], and call [`Self::wake`] after each new command.
pub struct Senders {
    dispatch: Mutex<Dispatch>,
    each: Vec<(DeviceSocket, Condvar)>,
}

impl Senders {
    /// One for each core.
    pub fn new(dispatch: Dispatch, socket: &DeviceSocket) -> io::Result<Self> {
        let count = thread::available_parallelism().map_or(1, usize::from).min(MAX_SENDERS);
        let each = (0..count).map(|_| Ok((socket.sender()?, Condvar::new()))).collect::<io::Result<_>>()?;
        Ok(Self { dispatch: Mutex::new(dispatch), each })
    }

    pub fn count(&self) -> usize {
        self.each.len()
    }

    pub fn dispatch(&self) -> impl DerefMut<Target = Dispatch> {
        lock(&self.dispatch)
    }

    pub fn wake(&self) {
        self.each[0].1.notify_one();
    }

    /// Call it once the node is stopping.
    pub fn dismiss(&self) {
        // Taking the lock first means that no sender is between its look at `stopping` and its wait.
        drop(self.dispatch());
        self.each.iter().for_each(|(_, call)| call.notify_one());
    }

    /// The first sender keeps the pace. One that falls behind calls the next.
    pub fn run(&self, node: &Handle, index: usize) {
        take_short_slices();
        let (socket, call) = &self.each[index];
        let mut dispatch = lock(&self.dispatch);
        while !node.stopping() {
            let now = node.now();
            let Some(batch) = dispatch.next_batch(now) else {
                dispatch = match dispatch.wait(now, COPIES_PER_SENDER).filter(|_| index == 0) {
                    Some(rest) => call.wait_timeout(dispatch, rest).unwrap_or_else(PoisonError::into_inner).0,
                    None => call.wait(dispatch).unwrap_or_else(PoisonError::into_inner),
                };
                continue;
            };
            let wants_help = index + 1 < self.count()
                && dispatch.needs_more_than(now, index + 1)
                && dispatch.backlog() > COPIES_PER_SENDER;
            drop(dispatch);
            if wants_help {
                self.each[index + 1].1.notify_one();
            }
            socket.send_to_many(&batch.signed, batch.addresses());
            dispatch = lock(&self.dispatch);
        }
    }
}
