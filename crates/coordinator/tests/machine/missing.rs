//! Files and logs of the time after a backup that its restore finds late, or nowhere.

use std::ops::Range;
use std::sync::Arc;

use nordlicht_coordinator::Limits;
use nordlicht_core::ClusterTime;
use nordlicht_core::catalogue::{ARCHIVE, ArchiveStock, Change, Edit, File, SALVAGED};
use nordlicht_core::message::admin::Order;
use nordlicht_state::Command;
use nordlicht_wire::Window;

use crate::disk::Disk;
use crate::placement::gateway;
use crate::restores::Backup;
use crate::sealing::{archiving, catalogue, is_removed, world};
use crate::world::{Devices, WALL_US, World, founding};

fn lost(world: &World) -> Vec<Range<Window>> {
    catalogue(world).named_losses().map(|loss| loss.windows.clone()).collect()
}

pub fn give_new_disk(world: &mut World, index: u16) {
    let mut disk = Disk::default();
    disk.silent_from = Some(Window(0));
    world.disks.insert(index, disk);
}

/// As an aggregator would report an archive with these files.
fn audit(world: &mut World, files: &[File]) {
    let unlisted = Vec::from_iter(files.iter().map(|it| File { holders: vec![ARCHIVE], ..it.clone() }));
    let changes = vec![Change::Audited(ArchiveStock { unlisted, ..ArchiveStock::default() })];
    let (basis, at) = (catalogue(world).version, ClusterTime(WALL_US + world.now));
    world.commit(&Command::Catalogue(Edit { basis, at, changes }));
    world.run(2000);
}

#[test]
fn a_damaged_file_that_the_backup_lacks_is_a_loss_until_a_sound_copy_is_back() {
    for is_other_late in [true, false] {
        let mut world = world(3, Limits::default());
        let backup = Backup::of(&mut world);
        world.run(20 * 60_000);
        let file = catalogue(&world).files().filter(|it| it.holders == [0, 1]).last().unwrap().clone();
        world.disks.get_mut(&0).unwrap().set_aside(file.id);
        world.disks.get_mut(&0).unwrap().has_no_sound_block = true;
        let late = Vec::from_iter(is_other_late.then(|| gateway(1)));
        backup.restore(&mut world, &late);
        world.run(40_000);
        assert_eq!(lost(&world), Vec::from_iter(is_other_late.then(|| file.id.windows())));
        assert!(
            !is_other_late || catalogue(&world).has_lost(*file.feeders.last().unwrap(), &file.id.windows())
        );
        world.boot(gateway(1));
        world.run(10_000);
        assert!(lost(&world).is_empty() && catalogue(&world).recalled.lost_lists.is_empty());
    }
}

#[test]
fn what_an_archive_lacks_of_the_undone_time_is_a_loss_until_it_is_back() {
    for lacking_periods in [0, 1, 5] {
        let mut world = world(3, archiving());
        let backup = Backup::of(&mut world);
        world.run(20 * 60_000);
        let left = Vec::from_iter(catalogue(&world).files().filter(|it| it.holders == [ARCHIVE]).cloned());
        let end = left.last().unwrap().id.until;
        let cut = end.minus(300 * lacking_periods);
        let (held, lacking) = left.split_at(left.partition_point(|it| it.id.until <= cut));
        backup.restore(&mut world, &[]);
        assert_eq!(lost(&world), [], "the archive has not been listed");
        audit(&mut world, held);
        // Of the last period that it has, it may lack some files too.
        assert_eq!(lost(&world), Vec::from_iter((lacking_periods > 0).then(|| cut.minus(300)..end)));
        audit(&mut world, lacking);
        assert_eq!(lost(&world), []);
    }
}

#[test]
fn an_empty_archive_is_a_loss_though_the_gateways_with_memos_come_after_its_audit() {
    let mut world = world(3, archiving());
    let backup = Backup::of(&mut world);
    world.run(20 * 60_000);
    let left = Vec::from_iter(catalogue(&world).files().filter(|it| it.holders == [ARCHIVE]).cloned());
    give_new_disk(&mut world, 0);
    backup.restore(&mut world, &[gateway(1), gateway(2)]);
    audit(&mut world, &[]);
    [1, 2].into_iter().for_each(|index| world.boot(gateway(index)));
    world.run(10_000);
    let catalogue = catalogue(&world);
    let unlisted = Vec::from_iter(left.iter().filter(|it| catalogue.file(it.id).is_none()));
    assert!(
        unlisted.len() > 10 && unlisted.iter().all(|it| catalogue.has_lost(it.feeders[0], &it.id.windows()))
    );
}

#[test]
fn files_that_wait_to_be_taken_over_are_a_loss_if_their_gateway_loses_its_disk_and_so_has_the_other() {
    for is_other_back in [false, true] {
        let mut world = world(4, Limits::default());
        let backup = Backup::of(&mut world);
        world.run(20 * 60_000);
        let file = catalogue(&world).files().last().unwrap().clone();
        let [one, other] = [file.holders[0], file.holders[1]];
        backup.restore(&mut world, &[gateway(other)]);
        assert!(catalogue(&world).file(file.id).is_none() && !catalogue(&world).is_unchecked(one));
        give_new_disk(&mut world, one);
        world.boot(gateway(one));
        world.run(3000);
        if !is_other_back {
            give_new_disk(&mut world, other);
        }
        world.boot(gateway(other));
        world.run(60_000);
        let lost = (0..12).filter(|it| catalogue(&world).has_lost(*it, &file.id.windows())).count();
        assert_eq!(
            (lost, catalogue(&world).file(file.id).is_some()),
            if is_other_back { (0, true) } else { (12, false) }
        );
    }
}

#[test]
fn gateways_that_had_saved_nothing_by_the_backup_are_a_loss_only_if_their_disks_are_gone() {
    for are_gone in [false, true] {
        let mut world = World::start(founding(4, 2, 12, 3));
        world.devices = Devices::Running;
        world.run(20_000);
        // The scripted logs grow from their first report on.
        let cluster = Arc::make_mut(&mut world.state).cluster.as_mut().unwrap();
        Arc::make_mut(&mut cluster.catalogue).disks.values_mut().for_each(|disk| disk.log_saved = 0);
        let backup = Backup::of(&mut world);
        world.run(20_000);
        [2, 3].into_iter().filter(|_| are_gone).for_each(|index| give_new_disk(&mut world, index));
        backup.restore(&mut world, &[]);
        assert_eq!((0..12).all(|it| catalogue(&world).has_lost(it, &backup.after())), are_gone);
        assert_eq!(lost(&world).is_empty(), !are_gone);
    }
}

#[test]
fn an_old_log_is_not_sealed_before_the_audit_if_those_are_gone_that_may_have_archived_its_time() {
    let mut world = world(3, archiving());
    let backup = Backup::of(&mut world);
    let sealed_until = catalogue(&world).sealed_until();
    world.kill(gateway(2));
    world.run(20 * 60_000);
    [0, 1].into_iter().for_each(|index| give_new_disk(&mut world, index));
    backup.restore(&mut world, &[]);
    world.boot(gateway(2));
    world.run(60_000);
    assert!(catalogue(&world).sealed_until() <= sealed_until.plus(300), "only what the backup may lag by");
    audit(&mut world, &[]);
    world.run(60_000);
    assert!(catalogue(&world).sealed_until() > sealed_until.plus(6000));
}

#[test]
fn the_last_gateway_that_is_unheard_may_have_acked_until_the_other_was_removed() {
    let mut world = world(5, Limits::default());
    let backup = Backup::of(&mut world);
    backup.restore(&mut world, &[gateway(3), gateway(4)]);
    world.run(60_000);
    let moment = |world: &World| {
        let window = ClusterTime(WALL_US + world.now).window();
        window..window.plus(1)
    };
    let before = moment(&world);
    world.run(1000);
    world.order(Order::DrainNode { node: gateway(3) }).unwrap();
    world.run(1000);
    world.order(Order::RemoveNode { node: gateway(3) }).unwrap();
    world.run(20_000);
    let doubts = |windows| (catalogue(&world).awaits(windows), catalogue(&world).is_unvouched(0, windows));
    assert_eq!([doubts(&before), doubts(&moment(&world))], [(true, true), (false, false)]);
}

#[test]
fn damaged_files_that_the_backup_lacks_lose_only_their_bad_blocks() {
    let mut world = world(3, Limits::default());
    let backup = Backup::of(&mut world);
    world.run(20 * 60_000);
    let files = Vec::from_iter(catalogue(&world).periods.values().last().unwrap().files[..2].iter().cloned());
    for file in &files {
        file.holders.iter().for_each(|it| world.disks.get_mut(it).unwrap().set_aside(file.id));
    }
    backup.restore(&mut world, &[]);
    world.run(60_000);
    // A scripted disk salvages all but the first span.
    let (from, windows) = (files[0].id.from, files[0].id.windows());
    assert_eq!(lost(&world), [from..from.plus(50), from..from.plus(50)]);
    let salvaged = catalogue(&world).files_in(&windows).filter(|it| it.id.number() == SALVAGED);
    assert_eq!(Vec::from_iter(salvaged.map(|it| it.holders.len())), [2, 2]);
}

#[test]
fn a_gateway_with_the_last_blocks_of_a_file_that_the_backup_lacks_is_removed_only_by_force() {
    let mut world = world(3, Limits::default());
    let backup = Backup::of(&mut world);
    world.run(20 * 60_000);
    let file = catalogue(&world).files().filter(|it| it.holders.contains(&1)).last().unwrap().clone();
    for holder in &file.holders {
        let disk = world.disks.get_mut(holder).unwrap();
        disk.set_aside(file.id);
        // So the salvage never ends.
        disk.has_no_sound_block = true;
    }
    backup.restore(&mut world, &[]);
    world.run(60_000);
    world.order(Order::DrainNode { node: gateway(1) }).unwrap();
    world.run(20 * 60_000);
    assert!(!is_removed(&mut world, false) && is_removed(&mut world, true));
}
