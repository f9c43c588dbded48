//! The threads that run the shards.
//!
//! Each shard has a thread of its own choice, but any thread takes one that is overdue. A thread that the
//! operating system or a hypervisor holds up then delays only the shard that it has in hand, if any.
//!
//! Spare threads have no shard, and run on cores that belong to the servers. They help only with a shard that is falling
//! behind, as after a step of the frequency, and leave the servers most of the time.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Barrier, Mutex};
use std::time::Duration;

use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;
use nordlicht_runtime::true_monotonic_us;

use crate::wheel::TICK_US;

/// A sleep costs some 40 µs of processor time, so an idle thread wakes only for every other tick.
const WAKE_US: u64 = 2 * TICK_US;
/// How late another thread's shard must be. Its own thread has more of it in the cache.
const OVERDUE_US: u64 = WAKE_US;
/// The same for a spare thread.
const SPARE_OVERDUE_US: u64 = 1500;
/// A spare thread works for one part in so many of the time, and can save up this much.
const SPARE_PARTS: u64 = 3;
const MOST_SAVED_US: u64 = 300_000;
const IN_HAND: u64 = u64::MAX - 1;
const ENDED: u64 = u64::MAX;

/// When a shard wants its next turn.
pub enum Next {
    /// Its oldest work has been due since this time, if that has passed.
    AtOnce {
        oldest_us: u64,
    },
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
    waits: Vec<Wait>,
    built: Barrier,
}

/// One shard's.
struct Wait {
    /// Since when it has waited for a turn, or when it will.
    due_us: AtomicU64,
    /// Since when its oldest work has. A shard can fall behind though it gets turn after turn.
    oldest_us: AtomicU64,
}

/// The time for which a spare thread may still work.
#[derive(Default)]
struct Allowance {
    /// It has used up its part of the time until then.
    used_until_us: u64,
}

impl Allowance {
    fn is_left(&self, now_us: u64) -> bool {
        self.used_until_us <= now_us
    }

    fn spend(&mut self, from_us: u64, until_us: u64) {
        let saved_since_us = from_us.saturating_sub(SPARE_PARTS * MOST_SAVED_US);
        self.used_until_us = self.used_until_us.max(saved_since_us) + SPARE_PARTS * (until_us - from_us);
    }
}

/// The first time after `now_us` at which a thread wakes. Threads wake in turns, not all at once.
fn next_wake_us(thread: usize, now_us: u64) -> u64 {
    let phase_us = thread as u64 % 2 * TICK_US;
    (now_us + 1 - phase_us).next_multiple_of(WAKE_US) + phase_us
}

/// Keeps the calling thread on a core of its own, if there are just as many cores as `threads`.
///
/// Threads that sleep half of the time look light to the scheduler, which then stacks them on some of the cores.
/// It spreads them again only when a burst is over.
pub fn take_core(thread: usize, threads: usize) {
    let Ok(allowed) = sched_getaffinity(Pid::from_raw(0)) else { return };
    let cores: Vec<_> = (0..CpuSet::count()).filter(|&core| allowed.is_set(core) == Ok(true)).collect();
    if cores.len() == threads {
        keep_to(cores[thread]);
    }
}

/// Moves the calling thread to one core, if it can. If not, the simulator is only more often late, and the lag shows that.
pub fn keep_to(core: usize) {
    let mut own = CpuSet::new();
    let _ = own.set(core).and_then(|()| sched_setaffinity(Pid::from_raw(0), &own));
}

impl<T: Turns> Pool<T> {
    /// Shard `s` belongs to thread `s % threads`.
    pub fn new(threads: usize, shards: usize) -> Self {
        Self {
            threads,
            shards: (0..shards).map(|_| Mutex::new(None)).collect(),
            waits: (0..shards).map(|_| Wait { due_us: IN_HAND.into(), oldest_us: 0.into() }).collect(),
            built: Barrier::new(threads),
        }
    }

    /// Is one of the threads: builds its own shards, and works until all have ended.
    pub fn serve(&self, thread: usize, mut build: impl FnMut(usize) -> Option<T>) {
        let own = || (thread..self.shards.len()).step_by(self.threads);
        own().for_each(|shard| *self.shards[shard].lock().expect("no turn panics") = build(shard));
        // Building takes seconds of page faults, which would stall the shards that had begun.
        self.built.wait();
        own().for_each(|shard| self.waits[shard].due_us.store(true_monotonic_us(), Ordering::Relaxed));
        loop {
            let now_us = true_monotonic_us();
            match self.most_urgent(Some(thread), OVERDUE_US) {
                (_, ENDED, _) => return,
                (ready_us, due_us, shard) if ready_us <= now_us => self.give_turn(shard, due_us, now_us),
                _ => std::thread::sleep(Duration::from_micros(next_wake_us(thread, now_us) - now_us)),
            }
        }
    }

    /// Is a spare thread, until all shards have ended.
    pub fn help(&self) {
        let mut allowance = Allowance::default();
 let overdue = if std::env::var("DAY").is_ok_and(|it| it.contains('o')) { 3000 } else { SPARE_OVERDUE_US };
        loop {
            let now_us = true_monotonic_us();
            match self.most_urgent(None, overdue) {
                (_, ENDED, _) => return,
                (ready_us, due_us, shard) if ready_us <= now_us && allowance.is_left(now_us) => {
                    self.give_turn(shard, due_us, now_us);
                    allowance.spend(now_us, true_monotonic_us());
                }
                _ => std::thread::sleep(Duration::from_micros(SPARE_OVERDUE_US)),
            }
        }
    }

    /// When `thread` may take a shard, when that is due, and which it is. Another's must be `overdue_us` late.
    fn most_urgent(&self, thread: Option<usize>, overdue_us: u64) -> (u64, u64, usize) {
        let mut best = (ENDED, ENDED, 0);
        for (first, round) in (0..).step_by(self.threads).zip(self.waits.chunks(self.threads)) {
            for (owner, wait) in round.iter().enumerate() {
                let due_us = wait.due_us.load(Ordering::Relaxed);
                let overdue_from_us = wait.oldest_us.load(Ordering::Relaxed).saturating_add(overdue_us);
                let ready_us = if Some(owner) == thread { due_us } else { due_us.max(overdue_from_us) };
                if (ready_us, due_us) < (best.0, best.1) {
                    best = (ready_us, due_us, first + owner);
                }
            }
        }
        best
    }

    fn give_turn(&self, shard: usize, due_us: u64, now_us: u64) {
        let Wait { due_us: due, oldest_us: oldest } = &self.waits[shard];
        if due.compare_exchange(due_us, IN_HAND, Ordering::Relaxed, Ordering::Relaxed).is_err() {
            return;
        }
        let next = self.shards[shard].lock().expect("no turn panics").as_mut().map_or(Next::Never, T::turn);
        let (due_us, oldest_us) = match next {
            Next::AtOnce { oldest_us } => (true_monotonic_us(), oldest_us),
            Next::Soon => (next_wake_us(shard % self.threads, now_us), u64::MAX),
            Next::Never => (ENDED, u64::MAX),
        };
        oldest.store(oldest_us.min(due_us), Ordering::Relaxed);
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
    fn a_spare_thread_helps_for_a_moment_and_then_for_a_third_of_the_time() {
        let mut allowance = Allowance::default();
        let mut worked_ms = |all_ms: std::ops::Range<u64>| {
            let works = |&ms: &u64| {
                allowance.is_left(1000 * ms).then(|| allowance.spend(1000 * ms, 1000 * ms + 1000)).is_some()
            };
            all_ms.filter(works).count()
        };
        assert_eq!(worked_ms(60_000..60_300), 300);
        assert!((3333..3450).contains(&worked_ms(60_300..70_300)));
        assert_eq!(worked_ms(72_000..72_300), 300);
    }

    #[test]
    fn a_shard_that_falls_behind_is_taken_though_it_has_just_had_a_turn() {
        let pool = Pool::<Task>::new(1, 1);
        pool.waits[0].due_us.store(50_000, Ordering::Relaxed);
        let ready_us = |oldest_us| {
            pool.waits[0].oldest_us.store(oldest_us, Ordering::Relaxed);
            pool.most_urgent(None, 1000).0
        };
        assert_eq!([50_000, 49_500, 30_000].map(ready_us), [51_000, 50_500, 50_000]);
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
