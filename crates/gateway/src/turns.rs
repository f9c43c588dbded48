//! How a gateway's thread shares its time between new commits, and the messages and disk results that finish them.

use std::time::Duration;

use nordlicht_core::Mono;

/// Messages that have queued get at least this long before the next commit. A gateway that began new commits first
/// would, once overloaded, save readings and never ack them.
const MESSAGES_TURN: Duration = Duration::from_millis(10);

#[derive(Clone, Copy)]
pub enum Step {
    /// One piece of deferred work, such as a commit.
    Work,
    Message,
    /// All of them: a look at the disk that waited behind others would make the disk seem to hang.
    DiskResults,
}

/// Takes steps for about a `slice`. Each says whether it found something to do. True if more may be left.
pub fn take(slice: Duration, clock: impl Fn() -> Mono, mut step: impl FnMut(Step, Mono) -> bool) -> bool {
    let start = clock();
    let mut now = start;
    loop {
        let mut worked = step(Step::Work, now);
        while step(Step::Message, now) {
            (now, worked) = (clock(), true);
            if now.since(start) >= slice.max(MESSAGES_TURN) {
                break;
            }
        }
        worked |= step(Step::DiskResults, now);
        now = clock();
        if !worked || now.since(start) >= slice {
            return worked;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// The commits made and the messages left after 100 turns, if commits are always due and each brings 15 messages.
    fn overloaded(mut messages: u64) -> (u64, u64) {
        let (us, mut commits) = (Cell::new(0), 0);
        for _ in 0..100 {
            let step = |step, _| {
                let cost_us = match step {
                    Step::Work => 2000,
                    Step::Message if messages > 0 => 200,
                    Step::Message | Step::DiskResults => return false,
                };
                (commits, messages) = if matches!(step, Step::Work) {
                    (commits + 1, messages + 15)
                } else {
                    (commits, messages - 1)
                };
                us.set(us.get() + cost_us);
                true
            };
            assert!(take(Duration::from_micros(500), || Mono(us.get()), step));
        }
        (commits, messages)
    }

    #[test]
    fn messages_do_not_pile_up_behind_commits_that_are_always_due() {
        assert_eq!(overloaded(0), (100, 0));
    }

    #[test]
    fn a_flood_of_messages_leaves_each_turn_a_commit_and_an_end() {
        assert_eq!(overloaded(1_000_000), (100, 1_000_000 + 100 * 15 - 100 * 40));
    }
}
