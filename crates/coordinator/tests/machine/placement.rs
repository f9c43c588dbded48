//! Where feeders go as nodes come and go, and that placement then comes to rest.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use nordlicht_coordinator::placement::{Conditions, replan};
use nordlicht_core::message::admin::{Order, Refusal};
use nordlicht_core::roster::Roll;
use nordlicht_core::{ClusterMap, Homes, NodeId, NodeState, Owners, Placement, Role, Roster};
use nordlicht_state::first_placement::place_new_feeders;
use nordlicht_state::{Format, Founding};
use nordlicht_wire::Window;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::world::{World, founding, info};

pub const fn gateway(index: u16) -> NodeId {
    Role::Gateway.node(index)
}

pub fn unplaced(founding: &Founding) -> ClusterMap {
    ClusterMap {
        version: 1,
        nodes: founding.nodes.clone(),
        placements: Vec::new(),
        owners: Vec::new(),
        roster_version: 1,
        settings: founding.settings.clone(),
    }
}

/// Seats by node, for whichever nodes `of` names in a placement.
pub fn seats<const N: usize>(world: &World, of: impl Fn(&Placement) -> [u16; N]) -> BTreeMap<u16, u32> {
    let mut seats = BTreeMap::new();
    for (placement, roll) in world.map().placements.iter().zip(world.roster().feeders()) {
        of(placement).into_iter().for_each(|node| *seats.entry(node).or_default() += roll.seats());
    }
    seats
}

pub fn owned(world: &World) -> BTreeMap<u16, u32> {
    seats(world, |placement| [placement.owner])
}

pub fn holds_anything(world: &World, gateway: u16) -> bool {
    seats(world, |placement| [placement.owner, placement.copy]).contains_key(&gateway)
}

#[track_caller]
pub fn assert_even(loads: &BTreeMap<u16, u32>, nodes: usize, within: f64) {
    let mean = f64::from(loads.values().sum::<u32>()) / nodes as f64;
    assert!(
        loads.len() == nodes && loads.values().all(|&load| (f64::from(load) / mean - 1.0).abs() <= within),
        "{loads:?}"
    );
}

#[track_caller]
pub fn assert_at_rest(world: &mut World) {
    let version = world.map().version;
    world.run(60_000);
    assert_eq!(world.map().version, version, "placement keeps changing");
}

#[test]
fn the_first_placement_is_even_spread_over_sites_and_left_alone() {
    for (gateways, relays, feeders, regions) in
        [(3, 2, 30, 3), (4, 2, 480, 6), (14, 4, 2400, 12), (6, 21, 600, 12)]
    {
        let mut world = World::start(founding(gateways, relays, feeders, regions));
        assert_even(&owned(&world), gateways.into(), 0.05);
        assert_even(&seats(&world, |placement| placement.relays), relays.into(), 0.3);
        let mut used: BTreeMap<u16, BTreeSet<u16>> = BTreeMap::new();
        for (placement, roll) in world.map().placements.iter().zip(world.roster().feeders()) {
            assert_ne!(placement.owner % 3, placement.copy % 3);
            assert_ne!(placement.relays[0] % 3, placement.relays[1] % 3);
            used.entry(roll.region).or_default().extend(placement.relays);
        }
        assert!(used.values().all(|relays| relays.len() <= 8));
        assert_at_rest(&mut world);
        assert_eq!(world.moves, 0, "with {gateways} gateways");
    }
}

/// Entries of the log place new feeders, so a release that placed them otherwise would read an old log as another map.
#[test]
fn new_feeders_are_placed_as_every_release_has_placed_them() {
    let digests =
        [(3, 2, 30, 3), (4, 2, 480, 6), (7, 3, 300, 3), (20, 9, 900, 12)].map(|(g, r, feeders, regions)| {
            let founding = founding(g, r, feeders, regions);
            let mut map = unplaced(&founding);
            place_new_feeders(&mut map, &founding.roster, Format::V3);
            let all = map.placements.iter().flat_map(|it| [it.owner, it.copy, it.relays[0], it.relays[1]]);
            all.fold(0u32, |digest, index| digest.wrapping_mul(31).wrapping_add(index.into()))
        });
    assert_eq!(digests, [4_102_595_422, 1_263_097_186, 2_907_456_506, 1_555_353_132]);
}

#[test]
fn so_are_those_of_an_old_enrolment_into_a_lopsided_cluster_with_gateways_that_are_down_or_draining() {
    let (mut rng, mut digest) = (StdRng::seed_from_u64(1), 0u32);
    for gateways in (2..30).cycle().take(100) {
        let founding = founding(gateways, 2, rng.random_range(100..400), 3);
        let (mut map, sites) = (unplaced(&founding), rng.random_range(1..4));
        for index in 0..gateways {
            let mut info = info(1000 + index, index % sites);
            info.state =
                *[NodeState::Down, NodeState::Draining].get(rng.random_range(0..5)).unwrap_or(&info.state);
            info.peer.set_ip([127, 0, 0, rng.random_range(1..9)].into());
            map.nodes.insert(gateway(index), info);
        }
        for _ in 0..rng.random_range(0..100) {
            let owner = rng.random_range(1..gateways);
            map.placements.push(Placement {
                epoch: 1,
                owner,
                copy: rng.random_range(0..owner),
                relays: [0, 1],
            });
        }
        place_new_feeders(&mut map, &founding.roster, Format::V3);
        let all = map.placements.iter().flat_map(|it| [it.owner, it.copy]);
        digest = all.fold(digest, |digest, index| digest.wrapping_mul(31).wrapping_add(index.into()));
    }
    assert_eq!(digest, 2_286_343_692);
}

#[test]
fn a_dead_gateways_feeders_go_to_their_copies_and_come_back_gradually() {
    let mut world = World::start(founding(6, 2, 300, 3));
    let before = world.map().placements.clone();
    world.kill(gateway(1));
    world.run(600);
    assert!(!holds_anything(&world, 1));
    let orphans = before.iter().zip(&world.map().placements).filter(|(old, _)| old.owner == 1);
    let heirs: BTreeSet<u16> =
        orphans.inspect(|(old, new)| assert_eq!(new.owner, old.copy)).map(|(_, new)| new.owner).collect();
    assert_eq!(heirs, [0, 2, 3, 5].into(), "all that are not at its site");

    world.run(12_000);
    world.boot(gateway(1));
    for _ in 0..300 {
        let (before, moves) = (world.map().placements.clone(), world.moves);
        world.run(200);
        assert!(world.moves - moves <= 30);
        assert!(
            before
                .iter()
                .zip(&world.map().placements)
                .all(|(old, new)| [old.owner, old.copy].contains(&new.owner))
        );
    }
    assert_even(&owned(&world), 6, 0.15);
    assert_at_rest(&mut world);
}

#[test]
fn trouble_among_coordinators_deposes_no_gateway() {
    let mut world = World::start(founding(4, 2, 60, 3));
    world.cut_off = [0].into();
    world.run(5000);
    world.cut_off.clear();
    world.kill(Role::Coordinator.node(0));
    world.elect(None);
    world.run(2000);
    world.elect(Some(1));
    world.run(2000);
    // After a blackout, gateways come back one by one.
    let nodes: Vec<NodeId> = world.map().nodes.keys().copied().collect();
    nodes.iter().for_each(|&node| world.kill(node));
    world.run(3000);
    for &node in nodes.iter().rev() {
        world.boot(node);
        world.run(200);
    }
    world.run(5000);
    assert_eq!(world.moves, 0);
    assert!(world.map().nodes.values().all(|info| info.state == NodeState::Up));
}

#[test]
fn a_new_leader_knows_at_once_who_died_during_the_election() {
    let mut world = World::start(founding(4, 2, 60, 3));
    world.kill(Role::Coordinator.node(0));
    world.kill(gateway(2));
    world.elect(None);
    world.run(600);
    world.elect(Some(1));
    world.run(40);
    assert!(!holds_anything(&world, 2));
}

#[test]
fn a_dead_relay_is_replaced_after_a_few_seconds_and_the_other_of_each_pair_stays() {
    let mut world = World::start(founding(3, 4, 60, 3));
    let before = world.map().placements.clone();
    world.kill(Role::Relay.node(1));
    world.run(2000);
    assert_eq!(world.map().placements, before);
    world.run(1600);
    world.boot(Role::Relay.node(1));
    assert!(world.map().placements.iter().all(|placement| !placement.relays.contains(&1)));
    world.run(30_000);
    for (old, new) in before.iter().zip(&world.map().placements) {
        assert!(old.relays.iter().any(|relay| new.relays.contains(relay)) && new.epoch == old.epoch);
    }
    world.run(90_000);
    assert_even(&seats(&world, |placement| placement.relays), 4, 0.25);
}

#[test]
fn a_regions_relays_are_beside_its_holder_and_first_standby_and_return_there_after_a_lost_site() {
    let mut founding = (*founding(6, 9, 240, 12)).clone();
    founding.nodes.extend((0..3).map(|index| (Role::Controller.node(index), info(90 + index, index))));
    let mut world = World::start(founding.into());
    let away = |world: &World| {
        let is_away = |(placement, roll): &(&Placement, &Roll)| {
            let line = Homes::of(world.map()).controllers(roll.region);
            BTreeSet::from(placement.relays.map(|relay| relay % 3)) != [line[0].index, line[1].index].into()
        };
        world.map().placements.iter().zip(world.roster().feeders()).filter(is_away).count()
    };
    assert_eq!(away(&world), 0);
    assert_even(&seats(&world, |placement| placement.relays), 9, 0.15);
    let lost = [0, 3, 6].map(|index| Role::Relay.node(index));
    lost.into_iter().for_each(|relay| world.kill(relay));
    world.run(4000);
    assert_eq!(away(&world), 160);
    assert_even(&seats(&world, |placement| placement.relays), 6, 0.15);
    lost.into_iter().for_each(|relay| world.boot(relay));
    world.run(90_000);
    assert_eq!(away(&world), 0);
    assert_at_rest(&mut world);
}

#[test]
fn no_site_has_most_votes_of_a_region_whose_feeders_have_one_device_each() {
    for (relays, replaced) in [(2, 0), (3, 0), (9, 0), (2, 20), (3, 20)] {
        let mut founding = (*founding(3, relays, 0, 2)).clone();
        founding.nodes.extend((0..3).map(|index| (Role::Controller.node(index), info(90 + index, index))));
        // On the first feeders, the device has replaced another and so has seat 1.
        let all = Roster::numbered(&Vec::from_iter((0..42).map(|it| 1 + u32::from(it < replaced))), 2);
        let without_former = |roll: &Roll| {
            let (table, former) = (roll.table().unwrap(), [(0, false)]);
            let leaving = &former[..roll.seats() as usize - 1];
            Roll::new(roll.region, table.changed(table.ids_with(&[]), leaving, Window(1)))
        };
        founding.roster = Roster::new(1, all.feeders().iter().map(without_former).collect());
        let mut world = World::start(founding.into());
        world.run(5000);
        let mut votes = BTreeMap::<_, u32>::new();
        for (placement, roll) in world.map().placements.iter().zip(world.roster().feeders()) {
            *votes.entry((roll.region, placement.relays[roll.seats() as usize - 1] % 3)).or_default() += 1;
        }
        assert!(votes.values().all(|votes| *votes <= 14), "of 21: {votes:?}");
        world.run(30_000);
        assert_at_rest(&mut world);
    }
}

#[test]
fn nor_has_one_relay_nearly_all_votes_if_only_a_run_or_a_stride_of_those_devices_runs() {
    let mut founding = (*founding(3, 2, 0, 1)).clone();
    founding.roster = Roster::numbered(&[1; 42], 1);
    let mut world = World::start(founding.into());
    world.run(5000);
    let runs = (0..=21).map(|first| (first..first + 21).step_by(1));
    for running in runs.chain([0, 1].map(|first| (first..42).step_by(2))) {
        let on_first =
            running.clone().filter(|feeder| world.map().placements[*feeder].relays[0] == 0).count();
        assert!((6..=15).contains(&on_first), "{on_first} of {running:?}");
    }
}

#[test]
fn a_region_uses_few_relays_however_many_there_are() {
    let mut founding = (*founding(6, 45, 6000, 60)).clone();
    founding.nodes.extend((0..15).map(|index| (Role::Controller.node(index), info(200 + index, index % 3))));
    let world = World::start(founding.into());
    let mut used = BTreeSet::new();
    for (placement, roll) in world.map().placements.iter().zip(world.roster().feeders()) {
        used.extend(placement.relays.map(|relay| (roll.region, relay)));
    }
    assert!(used.len() <= 4 * 60, "{}", used.len());
    assert_even(&seats(&world, |placement| placement.relays), 45, 0.15);
}

#[test]
fn hundreds_of_relays_share_a_few_regions_evenly_and_neighbours_share_theirs() {
    for (relays, feeders, regions) in [(18, 96, 1), (60, 600, 1), (402, 2400, 12)] {
        let founding = founding(6, relays, feeders, regions);
        let (mut map, roster) = (unplaced(&founding), &founding.roster);
        map.nodes.extend((0..3).map(|index| (Role::Controller.node(index), info(900 + index, index))));
        place_new_feeders(&mut map, roster, Format::NEWEST);
        for running in [usize::from(relays), usize::from(relays) * 2 / 3] {
            let (mut loads, mut ranges) =
                (BTreeMap::<u16, u32>::new(), vec![vec![BTreeSet::new()]; regions.into()]);
            for (Placement { relays, .. }, roll) in map.placements.iter().zip(roster.feeders()) {
                relays.iter().for_each(|relay| *loads.entry(*relay).or_default() += roll.seats());
                let ranges = &mut ranges[usize::from(roll.region)];
                if ranges.last().unwrap().union(&(*relays).into()).count() > 13 {
                    ranges.push(BTreeSet::new());
                }
                ranges.last_mut().unwrap().extend(*relays);
            }
            let busiest = f64::from(*loads.values().max().unwrap()) * running as f64
                / f64::from(loads.values().sum::<u32>());
            let commands = ranges.concat().len();
            assert!(
                busiest <= 1.2 && commands <= running / 8,
                "{busiest} and {commands} with {running} of {relays}"
            );
            let stretches_of = |region| {
                let feeders = map.placements.iter().zip(roster.feeders()).filter(|it| it.1.region == region);
                Vec::from_iter(feeders.map(|it| it.0.relays)).chunk_by(|a, b| a == b).count()
            };
            let stretches: usize = (0..regions).map(stretches_of).sum();
            assert!(stretches <= usize::from(relays), "{stretches} with {running} of {relays}");
            (0..relays)
                .step_by(3)
                .for_each(|it| map.nodes.get_mut(&Role::Relay.node(it)).unwrap().state = NodeState::Down);
            for (feeder, placement) in replan(&map, roster, &Conditions::nominal(&map, roster), true) {
                map.placements[usize::from(feeder)] = placement;
            }
        }
    }
}

#[test]
fn a_new_node_takes_over_from_one_that_is_drained_and_removed() {
    for role in [Role::Gateway, Role::Relay] {
        let mut world = World::start(founding(2, 2, 60, 3));
        let (old, new) = (role.node(0), role.node(2));
        assert!(matches!(world.order(Order::DrainNode { node: old }), Err(Refusal::Conflict(_))));
        world.order(Order::AddNode { node: new, info: info(99, 2) }).unwrap();
        world.boot(new);
        world.run(1000);
        world.order(Order::DrainNode { node: old }).unwrap();
        assert!(matches!(world.order(Order::RemoveNode { node: old }), Err(Refusal::Conflict(_))));
        world.run(70_000);
        world.order(Order::RemoveNode { node: old }).unwrap();
    }
}

#[test]
fn the_loss_of_both_disks_is_reported_and_the_loss_of_one_is_not() {
    let mut world = World::start(founding(3, 2, 30, 3));
    let wipe = |world: &mut World, gateways: &[u16]| {
        gateways.iter().for_each(|&index| world.kill(gateway(index)));
        world.run(2000);
        for &index in gateways {
            world.disks.remove(&index);
            world.boot(gateway(index));
        }
        world.run(40_000);
        world
            .state
            .cluster
            .as_ref()
            .unwrap()
            .catalogue
            .losses
            .iter()
            .flat_map(|loss| loss.feeders.clone())
            .collect::<BTreeSet<_>>()
    };
    assert_eq!(wipe(&mut world, &[0]), [].into());
    assert_eq!(wipe(&mut world, &[1]), [].into());
    let on_both = (0..)
        .zip(&world.map().placements)
        .filter(|(_, placement)| placement.owner != 2 && placement.copy != 2);
    let expected: BTreeSet<u16> = on_both.map(|(feeder, _)| feeder).collect();
    assert!(!expected.is_empty());
    assert_eq!(wipe(&mut world, &[0, 1]), expected);
    assert_eq!(world.state.cluster.as_ref().unwrap().catalogue.losses.len(), 1);
}

#[test]
fn two_gateways_on_one_machine_are_never_a_pair() {
    let mut nodes = founding(3, 2, 30, 3);
    std::sync::Arc::make_mut(&mut nodes)
        .nodes
        .get_mut(&gateway(2))
        .unwrap()
        .peer
        .set_ip([127, 0, 0, 9].into());
    let mut world = World::start(nodes);
    world.kill(gateway(2));
    world.run(5000);
    assert!(world.map().placements.iter().all(|placement| placement.owner != 2 && placement.copy == 2));
}

#[test]
fn a_gateways_load_and_partners_do_not_grow_with_the_cluster() {
    for gateways in [4, 16, 80] {
        let world = World::start(founding(gateways, gateways / 2, 150 * u32::from(gateways), 12));
        let pairs: BTreeSet<[u16; 2]> = world.map().placements.iter().map(|it| [it.owner, it.copy]).collect();
        let partners = |gateway| pairs.iter().filter(|pair| pair.contains(&gateway)).count();
        assert!((0..gateways).map(partners).all(|partners| partners <= 12), "with {gateways} gateways");
        assert_even(&owned(&world), gateways.into(), 0.02);
        assert_even(&seats(&world, |placement| [placement.owner, placement.copy]), gateways.into(), 0.1);
    }
}

#[test]
fn placement_comes_to_rest_around_a_feeder_that_outweighs_all_others() {
    let mut nodes = founding(3, 2, 31, 2);
    let sizes: Vec<u32> = (0..31).map(|feeder| if feeder == 0 { 100_000 } else { 2000 }).collect();
    std::sync::Arc::make_mut(&mut nodes).roster = Roster::numbered(&sizes, 2);
    let mut world = World::start(nodes);
    let first = world.map().placements[0].owner;
    world.kill(gateway(first));
    world.run(4000);
    world.boot(gateway(first));
    world.run(60_000);
    assert_eq!(owned(&world)[&world.map().placements[0].owner], 100_000, "its owner owns nothing else");
    assert_at_rest(&mut world);
}

/// `cargo test --release -p nordlicht-coordinator --test machine a_site_of -- --ignored --nocapture`
#[test]
#[ignore = "a measurement"]
fn a_site_of_a_large_cluster_is_lost() {
    let start = Instant::now();
    let mut world = World::start(founding(75, 45, 12_000, 60));
    println!("founded, and run for 3 s, in {:.2?}", start.elapsed());
    let (mut map, roster) = (world.map().clone(), world.roster().clone());
    let start = Instant::now();
    place_new_feeders(&mut ClusterMap { placements: Vec::new(), ..map.clone() }, &roster, Format::V4);
    println!("placing all feeders: {:.2?}", start.elapsed());
    let plan = |map: &ClusterMap, what: &str| {
        let start = Instant::now();
        let mut conditions = Conditions::nominal(map, &roster);
        conditions.feeders.iter_mut().for_each(|feeder| feeder.two_copies = true);
        let changes = replan(map, &roster, &conditions, true).len();
        println!("a plan {what}: {changes} changes in {:.2?}", start.elapsed());
    };
    plan(&map, "in calm");
    let lost: Vec<_> = map.nodes.keys().copied().filter(|node| node.index % 3 == 1).collect();
    for role in [Role::Gateway, Role::Relay] {
        let mut map = map.clone();
        map.nodes
            .iter_mut()
            .filter(|(node, _)| node.role == role && lost.contains(node))
            .for_each(|(_, it)| it.state = NodeState::Down);
        plan(&map, &format!("without a third of the {}s", role.name()));
    }
    lost.iter().for_each(|node| world.kill(*node));
    world.run(10_000);
    map.clone_from(world.map());
    plan(&map, "10 s later");
}

/// Clusters of any shape, in which some nodes are down, draining or gone, and some feeders are placed already.
fn odd_cluster(rng: &mut StdRng) -> (ClusterMap, Roster) {
    let (feeders, regions, sites) =
        (rng.random_range(1..300), rng.random_range(1..9), rng.random_range(1..7));
    let sizes = Vec::from_iter((0..feeders).map(|_| rng.random_range(1..60_u32).pow(2)));
    let (mut map, roster) = (unplaced(&founding(0, 0, 1, regions)), Roster::numbered(&sizes, regions));
    let (machines, odds) = (rng.random_range(2..30), rng.random_range(3..30));
    let counts = [(Role::Gateway, 40), (Role::Relay, 30), (Role::Aggregator, 7), (Role::Controller, 5)]
        .map(|(role, most)| (role, rng.random_range(1..most)));
    for (role, index) in counts.into_iter().flat_map(|(role, count)| (0..count).map(move |it| (role, it))) {
        let mut info = info(1000 + index, index % sites);
        info.state =
            *[NodeState::Down, NodeState::Draining].get(rng.random_range(0..odds)).unwrap_or(&info.state);
        info.peer.set_ip([127, 0, 0, rng.random_range(1..machines)].into());
        map.nodes.insert(role.node(index), info);
    }
    if rng.random() {
        let [gateways, relays, aggregators, _] = counts.map(|(_, count)| count);
        for _ in 0..rng.random_range(0..feeders) {
            let [owner, copy, one, other] =
                [gateways, gateways, relays, relays].map(|it| rng.random_range(0..=it));
            map.placements.push(Placement { epoch: 1, owner, copy, relays: [one, other] });
        }
        for _ in 0..rng.random_range(0..regions) {
            map.owners.push(Owners { serving: vec![rng.random_range(0..=aggregators)], ..Owners::default() });
        }
    }
    (map, roster)
}

#[test]
fn so_are_the_feeders_and_regions_of_later_formats_in_clusters_of_any_shape() {
    let digests = [Format::V3, Format::V4, Format::V5, Format::V6].map(|format| {
        let mut rng = StdRng::seed_from_u64(1);
        (0..100).fold(0u32, |digest, _| {
            let (mut map, roster) = odd_cluster(&mut rng);
            place_new_feeders(&mut map, &roster, format);
            let feeders =
                map.placements.iter().flat_map(|it| [it.owner, it.copy, it.relays[0], it.relays[1]]);
            let all = feeders.chain(map.owners.iter().flat_map(|it| it.serving.clone()));
            all.fold(digest, |digest, index| digest.wrapping_mul(31).wrapping_add(index.into()))
        })
    });
    assert_eq!(digests, [1_966_942_810, 436_027_772, 436_027_772, 3_534_278_204]);
}
