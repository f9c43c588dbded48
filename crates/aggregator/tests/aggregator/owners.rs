//! Regions change their owners.

use nordlicht_aggregator::history::parse_file_name;
use nordlicht_api::client::Scope;
use nordlicht_api::reply::Step;
use nordlicht_core::disk::Snapshot;
use nordlicht_core::message::history::RegionReport;
use nordlicht_core::message::member::Report;

use crate::commands::{commanded_for, gaps};
use crate::history::assert_final;
use crate::world::{Controller, World};

pub fn report(world: &mut World, index: usize) -> Option<RegionReport> {
    let mut report = Report::default();
    world.replica(index).store.add_to(&mut report);
    report.aggregator?.regions.remove(&1)
}

fn files_of_region_1(world: &World, index: usize) -> usize {
    let files = world.disks[index].files();
    files.iter().filter(|(name, _)| parse_file_name(name).is_some_and(|(region, _)| region == 1)).count()
}

#[test]
fn a_newcomer_is_ready_only_with_all_history_and_marks_none_of_its_other_regions_meanwhile() {
    let mut world = commanded_for(3.0);
    world.period_windows = 300;
    world.set_owners(1, &[0], None);
    world.run_s(897.0);
    assert_eq!(files_of_region_1(&world, 1), 0);
    // Only aggregator 0 has the commands now.
    world.holder = Some(1);
    world.run_s(2.0);
    world.controllers[0] = Some(Controller::default());

    world.set_owners(1, &[0], Some(1));
    while !report(&mut world, 1).is_some_and(|it| it.ready && it.fetched_from == [0]) {
        assert!(world.now.0 < 960_000_000, "it never gets ready");
        world.run_s(0.1);
        assert!(world.current(1, Scope::Regions).unwrap().iter().all(|it| it.id == 0 && !it.stale));
    }
    world.set_owners(1, &[1], None);
    world.run_s(0.2);
    assert_final(&world, 1, Step::Window, 1, 240);
    world.assert_exact(1, Step::Second, World::span(240, 900));
    world.run_s(5.0);
    assert!(report(&mut world, 0).is_none() && files_of_region_1(&world, 0) == 0);
    let zero = World::span(0, 0).start.start_ms();
    let page = world.commands(1, zero + 700_000..zero + 905_000, usize::MAX);
    let signed = world.signed.range(zero + 700_000..zero + 905_000).map(|(_, seq)| *seq);
    assert!(!page.stale && page.commands.iter().map(|it| it.seq).eq(signed));
}

#[test]
fn a_former_owner_deletes_nothing_that_the_owner_has_not_saved() {
    let mut world = commanded_for(25.0);
    world.kill(1);
    world.disks[1].restore(&Snapshot::default());
    world.holder = Some(1);
    world.run_s(2.0);
    world.controllers[0] = Some(Controller::default());
    world.run_s(2.0);
    world.set_owners(1, &[1], None);
    world.run_s(10.0);
    let files = files_of_region_1(&world, 0);

    world.disks[1].set_full(true);
    world.start(1);
    world.run_s(10.0);
    assert!(files >= 3 && files_of_region_1(&world, 0) == files && report(&mut world, 0).is_some());
    assert!(!gaps(&world, 1).is_empty() && !report(&mut world, 1).unwrap().ready);

    world.kill(0);
    world.start(0);
    world.disks[1].set_full(false);
    world.run_s(5.0);
    assert!(files_of_region_1(&world, 0) == 0 && report(&mut world, 0).is_none());
    world.kill(1);
    world.start(1);
    world.run_s(3.0);
    assert!(gaps(&world, 1).is_empty());
}

#[test]
fn an_owner_that_loses_its_disk_in_a_move_fetches_from_the_newcomer() {
    let mut world = commanded_for(25.0);
    world.set_owners(1, &[0], Some(1));
    world.holder = Some(1);
    world.run_s(2.0);
    world.controllers[0] = Some(Controller::default());
    world.kill(0);
    world.disks[0].restore(&Snapshot::default());
    world.start(0);
    world.run_s(5.0);
    let zero = World::span(0, 0).start.start_ms();
    let page = world.commands(0, zero + 5_000..zero + 20_000, usize::MAX);
    let signed = world.signed.range(zero + 5_000..zero + 20_000).map(|(_, seq)| *seq);
    assert!(!page.commands.is_empty() && page.commands.iter().map(|it| it.seq).eq(signed));
}

#[test]
fn readings_that_only_a_witness_may_have_do_not_survive_without_it() {
    let mut world = World::after(3.0);
    let survives =
        |world: &World| [0, 1].map(|gone| world.view(0).copies.has_all_without(|gateway| gateway == gone));
    assert_eq!(survives(&world), [true, true]);
    let (feeders, windows) = (vec![1], World::span(0, 1));
    let doubt =
        nordlicht_core::catalogue::Unvouched { gateway: 0, witness: 1, feeders, windows, is_torn: false };
    world.catalogue.unvouched.push(doubt);
    world.catalogue.version += 1;
    world.run_s(1.0);
    assert_eq!(survives(&world), [true, false]);
}

#[test]
fn a_catalogue_that_the_coordinators_have_not_confirmed_does_not_say_where_sealed_files_are() {
    let mut world = World::after(1250.0);
    let is_outdated = |world: &World| {
        let view = world.view(0);
        [World::span(10, 20), World::span(900, 910)].map(|it| view.copies.may_be_outdated(&it, view.time))
    };
    for (cut, seconds, expected) in [(vec![0], 2.0, false), (vec![0], 2.5, true), (vec![], 0.5, false)] {
        world.cut_from_coordinator = cut;
        world.run_s(seconds);
        assert_eq!(is_outdated(&world), [expected, false]);
    }
}

#[test]
fn the_placement_marks_sealed_time_once_a_gateway_has_deleted_by_a_newer_catalogue() {
    let mut world = World::after(1250.0);
    world.cut_from_coordinator = vec![0];
    let lacking = [0, 1].map(|deletions| {
        world.catalogue.version += deletions;
        world.deleted_by = world.catalogue.version * deletions;
        world.run_s(6.0);
        let view = world.view(0);
        view.placements(&view.copies, Some(World::span(10, 20))).lacking
    });
    assert_eq!(lacking, [vec![], vec![0, 1, 2, 3]]);
}
