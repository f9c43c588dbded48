//! Commits on their way to two disks. Nothing is acked or published before it is on both.

pub mod backlogs;
pub mod doubt;
pub mod fetcher;
pub mod formers;
pub mod offers;
pub mod receipts;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use itertools::Itertools;
use nordlicht_core::catalogue::SETTLING_WINDOWS;
use nordlicht_core::message::copy::{Batch, Comparison, CopyMessage};
use nordlicht_core::{Message, Mono, NodeId, Outbox, Role, Totals};
use nordlicht_wire::{FeederId, WINDOW_MS, Window};

use crate::disk::Ticket;
use crate::replication::receipts::Receipts;

/// A commit is given up after this if a later one has been answered. Its devices send again, and its windows are
/// compared again.
pub const OVERDUE: Duration = Duration::from_secs(4);
/// Otherwise a disk may only be slow, and giving up would never ack anything. So the oldest commits get this long,
/// as many as carry this number of acks.
const LONGEST_COMMIT: Duration = Duration::from_secs(30);
const MOST_OVERDUE_ACKS: usize = 2_000_000;
/// Answers that wait for a stalled disk. The oldest go first.
const MOST_ANSWERS: usize = 1024;
const UNREACHABLE_AFTER: Duration = Duration::from_millis(500);

const _: () = {
    assert!(
        UNREACHABLE_AFTER.as_millis() < OVERDUE.as_millis(),
        "a silent copy is reported before its commits are given up"
    );
    assert!(
        LONGEST_COMMIT.as_millis() < (SETTLING_WINDOWS * WINDOW_MS) as u128,
        "a commit ends before its readings' time can be sealed"
    );
};

/// What waits for one batch to be on both disks.
pub struct PendingAcks {
    pub feeder: FeederId,
    pub receipts: Receipts,
    /// The totals that the batch's marks stand for.
    pub totals: Vec<(Window, Totals)>,
    /// The windows of its new readings, in rising order.
    pub fresh: Vec<Window>,
    /// Higher in each later batch of its feeder.
    pub number: u64,
    /// How many marks it has, if it compares in bulk.
    pub bulk_marks: usize,
}

impl PendingAcks {
    /// Whether the batch has a mark for each of these totals, and so for each window with new readings.
    fn is_covered_by(&self, batch: &Batch) -> bool {
        let marked = batch.marks.iter().map(|mark| (mark.window, mark.readings));
        let has_totals = |window| self.totals.binary_search_by_key(window, |(window, _)| *window).is_ok();
        self.feeder == batch.feeder
            && marked.eq(self.totals.iter().map(|(window, totals)| (*window, totals.readings)))
            && self.fresh.iter().all(has_totals)
    }
}

/// How far a copy is behind with its answers.
#[derive(Clone, Copy)]
pub struct Standing {
    /// Those that were sent in bulk.
    pub owed_marks: usize,
    /// A commit with it is [`OVERDUE`].
    pub is_stalled: bool,
}

pub struct InFlight {
    id: u64,
    pub peer: u16,
    left: Mono,
    ticket: Ticket,
    pub pending: Vec<PendingAcks>,
    acks: usize,
    /// The copy's answer.
    pub comparison: Option<Comparison>,
    /// The copy has answered a later commit, and answers come in order.
    passed_over: bool,
}

/// The copy's side: an answer that waits for its own disk.
struct Answer {
    ticket: Ticket,
    to: NodeId,
    message: CopyMessage,
}

pub struct Replication {
    boot: u64,
    next_id: u64,
    /// When [`Self::send_batches`] was last called.
    sent_at: Mono,
    unsent: BTreeMap<u16, (Vec<Batch>, Vec<PendingAcks>)>,
    in_flight: VecDeque<InFlight>,
    answers: VecDeque<Answer>,
    /// For each peer, when the oldest commit left that it has not answered.
    silent_since: BTreeMap<u16, Mono>,
    /// For each peer, the bulk marks of what is unsent or in flight.
    owed_marks: BTreeMap<u16, usize>,
    /// The boot in which each copy last answered.
    pub copy_boots: BTreeMap<u16, u64>,
}

impl Replication {
    pub fn new(boot: u64) -> Self {
        let (unsent, in_flight, answers, silent_since, owed_marks, copy_boots) = Default::default();
        // Ids start at random, so that an answer to an earlier boot matches nothing.
        Self {
            boot,
            next_id: boot,
            sent_at: Mono(0),
            unsent,
            in_flight,
            answers,
            silent_since,
            owed_marks,
            copy_boots,
        }
    }

    pub fn add(&mut self, peer: u16, batch: Batch, pending: PendingAcks) {
        debug_assert!(pending.is_covered_by(&batch), "the copy must compare all that is acked or published");
        *self.owed_marks.entry(peer).or_default() += pending.bulk_marks;
        let (batches, all_pending) = self.unsent.entry(peer).or_default();
        batches.push(batch);
        all_pending.push(pending);
    }

    pub fn standing(&self, peer: u16) -> Standing {
        Standing {
            owed_marks: self.owed_marks.get(&peer).copied().unwrap_or(0),
            is_stalled: self.stalled(self.sent_at).contains(&peer),
        }
    }

    pub fn has_unsent(&self) -> bool {
        !self.unsent.is_empty()
    }

    pub fn owes_answers(&self) -> bool {
        !self.answers.is_empty()
    }

    /// Sends what has been added. `ticket` is the commit that will put it on this gateway's disk.
    pub fn send_batches(&mut self, now: Mono, ticket: Ticket, out: &mut Outbox) {
        let follows = self.in_flight.back().is_none_or(|last| last.ticket <= ticket);
        debug_assert!(follows, "a later batch can't be on the disk before an earlier one");
        self.sent_at = now;
        for (peer, (batches, pending)) in std::mem::take(&mut self.unsent) {
            self.next_id = self.next_id.wrapping_add(1);
            let id = self.next_id;
            out.send(
                Role::Gateway.node(peer),
                Message::Copy(CopyMessage::Copy { id, boot: self.boot, batches }),
            );
            self.in_flight.push_back(InFlight {
                id,
                peer,
                left: now,
                ticket,
                acks: pending.iter().map(|it| it.receipts.count()).sum(),
                pending,
                comparison: None,
                passed_over: false,
            });
            self.silent_since.entry(peer).or_insert(now);
        }
    }

    pub fn on_copied(&mut self, peer: u16, id: u64, comparison: Comparison) {
        let Some(sent) = self.in_flight.iter_mut().find(|sent| (sent.peer, sent.id) == (peer, id)) else {
            return;
        };
        sent.comparison = Some(comparison);
        let left = sent.left;
        for earlier in self.in_flight.iter_mut().filter(|it| it.peer == peer && it.left < left) {
            earlier.passed_over = earlier.comparison.is_none();
        }
        match self
            .in_flight
            .iter()
            .find(|later| later.peer == peer && later.left > left && later.comparison.is_none())
        {
            Some(later) => self.silent_since.insert(peer, later.left),
            None => self.silent_since.remove(&peer),
        };
    }

    pub fn answer_after(&mut self, ticket: Ticket, to: NodeId, id: u64, comparison: Comparison) {
        let message = CopyMessage::Copied { id, comparison };
        if self.answers.len() == MOST_ANSWERS {
            self.answers.pop_front();
        }
        self.answers.push_back(Answer { ticket, to, message });
    }

    pub fn send_answers(&mut self, committed: Ticket, out: &mut Outbox) {
        while let Some(answer) = self.answers.pop_front_if(|answer| answer.ticket <= committed) {
            out.send(answer.to, Message::Copy(answer.message));
        }
    }

    /// A commit that is on both disks.
    pub fn take_saved(&mut self, committed: Ticket) -> Option<InFlight> {
        let index =
            self.in_flight.iter().position(|sent| sent.ticket <= committed && sent.comparison.is_some());
        self.remove(index?)
    }

    pub fn overdue(&mut self, now: Mono) -> Option<InFlight> {
        let mut acks = 0;
        let index =
            self.in_flight.iter().take_while(|sent| now.since(sent.left) > OVERDUE).position(|sent| {
                acks += sent.acks;
                sent.passed_over || acks > MOST_OVERDUE_ACKS || now.since(sent.left) > LONGEST_COMMIT
            });
        self.remove(index?)
    }

    fn remove(&mut self, index: usize) -> Option<InFlight> {
        let sent = self.in_flight.remove(index)?;
        *self.owed_marks.entry(sent.peer).or_default() -=
            sent.pending.iter().map(|it| it.bulk_marks).sum::<usize>();
        Some(sent)
    }

    /// The peers of commits that are overdue, whichever disk they wait for.
    pub fn stalled(&self, now: Mono) -> impl Iterator<Item = u16> {
        let overdue = self.in_flight.iter().take_while(move |sent| now.since(sent.left) > OVERDUE);
        overdue.map(|sent| sent.peer).sorted_unstable().dedup()
    }

    /// Peers that owe an answer. One that is no longer sent anything is forgiven once its commits are given up.
    pub fn unreachable(&mut self, now: Mono) -> Vec<u16> {
        self.silent_since.retain(|peer, _| self.in_flight.iter().any(|sent| sent.peer == *peer));
        let silent = self.silent_since.iter().filter(|(_, since)| now.since(**since) > UNREACHABLE_AFTER);
        silent.map(|(peer, _)| *peer).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Mono {
        Mono(seconds * 1_000_000)
    }

    /// Commits 1 and 2, which left for gateway 7 at 0 s and 1 s.
    fn two_commits() -> Replication {
        let mut replication = Replication::new(0);
        for second in 0..2 {
            replication.unsent.insert(7, Default::default());
            replication.send_batches(at(second), Ticket(1), &mut Outbox::default());
        }
        replication
    }

    #[test]
    fn a_slow_commit_still_completes() {
        let mut replication = two_commits();
        assert!(replication.overdue(at(12)).is_none());
        replication.on_copied(7, 1, Comparison::default());
        assert_eq!(replication.take_saved(Ticket(1)).map(|sent| sent.id), Some(1));
        assert_eq!(replication.overdue(at(32)).map(|sent| sent.id), Some(2));
    }

    #[test]
    fn a_commit_that_was_passed_over_is_given_up() {
        let mut replication = two_commits();
        replication.on_copied(7, 2, Comparison::default());
        assert_eq!(replication.overdue(at(6)).map(|sent| sent.id), Some(1));
        assert!(replication.overdue(at(6)).is_none(), "the second waits for its own disk");
    }
}
