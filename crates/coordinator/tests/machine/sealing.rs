//! Sealing and the keeping of sealed files, after a restore and among gateways that ail.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use nordlicht_coordinator::{Limits, Thresholds};
use nordlicht_core::catalogue::{ARCHIVE, Catalogue, File, FileId, Inheritance, Tenure, settled_before};
use nordlicht_core::message::admin::{Order, Reply, Row};
use nordlicht_core::ranges::overlap;
use nordlicht_core::{ClusterTime, Placement, Role};
use nordlicht_state::{Command, Founding, Restore, State};
use nordlicht_wire::{HORIZON_WINDOWS, Window};

use crate::disk::Disk;
use crate::placement::gateway;
use crate::precedence::request_with;
use crate::world::{Devices, WALL_US, World, founding};

const MINUTE_MS: u64 = 60_000;

/// Periods are a minute long, and the first is sealed after 12.
pub fn world(gateways: u16, limits: Limits) -> World {
    let thresholds = Thresholds { period_windows: 300, limits, repair_after: Duration::from_secs(30) };
    let mut world = World::start_with(founding(gateways, 2, 12, 3), thresholds);
    world.devices = Devices::Running;
    world.run(13 * MINUTE_MS);
    world
}

pub fn archiving() -> Limits {
    Limits { archive_after: Some(Duration::ZERO), ..Limits::default() }
}

pub fn catalogue(world: &World) -> &Catalogue {
    &world.state.cluster.as_ref().unwrap().catalogue
}

fn disk(world: &mut World, index: u16) -> &mut Disk {
    world.disks.get_mut(&index).unwrap()
}

fn restore(world: &mut World, backup: Arc<State>) {
    let nodes = Vec::from_iter(world.map().nodes.keys().copied());
    nodes.iter().for_each(|node| world.kill(*node));
    if backup.cluster.is_none() {
        world.marks = Default::default();
    }
    world.state = backup;
    nodes.iter().for_each(|node| world.boot(*node));
}

#[test]
fn a_feeder_that_a_log_has_and_the_map_lacks_is_sealed_too() {
    let mut world = world(3, Limits::default());
    [0, 2].into_iter().for_each(|index| _ = disk(&mut world, index).feeders.insert(40));
    let from = catalogue(&world).sealed_until();
    world.run(2 * MINUTE_MS);
    let periods = Vec::from_iter(catalogue(&world).periods.range(from..).map(|(_, period)| period));
    let has_it = |file: &File| file.has_feeder(40) && file.holders == [0, 2];
    assert!(!periods.is_empty() && periods.iter().all(|period| period.files.iter().any(has_it)));
}

#[test]
fn no_file_is_sealed_of_time_that_the_logs_were_trimmed_for() {
    let mut world = world(3, archiving());
    let (backup, from) = (world.state.clone(), catalogue(&world).sealed_until());
    world.run(2 * MINUTE_MS + 30_000);
    let archived = from..catalogue(&world).sealed_until();
    assert!(!archived.is_empty() && world.disks.values().all(|disk| disk.files.is_empty()));
    restore(&mut world, backup);
    world.run(2 * MINUTE_MS);
    assert!(catalogue(&world).sealed_until() > archived.end);
    assert_eq!(catalogue(&world).files_in(&archived).count(), 0, "they would shut out the archive's");
}

#[test]
fn what_retention_has_deleted_since_a_backup_is_no_loss() {
    let mut world = world(3, Limits { bytes: Some(10_000), ..Limits::default() });
    let (backup, first) = (world.state.clone(), catalogue(&world).files().next().unwrap().id);
    world.run(5 * MINUTE_MS);
    assert!(world.disks.values().all(|disk| !disk.files.contains(&first)));
    restore(&mut world, backup);
    for _ in 0..200 {
        world.run(50);
        assert!(catalogue(&world).losses.iter().all(|loss| !loss.sealed));
    }
    assert!(catalogue(&world).kept_from >= first.until);
}

#[test]
fn the_disk_of_a_cluster_with_a_shorter_retention_makes_nothing_expire() {
    let mut other = world(3, Limits { bytes: Some(10_000), ..Limits::default() });
    let mut world = world(3, Limits::default());
    [&mut world, &mut other].into_iter().for_each(|it| it.run(5 * MINUTE_MS));
    let mut foreign = other.disks.remove(&0).unwrap();
    foreign.files.clear();
    assert!(foreign.kept_from > catalogue(&world).kept_from);
    world.disks.insert(0, foreign);
    world.ailment = Box::new(|index, _, report| {
        let marks = report.log.found.iter_mut().chain([&mut report.log.saved]);
        marks.filter(|_| index == 0).for_each(|it| it.run = 7 << 32);
    });
    let before = catalogue(&world).kept_from;
    // The scripted disk keeps its note, so the second start has it on a log that is known.
    for _ in 0..2 {
        world.boot(gateway(0));
        world.run(MINUTE_MS);
        assert_eq!(catalogue(&world).kept_from, before);
    }
}

#[test]
fn a_supplement_gives_up_no_copy_that_is_the_only_one_in_its_site() {
    let mut world = world(4, Limits::default());
    let from = catalogue(&world).sealed_until();
    [1, 2].into_iter().for_each(|index| world.kill(gateway(index)));
    world.run(2 * MINUTE_MS);
    world.boot(gateway(1));
    let mut fetched = BTreeSet::new();
    for _ in 0..300 {
        world.run(100);
        let own = catalogue(&world).files().filter(|it| it.id.from >= from && it.holders.contains(&1));
        let own = BTreeSet::from_iter(own.map(|it| it.id));
        assert!(own.is_superset(&fetched), "gateways 0 and 3 share a site");
        fetched = own;
    }
    assert!(!fetched.is_empty());
}

#[test]
fn no_single_gateway_or_link_stops_sealing_and_the_gateway_catches_up_afterwards() {
    type Ailment = fn(&mut World, bool);
    let ailments: [Ailment; 3] = [
        |world, ails| disk(world, 0).cannot_tidy = ails,
        |world, ails| disk(world, 0).cannot_seal = ails,
        |world, ails| {
            for (one, other) in [(0, 2), (2, 0)] {
                disk(world, one).cut_from = Vec::from_iter(ails.then_some(other));
            }
        },
    ];
    for (number, ailment) in ailments.into_iter().enumerate() {
        for gateways in [3, 4] {
            let mut world = world(gateways, Limits::default());
            let before = catalogue(&world).sealed_until();
            ailment(&mut world, true);
            world.run(5 * MINUTE_MS);
            assert!(
                catalogue(&world).sealed_until() >= before.plus(4 * 300),
                "ailment {number} of {gateways}"
            );
            ailment(&mut world, false);
            world.run(MINUTE_MS);
            let catalogue = catalogue(&world);
            let has_caught_up = |index| catalogue.trimmable(index) >= catalogue.sealed_until().minus(300);
            assert!((0..gateways).all(has_caught_up), "ailment {number} of {gateways}");
        }
    }
}

#[test]
fn a_supplement_takes_an_archived_file_from_a_gateway_that_still_has_it() {
    let mut world = world(3, Limits { archive_after: Some(Duration::from_secs(3600)), ..Limits::default() });
    world.kill(gateway(0));
    world.run(3 * MINUTE_MS + 30_000);
    let missed = catalogue(&world).sealed_until();
    assert!(catalogue(&world).files().all(File::is_archived) && !catalogue(&world).awaited.is_empty());
    // The scripted disk panics if it is to read the archive.
    world.boot(gateway(0));
    world.run(20_000);
    assert!(catalogue(&world).trimmable(0) >= missed && catalogue(&world).awaited.is_empty());
}

#[test]
fn no_copy_is_deleted_for_one_that_has_rotted_unseen() {
    let mut world = world(3, Limits::default());
    world.kill(gateway(0));
    world.run(MINUTE_MS);
    let rotten = disk(&mut world, 0).files.clone();
    assert!(!rotten.is_empty());
    disk(&mut world, 0).rotten = rotten.clone();
    // The fullest holder is the first to give a copy up.
    disk(&mut world, 1).is_full = true;
    world.boot(gateway(0));
    for _ in 0..200 {
        world.run(100);
        let is_sound = |disk: &&Disk, id: &FileId| disk.files.contains(id) && !disk.rotten.contains(id);
        assert!(rotten.iter().all(|id| world.disks.values().filter(|disk| is_sound(disk, id)).count() >= 2));
    }
}

#[test]
fn no_file_leaves_the_gateways_before_the_manifest_has_it_and_its_object_is_read_again() {
    let mut world = world(3, archiving());
    let from = catalogue(&world).sealed_until();
    world.keeps_records = false;
    world.run(3 * MINUTE_MS + 30_000);
    let files = Vec::from_iter(catalogue(&world).files().filter(|file| file.id.from >= from).cloned());
    assert!(!files.is_empty() && files.iter().all(|file| file.is_archived() && file.holders.len() == 3));
    world.disks.values_mut().for_each(|disk| disk.checked.clear());
    world.keeps_records = true;
    world.run(5000);
    let checked = BTreeSet::from_iter(world.disks.values().flat_map(|disk| &disk.checked));
    let has_left = |id| checked.contains(&id) && catalogue(&world).file(id).unwrap().holders == [ARCHIVE];
    assert!(files.iter().all(|file| has_left(file.id)));
}

#[test]
fn the_last_gateway_that_has_an_archived_file_hands_it_on_before_it_is_removed() {
    let mut world =
        world(4, Limits { archive_after: Some(Duration::from_secs(86_400)), ..Limits::default() });
    let file =
        catalogue(&world).files().find(|it| it.is_archived() && it.holders.contains(&1)).unwrap().clone();
    let others = Vec::from_iter((0..4).filter(|it| !file.holders.contains(it)));
    others.iter().for_each(|it| disk(&mut world, *it).is_full = true);
    world.run(1000);
    file.holders[..2].iter().for_each(|it| _ = world.order(Order::DrainNode { node: gateway(*it) }).unwrap());
    assert!(!(0..20).any(|it| is_removed(&mut world, it % 2 == 0)));
    others.iter().for_each(|it| disk(&mut world, *it).is_full = false);
    assert!((0..20).any(|_| is_removed(&mut world, false)));
    assert_eq!(others.iter().filter(|it| world.disks[it].files.contains(&file.id)).count(), 1);
}

#[test]
fn a_removal_does_not_wait_for_the_other_holder_of_an_archived_file_to_return() {
    let limits = Limits { archive_after: Some(Duration::from_secs(86_400)), ..Limits::default() };
    let thresholds = Thresholds { period_windows: 300, limits, ..Thresholds::default() };
    let mut world = World::start_with(founding(4, 2, 12, 3), thresholds);
    world.devices = Devices::Running;
    world.run(13 * MINUTE_MS);
    let file =
        catalogue(&world).files().find(|it| it.is_archived() && it.holders.contains(&1)).unwrap().clone();
    let other = *file.holders.iter().find(|it| **it != 1).unwrap();
    world.kill(gateway(other));
    world.run(5000);
    world.order(Order::DrainNode { node: gateway(1) }).unwrap();
    assert!((0..12).any(|_| is_removed(&mut world, false)));
    assert!(world.disks.iter().any(|(it, disk)| !file.holders.contains(it) && disk.files.contains(&file.id)));
}

#[test]
fn the_other_holder_uploads_for_a_gateway_that_cannot_reach_the_store() {
    let mut world = world(3, archiving());
    disk(&mut world, 0).archive_is_down = true;
    world.run(3 * MINUTE_MS + 30_000);
    assert!(catalogue(&world).files().all(|file| file.holders == [ARCHIVE]));
}

#[test]
fn a_file_with_only_damaged_copies_is_mended_or_else_costs_one_block() {
    for can_mend in [true, false] {
        let mut world = world(3, Limits::default());
        let file = catalogue(&world).files().next().unwrap().clone();
        for holder in &file.holders {
            let disk = disk(&mut world, *holder);
            disk.set_aside(file.id);
            disk.can_mend = can_mend;
        }
        world.run(20_000);
        let catalogue = catalogue(&world);
        let lost = Vec::from_iter(catalogue.losses.iter().map(|it| (it.feeders.clone(), it.windows.clone())));
        assert_eq!(
            lost,
            Vec::from_iter((!can_mend).then_some((vec![0], file.id.from..file.id.from.plus(50))))
        );
        assert!(catalogue.holders(0, &file.id.windows()).all(|holders| holders.len() == 2));
    }
}

#[test]
fn a_damaged_copy_that_returns_after_a_salvage_still_mends_the_file() {
    let mut world = world(3, Limits::default());
    let file = catalogue(&world).files().next().unwrap().clone();
    file.holders.iter().for_each(|holder| disk(&mut world, *holder).set_aside(file.id));
    world.run(800);
    let away = crate::placement::gateway(file.holders[0]);
    world.kill(away);
    world.run(MINUTE_MS);
    assert!(catalogue(&world).damage.salvaged.contains_key(&file.id));
    file.holders.iter().for_each(|holder| disk(&mut world, *holder).can_mend = true);
    world.boot(away);
    world.run(20_000);
    assert_eq!(catalogue(&world).losses, []);
}

#[test]
fn a_copy_that_could_not_be_read_is_tried_again() {
    let mut world = world(3, Limits::default());
    let file = catalogue(&world).files().next().unwrap().clone();
    file.holders.iter().for_each(|holder| disk(&mut world, *holder).set_aside(file.id));
    world.run(30_000);
    assert!(catalogue(&world).damage.salvaged.contains_key(&file.id));
    file.holders.iter().for_each(|holder| disk(&mut world, *holder).can_mend = true);
    world.run(MINUTE_MS);
    assert_eq!(catalogue(&world).losses, []);
}

#[test]
fn a_salvage_that_the_catalogue_has_forgotten_narrows_the_loss_again_without_another_file() {
    let mut world = world(3, Limits::default());
    let file = catalogue(&world).files().next().unwrap().clone();
    for can_mend in [false, true, false] {
        for holder in &file.holders {
            let disk = disk(&mut world, *holder);
            disk.can_mend = can_mend;
            if !can_mend {
                disk.set_aside(file.id);
            }
        }
        world.run(MINUTE_MS);
        let lost = Vec::from_iter(catalogue(&world).losses.iter().map(|it| it.windows.end));
        assert_eq!(lost, Vec::from_iter((!can_mend).then_some(file.id.from.plus(50))));
    }
    assert_eq!(
        catalogue(&world).files_in(&file.id.windows()).filter(|it| it.feeders == file.feeders).count(),
        2
    );
}

#[test]
fn a_copy_that_returns_with_only_some_of_the_lost_blocks_narrows_the_loss_once() {
    let mut world = world(3, Limits::default());
    let file = catalogue(&world).files().next().unwrap().clone();
    let set =
        |world: &mut World, spans| file.holders.iter().for_each(|it| disk(world, *it).more_bad_spans = spans);
    let lost = |world: &World| Vec::from_iter(catalogue(world).losses.iter().map(|it| it.windows.end));
    set(&mut world, 2);
    file.holders.iter().for_each(|holder| disk(&mut world, *holder).set_aside(file.id));
    world.run(800);
    for spans in [3, 1, 1] {
        world.kill(gateway(file.holders[0]));
        world.run(MINUTE_MS);
        assert_eq!(lost(&world), [file.id.from.plus(50 * spans)]);
        set(&mut world, 0);
        world.boot(gateway(file.holders[0]));
        world.run(20_000);
    }
    assert_eq!(
        catalogue(&world).files_in(&file.id.windows()).filter(|it| it.has_feeder(file.feeders[0])).count(),
        3
    );
}

#[test]
fn a_supplement_gives_up_no_copy_for_one_that_has_rotted_unseen() {
    let mut world = world(3, Limits::default());
    let from = catalogue(&world).sealed_until();
    world.kill(gateway(0));
    world.run(2 * MINUTE_MS);
    let rotten = BTreeSet::from_iter(disk(&mut world, 1).files.iter().copied().filter(|it| it.from >= from));
    disk(&mut world, 1).rotten = rotten.clone();
    disk(&mut world, 1).is_slow = true;
    world.boot(gateway(0));
    world.run(30_000);
    let fetched = Vec::from_iter(rotten.iter().filter(|id| {
        catalogue(&world).file(**id).unwrap().has_feeder(*world.disks[&0].feeders.first().unwrap())
    }));
    let is_sound = |disk: &&Disk, id: &FileId| disk.files.contains(id) && !disk.rotten.contains(id);
    assert!(!fetched.is_empty());
    assert!(fetched.iter().all(|id| world.disks.values().filter(|disk| is_sound(disk, id)).count() == 2));
}

#[test]
fn a_supplement_ends_up_with_the_holders_of_the_file_that_it_adds_to() {
    let mut world = world(6, Limits::default());
    disk(&mut world, 0).has_more = true;
    for away in [0, 1, 2, 3] {
        world.kill(gateway(away));
        world.run(2 * MINUTE_MS);
        world.boot(gateway(away));
        world.run(40_000);
        let catalogue = catalogue(&world);
        assert!(catalogue.periods.values().any(|period| period.is_supplemented()));
        for (period, feeder) in
            catalogue.periods.values().flat_map(|it| (0..12).map(move |feeder| (it, feeder)))
        {
            let sets = BTreeSet::from_iter(catalogue.holders(feeder, &period.windows()));
            assert!(sets.len() == 1 && sets.iter().all(|it| it.len() == 2), "{sets:?} after {away}");
        }
    }
}

#[test]
fn a_supplement_of_some_feeders_stays_with_a_file_that_is_salvaged_later() {
    let mut world = world(6, Limits::default());
    world.kill(gateway(0));
    world.run(2 * MINUTE_MS);
    let is_late = |it: &&File| it.feeders.len() > 1 && it.id.until == catalogue(&world).sealed_until();
    let file = catalogue(&world).files().find(is_late).unwrap().clone();
    (disk(&mut world, 0).feeders, disk(&mut world, 0).has_more) = (BTreeSet::from([file.feeders[1]]), true);
    world.boot(gateway(0));
    world.run(40_000);
    for holder in catalogue(&world).file(file.id).unwrap().holders.clone() {
        disk(&mut world, holder).set_aside(file.id);
    }
    world.run(MINUTE_MS);
    let sets =
        Vec::from_iter(catalogue(&world).holders(file.feeders[1], &file.id.windows()).map(<[u16]>::to_vec));
    assert!(sets.len() == 2 && sets[0] == sets[1], "{sets:?}");
}

#[test]
fn new_coordinators_count_on_every_old_log_until_its_time_is_sealed() {
    let mut world = world(3, Limits::default());
    let before = catalogue(&world).sealed_until()..catalogue(&world).sealed_until().plus(3000);
    assert_eq!(catalogue(&world).untracked_logs(&before).count(), 0);
    restore(&mut world, Arc::default());
    world.run(5000);
    assert_eq!(Vec::from_iter(catalogue(&world).untracked_logs(&before)), [0, 1, 2]);
    assert!(catalogue(&world).awaits(&before));
    world.run(13 * MINUTE_MS);
    assert_eq!(catalogue(&world).untracked, Default::default());
}

#[test]
fn time_that_a_pair_in_one_site_has_held_is_sealed_in_two() {
    let mut world = world(4, Limits::default());
    world.ailment = Box::new(|index, _, report| report.disk_failed = index % 3 != 0);
    world.run(12 * MINUTE_MS);
    world.ailment = Box::new(|_, _, _| {});
    world.run(2000);
    let (from, mut files) = (catalogue(&world).sealed_until(), 0);
    for _ in 0..1200 {
        world.run(100);
        let periods = catalogue(&world).periods.range(from..);
        files = periods.flat_map(|(_, it)| &it.files).inspect(|it| assert_ne!(it.holders, [0, 3])).count();
    }
    assert!(files > 0);
}

#[test]
fn the_first_holders_answer_for_the_backlog_of_devices_that_ran_before_the_founding() {
    let world = World::start(founding(3, 2, 12, 3));
    let oldest = catalogue(&world).founded.window().minus(HORIZON_WINDOWS);
    assert_eq!(catalogue(&world).holders(0, &(oldest..oldest.plus(1))).count(), 1);
}

#[test]
fn two_logs_that_are_lost_with_the_coordinators_may_have_had_any_feeder_even_in_one_site() {
    for lost in [[0, 1], [0, 3]] {
        let mut world = world(4, Limits::default());
        let (backup, ends) = (world.state.clone(), ClusterTime(WALL_US + world.now));
        world.run(MINUTE_MS);
        let disks = lost.map(|index| world.disks.remove(&index).unwrap());
        restore(&mut world, backup);
        let found = Restore { ends, last_index: u64::MAX, coordinators: None };
        world.coordinators.values_mut().for_each(|it| it.start.restore = Some(found.clone()));
        world.run(20_000);
        let undone = ends.window()..ends.window().plus(1);
        let named = |world: &World| (0..12).filter(|it| catalogue(world).has_lost(*it, &undone)).count();
        assert_eq!(named(&world), 12);

        let [disk, _] = disks;
        world.disks.insert(lost[0], disk);
        world.boot(gateway(lost[0]));
        world.run(5000);
        assert_eq!(named(&world), 0);
    }
}

#[test]
fn a_rebuilt_cluster_uploads_nothing_before_it_has_written_a_manifest() {
    let inherited = Some(Inheritance { of: ClusterTime(1), until: Window(0) });
    let archived = Some((Catalogue { inherited, ..Catalogue::default() }, ClusterTime(WALL_US)));
    let founding = Arc::new(Founding { archived, ..Founding::clone(&founding(3, 2, 12, 3)) });
    let mut world = World::start_with(
        founding,
        Thresholds { period_windows: 300, limits: archiving(), ..Default::default() },
    );
    world.keeps_records = false;
    world.run(13 * MINUTE_MS);
    assert!(catalogue(&world).files().count() > 0 && !catalogue(&world).files().any(File::is_archived));
    world.keeps_records = true;
    world.run(5000);
    assert!(catalogue(&world).files().any(File::is_archived));
}

/// Restores a backup of 20 minutes ago, with its time, and starts the coordinators well before the others.
pub fn restore_tentatively(world: &mut World, lost: &[u16]) {
    let (backup, marks, ends) = (world.state.clone(), world.marks, ClusterTime(WALL_US + world.now));
    world.run(20 * MINUTE_MS);
    let nodes = Vec::from_iter(world.map().nodes.keys().copied());
    nodes.iter().for_each(|node| world.kill(*node));
    lost.iter().for_each(|index| _ = world.disks.remove(index));
    (world.state, world.marks, world.devices, world.saved_until) =
        (backup, marks, Devices::Silent, world.now);
    let (first, others): (Vec<_>, Vec<_>) = nodes.into_iter().partition(|it| it.role == Role::Coordinator);
    first.into_iter().for_each(|node| world.boot(node));
    let found = Restore { ends, last_index: 0, coordinators: None };
    world.coordinators.values_mut().for_each(|it| it.start.restore = Some(found.clone()));
    world.run(8000);
    others.into_iter().for_each(|node| world.boot(node));
    world.run(5000);
    assert!(world.state.history.tentative_since.is_some() && world.map().settings.emergency_stop);
}

#[test]
fn a_restore_at_a_tentative_time_reaches_up_to_the_true_time_once_that_is_known() {
    let mut world = world(4, Limits::default());
    restore_tentatively(&mut world, &[0, 1]);
    let (last, stops) = (ClusterTime(WALL_US + world.saved_until), world.state.audit.len());
    world.devices = Devices::Running;
    world.run(2000);
    assert!((0..12).all(|feeder| catalogue(&world).has_lost(feeder, &(last.window()..Window::NEVER))));
    let now = ClusterTime(WALL_US + world.now).window();
    assert!(catalogue(&world).losses.iter().all(|loss| loss.windows.end <= now));
    assert!((last.window()..=now).contains(&catalogue(&world).undone()[0].end));
    assert!(world.state.history.restored.min(world.roster().version) > last.0);
    assert_eq!(world.state.audit.len(), stops);
}

#[test]
fn an_enrolment_after_such_a_restore_counts_from_after_the_saved_readings() {
    let mut world = world(4, Limits::default());
    restore_tentatively(&mut world, &[]);
    let (at, rows) = (ClusterTime(WALL_US + world.now), Arc::new(vec![Row::Revoke { device: 0 }]));
    world.commit(&Command::Stage { id: u64::MAX, at, upload: 1, part: 0, rows });
    let Ok(Reply::Enrolled { from, .. }) = world.order(Order::Enrol { upload: 1, parts: 1 }) else {
        panic!()
    };
    let last = ClusterTime(WALL_US + world.saved_until).window();
    assert!(from > last);
    world.devices = Devices::Running;
    world.run(2000);
    assert!((last..=from).contains(&catalogue(&world).undone()[0].end), "it counts as a repeat");
}

#[test]
fn disks_that_are_replaced_in_turn_soon_after_a_restore_are_no_loss() {
    let mut world = world(4, Limits::default());
    let (backup, ends) = (world.state.clone(), ClusterTime(WALL_US + world.now));
    restore(&mut world, backup);
    let found = Restore { ends, last_index: 0, coordinators: None };
    world.coordinators.values_mut().for_each(|it| it.start.restore = Some(found.clone()));
    for index in [0, 1] {
        world.run(15_000);
        world.disks.remove(&index);
        world.boot(gateway(index));
    }
    world.run(5000);
    assert_eq!(catalogue(&world).losses, []);
}

#[test]
fn a_draining_gateway_keeps_the_only_copy_in_its_site_while_its_neighbour_is_away() {
    let mut world = in_two_sites(4);
    world.run(13 * MINUTE_MS);
    let held = Vec::from_iter(catalogue(&world).files().filter(|it| it.holders.contains(&1)).map(|it| it.id));
    assert!(!held.is_empty());
    world.order(Order::DrainNode { node: gateway(1) }).unwrap();
    world.kill(gateway(3));
    let remove = |world: &mut World| {
        world.run(10_000);
        let order = Order::RemoveNode { node: gateway(1) };
        world.order_with(order.clone(), Default::default()).or_else(|_| world.order(order)).is_ok()
    };
    let is_spread =
        |world: &World, id: &FileId| catalogue(world).file(*id).unwrap().holders.iter().any(|it| it % 2 == 1);
    assert!(!(0..30).any(|_| remove(&mut world)) && held.iter().all(|id| is_spread(&world, id)));
    world.boot(gateway(3));
    assert!((0..200).any(|_| remove(&mut world)) && held.iter().all(|id| is_spread(&world, id)));
}

/// Even gateways are in one site, and odd ones in the other. Periods are a minute long.
pub fn in_two_sites(gateways: u16) -> World {
    let mut founding = Founding::clone(&founding(gateways, 2, 12, 3));
    (0..gateways)
        .for_each(|it| founding.nodes.get_mut(&gateway(it)).unwrap().site = format!("site-{}", it % 2));
    World::start_with(Arc::new(founding), Thresholds { period_windows: 300, ..Default::default() })
}

#[test]
fn a_draining_gateway_keeps_its_log_and_seals_it_while_its_neighbour_is_away() {
    // In the first case nothing is old enough to be sealed.
    for minutes in [1, 13] {
        let mut world = in_two_sites(4);
        world.run(minutes * MINUTE_MS);
        let holds = |it: &Placement| it.owner == 1 || it.copy == 1;
        let feeder = world.map().placements.iter().position(holds).unwrap() as u16;
        let acked = Window(0)..ClusterTime(WALL_US + world.now).window();
        world.order(Order::DrainNode { node: gateway(1) }).unwrap();
        world.kill(gateway(3));
        let remove = |world: &mut World| is_removed(world, false);
        world.run(20_000);
        world.kill(gateway(1));
        assert!(!remove(&mut world), "while it restarts");
        world.boot(gateway(1));
        for _ in 0..30 {
            assert!(!remove(&mut world), "after {minutes} minutes");
            let mut files = catalogue(&world).files_in(&acked).filter(|it| it.has_feeder(feeder));
            assert!(files.all(|it| it.holders.contains(&1)));
        }
        world.boot(gateway(3));
        assert!((0..200).any(|_| remove(&mut world)));
        assert!(catalogue(&world).holders(feeder, &acked).all(|holders| holders.contains(&3)));
    }
}

/// Tries to remove gateway 1, ten seconds from now.
pub fn is_removed(world: &mut World, force: bool) -> bool {
    world.run(10_000);
    request_with(world, Order::RemoveNode { node: gateway(1) }, force);
    world.run(500);
    world.replies.pop().unwrap().is_ok()
}

/// Gateway 1 is drained only once the pairs in the other site have all that it had. Gateway 3 is away.
fn drained_after_losing_its_tenures(is_full: bool) -> World {
    let mut world = in_two_sites(4);
    world.run(MINUTE_MS);
    world.kill(gateway(3));
    match is_full {
        true => world.ailment = Box::new(|index, _, report| report.disk_failed = index == 1),
        false => world.kill(gateway(1)),
    }
    world.run(30_000);
    assert!(catalogue(&world).tenures.iter().flatten().all(|it| it.holders == [0, 2]));
    world.order(Order::DrainNode { node: gateway(1) }).unwrap();
    world.boot(gateway(1));
    world
}

#[test]
fn a_gateway_that_holds_no_tenure_is_not_removed_with_the_only_log_in_a_second_site() {
    for is_full in [false, true] {
        let mut world = drained_after_losing_its_tenures(is_full);
        assert!(!(0..10).any(|it| is_removed(&mut world, it % 2 == 0)), "full: {is_full}");
        world.boot(gateway(3));
        assert!((0..10).any(|_| is_removed(&mut world, false)));
        assert!(catalogue(&world).tenures.iter().flatten().all(|it| it.holders.contains(&3)));
    }
}

#[test]
fn such_a_removal_waits_for_no_neighbour_that_is_drained_nor_if_forced_on_a_gateway_that_is_down() {
    let mut world = drained_after_losing_its_tenures(false);
    world.run(8 * MINUTE_MS);
    assert!(!(0..21).any(|_| is_removed(&mut world, false)));
    world.order(Order::DrainNode { node: gateway(3) }).unwrap();
    assert!(is_removed(&mut world, false));

    let mut world = drained_after_losing_its_tenures(false);
    world.order(Order::DrainNode { node: gateway(3) }).unwrap();
    assert!(is_removed(&mut world, false));

    let mut world = drained_after_losing_its_tenures(false);
    world.run(3000);
    world.kill(gateway(1));
    assert!(!is_removed(&mut world, false) && is_removed(&mut world, true));
}

#[test]
fn time_that_three_pairs_of_three_gateways_have_held_is_sealed_at_once() {
    let mut world = World::start(founding(3, 2, 12, 3));
    world.run(21 * MINUTE_MS);
    for failed in [0, 1, 2, 0, 1, 3] {
        world.ailment = Box::new(move |index, _, report| {
            report.disk_failed = index == failed;
            report.owned.iter_mut().for_each(|it| it.agreed = false);
        });
        world.run(15_000);
    }
    world.ailment = Box::new(|_, _, _| {});
    world.run(30_000);
    let (catalogue, settled) = (catalogue(&world), settled_before(ClusterTime(WALL_US + world.now).window()));
    for (feeder, window) in
        (0..12).flat_map(|it| (catalogue.sealed_until().0..settled.0).map(move |at| (it, Window(at))))
    {
        let windows = window..window.plus(1);
        assert!((0..3).any(|it| catalogue.holders(feeder, &windows).all(|holders| holders.contains(&it))));
    }
}

#[test]
fn time_that_no_one_gateway_has_all_of_is_sealed_at_once() {
    let mut world = World::start(founding(4, 2, 12, 3));
    world.run(21 * MINUTE_MS);
    let Placement { owner, copy, .. } = world.map().placements[0];
    // The pair's disks hang, so it hands nothing over.
    world.ailment = Box::new(move |index, _, report| {
        report.disk_failed = [owner, copy].contains(&index);
        report.gathered.clear();
    });
    world.run(70_000);
    world.ailment = Box::new(|_, _, _| {});
    world.run(30_000);
    let tenures = catalogue(&world).tenures(0);
    let shares = |a: &Tenure, b: &Tenure| a.holders.iter().any(|it| b.holders.contains(it));
    let settled = settled_before(ClusterTime(WALL_US + world.now).window());
    let mut old = tenures.iter().filter(|it| it.windows.end <= settled);
    assert!(
        old.all(|a| tenures.iter().all(|b| shares(a, b) || !overlap(&a.windows, &b.windows))),
        "{tenures:?}"
    );
}
