//! Does the jobs that need the archive, one at a time.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::message::sealed::{ArchiveJob, ArchiveWork};
use nordlicht_store::{Archive, Sealed};

use super::{Outcome, Task, TaskGate};

const PAUSE: Duration = Duration::from_secs(5);
/// For so long after a failure, other holders are preferred.
const AILING: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Uploading {
    waiting: Vec<ArchiveJob>,
    pub done: BTreeSet<ArchiveJob>,
    gate: TaskGate,
    /// The next try starts after it, so that one bad file holds up no other.
    last_failed: Option<(ArchiveJob, Mono)>,
}

impl Uploading {
    pub fn follow(&mut self, jobs: Vec<ArchiveJob>) {
        self.done.retain(|job| jobs.contains(job));
        self.waiting = jobs;
    }

    pub fn tick(&mut self, now: Mono, tasks: &mut Vec<Task>) {
        let mut open = self.waiting.iter().copied().filter(|job| !self.done.contains(job));
        let after = self.last_failed.map(|(job, _)| job);
        let next = open.clone().find(|job| Some(*job) > after).or_else(|| open.next());
        tasks.extend(next.filter(|_| self.gate.take(now)).map(Task::Upload));
    }

    pub fn on_uploaded(&mut self, now: Mono, job: ArchiveJob, worked: bool) {
        self.gate.end(if worked { now } else { now + PAUSE });
        self.done.extend(worked.then_some(job));
        self.last_failed = (!worked).then_some((job, now));
    }

    pub fn is_ailing(&self, now: Mono) -> bool {
        self.last_failed.is_some_and(|(_, at)| now.since(at) < AILING)
    }
}

/// Does [`Task::Upload`]. An archive that is down makes it wait, so its driver gives it a thread of its own.
pub fn upload(archive: Option<&Archive>, sealed: &Sealed, job: ArchiveJob) -> Outcome {
    let ArchiveJob { file, seal, work } = job;
    let missing = || io::Error::other("this gateway's config has no [archive]");
    let outcome = archive.ok_or_else(missing).and_then(|archive| match work {
        ArchiveWork::Check if archive.verify(file, seal).is_ok() => Ok(()),
        ArchiveWork::Check | ArchiveWork::Upload => archive.upload(sealed, file).map(drop),
        ArchiveWork::Fetch => archive.fetch(sealed, file, seal),
    });
    let worked = outcome.inspect_err(|error| tracing::warn!(%file, "can't archive: {error}")).is_ok();
    Outcome::Uploaded(job, worked)
}
