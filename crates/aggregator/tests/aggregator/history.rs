//! Windows that have left memory.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use nordlicht_aggregator::Unknown;
use nordlicht_aggregator::chunk::{Chunk, ChunkKey, Grade};
use nordlicht_aggregator::history::{HistoryStore, HistoryWriter, Retention, file_name};
use nordlicht_api::client::Scope;
use nordlicht_api::reply::Step;
use nordlicht_core::disk::Snapshot;
use nordlicht_core::message::history::CATALOG_PAGE;
use nordlicht_core::{Mono, NodeState, Outbox, Role};
use nordlicht_wire::Window;

use crate::world::World;

pub fn file(step: Step, at_s: u64) -> String {
    file_name(1, ChunkKey::containing(step, World::span(at_s, at_s).start))
}

pub fn assert_final(world: &World, index: usize, step: Step, from_s: u64, to_s: u64) {
    let read = world.assert_exact(index, step, World::span(from_s, to_s));
    assert_eq!(read.iter().find(|window| !window.is_final || window.stale), None);
}

#[test]
fn every_step_is_exact_across_disk_and_memory_and_only_old_windows_are_final() {
    let mut world = World::with_short_periods(2.0);
    world.reporting[1] = 7;
    world.run_s(598.0);
    world.publish(1, World::span(70, 70).start, 10);
    world.run_s(301.0);
    for step in Step::ALL {
        assert_final(&world, 0, step, 60, 240);
        let recent = world.assert_exact(0, step, World::span(300, 900));
        assert!(recent.iter().all(|window| !window.is_final && !window.stale));
    }
    assert!(world.disks[0].files().iter().any(|(name, _)| *name == file(Step::Second, 60)));
}

#[test]
fn any_disk_is_made_whole_from_the_other_aggregator_and_never_answers_wrongly_meanwhile() {
    let damages: [fn(&World, &Snapshot, &Snapshot); 4] = [
        |world, empty, _| world.disks[0].restore(empty),
        |world, _, old| world.disks[0].restore(old),
        |world, _, _| world.disks[0].tear(&file(Step::Window, 100), 100),
        |world, _, _| world.disks[0].flip_bit(&file(Step::Window, 100), 3000),
    ];
    let empty = nordlicht_core::disk::MemoryDisk::new().snapshot();
    for damage in damages {
        let mut world = World::with_short_periods(90.0);
        let old = world.disks[0].snapshot();
        world.run_s(810.0);
        world.kill(0);
        damage(&world, &empty, &old);
        world.start(0);
        world.run_s(0.2);
        for _ in 0..200 {
            world.run_s(0.1);
            if world.read(0, Step::Window, World::span(80, 120)).is_ok() {
                world.assert_exact(0, Step::Window, World::span(80, 120));
            }
        }
        assert_final(&world, 0, Step::Window, 1, 240);
        world.assert_exact(0, Step::Window, World::span(240, 915));
        assert!(world.replica(0).store.counters.repaired.load(Relaxed) > 0);
    }
}

#[test]
fn a_history_of_more_files_than_one_message_names_is_fetched_whole() {
    let mut world = World::after(2.0);
    for hour in 0..CATALOG_PAGE as u64 + 50 {
        let mut chunk = Chunk::empty(ChunkKey::new(Step::Minute, hour));
        chunk.rows[0].0 = Grade::Final;
        world.replica(1).writer.save(1, chunk);
        world.run_s(if hour % 100 == 0 { 0.1 } else { 0.0 });
    }
    world.run_s(200.0);
    assert!(world.disks[1].files().len() > CATALOG_PAGE + 50);
    let names = |index: usize| Vec::from_iter(world.disks[index].files().into_iter().map(|(name, _)| name));
    assert_eq!(names(0), names(1));
}

#[test]
fn damage_that_nobody_can_repair_is_left_out() {
    let mut world = World::with_short_periods(800.0);
    world.kill(1);
    (world.catalogue.kept_from, world.catalogue.version) = (world.window(), world.catalogue.version + 1);
    world.disks[0].flip_bit(&file(Step::Window, 50), 3000);
    assert!(matches!(world.read(0, Step::Window, World::span(40, 70)), Err(Unknown::Unreadable(_))));
    world.run_s(10.0);
    let read = world.read(0, Step::Window, World::span(40, 70)).unwrap();
    assert_eq!(read.len(), 4 * 150 - 2 * 50);
    assert!(read.iter().all(|window| window.id % 2 == 0 || !World::span(50, 60).contains(&window.window())));
    assert_eq!(world.replica(0).store.counters.damaged.load(Relaxed), 1);
}

#[test]
fn a_file_on_a_bad_sector_is_fetched_again() {
    let mut world = World::with_short_periods(800.0);
    world.disks[0].spoil(&file(Step::Window, 50));
    assert!(matches!(world.read(0, Step::Window, World::span(40, 70)), Err(Unknown::Unreadable(_))));
    world.run_s(10.0);
    assert_final(&world, 0, Step::Window, 40, 70);
}

#[test]
fn a_full_disk_holds_up_no_window_and_is_filled_in_afterwards() {
    let mut world = World::after(30.0);
    world.disks[0].set_full(true);
    world.run_s(2400.0);
    world.assert_exact(0, Step::Window, World::span(2400, 2429));
    assert!(world.replica(0).store.counters.dropped.load(Relaxed) > 0);
    world.disks[0].set_full(false);
    world.run_s(130.0);
    assert_final(&world, 0, Step::Window, 1, 1800);
    assert_final(&world, 0, Step::Second, 60, 1800);
}

#[test]
fn a_cut_that_outlasts_the_gateways_memory_is_repaired_from_the_other_aggregator() {
    let mut world = World::with_short_periods(30.0);
    world.cuts.push((0, 0));
    world.run_s(800.0);
    world.cuts.clear();
    world.run_s(200.0);
    assert_final(&world, 0, Step::Window, 1, 300);
    assert_final(&world, 0, Step::Second, 60, 240);
}

/// Everything was off for a day after 45 s.
pub fn after_a_day_off() -> World {
    let mut world = World::after(45.0);
    (0..2).for_each(|index| world.kill(index));
    world.now = world.now + Duration::from_secs(86_400);
    (0..2).for_each(|index| world.start(index));
    world
}

pub fn set_state(world: &mut World, gateway: u16, state: NodeState) {
    let map = Arc::make_mut(&mut world.map);
    map.nodes.get_mut(&Role::Gateway.node(gateway)).unwrap().state = state;
    map.version += 1;
}

#[test]
fn windows_that_no_gateway_publishes_again_are_counted_again_and_refused_until_then() {
    let mut world = after_a_day_off();
    world.cuts = vec![(0, 0), (1, 0)];
    world.kill(1);
    world.run_s(20.0);
    assert!(matches!(world.read(0, Step::Window, World::span(1, 44)), Err(Unknown::Repairing)));
    world.cuts.clear();
    world.run_s(12.0);
    assert_final(&world, 0, Step::Window, 1, 44);
    assert_final(&world, 0, Step::Second, 1, 44);
    assert!(world.read(0, Step::Window, World::span(50, 80_000)).unwrap().is_empty());
}

#[test]
fn one_holder_of_a_sealed_file_makes_its_windows_final_and_without_any_they_are_stale() {
    let mut world = after_a_day_off();
    (0..2).for_each(|absent| set_state(&mut world, absent, NodeState::Down));
    world.run_s(60.0);
    let read = world.read(0, Step::Window, World::span(1, 30)).unwrap();
    assert!(!read.is_empty() && read.iter().all(|window| !window.is_final));
    set_state(&mut world, 1, NodeState::Up);
    world.run_s(10.0);
    assert_final(&world, 0, Step::Window, 1, 44);
}

#[test]
fn a_time_without_readings_is_counted_only_once() {
    let mut world = after_a_day_off();
    world.run_s(60.0);
    assert_final(&world, 0, Step::Window, 1, 44);
    assert!(std::mem::take(&mut world.recounts) > 0);
    world.kill(0);
    world.start(0);
    world.run_s(60.0);
    assert_eq!(world.recounts, 0);
}

#[test]
fn windows_that_every_aggregator_missed_are_counted_from_the_logs() {
    let mut world = World::with_short_periods(30.0);
    world.cuts = vec![(0, 0), (0, 1)];
    world.run_s(800.0);
    world.cuts.clear();
    world.run_s(200.0);
    assert_final(&world, 0, Step::Window, 1, 300);
    assert_final(&world, 1, Step::Second, 60, 240);
}

#[test]
fn coarse_windows_outlive_fine_ones() {
    let age = [600, 1200, 100_000, 100_000].map(|seconds| Some(Duration::from_secs(seconds)));
    let mut world = World::new(Retention { age, bytes: None });
    world.run_s(5000.0);
    assert!(world.read(0, Step::Window, World::span(0, 4200)).unwrap().is_empty());
    assert!(world.read(0, Step::Second, World::span(0, 3600)).unwrap().is_empty());
    assert_final(&world, 0, Step::Second, 3840, 4200);
    assert!(world.assert_exact(0, Step::Second, World::span(4200, 4300)).iter().all(|it| !it.stale));
    assert_final(&world, 0, Step::Minute, 60, 4200);
    assert!(world.disks[0].files().len() < 2 * 100);
}

#[test]
fn a_size_limit_removes_the_oldest_fine_windows_first() {
    let bytes = |world: &World| world.disks[0].files().iter().map(|(_, size)| size).sum::<u64>();
    let limit = bytes(&World::after(1800.0)) * 2 / 3;
    let mut world = World::new(Retention { bytes: Some(limit), ..Retention::default() });
    world.run_s(1800.0);
    assert!(bytes(&world) <= limit);
    assert!(world.read(0, Step::Window, Window(0)..World::span(0, 300).end).unwrap().is_empty());
    world.run_s(50.0);
    assert!(bytes(&world) <= limit);
    assert_final(&world, 0, Step::Second, 60, 1200);
    assert_eq!(world.replica(0).store.counters.repaired.load(Relaxed), 0);
}

#[test]
fn a_leap_of_the_clocks_in_a_blackout_deletes_nothing() {
    let mut world = World::new(Retention { age: [Some(Duration::from_secs(1500)); 4], bytes: None });
    world.run_s(1200.0);
    let names = |world: &World| Vec::from_iter(world.disks[0].files().into_iter().map(|file| file.0));
    let mut assignment = world.view(0).assignment();
    world.kill(0);
    let before = names(&world);
    let mut writer =
        HistoryWriter::new(Arc::new(HistoryStore::new(world.disks[0].clone())), world.retention, 1);
    for tick in 0..500 {
        assignment.window = world.window().plus(365 * 432_000 + tick);
        writer.follow(assignment.clone());
        writer.tick(Mono(tick * 200_000), &mut Outbox::default());
    }
    assert!(before.len() > 100 && before.iter().all(|name| names(&world).contains(name)));
}

#[test]
fn a_size_limit_that_has_been_reached_gives_up_old_seconds_for_new_ones() {
    let bytes = |world: &World| world.disks[0].files().iter().map(|(_, size)| size).sum::<u64>();
    let limit = bytes(&crate::commands::commanded_for(1200.0));
    let mut world = World::new(Retention { bytes: Some(limit), ..Retention::default() });
    world.holder = Some(0);
    world.run_s(1760.0);
    // Memory has only what is newer than the second 1,080.
    let read = world.read_of(0, (Scope::Regions, &[1]), Step::Second, World::span(0, 1080)).unwrap();
    let second = |ms: u64| (ms - World::span(0, 0).start.start_ms()) / 1000;
    let kept = read.first().zip(read.last()).map(|(a, b)| second(a.window_start)..second(b.window_end));
    assert_eq!(kept.clone().map(|kept| kept.end), Some(1080), "only the seconds {kept:?} are kept");
    world.run_s(2800.0);
    assert!(world.read_of(0, (Scope::Regions, &[1]), Step::Second, World::span(0, 600)).unwrap().is_empty());
    world.run_s(300.0);
    assert_final(&world, 0, Step::Second, 3600, 4200);
}

#[test]
fn standing_in_for_a_region_deletes_nothing_below_the_size_limit() {
    let run = |bytes| {
        let mut world = World::new(Retention { bytes, ..Retention::default() });
        world.set_owners(0, &[1], None);
        world.run_s(900.0);
        world
    };
    let limit = run(None).disks[0].files().iter().map(|(_, size)| size).sum::<u64>() * 5 / 4;
    let mut world = run(Some(limit));
    world.kill(1);
    world.saved.clear();
    world.set_owners(0, &[0], None);
    world.run_s(8.0);
    let read = world.read_of(0, (Scope::Feeders, &[1]), Step::Window, World::span(10, 20)).unwrap();
    assert!(read.len() == 50 && read.iter().all(|window| window.revision == 10));
}

/// Aggregator 0 owns region 1 and has four fifths of its limit. It has just begun to stand in for region 0, whose
/// owners are aggregator 1 and one that stays away.
fn standing_in() -> (World, u64) {
    let run = |bytes| {
        let mut world = World::new(Retention { bytes, ..Retention::default() });
        world.set_owners(0, &[1], None);
        world.set_owners(1, &[0], None);
        world.run_s(1200.0);
        world
    };
    let limit = stored_bytes(&run(None)) * 5 / 4;
    let mut world = run(Some(limit));
    world.kill(1);
    world.set_owners(0, &[1, 7, 0], None);
    (world, limit)
}

fn stored_bytes(world: &World) -> u64 {
    world.disks[0].files().iter().map(|(_, size)| size).sum()
}

#[test]
fn the_history_of_a_region_that_it_stands_in_for_pushes_out_none_of_its_own() {
    let (mut world, limit) = standing_in();
    world.run_s(8.0);
    world.start(1);
    world.run_s(40.0);
    assert!(world.replica(0).store.counters.repaired.load(Relaxed) > 0);
    world.set_owners(0, &[1, 7], None);
    world.run_s(2.0);
    let read = world.read_of(0, (Scope::Feeders, &[1]), Step::Window, World::span(10, 20)).unwrap();
    assert!(read.len() == 50 && read.iter().all(|window| window.revision == 10));

    // Once it owns the region for good, only the excess goes.
    world.set_owners(0, &[1, 0], None);
    world.run_s(40.0);
    assert!((limit * 9 / 10..=limit).contains(&stored_bytes(&world)), "{} of {limit}", stored_bytes(&world));
}

#[test]
fn on_a_full_disk_a_region_that_it_stands_in_for_gets_its_share_at_once() {
    let (mut world, limit) = standing_in();
    world.run_s(40.0);
    assert!(stored_bytes(&world) > limit);
    world.disks[0].set_full(true);
    world.run_s(40.0);
    assert!(stored_bytes(&world) <= limit);
}
