//! Keeps some of the allocator's free memory resident, for the feeders that this gateway may have to take over.
//!
//! The kernel clears each new page, and a virtual machine's host may first have to find one. That takes up to 2 ms for
//! each megabyte, just when an heir has no time to spare. So a thread allocates the reserve in calm, writes to it and
//! frees it. `journal/cheaper-takeovers.md` has the figures.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{io, thread};

use nordlicht_core::Mono;
use nordlicht_runtime::thread_time;

/// How long a gateway's allocator should keep freed memory. Each time that it gives any back, the reserve is filled again.
pub const KEEP_FREED_MEMORY: Duration = Duration::from_secs(60);

/// For each reading in a window of the feeders that it copies. An heir that takes a third of those grows by this much.
const BYTES_FOR_A_READING: usize = 512;
const MOST_BYTES: usize = 256 << 20;
const UNREST_LASTS: Duration = Duration::from_secs(8);
const PIECE: usize = 250 << 10;
const PAGE: usize = 4 << 10;
/// So filling the reserve takes at most a hundredth of a core.
const ROUND: Duration = Duration::from_secs(1);
const MOST_IN_A_ROUND: Duration = Duration::from_millis(10);

/// How large a reserve to fill now. A gateway that is using its reserve fills none.
#[derive(Default)]
pub struct Need {
    bytes: usize,
    calm_from: Mono,
}

impl Need {
    /// The gateway has been given a feeder, or one of its feeders another copy.
    pub fn on_unrest(&mut self, now: Mono) {
        (self.bytes, self.calm_from) = (0, now + UNREST_LASTS);
    }

    /// The feeders that the gateway copies have so many readings in a window.
    pub fn on_report(&mut self, now: Mono, copied_readings: usize, is_behind: bool) {
        if is_behind {
            self.on_unrest(now);
        } else if now >= self.calm_from {
            self.bytes = (BYTES_FOR_A_READING * copied_readings).min(MOST_BYTES);
        }
    }
}

/// Its thread ends soon after it is dropped.
pub struct Reserve {
    bytes: Arc<AtomicUsize>,
}

impl Reserve {
    pub fn start() -> io::Result<Self> {
        let bytes = Arc::default();
        let wanted: Weak<AtomicUsize> = Arc::downgrade(&bytes);
        thread::Builder::new().name("reserve".to_owned()).spawn(move || {
            while let Some(bytes) = wanted.upgrade().map(|it| it.load(Relaxed)) {
                touch(bytes);
                thread::sleep(ROUND);
            }
        })?;
        Ok(Self { bytes })
    }

    pub fn follow(&self, need: &Need) {
        self.bytes.store(need.bytes, Relaxed);
    }
}

/// The pieces that an earlier round has touched come first, and cost next to nothing.
fn touch(bytes: usize) {
    let (until, mut pieces) = (thread_time() + MOST_IN_A_ROUND, Vec::new());
    while pieces.len() < bytes / PIECE && thread_time() < until {
        let piece: &mut Vec<u8> = pieces.push_mut(Vec::with_capacity(PIECE));
        piece.spare_capacity_mut().iter_mut().step_by(PAGE).for_each(|byte| _ = byte.write(0));
        std::hint::black_box(piece);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_reserve_is_bounded_and_is_filled_only_in_calm() {
        let (mut need, at) = (Need::default(), |seconds| Mono(0) + Duration::from_secs(seconds));
        need.on_unrest(at(0));
        let reports =
            [(7, 2000, false), (8, 2000, false), (9, 9_000_000, false), (10, 2000, true), (17, 2000, false)];
        let bytes = reports.map(|(seconds, copied_readings, is_behind)| {
            need.on_report(at(seconds), copied_readings, is_behind);
            need.bytes
        });
        assert_eq!(bytes, [0, 1_024_000, MOST_BYTES, 0, 0]);
    }
}
