//! When another node made a message, by the receiver's monotonic clock.
//!
//! Two nodes' cluster times may differ by as much as a round trip takes. So a message states two lower bounds of its
//! date, and the receiver takes the later. One is in cluster time, and widens while the coordinators are away. The other is
//! the receiver's own clock as the sender has last heard it, and needs no coordinator.

use std::collections::BTreeMap;

use nordlicht_wire::drift;
use serde::{Deserialize, Serialize};

use crate::time::TimeBounds;
use crate::{ClusterTime, Mono, NodeId};

/// A message was made no earlier than this.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Made {
    pub earliest: ClusterTime,
    /// A boot of the receiver, and the least that its clock showed.
    pub by_receiver: Option<(u64, Mono)>,
}

impl Made {
    /// For a sender that states only its cluster time.
    pub fn at(earliest: ClusterTime) -> Self {
        Self { earliest, by_receiver: None }
    }

    /// On the clock of the receiver's `boot`, which shows `now` while cluster time is within `time`.
    pub(super) fn on_clock(self, boot: u64, now: Mono, time: TimeBounds) -> Mono {
        let by_receiver = self.by_receiver.filter(|(of, _)| *of == boot).map_or(Mono(0), |(_, at)| at);
        time.no_later_than(self.earliest, now).max(by_receiver).min(now)
    }
}

/// Another node's clock showed `theirs` before this node's showed `ours`.
#[derive(Clone, Copy, Debug)]
struct Heard {
    boot: u64,
    theirs: Mono,
    ours: Mono,
}

impl Heard {
    fn at_least(self, now: Mono) -> Mono {
        Mono(self.theirs.0.saturating_add(drift::at_least(now.since(self.ours).as_micros() as u64)))
    }
}

/// The clocks of the nodes that date this node's messages.
#[derive(Debug, Default)]
pub(super) struct Receivers(BTreeMap<NodeId, Heard>);

impl Receivers {
    pub fn hear(&mut self, now: Mono, from: NodeId, boot: u64, sent: Mono) {
        if self.0.get(&from).is_none_or(|known| known.boot != boot || known.at_least(now) < sent) {
            self.0.insert(from, Heard { boot, theirs: sent, ours: now });
        }
    }

    pub fn date(&self, now: Mono, earliest: ClusterTime, to: NodeId) -> Made {
        Made { earliest, by_receiver: self.0.get(&to).map(|heard| (heard.boot, heard.at_least(now))) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Role;

    #[test]
    fn a_message_is_dated_by_the_better_bound_and_never_by_another_boots_clock() {
        let (receiver, mut receivers) = (Role::Aggregator.node(0), Receivers::default());
        receivers.hear(Mono(50), receiver, 7, Mono(9_000_000));
        receivers.hear(Mono(400_050), receiver, 7, Mono(9_100_000));
        let made = receivers.date(Mono(499_050), ClusterTime(70_000_000), receiver);
        let dated = |boot, latest| {
            let time = TimeBounds { earliest: ClusterTime(0), latest: ClusterTime(latest) };
            made.on_clock(boot, Mono(10_000_000), time).0
        };
        assert_eq!([dated(7, 75_000_000), dated(8, 75_000_000)], [9_498_000, 5_000_000]);
        assert_eq!([dated(7, 70_100_000), dated(7, 60_000_000)], [9_900_000, 10_000_000]);
    }
}
