//! What the catalogue makes of logs that come back changed, and of disks that stop working.

use nordlicht_core::catalogue::{Catalogue, Holes, LOSSES_KEPT, LogMark};
use nordlicht_core::message::admin::{Order, Precondition, Refusal};
use nordlicht_core::message::member::{CaughtUp, GatewayReport};
use nordlicht_core::{ClusterTime, Placement, Role};
use nordlicht_wire::Window;

use crate::placement::gateway;
use crate::world::{WALL_US, World, founding};

fn catalogue(world: &World) -> &Catalogue {
    &world.state.cluster.as_ref().unwrap().catalogue
}

fn now(world: &World) -> Window {
    ClusterTime(WALL_US + world.now).window()
}

/// Gateways that have run for a minute, and have saved readings of the last 3 s. Those of `torn` end so at each start.
fn start(gateways: u16, torn: &'static [u16]) -> World {
    let mut world = World::start(founding(gateways, 3, 12, 3));
    world.run(60_000);
    let open_from = now(&world).minus(15);
    world.ailment = Box::new(move |gateway, _, report| {
        (report.log.was_torn, report.log.open_from) = (torn.contains(&gateway), open_from);
    });
    world.run(3000);
    world
}

/// Of every gateway and coordinator. Only the gateways that are `back` return.
fn blackout(world: &mut World, back: &[u16]) {
    Vec::from_iter(world.disks.keys().copied()).into_iter().for_each(|it| world.kill(gateway(it)));
    (0..3).for_each(|it| world.boot(Role::Coordinator.node(it)));
    back.iter().for_each(|it| world.boot(gateway(*it)));
    world.run(15_000);
}

fn remove(world: &mut World, index: u16) -> Result<(), Refusal> {
    world.order(Order::DrainNode { node: gateway(index) }).unwrap();
    world.run(5000);
    let precondition = Precondition { seen: world.map().version, ..Precondition::default() };
    world.order_with(Order::RemoveNode { node: gateway(index) }, precondition).map(drop)
}

#[test]
fn only_the_last_seconds_of_an_absent_holders_feeders_are_doubted_and_only_until_it_returns() {
    let mut world = start(3, &[]);
    let (placements, dark) = (world.map().placements.clone(), now(&world));
    blackout(&mut world, &[1, 2]);
    for (feeder, placement) in (0..).zip(placements) {
        let is_doubted = |window: Window| catalogue(&world).is_unvouched(feeder, &(window..window.plus(1)));
        assert_eq!(is_doubted(dark.minus(1)), [placement.owner, placement.copy].contains(&0));
        assert!(!is_doubted(dark.minus(50)) && !is_doubted(now(&world)));
    }
    world.boot(gateway(0));
    world.run(5000);
    assert_eq!((catalogue(&world).unvouched.len(), catalogue(&world).losses.len()), (0, 0));
}

#[test]
fn a_backlog_that_only_the_end_of_a_log_tells_of_is_doubted_too() {
    let mut world = start(2, &[]);
    let backlog = now(&world).minus(200);
    world.disks.get_mut(&1).unwrap().was_open_from = Some(backlog);
    blackout(&mut world, &[1]);
    let is_doubted = |window: Window| catalogue(&world).is_unvouched(0, &(window..window.plus(1)));
    assert_eq!([backlog.minus(1), backlog].map(is_doubted), [false, true]);
}

#[test]
fn a_doubt_that_has_passed_the_horizon_ends_with_the_supplement() {
    let mut world = start(3, &[1]);
    blackout(&mut world, &[1, 2]);
    world.run(25 * 60_000);
    assert!(!catalogue(&world).unvouched.is_empty());
    world.boot(gateway(0));
    world.run(20_000);
    assert_eq!((catalogue(&world).unvouched.len(), catalogue(&world).losses.len()), (0, 0));
}

#[test]
fn two_torn_ends_are_a_loss_of_those_seconds_and_one_is_none() {
    for (torn, losses) in [(&[0][..], 0), (&[0, 1], 1)] {
        let mut world = start(2, torn);
        let dark = now(&world);
        blackout(&mut world, &[0, 1]);
        assert_eq!((catalogue(&world).losses.len(), catalogue(&world).unvouched.len()), (losses, 0));
        let is_lost = |window: Window| catalogue(&world).has_lost(0, &(window..window.plus(1)));
        assert_eq!([dark.minus(50), dark.minus(1), now(&world)].map(is_lost), [false, losses == 1, false]);
    }
}

#[test]
fn the_only_witness_of_a_torn_end_is_not_removed_unasked() {
    for torn in [&[][..], &[1, 2]] {
        let mut world = start(3, torn);
        blackout(&mut world, &[1, 2]);
        world.run(11 * 60_000);
        assert_eq!(matches!(remove(&mut world, 0), Err(Refusal::NeedsForce(_))), !torn.is_empty());
        assert_eq!(catalogue(&world).unvouched.is_empty(), torn.is_empty());
    }
}

#[test]
fn a_loss_is_withdrawn_when_either_log_comes_back() {
    for mounted in 0..2 {
        let mut world = start(2, &[]);
        let dark = now(&world);
        let mut disks = std::mem::take(&mut world.disks);
        (0..2).for_each(|it| world.kill(gateway(it)));
        blackout(&mut world, &[0, 1]);
        assert!(catalogue(&world).has_lost(0, &(dark.minus(100)..dark)));
        world.disks.extend(disks.remove_entry(&mounted));
        world.boot(gateway(mounted));
        world.run(5000);
        assert_eq!((catalogue(&world).losses.len(), catalogue(&world).unvouched.len()), (0, 0));
    }
}

#[test]
fn a_new_copy_that_has_caught_up_outlasts_both_former_holders() {
    for is_that_boot in [true, false] {
        let mut world = start(3, &[]);
        let owner_boot = world.disks[&1].stamp.boot + u64::from(!is_that_boot);
        world.ailment = Box::new(move |_, map, report| {
            report.owned.iter_mut().for_each(|it| it.agreed = false);
            let claim = |(feeder, it): (_, &Placement)| CaughtUp { feeder, epoch: it.epoch, owner_boot };
            report.log.caught_up = (0..).zip(&map.placements).map(claim).collect();
        });
        for index in 0..2 {
            world.kill(gateway(index));
            world.disks.remove(&index);
            world.run(2000);
            world.boot(gateway(index));
            world.run(500);
        }
        assert_eq!(catalogue(&world).losses.is_empty(), is_that_boot);
    }
}

#[test]
fn longer_logs_of_another_lineage_do_not_pass_for_the_lost_ones() {
    let mut world = start(2, &[]);
    world.ailment = Box::new(|_, _, report| {
        report.log.saved = LogMark { run: 7 << 32, position: 1 << 40 };
        report.log.found = vec![report.log.saved];
    });
    blackout(&mut world, &[0, 1]);
    assert!(!catalogue(&world).losses.is_empty());
}

#[test]
fn a_disk_that_cannot_be_read_holds_no_copy_until_it_can() {
    let mut world = World::start(founding(4, 3, 12, 3));
    world.run(31 * 60_000);
    let with_dead = |world: &World| {
        Vec::from_iter(catalogue(world).files().map(|it| it.holders.clone()).filter(|it| it.contains(&0)))
    };
    let other = with_dead(&world)[0][1];
    world.ailment = Box::new(|gateway, _, report| report.stamp.unreadable = gateway == 0);
    world.kill(gateway(other));
    world.run(5000);
    assert!(matches!(remove(&mut world, other), Err(Refusal::NeedsForce(_))));

    let info = world.map().nodes[&gateway(other)].clone();
    world.order(Order::AddNode { node: gateway(other), info }).unwrap();
    world.boot(gateway(other));
    world.run(11 * 60_000);
    assert!(with_dead(&world).iter().all(|holders| holders.len() == 3), "its files are copied again");
    world.ailment = Box::new(|_, _, _| {});
    world.run(5000);
    assert!(catalogue(&world).has_checked(0, world.disks[&0].stamp) && catalogue(&world).losses.is_empty());
}

#[test]
fn a_torn_log_that_comes_back_withdraws_all_but_its_last_seconds() {
    let mut world = start(2, &[0, 1]);
    let (dark, disk) = (now(&world), world.disks.remove(&1).unwrap());
    world.kill(gateway(1));
    blackout(&mut world, &[0, 1]);
    world.disks.insert(1, disk);
    for _ in 0..2 {
        world.boot(gateway(1));
        world.run(5000);
        let is_lost = |window: Window| catalogue(&world).has_lost(0, &(window..window.plus(1)));
        assert_eq!([dark.minus(50), dark.minus(1)].map(is_lost), [false, true]);
        world.ailment = Box::new(|_, _, _| {});
    }
}

#[test]
fn the_last_seconds_of_a_log_that_comes_back_are_doubted_while_the_other_holder_is_away() {
    let mut world = start(2, &[]);
    let (dark, disk) = (now(&world), world.disks.remove(&1).unwrap());
    world.kill(gateway(1));
    let open_from = now(&world).plus(50);
    let usual = std::mem::replace(
        &mut world.ailment,
        Box::new(move |_, _, report| (report.log.saved.run, report.log.open_from) = (7 << 32, open_from)),
    );
    blackout(&mut world, &[1]);
    (world.ailment, _) = (usual, world.disks.insert(1, disk));
    world.boot(gateway(1));
    world.run(5000);
    assert!(catalogue(&world).is_unvouched(0, &(dark.minus(1)..dark)));
    world.boot(gateway(0));
    world.run(5000);
    assert_eq!((catalogue(&world).losses.len(), catalogue(&world).unvouched.len()), (0, 0));
}

#[test]
fn a_removed_gateway_that_is_added_again_with_its_log_withdraws_the_loss() {
    let mut world = start(5, &[]);
    let pair = [world.map().placements[0].owner, world.map().placements[0].copy];
    let info = world.map().nodes[&gateway(pair[0])].clone();
    pair.into_iter().for_each(|index| world.kill(gateway(index)));
    world.run(5000);
    for node in pair.map(gateway) {
        let forced =
            |world: &World| Precondition { seen: world.map().version, force: true, ..Default::default() };
        for order in [Order::DrainNode { node }, Order::RemoveNode { node }] {
            world.order_with(order, forced(&world)).unwrap();
            world.run(5000);
        }
    }
    assert!(catalogue(&world).losses.iter().any(|loss| !loss.sealed));
    world.order(Order::AddNode { node: gateway(pair[0]), info }).unwrap();
    world.boot(gateway(pair[0]));
    world.run(5000);
    assert_eq!(catalogue(&world).losses, []);
}

#[test]
fn a_log_that_comes_back_with_a_damaged_block_withdraws_all_but_that() {
    for is_placed in [true, false] {
        let mut world = start(2, &[]);
        let dark = now(&world);
        let mut disks = std::mem::take(&mut world.disks);
        (0..2).for_each(|it| world.kill(gateway(it)));
        blackout(&mut world, &[0, 1]);
        world.disks.extend(disks.remove_entry(&0));
        world.boot(gateway(0));
        let disk = world.disks.get_mut(&0).unwrap();
        let placed = Vec::from_iter(is_placed.then(|| (3, dark.minus(60)..dark.minus(58))));
        (disk.stamp.lost_blocks, disk.holes) = (1, Holes::around(&placed));
        world.run(5000);
        let lost = |feeder, age| catalogue(&world).has_lost(feeder, &(dark.minus(age)..dark.minus(age - 1)));
        assert_eq!(
            [lost(3, 60), lost(3, 61), lost(3, 58), lost(2, 60)],
            [true, !is_placed, !is_placed, !is_placed]
        );

        world.disks.extend(disks.remove_entry(&1));
        world.boot(gateway(1));
        world.run(5000);
        assert_eq!(catalogue(&world).losses, []);
    }
}

#[test]
fn of_two_damaged_logs_only_what_both_lack_is_lost() {
    for (apart, lost) in [(20, None), (1, Some((59, 58)))] {
        let mut world = start(2, &[]);
        let dark = now(&world);
        blackout(&mut world, &[]);
        for (index, ages) in [(0, [60, 20]), (1, [60 - apart, 100])] {
            world.boot(gateway(index));
            let disk = world.disks.get_mut(&index).unwrap();
            let blocks = ages.map(|age| (3, dark.minus(age)..dark.minus(age - 2)));
            (disk.stamp.lost_blocks, disk.holes) = (2, Holes::around(&blocks));
        }
        world.run(5000);
        let named = catalogue(&world).losses.iter().map(|it| (it.feeders.clone(), it.windows.clone()));
        assert!(named.eq(lost.map(|(from, until)| (vec![3], dark.minus(from)..dark.minus(until)))));
    }
}

#[test]
fn a_loss_is_withdrawn_also_after_it_has_been_merged_with_others() {
    let mut world = start(2, &[]);
    let (dark, mut first) = (now(&world), None);
    for round in 1..2 * LOSSES_KEPT as u64 {
        let mut disks = std::mem::take(&mut world.disks);
        first = first.or(disks.remove(&0));
        (0..2).for_each(|it| world.kill(gateway(it)));
        world.ailment = Box::new(move |_, _, report| report.log.saved.run = round << 32);
        blackout(&mut world, &[0, 1]);
        // So that no later loss reaches back to the first one's time.
        world.run(if round == 1 { 25 * 60_000 } else { 0 });
    }
    let is_lost = |world: &World, window: Window| catalogue(world).has_lost(0, &(window..window.plus(1)));
    let oldest = &catalogue(&world).losses[0].windows;
    assert!(oldest.contains(&dark.minus(100)) && oldest.contains(&dark.plus(7500)), "it has been merged");
    world.ailment = Box::new(|_, _, _| {});
    world.disks.insert(0, first.unwrap());
    world.boot(gateway(0));
    world.run(5000);
    assert!(!is_lost(&world, dark.minus(100)) && is_lost(&world, dark.plus(7500)));
}

#[test]
fn two_logs_that_come_back_stand_in_for_each_other_until_one_has_supplemented() {
    for is_second_in_time in [true, false] {
        let mut world = start(2, &[]);
        let dark = now(&world);
        let mut disks = std::mem::take(&mut world.disks);
        (0..2).for_each(|it| world.kill(gateway(it)));
        blackout(&mut world, &[0, 1]);
        let other_logs = |of: &'static [u16]| {
            Box::new(move |gateway, _: &_, report: &mut GatewayReport| {
                report.log.saved.run = if of.contains(&gateway) { 7 << 32 } else { 0 };
            })
        };
        world.ailment = other_logs(&[0, 1]);
        world.run(25 * 60_000);
        let mut mount = |world: &mut World, index, others| {
            world.disks.insert(index, disks.remove(&index).unwrap_or_default());
            world.disks.get_mut(&index).unwrap().cannot_tidy = true;
            world.ailment = other_logs(others);
            world.boot(gateway(index));
            world.run(5000);
            let before = dark.minus(100)..dark.minus(50);
            (catalogue(world).has_lost(0, &before), catalogue(world).is_unvouched(0, &before))
        };
        assert_eq!(mount(&mut world, 0, &[1]), (false, true));
        if is_second_in_time {
            assert_eq!(mount(&mut world, 1, &[]), (false, true));
            assert_eq!(mount(&mut world, 0, &[0]), (false, true));
        } else {
            assert_eq!(mount(&mut world, 0, &[0, 1]), (true, false));
            assert_eq!(mount(&mut world, 1, &[0]), (false, true));
        }
        world.disks.values_mut().for_each(|disk| disk.cannot_tidy = false);
        world.run(30_000);
        let before = dark.minus(100)..dark.minus(50);
        assert!(!catalogue(&world).has_lost(0, &before) && !catalogue(&world).is_unvouched(0, &before));
        assert!(catalogue(&world).losses.iter().all(|loss| !loss.is_withdrawn()));
    }
}

#[test]
fn a_loss_is_named_again_if_the_log_that_withdrew_it_goes_before_its_supplement() {
    let mut world = start(2, &[]);
    let dark = now(&world);
    let mut disks = std::mem::take(&mut world.disks);
    (0..2).for_each(|it| world.kill(gateway(it)));
    blackout(&mut world, &[0, 1]);
    world.ailment = Box::new(|_, _, report| report.log.saved.run = 7 << 32);
    world.run(25 * 60_000);
    let is_lost = |world: &World| catalogue(world).has_lost(0, &(dark.minus(100)..dark));
    world.ailment = Box::new(|_, _, _| {});
    world.disks.extend(disks.remove_entry(&0));
    world.disks.get_mut(&0).unwrap().cannot_tidy = true;
    world.boot(gateway(0));
    world.run(5000);
    assert!(!is_lost(&world) && catalogue(&world).sealed_until() > dark);
    world.disks.remove(&0);
    world.boot(gateway(0));
    world.run(5000);
    assert!(is_lost(&world));
}

#[test]
fn a_former_holder_that_runs_is_awaited_only_if_it_does_not_hand_over() {
    for is_cut_off in [true, false] {
        let mut world = start(3, &[]);
        let (moved, mut was_awaited) = (now(&world), false);
        world.ailment = Box::new(move |gateway, _, report| {
            report.disk_failed = gateway == 0;
            report.gathered.retain(|it| it.gateway != 0 || !is_cut_off);
        });
        for _ in 0..300 {
            world.run(100);
            was_awaited |= catalogue(&world).awaits(&(moved..moved.plus(1)));
        }
        assert_eq!(was_awaited, is_cut_off);
        world.ailment = Box::new(|_, _, _| {});
        world.run(3000);
        assert!(!catalogue(&world).awaits(&(moved..moved.plus(1))));
    }
}

#[test]
fn many_holes_in_both_logs_make_one_loss() {
    let mut world = start(2, &[]);
    let dark = now(&world);
    blackout(&mut world, &[]);
    let blocks = Vec::from_iter((1..10).map(|it| (3, dark.minus(20 * it)..dark.minus(20 * it - 2))));
    for index in 0..2 {
        world.boot(gateway(index));
        let disk = world.disks.get_mut(&index).unwrap();
        (disk.stamp.lost_blocks, disk.holes) = (9, Holes::around(&blocks));
    }
    world.run(5000);
    let named = Vec::from_iter(catalogue(&world).losses.iter().map(|it| it.windows.clone()));
    assert!(named.iter().eq([&(dark.minus(180)..dark.minus(18))]), "{named:?}");
}
