//! Age alone makes no window final.

use std::sync::Arc;
use std::time::Duration;

use nordlicht_aggregator::history::Retention;
use nordlicht_api::reply::{Aggregate, Step};
use nordlicht_core::catalogue::{Miscount, Unvouched};
use nordlicht_core::roster::Roll;
use nordlicht_core::{ClusterTime, Roster};

use crate::world::World;

/// Feeder 0's first window of a second.
fn at(world: &World, second: u64) -> Aggregate {
    world.read(0, Step::Window, World::span(second, second + 1)).unwrap()[0]
}

#[test]
fn no_window_becomes_final_while_its_owner_has_yet_to_compare() {
    let mut world = World::new(Retention::default());
    world.reporting[0] = 9;
    world.run_s(640.0);
    world.compared = false;
    world.run_s(35.0);
    assert!(at(&world, 25).is_final, "it was beyond the horizon before the copy went");
    assert!(!at(&world, 42).is_final);

    world.publish(0, World::span(42, 42).start, 10);
    world.compared = true;
    world.run_s(1.0);
    assert_eq!((at(&world, 42).is_final, at(&world, 42).revision), (true, 10));
}

#[test]
fn a_window_with_acked_readings_that_are_not_published_is_stale_until_it_is_counted_again() {
    let mut world = World::new(Retention::default());
    world.reporting[0] = 4;
    world.run_s(640.0);
    let window = World::span(42, 42).start;
    world.saved.entry((window, 0)).and_modify(|totals| totals.readings += 1);
    (world.compared, world.withheld) = (false, vec![(0, window..window.plus(1))]);
    for second in 0..200 {
        if second == 55 {
            // The window has left the gateways' memory unpublished.
            (world.compared, world.withheld) = (true, Vec::new());
        }
        world.run_s(1.0);
        let shown = at(&world, 42);
        assert!(shown.revision == 5 || shown.stale && !shown.is_final, "after {second} s: {shown:?}");
    }
    assert!(at(&world, 42).is_final && at(&world, 150).is_final);
}

#[test]
fn a_window_is_not_final_while_a_former_holder_that_may_add_to_it_is_away() {
    let mut world = World::new(Retention::default());
    world.run_s(100.0);
    world.catalogue.awaited.insert(7, World::span(0, 50));
    world.catalogue.version += 1;
    world.run_s(560.0);
    assert!(!at(&world, 20).is_final && !at(&world, 20).stale);
    world.run_s(30.0);
    assert!(at(&world, 55).is_final);
}

#[test]
fn a_cut_off_aggregator_does_not_vouch_for_windows_that_a_backlog_may_have_added_to() {
    let mut world = World::new(Retention::default());
    world.run_s(60.0);
    world.cuts.push((0, 0));
    world.run_s(2.0);
    assert!(at(&world, 10).stale);
    world.cuts.clear();
    world.run_s(2.0);
    assert!(!at(&world, 10).stale);
}

#[test]
fn a_window_that_was_final_stays_so_whichever_gateway_falls_silent() {
    let mut world = World::after(644.0);
    world.kill(1);
    let is_final = |world: &World| {
        let read = world.read(0, Step::Window, World::span(1, 40)).unwrap();
        Vec::from_iter(read.iter().map(|window| window.is_final && !window.stale))
    };
    let mut shown = is_final(&world);
    assert!(shown.contains(&true) && shown.contains(&false));
    for gateway in [1, 0] {
        world.cuts.push((gateway, 0));
        for _ in 0..100 {
            world.run_s(0.5);
            let before = std::mem::replace(&mut shown, is_final(&world));
            assert!(before.iter().zip(&shown).all(|(before, now)| before <= now), "at {:?}", world.now);
        }
    }
    world.cuts.clear();
    world.run_s(5.0);
    assert!(!is_final(&world).contains(&false));
}

#[test]
fn no_window_after_an_enrolment_that_was_missed_is_final_or_fresh_even_from_the_disk() {
    let mut world = World::after(60.0);
    world.gateways_roster = 2;
    world.run_s(800.0);
    for step in Step::ALL {
        let read = |from, to| world.read(0, step, World::span(from, to)).unwrap();
        assert!(read(0, 60).iter().all(|window| window.is_final && !window.stale));
        assert!(read(120, 180).iter().all(|window| !window.is_final && window.stale));
    }
    world.gateways_roster = 1;
    world.run_s(2.0);
    assert!(at(&world, 120).is_final);
}

#[test]
fn a_window_that_was_saved_young_is_stale_until_it_is_counted_again() {
    for has_power in [true, false] {
        let mut world = World::new(Retention::default());
        world.reporting[0] = 4;
        world.run_s(60.0);
        world.kill(1);
        world.cuts = vec![(0, 0), (1, 0)];
        world.publish(0, World::span(10, 10).start, 5);
        if has_power {
            world.run_s(720.0);
        } else {
            world.kill(0);
            world.now = world.now + Duration::from_secs(720);
            world.start(0);
            world.run_s(40.0);
        }
        // The gateways are back, and their count is slow to come.
        (world.cuts, world.withholds_counts) = (Vec::new(), true);
        world.run_s(5.0);
        assert!(at(&world, 10).stale && at(&world, 10).revision == 4);
        world.withholds_counts = false;
        world.run_s(20.0);
        assert!(!at(&world, 10).stale && at(&world, 10).revision == 5);
    }
}

#[test]
fn windows_that_a_restore_has_undone_are_stale_until_the_resume_and_for_good_where_an_enrolment_is_repeated()
{
    let mut world = World::after(700.0);
    let [ends, restored] =
        [20, 700].map(|second| ClusterTime(World::span(second, second).start.start_ms() * 1000));
    world.catalogue.undo(ends, restored.window(), Default::default());
    world.catalogue.version += 1;
    let stale = |world: &mut World, restored_to| {
        let map = Arc::make_mut(&mut world.map);
        (map.version, map.settings.restored_to) = (map.version + 1, restored_to);
        world.run_s(2.0);
        assert!(at(world, 19).is_final && !at(world, 19).stale);
        let read = world.read(0, Step::Second, World::span(30, 31)).unwrap();
        assert!(read.iter().all(|window| window.stale != window.is_final));
        Vec::from_iter(read.iter().filter(|window| window.stale).map(|window| window.id))
    };
    assert_eq!(stale(&mut world, Some(ends)), [0, 1, 2, 3]);

    let mut rolls = world.roster.feeders().to_vec();
    let table = rolls[1].table().unwrap();
    rolls[1] = Roll::new(1, table.changed(table.ids_with(&[9000]), &[], world.window().plus(50)));
    (world.roster, world.gateways_roster) = (Roster::new(2, rolls), 2);
    Arc::make_mut(&mut world.map).roster_version = 2;
    assert_eq!(stale(&mut world, None), [1]);
}

#[test]
fn windows_of_an_enrolment_that_is_known_to_be_undone_stay_stale_though_it_is_not_repeated() {
    let mut world = World::after(700.0);
    let miscount = Miscount {
        windows: World::span(20, 700),
        feeders: [2].into(),
        regions: [0].into(),
        ..Miscount::default()
    };
    Arc::make_mut(&mut world.catalogue.recalled).add_miscount(miscount);
    world.catalogue.version += 1;
    world.run_s(2.0);
    let stale = |second| {
        let read = world.read(0, Step::Second, World::span(second, second + 1)).unwrap();
        Vec::from_iter(read.iter().filter(|window| window.stale).map(|window| window.id))
    };
    assert_eq!([19, 30].map(stale), [vec![], vec![2]]);
}

#[test]
fn after_a_restore_recent_windows_are_stale_until_their_owners_have_taken_what_the_other_logs_have() {
    let mut world = World::after(20.0);
    world.catalogue.undo(
        ClusterTime(World::span(5, 5).start.start_ms() * 1000),
        world.window(),
        Default::default(),
    );
    world.catalogue.version += 1;
    world.start(0);
    for has_gathered in [false, true] {
        world.has_gathered = has_gathered;
        world.run_s(3.0);
        let read = world.read(0, Step::Window, World::span(10, 11)).unwrap();
        assert!(read.iter().all(|window| window.stale != has_gathered));
    }
}

#[test]
fn no_restart_takes_final_back_even_with_every_other_node_away() {
    for seconds in [631.0, 636.0, 644.0] {
        let mut world = World::after(seconds);
        let finals = |world: &World| {
            let read = world.read(0, Step::Window, World::span(1, 30)).unwrap();
            Vec::from_iter(read.into_iter().filter(|window| window.is_final))
        };
        let shown = finals(&world);
        assert!(shown.len() as f64 >= 4.0 * 5.0 * (seconds - 631.0), "final after 10 min 30 s");
        (0..2).for_each(|index| world.kill(index));
        world.cuts = vec![(0, 0), (1, 0)];
        world.start(0);
        world.run_s(70.0);
        assert_eq!(finals(&world), shown);
    }
}

#[test]
fn a_gateway_that_was_cut_off_together_with_the_aggregator_vouches_for_nothing() {
    let mut world = World::new(Retention::default());
    world.reporting[0] = 4;
    world.run_s(60.0);
    world.kill(1);
    (world.cuts, world.cut_from_coordinator) = (vec![(1, 0)], vec![0]);
    world.run_s(720.0);
    // Meanwhile the feeder had moved, and its new gateways had acked a backlog.
    world.saved.entry((World::span(10, 10).start, 0)).and_modify(|totals| totals.readings += 1);
    (world.cuts, world.cut_from_coordinator, world.withholds_counts) = (Vec::new(), Vec::new(), true);
    for _ in 0..50 {
        for step in [Step::Window, Step::Second] {
            assert!(world.read(0, step, World::span(10, 11)).unwrap()[0].stale, "at {:?}", world.now);
        }
        world.run_s(0.1);
    }
    world.withholds_counts = false;
    world.run_s(20.0);
    assert!(at(&world, 10).is_final && at(&world, 10).revision == 5);
}

#[test]
fn a_backlog_that_was_missed_and_has_left_the_ledgers_is_stale_until_it_is_counted_again() {
    let mut world = World::new(Retention::default());
    world.reporting[0] = 4;
    world.run_s(560.0);
    world.kill(1);
    world.cuts.push((0, 0));
    world.saved.entry((World::span(25, 25).start, 0)).and_modify(|totals| totals.readings += 1);
    world.withholds_counts = true;
    world.run_s(110.0);
    world.cuts.clear();
    for _ in 0..60 {
        world.run_s(0.5);
        assert!(at(&world, 25).stale, "at {:?}", world.now);
    }
    world.withholds_counts = false;
    world.run_s(10.0);
    assert!(at(&world, 25).is_final && at(&world, 25).revision == 5);
}

/// From `from_s` until a few seconds ago.
fn assert_none_stale(world: &World, from_s: u64) {
    let read = world.read(0, Step::Window, World::span(from_s, from_s).start..world.window().minus(10));
    let stale = read.map(|read| read.into_iter().find(|window| window.stale));
    assert!(matches!(stale, Ok(None)), "at {:?}: {stale:?}", world.now);
}

#[test]
fn no_window_at_the_horizon_stays_stale_after_a_gateways_return_or_a_restart() {
    for (restarts, seconds) in [(false, 703.0), (false, 709.0), (true, 703.0), (true, 709.0)] {
        let mut world = World::after(20.0);
        world.cuts.extend([(0, 0), (0, 1)]);
        world.run_s(seconds);
        world.cuts.clear();
        if restarts {
            world.kill(0);
            world.start(0);
        }
        world.run_s(if restarts { 10.0 } else { 3.0 });
        for _ in 0..20 {
            assert_none_stale(&world, 1);
            world.run_s(3.0);
        }
    }
}

#[test]
fn empty_windows_that_memory_could_not_make_final_become_so_by_the_count() {
    let mut world = World::after(20.0);
    (0..2).for_each(|index| world.kill(index));
    (world.reporting, world.withholds_seals) = ([0; 4], true);
    world.now = world.now + Duration::from_secs(3600);
    world.start(0);
    world.run_s(5.0);
    // Their owner has yet to compare when they leave its ledgers.
    world.compared = false;
    world.run_s(65.0);
    world.compared = true;
    world.run_s(35.0);
    let read = world.read(0, Step::Window, World::span(2900, 3080)).unwrap();
    assert!(!read.is_empty());
    assert_eq!(read.iter().find(|window| !window.is_final), None);
}

#[test]
#[ignore = "known issue"]
fn known_revision_stays_fallen_until_supplement() {
    let mut world = World::after(60.0);
    (0..2).for_each(|index| world.kill(index));
    world.disks = Default::default();
    world.torn = World::span(40, 46);
    world.run_s(1200.0);
    let (feeders, windows) = (vec![0], world.torn.clone());
    world.catalogue.unvouched.push(Unvouched { gateway: 0, witness: 1, feeders, windows, is_torn: false });
    world.catalogue.awaited.insert(1, World::span(0, 60));
    world.catalogue.version += 1;
    world.start(0);
    world.run_s(40.0);
    let read = world.read(0, Step::Window, World::span(42, 43)).unwrap();
    assert!(read[0].stale && !read[0].is_final);
    assert_eq!(read[0].revision, 10, "known issue: the late holder is not asked");
}

#[test]
fn unsealed_windows_are_not_final_while_the_logs_of_their_holders_differ() {
    let mut world = World::after(30.0);
    (world.compared, world.withholds_seals, world.torn) = (false, true, World::span(40, 50));
    world.reporting[0] = 4;
    world.run_s(30.0);
    world.saved.entry((world.torn.start, 0)).and_modify(|totals| totals.readings += 1);
    world.run_s(700.0);
    assert!(at(&world, 55).is_final && !at(&world, 40).is_final);

    (world.withholds_seals, world.torn) = (false, Default::default());
    world.run_s(500.0);
    assert_eq!((at(&world, 40).is_final, at(&world, 40).revision), (true, 5));
}

#[test]
fn unacked_readings_of_a_log_that_is_lost_before_its_sealing_leave_the_final_windows() {
    let mut world = World::after(30.0);
    (world.compared, world.withholds_seals, world.torn) = (false, true, World::span(40, 50));
    world.reporting[0] = 4;
    world.run_s(30.0);
    let unacked = (world.torn.start, 0);
    let acked = world.saved[&unacked];
    world.saved.entry(unacked).and_modify(|totals| totals.readings += 1);
    world.run_s(700.0);
    assert_eq!((at(&world, 40).is_final, at(&world, 40).revision), (false, 5));

    // The second aggregator keeps the higher count on its disk, and offers it to the first later.
    world.kill(1);
    world.saved.insert(unacked, acked);
    (world.compared, world.withholds_seals, world.torn) = (true, false, Default::default());
    world.run_s(500.0);
    world.start(1);
    world.run_s(100.0);
    for (index, step) in (0..2).flat_map(|index| Step::ALL.map(|step| (index, step))) {
        assert!(world.assert_exact(index, step, World::span(0, 120)).iter().all(|it| it.is_final));
    }
}

#[test]
fn equal_logs_make_no_window_final_while_its_readings_may_wait_for_a_commit() {
    let mut world = World::after(30.0);
    (world.compared, world.withholds_seals, world.commit_ms) = (false, true, 600_000);
    world.reporting[0] = 0;
    world.run_s(700.0);
    assert!(!at(&world, 40).is_final);

    world.publish(0, World::span(40, 40).start, 10);
    world.commit_ms = 0;
    world.run_s(10.0);
    assert_eq!((at(&world, 40).is_final, at(&world, 40).revision), (true, 10));
}
