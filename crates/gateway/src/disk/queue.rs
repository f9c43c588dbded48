//! The reads that wait for one of the reading threads. None is done twice over, or for an asker that has given up.

use std::collections::VecDeque;
use std::time::Duration;

use nordlicht_core::message::copy::Purpose;
use nordlicht_core::message::query::QueryMessage;
use nordlicht_core::{Message, Mono, Role};

use super::sealed::GIVE_UP_AFTER;
use super::{Done, Read};
use crate::replication::fetcher::PAGE_TIMEOUT;

/// Each of these leaves a refusal the time to reach the aggregator, which waits for 10 s and for 2 s.
const QUERY_WAITS: Duration = Duration::from_secs(9);
const FOLLOWER_WAITS: Duration = Duration::from_millis(1800);
/// An aggregator repeats its question at least every 8 s.
const COUNT_WAITS: Duration = Duration::from_secs(10);

/// Each kind has a thread, so that none waits behind another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Looks,
    Recalls,
    Repairs,
    Listings,
    Counts,
    Followers,
    Queries,
}

impl Kind {
    pub const ALL: [Self; 7] = [
        Self::Looks,
        Self::Recalls,
        Self::Repairs,
        Self::Listings,
        Self::Counts,
        Self::Followers,
        Self::Queries,
    ];
}

impl Read {
    pub fn kind(&self) -> Kind {
        match self {
            Self::Look(_) => Kind::Looks,
            Self::Recall(_) => Kind::Recalls,
            Self::Page { to, .. } if to.role == Role::Aggregator => Kind::Queries,
            Self::Page { .. } | Self::Lacking(..) | Self::Piece { .. } => Kind::Repairs,
            Self::Offer { .. } | Self::Compare { .. } => Kind::Listings,
            Self::Recount { .. } => Kind::Counts,
            Self::Tail { .. } => Kind::Followers,
        }
    }

    /// Whether this one makes an `earlier` one needless that has not begun. Askers repeat these until they have an answer.
    fn replaces(&self, earlier: &Self) -> bool {
        let alike = |a: &Purpose, b: &Purpose| match (a, b) {
            (Purpose::HandOver { .. }, Purpose::HandOver { .. }) => true,
            (Purpose::Seal { attempt: a }, Purpose::Seal { attempt: b }) => a == b,
            _ => false,
        };
        match (self, earlier) {
            (Self::Offer { to: a, purpose, .. }, Self::Offer { to: b, purpose: other, .. })
            | (Self::Compare { from: a, purpose, .. }, Self::Compare { from: b, purpose: other, .. }) => {
                a == b && alike(purpose, other)
            }
            (Self::Recount { to: a, question }, Self::Recount { to: b, question: other }) => {
                a == b && question == other
            }
            (Self::Piece { to: a, file, offset, .. }, Self::Piece { to: b, file: other, offset: at, .. }) => {
                (a, file, offset) == (b, other, at)
            }
            _ => false,
        }
    }

    /// For how long it may wait to begin.
    fn patience(&self) -> Duration {
        match self {
            Self::Page { to, .. } if to.role == Role::Aggregator => QUERY_WAITS,
            Self::Page { .. } | Self::Lacking(..) => PAGE_TIMEOUT,
            Self::Piece { .. } => GIVE_UP_AFTER,
            Self::Tail { .. } => FOLLOWER_WAITS,
            Self::Recount { .. } => COUNT_WAITS,
            Self::Look(_) | Self::Recall(_) | Self::Offer { .. } | Self::Compare { .. } => Duration::MAX,
        }
    }

    /// Only an aggregator's client is told. Other askers just ask again.
    fn refusal(&self) -> Option<Done> {
        let (&Self::Page { to, id, .. } | &Self::Tail { to, id, .. }) = self else { return None };
        let refusal =
            QueryMessage::Failed { id, cause: "has no time for this query; try again later".into() };
        (to.role == Role::Aggregator).then_some(Done::Send(to, Message::Query(refusal)))
    }
}

/// In the order of their first coming, each with when it last came.
#[derive(Default)]
pub struct Queue(VecDeque<(Read, Mono)>);

impl Queue {
    pub fn push(&mut self, read: Read, came: Mono) {
        match self.0.iter_mut().find(|(earlier, _)| read.replaces(earlier)) {
            Some(earlier) => *earlier = (read, came),
            None => self.0.push_back((read, came)),
        }
    }

    /// Drops the reads that have waited for too long. Returns what their askers are told.
    pub fn drop_overdue(&mut self, now: Mono) -> Vec<Done> {
        let mut refusals = Vec::new();
        self.0.retain(|(read, came)| {
            let is_overdue = now.since(*came) > read.patience();
            refusals.extend(is_overdue.then(|| read.refusal()).flatten());
            !is_overdue
        });
        refusals
    }

    pub fn pop(&mut self) -> Option<Read> {
        self.0.pop_front().map(|(read, _)| read)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_core::message::query::Recount;
    use nordlicht_wire::Window;

    use super::*;

    fn at(seconds: u64) -> Mono {
        Mono(seconds * 1_000_000)
    }

    #[test]
    fn offers_that_are_repeated_faster_than_they_are_compared_do_not_pile_up() {
        let mut queue = Queue::default();
        for (id, peer) in (0..300).zip([1, 2].into_iter().cycle()) {
            for purpose in [Purpose::HandOver { id, boot: 0, map_version: 0 }, Purpose::Seal { attempt: 7 }] {
                queue.push(
                    Read::Compare { from: Role::Gateway.node(peer), purpose, spans: Vec::new() },
                    at(0),
                );
            }
        }
        let done = std::iter::from_fn(|| queue.pop()).map(|read| match read {
            Read::Compare { from, purpose: Purpose::HandOver { id, .. }, .. } => (from.index, id),
            Read::Compare { from, purpose: Purpose::Seal { attempt }, .. } => (from.index, attempt),
            _ => unreachable!(),
        });
        assert_eq!(Vec::from_iter(done), [(1, 298), (1, 7), (2, 299), (2, 7)]);
    }

    #[test]
    fn a_count_waits_once_however_often_it_is_asked_for_and_only_while_it_is() {
        let mut queue = Queue::default();
        for (span, seconds) in [(1, 0), (2, 0), (2, 1), (2, 3), (2, 7), (2, 15)] {
            let question = Recount { span, ..Recount::default() };
            queue.push(Read::Recount { to: Role::Aggregator.node(0), question }, at(seconds));
        }
        assert!(queue.drop_overdue(at(20)).is_empty());
        assert!(matches!(queue.pop(), Some(Read::Recount { question: Recount { span: 2, .. }, .. })));
        assert!(queue.is_empty());
    }

    #[test]
    fn a_query_that_has_waited_for_too_long_is_refused_and_not_read() {
        let mut queue = Queue::default();
        for id in [0, 5] {
            let (to, windows) = (Role::Aggregator.node(0), Window(0)..Window(1));
            queue.push(
                Read::Page { to, id, feeders: vec![0], windows, cursor: 0, seat: None, damaged: 0 },
                at(id),
            );
        }
        let refusals = queue.drop_overdue(at(10));
        assert!(matches!(refusals[..], [Done::Send(_, Message::Query(QueryMessage::Failed { id: 0, .. }))]));
        assert!(matches!(queue.pop(), Some(Read::Page { id: 5, .. })) && queue.is_empty());
    }
}
