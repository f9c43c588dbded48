//! A gateway that is alone in its site, and can't write.

use crate::sealing::{catalogue, in_two_sites};
use crate::world::World;

const MINUTE_MS: u64 = 60_000;

#[test]
fn a_gateway_that_cannot_write_keeps_the_only_copy_in_its_site_for_as_long_as_it_takes() {
    // Under a quota, the disk reports room.
    for shows_no_room in [true, false] {
        let mut world = in_two_sites(3);
        world.run(13 * MINUTE_MS);
        let from = catalogue(&world).sealed_until();
        let set_full = |world: &mut World, is_full: bool| {
            world.disks.get_mut(&1).unwrap().is_full = is_full && shows_no_room;
            world.ailment = Box::new(move |index, _, report| report.disk_failed = index == 1 && is_full);
        };
        set_full(&mut world, true);
        for _ in 0..3 {
            let sealed_until = catalogue(&world).sealed_until();
            world.run(10 * MINUTE_MS);
            assert_eq!(catalogue(&world).trimmable(1), from);
            assert!(catalogue(&world).sealed_until() > sealed_until, "the other logs need not grow for it");
        }
        set_full(&mut world, false);
        world.run(3 * MINUTE_MS);
        assert_has_trimmed_and_holds_every_file(&world);
    }
}

#[test]
fn a_gateway_whose_log_crowds_its_disk_gets_room_without_giving_up_a_copy() {
    let mut world = in_two_sites(3);
    world.run(13 * MINUTE_MS);
    world.disks.get_mut(&1).unwrap().is_full = true;
    world.ailment = Box::new(|index, _, report| report.is_cramped = index == 1);
    world.run(15 * MINUTE_MS);
    assert!(
        world.map().placements.iter().all(|it| ![it.owner, it.copy].contains(&1)),
        "its log must not grow"
    );
    assert_has_trimmed_and_holds_every_file(&world);
}

fn assert_has_trimmed_and_holds_every_file(world: &World) {
    assert_eq!(catalogue(world).trimmable(1), catalogue(world).sealed_until());
    assert!(
        catalogue(world).files().all(|it| it.holders.contains(&1)) && catalogue(world).awaited.is_empty()
    );
}
