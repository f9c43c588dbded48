//! The threads that run the shards.
//!
//! Each shard has a thread of its own choice, but any thread takes one that is overdue. A thread that the
//! operating system or a hypervisor holds up then delays only the shard that it has in hand, if any.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Barrier, Mutex};
use std::time::Duration;

use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;
use nordlicht_runtime::true_monotonic_us;

use crate::wheel::TICK_US;

/// A sleep costs some 40 µs of processor time, so an idle thread wakes only for every other tick.
const WAKE_US: u64 = 2 * TICK_US;
/// How overdue another thread's shard must be. Its own thread has more of it in the cache.
const OVERDUE_US: u64 = WAKE_US;
const IN_HAND: u64 = u64::MAX - 1;
const ENDED: u64 = u64::MAX;

/// When a shard wants its next turn.
pub enum Next {
    AtOnce,
    /// At its thread's next wake.
    Soon,
    Never,
}

pub trait Turns: Send {
    fn turn(&mut self) -> Next;
}

pub struct Pool<T> {
    threads: usize,
    shards: Vec<Mutex<Option<T>>>,
    /// By shard: since when it has waited for a turn, or when it will.
    due_us: Vec<AtomicU64>,
    built: Barrier,
}

/// The first time after `now_us` at which a thread wakes. Threads wake in turns, not all at once.
fn next_wake_us(thread: usize, now_us: u64) -> u64 {
    let phase_us = thread as u64 % 2 * TICK_US;
    (now_us + 1 - phase_us).next_multiple_of(WAKE_US) + phase_us
}

/// Keeps the calling thread on a core of its own, if there are just as many cores as `threads`.
///
/// Threads that sleep half of the time look light to the scheduler, which then stacks them on some of the cores.
/// It spreads them again only when an edge is over.
pub fn take_core(thread: usize, threads: usize) {
    let (this, mut own) = (Pid::from_raw(0), CpuSet::new());
    let Ok(allowed) = sched_getaffinity(this) else { return };
    let cores: Vec<_> = (0..CpuSet::count()).filter(|&core| allowed.is_set(core) == Ok(true)).collect();
    if cores.len() == threads && own.set(cores[thread]).is_ok() {
        // Without it the thread is only more often late, and the lag shows that.
        let _ = sched_setaffinity(this, &own);
    }
}

impl<T: Turns> Pool<T> {
    /// Shard `s` belongs to thread `s % threads`.
    pub fn new(threads: usize, shards: usize) -> Self {
        Self {
            threads,
            shards: (0..shards).map(|_| Mutex::new(None)).collect(),
            due_us: (0..shards).map(|_| AtomicU64::new(IN_HAND)).collect(),
            built: Barrier::new(threads),
        }
    }

    /// Is one of the threads: builds its own shards, and works until all have ended.
    pub fn serve(&self, thread: usize, mut build: impl FnMut(usize) -> Option<T>) {
        let own = || (thread..self.shards.len()).step_by(self.threads);
        own().for_each(|shard| *self.shards[shard].lock().expect("no turn panics") = build(shard));
        // Building takes seconds of page faults, which would stall the shards that had begun.
        self.built.wait();
        own().for_each(|shard| self.due_us[shard].store(true_monotonic_us(), Ordering::Relaxed));
        loop {
            let now_us = true_monotonic_us();
            match self.most_urgent(thread) {
                (_, ENDED, _) => return,
                (ready_us, due_us, shard) if ready_us <= now_us => self.give_turn(shard, due_us, now_us),
                _ => std::thread::sleep(Duration::from_micros(next_wake_us(thread, now_us) - now_us)),
            }
        }
    }

    /// When `thread` may take a shard, when that is due, and which it is.
    fn most_urgent(&self, thread: usize) -> (u64, u64, usize) {
        let mut best = (ENDED, ENDED, 0);
        for (first, round) in (0..).step_by(self.threads).zip(self.due_us.chunks(self.threads)) {
            for (owner, due_us) in round.iter().enumerate() {
                let due_us = due_us.load(Ordering::Relaxed);
                let ready_us = if owner == thread { due_us } else { due_us.saturating_add(OVERDUE_US) };
                if (ready_us, due_us) < (best.0, best.1) {
                    best = (ready_us, due_us, first + owner);
                }
            }
        }
        best
    }

    fn give_turn(&self, shard: usize, due_us: u64, now_us: u64) {
        let due = &self.due_us[shard];
        if due.compare_exchange(due_us, IN_HAND, Ordering::Relaxed, Ordering::Relaxed).is_err() {
            return;
        }
        let next = self.shards[shard].lock().expect("no turn panics").as_mut().map_or(Next::Never, T::turn);
        let due_us = match next {
            Next::AtOnce => true_monotonic_us(),
            Next::Soon => next_wake_us(shard % self.threads, now_us),
            Next::Never => ENDED,
        };
        due.store(due_us, Ordering::Release);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{Receiver, Sender, channel};

    use super::*;

    enum Task {
        /// Holds its thread until it is told.
        Stall(Receiver<()>),
        Count(u32, Sender<()>),
    }

    impl Turns for Task {
        fn turn(&mut self) -> Next {
            match self {
                Self::Stall(told) => (0..3).for_each(|_| told.recv_timeout(Duration::from_secs(60)).unwrap()),
                Self::Count(0, tell) => tell.send(()).unwrap(),
                Self::Count(left, _) => {
                    *left -= 1;
                    return Next::Soon;
                }
            }
            Next::Never
        }
    }

    #[test]
    fn the_other_shards_of_a_stalled_thread_go_on() {
        let ((tell, told), pool) = (channel(), Pool::new(2, 4));
        let told = Mutex::new(Some(told));
        let build = |shard| match shard {
            0 => told.lock().unwrap().take().map(Task::Stall),
            _ => Some(Task::Count(20, tell.clone())),
        };
        std::thread::scope(|scope| {
            scope.spawn(|| pool.serve(0, build));
            pool.serve(1, build);
        });
    }
}
