//! What restored coordinators learn from the gateways' memos.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use nordlicht_coordinator::Limits;
use nordlicht_core::catalogue::{ArchiveStock, Catalogue, Change, Edit, Loss, Miscount, settled_before};
use nordlicht_core::message::admin::{Order, Refusal, Reply, Row};
use nordlicht_core::message::sealed::SealedMessage;
use nordlicht_core::{ClusterTime, Message, NodeId, Outbox, Role};
use nordlicht_state::{Beginning, Command, Founding, Restore, State};
use nordlicht_wire::Window;

use crate::enrolment::{enrol, stage};
use crate::placement::gateway;
use crate::precedence::request_with;
use crate::sealing::{archiving, catalogue, is_removed, restore_tentatively, world};
use crate::world::{Devices, WALL_US, World, founding, info};

pub struct Backup {
    state: Arc<State>,
    ends: ClusterTime,
    last_index: u64,
}

impl Backup {
    pub fn of(world: &mut World) -> Self {
        let state = Arc::new(State::decode(&world.state.encode(Vec::new())).unwrap());
        let backup = Self { state, ends: ClusterTime(WALL_US + world.now), last_index: world.index };
        world.run(3000);
        backup
    }

    /// A moment of the undone time.
    pub fn after(&self) -> Range<Window> {
        self.ends.window().plus(50)..self.ends.window().plus(51)
    }

    /// The nodes that were running start again, but for those that are `late`.
    pub fn restore(&self, world: &mut World, late: &[NodeId]) {
        let members = Vec::from_iter(world.members.keys().copied().filter(|node| !late.contains(node)));
        (world.state, world.members, world.coordinators) = (self.state.clone(), [].into(), [].into());
        world.run(2000);
        (0..3).map(|index| Role::Coordinator.node(index)).chain(members).for_each(|node| world.boot(node));
        let found = Restore { ends: self.ends, last_index: self.last_index, coordinators: None };
        world.coordinators.values_mut().for_each(|it| it.start.restore = Some(found.clone()));
        world.run(10_000);
        assert!(world.map().settings.emergency_stop);
    }
}

fn add(world: &mut World, index: u16) {
    world.order(Order::AddNode { node: gateway(index), info: info(100 + index, index % 3) }).unwrap();
    world.boot(gateway(index));
    world.run(60_000);
}

/// One that runs hands everything on first.
fn remove(world: &mut World, index: u16) {
    world.order(Order::DrainNode { node: gateway(index) }).unwrap();
    let is_removed = (0..200).any(|_| {
        world.run(10_000);
        world.order(Order::RemoveNode { node: gateway(index) }).is_ok()
    });
    assert!(is_removed);
    world.kill(gateway(index));
    world.run(1000);
}

fn unknown(world: &World) -> Vec<u16> {
    catalogue(world).unknown_logs().map(|(gateway, _)| gateway).collect()
}

#[test]
fn nothing_is_sealed_after_a_restore_until_one_of_two_gateways_that_may_be_cut_off_is_back_or_removed() {
    for is_back in [true, false] {
        let mut world = world(6, Limits::default());
        let backup = Backup::of(&mut world);
        backup.restore(&mut world, &[gateway(1), gateway(4)]);
        let sealed_until = catalogue(&world).sealed_until();
        world.run(180_000);
        assert_eq!(catalogue(&world).sealed_until(), sealed_until);
        if is_back {
            let now = ClusterTime(WALL_US + world.now).window();
            world.boot(gateway(1));
            world.run(3000);
            assert!(catalogue(&world).untracked_logs(&(now.minus(1)..now)).eq([1]));
        } else {
            world.order(Order::DrainNode { node: gateway(1) }).unwrap();
            // Until then, no token gives orders while a gateway is unheard.
            world.order(Order::EmergencyStop { stop: false }).unwrap();
            assert!(!is_removed(&mut world, false));
            assert_eq!(catalogue(&world).sealed_until(), sealed_until);
            assert!(is_removed(&mut world, true));
        }
        world.run(10_000);
        assert!(catalogue(&world).sealed_until() > sealed_until.plus(600));
    }
}

#[test]
fn the_undone_time_is_in_doubt_while_one_log_is_gone_and_another_has_not_been_heard() {
    for (away, is_gone) in [(1, true), (3, true), (3, false)] {
        let mut world = world(4, Limits::default());
        let backup = Backup::of(&mut world);
        world.run(20_000);
        world.disks.retain(|it, _| *it != 0 || !is_gone);
        backup.restore(&mut world, &[gateway(away)]);
        let doubted =
            |world: &World| (0..12).filter(|it| catalogue(world).is_unvouched(*it, &backup.after())).count();
        assert_eq!(doubted(&world) == 12, is_gone, "gateway {away} is away");
        world.boot(gateway(away));
        world.run(10_000);
        assert_eq!((doubted(&world), catalogue(&world).losses.len()), (0, 0));
    }
}

#[test]
fn the_log_of_a_gateway_that_is_added_again_keeps_no_window_open_beyond_the_horizon() {
    let mut world = World::start(founding(4, 2, 12, 3));
    world.run(60_000);
    remove(&mut world, 1);
    add(&mut world, 1);
    for _ in 0..12 {
        world.run(60_000);
        let settled = settled_before(ClusterTime(WALL_US + world.now).window());
        assert!(!catalogue(&world).awaits(&(Window(0)..settled.minus(50))));
    }
}

#[test]
fn a_restore_that_undoes_nothing_doubts_nothing() {
    let mut world = world(3, Limits::default());
    add(&mut world, 3);
    remove(&mut world, 0);
    enrol(&mut world, &[Row::Move { device: 0, feeder: 3, region: None }]).unwrap();
    Backup::of(&mut world).restore(&mut world, &[]);
    let recalled = &catalogue(&world).recalled;
    assert_eq!(recalled.miscounts(&(Window(0)..Window::NEVER)).count(), 0);
    assert!(recalled.left.is_empty() && !recalled.has_archive);
    assert_eq!((unknown(&world), &catalogue(&world).losses), (vec![], &vec![]));
}

#[test]
fn gateways_that_were_added_since_are_awaited_and_their_loss_is_named() {
    for have_disks in [true, false] {
        let mut world = world(3, Limits::default());
        let backup = Backup::of(&mut world);
        [3, 4].into_iter().for_each(|index| add(&mut world, index));
        backup.restore(&mut world, &[gateway(3), gateway(4)]);
        world.run(25 * 60_000);
        assert_eq!(catalogue(&world).sites_of_unknown_logs(&backup.after()), ["site-0", "site-1"]);

        world.disks.retain(|index, _| have_disks || *index < 3);
        for index in [3, 4] {
            world.folders.entry(gateway(index)).or_default().is_chosen = !have_disks;
        }
        [3, 4].into_iter().for_each(|index| add(&mut world, index));
        assert_eq!(unknown(&world), [0u16; 0]);
        assert_eq!(catalogue(&world).has_lost(0, &backup.after()), !have_disks);
    }
}

#[test]
fn repeating_the_removal_of_a_pair_names_a_loss_only_if_there_was_one() {
    for was_drained in [true, false] {
        let mut world = world(3, Limits::default());
        let backup = Backup::of(&mut world);
        [3, 4].into_iter().for_each(|index| add(&mut world, index));
        if !was_drained {
            [0, 1].into_iter().for_each(|index| world.kill(gateway(index)));
        }
        [0, 1].into_iter().for_each(|index| remove(&mut world, index));
        let named = catalogue(&world).losses.clone();
        assert_eq!(named.is_empty(), was_drained);

        backup.restore(&mut world, &[gateway(3), gateway(4)]);
        [3, 4].into_iter().for_each(|index| add(&mut world, index));
        [0, 1].into_iter().for_each(|index| remove(&mut world, index));
        assert_eq!(catalogue(&world).losses.is_empty(), was_drained);
        for loss in named.iter().filter(|loss| !loss.sealed) {
            assert!(catalogue(&world).has_named(loss), "{loss:?}");
        }
    }
}

#[test]
fn the_memo_of_a_gateway_that_was_away_gives_way_to_a_later_one() {
    for late in [0, 1] {
        let mut world = world(3, Limits::default());
        let backup = Backup::of(&mut world);
        add(&mut world, 3);
        world.kill(gateway(0));
        remove(&mut world, 3);
        world.boot(gateway(0));
        world.aggregators_memos.clear();
        let late = if late == 0 { vec![gateway(0)] } else { vec![gateway(1), gateway(2)] };
        backup.restore(&mut world, &late);
        assert_eq!(unknown(&world).len(), late.len() - 1);
        late.into_iter().for_each(|node| world.boot(node));
        world.run(5000);
        assert_eq!(unknown(&world), [0u16; 0]);
    }
}

#[test]
fn a_loss_since_the_backup_stays_named_when_the_logs_no_longer_show_it() {
    let mut world = world(3, Limits::default());
    let backup = Backup::of(&mut world);
    world.run(20_000);
    world.disks.retain(|index, _| *index == 2);
    world.ailment = Box::new(|gateway, _, report| {
        let marks = report.log.found.iter_mut().chain([&mut report.log.saved]);
        marks.filter(|_| gateway < 2).for_each(|mark| mark.run = 7 << 32);
    });
    [0, 1].into_iter().for_each(|index| world.boot(gateway(index)));
    world.run(25 * 60_000);
    let lost =
        |world: &World| Vec::from_iter((0..12).filter(|it| catalogue(world).has_lost(*it, &backup.after())));
    let named = lost(&world);
    backup.restore(&mut world, &[]);
    assert!(!named.is_empty());
    assert_eq!(lost(&world), named);
}

#[test]
fn an_archive_that_neither_the_backup_nor_the_configs_know_leaves_its_time_in_doubt() {
    for was_added in [true, false] {
        let mut world = world(3, Limits::default());
        let backup = Backup::of(&mut world);
        if was_added {
            world.thresholds.limits = archiving();
            (0..3).for_each(|index| world.boot(Role::Coordinator.node(index)));
        }
        world.run(15 * 60_000);
        world.thresholds.limits = Limits::default();
        backup.restore(&mut world, &[]);
        assert_eq!(catalogue(&world).may_lack_files(&backup.after()), was_added);
    }
}

#[test]
fn an_enrolment_at_a_tentative_time_waits_for_the_gateways_and_doubts_what_it_may_change() {
    let mut world = world(3, Limits::default());
    restore_tentatively(&mut world, &[]);
    // New coordinators have heard one gateway.
    [0, 1].into_iter().for_each(|index| world.kill(gateway(index)));
    (0..3).for_each(|index| world.boot(Role::Coordinator.node(index)));
    world.run(3000);
    let order = stage(&mut world, 1, &[Row::Enrol { device: 900_000, feeder: 7, region: None }]);
    let give = |world: &mut World| world.order(order.clone());
    assert!(matches!(give(&mut world), Err(Refusal::Unheard(_))));

    world.boot(gateway(0));
    world.run(1000);
    let Ok(Reply::Enrolled { from, .. }) = give(&mut world) else { panic!() };
    assert!(from > ClusterTime(WALL_US + world.saved_until).window());
    world.devices = Devices::Running;
    world.run(2000);
    let all_time = Window(0)..Window::NEVER;
    let miscounts = Vec::from_iter(catalogue(&world).recalled.miscounts(&all_time));
    let [Miscount { windows, feeders, .. }] = miscounts[..] else { panic!() };
    assert!(windows.start == from && windows.end < Window::NEVER && *feeders == BTreeSet::from([7]));
}

#[test]
#[ignore = "known issue"]
fn known_tentative_enrolment_stays_stale() {
    let mut world = world(3, Limits::default());
    restore_tentatively(&mut world, &[]);
    enrol(&mut world, &[Row::Enrol { device: 900_000, feeder: 7, region: None }]).unwrap();
    world.devices = Devices::Running;
    world.run(2000);
    let (saved_until, stepped) = (ClusterTime(WALL_US + world.saved_until), ClusterTime(WALL_US + world.now));
    world.order(Order::EmergencyStop { stop: false }).unwrap();
    world.run(60_000);
    let all_time = Window(0)..Window::NEVER;
    let marks = Vec::from_iter(catalogue(&world).recalled.miscounts(&all_time));
    let is_of_outage = |it: &Range<Window>| saved_until.window() < it.start && it.end <= stepped.window();
    assert!(
        marks.iter().all(|it| is_of_outage(&it.windows) && it.feeders == [7].into()),
        "it has got worse: {marks:?}"
    );
    let windows = marks.iter().map(|it| it.windows.end.0.saturating_sub(it.windows.start.0)).sum::<u64>();
    assert!(
        windows == 0,
        "known issue: {windows} windows of the enrolled feeder stay stale, and none had a reading"
    );
}

#[test]
fn a_log_that_outlives_its_partner_at_a_restore_is_a_loss_if_it_goes_before_it_is_compared() {
    for is_compared in [true, false] {
        let mut world = world(4, Limits::default());
        let backup = Backup::of(&mut world);
        world.run(20_000);
        world.disks.remove(&0);
        world.ailment = Box::new(move |_, _, report| report.gathered.retain(|_| is_compared));
        backup.restore(&mut world, &[]);
        world.run(20_000);
        world.disks.remove(&1);
        world.boot(gateway(1));
        world.run(5000);
        let named = (0..12).filter(|it| catalogue(&world).has_lost(*it, &backup.after())).count();
        let apart = world.map().placements.iter().filter(|it| it.owner != 1 && it.copy != 1).count();
        assert!(if is_compared { named == 0 } else { named >= apart && apart > 0 }, "{named}");
    }
}

#[test]
fn the_loss_of_a_rebuild_ends_at_the_founding_though_the_operators_clock_was_ahead() {
    let (ends, ahead) = (ClusterTime(WALL_US - 600_000_000), ClusterTime(WALL_US + 3_600_000_000));
    let (windows, tenures) = (ends.window()..ahead.window(), Vec::new());
    let losses = vec![Loss { at: ahead, feeders: vec![0], windows, tenures, ..Loss::default() }];
    let archived = Some((Catalogue { losses, ..Catalogue::default() }, ends));
    let world = World::start(Arc::new(Founding { archived, ..Founding::clone(&founding(3, 2, 12, 3)) }));
    let is_lost = |at: ClusterTime| catalogue(&world).has_lost(0, &(at.window()..at.window().plus(1)));
    assert_eq!([ends, ClusterTime(WALL_US + world.now)].map(is_lost), [true, false]);
}

#[test]
fn the_loss_of_a_rebuild_reaches_up_to_the_founding_though_it_was_prepared_earlier() {
    let [ends, prepared, acked] = [600, 120, 1].map(|ago_s| ClusterTime(WALL_US - ago_s * 1_000_000));
    let losses = vec![Loss::new(prepared, [(0, ends.window()..prepared.window())])];
    let archived = Some((Catalogue { losses, ..Catalogue::default() }, ends));
    let world = World::start(Arc::new(Founding { archived, ..Founding::clone(&founding(3, 2, 12, 3)) }));
    let is_lost = |at: ClusterTime| catalogue(&world).has_lost(0, &(at.window()..at.window().plus(1)));
    assert_eq!([acked, ClusterTime(WALL_US + world.now)].map(is_lost), [true, false]);
}

#[test]
fn a_rebuilt_cluster_has_every_region_of_its_roster_though_its_settings_are_older() {
    let settings = founding(3, 2, 12, 2).settings.clone();
    let world = World::start(Arc::new(Founding { settings, ..Founding::clone(&founding(3, 2, 12, 3)) }));
    assert_eq!((world.map().settings.regions.len(), &world.map().owners(2).serving[..]), (3, &[0][..]));
}

#[test]
fn a_gateway_that_had_been_removed_by_force_still_counts_as_the_partner_of_one_that_is_lost_later() {
    let mut world = world(4, Limits::default());
    let backup = Backup::of(&mut world);
    [0, 1].into_iter().for_each(|index| world.kill(gateway(index)));
    remove(&mut world, 0);
    backup.restore(&mut world, &[]);
    remove(&mut world, 0);
    world.disks.remove(&1);
    world.boot(gateway(1));
    world.run(5000);
    assert!((0..12).all(|feeder| catalogue(&world).has_lost(feeder, &backup.after())));
}

#[test]
fn entries_from_before_the_memos_are_replayed_without_the_doubts_that_their_leader_never_ended() {
    for is_kept in [false, true] {
        let world = world(4, Limits::default());
        let (mut catalogue, at) = (catalogue(&world).clone(), ClusterTime(WALL_US + world.now));
        Arc::make_mut(&mut catalogue.recalled).is_kept = is_kept;
        catalogue.undo(at, at.window().plus(100), (0..4).map(|it| (it, format!("site-{it}"))).collect());
        for (gateway, log_is_whole) in [(0, false), (1, true)] {
            let (stamp, log_saved, log_from, files, log) = Default::default();
            let changes =
                vec![Change::Checked { gateway, stamp, log_is_whole, log_saved, log_from, files, log }];
            catalogue.apply(catalogue.version + 1, &Edit { basis: catalogue.version, at, changes });
        }
        assert_eq!(catalogue.unvouched.is_empty(), !is_kept);
    }
}

#[test]
fn the_memo_of_a_tentative_restore_brings_back_no_loss_once_that_is_dated() {
    let mut world = world(4, Limits::default());
    restore_tentatively(&mut world, &[0, 1]);
    world.devices = Devices::Running;
    world.run(5000);
    let named = catalogue(&world).losses.clone();
    world.boot(gateway(2));
    world.run(5000);
    assert_eq!(catalogue(&world).losses, named);
}

#[test]
fn the_memo_of_a_start_that_has_yet_to_notice_a_rollback_overrules_no_other() {
    let mut world = world(3, Limits::default());
    let backup = Backup::of(&mut world);
    [3, 4].into_iter().for_each(|index| add(&mut world, index));
    let nodes = Vec::from_iter(backup.state.cluster.as_ref().unwrap().map.nodes.keys().copied());
    (world.state, world.members, world.coordinators) = (backup.state.clone(), [].into(), [].into());
    world.run(2000);
    nodes.into_iter().for_each(|node| world.boot(node));
    world.run(10_000);
    let restore = Some(Restore { ends: backup.ends, last_index: u64::MAX, coordinators: None });
    world.commit(&Command::Begin(Beginning { restore, ..Beginning::at(ClusterTime(WALL_US + world.now)) }));
    for _ in 0..2 {
        world.run(5000);
        assert_eq!(unknown(&world), [3, 4]);
        world.boot(gateway(0));
    }
}

#[test]
fn the_end_of_a_tentative_time_stretches_no_loss_that_was_told_with_its_dates() {
    let mut world = world(3, Limits::default());
    let at = ClusterTime(WALL_US + world.now + 1_000_000);
    restore_tentatively(&mut world, &[]);
    let windows = at.window().minus(100)..at.window();
    let losses = vec![Loss { at, feeders: vec![0], windows, ..Loss::default() }];
    let changes = vec![Change::Audited(ArchiveStock { losses: losses.clone(), ..ArchiveStock::default() })];
    world.commit(&Command::Catalogue(Edit { basis: catalogue(&world).version, at, changes }));
    world.devices = Devices::Running;
    world.run(2000);
    assert_eq!(catalogue(&world).losses, losses);
}

#[test]
fn a_leader_without_the_file_of_a_rebuild_founds_nothing_while_another_has_had_it() {
    let mut world = World::start(founding(3, 2, 12, 3));
    (world.state, world.members, world.coordinators, world.marks) = Default::default();
    [0, 1].into_iter().for_each(|index| world.boot(Role::Coordinator.node(index)));
    Arc::make_mut(&mut world.founding).archived = Some((Catalogue::default(), ClusterTime(WALL_US)));
    world.boot(Role::Coordinator.node(2));
    world.run(3000);
    world.kill(Role::Coordinator.node(2));
    world.run(3000);
    assert!(world.state.cluster.is_none());
    world.boot(Role::Coordinator.node(0));
    world.run(3000);
    assert!(world.map().settings.emergency_stop);
}

#[test]
fn the_archive_shows_a_rollback_of_every_server_and_no_power_cut() {
    for is_rolled_back in [true, false] {
        let mut world = world(3, Limits::default());
        let snapshot = world.state.clone();
        world.order(Order::Arm { region: None, armed: false }).unwrap();
        let (archived, nodes) =
            (world.map().settings.version, Vec::from_iter(world.map().nodes.keys().copied()));
        (world.members, world.coordinators) = Default::default();
        world.state = if is_rolled_back { snapshot } else { world.state.clone() };
        world.run(2000);
        nodes.into_iter().for_each(|node| world.boot(node));
        world.run(5000);
        assert!(!world.map().settings.emergency_stop);
        // An aggregator goes on saying it after the operator has resumed.
        for is_stopped in [is_rolled_back, false] {
            let mut out = Outbox::default();
            out.send(Role::Coordinator.node(1), Message::Sealed(SealedMessage::ArchiveHad(archived)));
            world.send(Role::Aggregator.node(0), out);
            world.run(1000);
            assert_eq!(world.map().settings.restored_to.is_some(), is_stopped);
            world.order(Order::EmergencyStop { stop: false }).unwrap();
        }
    }
}

#[test]
fn a_disk_that_is_new_since_the_backup_counts_as_whole_only_if_it_was_refilled() {
    for was_refilled in [false, true] {
        let mut world = world(3, Limits::default());
        let backup = Backup::of(&mut world);
        world.run(60_000);
        world.members.retain(|node, _| was_refilled || *node != gateway(1));
        world.disks.remove(&0);
        world.ailment = Box::new(|gateway, _, report| {
            let marks = report.log.found.iter_mut().chain([&mut report.log.saved]);
            marks.filter(|_| gateway == 0).for_each(|mark| mark.run = 7 << 32);
        });
        world.boot(gateway(0));
        world.run(13 * 60_000);
        backup.restore(&mut world, &[gateway(1)]);
        remove(&mut world, 1);
        assert_eq!((0..12).any(|feeder| catalogue(&world).has_lost(feeder, &backup.after())), !was_refilled);
    }
}

#[test]
fn two_disks_that_were_replaced_since_the_backup_are_a_loss_only_if_they_were_one_before_the_restore() {
    for together in [false, true] {
        let mut world = world(3, Limits::default());
        let backup = Backup::of(&mut world);
        world.run(60_000);
        for last in 0..2 {
            world.disks.remove(&last);
            world.ailment = Box::new(move |gateway, _, report| {
                let marks = report.log.found.iter_mut().chain([&mut report.log.saved]);
                marks.filter(|_| gateway <= last).for_each(|mark| mark.run = (7 + u64::from(gateway)) << 32);
            });
            world.boot(gateway(last));
            // So its repair doesn't end.
            world.disks.get_mut(&last).unwrap().cannot_tidy = true;
            world.run(if together && last == 0 { 0 } else { 60_000 });
        }
        let has_lost =
            |world: &World| (0..12).any(|feeder| catalogue(world).has_lost(feeder, &backup.after()));
        assert_eq!(has_lost(&world), together);
        backup.restore(&mut world, &[]);
        assert_eq!(has_lost(&world), together);
    }
}

#[test]
fn a_token_that_was_revoked_after_the_backup_gives_no_order_before_or_after_the_gateways_start() {
    for is_revoked in [true, false] {
        let mut world = world(3, Limits::default());
        let backup = Backup::of(&mut world);
        // Only gateway 2 is left to tell of it.
        world.kill(gateway(0));
        world.order(Order::RevokeToken { id: if is_revoked { 1 } else { 2 } }).unwrap();
        world.run(1000);
        world.disks.remove(&1);
        world.aggregators_memos.clear();
        backup.restore(&mut world, &[0, 1, 2].map(gateway));
        let give = |world: &mut World| {
            request_with(world, Order::DefaultLimit { w_per_device: 7 }, false);
            world.run(1000);
            world.replies.pop().unwrap()
        };
        for index in 0..3 {
            assert!(matches!(give(&mut world), Err(Refusal::Unheard(_))));
            world.boot(gateway(index));
            world.run(3000);
        }
        let reply = give(&mut world);
        assert_eq!(
            [matches!(reply, Err(Refusal::Unauthenticated(_))), reply.is_ok()],
            [is_revoked, !is_revoked]
        );
    }
}

#[test]
fn a_disk_that_was_lost_at_one_restore_and_refilled_makes_no_loss_at_the_next() {
    let mut world = world(3, Limits::default());
    for lost in [0, 1] {
        let backup = Backup::of(&mut world);
        world.disks.remove(&lost);
        backup.restore(&mut world, &[]);
        world.order(Order::EmergencyStop { stop: false }).unwrap();
        world.run(30_000);
    }
    assert_eq!((catalogue(&world).undone().len(), &catalogue(&world).losses[..]), (2, &[][..]));
}
