//! Sealed files expire, and move to the archive, as the limits say.

use std::time::Duration;

use nordlicht_coordinator::{Limits, Thresholds};
use nordlicht_core::catalogue::{ARCHIVE, ArchiveStock, Catalogue, Change, Edit, File};
use nordlicht_core::message::admin::Order;
use nordlicht_core::{ClusterTime, Role};
use nordlicht_wire::Window;

use crate::world::{Devices, WALL_US, World, founding, info};

const MINUTE_MS: u64 = 60_000;

/// Periods are a minute long, and the first is sealed after 12.
fn world(limits: Limits) -> World {
    let mut world = World::start_with(
        founding(3, 2, 6, 1),
        Thresholds { period_windows: 300, limits, ..Thresholds::default() },
    );
    world.devices = Devices::Running;
    world
}

fn catalogue(world: &World) -> &Catalogue {
    &world.state.cluster.as_ref().unwrap().catalogue
}

fn kept_minutes(world: &World) -> usize {
    catalogue(world).periods.len()
}

fn minutes(count: u64) -> Option<Duration> {
    Some(Duration::from_secs(60 * count))
}

#[test]
fn readings_go_at_their_age_and_no_sooner_for_a_leap_of_the_clocks() {
    let mut world = world(Limits { age: minutes(17), ..Limits::default() });
    world.run(21 * MINUTE_MS);
    let before: Vec<_> = catalogue(&world).files().map(|file| file.id).collect();
    assert!((6..=7).contains(&kept_minutes(&world)), "{}", kept_minutes(&world));
    assert!(world.disks.values().flat_map(|disk| &disk.files).all(|id| before.contains(id)));

    let nodes = Vec::from_iter(world.map().nodes.keys().copied());
    nodes.iter().for_each(|node| world.kill(*node));
    let cut = Window::of_ms((WALL_US + world.now) / 1000);
    world.disks.values_mut().for_each(|disk| disk.silent_from = Some(cut));
    (world.wall_steps_s, world.devices) = ([30 * 86_400; 3], Devices::Few);
    nodes.iter().for_each(|node| world.boot(*node));
    world.run(MINUTE_MS);
    assert!(catalogue(&world).sealed_until() > cut.plus(432_000), "the time has leapt");
    assert!(catalogue(&world).kept_from <= before[0].until, "one minute has really passed");
}

#[test]
fn the_shortest_age_leaves_minutes_to_count_a_closed_period() {
    let mut world = world(Limits { age: minutes(10), ..Limits::default() });
    world.run(18 * MINUTE_MS);
    let catalogue = catalogue(&world);
    assert!((4..=5).contains(&kept_minutes(&world)), "{}", kept_minutes(&world));
    assert!(catalogue.files().all(|file| catalogue.is_closed(&file.feeders, &file.id.windows())));
}

#[test]
fn the_fullest_gateway_decides_what_a_size_limit_keeps() {
    // Each holds four of the six feeders: 2,400 bytes a minute.
    let mut world = world(Limits { bytes: Some(10_000), ..Limits::default() });
    world.run(20 * MINUTE_MS);
    assert_eq!(kept_minutes(&world), 4);
}

#[test]
fn a_gateway_or_a_disk_that_is_replaced_pushes_no_history_out() {
    for is_new_gateway in [true, false] {
        let mut world = world(Limits { bytes: Some(20_000), ..Limits::default() });
        world.run(25 * MINUTE_MS + 50_000);
        let (kept_from, [old, new]) = (catalogue(&world).kept_from, [2, 3].map(|it| Role::Gateway.node(it)));
        assert!(kept_from > Window(0));
        // Nothing more is sealed meanwhile.
        world.disks.values_mut().for_each(|disk| disk.cannot_tidy = true);
        if is_new_gateway {
            world.order(Order::AddNode { node: new, info: info(99, 2) }).unwrap();
            world.boot(new);
            world.disks.get_mut(&3).unwrap().cannot_tidy = true;
            world.run(1000);
            world.order(Order::DrainNode { node: old }).unwrap();
        } else {
            world.disks.remove(&2);
            world.boot(old);
            let disk = world.disks.get_mut(&2).unwrap();
            (disk.cannot_tidy, disk.is_full) = (true, true);
            world.run(3000);
            world.disks.get_mut(&2).unwrap().is_full = false;
        }
        world.run(20_000);
        let heir = if is_new_gateway { 3 } else { 2 };
        let is_repaired =
            |file: &File| file.holders.iter().filter(|it| **it < 2 || **it == heir).count() == 2;
        assert!(catalogue(&world).files().all(is_repaired));
        assert_eq!(catalogue(&world).kept_from, kept_from, "a new gateway: {is_new_gateway}");
    }
}

#[test]
fn a_replacement_leaves_the_other_gateways_their_room_for_the_next_period() {
    for is_new_gateway in [true, false] {
        let mut world = world(Limits { bytes: Some(50_000), ..Limits::default() });
        world.run(29 * MINUTE_MS + 50_000);
        let held = |world: &World, gateway| -> u64 {
            let own = catalogue(world).files().filter(|it| it.holders.contains(&gateway));
            own.map(|it| it.seal.bytes).sum()
        };
        let before = [0, 1, 2].map(|it| held(&world, it));
        assert!(before.iter().all(|it| (40_000..47_600).contains(it)), "{before:?}");
        // Nothing more is sealed meanwhile.
        world.disks.values_mut().for_each(|disk| disk.cannot_tidy = true);
        // The second finds the bytes that were counted for the first.
        for (old, heir) in if is_new_gateway { [(2, 3), (1, 4)] } else { [(2, 2), (1, 1)] } {
            let [node, new] = [old, heir].map(|it| Role::Gateway.node(it));
            if is_new_gateway {
                world.order(Order::AddNode { node: new, info: info(90 + heir, old) }).unwrap();
                world.order(Order::DrainNode { node }).unwrap();
                world.run(1000);
            }
            world.disks.remove(&heir);
            world.boot(new);
            let disk = world.disks.get_mut(&heir).unwrap();
            (disk.cannot_tidy, disk.is_full) = (true, true);
            world.run(1500);
            world.disks.get_mut(&heir).unwrap().is_full = false;
            world.run(1500);
            assert_eq!([0, heir].map(|it| held(&world, it)), [before[0], before[usize::from(old)]]);
        }
    }
}

#[test]
fn repair_does_not_wait_long_for_an_emptier_gateway_that_takes_nothing() {
    let mut world = world(Limits { bytes: Some(12_000), ..Limits::default() });
    world.run(13 * MINUTE_MS + 50_000);
    world.disks.remove(&2);
    world.boot(Role::Gateway.node(2));
    let disk = world.disks.get_mut(&2).unwrap();
    (disk.cannot_tidy, disk.is_full) = (true, true);
    let files = Vec::from_iter(catalogue(&world).files().map(|file| file.id));
    world.run(15_000);
    let holders = Vec::from_iter(files.iter().map(|id| catalogue(&world).file(*id).unwrap().holders.clone()));
    assert!(!files.is_empty() && holders.iter().all(|it| *it == [0, 1]), "{holders:?}");
}

#[test]
fn files_leave_the_gateways_only_once_the_archive_has_them() {
    let mut world = world(Limits { age: None, bytes: Some(10_000), archive_after: minutes(13) });
    world.disks.values_mut().for_each(|disk| disk.archive_is_down = true);
    world.run(20 * MINUTE_MS);
    assert!(
        kept_minutes(&world) >= 9
            && catalogue(&world).files().all(|file| file.holders.len() == 2 && !file.is_archived())
    );

    world.disks.values_mut().for_each(|disk| disk.archive_is_down = false);
    world.run(5000);
    let files: Vec<File> = catalogue(&world).files().cloned().collect();
    let (oldest, newest) = (&files[0], &files[files.len() - 1]);
    assert!(files.iter().all(File::is_archived) && oldest.holders == [ARCHIVE] && newest.holders.len() == 3);
    assert!(world.disks.values().all(|disk| !disk.files.contains(&oldest.id)));

    let audit = |world: &mut World, stock| {
        let edit = Edit {
            basis: catalogue(world).version,
            at: ClusterTime(0),
            changes: vec![Change::Audited(stock)],
        };
        world.commit(&nordlicht_state::Command::Catalogue(edit));
        world.run(3000);
        (catalogue(world).losses.len(), catalogue(world).file(newest.id).unwrap().is_archived())
    };
    assert_eq!(
        audit(&mut world, ArchiveStock { missing: vec![oldest.id, newest.id], ..Default::default() }),
        (1, true)
    );
    assert_eq!(audit(&mut world, ArchiveStock { found: vec![oldest.id], ..Default::default() }), (0, true));

    let fetched = |world: &World| world.disks.values().map(|disk| disk.fetched).sum::<usize>();
    world.kill(Role::Gateway.node(0));
    world.run(11 * MINUTE_MS);
    assert_eq!(fetched(&world), 0, "what is archived is not copied again");
}

#[test]
fn a_leader_whose_config_lacks_the_archive_gives_up_nothing_for_lack_of_room() {
    let mut world = world(Limits { age: None, bytes: Some(10_000), archive_after: minutes(60) });
    world.run(30 * MINUTE_MS);
    let before = kept_minutes(&world);
    world.thresholds.limits.archive_after = None;
    for node in (0..3).map(|index| Role::Coordinator.node(index)) {
        world.kill(node);
        world.boot(node);
        world.run(3000);
    }
    world.run(2 * MINUTE_MS);
    assert!(
        kept_minutes(&world) >= before,
        "{} of {before} minutes are left; losses {:?}",
        kept_minutes(&world),
        catalogue(&world).losses
    );
}

#[test]
fn a_third_copy_pushes_no_history_out() {
    let mut world = world(Limits { bytes: Some(10_000), ..Limits::default() });
    world.run(20 * MINUTE_MS);
    // So the copy is not shed.
    world.disks.values_mut().for_each(|disk| disk.is_slow = true);
    let files =
        Vec::from_iter(catalogue(&world).files().filter(|it| !it.holders.contains(&0)).map(|it| it.id));
    world.disks.get_mut(&0).unwrap().files.extend(&files);
    let (basis, changes) = (catalogue(&world).version, vec![Change::Copied { gateway: 0, files }]);
    world.commit(&nordlicht_state::Command::Catalogue(Edit { basis, at: ClusterTime(0), changes }));
    world.run(3000);
    assert_eq!(kept_minutes(&world), 4);
}
