//! Reads whole the copies that are to stay, before another gateway deletes its own.

use std::collections::BTreeSet;

use nordlicht_core::Mono;
use nordlicht_core::catalogue::FileId;

use super::{RETRY, Task, TaskGate};

#[derive(Default)]
pub struct Verifying {
    waiting: Vec<FileId>,
    /// Another gateway has found its copy of this file damaged.
    suspect: Option<FileId>,
    pub verified: BTreeSet<FileId>,
    gate: TaskGate,
    /// The next try starts after it, so that one bad file holds up no other.
    last_failed: Option<FileId>,
}

impl Verifying {
    pub fn follow(&mut self, jobs: Vec<FileId>) {
        self.verified.retain(|id| jobs.contains(id));
        self.waiting = jobs;
    }

    pub fn suspect(&mut self, file: FileId) {
        self.suspect = Some(file);
    }

    pub fn tick(&mut self, now: Mono, tasks: &mut Vec<Task>) {
        let mut open = self.waiting.iter().copied().filter(|id| !self.verified.contains(id));
        let next = open.clone().find(|id| Some(*id) > self.last_failed).or_else(|| open.next());
        if let Some(file) = self.suspect.or(next).filter(|_| self.gate.take(now)) {
            self.suspect = None;
            tasks.push(Task::Verify(file));
        }
    }

    pub fn on_verified(&mut self, now: Mono, file: FileId, is_sound: bool) {
        self.gate.end(if is_sound { now } else { now + RETRY });
        self.verified.extend(is_sound.then_some(file));
        self.last_failed = (!is_sound).then_some(file);
    }
}
