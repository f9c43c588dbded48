//! A gateway's few partners: how many pairs they make, how they share a loss, and how steady they are.

use std::collections::{BTreeMap, BTreeSet};

use nordlicht_coordinator::placement::{Conditions, replan};
use nordlicht_core::{ClusterMap, NodeState, Role, Roster};
use nordlicht_state::Format;
use nordlicht_state::first_placement::{Partners, place_new_feeders};

use crate::placement::{gateway, unplaced};
use crate::world::{founding, info};

const FEEDERS_FOR_EACH_GATEWAY: u32 = 180;

/// A map and its plans, without the time that they take.
#[derive(Clone)]
struct Cluster {
    map: ClusterMap,
    roster: Roster,
}

impl Cluster {
    fn new(gateways: u16, sites: u16) -> Self {
        let founding = founding(gateways, 6, FEEDERS_FOR_EACH_GATEWAY * u32::from(gateways), 24);
        let (mut map, roster) = (unplaced(&founding), founding.roster.clone());
        map.nodes.extend((0..gateways).map(|it| (gateway(it), info(1000 + it, it % sites))));
        place_new_feeders(&mut map, &roster, Format::V4);
        Self { map, roster }
    }

    fn gateways(&self) -> impl Iterator<Item = u16> {
        self.map.with_role(Role::Gateway).map(|(node, _)| node.index)
    }

    /// Returns how many new copies it starts, or `None` if it changes nothing.
    fn plan(&mut self, by_choice: bool) -> Option<usize> {
        let mut conditions = Conditions::nominal(&self.map, &self.roster);
        conditions.feeders.iter_mut().for_each(|feeder| feeder.two_copies = true);
        let changes =
            replan(&self.map, &self.roster, &conditions, by_choice).into_iter().map(|(feeder, new)| {
                let old = std::mem::replace(&mut self.map.placements[usize::from(feeder)], new);
                usize::from(![old.owner, old.copy].contains(&new.copy))
            });
        changes.reduce(|a, b| a + b)
    }

    /// Returns how many new copies that took.
    fn come_to_rest(&mut self) -> usize {
        let copies = (0..200).map_while(|_| self.plan(true)).sum();
        assert_eq!(self.plan(true), None, "placement keeps changing");
        copies
    }

    /// Just after the plan that follows.
    fn with(&self, state: NodeState, chosen: impl Fn(u16) -> bool) -> Self {
        let mut next = self.clone();
        for index in self.gateways().filter(|it| chosen(*it)) {
            next.map.nodes.get_mut(&gateway(index)).unwrap().state = state;
        }
        next.plan(false);
        next
    }

    fn pairs(&self) -> BTreeSet<[u16; 2]> {
        self.map.placements.iter().map(|it| [it.owner.min(it.copy), it.owner.max(it.copy)]).collect()
    }

    fn has_only_partners(&self) -> bool {
        let partners = Partners::of(&self.map);
        self.pairs().into_iter().all(|[one, other]| partners.are(one, other))
    }

    /// The most that a gateway owns, over an even share among all, running or not.
    fn peak(&self) -> f64 {
        let mut owned = BTreeMap::<u16, f64>::new();
        for (placement, roll) in self.map.placements.iter().zip(self.roster.feeders()) {
            *owned.entry(placement.owner).or_default() += f64::from(roll.seats());
        }
        worst(owned.values().copied()) * self.gateways().count() as f64 / owned.values().sum::<f64>()
    }

    fn peak_without_a_gateway(&self, tried: usize) -> f64 {
        worst(self.gateways().take(tried).map(|lost| self.with(NodeState::Down, |it| it == lost).peak()))
    }

    fn peak_without_a_site(&self, sites: u16) -> f64 {
        worst((0..sites).map(|lost| self.with(NodeState::Down, |it| it % sites == lost).peak()))
    }

    fn most_gateways_of_a_region(&self) -> usize {
        let mut used = BTreeMap::<u16, BTreeSet<u16>>::new();
        for (placement, roll) in self.map.placements.iter().zip(self.roster.feeders()) {
            used.entry(roll.region).or_default().extend([placement.owner, placement.copy]);
        }
        used.values().map(BTreeSet::len).max().unwrap()
    }

    /// With the new copies that it took.
    fn grown_by(&self, more: u16) -> (Self, usize) {
        let (mut next, first) = (self.clone(), self.gateways().count() as u16);
        next.map.nodes.extend((first..first + more).map(|it| (gateway(it), info(1000 + it, it % 3))));
        let copies = next.come_to_rest();
        (next, copies)
    }
}

fn worst(all: impl Iterator<Item = f64>) -> f64 {
    all.fold(0.0, f64::max)
}

#[test]
fn pairs_grow_with_the_gateways_and_share_any_loss() {
    for (gateways, sites) in [(6, 3), (15, 3), (16, 3), (33, 3), (12, 1), (12, 2), (20, 5), (12, 12)] {
        let (mut cluster, case) = (Cluster::new(gateways, sites), format!("{gateways} in {sites} sites"));
        assert_eq!(cluster.plan(true), None, "{case}");
        assert!(
            cluster.has_only_partners() && cluster.pairs().len() <= 2 * usize::from(gateways) + 6,
            "{case}"
        );
        assert!(cluster.peak_without_a_gateway(6) < 1.35, "{case}");
        let even = f64::from(sites) / f64::from(sites - 1);
        assert!(!(2..=5).contains(&sites) || cluster.peak_without_a_site(sites) < 1.2 * even, "{case}");
    }
}

#[test]
fn failures_and_returns_make_no_new_pairs() {
    let cluster = Cluster::new(15, 3);
    for is_lost in [|it| it == 4, |it| it % 3 == 1] {
        let mut lacking = cluster.with(NodeState::Down, is_lost);
        assert!(lacking.has_only_partners());
        lacking.come_to_rest();
        assert!(lacking.has_only_partners());
        let mut whole = lacking.with(NodeState::Up, is_lost);
        whole.come_to_rest();
        assert_eq!(whole.pairs(), cluster.pairs());
        assert!(whole.peak() < 1.125 && whole.peak_without_a_site(3) < 1.75);
    }
}

#[test]
fn a_gateway_whose_partners_are_all_down_pairs_with_others_until_one_is_back() {
    let cluster = Cluster::new(15, 3);
    let partners = Partners::of(&cluster.map);
    let lacking = cluster.with(NodeState::Down, |it| partners.are(0, it));
    assert!(lacking.pairs().into_iter().flatten().all(|it| !partners.are(0, it)));
    let mut whole = lacking.with(NodeState::Up, |_| true);
    whole.come_to_rest();
    assert!(whole.has_only_partners());
}

#[test]
fn a_new_gateway_gets_its_share_and_leaves_most_pairs_alone() {
    let cluster = Cluster::new(33, 3);
    let (grown, _) = cluster.grown_by(1);
    assert!(grown.has_only_partners() && grown.peak() < 1.125);
    assert!(cluster.pairs().difference(&grown.pairs()).count() <= 12);
    let owned = grown.map.placements.iter().filter(|it| it.owner == 33).count();
    assert!(owned > 20, "{owned}");
}

#[test]
fn a_region_of_a_large_cluster_is_on_few_of_its_gateways() {
    assert!(Cluster::new(66, 3).most_gateways_of_a_region() <= 22);
}

/// `cargo test -p nordlicht-coordinator --test machine partners_by -- --ignored --nocapture`
#[test]
#[ignore = "a measurement"]
fn partners_by_the_size_of_the_cluster() {
    for gateways in [6, 15, 33, 66] {
        let cluster = Cluster::new(gateways, 3);
        let describe = |name: &str, (it, copies): (Cluster, usize)| {
            let (pairs, ended) = (it.pairs().len(), cluster.pairs().difference(&it.pairs()).count());
            let peaks = [it.peak(), it.peak_without_a_gateway(usize::MAX), it.peak_without_a_site(3)];
            let spread = it.most_gateways_of_a_region();
            println!(
                "{gateways} {name}: {pairs} pairs, {ended} ended, {copies} copies, peaks {peaks:.2?}, a region on {spread}"
            );
        };
        describe("new", (cluster.clone(), 0));
        describe("and one more", cluster.grown_by(1));
        describe("and three more", cluster.grown_by(3));
        let mut back = cluster.with(NodeState::Down, |it| it % 3 == 0).with(NodeState::Up, |_| true);
        let copies = back.come_to_rest();
        describe("after a site's long absence", (back, copies));
    }
}
