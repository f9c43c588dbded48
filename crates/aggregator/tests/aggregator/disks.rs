//! Disks that fail to read, or hang.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use nordlicht_api::reply::Step;
use nordlicht_core::disk::Snapshot;

use crate::commands::{commanded_for, gaps};
use crate::history::assert_final;
use crate::owners::report;
use crate::world::{Controller, World};

/// Only the disk of aggregator 0 has the commands of the first minute.
fn after_a_power_cut() -> World {
    let mut world = commanded_for(60.0);
    (0..2).for_each(|index| world.kill(index));
    world.disks[1].restore(&Snapshot::default());
    world.controllers = [(); 2].map(|()| Some(Controller::default()));
    world.now = world.now + Duration::from_secs(1300);
    world
}

fn assert_has_first_minute(world: &World) {
    let zero = World::span(0, 0).start.start_ms();
    let page = world.commands(0, zero + 5000..zero + 59_600, usize::MAX);
    let signed = world.signed.range(zero + 5000..zero + 59_600).map(|(_, seq)| *seq);
    assert!(!page.stale && page.commands.iter().map(|it| it.seq).eq(signed), "{:?}", page.gaps);
    assert_final(world, 0, Step::Window, 1, 59);
    assert!(world.disks[0].files().iter().all(|(name, _)| !name.ends_with(".unreadable")));
}

#[test]
fn read_errors_at_a_start_cost_nothing_however_long_they_last() {
    for seconds in [1.0, 5.0, 200.0] {
        let mut world = after_a_power_cut();
        world.disks[0].set_failing_reads(true);
        (0..2).for_each(|index| world.start(index));
        world.run_s(seconds);
        // What was set aside is found again after a restart.
        world.kill(0);
        world.start(0);
        world.run_s(1.0);
        world.disks[0].set_failing_reads(false);
        world.run_s(20.0);
        assert_has_first_minute(&world);
    }
}

#[test]
fn read_errors_while_it_runs_cost_nothing_and_it_is_no_copy_meanwhile() {
    let mut world = commanded_for(60.0);
    world.kill(1);
    world.disks[0].set_failing_reads(true);
    world.run_s(100.0);
    assert!(!report(&mut world, 0).unwrap().ready);
    world.disks[0].set_failing_reads(false);
    world.run_s(10.0);
    assert!(report(&mut world, 0).unwrap().ready);
    world.kill(0);
    world.controllers[0] = Some(Controller::default());
    world.start(0);
    world.run_s(30.0);
    assert!(gaps(&world, 0).iter().all(|[start, _]| *start > 169_000), "{:?}", gaps(&world, 0));
}

#[test]
fn a_writer_that_hangs_is_no_copy_until_it_goes_on() {
    let mut world = World::after(30.0);
    let (store, now) = (world.replica(0).store.clone(), world.now);
    let mut is_ready = |seconds| {
        store.watch(now + Duration::from_secs(seconds));
        report(&mut world, 0).unwrap().ready
    };
    assert_eq!([0, 4, 5, 6].map(&mut is_ready), [true, true, false, false]);
    assert_eq!(store.counters.write_failures.load(Relaxed), 1);
    world.run_s(7.0);
    store.watch(world.now);
    world.run_s(0.1);
    assert!(report(&mut world, 0).unwrap().ready);
}
