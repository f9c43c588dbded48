//! One attempt at sealing: fetch what any other gateway has of the period, then write each file from the log.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use nordlicht_core::catalogue::{FileId, Seal};
use nordlicht_core::message::copy::CopyMessage;
use nordlicht_core::message::sealed::SealJob;
use nordlicht_core::{Message, Mono, Outbox, Role};

use super::{PATIENCE, RETRY, Task, TaskGate};
use crate::disk::Ticket;
use crate::disk::log::Log;

struct Attempt {
    job: SealJob,
    /// The sources of which nothing is left to fetch.
    gathered: BTreeSet<u16>,
    /// For each of the others: the fewest spans that were left to fetch, and since when.
    left: BTreeMap<u16, (usize, Mono)>,
    /// Those whose last offer left fewer. They are asked again as soon as that has come.
    advancing: BTreeSet<u16>,
    next_ask: Mono,
    /// The commit that holds all that was fetched, and since when that is awaited, if it still is.
    after: Option<(Ticket, Option<Mono>)>,
    seals: BTreeMap<FileId, Option<Seal>>,
    failed: Option<FileId>,
    writing: TaskGate,
}

#[derive(Default)]
pub struct Sealing(Option<Attempt>);

impl Sealing {
    pub(super) fn follow(&mut self, job: Option<SealJob>, tasks: &mut Vec<Task>) {
        match (&mut self.0, job) {
            (Some(attempt), Some(job)) if attempt.job.attempt == job.attempt => attempt.job = job,
            (attempt, job) => {
                tasks.extend(attempt.is_some().then_some(Task::StopSealing));
                let (gathered, left, advancing, next_ask, after, seals, failed, writing) = Default::default();
                *attempt = job.map(|job| Attempt {
                    job,
                    gathered,
                    left,
                    advancing,
                    next_ask,
                    after,
                    seals,
                    failed,
                    writing,
                });
            }
        }
    }

    pub(super) fn tick(&mut self, now: Mono, log: &Log, tasks: &mut Vec<Task>, out: &mut Outbox) {
        let Some(Attempt { job, gathered, left, next_ask, after, seals, writing, .. }) = &mut self.0 else {
            return;
        };
        let open = job.sources.iter().filter(|(source, _)| !gathered.contains(source)).collect_vec();
        if open.is_empty() {
            let next = job.files.iter().find(|file| !seals.contains_key(&file.id));
            let (ticket, awaited) = after.get_or_insert((log.barrier(), Some(now)));
            let is_saved = log.state.committed >= *ticket;
            awaited.take_if(|_| is_saved);
            tasks.extend(next.filter(|_| is_saved && writing.take(now)).cloned().map(Task::Seal));
        } else if now >= *next_ask {
            *next_ask = now + RETRY;
            let feeders = job.files.iter().flat_map(|file| file.feeders.iter().copied()).collect_vec();
            for &(source, boot) in open {
                left.entry(source).or_insert((usize::MAX, now));
                let (id, feeders, windows) = (job.attempt, feeders.clone(), job.windows.clone());
                let ask = CopyMessage::Summarize { id, boot, feeders, windows };
                out.send(Role::Gateway.node(source), Message::Copy(ask));
            }
        }
    }

    /// The log has, or is about to commit, all that `source` has for this attempt.
    pub fn on_gathered(&mut self, attempt: u64, source: u16) {
        if let Some(own) = self.0.as_mut().filter(|own| own.job.attempt == attempt) {
            own.gathered.insert(source);
        }
    }

    /// So many spans of `source` are still to be fetched.
    pub fn on_wanted(&mut self, now: Mono, attempt: u64, source: u16, spans: usize) {
        let Some(own) = self.0.as_mut().filter(|own| own.job.attempt == attempt) else { return };
        if let Some(left) = own.left.get_mut(&source).filter(|left| spans < left.0) {
            *left = (spans, now);
            own.advancing.extend((spans > 0).then_some(source));
        }
    }

    /// Nothing more is to come from `source`.
    pub fn on_fetched(&mut self, now: Mono, source: u16) {
        if let Some(own) = &mut self.0
            && own.advancing.remove(&source)
        {
            own.next_ask = now;
        }
    }

    /// A source of which no more has come for long.
    pub(super) fn waits_for(&self, now: Mono) -> Option<u16> {
        let Attempt { job, gathered, left, .. } = self.0.as_ref()?;
        let mut open = job.sources.iter().map(|(source, _)| *source).filter(|it| !gathered.contains(it));
        open.find(|source| left.get(source).is_some_and(|(_, since)| now.since(*since) > PATIENCE))
    }

    /// The outer None is a failure.
    pub(super) fn on_sealed(&mut self, now: Mono, file: FileId, seal: Option<Option<Seal>>) {
        if let Some(attempt) = self.0.as_mut().filter(|attempt| attempt.job.attempt == file.attempt()) {
            attempt.writing.end(if seal.is_some() { now } else { now + RETRY });
            attempt.failed = seal.is_none().then_some(file);
            attempt.seals.extend(seal.map(|seal| (file, seal)));
        }
    }

    pub(super) fn failed(&self, now: Mono) -> Option<FileId> {
        let Attempt { job, after, failed, .. } = self.0.as_ref()?;
        let is_stuck =
            after.and_then(|(_, awaited)| awaited).is_some_and(|since| now.since(since) > PATIENCE);
        failed.or(job.files.first().map(|file| file.id).filter(|_| is_stuck))
    }

    pub(super) fn seals(&self) -> Vec<(FileId, Option<Seal>)> {
        self.0.iter().flat_map(|attempt| attempt.seals.clone()).collect()
    }
}
