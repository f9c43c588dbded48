//! The files that a gateway is sealing: for each, it fetches what the sources have, and then writes it from the log.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use nordlicht_core::catalogue::{FileId, Seal};
use nordlicht_core::message::copy::CopyMessage;
use nordlicht_core::message::sealed::SealJob;
use nordlicht_core::{Message, Mono, Outbox, Role};
use nordlicht_wire::Window;

use super::{RETRY, STUCK_AFTER, Task};
use crate::disk::Ticket;
use crate::disk::log::Log;

#[derive(Default)]
struct Attempt {
    job: SealJob,
    /// The sources of which nothing is left to fetch.
    gathered: BTreeSet<u16>,
    /// For each of the others: the fewest spans that were left to fetch, and since when.
    left: BTreeMap<u16, (usize, Mono)>,
    /// Those whose last offer left fewer. They are asked again as soon as that has come.
    advancing: BTreeSet<u16>,
    /// For asking the sources, and then for writing.
    next_try: Mono,
    /// The commit that holds all that was fetched, and since when that is awaited, if it still is.
    after: Option<(Ticket, Option<Mono>)>,
    /// The reach that the worker has been given.
    given: Option<Window>,
    seal: Option<Option<Seal>>,
    has_failed: bool,
}

impl Attempt {
    fn open_sources(&self) -> impl Iterator<Item = (u16, u64)> {
        self.job.sources.iter().copied().filter(|(source, _)| !self.gathered.contains(source))
    }

    fn tick(&mut self, now: Mono, log: &Log, tasks: &mut Vec<Task>, out: &mut Outbox) {
        let open = self.open_sources().collect_vec();
        if open.is_empty() {
            let (ticket, awaited) = self.after.get_or_insert((log.barrier(), Some(now)));
            awaited.take_if(|_| log.state.committed >= *ticket);
            let may_write = awaited.is_none() && (!self.has_failed || now >= self.next_try);
            if may_write && self.given.replace(self.job.reach) != Some(self.job.reach) {
                tasks.push(Task::Seal(self.job.clone()));
            }
        } else if now >= self.next_try {
            self.next_try = now + RETRY;
            for (source, boot) in open {
                self.left.entry(source).or_insert((usize::MAX, now));
                let SealJob { id, feeders, .. } = &self.job;
                let ask = CopyMessage::Summarize {
                    id: id.tag,
                    boot,
                    feeders: feeders.to_vec(),
                    windows: id.windows(),
                };
                out.send(Role::Gateway.node(source), Message::Copy(ask));
            }
        }
    }
}

/// By the tags of the files, which name the attempts in messages.
#[derive(Default)]
pub struct Sealing(BTreeMap<u64, Attempt>);

impl Sealing {
    pub(super) fn follow(&mut self, jobs: Vec<SealJob>, tasks: &mut Vec<Task>) {
        let called_off = self.0.extract_if(.., |_, own| jobs.iter().all(|job| job.id != own.job.id));
        tasks.extend(called_off.map(|(_, own)| Task::StopSealing(own.job.id)));
        for job in jobs {
            let own = self.0.entry(job.id.tag).or_default();
            own.job = job;
        }
    }

    pub(super) fn tick(&mut self, now: Mono, log: &Log, tasks: &mut Vec<Task>, out: &mut Outbox) {
        self.0.values_mut().filter(|it| it.seal.is_none()).for_each(|it| it.tick(now, log, tasks, out));
    }

    /// The log has, or is about to commit, all that `source` has for this attempt.
    pub fn on_gathered(&mut self, attempt: u64, source: u16) {
        self.0.entry(attempt).and_modify(|own| _ = own.gathered.insert(source));
    }

    /// So many spans of `source` are still to be fetched.
    pub fn on_wanted(&mut self, now: Mono, attempt: u64, source: u16, spans: usize) {
        let Some(own) = self.0.get_mut(&attempt) else { return };
        let Some(left) = own.left.get_mut(&source).filter(|left| spans < left.0) else { return };
        let is_coming = std::mem::replace(left, (spans, now)).0 != usize::MAX;
        own.advancing.extend((spans > 0).then_some(source));
        // The files take turns at one source, so none blames it while another gets something.
        let waiting = self.0.values_mut().filter_map(|it| it.left.get_mut(&source));
        waiting.filter(|_| is_coming).for_each(|(_, since)| *since = now);
    }

    /// Nothing more is to come from `source`.
    pub fn on_fetched(&mut self, now: Mono, source: u16) {
        for own in self.0.values_mut() {
            if own.advancing.remove(&source) {
                own.next_try = now;
            }
        }
    }

    /// Each with a source of which no more has come for long.
    pub(super) fn waits_for(&self, now: Mono) -> Vec<(FileId, u16)> {
        let of_file = |own: &Attempt| {
            let is_silent =
                |it: &u16| own.left.get(it).is_some_and(|(_, since)| now.since(*since) > STUCK_AFTER);
            Some((own.job.id, own.open_sources().map(|(source, _)| source).find(is_silent)?))
        };
        self.0.values().filter_map(of_file).collect()
    }

    /// The outer None is a failure.
    pub(super) fn on_sealed(
        &mut self,
        now: Mono,
        file: FileId,
        seal: Option<Option<Seal>>,
        tasks: &mut Vec<Task>,
    ) {
        // One that has begun again since has yet to gather.
        let Some(own) = self.0.get_mut(&file.tag).filter(|own| own.given.is_some()) else { return };
        (own.seal, own.has_failed, own.given, own.next_try) = (seal, seal.is_none(), None, now + RETRY);
        tasks.push(Task::StopSealing(file));
    }

    pub(super) fn failed(&self, now: Mono) -> impl Iterator<Item = FileId> {
        let is_stuck = move |own: &Attempt| {
            own.after.and_then(|(_, awaited)| awaited).is_some_and(|since| now.since(since) > STUCK_AFTER)
        };
        self.0.values().filter(move |own| own.has_failed || is_stuck(own)).map(|own| own.job.id)
    }

    pub(super) fn seals(&self) -> Vec<(FileId, Option<Seal>)> {
        self.0.values().filter_map(|own| Some((own.job.id, own.seal?))).collect()
    }
}
