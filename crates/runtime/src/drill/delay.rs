//! Holds traffic for a while.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Condvar, Mutex, PoisonError};
use std::time::{Duration, Instant};

use nordlicht_core::lock;

use crate::counters::Counter;

/// Beyond this the line loses traffic, as a router's queue does.
const MAX_HELD_BYTES: usize = 256 << 20;
const ENTRY_OVERHEAD: usize = 128;
const MAX_DELAY: Duration = Duration::from_secs(86_400);

struct Held {
    bytes: usize,
    deliver: Box<dyn FnOnce() + Send>,
}

#[derive(Default)]
struct Queue {
    /// By the time due, then in the order of arrival.
    waiting: BTreeMap<(Instant, u64), Held>,
    arrivals: u64,
    /// With what is being delivered.
    bytes: usize,
    closed: bool,
}

pub struct DelayLine {
    shared: Arc<(Mutex<Queue>, Condvar)>,
    pub overflows: Counter,
}

impl DelayLine {
    pub fn start() -> io::Result<Self> {
        let shared = Arc::<(Mutex<Queue>, Condvar)>::default();
        let theirs = shared.clone();
        std::thread::Builder::new().name("delay".into()).spawn(move || run(&theirs.0, &theirs.1))?;
        Ok(Self { shared, overflows: Counter::default() })
    }

    /// Calls `deliver` after `delay`. Calls with equal delays keep their order.
    pub fn hold(&self, delay: Duration, bytes: usize, deliver: impl FnOnce() + Send + 'static) {
        let mut queue = lock(&self.shared.0);
        if queue.bytes >= MAX_HELD_BYTES {
            return self.overflows.add(1);
        }
        let (key, bytes) = ((Instant::now() + delay.min(MAX_DELAY), queue.arrivals), bytes + ENTRY_OVERHEAD);
        queue.arrivals += 1;
        queue.bytes += bytes;
        queue.waiting.insert(key, Held { bytes, deliver: Box::new(deliver) });
        let is_next = queue.waiting.keys().next() == Some(&key);
        drop(queue);
        if is_next {
            self.shared.1.notify_one();
        }
    }

    pub fn is_empty(&self) -> bool {
        lock(&self.shared.0).bytes == 0
    }
}

impl Drop for DelayLine {
    fn drop(&mut self) {
        lock(&self.shared.0).closed = true;
        self.shared.1.notify_one();
    }
}

fn run(shared: &Mutex<Queue>, changed: &Condvar) {
    // The kernel's usual slack would add up to 50 µs to each trip.
    let _ = nix::sys::prctl::set_timerslack(1);
    let mut queue = lock(shared);
    while !queue.closed {
        let now = Instant::now();
        if let Some(first) = queue.waiting.first_entry().filter(|first| first.key().0 <= now) {
            let held = first.remove();
            drop(queue);
            (held.deliver)();
            queue = lock(shared);
            queue.bytes -= held.bytes;
        } else {
            let wait = queue.waiting.keys().next().map_or(MAX_DELAY, |(due, _)| *due - now);
            queue = changed.wait_timeout(queue, wait).unwrap_or_else(PoisonError::into_inner).0;
        }
    }
}
