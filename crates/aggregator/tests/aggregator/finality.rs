//! Only the sealed files of closed time make a window final.

use std::sync::Arc;
use std::time::Duration;

use nordlicht_aggregator::Unknown;
use nordlicht_aggregator::history::Retention;
use nordlicht_api::client::Scope;
use nordlicht_api::reply::{Aggregate, StaleCause, Step, WindowPage};
use nordlicht_core::catalogue::{Change, File, FileId, Loss, Miscount, Tenure, Unvouched};
use nordlicht_core::message::windows::FeederWindow;
use nordlicht_core::roster::Roll;
use nordlicht_core::{ClusterTime, Roster, Totals};

use crate::world::World;

/// Feeder 0's first window of a second.
fn at(world: &World, second: u64) -> Aggregate {
    world.read(0, Step::Window, World::span(second, second + 1)).unwrap()[0]
}

/// The same, a little after the first period of ten minutes has been sealed.
fn once_sealed(world: &mut World, second: u64) -> Aggregate {
    while world.catalogue.cut_until < World::span(0, 600).end {
        world.run_s(1.0);
    }
    world.run_s(5.0);
    at(world, second)
}

/// A supplement to the first period, with which feeder 0's first window of second 42 has a further reading.
fn supplement(world: &mut World) {
    let (window, period) = (World::span(42, 42).start, World::span(0, 60));
    let (id, totals) = (FileId::new(period.clone(), 2, 0), world.saved[&(window, 0)]);
    world.late.push((
        id,
        FeederWindow { feeder: 0, window, totals: Totals { readings: totals.readings + 1, ..totals } },
    ));
    let files = vec![File { id, feeders: vec![0].into(), holders: vec![0, 1], ..File::default() }];
    world.edit(Change::Supplemented { gateway: 7, until: period.end, files });
}

#[test]
fn a_window_is_final_once_its_period_is_sealed_and_closed_and_is_counted_only_then() {
    let mut world = World::with_short_periods(60.0);
    world.edit(Change::Awaited { gateway: 7, windows: World::span(50, 55), feeders: None });
    world.catalogue.version += 1;
    for seconds in [630.0, 70.0] {
        world.run_s(seconds);
        assert!(!at(&world, 42).is_final && !at(&world, 42).stale);
    }
    world.run_s(5.0);
    assert_eq!(
        world.recounts,
        6 * 2 * 2 * 2,
        "each span once, for two regions, their owners and their gateways"
    );
    assert!(at(&world, 70).is_final, "a later period doesn't wait for that gateway");

    world.catalogue.disks.insert(7, Default::default());
    supplement(&mut world);
    world.run_s(3.0);
    assert_eq!((at(&world, 42).is_final, at(&world, 42).revision), (true, 11));
}

#[test]
fn what_turns_up_for_closed_time_changes_no_final_window_even_if_that_is_counted_anew() {
    let mut world = World::with_short_periods(705.0);
    let read = |world: &World| Step::ALL.map(|step| world.read(0, step, World::span(0, 60)).unwrap());
    let mut shown = read(&world);
    assert!(shown.iter().flatten().all(|it| it.is_final && !it.late));
    shown.iter_mut().flatten().for_each(|it| it.late = it.id == 0);
    let saved_at_43 = world.saved[&(World::span(43, 43).start, 0)];
    supplement(&mut world);
    world.publish(0, World::span(43, 43).start, 11);
    world.run_s(10.0);
    assert_eq!(read(&world), shown);
    let page = WindowPage { windows: shown.concat(), ..WindowPage::default() };
    let sent: WindowPage = postcard::from_bytes(&postcard::to_stdvec(&page).unwrap()).unwrap();
    assert_eq!(sent.windows, page.windows, "the flag reaches other aggregators");

    world.saved.insert((World::span(43, 43).start, 0), saved_at_43);
    (0..2).for_each(|index| world.kill(index));
    world.disks = Default::default();
    world.start(0);
    world.run_s(40.0);
    assert_eq!(read(&world), shown);
}

#[test]
fn a_log_that_returns_counts_for_its_loss_and_not_for_the_final_windows_around_it() {
    for (lost, counted) in [(World::span(41, 43), 11), (World::span(43, 45), 10)] {
        let mut world = World::with_short_periods(60.0);
        world.catalogue.upgrade_to_format_5();
        let tenures = vec![(0, Tenure::new(lost.clone(), Vec::new()))];
        world.catalogue.losses.push(Loss { tenures, ..Loss::new(Default::default(), [(0, lost)]) });
        world.catalogue.version += 1;
        world.run_s(645.0);
        assert_eq!([40, 42, 45].map(|it| at(&world, it).is_final), [true, counted == 10, true]);
        supplement(&mut world);
        world.catalogue.losses.clear();
        world.edit(Change::Close(World::span(0, 60)));
        (0..2).for_each(|index| world.kill(index));
        world.disks = Default::default();
        world.start(0);
        world.run_s(40.0);
        assert_eq!((at(&world, 42).is_final, at(&world, 42).revision), (true, counted));
    }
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
    assert!(!at(&world, 42).stale && !at(&world, 150).stale);
    assert!(once_sealed(&mut world, 42).is_final && at(&world, 42).revision == 5 && at(&world, 150).is_final);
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
    let mut world = World::with_short_periods(705.0);
    world.kill(1);
    let is_final = |world: &World| {
        let read = world.read(0, Step::Window, World::span(1, 120)).unwrap();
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
    let mut world = World::with_short_periods(60.0);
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
        match world.read(0, Step::Window, World::span(10, 11)) {
            Ok(read) => assert!(has_power && read[0].stale && read[0].revision == 4),
            Err(error) => {
                assert!(!has_power && matches!(error, Unknown::Recounting), "it may have shown more")
            }
        }
        world.withholds_counts = false;
        world.run_s(20.0);
        assert!(!at(&world, 10).stale && at(&world, 10).revision == 5);
    }
}

#[test]
fn windows_that_a_restore_has_undone_are_stale_until_the_resume_and_for_good_where_an_enrolment_is_repeated()
{
    let mut world = World::with_short_periods(705.0);
    let [ends, restored] =
        [20, 705].map(|second| ClusterTime(World::span(second, second).start.start_ms() * 1000));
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

    let none = Miscount { windows: world.catalogue.undone()[0].clone(), ..Miscount::default() };
    Arc::make_mut(&mut world.catalogue.recalled).miscounts.push(none);
    world.catalogue.version += 1;
    assert_eq!(stale(&mut world, None), [0u16; 0], "the memos say that it was no repeat");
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
    for seconds in [700.5, 705.0] {
        let mut world = World::with_short_periods(seconds);
        let finals = |world: &World| {
            let read = world.read(0, Step::Window, World::span(1, 60)).unwrap();
            Vec::from_iter(read.into_iter().filter(|window| window.is_final))
        };
        let shown = finals(&world);
        assert!(
            shown.len() >= if seconds < 705.0 { 1 } else { 4 * 5 * 59 },
            "final within 5 s of the sealing"
        );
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
    assert!(!at(&world, 10).stale && at(&world, 10).revision == 5);
    assert!(once_sealed(&mut world, 10).is_final && at(&world, 10).revision == 5);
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
    assert!(!at(&world, 25).stale && at(&world, 25).revision == 5);
    assert!(once_sealed(&mut world, 25).is_final && at(&world, 25).revision == 5);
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
fn empty_windows_become_final_like_any_others() {
    let mut world = World::after(20.0);
    (0..2).for_each(|index| world.kill(index));
    (world.reporting, world.withholds_seals) = ([0; 4], true);
    world.now = world.now + Duration::from_secs(3600);
    world.start(0);
    world.run_s(5.0);
    // Their owner has yet to compare when they leave its ledgers.
    world.compared = false;
    world.run_s(65.0);
    (world.compared, world.withholds_seals) = (true, false);
    world.run_s(35.0);
    let read = world.read(0, Step::Window, World::span(2900, 3080)).unwrap();
    assert!(!read.is_empty());
    assert_eq!(read.iter().find(|window| !window.is_final), None);
}

#[test]
fn a_window_from_before_a_start_is_refused_while_a_running_gateway_has_yet_to_add_to_it() {
    let mut world = World::with_short_periods(60.0);
    (0..2).for_each(|index| world.kill(index));
    world.disks = Default::default();
    let torn = World::span(40, 46);
    let acked =
        Vec::from_iter(world.saved.extract_if((torn.start, 0)..(torn.end, 0), |(_, feeder), _| *feeder == 0));
    world.catalogue.unvouched.push(Unvouched {
        gateway: 0,
        witness: 1,
        feeders: vec![0],
        windows: torn,
        is_torn: false,
    });
    world.run_s(700.0);
    world.start(0);
    let read = |world: &World, feeder| {
        world.read_of(0, (Scope::Feeders, &[feeder]), Step::Window, World::span(42, 43))
    };
    world.cuts.push((1, 0));
    world.run_s(40.0);
    let shown = read(&world, 0).unwrap()[0];
    assert_eq!(
        (shown.revision, shown.stale_cause),
        (0, Some(StaleCause::Unconfirmed)),
        "its witness is away"
    );

    world.cuts.clear();
    for _ in 0..20 {
        world.run_s(1.0);
        assert!(matches!(read(&world, 0), Err(Unknown::Recounting)) && read(&world, 2).is_ok());
    }
    world.saved.extend(acked);
    world.catalogue.unvouched.clear();
    world.catalogue.version += 1;
    for _ in 0..30 {
        world.run_s(0.1);
        assert!(read(&world, 0).ok().is_none_or(|it| it[0].revision == 10));
    }
    assert!(read(&world, 0).unwrap()[0].is_final);
}

#[test]
fn an_absent_witness_leaves_only_those_windows_stale_that_lack_a_reading() {
    let mut world = World::after(5.0);
    world.reporting[2] = 19;
    world.run_s(20.0);
    let (feeders, windows) = (vec![0, 2], World::span(10, 20));
    world.catalogue.unvouched.push(Unvouched { gateway: 0, witness: 7, feeders, windows, is_torn: false });
    world.catalogue.version += 1;
    // In memory, and from the disk.
    for seconds in [1.0, 700.0] {
        world.run_s(seconds);
        for step in [Step::Window, Step::Second] {
            let read = world.read(0, step, World::span(12, 13)).unwrap();
            let causes = Vec::from_iter(read[..4].iter().map(|it| it.stale_cause));
            assert_eq!(causes, [None, None, Some(StaleCause::Unconfirmed), None]);
        }
    }
}

#[test]
fn unacked_readings_that_were_counted_from_a_log_that_is_then_lost_are_a_possible_loss() {
    let mut world = World::with_short_periods(30.0);
    (world.reporting[0], world.cuts, world.withholds_seals) = (4, vec![(0, 0), (0, 1)], true);
    world.run_s(30.0);
    let unacked = (World::span(40, 40).start, 0);
    let acked = world.saved[&unacked];
    world.saved.entry(unacked).and_modify(|totals| totals.readings += 1);
    world.run_s(700.0);
    world.cuts.clear();
    world.run_s(10.0);
    assert_eq!((at(&world, 40).is_final, at(&world, 40).revision), (false, 5));

    // The second aggregator keeps the higher count on its disk, and offers it to the first later.
    world.kill(1);
    world.saved.insert(unacked, acked);
    world.withholds_seals = false;
    world.run_s(20.0);
    world.start(1);
    // After a start, what is not final is refused for up to 30 s.
    world.run_s(35.0);
    world.saved.entry(unacked).and_modify(|totals| totals.readings += 1);
    assert_eq!(
        Vec::from_iter(world.catalogue.losses.iter().flat_map(Loss::parts)),
        [(0, unacked.0..unacked.0.plus(1))]
    );
    for (index, step) in (0..2).flat_map(|index| Step::ALL.map(|step| (index, step))) {
        for it in world.assert_exact(index, step, World::span(0, 120)) {
            let is_struck = it.window() <= unacked.0 && unacked.0.start_ms() < it.window_end;
            let is_lost = is_struck && it.id == 0;
            assert_eq!(it.stale_cause, is_lost.then_some(StaleCause::Lost), "{it:?}");
            assert_eq!(it.is_final, !is_struck || it.id % 2 == 1, "{it:?}");
        }
    }
}

#[test]
fn no_window_is_final_while_sealing_is_held_up() {
    let mut world = World::with_short_periods(30.0);
    world.withholds_seals = true;
    world.run_s(700.0);
    assert!(
        world.read(0, Step::Second, World::span(1, 90)).unwrap().iter().all(|it| !it.is_final && !it.stale)
    );
}

#[test]
fn nothing_becomes_final_while_the_catalogue_has_a_feeder_that_the_map_lacks() {
    let mut world = World::with_short_periods(600.0);
    let tenures = world.catalogue.tenures.clone();
    Arc::make_mut(&mut world.catalogue.tenures).resize(5, Vec::new());
    world.run_s(110.0);
    assert!(!at(&world, 42).is_final);
    (world.catalogue.tenures, world.catalogue.version) = (tenures, world.catalogue.version + 1);
    world.run_s(5.0);
    assert!(at(&world, 42).is_final);
}
