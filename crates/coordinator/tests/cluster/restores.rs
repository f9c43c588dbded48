//! Restores and rollbacks, and what returns after them.

use std::fs;
use std::sync::Arc;
use std::time::{Duration, Instant};

use nordlicht_core::message::admin::Order;
use nordlicht_core::message::member::Place;
use nordlicht_core::{ClusterMap, NodeState, Role};
use nordlicht_runtime::{Cut, Direction, Faults, NodeSpec, Party};

use crate::harness::{Cluster, MEMBERS, until};
use crate::{limit, others};

pub const STOP: Order = Order::EmergencyStop { stop: true };
pub const RESUME: Order = Order::EmergencyStop { stop: false };
/// Ten election timeouts, in which coordinators would elect a leader if they could.
const ELECTIONS: Duration = Duration::from_secs(3);

impl Cluster {
    /// The leader's file, once it has every order so far.
    pub fn back_up(&self) -> Vec<u8> {
        // Entries are served when a majority has saved them, which need not be so for any one file.
        let mark = format!("{:x}", rand::random::<u64>());
        self.order_as(&mark, Order::ClearManual { region: None });
        until("a file has the order", || {
            let bytes = fs::read(self.log_path(self.leader())).ok()?;
            bytes.windows(mark.len()).any(|it| it == mark.as_bytes()).then_some(bytes)
        })
    }

    /// Starts these coordinators on new disks, with nothing but the backup.
    pub fn restore(&mut self, backup: &[u8], coordinators: &[u16]) {
        for &index in coordinators {
            let path = self.log_path(index);
            let folder = path.parent().unwrap();
            // The new folder must not get the old one's inode.
            fs::rename(folder, folder.with_extension(format!("{:x}", rand::random::<u64>()))).ok();
            fs::create_dir_all(folder).unwrap();
            fs::write(path, backup).unwrap();
        }
        coordinators.iter().for_each(|&index| self.start_coordinator(index));
    }

    /// The map, once it is of a restore that is later than version `after`.
    pub fn restored(&self, after: u64) -> Arc<ClusterMap> {
        until("the cluster says that it was restored", || {
            self.seen()
                .map
                .clone()
                .filter(|map| map.settings.restored_to.is_some() && map.roster_version > after)
        })
    }

    fn stop_all(&mut self) {
        self.stop_members();
        (0..3).for_each(|index| self.stop_coordinator(index));
    }

    fn elect_anew(&mut self) {
        let leader = self.leader();
        self.stop_coordinator(leader);
        self.wait_until(leader, NodeState::Down);
        self.start_coordinator(leader);
        self.wait_until(leader, NodeState::Up);
    }

    #[track_caller]
    fn assert_stopped_since(&self, since: Instant) {
        until("a command", || self.seen().commands.last().filter(|(at, _)| *at > since).map(drop));
        assert!(self.seen().commands.iter().all(|(at, map)| *at < since || map.settings.emergency_stop));
    }
}

#[test]
fn every_version_rises_across_a_restore_and_a_controller_that_missed_it_obeys_the_stop() {
    let mut cluster = Cluster::start();
    let backup = cluster.back_up();
    let before = (1..40).map(|watts| cluster.order(limit(watts))).next_back().unwrap();
    let [late, other, aggregator] = MEMBERS;
    cluster.isolate(late, true);
    [other, aggregator].into_iter().for_each(|node| cluster.stop_member(node));
    (0..3).for_each(|index| cluster.stop_coordinator(index));
    let since = Instant::now() + nordlicht_lease::TERM;
    cluster.restore(&backup, &[0, 1, 2]);
    cluster.start_members();
    let map = cluster.restored(before.version);
    let epochs = map.placements.iter().map(|it| it.epoch).chain(map.owners.iter().map(|it| it.epoch));
    assert!(epochs.chain([map.settings.version]).all(|it| (before.version + 1..1 << 53).contains(&it)));

    cluster.isolate(late, false);
    cluster.stop_member(other);
    let alone = Instant::now();
    cluster.assert_stopped_since(alone);
    cluster.assert_stopped_since(since);
    assert_eq!(cluster.audit(), [STOP]);
    cluster.assert_leases_were_exclusive();
}

/// Its log is the longer, and has seen more elections.
fn a_coordinator_returns_after_a_restore(all_restart: bool) {
    let mut cluster = Cluster::start();
    let backup = cluster.back_up();
    (0..3).for_each(|_| cluster.elect_anew());
    (1..40).for_each(|watts| drop(cluster.order(limit(watts))));
    cluster.stop_all();
    cluster.restore(&backup, &[0, 1]);
    cluster.start_members();
    cluster.restored(0);
    cluster.order(limit(100));
    if all_restart {
        // Until it has caught up, a coordinator's log still counts as a copy.
        (0..2).for_each(|index| _ = until("it has caught up", || cluster.audit_at(index)));
        (0..2).for_each(|index| cluster.stop_coordinator(index));
    }
    (if all_restart { 0..3 } else { 2..3 }).rev().for_each(|index| cluster.start_coordinator(index));
    let orders = until("it has caught up", || cluster.audit_at(2));
    assert_eq!(orders[1..], [STOP, limit(100)]);
    cluster.wait_until(2, NodeState::Up);

    // Both the log and the lease now depend on it.
    cluster.stop_coordinator(0);
    cluster.force_takeover();
    assert_eq!(cluster.audit(), [STOP, limit(100)]);
}

#[test]
fn a_coordinator_that_returns_after_a_restore_takes_the_new_history() {
    a_coordinator_returns_after_a_restore(false);
}

#[test]
fn a_coordinator_that_returns_after_a_restore_loses_an_election_of_all() {
    a_coordinator_returns_after_a_restore(true);
}

#[test]
fn a_stale_coordinator_and_its_nodes_do_not_vouch_for_an_emptied_one() {
    let mut cluster = Cluster::start();
    cluster.lease_above(0);
    let (stale, [late, other, aggregator]) = (Role::Coordinator.node(2), MEMBERS);
    [stale, late].into_iter().for_each(|node| cluster.isolate(node, true));
    cluster.wait_until(2, NodeState::Down);
    cluster.order(STOP);
    let since = Instant::now();
    [other, aggregator].into_iter().for_each(|node| cluster.stop_member(node));
    (0..2).for_each(|index| cluster.stop_coordinator(index));
    fs::remove_file(cluster.log_path(1)).unwrap();
    [stale, late].into_iter().for_each(|node| cluster.isolate(node, false));
    cluster.start_coordinator(1);
    std::thread::sleep(ELECTIONS);
    cluster.start_coordinator(0);
    cluster.start_members();
    assert_eq!(cluster.audit(), [STOP]);
    cluster.assert_stopped_since(since);
}

/// A goes down, and B sees that. While B and the nodes are cut off, A returns and confirms a stop with C. Then C is lost,
/// and A's disk goes back.
fn a_snapshot_hides_a_stop(is_cold: bool) {
    let mut cluster = Cluster::start();
    let [a, b, c] = [0, 1, 2];
    cluster.stop_coordinator(a);
    let snapshot = fs::read(cluster.log_path(a)).unwrap();
    cluster.wait_until(a, NodeState::Down);
    std::thread::sleep(ELECTIONS);
    let unaware = [Role::Coordinator.node(b), MEMBERS[0], MEMBERS[1]];
    unaware.into_iter().for_each(|node| cluster.isolate(node, true));
    cluster.start_coordinator(a);
    cluster.order(STOP);
    std::thread::sleep(ELECTIONS);
    cluster.stop_member(MEMBERS[2]);
    fs::remove_file(cluster.dir.data_path(MEMBERS[2]).join("map-version")).unwrap();
    [a, c].into_iter().for_each(|index| cluster.stop_coordinator(index));
    fs::write(cluster.log_path(a), as_written_now(snapshot)).unwrap();
    let since = Instant::now();
    if is_cold {
        cluster.stop_coordinator(b);
        cluster.start_coordinator(b);
    }
    unaware.into_iter().for_each(|node| cluster.isolate(node, false));
    cluster.start_coordinator(a);
    cluster.assert_stopped_since(since);
    cluster.start_members();
    assert!(!cluster.order(RESUME).settings.emergency_stop);
}

#[test]
fn a_start_with_a_disk_that_may_be_a_snapshot_is_stopped() {
    a_snapshot_hides_a_stop(true);
}

#[test]
fn a_coordinator_that_was_cut_off_does_not_vouch_for_a_snapshot() {
    a_snapshot_hides_a_stop(false);
}

#[test]
fn two_disks_that_are_not_mounted_are_waited_for() {
    let mut cluster = Cluster::start();
    cluster.order(limit(1));
    cluster.stop_coordinator(2);
    cluster.order(STOP);
    cluster.stop_all();
    let aside = |path: std::path::PathBuf| (path.with_extension("away"), path);
    let logs = [0, 1].map(|index| aside(cluster.log_path(index)));
    logs.iter().for_each(|(away, log)| fs::rename(log, away).unwrap());
    (0..3).for_each(|index| cluster.start_coordinator(index));
    cluster.start_members();
    std::thread::sleep(ELECTIONS);
    assert!(cluster.seen().map.is_none() && logs.iter().all(|(_, log)| !log.exists()));
    (0..2).for_each(|index| cluster.stop_coordinator(index));
    logs.iter().for_each(|(away, log)| fs::rename(away, log).unwrap());
    (0..2).for_each(|index| cluster.start_coordinator(index));
    assert_eq!(cluster.audit()[..2], [limit(1), STOP]);
}

#[test]
fn a_rollback_that_no_file_shows_is_noticed_by_a_controller_that_starts_late() {
    let mut cluster = Cluster::start();
    cluster.order(limit(1));
    (0..3).for_each(|index| _ = until("all have caught up", || cluster.audit_at(index)));
    let snapshots = [0, 1, 2].map(|index| fs::read(cluster.log_path(index)).unwrap());
    let version = cluster.order(STOP).version;
    until("the controllers have saved it", || {
        let saved =
            |node| fs::read(cluster.dir.data_path(node).join("map-version")).ok()?.first_chunk().copied();
        MEMBERS[..2].iter().all(|node| saved(*node).map(u64::from_le_bytes) >= Some(version)).then_some(())
    });
    cluster.stop_all();
    let since = Instant::now();
    for (index, snapshot) in (0..).zip(snapshots) {
        // A snapshot of a disk keeps the ctime. Here the last record is made to fit that instead.
        fs::write(cluster.log_path(index), as_written_now(snapshot)).unwrap();
        cluster.start_coordinator(index);
    }
    std::thread::sleep(ELECTIONS);
    cluster.start_members();
    cluster.restored(version);
    cluster.assert_stopped_since(since);
    assert_eq!(cluster.audit(), [limit(1), STOP]);
}

/// Appends a `Written` record with a time of an hour from now.
fn as_written_now(mut log: Vec<u8>) -> Vec<u8> {
    let time = std::time::UNIX_EPOCH.elapsed().unwrap() + Duration::from_secs(3600);
    let body = postcard::to_stdvec(&(9_u8, time.as_micros() as u64)).unwrap();
    let len = (body.len() as u32).to_le_bytes();
    log.extend([len, crc32c::crc32c(&len).to_le_bytes(), crc32c::crc32c(&body).to_le_bytes()].as_flattened());
    log.extend(body);
    log
}

#[test]
fn coordinators_that_have_moved_find_each_other_after_a_restart_and_a_restore() {
    let mut cluster = Cluster::start();
    // It makes each take a snapshot, with the old addresses.
    cluster.replace_coordinator(0, 3);
    let mut spec = cluster.dir.spec.clone();
    spec.nodes.retain(|node| node.id != Role::Coordinator.node(0));
    cluster.provision(&spec);
    let backup = cluster.back_up();
    for index in [1, 2] {
        cluster.stop_coordinator(index);
        cluster.wait_until(index, NodeState::Down);
        let moved = cluster.describe(index);
        cluster.order(Order::AddNode { node: moved.id, info: moved.info() });
        cluster.start_coordinator(index);
        cluster.wait_until(index, NodeState::Up);
    }
    (1..4).for_each(|index| cluster.stop_coordinator(index));
    (1..4).for_each(|index| cluster.start_coordinator(index));
    let version = cluster.order(limit(1)).version;

    cluster.stop_members();
    (1..4).for_each(|index| cluster.stop_coordinator(index));
    let moved = [1, 2, 3].map(|index| cluster.describe(index));
    let mut spec = cluster.dir.spec.clone();
    spec.nodes.iter_mut().filter(|it| it.id == MEMBERS[0]).for_each(|it| it.site = Some("new".into()));
    cluster.provision(&spec);
    cluster.restore(&backup, &[1, 2, 3]);
    cluster.start_members();
    cluster.restored(version);
    until("the map has the new addresses and sites", || {
        let map = cluster.seen().map.clone()?;
        let has_moved = |node: &NodeSpec| Place::of(&map.nodes[&node.id]) == Place::of(&node.info());
        (moved.iter().all(has_moved) && map.nodes[&MEMBERS[0]].site == "new").then_some(())
    });
    cluster.order(RESUME);
    cluster.stop_coordinator(1);
    cluster.force_takeover();
}

#[test]
fn a_majority_that_outlives_a_restore_on_other_machines_grants_nothing_more() {
    let mut old = Cluster::start();
    let backup = old.back_up();
    old.order(limit(1));
    old.lease_above(0);
    old.stop_coordinator(0);
    let mut new = old.elsewhere();
    new.restore(&backup, &[0, 1, 2]);
    new.start_members();
    new.restored(0);
    until("the old controllers have no lease", || {
        old.seen().commands.last().filter(|(at, _)| at.elapsed() > ELECTIONS).map(drop)
    });
    assert_eq!(old.audit_at(1), None);
    new.force_takeover();
}

#[test]
fn a_deleted_log_is_written_again_before_anything_more_is_confirmed() {
    let mut cluster = Cluster::start();
    cluster.order(limit(1));
    let leader = cluster.leader();
    let [follower, third] = others(leader);
    until("it has caught up", || cluster.audit_at(follower));
    cluster.stop_coordinator(third);
    fs::remove_file(cluster.log_path(follower)).unwrap();
    cluster.order(STOP);
    assert!(cluster.log_path(follower).exists());
}

#[test]
fn a_coordinator_that_is_cut_off_from_the_others_serves_no_audit_log() {
    let cluster = Cluster::start();
    cluster.order(limit(1));
    let [late, _] = others(cluster.leader());
    until("it has caught up", || cluster.audit_at(late));
    let with = others(late).map(|index| Party::Node(Role::Coordinator.node(index))).into();
    let cuts = vec![Cut { with, direction: Direction::Both, delay_ms: None }];
    cluster.set_faults(late, &Faults { cuts, ..Faults::default() });
    cluster.wait_until(late, NodeState::Down);
    cluster.order(STOP);
    assert_eq!(cluster.audit_at(late), None);
    cluster.set_faults(late, &Faults::default());
    assert_eq!(until("it has caught up", || cluster.audit_at(late)), [limit(1), STOP]);
}

#[test]
fn a_coordinator_counts_as_down_for_as_long_as_its_disk_takes_no_writes() {
    let cluster = Cluster::start();
    for faults in [
        Faults { disk_full: true, ..Faults::default() },
        Faults { fsync_delay_ms: 600_000, ..Faults::default() },
    ] {
        let leader = cluster.leader();
        cluster.order(limit(1));
        cluster.set_faults(leader, &faults);
        cluster.wait_until(leader, NodeState::Down);
        cluster.set_faults(leader, &Faults::default());
        cluster.wait_until(leader, NodeState::Up);
    }
}

#[test]
fn a_node_that_restarts_finds_coordinators_that_have_all_moved_since_its_config() {
    let mut cluster = Cluster::start();
    let configs = MEMBERS.map(|id| cluster.dir.config_path(id)).map(|path| (fs::read(&path).unwrap(), path));
    for index in 0..3 {
        cluster.stop_coordinator(index);
        cluster.wait_until(index, NodeState::Down);
        let moved = cluster.describe(index);
        cluster.order(Order::AddNode { node: moved.id, info: moved.info() });
        cluster.start_coordinator(index);
        cluster.wait_until(index, NodeState::Up);
    }
    let epoch = cluster.lease_above(0).epoch;
    cluster.stop_members();
    configs.iter().for_each(|(text, path)| fs::write(path, text).unwrap());
    cluster.start_members();
    cluster.order(limit(1));
    cluster.lease_above(epoch);
}
