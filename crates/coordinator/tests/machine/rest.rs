//! Feeders come to rest.

use std::sync::Arc;

use nordlicht_core::Roster;

use crate::placement::gateway;
use crate::world::{World, founding};

/// Three gateways are left with four large feeders, which don't divide evenly, and sixteen small ones.
#[test]
fn small_feeders_come_to_rest_after_a_sites_loss() {
    let sizes = [1, 2, 3, 30, 10, 10, 20, 2400, 9, 11, 30, 4800, 72, 84, 40, 7200, 78, 63, 77, 9600];
    let moves = [0, 1].map(|site| {
        let mut founding = founding(5, 3, 20, 4);
        Arc::get_mut(&mut founding).unwrap().roster = Roster::numbered(&sizes, 4);
        let mut world = World::start(founding);
        world.run(30_000);
        world.kill(gateway(site));
        world.kill(gateway(site + 3));
        world.run(120_000);
        let before = world.moves;
        world.run(60_000);
        world.moves - before
    });
    assert!(moves == [0, 0], "{moves:?} moves in the third minute after a site's loss");
}
