//! How restored coordinators get the roster back.

use std::sync::Arc;

use nordlicht_coordinator::Limits;
use nordlicht_core::message::admin::{AdminMessage, Order, Precondition, Refusal, Reply, Request, Row};
use nordlicht_core::message::recovery::ArchiveAnswer;
use nordlicht_core::roster::{Roll, SeatTable};
use nordlicht_core::token::{Errand, Token, TokenRole};
use nordlicht_core::{ClusterTime, Message, Outbox, Role, Roster};
use nordlicht_state::{Beginning, Command, State};
use nordlicht_wire::{SigningKey, Window};

use crate::enrolment::{enrol, stage};
use crate::missing::give_new_disk;
use crate::placement::gateway;
use crate::restores::Backup;
use crate::sealing::{archiving, catalogue, world};
use crate::world::{WALL_US, World};

const RESUME: Order = Order::EmergencyStop { stop: false };

/// Takes a backup, and then makes every kind of change. Returns the roster after that too.
fn changed_after_backup(world: &mut World) -> (Backup, Roster) {
    let backup = Backup::of(world);
    let rows = [
        Row::Move { device: 0, feeder: 3, region: None },
        Row::Revoke { device: 1 },
        Row::Revoke { device: 2 },
        Row::Enrol { device: 900_001, feeder: 12, region: Some(3) },
    ];
    enrol(world, &rows).unwrap();
    enrol(world, &[Row::Reinstate { device: 2, feeder: 5, region: None }]).unwrap();
    world.run(20_000);
    (backup, world.roster().clone())
}

fn assert_recovered(world: &World, roster: &Roster) {
    assert!(world.state.recovery().is_none() && !catalogue(world).doubts_roster(&(Window(0)..Window::NEVER)));
    assert_eq!(world.roster().feeders(), roster.feeders());
    assert_eq!(world.map().placements.len(), roster.feeders().len());
    let shown = world.members[&Role::Aggregator.node(0)].roster().unwrap();
    assert_eq!(shown.feeders(), roster.counts(true).feeders());
}

/// What an operator is told who gives the order with `--dir`.
fn reply_to(world: &mut World, order: Order, force: bool) -> Result<Reply, Refusal> {
    let errand = Some(Errand { path: "/".into(), ..Errand::default() });
    let (name, expires_ms) = ("Ingrid".into(), Some((WALL_US + world.now) / 1000 + 60_000));
    let token = Token { id: 1, name, role: TokenRole::Admin, expires_ms, errand, regions: Vec::new() };
    let token = token.mint(&SigningKey::from_bytes(&[1; 32])).unwrap();
    let (id, precondition) = (world.now << 8, Precondition { force, ..Precondition::default() });
    let (request, mut out) = (Request::Order(order), Outbox::default());
    out.send(
        Role::Coordinator.node(0),
        Message::Admin(AdminMessage::Request {
            id,
            token,
            request,
            precondition,
            arrived_by: Default::default(),
        }),
    );
    world.send(Role::Aggregator.node(0), out);
    world.run(3000);
    world.replies.pop().expect("a reply")
}

fn reply_to_enrolment(world: &mut World, force: bool) -> Result<Reply, Refusal> {
    let order = stage(world, world.now, &[Row::Enrol { device: 900_009, feeder: 3, region: None }]);
    reply_to(world, order, force)
}

#[test]
fn every_enrolment_outlasts_any_number_of_restores() {
    let mut world = world(3, Limits::default());
    let (backup, mut roster) = changed_after_backup(&mut world);
    for device in [900_002, 900_003] {
        backup.restore(&mut world, &[]);
        assert_recovered(&world, &roster);
        assert_eq!((world.roster().seat(1), world.map().settings.regions.len()), (None, 4));
        assert!(catalogue(&world).tenures(12)[0].windows.start < backup.after().start);
        enrol(&mut world, &[Row::Enrol { device, feeder: 12, region: None }]).unwrap();
        roster = world.roster().clone();
    }
}

#[test]
fn a_large_roster_comes_back_in_parts_though_the_leader_changes_and_its_source_dies() {
    let mut world = world(3, Limits::default());
    let backup = Backup::of(&mut world);
    let tables = world.roster().feeders().iter().zip(1..).map(|(roll, million)| {
        let (table, ids) =
            (roll.table().unwrap(), Vec::from_iter((0..40_000).map(|it| million * 1_000_000 + 3 * it)));
        roll.extended(table.changed(table.ids_with(&ids), &[], backup.after().start))
    });
    let roster = Arc::new(Roster::new(world.map().version + 1, tables.collect()));
    let all = [0, 1, 2].map(gateway);
    backup.restore(&mut world, &all);
    world.disks.values_mut().for_each(|disk| disk.roster = Some(roster.clone()));
    all.into_iter().for_each(|node| world.boot(node));
    let staged = |world: &World| world.state.recovery().unwrap().staged_of((gateway(0), roster.print()));
    while staged(&world) == 0 {
        world.run(20);
    }
    assert_eq!(staged(&world), 2);
    world.state = Arc::new(State::decode(&world.state.encode(Vec::new())).unwrap());
    world.kill(gateway(0));
    world.elect(Some(1));
    world.run(10_000);
    assert_recovered(&world, &roster);
}

#[test]
fn nothing_is_enrolled_sealed_or_resumed_unforced_while_two_gateways_are_unheard() {
    let mut world = world(4, Limits::default());
    let (backup, roster) = changed_after_backup(&mut world);
    backup.restore(&mut world, &[gateway(0), gateway(1)]);
    let cut_until = catalogue(&world).cut_until;
    world.run(120_000);
    assert!(catalogue(&world).cut_until == cut_until && catalogue(&world).doubts_roster(&backup.after()));
    let Err(Refusal::Unheard(why)) = reply_to_enrolment(&mut world, true) else { panic!() };
    assert!(why.contains("gateway:0, gateway:1"), "{why}");
    assert!(matches!(reply_to(&mut world, RESUME, false), Err(Refusal::NeedsForce(_))));
    reply_to(&mut world, RESUME, true).unwrap();
    assert!(!world.state.recovery().unwrap().is_forced, "the operator was told of no single witness");

    world.boot(gateway(1));
    world.run(5000);
    assert_recovered(&world, &roster);
}

#[test]
fn the_roster_of_a_single_gateway_is_taken_only_by_force() {
    let mut world = world(3, Limits::default());
    let (backup, roster) = changed_after_backup(&mut world);
    world.disks.retain(|index, _| *index == 2);
    backup.restore(&mut world, &[]);
    let Err(Refusal::NeedsForce(why)) = reply_to(&mut world, RESUME, false) else { panic!() };
    assert!(why.contains("only gateway:2") && world.roster().seat(1).is_some(), "{why}");
    reply_to(&mut world, RESUME, true).unwrap();
    assert_recovered(&world, &roster);
    assert!((0..13).all(|feeder| catalogue(&world).has_lost(feeder, &backup.after())), "the new feeder too");
}

#[test]
fn one_gateway_cannot_bring_revoked_devices_back_with_a_high_version() {
    let mut world = world(3, Limits::default());
    let old = Roster::new(u64::MAX, world.roster().feeders().to_vec());
    let (backup, _) = changed_after_backup(&mut world);
    world.disks.get_mut(&0).unwrap().roster = Some(old.into());
    backup.restore(&mut world, &[]);
    assert!(matches!(reply_to(&mut world, RESUME, false), Err(Refusal::NeedsForce(_))));
}

#[test]
fn a_roster_that_contradicts_the_backup_is_passed_over_whatever_its_version() {
    let mut world = world(4, Limits::default());
    let (backup, roster) = changed_after_backup(&mut world);
    let mut rolls = roster.feeders().to_vec();
    rolls[7] = Roll::new(rolls[7].region, SeatTable::default().changed((5..9000).collect(), &[], Window(0)));
    for index in [0, 1] {
        world.disks.get_mut(&index).unwrap().roster = Some(Roster::new(u64::MAX, rolls.clone()).into());
    }
    backup.restore(&mut world, &[]);
    assert_recovered(&world, &roster);
}

#[test]
fn beside_a_lost_disk_the_last_gateway_is_awaited() {
    let mut world = world(3, Limits::default());
    let old = world.disks[&0].roster.clone();
    let (backup, roster) = changed_after_backup(&mut world);
    world.disks.get_mut(&0).unwrap().roster = old;
    world.disks.remove(&1);
    backup.restore(&mut world, &[gateway(2)]);
    assert!(world.state.recovery().is_some());
    world.boot(gateway(2));
    world.run(5000);
    reply_to(&mut world, RESUME, true).unwrap();
    assert_recovered(&world, &roster);
}

#[test]
fn the_archive_must_answer_only_if_disks_were_lost() {
    for loses_disks in [false, true] {
        let mut world = world(3, archiving());
        let (backup, roster) = changed_after_backup(&mut world);
        (0..3).filter(|_| loses_disks).for_each(|index| give_new_disk(&mut world, index));
        world.archived_roster = ArchiveAnswer::Unreachable;
        backup.restore(&mut world, &[]);
        assert_eq!(world.state.recovery().is_some(), loses_disks);
        world.archived_roster = ArchiveAnswer::Has(roster.clone().into());
        world.run(3000);
        assert_recovered(&world, &roster);
    }
}

#[test]
fn without_any_roster_the_undone_time_stays_in_doubt_and_enrolments_need_force_until_the_resume() {
    let mut world = world(3, Limits::default());
    let (backup, _) = changed_after_backup(&mut world);
    world.disks.values_mut().for_each(|disk| disk.roster = None);
    backup.restore(&mut world, &[]);
    reply_to_enrolment(&mut world, true).unwrap();
    assert!(matches!(reply_to_enrolment(&mut world, false), Err(Refusal::NeedsForce(_))));
    reply_to(&mut world, RESUME, false).unwrap();
    reply_to_enrolment(&mut world, false).unwrap();
    // The gateways have rosters by the second restore, and their memos tell that those lack that time.
    for _ in 0..2 {
        let now = ClusterTime(WALL_US + world.now).window();
        assert!(catalogue(&world).doubts_roster(&backup.after()));
        assert!(!catalogue(&world).doubts_roster(&(now..Window::NEVER)));
        backup.restore(&mut world, &[]);
    }
}

#[test]
fn no_offer_vouches_for_the_readings_of_a_pair_that_has_saved_no_roster() {
    // The gateways whose folders have readings and no roster, those that are away, and whether a doubt stays.
    let cases: [(&[u16], &[u16], bool); 3] = [(&[0, 1], &[], true), (&[0], &[1], true), (&[0], &[], false)];
    for ((bare, away, stays), is_changed) in cases.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut world = world(4, Limits::default());
        let backup = if is_changed { changed_after_backup(&mut world).0 } else { Backup::of(&mut world) };
        world.run(20_000);
        world.saved_until = world.now;
        let roster = world.roster().clone();
        bare.iter().for_each(|index| world.disks.get_mut(index).unwrap().roster = None);
        backup.restore(&mut world, &Vec::from_iter(away.iter().copied().map(gateway)));
        assert!(world.state.recovery().is_none() && world.roster().feeders() == roster.feeders());
        assert_eq!(catalogue(&world).doubts_roster(&backup.after()), stays, "{bare:?}, {away:?}");
        assert_eq!(reply_to_enrolment(&mut world, false).is_err(), stays, "{bare:?}, {away:?}");
    }
}

#[test]
fn only_logs_that_go_beyond_the_backup_lift_the_marks_before_the_resume() {
    for has_outlived in [true, false] {
        let mut world = world(3, Limits::default());
        let (ends, backup) = (world.now, Backup::of(&mut world));
        world.run(20_000);
        world.saved_until = if has_outlived { world.now } else { ends };
        backup.restore(&mut world, &[]);
        let is_settled = |world: &World| catalogue(world).recalled.tells_of(&catalogue(world).undone()[0]);
        assert_eq!((catalogue(&world).awaits_roster(), is_settled(&world)), (false, has_outlived));
        reply_to(&mut world, RESUME, false).unwrap();
        assert!(is_settled(&world));
    }
}

/// The gateways' logs end with the first backup, so only the operator can settle either time.
#[test]
fn a_resume_also_settles_the_time_of_a_restore_that_the_backup_had_not_resumed() {
    for is_recovering in [true, false] {
        let mut world = world(3, Limits::default());
        let (ends, first) = (world.now, Backup::of(&mut world));
        world.run(20_000);
        world.saved_until = ends;
        let gateways = [0, 1, 2].map(gateway);
        first.restore(&mut world, if is_recovering { &gateways } else { &[] });
        assert_eq!(world.state.recovery().is_some(), is_recovering);
        let second = Backup::of(&mut world);
        gateways.into_iter().for_each(|node| world.boot(node));
        second.restore(&mut world, &[]);
        let settled = |world: &World| {
            Vec::from_iter(catalogue(world).undone().iter().map(|it| catalogue(world).recalled.tells_of(it)))
        };
        assert_eq!(settled(&world), [false; 2]);
        reply_to(&mut world, RESUME, false).unwrap();
        assert_eq!(settled(&world), [true; 2]);
    }
}

#[test]
fn gateways_that_run_through_the_noticing_of_a_rollback_are_heard_and_its_time_stays_marked() {
    let mut world = world(3, Limits::default());
    let (roster, shown) = (world.roster().clone(), world.map().version + 5000);
    world.commit(&Command::Begin(Beginning { shown, ..Beginning::at(ClusterTime(WALL_US + world.now)) }));
    assert!(world.state.recovery().is_some());
    world.run(5000);
    assert_recovered(&world, &roster);
    let catalogue = catalogue(&world);
    assert!(!catalogue.awaits_memos() && !catalogue.recalled.tells_of(&catalogue.undone()[0]));
}

fn is_unsure(world: &World) -> bool {
    catalogue(world).may_have_lost_roster()
}

/// The gateways' disks have the backup's roster, as if all had been down since.
fn unsaved_after_backup(world: &mut World) -> Backup {
    let old = world.disks[&0].roster.clone();
    let (backup, _) = changed_after_backup(world);
    world.disks.values_mut().for_each(|disk| (disk.roster, disk.memos) = (old.clone(), [].into()));
    world.saved_until = world.now;
    backup
}

#[test]
fn an_aggregators_memo_shows_that_an_unsaved_enrolment_is_undone_however_late_it_comes() {
    for late in [None, Some(Role::Aggregator.node(0))] {
        let mut world = world(3, Limits::default());
        let backup = unsaved_after_backup(&mut world);
        backup.restore(&mut world, late.as_slice());
        assert!(catalogue(&world).doubts_roster(&backup.after()));
        assert_eq!(world.state.awaits_folders(), late.is_some());
        late.into_iter().for_each(|node| world.boot(node));
        world.run(5000);
        assert!(world.state.recovery().is_none() && world.roster().seat(1).is_some());
        assert!(catalogue(&world).has_lost_roster());
        assert!(matches!(reply_to_enrolment(&mut world, false), Err(Refusal::NeedsForce(_))));
    }
}

/// Two gateways and the aggregator have lost their disks, and the third was down. A revocation and none look alike.
#[test]
fn without_two_gateways_disks_the_roster_is_unsure_until_the_resume() {
    for (is_changed, lost) in [(true, 2), (false, 2), (false, 1)] {
        let mut world = world(3, Limits::default());
        let backup = if is_changed { unsaved_after_backup(&mut world) } else { Backup::of(&mut world) };
        world.run(20_000);
        world.saved_until = world.now;
        world.aggregators_memos.clear();
        world.disks.retain(|index, _| *index >= lost);
        backup.restore(&mut world, &[]);
        assert!(world.state.recovery().is_none() && !catalogue(&world).doubts_roster(&backup.after()));
        assert_eq!(is_unsure(&world), lost == 2);
        reply_to(&mut world, RESUME, false).unwrap();
        assert!(!is_unsure(&world));
    }
}

/// The aggregator first answers with an outdated memo. The newest is on a gateway, or turns up after the resume.
#[test]
fn a_memo_counts_whichever_node_brings_it_and_whenever() {
    for is_on_gateway in [true, false] {
        let mut world = world(3, Limits::default());
        let outdated = world.aggregators_memos.clone();
        let backup = unsaved_after_backup(&mut world);
        let newest = std::mem::replace(&mut world.aggregators_memos, outdated);
        if is_on_gateway {
            world.disks.get_mut(&0).unwrap().memos = newest.clone();
        }
        backup.restore(&mut world, &[]);
        assert_eq!(catalogue(&world).has_lost_roster(), is_on_gateway);
        reply_to(&mut world, RESUME, false).unwrap();
        let rows = (0..9).map(|it| Row::Enrol { device: 900_100 + it, feeder: 3, region: None });
        enrol(&mut world, &Vec::from_iter(rows)).unwrap();

        world.kill(Role::Aggregator.node(0));
        world.run(5000);
        world.aggregators_memos = newest;
        world.boot(Role::Aggregator.node(0));
        world.run(5000);
        assert!(catalogue(&world).roster_lost_until().is_some(), "{is_on_gateway}");
    }
}

#[test]
fn a_gateway_is_awaited_while_the_memos_know_of_a_later_roster() {
    for is_disk_lost in [true, false] {
        let mut world = world(4, Limits::default());
        let old = world.disks[&0].roster.clone();
        let (backup, roster) = changed_after_backup(&mut world);
        (0..3).for_each(|index| world.disks.get_mut(&index).unwrap().roster = old.clone());
        if is_disk_lost {
            world.disks.remove(&2);
        }
        backup.restore(&mut world, &[gateway(3)]);
        let Err(Refusal::Unheard(why)) = reply_to_enrolment(&mut world, true) else { panic!() };
        assert!(why.contains("it waits for gateway:3"), "{why}");
        world.boot(gateway(3));
        world.run(5000);
        reply_to(&mut world, RESUME, true).unwrap();
        assert_recovered(&world, &roster);
    }
}

/// Only gateway 2 is left, with the first of two enrolments.
#[test]
fn the_resume_that_forces_a_recovery_lifts_no_doubt() {
    for keeps_memos in [true, false] {
        let mut world = world(3, Limits::default());
        let (backup, roster) = changed_after_backup(&mut world);
        enrol(&mut world, &[Row::Revoke { device: 5 }]).unwrap();
        world.run(3000);
        world.disks.retain(|index, _| *index == 2);
        world
            .disks
            .values_mut()
            .for_each(|disk| (disk.roster, disk.memos) = (Some(roster.clone().into()), [].into()));
        world.aggregators_memos.retain(|_, _| keeps_memos);
        backup.restore(&mut world, &[]);
        reply_to(&mut world, RESUME, true).unwrap();
        assert!(world.roster().seat(5).is_some() && catalogue(&world).roster_lost_until().is_some());
        assert!(matches!(reply_to_enrolment(&mut world, false), Err(Refusal::NeedsForce(_))));
    }
}

#[test]
fn a_gateway_that_only_the_leader_does_not_hear_counts_as_away() {
    let mut world = world(3, Limits::default());
    let (backup, roster) = changed_after_backup(&mut world);
    world.dead_link = Some((gateway(2), 0));
    backup.restore(&mut world, &[]);
    assert_recovered(&world, &roster);
}
