//! Shares work on different feeders among a few threads, while one thread would not keep up.
//!
//! Waking a thread costs as much as 200 readings, so a gateway with time to spare works alone. The result is the
//! same either way.

use std::net::SocketAddr;
use std::sync::{Mutex, PoisonError};

use nordlicht_store::{Cell, Encoder};
use nordlicht_wire::Ack;

use crate::counters::Counters;
use crate::intake::seats::misseated::Stray;

/// The most threads that work on feeders, the caller included. The others come from rayon's global pool.
pub const MOST_WORKERS: usize = 4;

/// One thread's tools, and what it has produced for the gateway to collect.
#[derive(Default)]
pub struct Worker {
    pub encoder: Encoder,
    pub counters: Counters,
    pub sieve: super::sieve::Sieve,
    /// The new ones among the old readings of a step.
    pub old_cells: Vec<Cell>,
    pub paired: crate::live::Paired,
    pub reports: super::slot::NamedReports,
    pub unbatched: super::batches::Unbatched,
    /// Keeps the nonces of its acks apart.
    pub unique: u64,

    pub misseated: Vec<Stray>,
    pub refusals: Vec<(SocketAddr, [u8; Ack::LEN])>,
}

impl Worker {
    pub fn next_unique(&mut self) -> u64 {
        let next = self.unique.wrapping_add(1);
        std::mem::replace(&mut self.unique, next)
    }
}

/// Gives each worker a few jobs at a time, until none is left.
pub fn share<J: Send>(
    workers: &mut [Worker],
    jobs: &mut [J],
    at_a_time: usize,
    work: impl Fn(&mut Worker, &mut [J]) + Sync,
) {
    let waiting = Mutex::new(jobs.chunks_mut(at_a_time));
    let next = || waiting.lock().unwrap_or_else(PoisonError::into_inner).next();
    let run = &|worker: &mut Worker| std::iter::from_fn(next).for_each(|jobs| work(worker, jobs));
    match workers {
        [] => {}
        [own] => run(own),
        [own, others @ ..] => rayon::in_place_scope(|scope| {
            others.iter_mut().for_each(|worker| scope.spawn(|_| run(worker)));
            run(own);
        }),
    }
}
