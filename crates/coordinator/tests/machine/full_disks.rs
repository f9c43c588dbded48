//! A gateway that is alone in its site, and can't write.

use crate::sealing::{catalogue, in_two_sites};
use crate::world::World;

const MINUTE_MS: u64 = 60_000;

fn set_full(world: &mut World, is_full: bool) {
    world.disks.get_mut(&1).unwrap().is_full = is_full;
    world.ailment = Box::new(move |index, _, report| report.disk_failed = index == 1 && is_full);
}

#[test]
fn a_gateway_that_trimming_would_give_no_room_keeps_the_only_copy_in_its_site() {
    let mut world = in_two_sites(3);
    world.run(13 * MINUTE_MS);
    let from = catalogue(&world).sealed_until;
    set_full(&mut world, true);
    for _ in 0..3 {
        let sealed_until = catalogue(&world).sealed_until;
        world.run(10 * MINUTE_MS);
        assert_eq!(catalogue(&world).trimmable(1), from);
        assert!(catalogue(&world).sealed_until > sealed_until, "the other logs need not grow for it");
    }
    set_full(&mut world, false);
    world.run(3 * MINUTE_MS);
    assert_eq!(catalogue(&world).trimmable(1), catalogue(&world).sealed_until);
    assert!(
        catalogue(&world).files().all(|it| it.holders.contains(&1)) && catalogue(&world).awaited.is_empty()
    );
}

#[test]
#[ignore = "known issue"]
fn known_full_disk_trims_only_copy_in_its_site() {
    let mut world = in_two_sites(3);
    world.run(13 * MINUTE_MS);
    // It would have room without its log.
    world.ailment = Box::new(|index, _, report| report.disk_failed = index == 1);
    world.run(25 * MINUTE_MS);
    let trimmed = catalogue(&world).trimmable(1);
    let given_up =
        catalogue(&world).files().filter(|it| it.id.until <= trimmed && !it.holders.contains(&1)).count();
    assert!(given_up == 0, "known issue: the site has trimmed its only copy of {given_up} files");
}
