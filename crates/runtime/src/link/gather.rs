//! Letting bulk messages gather, for a node whose links' thread would otherwise mostly wake and sleep.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::{self, Thread};
use std::time::Duration;

#[derive(Default)]
pub struct Gather {
    micros: AtomicU64,
    thread: OnceLock<Thread>,
    /// It is woken when what has gathered is in the inbox.
    pub receiver: OnceLock<Thread>,
}

impl Gather {
    pub fn set(&self, wait: Duration) {
        let micros = wait.as_micros() as u64;
        if self.micros.swap(micros, Relaxed) > micros {
            self.thread.get().inspect(|thread| thread.unpark());
        }
    }

    /// The links' thread calls it whenever it has run out of work.
    pub fn wait(&self) {
        self.thread.get_or_init(thread::current);
        let micros = self.micros.load(Relaxed);
        if micros > 0 {
            self.receiver.get().inspect(|thread| thread.unpark());
            thread::park_timeout(Duration::from_micros(micros));
        }
    }
}
