//! Holds traffic for a while.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::{Duration, Instant};

use crate::counters::Counter;

/// Beyond this the line loses traffic, as a router's queue does.
const MAX_HELD_BYTES: usize = 256 << 20;
const ENTRY_OVERHEAD: usize = 128;
const MAX_DELAY: Duration = Duration::from_secs(86_400);

struct Held {
    due: Instant,
    bytes: usize,
    deliver: Box<dyn FnOnce() + Send>,
}

pub struct DelayLine {
    arrivals: Sender<Held>,
    held_bytes: Arc<AtomicUsize>,
    pub overflows: Counter,
}

impl DelayLine {
    pub fn start() -> io::Result<Self> {
        let (arrivals, receiver) = channel();
        let held_bytes = Arc::new(AtomicUsize::new(0));
        let shared = held_bytes.clone();
        std::thread::Builder::new().name("delay".into()).spawn(move || run(&receiver, &shared))?;
        Ok(Self { arrivals, held_bytes, overflows: Counter::default() })
    }

    /// Calls `deliver` after `delay`. Calls with equal delays keep their order.
    pub fn hold(&self, delay: Duration, bytes: usize, deliver: impl FnOnce() + Send + 'static) {
        if self.held_bytes.load(Ordering::Relaxed) >= MAX_HELD_BYTES {
            return self.overflows.add(1);
        }
        let (due, bytes) = (Instant::now() + delay.min(MAX_DELAY), bytes + ENTRY_OVERHEAD);
        self.held_bytes.fetch_add(bytes, Ordering::Relaxed);
        self.arrivals
            .send(Held { due, bytes, deliver: Box::new(deliver) })
            .expect("the thread outlives the line");
    }
}

fn run(arrivals: &Receiver<Held>, held_bytes: &AtomicUsize) {
    let mut waiting: BTreeMap<(Instant, u64), Held> = BTreeMap::new();
    for order in 0.. {
        while let Some(first) = waiting.first_entry().filter(|first| first.key().0 <= Instant::now()) {
            let held = first.remove();
            held_bytes.fetch_sub(held.bytes, Ordering::Relaxed);
            (held.deliver)();
        }
        let next = waiting.keys().next().map(|(due, _)| due.saturating_duration_since(Instant::now()));
        match arrivals.recv_timeout(next.unwrap_or(MAX_DELAY)) {
            Ok(held) => drop(waiting.insert((held.due, order), held)),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
    }
}
