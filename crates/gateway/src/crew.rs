//! Shares work on different feeders among a few threads, while one thread would not keep up.
//!
//! Waking a thread costs as much as 200 readings, so a gateway with time to spare works alone. The result is the
//! same either way.

use std::net::SocketAddr;
use std::sync::{Mutex, PoisonError};

use nordlicht_store::Encoder;
use nordlicht_wire::{Ack, FeederId};

use crate::counters::Counters;
use crate::ledger::Ledger;
use crate::live::Tally;
use crate::owned::Owned;

/// The most threads that work on feeders, the caller included. The others come from rayon's global pool.
pub const MOST_HANDS: usize = 4;

/// One thread's tools, and what it has produced for the gateway to collect.
#[derive(Default)]
pub struct Hand {
    pub encoder: Encoder,
    pub counters: Counters,
    /// Frames opened that were not live readings.
    pub credit_spent: u32,
    pub tallies: Vec<Tally>,

    pub refusals: Vec<(SocketAddr, [u8; Ack::LEN])>,
}

/// The owned feeders among `wanted`, which is sorted by feeder, each with its ledger and its part of `wanted`.
pub fn jobs<'a, T>(
    owned: &'a mut [Option<Box<Owned>>],
    ledgers: &'a mut [Ledger],
    wanted: impl Iterator<Item = (FeederId, T)>,
) -> Vec<(&'a mut Owned, &'a mut Ledger, T)> {
    let (mut owned, mut ledgers, mut next) = (owned.iter_mut(), ledgers.iter_mut(), 0);
    let job = |(feeder, part): (FeederId, T)| {
        let skipped = usize::from(feeder) - std::mem::replace(&mut next, usize::from(feeder) + 1);
        let (owned, ledger) = (owned.nth(skipped)?, ledgers.nth(skipped)?);
        Some((owned.as_deref_mut()?, ledger, part))
    };
    wanted.filter_map(job).collect()
}

/// Gives each hand a few jobs at a time, until none is left.
pub fn share<J: Send>(
    hands: &mut [Hand],
    jobs: &mut [J],
    at_a_time: usize,
    work: impl Fn(&mut Hand, &mut [J]) + Sync,
) {
    let waiting = Mutex::new(jobs.chunks_mut(at_a_time));
    let next = || waiting.lock().unwrap_or_else(PoisonError::into_inner).next();
    let toil = &|hand: &mut Hand| std::iter::from_fn(next).for_each(|jobs| work(hand, jobs));
    match hands {
        [] => {}
        [own] => toil(own),
        [own, others @ ..] => rayon::in_place_scope(|scope| {
            others.iter_mut().for_each(|hand| scope.spawn(|_| toil(hand)));
            toil(own);
        }),
    }
}
