//! Logs and files that come back after their loss was named.

use std::ops::Range;

use nordlicht_coordinator::Limits;
use nordlicht_core::ClusterTime;
use nordlicht_core::catalogue::FileId;
use nordlicht_wire::Window;

use crate::placement::gateway;
use crate::sealing::{catalogue, world};
use crate::world::{WALL_US, World};

/// Both gateways lose their disks, and the time of that is sealed without them. Then gateway 0 is to get its own back.
fn sealed_during_a_loss() -> (World, Range<Window>) {
    let mut world = world(2, Limits::default());
    let lost = ClusterTime(WALL_US + world.now).window().minus(1000);
    let mut disks = std::mem::take(&mut world.disks);
    world.ailment = Box::new(|_, _, report| report.log.saved.run = 7 << 32);
    (0..2).for_each(|it| world.boot(gateway(it)));
    world.run(13 * 60_000);
    let lost = catalogue(&world).period_of(lost);
    assert!(catalogue(&world).has_lost(0, &lost) && catalogue(&world).is_sealed(0, &lost));
    world.ailment = Box::new(|gateway, _, report| report.log.saved.run = (u64::from(gateway) * 7) << 32);
    world.disks.extend(disks.remove_entry(&0));
    world.disks.get_mut(&0).unwrap().has_more = true;
    (world, lost)
}

/// Gateway 0 has trimmed its log for a file that begins and ends in the middle of a period.
fn bring_a_misfit(world: &mut World, period: &Range<Window>) -> FileId {
    let (id, disk) =
        (FileId::new(period.start.plus(100)..period.end.plus(100), 1, 0), world.disks.get_mut(&0).unwrap());
    disk.files.insert(id);
    disk.trimmed = id.until;
    id
}

#[test]
fn the_readings_of_a_log_that_withdraws_a_loss_count() {
    let (mut world, lost) = sealed_during_a_loss();
    world.boot(gateway(0));
    world.run(30_000);
    assert!(catalogue(&world).is_final(0, &lost));
    assert_eq!(catalogue(&world).counted_files(0, &lost).count(), 2);
}

#[test]
fn a_file_that_comes_back_with_a_lost_log_counts() {
    let (mut world, lost) = sealed_during_a_loss();
    let (id, disk) = (FileId::new(lost.clone(), 1, 0), world.disks.get_mut(&0).unwrap());
    disk.files.insert(id);
    disk.trimmed = id.until;
    world.boot(gateway(0));
    world.run(30_000);
    assert!(
        catalogue(&world).is_final(0, &lost)
            && catalogue(&world).counted_files(0, &lost).any(|it| it.id == id)
    );
}

#[test]
fn a_file_with_other_bounds_is_sealed_anew_and_only_then_deleted() {
    let (mut world, lost) = sealed_during_a_loss();
    let id = bring_a_misfit(&mut world, &lost);
    world.disks.get_mut(&0).unwrap().cannot_seal = true;
    world.boot(gateway(0));
    world.run(30_000);
    assert!(catalogue(&world).is_unvouched(0, &lost) && !catalogue(&world).is_final(0, &lost));
    assert!(world.disks[&0].files.contains(&id));

    world.disks.get_mut(&0).unwrap().cannot_seal = false;
    world.run(30_000);
    assert!(catalogue(&world).is_final(0, &id.windows()) && !world.disks[&0].files.contains(&id));
    assert_eq!([0, 1].map(|feeder| catalogue(&world).counted_files(feeder, &id.windows()).count()), [4, 3]);
}

#[test]
fn such_a_file_is_a_loss_if_it_goes_before_that() {
    let (mut world, lost) = sealed_during_a_loss();
    let id = bring_a_misfit(&mut world, &lost);
    world.disks.get_mut(&0).unwrap().cannot_seal = true;
    world.boot(gateway(0));
    world.run(5000);
    assert!(!catalogue(&world).has_lost(0, &id.windows()));
    world.disks.get_mut(&0).unwrap().set_aside(id);
    world.run(5000);
    assert!(catalogue(&world).has_lost(0, &id.windows()));
}

#[test]
fn or_if_it_is_damaged_when_it_comes() {
    let (mut world, lost) = sealed_during_a_loss();
    let id = bring_a_misfit(&mut world, &lost);
    world.disks.get_mut(&0).unwrap().set_aside(id);
    world.boot(gateway(0));
    world.run(30_000);
    assert!(catalogue(&world).has_lost(0, &id.windows()));
}
