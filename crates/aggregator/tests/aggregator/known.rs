//! Known issues. Each test demands the right behaviour, and fails.

use std::sync::Arc;

use nordlicht_api::client::Scope;
use nordlicht_api::reply::{GapCause, Step};
use nordlicht_core::Role;
use nordlicht_core::disk::Snapshot;

use crate::commands::commanded_for;
use crate::world::World;

#[test]
#[ignore = "known issue"]
fn known_command_not_logged() {
    let mut world = commanded_for(4.0);
    let map = Arc::make_mut(&mut world.map);
    map.nodes.remove(&Role::Controller.node(1));
    map.version += 1;
    world.kill(1);
    world.run_s(6.0);

    // During one cut, a controller is added, signs and is removed, and the coordinators restart.
    world.cut_from_coordinator.push(0);
    (world.controllers[1].as_mut().unwrap().cuts, world.holder) = (vec![0], Some(1));
    world.run_s(5.0);
    world.holder = None;
    Arc::make_mut(&mut world.map).version += 2;
    world.promises.none_from.clear();
    world.promises.known.start = world.window();
    world.cut_from_coordinator.clear();
    world.run_s(3.0);

    let span = World::span(11, 14);
    let page = world.commands(0, span.start.start_ms()..span.end.start_ms(), usize::MAX);
    assert!(page.stale || !page.commands.is_empty(), "known issue: the log lacks commands, and names no gap");
}

#[test]
#[ignore = "known issue"]
fn known_history_holes_unmarked() {
    let mut world = World::after(1300.0);
    (0..2).for_each(|index| world.kill(index));
    world.disks[0].restore(&Snapshot::default());
    let periods = std::mem::take(&mut world.catalogue.periods);
    world.start(0);
    world.run_s(40.0);

    let until = std::mem::take(&mut world.catalogue.sealed_until);
    world.catalogue.version += 1;
    world.catalogue.seal(until, periods.values().flat_map(|period| period.files.clone()).collect());
    world.withholds_counts = true;
    world.run_s(2.0);
    let page = world.pages(0, (Scope::Regions, &[1]), Step::Window, World::span(1, 500));
    let is_off = page.is_ok_and(|page| page.gaps.iter().any(|gap| gap.cause == GapCause::Off));
    assert!(!is_off, "known issue: a time whose files have turned up is `off` until it is counted");
}

#[test]
#[ignore = "known issue"]
fn known_final_too_soon() {
    let mut world = World::after(644.0);
    let is_final = |world: &World| world.read(0, Step::Window, World::span(12, 13)).map(|it| it[0].is_final);
    assert!(is_final(&world).unwrap());
    (0..2).for_each(|index| world.kill(index));
    world.withholds_counts = true;
    world.start(0);
    world.run_s(40.0);
    assert!(is_final(&world).unwrap_or(true), "known issue: a restart has withdrawn `final`");
}
