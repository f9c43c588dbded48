//! Enrolment, against a plain map from device to feeder.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use nordlicht_core::message::admin::{Order, Precondition, Refusal, Reply, Row};
use nordlicht_core::{ClusterTime, Mono, NodeId, Placement, Role, Roster};
use nordlicht_state::{Command, Format, State};
use nordlicht_wire::Seat;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::world::{WALL_US, World, founding, info};

/// Returns the order that would apply them.
pub fn stage(world: &mut World, upload: u64, rows: &[Row]) -> Order {
    let parts = rows.chunks(40);
    for (part, rows) in (0..).zip(parts.clone()) {
        // The second is a retry under a new id.
        for id in [0, 1].map(|retry| (upload << 16) + 2 * u64::from(part) + retry) {
            let (at, rows) = (ClusterTime(WALL_US + world.now), Arc::new(rows.to_vec()));
            world.commit(&Command::Stage { id, at, upload, part, rows });
        }
    }
    Order::Enrol { upload, parts: parts.len() as u32 }
}

pub fn enrol(world: &mut World, rows: &[Row]) -> Result<Reply, Refusal> {
    let order = stage(world, world.now, rows);
    let reply = world.order(order);
    world.run(400);
    reply
}

/// Every member has the coordinators' map and counts, and their tables of the feeders that it serves.
fn assert_members_follow(world: &World) {
    for (node, member) in &world.members {
        let (map, roster) = (member.map().unwrap(), member.roster().unwrap());
        assert_eq!(**map, *world.map());
        let is_aggregator = node.role == Role::Aggregator;
        assert_eq!(roster.counts(true).feeders(), world.roster().counts(is_aggregator).feeders());
        for feeder in served(world, *node) {
            assert_eq!(roster.table(feeder), world.roster().table(feeder), "{node}, feeder {feeder}");
        }
    }
}

fn served(world: &World, node: NodeId) -> Vec<u16> {
    let serves = |placement: &Placement| match node.role {
        Role::Gateway => true,
        role => role == Role::Relay && placement.relays.contains(&node.index),
    };
    (0..).zip(&world.map().placements).filter(|(_, it)| serves(it)).map(|(feeder, _)| feeder).collect()
}

fn held(world: &World, node: NodeId) -> Vec<u16> {
    let rolls = (0..).zip(world.members[&node].roster().unwrap().feeders());
    rolls.filter(|(_, roll)| roll.table().is_some()).map(|(feeder, _)| feeder).collect()
}

#[test]
fn random_changes_keep_seats_and_coverage_true() {
    let (mut world, mut rng) = (World::start(founding(3, 2, 3, 2)), StdRng::seed_from_u64(1));
    let first = world.roster().clone();
    let mut model: BTreeMap<u32, u16> =
        (0..20_000).filter_map(|device| Some((device, first.seat(device)?.feeder))).collect();
    let mut revoked = BTreeSet::new();
    for _ in 0..30 {
        let (old, start) = (world.roster().clone(), rng.random_range(12_000..14_000));
        let count =
            |model: &BTreeMap<u32, u16>, feeder| model.values().filter(|&&on| on == feeder).count() as u32;
        let counts_before = [0, 1, 2].map(|feeder| count(&model, feeder));
        let rows: Vec<Row> = (start..start + 200)
            .map(|device| {
                let feeder = (device / 7 + start) as u16 % 3;
                match (model.insert(device, feeder), rng.random_range(0..4)) {
                    (None, _) if revoked.contains(&device) => Row::Reinstate { device, feeder, region: None },
                    (None, _) => Row::Enrol { device, feeder, region: None },
                    (Some(_), 0) => {
                        revoked.insert(device);
                        Row::Revoke { device: model.remove_entry(&device).unwrap().0 }
                    }
                    (Some(_), _) => Row::Move { device, feeder, region: None },
                }
            })
            .collect();
        let now = world.coordinators[&0].time(Mono(world.now)).unwrap();
        let Ok(Reply::Enrolled { from, .. }) = enrol(&mut world, &rows) else { panic!("refused") };
        assert!((1800..2600).contains(&(from.start_ms() - now.ms())));

        assert_members_follow(&world);
        let roster = world.roster();
        for device in 11_000..15_000 {
            assert_eq!(roster.seat(device).map(|seat| seat.feeder), model.get(&device).copied());
        }
        for (feeder, roll) in (0..).zip(roster.feeders()) {
            assert_eq!(roll.enrolled(from), count(&model, feeder));
            assert_eq!(roll.enrolled(from.minus(1)), counts_before[usize::from(feeder)]);
            let seats = (0..old.roll(feeder).unwrap().seats()).map(|index| Seat { feeder, index });
            seats.for_each(|seat| assert_eq!(roster.device(seat), old.device(seat)));
        }
    }
}

#[test]
fn one_bad_row_changes_nothing_and_each_is_named() {
    let mut world = World::start(founding(3, 2, 3, 2));
    let (version, region) = (world.map().version, None);
    let rows = [
        Row::Enrol { device: u32::MAX, feeder: 0, region },
        Row::Enrol { device: 0, feeder: 1, region },
        Row::Move { device: 900_001, feeder: 1, region },
        Row::Revoke { device: 900_002 },
        Row::Revoke { device: u32::MAX },
        Row::Enrol { device: 900_003, feeder: 3, region },
        Row::Enrol { device: 900_004, feeder: 9, region: Some(0) },
        Row::Enrol { device: 900_005, feeder: 1, region: Some(0) },
    ];
    let Err(Refusal::BadRows { count, first }) = enrol(&mut world, &rows) else { panic!("accepted") };
    assert_eq!((count, first.iter().map(|(row, _)| *row).collect::<Vec<_>>()), (7, (1..8).collect()));
    assert_eq!(first[0].1, "device 0 is enrolled on feeder 0; move it");
    assert_eq!(world.map().version, version);
    assert!(matches!(world.order(Order::Enrol { upload: 5, parts: 2 }), Err(Refusal::Conflict(_))));
}

#[test]
fn new_feeders_and_regions_are_placed_and_reach_the_nodes() {
    let mut world = World::start(founding(3, 2, 3, 2));
    let rows = [(4, 2), (3, 0)].map(|(feeder, region)| Row::Enrol {
        device: u32::MAX - u32::from(region),
        feeder,
        region: Some(region),
    });
    enrol(&mut world, &rows).unwrap();
    let member = &world.members[&Role::Relay.node(1)];
    let (map, roster) = (member.map().unwrap(), member.roster().unwrap());
    assert_eq!((map.placements.len(), map.settings.regions.len(), roster.roll(4).unwrap().region), (5, 3, 2));
    assert_members_follow(&world);
    assert_eq!(world.roster().seat(u32::MAX), Some(Seat { feeder: 3, index: 0 }));
    assert!(map.gateway_addresses(4).is_some_and(|pair| pair[0] != pair[1]));
}

#[test]
fn the_first_enrolment_places_the_feeders_by_their_sizes() {
    let mut empty = founding(4, 3, 1, 2);
    Arc::make_mut(&mut empty).roster = Roster::numbered(&[0; 40], 2);
    let mut world = World::start(empty);
    let feeder = |device: u32| (device.trailing_zeros() * 4 + device / 64 % 4) as u16 % 40;
    let rows: Vec<_> =
        (1..4000).map(|device| Row::Enrol { device, feeder: feeder(device), region: None }).collect();
    enrol(&mut world, &rows).unwrap();
    let placed = world.map().placements.clone();
    world.run(30_000);
    assert_eq!(world.map().placements, placed);
}

#[test]
fn a_node_holds_the_tables_that_it_needs_and_an_heir_has_them_before_its_owner_dies() {
    let mut world = World::start(founding(6, 6, 60, 6));
    let (victim, guest_of) = (Role::Gateway.node(0), Role::Relay.node(1));
    let hold_only_theirs =
        |world: &World| world.members.keys().all(|&it| held(world, it) == served(world, it));
    assert!(hold_only_theirs(&world) && held(&world, guest_of).len() < 30);
    let before: BTreeMap<_, _> = world.members.keys().map(|&node| (node, held(&world, node))).collect();

    world.kill(victim);
    world.run(1000);
    assert_members_follow(&world);
    for (feeder, placement) in (0..).zip(&world.map().placements) {
        assert!(placement.owner != 0 && before[&Role::Gateway.node(placement.owner)].contains(&feeder));
    }

    let foreign = (0..60).find(|feeder| !held(&world, guest_of).contains(feeder)).unwrap();
    world.members.get_mut(&guest_of).unwrap().want_table(foreign);
    world.run(200);
    assert!(held(&world, guest_of).contains(&foreign));
    world.run(90_000);
    assert!(hold_only_theirs(&world));
}

#[test]
fn one_new_device_makes_nodes_fetch_one_table() {
    let (mut world, relay) = (World::start(founding(3, 2, 3, 2)), Role::Relay.node(0));
    let old = world.members[&relay].roster().unwrap().clone();
    enrol(&mut world, &[Row::Enrol { device: 900_000, feeder: 1, region: None }]).unwrap();
    assert_members_follow(&world);
    let new = world.members[&relay].roster().unwrap();
    let is_kept = |feeder| Arc::ptr_eq(old.table(feeder).unwrap(), new.table(feeder).unwrap());
    assert_eq!([0, 1, 2].map(is_kept), [true, false, true]);
}

#[test]
fn an_order_passes_an_enrolment_that_is_not_yet_drafted_and_a_late_enrolment_undoes_nothing() {
    let mut world = World::start(founding(3, 2, 3, 2));
    let (at, seen) = (ClusterTime(WALL_US + world.now), world.map().version);
    let orders = [1, 2]
        .map(|feeder| stage(&mut world, feeder.into(), &[Row::Move { device: 0, feeder, region: None }]));
    for (id, order) in (1000..).zip(orders) {
        let precondition = Precondition { seen, ..Precondition::default() };
        world.commit(&Command::Order { id, at, token: 1, who: String::new(), order, precondition });
    }
    world.order(Order::EmergencyStop { stop: true }).unwrap();
    assert!(world.map().settings.emergency_stop && world.state.outcome(1000).is_none());

    world.run(400);
    assert!(matches!(world.state.outcome(1000), Some(Ok(Reply::Enrolled { moved: 1, .. }))));
    assert_eq!((world.state.outcome(1001), world.state.next_enrolment()), (None, None));
    assert_eq!(world.roster().seat(0).unwrap().feeder, 1);
}

/// Three gateways, and aggregators 0 and 1, go round three sites.
fn with_two_aggregators() -> World {
    let mut founding = founding(3, 2, 3, 2);
    Arc::make_mut(&mut founding).nodes.insert(Role::Aggregator.node(1), info(99, 1));
    World::start(founding)
}

const NEW_DEVICE: [Row; 1] = [Row::Enrol { device: 900_000, feeder: 1, region: None }];

#[test]
fn no_enrolment_is_made_while_an_aggregator_may_hear_most_gateways_and_none_of_them_is_warned() {
    let (aggregator, gateways) = (Role::Aggregator.node(1), [0, 1].map(|it| Role::Gateway.node(it)));
    for returning in [aggregator, gateways[0]] {
        let mut world = with_two_aggregators();
        gateways.into_iter().chain([aggregator]).for_each(|node| world.kill(node));
        let refusal = enrol(&mut world, &NEW_DEVICE);
        assert!(
            matches!(&refusal, Err(Refusal::Unheard(why)) if why.contains("aggregator:1")),
            "{refusal:?}"
        );
        assert!(world.members.values().all(|member| member.warned_since().is_none()));
        world.boot(returning);
        enrol(&mut world, &NEW_DEVICE).unwrap();
        assert!(world.members.values().all(|member| member.warned_since().is_none()));
    }
}

#[test]
fn a_node_stays_warned_while_it_hears_no_outcome() {
    let mut world = with_two_aggregators();
    let (at, order) = (ClusterTime(WALL_US + world.now), stage(&mut world, 1, &NEW_DEVICE));
    world.commit(&Command::of_order(7, at, (1, String::new()), order, Precondition::default()));
    let node = Role::Gateway.node(0);
    assert!((0..50).any(|_| {
        world.run(20);
        world.members[&node].warned_since().is_some()
    }));
    world.coordinators.clear();
    world.run(60_000);
    assert!(world.members[&node].warned_since().is_some_and(|since| since < at.window().plus(5)));
}

#[test]
fn a_node_that_restarts_after_its_warning_gets_no_roster_until_the_enrolment_is_over() {
    let mut world = with_two_aggregators();
    // The leader waits for a gateway that is still taken to be up, since the enrolment ends a seat.
    world.kill(Role::Gateway.node(2));
    let (at, order) = (ClusterTime(WALL_US + world.now), stage(&mut world, 1, &[Row::Revoke { device: 0 }]));
    world.commit(&Command::of_order(7, at, (1, String::new()), order, Precondition::default()));
    let (node, old) = (Role::Gateway.node(0), world.roster().version);
    while world.members[&node].warned_since().is_none() {
        world.run(20);
    }
    world.elect(None);
    world.boot(node);
    world.run(3000);
    assert!(world.state.is_queued(7) && world.members[&node].roster().is_none());
    world.elect(Some(0));
    world.run(8000);
    assert!(!world.state.is_queued(7) && world.members[&node].roster().is_some_and(|it| it.version >= old));
}

#[test]
fn an_aggregator_that_was_added_unknown_to_the_others_is_not_enough_for_an_enrolment() {
    for is_introduced in [true, false] {
        let (mut world, old) = (with_two_aggregators(), [0, 1].map(|it| Role::Aggregator.node(it)));
        old.into_iter().filter(|_| !is_introduced).for_each(|node| world.kill(node));
        let node = Role::Aggregator.node(2);
        world.order(Order::AddNode { node, info: info(98, 2) }).unwrap();
        world.boot(node);
        world.run(1000);
        old.into_iter().for_each(|node| world.kill(node));
        // New coordinators have never heard those two.
        world.state = Arc::new(State::decode(&world.state.encode(Vec::new())).unwrap());
        for index in 0..3 {
            world.boot(Role::Coordinator.node(index));
            world.run(1000);
        }
        assert_eq!(enrol(&mut world, &NEW_DEVICE).is_ok(), is_introduced);
    }
}

#[test]
fn gateways_that_an_absent_aggregator_may_not_know_make_no_majority_against_it() {
    let mut world = with_two_aggregators();
    [Role::Aggregator.node(1), Role::Gateway.node(0), Role::Gateway.node(1)]
        .into_iter()
        .for_each(|it| world.kill(it));
    for node in [3, 4].map(|index| Role::Gateway.node(index)) {
        world.order(Order::AddNode { node, info: info(90 + node.index, 2) }).unwrap();
        world.boot(node);
    }
    world.run(3000);
    assert!(matches!(enrol(&mut world, &NEW_DEVICE), Err(Refusal::Unheard(_))));
}

#[test]
fn nodes_that_got_another_machine_or_the_first_in_a_second_site_leave_the_old_majority_standing() {
    let (cut_off, new) =
        ([Role::Aggregator.node(1), Role::Gateway.node(0), Role::Gateway.node(1)], Role::Relay.node(2));
    for (is_one_site, added) in [(false, &cut_off[1..]), (true, &[new])] {
        let mut founding = founding(3, 2, 3, 2);
        let nodes = &mut Arc::make_mut(&mut founding).nodes;
        nodes.insert(cut_off[0], info(99, 1));
        nodes.values_mut().filter(|_| is_one_site).for_each(|it| it.site = "site-0".into());
        let mut world = World::start(founding);
        cut_off.into_iter().for_each(|node| world.kill(node));
        world.run(1000);
        for &node in added {
            world.order(Order::AddNode { node, info: info(90 + node.index, 2) }).unwrap();
            world.boot(node);
        }
        world.run(3000);
        assert!(matches!(enrol(&mut world, &NEW_DEVICE), Err(Refusal::Unheard(_))), "{added:?}");
    }
}

fn after_drains_that_ended_while_an_aggregator_was_away() -> World {
    let mut world = with_two_aggregators();
    world.kill(Role::Aggregator.node(1));
    world.run(1000);
    for node in [0, 1, 0].map(|index| Role::Gateway.node(index)) {
        world.order(Order::DrainNode { node }).unwrap();
        world.order(Order::AddNode { node, info: world.map().nodes[&node].clone() }).unwrap();
        world.run(1000);
    }
    world
}

#[test]
fn drains_that_end_while_an_aggregator_is_away_hold_up_no_enrolment() {
    enrol(&mut after_drains_that_ended_while_an_aggregator_was_away(), &NEW_DEVICE).unwrap();
}

#[test]
fn nor_do_those_drains_once_the_coordinators_have_restarted() {
    let mut world = after_drains_that_ended_while_an_aggregator_was_away();
    world.state = Arc::new(State::decode(&world.state.encode(Vec::new())).unwrap());
    (0..3).for_each(|index| world.boot(Role::Coordinator.node(index)));
    world.run(10_000);
    enrol(&mut world, &NEW_DEVICE).unwrap();
}

#[test]
fn nor_do_nodes_that_were_added_before_the_upgrade() {
    let mut world = with_two_aggregators();
    let nodes = Vec::from_iter(world.map().nodes.keys().copied());
    nodes.iter().for_each(|node| world.kill(*node));
    world.state = State::default().into();
    let at = ClusterTime(WALL_US);
    world.commit(&Command::Boot {
        coordinator: 0,
        boot: 1,
        at,
        format: Format::V2,
        restored_to: None,
        beginning: None,
    });
    world.commit(&Command::Found { founding: world.founding.clone(), at, follows: false });
    let node = Role::Aggregator.node(2);
    world.order(Order::AddNode { node, info: info(98, 2) }).unwrap();
    nodes.into_iter().filter(|it| it.role != Role::Aggregator).chain([node]).for_each(|it| world.boot(it));
    world.run(10_000);
    enrol(&mut world, &NEW_DEVICE).unwrap();
}

#[test]
fn a_node_that_restarts_gets_no_older_map_from_a_coordinator_that_lags() {
    let (mut world, [ahead, level]) = (with_two_aggregators(), [0, 1].map(|it| Role::Gateway.node(it)));
    world.saved_versions.insert(level, world.map().version);
    world.kill(level);
    world.lagging = [2].into();
    enrol(&mut world, &NEW_DEVICE).unwrap();
    world.saved_versions.insert(ahead, world.map().version);
    world.coordinators.retain(|index, _| *index == 2);
    world.elect(None);
    [ahead, level].into_iter().for_each(|node| world.boot(node));
    world.run(3000);
    assert_eq!([ahead, level].map(|node| world.members[&node].map().is_some()), [false, true]);
}
