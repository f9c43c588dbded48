//! Sleeping until a socket is readable or another thread has news.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::Duration;

use nix::poll::{PollFd, PollFlags, ppoll};
use nix::sys::eventfd::{EfdFlags, EventFd};
use nix::sys::time::TimeSpec;

const AWAKE: u8 = 0;
const ASLEEP: u8 = 1;
const CALLED: u8 = 2;

/// Ends the current or next wait of one thread. While that thread is awake, it costs no system call.
#[derive(Clone)]
pub struct Waker(Arc<(AtomicU8, EventFd)>);

impl Waker {
    pub fn new() -> io::Result<Self> {
        let event = EventFd::from_flags(EfdFlags::EFD_NONBLOCK | EfdFlags::EFD_CLOEXEC)?;
        Ok(Self(Arc::new((AtomicU8::new(AWAKE), event))))
    }

    pub fn wake(&self) {
        let (state, event) = &*self.0;
        if state.swap(CALLED, Ordering::AcqRel) == ASLEEP {
            // It fails only when the count is so high that the sleeper wakes anyway.
            let _ = event.write(1);
        }
    }

    /// Sleeps until a wake, a readable socket or the timeout. Only one thread may wait on a waker.
    pub fn wait(&self, timeout: Duration, sockets: &[BorrowedFd]) {
        self.wait_on(timeout, sockets.iter().copied());
    }

    pub(crate) fn wait_on<'a>(&'a self, timeout: Duration, sockets: impl Iterator<Item = BorrowedFd<'a>>) {
        let (state, event) = &*self.0;
        if state.swap(ASLEEP, Ordering::AcqRel) != CALLED {
            let polled = poll(std::iter::once(event.as_fd()).chain(sockets), PollFlags::POLLIN, timeout);
            if polled[0].any() == Some(true) {
                let _ = event.read();
            }
        }
        state.swap(AWAKE, Ordering::AcqRel);
    }
}

/// Sleeps until a socket is readable, a signal comes or the timeout ends. True if one is readable.
pub fn wait_readable(sockets: &[BorrowedFd], timeout: Duration) -> bool {
    poll(sockets.iter().copied(), PollFlags::POLLIN, timeout).iter().any(|fd| fd.any() == Some(true))
}

fn poll<'a>(
    sockets: impl Iterator<Item = BorrowedFd<'a>>,
    events: PollFlags,
    timeout: Duration,
) -> Vec<PollFd<'a>> {
    let mut polled: Vec<_> = sockets.map(|fd| PollFd::new(fd, events)).collect();
    // Any failure is a signal or a passing lack of memory: an early return, which callers allow for.
    let _ = ppoll(&mut polled, Some(TimeSpec::from_duration(timeout.min(Duration::from_secs(3600)))), None);
    polled
}
