//! No device falls to its default while a controller and one of its relays can serve it, however fitfully.

use std::ops::Range;

use nordlicht_core::{NodeId, Role};
use nordlicht_deterministic::{Fault, Party, Plan, Tally, play};
use nordlicht_scenario::MeterKind;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;

const MS: u64 = 1000;
const SECOND: u64 = 1000 * MS;
const STRUCK: u64 = 4 * SECOND;

type Faults = Vec<(Range<u64>, Fault)>;

fn nodes(roles: &[Role]) -> impl Iterator<Item = NodeId> {
    roles.iter().flat_map(|role| (0..3).map(|index| role.node(index)))
}

/// Plays each seed's faults on three sites.
fn without_reversions(seeds: Range<u64>, draw: impl Fn(&mut SmallRng) -> Faults + Sync) -> Vec<Tally> {
    let tally = |seed| {
        let faults = draw(&mut SmallRng::seed_from_u64(seed));
        let healed = faults.iter().map(|(during, _)| during.end).fold(STRUCK, u64::max);
        let plan = Plan {
            nodes: nodes(&Role::ALL).collect(),
            sites: Some(3),
            feeders: vec![40; 6],
            steps: vec![(0, 50_000), (healed + SECOND, 49_500)],
            meters: vec![(1.0, MeterKind::DEFAULT)],
            bundled: (0..4).collect(),
            faults,
            healed,
            timed_from: Some(STRUCK),
            ..Plan::draw(3)
        };
        let tally = play(plan, seed).unwrap_or_else(|failure| panic!("seed {seed}: {failure}"));
        assert_eq!(tally.reverted, 0, "seed {seed}");
        tally
    };
    seeds.into_par_iter().map(tally).collect()
}

#[test]
fn all_servers_may_stall_again_and_again() {
    for (stall, period) in [(300 * MS, 500 * MS), (700 * MS, 900 * MS)] {
        without_reversions(0..2, |rng| {
            let starts = (STRUCK + rng.random_range(0..200) * MS..8 * SECOND).step_by(period as usize);
            starts
                .flat_map(|at| nodes(&Role::ALL).map(move |it| (at..at + stall, Fault::Pause(it))))
                .collect()
        });
    }
}

#[test]
fn controllers_that_are_all_short_of_cpu_keep_their_regions() {
    let tallies = without_reversions(0..3, |rng| {
        let mut faults = Faults::new();
        for node in nodes(&[Role::Controller]) {
            let mut at = STRUCK;
            while at < STRUCK + 10 * SECOND {
                let end = at + rng.random_range(2..80) * MS;
                faults.push((at..end, Fault::Pause(node)));
                at = end + rng.random_range(4..20) * MS;
            }
        }
        faults
    });
    let epochs = Vec::from_iter(tallies.iter().map(|it| it.epochs));
    assert!(epochs.iter().all(|it| *it <= 6), "two regions had {epochs:?} leases");
}

/// `SLOW_RELAY_SEEDS` plays more.
#[test]
fn one_relay_may_be_slow_or_cut_off_on_any_of_its_links() {
    without_reversions(0..std::env::var("SLOW_RELAY_SEEDS").map_or(8, |it| it.parse().unwrap()), |rng| {
        let relay = Some(Party::Node(Role::Relay.node(rng.random_range(0..3))));
        let delay = rng.random_ratio(3, 4).then(|| (rng.random_range(20..40) * MS) << rng.random_range(0..7));
        let during = STRUCK + rng.random_range(0..1000) * MS..rng.random_range(6000..26_000) * MS;
        let others = [Role::Relay, Role::Controller, Role::Coordinator].map(Party::Role);
        let others = others.into_iter().chain([Party::Devices]).map(Some);
        let links = others.flat_map(|it| [(relay, it), (it, relay)]).filter(|_| rng.random());
        links.map(|(from, to)| (during.clone(), Fault::Cut { from, to, delay })).collect()
    });
}
