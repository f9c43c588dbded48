//! The listeners that wait for a command, in groups that are served alike.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::message::control::Listener;
use smallvec::SmallVec;

use super::audience::List;
use super::thrift::Thrift;
use super::throttle::News;
use crate::subscriptions::SLOWEST;

/// Round trips that differ by less than this may share a group.
const BAND_MS: u8 = 8;

/// What listeners have in common if they are owed the same copies by the same time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Group {
    round_trip_ms: Reverse<u8>,
    pub is_second: bool,
    partner: Option<u16>,
    pub thrift: Thrift,
}

impl Group {
    /// Those who would go without a command, had they not greeted. No listener is of this group otherwise.
    pub const GREETED: Self =
        Self { round_trip_ms: Reverse(SLOWEST), is_second: false, partner: None, thrift: Thrift::None };

    pub fn of(listener: &Listener, thrift: Thrift) -> Self {
        let round_trip_ms = Reverse(listener.round_trip_ms.min(SLOWEST) / BAND_MS * BAND_MS);
        Self { round_trip_ms, is_second: !listener.is_first, partner: listener.partner, thrift }
    }

    /// Whether another relay serves them too, and is not one of these.
    pub fn is_shared(self, absent: &[u16]) -> bool {
        self.partner.is_some_and(|partner| !absent.contains(&partner))
    }

    /// Whether they are concentrators, or others of which little is known, that the other relay serves first.
    pub fn may_have_had_it(self) -> bool {
        self.is_second && self.partner.is_none() && self.round_trip_ms.0 == SLOWEST / BAND_MS * BAND_MS
    }

    /// How much later than to the slowest link a copy may leave, and arrive as soon.
    pub fn slack(self) -> Duration {
        Duration::from_millis(u64::from(SLOWEST - self.round_trip_ms.0) / 2)
    }
}

/// By when the first of some copies should leave, and why.
#[derive(Clone, Copy)]
pub struct Due {
    pub by: Mono,
    /// How much later the last may, if they are for a whole group.
    pub spread: Duration,
    pub news: News,
    /// Whether the other relay sends it to them first.
    pub is_second_copy: bool,
}

/// One group's listeners, served in a circle. So the next is always the one that has waited longest.
pub struct Queue {
    pub group: Group,
    members: List,
    next: usize,
    /// Runs of those that are owed a copy, from `next` on. They have no member twice.
    owed: SmallVec<[(Due, usize); 4]>,
}

impl Queue {
    /// It takes at least one. Nobody is owed anything yet.
    pub fn new(group: Group, members: List) -> Self {
        Self { group, members, next: 0, owed: SmallVec::new() }
    }

    pub fn len(&self) -> usize {
        self.members.len()
    }

    pub fn backlog(&self) -> usize {
        self.owed.iter().map(|(_, copies)| copies).sum()
    }

    pub fn due(&self) -> Option<Due> {
        self.owed.first().map(|(due, _)| *due)
    }

    /// Goes on where the same group's queue for an older command stopped. Its list may have been another.
    pub fn succeed(&mut self, old: &Self) {
        let mut room = self.len();
        let fitting = old.owed.iter().map(|&(due, copies)| {
            let copies = copies.min(room);
            room -= copies;
            (due, copies)
        });
        self.owed = fitting.filter(|(_, copies)| *copies > 0).collect();
        self.next = old.next % self.len();
    }

    /// Every member is owed a copy by then, if not sooner.
    pub fn owe_all(&mut self, new: Due) {
        for (due, _) in &mut self.owed {
            *due = Due {
                by: due.by.min(new.by),
                spread: due.spread.min(new.spread),
                news: due.news.max(new.news),
                is_second_copy: due.is_second_copy && new.is_second_copy,
            };
        }
        let served = self.len() - self.backlog();
        self.owed.extend((served > 0).then_some((new, served)));
    }

    pub fn put_off_second_copies(&mut self, until: Mono) {
        self.owed
            .iter_mut()
            .filter(|(due, _)| due.is_second_copy)
            .for_each(|(due, _)| due.by = due.by.max(until));
    }

    /// The next few that are owed a copy, as a place in the list.
    pub fn take(&mut self, most: usize) -> (List, Range<usize>) {
        let count = most.min(self.owed[0].1).min(self.len() - self.next);
        let start = self.next;
        self.next = (self.next + count) % self.len();
        let (due, copies) = &mut self.owed[0];
        (due.by, *copies) = (due.by + due.spread * count as u32 / self.members.len() as u32, *copies - count);
        self.owed.retain(|(_, copies)| *copies > 0);
        (Arc::clone(&self.members), start..start + count)
    }
}
