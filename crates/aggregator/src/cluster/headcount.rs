//! For which windows this aggregator is sure to know who is enrolled.
//!
//! An enrolment counts from 2 s after it was made, or later. So a roster that other nodes still had at some time
//! is right for a second more, however long their word took to get here. Coordinators need not be up for that.
//!
//! Nodes that are cut off together prove nothing to each other. So the word must come from half of the coordinators,
//! from every other aggregator, or from [`is_most_of_cluster`]. An enrolment is made only once most coordinators are
//! ready for it, and a member of each of the other two has been warned of it, or else this aggregator.
//!
//! No node has an enrolment whose entry is slow to commit. So those that are ready or warned say since when.

use std::collections::BTreeMap;
use std::time::Duration;

use nordlicht_core::message::lease::Voters;
use nordlicht_core::message::member::{Report, RosterHeld};
use nordlicht_core::message::roster::LEAD_WINDOWS;
use nordlicht_core::vouching::{aggregators_can_vouch, is_most_of_cluster};
use nordlicht_core::{ClusterMap, Mono, NodeId, Role};
use nordlicht_wire::Window;

const RIGHT_FOR_WINDOWS: u64 = 5;
/// The last of several reports takes longer to come than the first.
const WIDELY_RIGHT_FOR_WINDOWS: u64 = LEAD_WINDOWS - 1;
/// Longer than the time between a node's reports.
const DOUBT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Headcount {
    /// Set while this aggregator itself is warned of an enrolment.
    pub warned_since: Option<Window>,
    voters: Voters,
    /// The last window in which another node had no newer roster.
    confirmed: Option<Window>,
    /// The same for each node.
    by_node: BTreeMap<NodeId, Window>,
    /// The last window for which enough of them have said so.
    widely: Option<Window>,
    /// A newer version that some node has, and when it last said so.
    newer: Option<(u64, Mono)>,
    /// Each coordinator's last word: its roster, its time, and since when it was ready for an enrolment.
    coordinators: BTreeMap<NodeId, (u64, Window, Option<Window>)>,
    /// An enrolment that is under way may count from here on.
    open_from: Option<Window>,
}

impl Headcount {
    pub fn on_report(&mut self, now: Mono, map: &ClusterMap, (me, from): (NodeId, NodeId), report: &Report) {
        let (ours, Some(RosterHeld { version: theirs, window })) = (map.roster_version, report.roster) else {
            return;
        };
        let warned_since = report.enrolment_ready.filter(|_| from.role != Role::Coordinator);
        self.on_roster(now, from, ours, (theirs, warned_since.map_or(window, |since| since.min(window))));
        if self.widely < Some(window.minus(2)) {
            self.widely = Some(self.widely_confirmed(me, map, window));
        }
        // One that is replaying its log takes back nothing that it has said.
        if from.role == Role::Coordinator && theirs >= ours {
            self.coordinators.insert(from, (theirs, window, report.enrolment_ready));
        }
        self.coordinators.retain(|node, (version, ..)| *version >= ours && map.nodes.contains_key(node));
        let unready_at = |voter| {
            let (_, at, ready) = self.coordinators.get(&Role::Coordinator.node(voter))?;
            ready.is_none().then_some(*at)
        };
        let closed_until = self.voters.majority(unready_at);
        let ready = self.coordinators.values().filter_map(|(.., ready)| *ready);
        let earliest = ready.filter(|since| Some(*since) > closed_until).min();
        self.open_from = earliest.map(|since| since.plus(LEAD_WINDOWS - 1));
    }

    fn widely_confirmed(&self, me: NodeId, map: &ClusterMap, newest: Window) -> Window {
        let confirmed = |node| self.by_node.get(&node).copied().unwrap_or_default();
        let others = map.with_role(Role::Aggregator).filter(|(node, _)| *node != me);
        let aggregators = others.map(|(node, _)| confirmed(node)).min().unwrap_or(newest);
        let aggregators = if aggregators_can_vouch(map) { aggregators } else { Window(0) };
        let by_coordinators =
            self.voters.half(|it| Some(confirmed(Role::Coordinator.node(it)))).unwrap_or_default();
        let known = by_coordinators.max(aggregators).max(self.widely.unwrap_or_default());
        let mut later = (0..WIDELY_RIGHT_FOR_WINDOWS).map(|back| newest.minus(back)).filter(|it| *it > known);
        later.find(|it| is_most_of_cluster(map, |node| self.by_node.get(&node) >= Some(it))).unwrap_or(known)
    }

    /// Most coordinators had no newer map in this window. They say so more often than they report.
    pub fn on_current(&mut self, window: Window, voters: &Voters) {
        self.voters.clone_from(voters);
        self.widely = self.widely.max(Some(window));
    }

    /// Another node had roster `theirs` in `window`.
    fn on_roster(&mut self, now: Mono, from: NodeId, ours: u64, (theirs, window): (u64, Window)) {
        if theirs > ours {
            // Those that have confirmed ours since this node did may have been cut off together with this one.
            let until = self.by_node.get(&from).copied().max(self.widely).unwrap_or_default();
            self.confirmed = Some(self.confirmed.map_or(until, |confirmed| confirmed.min(until)));
            self.newer = Some((theirs, now));
            return;
        }
        self.by_node.insert(from, window);
        if self.newer.is_none_or(|(newer, heard)| newer <= ours || now.since(heard) > DOUBT) {
            self.confirmed = self.confirmed.max(Some(window));
        }
    }

    /// The first window for which it may have missed an enrolment, if that has begun by `now`. Otherwise [`Window::NEVER`].
    pub fn sure_until(&self, now: Window) -> Window {
        let until = self.confirmed.map(|window| window.plus(RIGHT_FOR_WINDOWS));
        let widely = self.widely.map(|window| window.plus(WIDELY_RIGHT_FOR_WINDOWS));
        until
            .into_iter()
            .chain(widely)
            .chain(self.open_from)
            .chain(self.warned_since.map(|since| since.plus(LEAD_WINDOWS - 1)))
            .min()
            .filter(|until| *until <= now)
            .unwrap_or(Window::NEVER)
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_core::{NodeInfo, NodeState, Settings};

    use super::*;

    const ME: NodeId = Role::Aggregator.node(0);
    const NEAR: NodeId = Role::Relay.node(0);
    const FAR: NodeId = Role::Relay.node(1);

    fn of_three_voters() -> Headcount {
        Headcount { voters: Voters { current: vec![0, 1, 2], ..Voters::default() }, ..Headcount::default() }
    }

    #[test]
    fn reports_that_queued_during_a_pause_vouch_only_for_their_own_time() {
        let (mut headcount, woken) = (Headcount::default(), Mono(9_000_000));
        headcount.on_roster(Mono(0), NEAR, 1, (1, Window(100)));
        assert_eq!(headcount.sure_until(Window(101)), Window::NEVER);

        headcount.on_roster(woken, NEAR, 1, (1, Window(102)));
        headcount.on_roster(woken, NEAR, 1, (2, Window(103)));
        headcount.on_roster(woken, FAR, 1, (1, Window(144)));
        assert_eq!(headcount.sure_until(Window(145)), Window(107), "a node that lags too proves nothing");

        headcount.on_roster(woken, NEAR, 2, (2, Window(145)));
        assert_eq!(headcount.sure_until(Window(145)), Window::NEVER);
    }

    #[test]
    fn a_node_that_was_cut_off_too_vouches_for_nothing() {
        for (heard_before, until) in [(true, Window(105)), (false, Window(5))] {
            let mut headcount = Headcount::default();
            if heard_before {
                headcount.on_roster(Mono(0), FAR, 1, (1, Window(100)));
            }
            headcount.on_roster(Mono(9_000_000), NEAR, 1, (1, Window(145)));
            headcount.on_roster(Mono(9_000_000), FAR, 1, (2, Window(145)));
            assert_eq!(headcount.sure_until(Window(145)), until);
        }
    }

    #[test]
    fn a_node_that_is_first_heard_with_a_newer_roster_casts_no_doubt_on_what_the_coordinators_have_confirmed()
    {
        let mut headcount = Headcount::default();
        headcount.on_current(Window(140), &Voters::default());
        headcount.on_roster(Mono(0), FAR, 1, (2, Window(145)));
        assert_eq!(headcount.sure_until(Window(146)), Window(145));
    }

    /// Three nodes of each role, in three sites.
    fn three_sites() -> ClusterMap {
        let info = |index: u16| {
            let peer = ([127, 0, 0, 1], 1).into();
            NodeInfo { peer, public: None, site: index.to_string(), state: NodeState::Up }
        };
        let roles = [Role::Coordinator, Role::Aggregator, Role::Relay, Role::Gateway].into_iter();
        let nodes = roles.flat_map(|role| (0..3).map(move |index| (role.node(index), info(index)))).collect();
        let (settings, (placements, owners)) = (Settings::new(1, Default::default()), Default::default());
        ClusterMap { version: 1, nodes, placements, owners, roster_version: 1, settings }
    }

    #[test]
    fn a_warning_ends_the_word_of_this_aggregator_or_of_another_node() {
        for role in [Role::Gateway, Role::Aggregator] {
            let (map, mut headcount, mut report) = (three_sites(), of_three_voters(), Report::default());
            for window in 100..120 {
                report.roster = Some(RosterHeld { version: 1, window: Window(window) });
                let mut warned = report.clone();
                warned.enrolment_ready = Some(Window(105));
                headcount.on_report(Mono(0), &map, (ME, role.node(1)), &warned);
                headcount.on_report(Mono(0), &map, (ME, role.node(2)), &report);
            }
            assert!((Window(112)..=Window(114)).contains(&headcount.sure_until(Window(120))));
            headcount.warned_since = Some(Window(101));
            assert_eq!(headcount.sure_until(Window(120)), Window(110));
        }
    }

    #[test]
    fn a_coordinator_that_does_not_vote_vouches_for_nothing() {
        let (mut map, mut headcount, mut report) = (three_sites(), of_three_voters(), Report::default());
        let [voter, learner] = [2, 3].map(|index| Role::Coordinator.node(index));
        map.nodes.insert(learner, map.nodes[&voter].clone());
        report.roster = Some(RosterHeld { version: 1, window: Window(100) });
        [voter, learner].into_iter().for_each(|from| headcount.on_report(Mono(0), &map, (ME, from), &report));
        assert_eq!(headcount.sure_until(Window(100)), Window(9));
    }

    #[test]
    fn it_takes_most_coordinators_every_other_aggregator_or_most_gateways_to_vouch() {
        let (map, mut headcount) = (three_sites(), of_three_voters());
        let mut hear = |nodes: &[NodeId], window| {
            let roster = Some(RosterHeld { version: 1, window: Window(window) });
            let report = Report { roster, ..Report::default() };
            nodes.iter().for_each(|from| headcount.on_report(Mono(0), &map, (ME, *from), &report));
            headcount.sure_until(Window(window))
        };
        let [first, second] = [Role::Coordinator, Role::Aggregator].map(|role| [role.node(1), role.node(2)]);
        assert_eq!(hear(&first, 100), Window::NEVER);
        assert_eq!(hear(&[NEAR, FAR, first[0], second[0]], 150), Window(109));
        assert_eq!(hear(&second, 151), Window::NEVER, "the coordinators need not be up");
        assert_eq!(hear(&[NEAR, FAR, Role::Gateway.node(0)], 200), Window(160));
        assert_eq!(hear(&[0, 1].map(|index| Role::Gateway.node(index)), 201), Window::NEVER);
    }

    #[test]
    fn an_enrolment_that_is_slow_to_commit_leaves_the_count_open_from_when_it_may_begin() {
        let peer = ([127, 0, 0, 1], 1).into();
        let info = NodeInfo { peer, public: None, site: String::new(), state: NodeState::Up };
        let nodes = (0..3).map(|index| (Role::Coordinator.node(index), info.clone())).collect();
        let (settings, (placements, owners)) = (Settings::new(1, Default::default()), Default::default());
        let mut map = ClusterMap { version: 1, nodes, placements, owners, roster_version: 1, settings };
        let mut headcount = of_three_voters();
        let mut hear_from = |map: &ClusterMap, theirs: &ClusterMap, from, window, ready: Option<u64>| {
            let roster = Some(RosterHeld { version: theirs.roster_version, window: Window(window) });
            let report = Report { roster, enrolment_ready: ready.map(Window), ..Report::default() };
            headcount.on_report(Mono(0), map, (ME, Role::Coordinator.node(from)), &report);
            headcount.sure_until(Window(window))
        };
        let mut hear = |map: &ClusterMap, from, window, ready| hear_from(map, map, from, window, ready);
        assert_eq!(hear(&map, 0, 105, Some(100)), Window::NEVER);
        assert_eq!(hear(&map, 1, 130, None), Window(109), "it may lag, and the third be ready");
        assert_eq!(hear(&map, 2, 131, None), Window::NEVER, "it was refused, or can't begin yet");
        let replaying = ClusterMap { roster_version: 0, ..map.clone() };
        assert_eq!(hear_from(&map, &replaying, 1, 132, None), Window::NEVER, "a restart takes back no word");
        let mut hear = |map: &ClusterMap, from, window, ready| hear_from(map, map, from, window, ready);
        assert_eq!(hear(&map, 2, 150, Some(140)), Window(109));
        map.roster_version = 2;
        assert_eq!(hear(&map, 1, 151, None), Window::NEVER);
    }
}
