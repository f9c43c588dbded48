//! Has the leader's [memos](nordlicht_store::memos) saved, one at a time.

use nordlicht_core::Mono;
use nordlicht_core::message::sealed::{Memo, MemoId};

use super::{STUCK_AFTER, Task, TaskGate};

#[derive(Default)]
pub struct Memos {
    pub saved: Option<MemoId>,
    saving: TaskGate,
}

impl Memos {
    pub fn follow(&mut self, now: Mono, due: Option<Memo>, tasks: &mut Vec<Task>) {
        tasks.extend(
            due.filter(|memo| Some(memo.id) != self.saved && self.saving.take(now)).map(Task::SaveMemo),
        );
    }

    /// None after a failure.
    pub fn on_saved(&mut self, now: Mono, id: Option<MemoId>) {
        self.saving.end(if id.is_some() { now } else { now + STUCK_AFTER });
        self.saved = id.or(self.saved);
    }
}
