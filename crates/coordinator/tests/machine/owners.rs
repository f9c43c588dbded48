//! Which aggregators own each region, as they come and go.

use std::collections::{BTreeMap, BTreeSet};

use nordlicht_coordinator::placement::aggregators::{Condition, Presence, replan};
use nordlicht_core::message::history::{AggregatorReport, RegionReport};
use nordlicht_core::{ClusterMap, NodeInfo, NodeState, Owners, Role, Roster, Settings};
use nordlicht_state::first_placement::place_new_regions;

/// Aggregator `n` is in site `n % 3`. In each round, one that runs fetches from the owners that run.
struct Bench {
    map: ClusterMap,
    roster: Roster,
    presence: BTreeMap<u16, Presence>,
    draining: BTreeSet<u16>,
    /// Aggregator, region, and whom it has fetched that from since it started.
    fetched: BTreeSet<(u16, u16, u16)>,
    joins: usize,
}

impl Bench {
    fn new(aggregators: u16, regions: u16) -> Self {
        let (nodes, placements, owners, presence, draining, fetched, joins) = Default::default();
        let settings = Settings::new(regions, Default::default());
        let map = ClusterMap { version: 1, nodes, placements, owners, roster_version: 1, settings };
        let roster = Roster::numbered(&vec![1; 20 * usize::from(regions)], regions);
        let mut bench = Self { map, roster, presence, draining, fetched, joins };
        (0..aggregators).for_each(|index| bench.add(index));
        place_new_regions(&mut bench.map, &bench.roster);
        bench.settle();
        bench
    }

    fn add(&mut self, index: u16) {
        let (peer, site) = (([127, 0, 0, 1], index).into(), (index % 3).to_string());
        self.map.nodes.insert(
            Role::Aggregator.node(index),
            NodeInfo { peer, public: None, site, state: NodeState::Up },
        );
        self.presence.insert(index, Presence::Running);
    }

    fn set(&mut self, aggregators: &[u16], presence: Presence) {
        self.presence.extend(aggregators.iter().map(|it| (*it, presence)));
        self.fetched.retain(|(of, ..)| !aggregators.contains(of));
        self.settle();
    }

    fn report(&mut self, me: u16) -> AggregatorReport {
        let mut report = AggregatorReport { map_version: self.map.version, ..Default::default() };
        for region in self.map.regions_of(me) {
            let sources =
                self.map.owners(region).serving.iter().filter(|it| self.presence[it] == Presence::Running);
            self.fetched.extend(sources.map(|from| (me, region, *from)));
            let fetched_from =
                self.fetched.range((me, region, 0)..(me, region + 1, 0)).map(|it| it.2).collect();
            report.regions.insert(region, RegionReport { ready: true, fetched_from });
        }
        report
    }

    fn settle(&mut self) {
        for _ in 0..200 {
            let running =
                Vec::from_iter(self.presence.iter().filter(|it| *it.1 == Presence::Running).map(|it| *it.0));
            let reports = BTreeMap::from_iter(running.into_iter().map(|it| (it, self.report(it))));
            let conditions = self.presence.iter().map(|(it, &presence)| {
                (*it, Condition { presence, draining: self.draining.contains(it), report: reports.get(it) })
            });
            let changes = replan(&self.map, &self.roster, &conditions.collect());
            if changes.is_empty() {
                return;
            }
            self.map.version += 1;
            for (region, new) in changes {
                self.joins += usize::from(new.joining.is_some());
                self.map.owners[usize::from(region)] = Owners { epoch: self.map.version, ..new };
            }
        }
        panic!("it never settles: {:?}", self.map.owners);
    }

    /// How many regions each aggregator has, given that every region has two owners in two sites.
    fn shares(&self) -> Vec<usize> {
        for owners in &self.map.owners {
            assert!(
                matches!(owners.serving[..], [a, b] if a % 3 != b % 3) && owners.joining.is_none(),
                "{owners:?}"
            );
        }
        self.presence.keys().map(|it| self.map.regions_of(*it).count()).collect()
    }
}

#[test]
fn a_new_cluster_is_even_from_the_start() {
    assert!(Bench::new(1, 4).map.owners.iter().all(|owners| owners.serving == [0]));
    for (aggregators, regions, each) in [(2, 4, 4..=4), (3, 12, 8..=8), (9, 60, 13..=14), (15, 60, 8..=8)] {
        let bench = Bench::new(aggregators, regions);
        assert!(
            bench.joins == 0 && bench.shares().iter().all(|it| each.contains(it)),
            "{:?}",
            bench.shares()
        );
    }
}

#[test]
fn new_aggregators_get_their_share_and_a_drained_one_gives_up_all() {
    let mut bench = Bench::new(3, 60);
    (3..9).for_each(|index| bench.add(index));
    bench.settle();
    assert!(
        bench.shares().iter().all(|it| (11..=16).contains(it)) && bench.joins <= 90,
        "{:?}",
        bench.shares()
    );
    bench.draining.insert(4);
    bench.settle();
    assert!(bench.shares()[4] == 0 && bench.map.owners.iter().all(|owners| owners.leaving.is_empty()));
}

#[test]
fn a_lost_site_moves_nothing_until_it_counts_as_gone() {
    let mut bench = Bench::new(9, 60);
    let before = bench.map.owners.clone();
    for presence in [Presence::Restarting, Presence::Away, Presence::Running] {
        bench.set(&[1, 4, 7], presence);
        assert_eq!(bench.map.owners, before);
    }
    bench.set(&[1, 4, 7], Presence::Gone);
    assert_eq!(bench.shares().iter().step_by(3).sum::<usize>(), 60);
    assert!(bench.map.owners.iter().all(|owners| owners.leaving.is_empty()));
}

#[test]
fn a_region_without_a_running_owner_gets_one_and_the_absent_stay_listed_until_their_history_is_safe() {
    let mut bench = Bench::new(4, 1);
    bench.set(&[0, 1], Presence::Restarting);
    assert_eq!(bench.map.owners[0].serving, [0, 1]);
    bench.set(&[0, 1], Presence::Away);
    assert!(matches!(bench.map.owners[0].serving[..], [0, 1, _]));
    bench.set(&[0, 1], Presence::Gone);
    assert_eq!((bench.shares(), &bench.map.owners[0].leaving[..]), (vec![0, 0, 1, 1], &[0, 1][..]));
    bench.set(&[0], Presence::Running);
    assert_eq!(bench.map.owners[0].leaving, [1]);
}

#[test]
fn aggregators_that_all_had_every_region_keep_a_share_each() {
    let mut bench = Bench::new(6, 12);
    bench.map.owners.iter_mut().for_each(|owners| owners.serving = (0..6).collect());
    bench.settle();
    assert!(bench.shares().iter().all(|it| (3..=5).contains(it)), "{:?}", bench.shares());
}

#[test]
fn a_draining_aggregator_keeps_a_region_for_one_that_is_away_if_its_history_would_be_in_one_site() {
    for (others, ends_as) in
        [(&[3, 4][..], Presence::Running), (&[3, 4], Presence::Gone), (&[4], Presence::Running)]
    {
        let mut bench = Bench::new(2, 1);
        others.iter().for_each(|index| bench.add(*index));
        bench.draining.insert(1);
        for presence in [Presence::Restarting, Presence::Away] {
            bench.set(&[4], presence);
            assert!(bench.map.owners[0].serving.contains(&1), "{:?}", bench.map.owners);
        }
        bench.set(&[4], ends_as);
        let serving = &bench.map.owners[0].serving;
        assert!(serving.len() == 2 && !serving.contains(&1), "{serving:?}");
        assert_eq!(serving.contains(&4), ends_as == Presence::Running);
    }
}
