//! All servers start after a power cut. A gateway is silent until it has opened its log, which takes seconds in an old cluster.

use std::collections::BTreeSet;

use nordlicht_core::{NodeId, NodeState, Role};

use crate::placement::{gateway, owned, seats};
use crate::world::{World, founding};

const GATEWAYS: u16 = 14;
/// When each gateway has opened its log, in ms after the power's return.
const OPENED_MS: [u64; GATEWAYS as usize] =
    [3500, 3600, 3700, 3800, 5000, 5700, 6400, 7100, 7800, 8500, 9200, 9900, 10_700, 11_500];
const STEP_MS: u64 = 100;

/// The most seats that any gateway holds, as owner or as copy.
fn most_held(world: &World) -> u32 {
    seats(world, |placement| [placement.owner, placement.copy]).into_values().max().unwrap()
}

/// Returns the number of moves, and by what factor the fullest gateway has grown at worst.
fn start_cold(coordinators_start_ms: u64) -> (usize, f64) {
    let mut world = World::start(founding(GATEWAYS, 4, 600, 12));
    let (nodes, before) = (BTreeSet::from_iter(world.map().nodes.keys().copied()), most_held(&world));
    nodes.iter().for_each(|&node| world.kill(node));
    world.run(3000);
    let start_ms = |node: NodeId| match node.role {
        Role::Gateway => OPENED_MS[usize::from(node.index)],
        Role::Coordinator => coordinators_start_ms,
        _ => 0,
    };
    let mut most = before;
    for ms in (0..90_000).step_by(STEP_MS as usize) {
        nodes.iter().filter(|node| start_ms(**node) == ms).for_each(|&node| world.boot(node));
        world.run(STEP_MS);
        most = most.max(most_held(&world));
    }
    assert!((0..GATEWAYS).all(|index| world.map().nodes[&gateway(index)].state == NodeState::Up));
    assert_eq!(owned(&world).len(), OPENED_MS.len(), "every gateway owns feeders in the end");
    (world.moves, f64::from(most) / f64::from(before))
}

#[test]
fn no_feeder_moves_if_the_coordinators_start_after_the_gateways_have_opened_their_logs() {
    assert_eq!(start_cold(12_000), (0, 1.0));
}

/// To the coordinators, these gateways look like those that are still opening their logs.
#[test]
fn the_feeders_of_gateways_that_never_start_go_to_the_few_that_do() {
    let mut world = World::start(founding(5, 2, 60, 3));
    let nodes = Vec::from_iter(world.map().nodes.keys().copied());
    nodes.iter().for_each(|&node| world.kill(node));
    world.run(3000);
    nodes.iter().filter(|it| it.role != Role::Gateway || it.index < 2).for_each(|&node| world.boot(node));
    world.run(5000);
    assert!(world.map().placements.iter().all(|it| it.owner < 2 && it.copy < 2));
}

#[test]
#[ignore = "known issue"]
fn known_cold_start_crowds_first_gateways() {
    let (moves, growth) = start_cold(0);
    let outcome = format!("{moves} moves, and a gateway held {growth:.1} times its share");
    assert!(growth < 4.5, "it has got worse: {outcome}");
    assert!(moves == 0, "known issue: {outcome}");
}
