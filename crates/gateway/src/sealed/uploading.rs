//! Puts sealed files into the archive, one at a time.

use std::collections::BTreeSet;
use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::catalogue::FileId;

use super::{Task, TaskGate};

const PAUSE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Uploading {
    waiting: Vec<FileId>,
    pub uploaded: BTreeSet<FileId>,
    gate: TaskGate,
    /// The next try starts after it, so that one bad file holds up no other.
    last_failed: Option<FileId>,
}

impl Uploading {
    pub fn follow(&mut self, jobs: Vec<FileId>) {
        self.uploaded.retain(|id| jobs.contains(id));
        self.waiting = jobs;
    }

    pub fn tick(&mut self, now: Mono, tasks: &mut Vec<Task>) {
        let mut open = self.waiting.iter().copied().filter(|id| !self.uploaded.contains(id));
        let next = open.clone().find(|id| Some(*id) > self.last_failed).or_else(|| open.next());
        tasks.extend(next.filter(|_| self.gate.take(now)).map(Task::Upload));
    }

    pub fn on_uploaded(&mut self, now: Mono, file: FileId, worked: bool) {
        self.gate.end(if worked { now } else { now + PAUSE });
        self.uploaded.extend(worked.then_some(file));
        self.last_failed = (!worked).then_some(file);
    }
}
