//! For which windows this aggregator is sure to know who is enrolled.
//!
//! An enrolment counts from 2 s after it was made, or later. So a roster that other nodes still had at some time
//! is right for a second more, however long their word took to get here. Coordinators need not be up for that.

use std::collections::BTreeMap;
use std::time::Duration;

use nordlicht_core::{Mono, NodeId};
use nordlicht_wire::Window;

use crate::completeness::Completeness;

const RIGHT_FOR_WINDOWS: u64 = 5;
/// Longer than the time between a node's reports.
const DOUBT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Headcount {
    /// The last window in which another node had no newer roster.
    confirmed: Option<Window>,
    /// The same for each node.
    by_node: BTreeMap<NodeId, Window>,
    /// A newer version that some node has, and when it last said so.
    newer: Option<(u64, Mono)>,
}

impl Headcount {
    /// Another node had roster `theirs` in `window`.
    pub fn on_report(&mut self, now: Mono, from: NodeId, ours: u64, (theirs, window): (u64, Window)) {
        if theirs > ours {
            // Those that have confirmed ours since this node did may have been cut off together with this one.
            let until = self.by_node.get(&from).copied().unwrap_or_default();
            self.confirmed = Some(self.confirmed.map_or(until, |confirmed| confirmed.min(until)));
            self.newer = Some((theirs, now));
            return;
        }
        self.by_node.insert(from, window);
        if self.newer.is_none_or(|(newer, heard)| newer <= ours || now.since(heard) > DOUBT) {
            self.confirmed = self.confirmed.max(Some(window));
        }
    }

    pub fn completeness(&self, now: Window) -> Completeness {
        let until = self.confirmed.map(|window| window.plus(RIGHT_FOR_WINDOWS));
        Completeness {
            until: until.filter(|until| *until <= now).unwrap_or(Window::NEVER),
            ..Completeness::ALL
        }
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_core::Role;

    use super::*;

    const NEAR: NodeId = Role::Relay.node(0);
    const FAR: NodeId = Role::Relay.node(1);

    #[test]
    fn reports_that_queued_during_a_pause_vouch_only_for_their_own_time() {
        let (mut headcount, woken) = (Headcount::default(), Mono(9_000_000));
        headcount.on_report(Mono(0), NEAR, 1, (1, Window(100)));
        assert_eq!(headcount.completeness(Window(101)), Completeness::ALL);

        headcount.on_report(woken, NEAR, 1, (1, Window(102)));
        headcount.on_report(woken, NEAR, 1, (2, Window(103)));
        headcount.on_report(woken, FAR, 1, (1, Window(144)));
        assert_eq!(
            headcount.completeness(Window(145)).until,
            Window(107),
            "a node that lags too proves nothing"
        );

        headcount.on_report(woken, NEAR, 2, (2, Window(145)));
        assert_eq!(headcount.completeness(Window(145)), Completeness::ALL);
    }

    #[test]
    fn a_node_that_was_cut_off_too_vouches_for_nothing() {
        for (heard_before, until) in [(true, Window(105)), (false, Window(5))] {
            let mut headcount = Headcount::default();
            if heard_before {
                headcount.on_report(Mono(0), FAR, 1, (1, Window(100)));
            }
            headcount.on_report(Mono(9_000_000), NEAR, 1, (1, Window(145)));
            headcount.on_report(Mono(9_000_000), FAR, 1, (2, Window(145)));
            assert_eq!(headcount.completeness(Window(145)).until, until);
        }
    }
}
