//! What a removal must leave, whether or not the gateway runs.

use std::time::Duration;

use nordlicht_coordinator::Limits;
use nordlicht_core::catalogue::{ARCHIVE, FileId};
use nordlicht_core::message::admin::{Order, Refusal};

use crate::placement::gateway;
use crate::precedence::request_with;
use crate::sealing::{catalogue, in_two_sites, is_removed, world};
use crate::world::World;

const MINUTE_MS: u64 = 60_000;

/// Gateway 1 drains after this has happened to its neighbour, gateway 3. Returns the files that it held.
fn drained(mishap: fn(&mut World)) -> (World, Vec<FileId>) {
    let mut world = in_two_sites(4);
    world.run(13 * MINUTE_MS);
    let held = Vec::from_iter(catalogue(&world).files().filter(|it| it.holders.contains(&1)).map(|it| it.id));
    assert!(!held.is_empty());
    mishap(&mut world);
    world.run(3000);
    world.order(Order::DrainNode { node: gateway(1) }).unwrap();
    (world, held)
}

fn is_in_its_site(world: &World, files: &[FileId]) -> bool {
    files.iter().all(|id| catalogue(world).file(*id).unwrap().holders.iter().any(|it| it % 2 == 1))
}

#[test]
fn a_gateway_that_is_down_goes_only_once_its_site_has_its_files() {
    let (mut world, held) = drained(|world| world.disks.get_mut(&3).unwrap().is_full = true);
    assert!(!(0..3).any(|_| is_removed(&mut world, false)));
    world.kill(gateway(1));
    assert!(!(0..70).any(|_| is_removed(&mut world, false)));
    world.disks.get_mut(&3).unwrap().is_full = false;
    assert!((0..200).any(|_| is_removed(&mut world, false)) && is_in_its_site(&world, &held));
}

#[test]
fn a_drain_gives_up_no_second_site_however_long_the_neighbour_is_away() {
    let (mut world, held) = drained(|world| world.kill(gateway(3)));
    world.run(15 * MINUTE_MS);
    assert!(is_in_its_site(&world, &held) && !is_removed(&mut world, false));
    world.order(Order::DrainNode { node: gateway(3) }).unwrap();
    assert!((0..20).any(|_| is_removed(&mut world, false)));
}

#[test]
fn an_unread_object_does_not_stand_in_for_a_gateway_that_is_down() {
    let mut world =
        world(4, Limits { archive_after: Some(Duration::from_secs(86_400)), ..Limits::default() });
    world.run(MINUTE_MS);
    let files = Vec::from_iter(catalogue(&world).files().filter(|it| it.is_archived()).map(|it| it.id));
    for other in [0, 2, 3] {
        world.disks.get_mut(&other).unwrap().files.retain(|it| !files.contains(it));
        world.boot(gateway(other));
        world.run(10_000);
    }
    assert!(catalogue(&world).files().any(|it| it.holders == [1, ARCHIVE]));
    world.kill(gateway(1));
    world.run(3000);
    world.order(Order::DrainNode { node: gateway(1) }).unwrap();
    assert!(!(0..10).any(|_| is_removed(&mut world, false)));
    assert!(is_removed(&mut world, true));
}

#[test]
fn the_last_gateway_of_the_second_site_is_drained_only_by_force_even_while_it_is_down() {
    let mut world = in_two_sites(3);
    world.run(MINUTE_MS);
    world.kill(gateway(1));
    let [unforced, forced] = [false, true].map(|force| {
        world.run(5000);
        request_with(&mut world, Order::DrainNode { node: gateway(1) }, force);
        world.run(500);
        world.replies.pop().unwrap()
    });
    assert!(matches!(unforced, Err(Refusal::NeedsForce(_))) && forced.is_ok());
}
