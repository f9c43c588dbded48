//! The threads that work on a real disk. All but the log's writer and the look at the disk share one [`Budget`].

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender, SyncSender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result};
use nordlicht_core::Mono;
use nordlicht_core::message::sealed::ArchiveJob;
use nordlicht_runtime::{Handle, thread_time};
use nordlicht_store::Archive;

use crate::budget::{Budget, Share};
use crate::disk::queue::{Kind, Queue};
use crate::disk::sealed::{Task, Worker, upload};
use crate::disk::{Done, Read, Stored, Write, Writer};

/// Beyond this, reads are dropped, and whoever asked asks again.
const QUEUED_READS: usize = 2048;
/// How often a thread that waits for the budget looks at it again.
const LOOK_AGAIN: Duration = Duration::from_millis(10);

pub struct DiskThreads {
    pub done: Receiver<Done>,
    pub budget: Arc<Budget>,
    /// Bounded by the state machine, which stops taking readings when too many bytes wait.
    writes: Sender<Vec<Write>>,
    /// Each with when it came.
    reads: BTreeMap<Kind, SyncSender<(Read, Mono)>>,
    /// Bounded by the state machine too.
    tasks: Sender<Task>,
    uploads: Sender<ArchiveJob>,
    /// Those that write.
    threads: [JoinHandle<()>; 2],
}

impl DiskThreads {
    pub fn start(
        mut writer: Writer,
        worker: Worker,
        stored: &Stored,
        archive: Option<Archive>,
        node: &Handle,
    ) -> Result<Self> {
        let ((finished, done), budget) = (mpsc::sync_channel(QUEUED_READS), Arc::default());
        let results = Results { node: node.clone(), finished };
        let mut reads = BTreeMap::new();
        for kind in Kind::ALL {
            let (sender, arriving) = mpsc::sync_channel(QUEUED_READS);
            // A look that waited would make the disk seem to hang. Nothing ever tightens its budget.
            let share = if kind == Kind::Looks { Share::of(&Arc::default()) } else { Share::of(&budget) };
            let (stored, results) = (stored.clone(), results.clone());
            spawn(&format!("{kind:?}").to_lowercase(), move || read(&arriving, share, &stored, &results))?;
            reads.insert(kind, sender);
        }
        let (uploads, arriving) = mpsc::channel();
        let (mut share, sealed, uploaded) = (Share::of(&budget), stored.sealed.clone(), results.clone());
        spawn("uploads", move || {
            for file in arriving {
                while !share.claim(true) {
                    thread::sleep(LOOK_AGAIN);
                }
                uploaded.deliver(Done::Files(booked(&mut share, || upload(archive.as_ref(), &sealed, file))));
                share.claim(false);
            }
        })?;
        let (tasks, arriving) = mpsc::channel();
        let (share, outcomes) = (Share::of(&budget), results.clone());
        let files = spawn("sealed", move || tend_files(&arriving, share, worker, &outcomes))?;
        let (writes, arriving) = mpsc::channel::<Vec<Write>>();
        let log = spawn("log", move || {
            while let Ok(first) = arriving.recv() {
                writer.write(first.into_iter().chain(arriving.try_iter().flatten()), |done| {
                    results.deliver(done)
                });
            }
        })?;
        Ok(Self { done, budget, writes, reads, tasks, uploads, threads: [log, files] })
    }

    /// Returns once nothing writes to the folder any more.
    pub fn finish(self) {
        let Self { writes, tasks, done, threads, budget, .. } = self;
        budget.follow(Duration::ZERO, false);
        drop((writes, tasks, done));
        threads.into_iter().for_each(|thread| drop(thread.join()));
    }

    /// Returns how many reads were dropped.
    pub fn submit(
        &self,
        now: Mono,
        (writes, reads, tasks): (Vec<Write>, Vec<Read>, Vec<Task>),
    ) -> Result<u64> {
        for task in tasks {
            let sent = match task {
                Task::Upload(file) => self.uploads.send(file).ok(),
                task => self.tasks.send(task).ok(),
            };
            sent.context("a thread for sealed files has ended")?;
        }
        if !writes.is_empty() {
            self.writes.send(writes).ok().context("the log's thread has ended")?;
        }
        let dropped = reads.into_iter().map(|read| self.reads[&read.kind()].try_send((read, now)).is_err());
        Ok(dropped.map(u64::from).sum())
    }
}

#[derive(Clone)]
struct Results {
    node: Handle,
    finished: SyncSender<Done>,
}

impl Results {
    fn deliver(&self, done: Done) {
        match done {
            Done::Send(to, message) => self.node.send(to, &message),
            done => {
                // It fails only once the gateway has stopped.
                self.finished.send(done).ok();
                self.node.wake();
            }
        }
    }
}

fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> Result<JoinHandle<()>> {
    Ok(thread::Builder::new().name(name.to_owned()).spawn(work)?)
}

fn booked<T>(share: &mut Share, work: impl FnOnce() -> T) -> T {
    let (before, outcome) = (thread_time(), work());
    share.book(thread_time() - before);
    outcome
}

/// The next job that arrives, or a timeout once the thread may go on with the work that it has.
fn next_job<T>(arriving: &Receiver<T>, share: &mut Share, has_work: bool) -> Result<T, RecvTimeoutError> {
    arriving.recv_timeout(match share.claim(has_work) {
        true => Duration::ZERO,
        false if has_work => LOOK_AGAIN,
        false => Duration::MAX,
    })
}

fn read(arriving: &Receiver<(Read, Mono)>, mut share: Share, stored: &Stored, results: &Results) {
    let mut queue = Queue::default();
    loop {
        let first = match next_job(arriving, &mut share, !queue.is_empty()) {
            Err(RecvTimeoutError::Disconnected) => return,
            first => first.ok(),
        };
        for (read, came) in first.into_iter().chain(arriving.try_iter()).take(QUEUED_READS - queue.len()) {
            queue.push(read, came);
        }
        queue.drop_overdue(results.node.now()).into_iter().for_each(|refusal| results.deliver(refusal));
        if share.claim(!queue.is_empty())
            && let Some(read) = queue.pop()
        {
            booked(&mut share, || read.perform(stored).into_iter().for_each(|done| results.deliver(done)));
        }
    }
}

/// Only sealing and verifying wait for the budget. Tasks are short or paced by whoever gives them, and acks may wait for one.
fn tend_files(arriving: &Receiver<Task>, mut share: Share, mut worker: Worker, results: &Results) {
    loop {
        let outcome = match next_job(arriving, &mut share, worker.is_busy()) {
            Ok(task) => worker.perform(task),
            Err(RecvTimeoutError::Timeout) if share.claim(true) => booked(&mut share, || worker.step()),
            Err(RecvTimeoutError::Timeout) => None,
            Err(RecvTimeoutError::Disconnected) => return,
        };
        outcome.into_iter().for_each(|outcome| results.deliver(Done::Files(outcome)));
    }
}
