//! No count falls silently: readings that were published, and that the sealed files lack, are a named loss.

use std::collections::BTreeMap;
use std::ops::Range;

use nordlicht_api::reply::{Aggregate, StaleCause, Step};
use nordlicht_core::catalogue::{Change, File, FileId, Loss, Periods, Tenure};
use nordlicht_core::{ClusterTime, Totals};
use nordlicht_wire::Window;

use crate::world::World;

/// The gateways lose feeder 0's readings of this time, and nothing in the catalogue shows it. Returns what they had.
fn lose_unnoticed(world: &mut World, lost: Range<Window>) -> BTreeMap<(Window, u16), Totals> {
    world.saved.extract_if((lost.start, 0)..(lost.end, 0), |(_, feeder), _| *feeder == 0).collect()
}

fn losses(world: &World) -> Vec<(u16, Range<Window>)> {
    world.catalogue.losses.iter().flat_map(Loss::parts).collect()
}

/// Feeder 0's first window of a second.
fn at(world: &World, index: usize, second: u64) -> Aggregate {
    world.read(index, Step::Window, World::span(second, second + 1)).unwrap()[0]
}

/// The coordinators come back from a backup of second 20, and gateway 7 is removed unheard.
fn restore(world: &mut World, removes: bool) {
    let (ends, now) = (World::span(20, 20).start, world.window());
    let [ends, at] = [ends, now].map(|window| ClusterTime(window.start_ms() * 1000));
    world.attempt = at.ms();
    let catalogue = &mut world.catalogue;
    catalogue.upgrade_to_format_6();
    let disks = std::mem::take(&mut catalogue.disks);
    catalogue.disks.extend(removes.then(|| (7, Default::default())));
    catalogue.undo(ends, now, [(7, "a".to_owned())].into());
    catalogue.disks.extend(disks);
    catalogue.remove(catalogue.version + 1, at, 7);
}

#[test]
fn a_final_count_that_falls_short_leaves_the_published_one_and_names_a_loss() {
    let mut world = World::with_short_periods(60.0);
    let lost = World::span(35, 45);
    let had = lose_unnoticed(&mut world, lost.clone());
    world.run_s(630.0);
    for _ in 0..200 {
        world.run_s(0.1);
        assert_eq!((at(&world, 0, 42).revision, at(&world, 0, 42).is_final), (10, false));
    }
    assert_eq!((losses(&world), world.catalogue.losses.len()), (vec![(0, lost)], 1));
    world.run_s(30.0);
    world.saved.extend(had);
    for (index, step) in (0..2).flat_map(|index| Step::ALL.map(|step| (index, step))) {
        let read = world.assert_exact(index, step, World::span(0, 60));
        let shown = read.iter().filter(|it| it.window_start <= World::span(42, 42).start.start_ms());
        let marks = Vec::from_iter(shown.rev().take(4).map(|it| (it.stale_cause, it.is_final)));
        assert_eq!(marks, [(None, true), (None, false), (None, true), (Some(StaleCause::Lost), false)]);
    }
    assert!(at(&world, 0, 34).is_final && at(&world, 0, 45).is_final);
}

#[test]
fn a_shortfall_that_the_coordinators_have_not_heard_of_outlives_a_power_cut() {
    let mut world = World::with_short_periods(60.0);
    lose_unnoticed(&mut world, World::span(42, 43));
    world.ignores_comparisons = true;
    world.run_s(680.0);
    (0..2).for_each(|index| world.kill(index));
    world.ignores_comparisons = false;
    world.start(0);
    world.run_s(40.0);
    assert_eq!(losses(&world), [(0, World::span(42, 43))]);
    assert_eq!((at(&world, 0, 42).revision, at(&world, 0, 42).stale_cause), (10, Some(StaleCause::Lost)));
}

#[test]
fn an_aggregator_that_has_counted_alone_from_an_empty_disk_learns_of_the_shortfall_from_the_other() {
    for was_final in [false, true] {
        let mut world = World::with_short_periods(if was_final { 740.0 } else { 100.0 });
        (0..2).for_each(|index| world.kill(index));
        lose_unnoticed(&mut world, World::span(42, 43));
        world.disks[0] = Default::default();
        world.start(0);
        world.run_s(640.0);
        assert_eq!((at(&world, 0, 42).revision, losses(&world)), (0, vec![]), "nothing in reach shows it");
        world.start(1);
        world.run_s(60.0);
        assert_eq!(losses(&world), [(0, World::span(42, 43))]);
        assert_eq!([0, 1].map(|index| at(&world, index, 42).revision), [10, 10]);
    }
}

#[test]
fn undone_time_is_stale_until_its_count_only_if_a_gateway_was_removed_unheard() {
    for removes in [false, true] {
        let mut world = World::with_short_periods(50.0);
        restore(&mut world, removes);
        for _ in 0..13 {
            world.run_s(50.0);
            let shown = at(&world, 0, 42);
            assert!(
                shown.is_final || shown.stale_cause == removes.then_some(StaleCause::Restore),
                "{shown:?}"
            );
            assert!(!at(&world, 0, 51).stale);
            assert!(shown.is_final || world.catalogue.uncompared().is_some());
        }
        world.run_s(10.0);
        assert!(at(&world, 0, 42).is_final && losses(&world).is_empty());
        assert_eq!(world.catalogue.uncompared(), None);
    }
}

#[test]
fn final_windows_whose_files_a_restore_has_not_found_again_keep_their_counts_and_name_a_loss() {
    let mut world = World::with_short_periods(770.0);
    assert!(at(&world, 0, 42).is_final);
    world.saved.retain(|(window, _), _| !World::span(0, 120).contains(window));
    restore(&mut world, true);
    (world.catalogue.periods, world.catalogue.closed) = (Periods::default(), Default::default());
    (0..2).for_each(|index| world.kill(index));
    world.start(0);
    world.run_s(40.0);
    assert!((0..4).all(|feeder| world.catalogue.has_lost_all(feeder, &World::span(0, 120))));
    assert_eq!((at(&world, 0, 42).revision, at(&world, 0, 42).is_final), (10, true));
}

#[test]
fn a_loss_of_one_feeder_hides_no_shortfall_of_its_neighbour() {
    let mut world = World::with_short_periods(60.0);
    world.catalogue.upgrade_to_format_6();
    let lost = World::span(0, 60);
    let tenures = vec![(2, Tenure::new(lost.clone(), Vec::new()))];
    world.catalogue.losses.push(Loss { tenures, ..Loss::new(ClusterTime(0), [(2, lost.clone())]) });
    world.catalogue.version += 1;
    lose_unnoticed(&mut world, World::span(42, 43));
    world.run_s(660.0);
    assert_eq!(losses(&world), [(2, lost), (0, World::span(42, 43))]);
}

#[test]
fn a_shortfall_in_undone_time_also_marks_the_last_seconds_that_no_aggregator_had_saved() {
    let mut world = World::with_short_periods(48.0);
    (0..2).for_each(|index| world.kill(index));
    lose_unnoticed(&mut world, World::span(30, 50));
    restore(&mut world, true);
    world.start(0);
    world.run_s(640.0);
    for _ in 0..300 {
        assert!(at(&world, 0, 45).stale, "at {:?}", world.now);
        world.run_s(0.1);
    }
    assert_eq!((losses(&world), world.catalogue.uncompared()), (vec![(0, World::span(30, 48))], None));
    assert_eq!((at(&world, 0, 45).revision, at(&world, 0, 45).stale_cause), (0, Some(StaleCause::Lost)));
}

/// The restored catalogue has forgotten what was closed, and lists a returning log's unacked reading in a usual file.
fn restore_with_a_further_reading(world: &mut World) {
    restore(world, false);
    let closed = std::mem::take(&mut world.catalogue.closed);
    let id = FileId::new(World::span(0, 60), world.attempt, 0);
    let files = vec![File { id, feeders: vec![0].into(), holders: vec![0, 1], ..File::default() }];
    world.edit(Change::Adopted { gateway: 0, asked: Vec::new(), files });
    world.catalogue.closed = closed;
    assert!(world.catalogue.late.is_empty());
    world.saved.entry((World::span(42, 42).start, 0)).and_modify(|totals| totals.readings += 1);
}

#[test]
fn a_final_window_keeps_its_count_and_is_flagged_late_if_a_restore_adds_a_reading_to_its_files() {
    for is_heard_at_once in [true, false] {
        let mut world = World::with_short_periods(770.0);
        restore_with_a_further_reading(&mut world);
        world.ignores_comparisons = !is_heard_at_once;
        for _ in 0..2 {
            (0..2).for_each(|index| world.kill(index));
            world.start(0);
            world.run_s(40.0);
            world.ignores_comparisons = false;
        }
        let shown = at(&world, 0, 42);
        assert_eq!((shown.revision, shown.is_final, shown.late), (10, true, true), "{shown:?}");
        for step in Step::ALL {
            let flags = world.read(0, step, World::span(0, 120)).unwrap();
            let is_supplemented = |it: &Aggregate| it.id == 0 && it.window() < World::span(0, 60).end;
            assert!(flags.iter().all(|it| it.late == is_supplemented(it)), "{step:?}");
        }
        assert_eq!(losses(&world), []);
        assert_eq!(world.catalogue.counted_files(0, &World::span(42, 43)).count(), 2);
    }
}

#[test]
fn a_reading_that_a_restore_adds_before_its_window_is_final_is_counted_and_not_flagged() {
    let mut world = World::with_short_periods(100.0);
    restore(&mut world, false);
    world.saved.entry((World::span(42, 42).start, 0)).and_modify(|totals| totals.readings += 1);
    world.run_s(670.0);
    let shown = at(&world, 0, 42);
    assert_eq!((shown.revision, shown.is_final, shown.late), (11, true, false), "{shown:?}");
}
