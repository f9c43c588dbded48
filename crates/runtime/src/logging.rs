//! The log. A thread of its own writes it, so a reader that stalls holds up nothing else.

use std::io::{self, Write};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Condvar, Mutex, Once, PoisonError};
use std::time::Duration;

use nordlicht_core::lock;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

/// Lines beyond this are dropped and counted.
const MAX_WAITING_BYTES: usize = 1 << 20;
/// How long a process that ends waits for its log's reader.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

static QUEUE: Mutex<Queue> = Mutex::new(Queue { waiting: Vec::new(), writing: false });
static CHANGED: Condvar = Condvar::new();
static DROPPED: AtomicU64 = AtomicU64::new(0);
static STARTED: Once = Once::new();

struct Queue {
    waiting: Vec<u8>,
    writing: bool,
}

/// Each write is one whole line.
struct Lines;

impl Write for Lines {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut queue = lock(&QUEUE);
        if queue.waiting.len() < MAX_WAITING_BYTES {
            queue.waiting.extend_from_slice(line);
            CHANGED.notify_all();
        } else {
            DROPPED.fetch_add(1, Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// To stderr, at the level in `NORDLICHT_LOG` (`info`, or such as `debug,openraft=warn`).
pub fn start_logging() {
    STARTED.call_once(|| {
        let wanted = std::env::var("NORDLICHT_LOG").unwrap_or_else(|_| "info,openraft=error".to_owned());
        let parsed = wanted.parse::<Targets>();
        let targets =
            parsed.as_ref().map_or_else(|_| Targets::new().with_default(tracing::Level::INFO), Clone::clone);
        std::thread::Builder::new().name("log".into()).spawn(write_lines).expect("a thread can start");
        // Any dependency may turn on the feature that makes colours the default.
        let lines = tracing_subscriber::fmt::layer()
            .with_writer(|| Lines)
            .with_ansi(false)
            .log_internal_errors(false);
        // It fails when the process has a subscriber already.
        let _ = tracing_subscriber::registry().with(lines.with_filter(targets)).try_init();
        if let Err(error) = parsed {
            tracing::warn!("NORDLICHT_LOG is ignored: {error}");
        }
    });
}

/// Writes a process's last words to stderr, after all that it has logged. A stalled log can't keep it alive.
pub fn finish_logging(last_words: &str) {
    if !STARTED.is_completed() {
        let _ = io::stderr().write_all(last_words.as_bytes());
        return;
    }
    let mut queue = lock(&QUEUE);
    queue.waiting.extend_from_slice(last_words.as_bytes());
    CHANGED.notify_all();
    drop(
        CHANGED.wait_timeout_while(queue, FLUSH_TIMEOUT, |queue| queue.writing || !queue.waiting.is_empty()),
    );
}

pub(crate) fn lines_dropped() -> u64 {
    DROPPED.load(Relaxed)
}

fn write_lines() {
    let mut told = 0;
    loop {
        let mut queue = lock(&QUEUE);
        queue.writing = false;
        CHANGED.notify_all();
        queue = CHANGED
            .wait_while(queue, |queue| queue.waiting.is_empty())
            .unwrap_or_else(PoisonError::into_inner);
        queue.writing = true;
        let lines = std::mem::take(&mut queue.waiting);
        drop(queue);
        // A full disk under stderr must not end the node. Line by line, so that a shared pipe doesn't mix them.
        let _ =
            lines.split_inclusive(|&byte| byte == b'\n').try_for_each(|line| io::stderr().write_all(line));
        let count = lines_dropped() - told;
        if count > 0 {
            told += count;
            tracing::warn!(count, "lines are missing from this log, because its reader stalled");
        }
    }
}
