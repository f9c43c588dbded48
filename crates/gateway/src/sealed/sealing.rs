//! One attempt at sealing: fetch what any other gateway has of the period, then write each file from the log.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use nordlicht_core::catalogue::{FileId, Seal};
use nordlicht_core::message::copy::CopyMessage;
use nordlicht_core::message::sealed::SealJob;
use nordlicht_core::{Message, Mono, Outbox, Role};

use super::{RETRY, Task, TaskGate};
use crate::log::Log;
use crate::storage::Ticket;

struct Attempt {
    job: SealJob,
    /// The sources of which nothing is left to fetch.
    gathered: BTreeSet<u16>,
    next_ask: Mono,
    /// The commit that holds all that was fetched.
    after: Option<Ticket>,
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
                let (gathered, next_ask, after, seals, failed, writing) = Default::default();
                *attempt = job.map(|job| Attempt { job, gathered, next_ask, after, seals, failed, writing });
            }
        }
    }

    pub(super) fn tick(&mut self, now: Mono, log: &Log, tasks: &mut Vec<Task>, out: &mut Outbox) {
        let Some(Attempt { job, gathered, next_ask, after, seals, writing, .. }) = &mut self.0 else {
            return;
        };
        let open = job.sources.iter().filter(|(source, _)| !gathered.contains(source)).collect_vec();
        if open.is_empty() {
            let next = job.files.iter().find(|file| !seals.contains_key(&file.id));
            let is_saved = log.state.committed >= *after.get_or_insert(log.barrier());
            tasks.extend(next.filter(|_| is_saved && writing.take(now)).cloned().map(Task::Seal));
        } else if now >= *next_ask {
            *next_ask = now + RETRY;
            let feeders = job.files.iter().flat_map(|file| file.feeders.iter().copied()).collect_vec();
            for &(source, boot) in open {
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

    /// The outer None is a failure.
    pub(super) fn on_sealed(&mut self, now: Mono, file: FileId, seal: Option<Option<Seal>>) {
        if let Some(attempt) = self.0.as_mut().filter(|attempt| attempt.job.attempt == file.attempt()) {
            attempt.writing.end(if seal.is_some() { now } else { now + RETRY });
            attempt.failed = seal.is_none().then_some(file);
            attempt.seals.extend(seal.map(|seal| (file, seal)));
        }
    }

    pub(super) fn failed(&self) -> Option<FileId> {
        self.0.as_ref()?.failed
    }

    pub(super) fn seals(&self) -> Vec<(FileId, Option<Seal>)> {
        self.0.iter().flat_map(|attempt| attempt.seals.clone()).collect()
    }
}
