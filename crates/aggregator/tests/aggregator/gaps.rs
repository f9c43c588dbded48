//! Every time that a page leaves out is named, with its cause.

use std::ops::Range;
use std::time::Duration;

use nordlicht_aggregator::Unknown;
use nordlicht_aggregator::chunk::{Chunk, ChunkKey, Grade};
use nordlicht_aggregator::history::Retention;
use nordlicht_api::client::Scope;
use nordlicht_api::reply::GapCause::{self, Deleted, Off};
use nordlicht_api::reply::{Aggregate, Step};
use nordlicht_core::catalogue::{Change, Loss, Unvouched};
use nordlicht_core::disk::Snapshot;
use nordlicht_core::message::member::{GatewayReport, MemberMessage, Report};
use nordlicht_core::ranges::merged;
use nordlicht_core::roster::{Ids, Roll, SeatTable};
use nordlicht_core::{ClusterTime, Message, NodeState, Role, Roster};
use nordlicht_wire::Window;

use crate::history::{after_a_day_off, assert_final, set_state};
use crate::world::World;

/// Region 1's, in seconds of the test. With its windows they must cover the range exactly once.
pub fn gaps(world: &World, index: usize, step: Step, range: Range<Window>) -> Vec<(Range<i64>, GapCause)> {
    let page = world.pages(index, (Scope::Regions, &[1]), step, range.clone()).unwrap();
    let windows = page.windows.iter().map(|it| (it.window_start, it.window_end));
    let all = Vec::from_iter(windows.chain(page.gaps.iter().map(|it| (it.from, it.to))));
    let (start, end) = (range.start.start_ms(), range.end.start_ms());
    assert_eq!(all.iter().map(|(from, to)| to - from).sum::<u64>(), end - start, "{:?}", page.gaps);
    assert_eq!(merged(all), [(start, end)]);
    let second = |ms: u64| (ms as i64 - World::span(0, 0).start.start_ms() as i64).div_euclid(1000);
    let mut gaps = Vec::from_iter(page.gaps.iter().map(|it| (second(it.from)..second(it.to), it.cause)));
    gaps.dedup_by(|next, last| {
        let joins = (next.0.start, next.1) == (last.0.end, last.1);
        last.0.end = if joins { next.0.end } else { last.0.end };
        joins
    });
    gaps
}

fn causes(world: &World, index: usize, step: Step, range: Range<Window>) -> Vec<GapCause> {
    gaps(world, index, step, range).into_iter().map(|(_, cause)| cause).collect()
}

/// Retention deletes all sealed readings.
fn delete_readings(world: &mut World) {
    world.catalogue.kept_from = world.catalogue.cut_until;
    world.catalogue.periods = Default::default();
    world.catalogue.version += 1;
}

#[test]
fn the_time_before_a_new_cluster_is_off_at_once_and_makes_no_coarse_window_stale() {
    let world = World::after(3.0);
    for step in Step::ALL {
        let range = Window(0)..World::span(0, 0).end;
        assert_eq!(causes(&world, 0, step, range.clone()), [Off]);
        assert_eq!(world.read(0, step, range).unwrap().iter().find(|window| window.stale), None);
    }
}

#[test]
fn an_outage_stays_off_after_the_readings_are_deleted_through_a_restart_and_on_a_new_disk() {
    let mut world = after_a_day_off();
    let range = World::span(0, 86_400);
    world.run_s(5.0);
    for step in Step::ALL {
        assert_eq!(causes(&world, 0, step, range.clone()), [Off], "{step:?}");
    }
    world.run_s(800.0);
    assert_final(&world, 0, Step::Minute, 0, 60);
    delete_readings(&mut world);
    (0..2).for_each(|index| world.kill(index));
    world.disks[1].restore(&Snapshot::default());
    (0..2).for_each(|index| world.start(index));
    world.run_s(20.0);
    for (index, step) in Step::ALL.into_iter().flat_map(|step| [(0, step), (1, step)]) {
        let causes = causes(&world, index, step, Window(0)..range.end);
        assert!(causes.len() >= 2 && causes.iter().all(|cause| *cause == Off), "{step:?}: {causes:?}");
    }
}

#[test]
fn an_outage_is_unknown_while_no_gateway_can_say_where_it_began() {
    let mut world = after_a_day_off();
    (0..2).for_each(|absent| set_state(&mut world, absent, NodeState::Down));
    world.run_s(60.0);
    assert!(causes(&world, 0, Step::Window, World::span(0, 3600)).contains(&GapCause::Unknown));
    (0..2).for_each(|back| set_state(&mut world, back, NodeState::Up));
    world.run_s(5.0);
    assert_eq!(causes(&world, 0, Step::Window, World::span(0, 3600)), [Off]);
}

#[test]
fn what_only_an_absent_owner_has_is_unknown_until_it_returns() {
    let mut world = World::after(1300.0);
    delete_readings(&mut world);
    (0..2).for_each(|index| world.kill(index));
    world.disks[1].restore(&Snapshot::default());
    world.start(1);
    world.run_s(40.0);
    assert_eq!(gaps(&world, 1, Step::Second, World::span(0, 700)), [(0..600, GapCause::Unknown)]);
    world.start(0);
    world.run_s(30.0);
    assert_eq!(gaps(&world, 1, Step::Second, World::span(0, 700)), []);
}

#[test]
fn what_retention_takes_of_each_step_is_deleted_also_after_a_restart() {
    let age = [Some(600), Some(1200), None, None].map(|age| age.map(Duration::from_secs));
    let bytes = World::after(1500.0).disks[0].files().iter().map(|(_, size)| size).sum::<u64>() * 2 / 3;
    for retention in [Retention { age, bytes: None }, Retention { bytes: Some(bytes), age: [None; 4] }] {
        let mut world = World::new(retention);
        world.run_s(1500.0);
        delete_readings(&mut world);
        world.run_s(31.0);
        for _ in 0..2 {
            assert_eq!(causes(&world, 0, Step::Window, World::span(0, 1400)), [Deleted]);
            assert_eq!(causes(&world, 0, Step::Minute, World::span(0, 1380)), []);
            (0..2).for_each(|index| world.kill(index));
            world.start(0);
            world.run_s(40.0);
        }
    }
}

#[test]
fn an_owner_with_a_full_disk_refuses_what_it_could_not_save_until_it_has_it() {
    let mut world = World::after(30.0);
    world.disks[0].set_full(true);
    world.run_s(800.0);
    assert!(matches!(world.read(0, Step::Second, World::span(0, 300)), Err(Unknown::Repairing)));
    world.assert_exact(0, Step::Second, World::span(300, 800));
    world.disks[0].set_full(false);
    world.run_s(5.0);
    assert_eq!(gaps(&world, 0, Step::Second, World::span(0, 800)), []);
}

#[test]
fn a_restart_without_the_gateways_shows_what_the_disk_has_counted() {
    let mut world = World::after(100.0);
    world.kill(0);
    world.saved.retain(|_, _| false);
    world.start(0);
    world.run_s(5.0);
    let read = world.read_of(0, (Scope::Feeders, &[1]), Step::Window, World::span(10, 60)).unwrap();
    assert!(read.len() == 250 && read.iter().all(|window| window.revision == 10));
}

#[test]
fn windows_that_memory_leaves_in_doubt_are_counted_again_as_soon_as_they_are_settled() {
    let mut world = World::after(30.0);
    world.kill(1);
    world.cuts = vec![(0, 0)];
    world.run_s(625.0);
    world.compared = false;
    world.cuts.clear();
    world.run_s(35.0);
    assert!(world.assert_exact(0, Step::Window, World::span(1, 40)).iter().all(|it| !it.stale));
    world.run_s(600.0);
    assert_final(&world, 0, Step::Window, 1, 40);
}

#[test]
fn a_gateway_that_no_longer_has_a_file_makes_nothing_final_or_off() {
    let mut world = after_a_day_off();
    world.has_moved_files = true;
    world.run_s(60.0);
    assert!(causes(&world, 0, Step::Window, World::span(50, 3600)).contains(&GapCause::Unknown));
    assert!(world.read(0, Step::Second, World::span(1, 44)).unwrap().iter().all(|window| !window.is_final));
    world.has_moved_files = false;
    world.run_s(10.0);
    assert_final(&world, 0, Step::Window, 1, 44);
}

#[test]
fn windows_that_passed_the_horizon_while_their_gateways_were_away_are_back_at_once() {
    let mut world = World::after(590.0);
    (0..2).for_each(|index| world.kill(index));
    world.disks[0].restore(&Snapshot::default());
    (0..2).for_each(|absent| set_state(&mut world, absent, NodeState::Down));
    world.cuts = vec![(0, 0), (1, 0)];
    world.start(0);
    world.run_s(40.0);
    world.cuts.clear();
    (0..2).for_each(|back| set_state(&mut world, back, NodeState::Up));
    world.run_s(3.0);
    world.assert_exact(0, Step::Window, World::span(1, 100));
}

#[test]
fn an_older_revision_just_beyond_the_horizon_is_refused_or_stale_until_it_is_counted_again() {
    // The gateways' ledgers still have the window, or just don't.
    for (off_s, is_republished) in [(590, true), (637, false)] {
        let mut world = World::new(Retention::default());
        world.reporting[1] = 5;
        world.run_s(43.0);
        (0..2).for_each(|index| world.kill(index));
        let span = World::span(25, 26);
        world.publish(1, span.start, 10);
        // No period is due for sealing yet, and the gateways' disks have not been checked since they started.
        world.now = world.now + Duration::from_secs(off_s);
        let disks = std::mem::take(&mut world.catalogue.disks);
        world.catalogue.version += 1;
        world.start(0);
        world.run_s(0.5);
        for _ in 0..80 {
            world.run_s(0.5);
            let read = world.read_of(0, (Scope::Feeders, &[1]), Step::Window, span.clone());
            let is_true = |read: &Vec<Aggregate>| read[0].stale || is_republished && read[0].revision == 10;
            assert!(read.as_ref().ok().is_none_or(is_true), "{read:?}");
        }
        (world.catalogue.disks, world.catalogue.version) = (disks, world.catalogue.version + 1);
        world.run_s(3.0);
        assert!(world.assert_exact(0, Step::Window, span).iter().all(|window| !window.stale));
    }
}

#[test]
fn a_time_that_was_taken_for_off_gets_its_windows_once_the_catalogue_has_its_files() {
    for restarts in [false, true] {
        let mut world = World::after(1300.0);
        (0..2).for_each(|index| world.kill(index));
        world.disks[0].restore(&Snapshot::default());
        let periods = std::mem::take(&mut world.catalogue.periods);
        world.start(0);
        world.run_s(40.0);
        assert_eq!(causes(&world, 0, Step::Window, World::span(0, 500)), [Off]);

        if restarts {
            world.run_s(31.0);
            world.kill(0);
        }
        world.catalogue.cut_until = Window(0);
        world.catalogue.version += 1;
        periods.values().for_each(|period| world.catalogue.seal(period.windows().end, period.files.clone()));
        if restarts {
            world.start(0);
        }
        world.run_s(40.0);
        assert_final(&world, 0, Step::Window, 1, 500);
        assert_final(&world, 0, Step::Minute, 60, 480);
    }
}

#[test]
fn a_doubt_about_one_feeders_seconds_makes_no_other_feeder_or_second_stale() {
    let mut world = World::new(Retention::default());
    world.reporting[1] = 9;
    world.run_s(128.0);
    (0..2).for_each(|index| world.kill(index));
    world.disks[0].restore(&Snapshot::default());
    world.now = world.now + Duration::from_secs(7200);
    let (feeders, windows) = (vec![1], World::span(73, 76));
    world.catalogue.unvouched.push(Unvouched { gateway: 0, witness: 7, feeders, windows, is_torn: false });
    world.catalogue.version += 1;
    world.start(0);
    let stale = |world: &World, scope, step| {
        let read = world.read_of(0, (scope, &[]), step, World::span(60, 120)).unwrap();
        assert_eq!(read.len() as u64 * step.windows(), if scope == Scope::Regions { 600 } else { 1200 });
        Vec::from_iter(read.iter().filter(|window| window.stale).map(|window| window.id))
    };
    // The second time, it has only what it has saved.
    for _ in 0..2 {
        world.run_s(60.0);
        for (step, count) in [(Step::Window, 15), (Step::Second, 3), (Step::Minute, 1)] {
            assert_eq!(stale(&world, Scope::Feeders, step), vec![1; count]);
            assert_eq!(stale(&world, Scope::Regions, step), vec![1; count]);
        }
        world.has_moved_files = true;
        world.kill(0);
        world.start(0);
    }
    (world.has_moved_files, world.catalogue.unvouched) = (false, Vec::new());
    world.catalogue.version += 1;
    world.run_s(60.0);
    assert_final(&world, 0, Step::Minute, 60, 120);
}

#[test]
fn stale_windows_of_a_time_without_readings_become_final() {
    let mut world = after_a_day_off();
    let mut chunk = Chunk::empty(ChunkKey::containing(Step::Window, World::span(3000, 3000).start));
    chunk.rows.iter_mut().for_each(|(grade, _)| *grade = Grade::Stale);
    (0..2).for_each(|region| world.replica(0).writer.save(region, chunk.clone()));
    world.run_s(60.0);
    assert_final(&world, 0, Step::Window, 3000, 3010);
    let minute = world.read(0, Step::Minute, World::span(3000, 3060)).unwrap();
    assert!(minute.len() == 4 && minute.iter().all(|window| window.is_final && !window.stale));
}

#[test]
fn seconds_whose_windows_retention_takes_before_they_are_counted_again_become_final_all_the_same() {
    let age = [Some(Duration::from_secs(600)), None, None, None];
    for retention in [Retention { age, bytes: None }, Retention { age: [None; 4], bytes: Some(20_000) }] {
        let mut world = World::new(retention);
        world.reporting[0] = 4;
        world.run_s(123.0);
        (0..2).for_each(|index| world.kill(index));
        world.publish(0, World::span(70, 70).start, 5);
        world.now = world.now + Duration::from_secs(1500);
        world.withholds_counts = true;
        world.start(0);
        world.run_s(if retention.bytes.is_some() { 40.0 } else { 900.0 });
        assert_eq!(causes(&world, 0, Step::Window, World::span(60, 70)), [Deleted]);
        world.withholds_counts = false;
        world.run_s(60.0);
        assert_final(&world, 0, Step::Second, 1, 120);
        assert_final(&world, 0, Step::Minute, 60, 120);
        assert_eq!(causes(&world, 0, Step::Window, World::span(60, 70)), [Deleted]);
    }
}

#[test]
fn windows_from_before_the_first_tenure_become_final_after_a_restart() {
    let mut world = World::after(20.0);
    (0..2).for_each(|index| world.kill(index));
    world.catalogue.cut_until = World::span(0, 0).start.minus(9000);
    world.catalogue.version += 1;
    world.withholds_seals = true;
    let mut chunk = Chunk::empty(ChunkKey::containing(Step::Window, World::span(0, 0).start.minus(3300)));
    chunk.rows.iter_mut().for_each(|(grade, _)| *grade = Grade::Open);
    world.start(0);
    world.replica(0).writer.save(1, chunk.clone());
    world.run_s(40.0);
    let read = world.read_of(0, (Scope::Regions, &[1]), Step::Window, chunk.key.windows()).unwrap();
    assert!(read.len() == 50 && read.iter().all(|window| window.is_final));
}

#[test]
fn a_file_that_turns_up_withdraws_off_at_once_for_good_and_for_both_owners() {
    let age = [Some(Duration::from_secs(1800)), None, None, None];
    let mut world = World::new(Retention { age, bytes: None });
    world.run_s(1300.0);
    (0..2).for_each(|index| world.kill(index));
    world.disks.iter().for_each(|disk| disk.restore(&Snapshot::default()));
    let periods = std::mem::take(&mut world.catalogue.periods);
    (0..2).for_each(|index| world.start(index));
    world.run_s(80.0);
    let range = World::span(1, 500);
    assert_eq!(causes(&world, 1, Step::Window, range.clone()), [Off]);
    world.kill(1);

    world.catalogue.cut_until = Window(0);
    world.catalogue.version += 1;
    periods.values().for_each(|period| world.catalogue.seal(period.windows().end, period.files.clone()));
    world.withholds_counts = true;
    world.run_s(0.3);
    assert_eq!(causes(&world, 0, Step::Window, range.clone()), [GapCause::Unknown]);
    world.withholds_counts = false;
    world.run_s(40.0);
    assert_final(&world, 0, Step::Window, 1, 500);

    // The other owner returns with its old word, when neither the windows nor the files are left.
    world.run_s(1200.0);
    delete_readings(&mut world);
    world.run_s(40.0);
    world.kill(0);
    (0..2).for_each(|index| world.start(index));
    world.run_s(40.0);
    for index in 0..2 {
        assert_eq!(causes(&world, index, Step::Window, range.clone()), [Deleted]);
    }
}

#[test]
fn coarse_windows_are_counted_again_however_much_of_the_finer_ones_retention_takes_meanwhile() {
    for seconds_age in [None, Some(900)] {
        let age = [Some(600), seconds_age, None, None].map(|age| age.map(Duration::from_secs));
        let mut world = World::new(Retention { age, bytes: None });
        world.run_s(3700.0);
        (0..2).for_each(|index| world.kill(index));
        world.disks.iter().for_each(|disk| disk.restore(&Snapshot::default()));
        (0..2).for_each(|index| world.start(index));
        // The count is so slow at first that retention comes between.
        let count = |world: &mut World| {
            for (withholds_counts, seconds) in [[(true, 0.9), (false, 0.6)]; 150].concat() {
                world.withholds_counts = withholds_counts;
                world.run_s(seconds);
            }
            world.run_s(200.0);
        };
        count(&mut world);
        assert_final(&world, 0, Step::Minute, 60, 3000);
        if seconds_age.is_none() {
            assert_final(&world, 0, Step::Second, 1, 3000);
        }
        assert_eq!(causes(&world, 0, Step::Window, World::span(60, 2000)), [Deleted]);
        world.recounts = 0;
        world.kill(0);
        world.start(0);
        count(&mut world);
        assert!(world.recounts == 0, "what is final is not counted at each start");
    }
}

#[test]
fn a_time_whose_enrolment_a_restore_has_undone_is_not_off_and_the_time_before_it_is() {
    let mut world = World::after(1300.0);
    (0..2).for_each(|index| world.kill(index));
    world.disks[0].restore(&Snapshot::default());
    let (ends, at) = (World::span(0, 0).start, world.window());
    world.catalogue.undo(ClusterTime(ends.start_ms() * 1000), at, Default::default());
    world.catalogue.version += 1;
    let again = |roll: &Roll| {
        let ids = Ids::Consecutive { first: 0, count: roll.seats() };
        Roll::new(roll.region, SeatTable::default().changed(ids, &[], at.plus(10)))
    };
    world.roster = Roster::new(1, world.roster.feeders().iter().map(again).collect());
    world.start(0);
    world.run_s(60.0);
    assert_eq!(causes(&world, 0, Step::Window, World::span(1, 500)), []);
    assert_eq!(causes(&world, 0, Step::Window, ends.minus(9000)..ends.minus(6000)), [Off]);
    let range = World::span(100, 101);
    assert!(world.commands(0, range.start.start_ms()..range.end.start_ms(), 100).stale);
}

#[test]
fn a_torn_log_is_no_copy_of_its_last_seconds_while_their_witness_is_away() {
    for (is_torn, witness, no_copy) in [(true, 1, vec![2]), (true, 0, vec![]), (false, 1, vec![])] {
        let mut world = World::after(20.0);
        let (gateway, feeders, windows) = (1 - witness, vec![2], World::span(17, 20));
        world.catalogue.unvouched.push(Unvouched { gateway, witness, feeders, windows, is_torn });
        world.catalogue.version += 1;
        world.cuts = vec![(1, 0)];
        world.run_s(2.0);
        assert_eq!(Vec::from_iter(world.view(0).copies.no_copy()), no_copy);
    }
}

#[test]
fn a_catalogue_that_is_older_than_a_deletion_vouches_for_no_copy() {
    let mut world = World::after(20.0);
    for (deleted_by, is_known) in [(0, true), (1, false)] {
        let own = GatewayReport { deleted_by: world.catalogue.version + deleted_by, ..Default::default() };
        let report = MemberMessage::Report(Report { gateway: Some(own), ..Report::default() });
        world.deliver(Role::Gateway.node(1), 0, Message::Member(report));
        assert_eq!(world.view(0).copies.has_all_without(|gateway| gateway == 0), is_known);
    }
}

#[test]
fn after_a_restore_new_windows_are_stale_while_two_gateways_of_one_site_have_not_been_heard() {
    for away in [&[8][..], &[8, 9]] {
        let mut world = World::after(20.0);
        world.catalogue.disks.extend(away.iter().map(|it| (*it, Default::default())));
        let ends = ClusterTime(World::span(5, 5).start.start_ms() * 1000);
        world.catalogue.undo(ends, world.window(), away.iter().map(|it| (*it, "far".to_owned())).collect());
        world.catalogue.version += 1;
        world.run_s(20.0);
        let read = world.read(0, Step::Window, World::span(30, 31)).unwrap();
        assert!(!read.is_empty() && read.iter().all(|window| window.stale == (away.len() == 2)));
    }
}

#[test]
fn after_a_restore_recent_windows_are_stale_while_one_log_is_gone_and_another_is_unheard() {
    // One that doesn't restart stands for one that has started at a tentative time.
    for (log_is_whole, restarts) in [(true, true), (false, true), (false, false)] {
        let mut world = World::after(20.0);
        world.catalogue.disks.extend([8, 9].map(|it| (it, Default::default())));
        let ends = ClusterTime(World::span(5, 5).start.start_ms() * 1000);
        world.catalogue.undo(ends, world.window(), [8, 9].map(|it| (it, "far".to_owned())).into());
        let (stamp, log_saved, log_from, files, log) = Default::default();
        world.edit(Change::Checked { gateway: 8, stamp, log_is_whole, log_saved, log_from, files, log });
        if restarts {
            world.start(0);
        }
        world.run_s(5.0);
        let read = world.read(0, Step::Window, World::span(10, 11)).unwrap();
        assert!(!read.is_empty() && read.iter().all(|window| window.stale != log_is_whole));
    }
}

#[test]
fn an_outage_is_off_though_its_period_has_a_loss() {
    let mut world = World::after(60.0);
    (0..2).for_each(|index| world.kill(index));
    world.catalogue.losses.push(Loss::new(ClusterTime(0), [(1, World::span(10, 11))]));
    world.now = world.now + Duration::from_secs(3600);
    (0..2).for_each(|index| world.start(index));
    world.run_s(40.0);
    assert_eq!(causes(&world, 0, Step::Window, World::span(100, 500)), [Off]);
}

#[test]
fn a_loss_without_an_end_is_not_shown_to_end_at_the_tentative_time_of_its_finding() {
    let mut world = World::after(20.0);
    let at = ClusterTime(world.window().start_ms() * 1000);
    world.catalogue.losses.push(Loss::new(at, [(1, at.window().minus(50)..Window::NEVER)]));
    world.catalogue.version += 1;
    world.run_s(2.0);
    let shown = world.view(0).copies.losses().remove(0);
    assert!(shown.until > at.ms() + 86_400_000 && shown.ranges == [[shown.from, shown.until]]);
}
