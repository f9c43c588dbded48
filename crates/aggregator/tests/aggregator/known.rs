//! Known issues. Each test demands the right behaviour, and fails.

use nordlicht_api::client::Scope;
use nordlicht_api::reply::{GapCause, Step};
use nordlicht_core::disk::Snapshot;

use crate::world::World;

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
