//! A thread for each kind of [`Job`].

use std::io;
use std::sync::mpsc::{self, Receiver, SyncSender, TrySendError};
use std::time::Duration;

use nordlicht_core::{Mono, Outbox};
use nordlicht_runtime::Handle;
use nordlicht_state::Command;

use crate::Thresholds;
use crate::background::{Background, Job, Worker};

/// Further batches of a kind are dropped. Whoever asked asks again.
const QUEUE: usize = 4096;
/// Routine jobs gather for this long, or until one comes that is not.
const GATHER: Duration = Duration::from_millis(50);

type Batch = Vec<(Mono, Job)>;

/// They end when this is dropped.
pub struct Threads {
    /// For each kind, its queue and what has gathered.
    queues: Vec<(SyncSender<Batch>, Batch)>,
    pub dropped: u64,
}

impl Threads {
    pub fn start(
        node: &Handle,
        thresholds: Thresholds,
        propose: impl Fn(Command) + Clone + Send + 'static,
    ) -> io::Result<Self> {
        let start = |name: &str| {
            let ((queue, jobs), node, propose) = (mpsc::sync_channel(QUEUE), node.clone(), propose.clone());
            let work = move || work(Worker::new(thresholds), &jobs, &node, propose);
            std::thread::Builder::new().name(name.into()).spawn(work).map(|_| (queue, Batch::new()))
        };
        let queues = Job::KINDS.into_iter().map(start).collect::<io::Result<_>>()?;
        Ok(Self { queues, dropped: 0 })
    }
}

impl Background for Threads {
    fn run(&mut self, now: Mono, job: Job, _: &mut Outbox, _: &mut Vec<Command>) {
        let (queue, gathered) = &mut self.queues[job.kind()];
        let waits = job.is_routine() && gathered.first().is_none_or(|(first, _)| now.since(*first) < GATHER);
        gathered.push((now, job));
        if !waits && let Err(TrySendError::Full(batch)) = queue.try_send(std::mem::take(gathered)) {
            self.dropped += batch.len() as u64;
            // Nobody would repeat that one.
            gathered.extend(batch.into_iter().rfind(|(_, job)| job.has_new_state()));
        }
    }
}

fn work(mut worker: Worker, jobs: &Receiver<Batch>, node: &Handle, propose: impl Fn(Command)) {
    let (mut out, mut proposals) = (Outbox::default(), Vec::new());
    for (now, job) in jobs.iter().flatten() {
        worker.run(now, job, &mut out, &mut proposals);
        proposals.drain(..).for_each(&propose);
        node.flush(&mut out);
    }
}
