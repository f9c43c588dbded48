//! A thread for each kind of [`Job`].

use std::io;
use std::sync::mpsc::{self, Receiver, SyncSender};

use nordlicht_core::{Mono, Outbox};
use nordlicht_runtime::Handle;

use crate::Thresholds;
use crate::background::{Background, Job, Worker};
use crate::state::Command;

/// Further jobs of a kind are dropped. Whoever asked asks again.
const QUEUE: usize = 4096;

/// They end when this is dropped.
pub struct Threads {
    queues: Vec<SyncSender<(Mono, Job)>>,
    /// For each kind, the last job with a new state that found its queue full. Nobody would repeat that.
    held: Vec<Option<Job>>,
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
            std::thread::Builder::new().name(name.into()).spawn(work).map(|_| queue)
        };
        let queues = Job::KINDS.into_iter().map(start).collect::<io::Result<_>>()?;
        Ok(Self { queues, held: Job::KINDS.iter().map(|_| None).collect(), dropped: 0 })
    }
}

impl Background for Threads {
    fn run(&mut self, now: Mono, job: Job, _: &mut Outbox, _: &mut Vec<Command>) {
        let kind = job.kind();
        for job in self.held[kind].take().into_iter().chain([job]) {
            match self.queues[kind].try_send((now, job)) {
                Ok(()) => {}
                Err(mpsc::TrySendError::Full((_, job))) if job.has_new_state() => self.held[kind] = Some(job),
                Err(_) => self.dropped += 1,
            }
        }
    }
}

fn work(mut worker: Worker, jobs: &Receiver<(Mono, Job)>, node: &Handle, propose: impl Fn(Command)) {
    let (mut out, mut proposals) = (Outbox::default(), Vec::new());
    for (now, job) in jobs {
        worker.run(now, job, &mut out, &mut proposals);
        proposals.drain(..).for_each(&propose);
        node.flush(&mut out);
    }
}
