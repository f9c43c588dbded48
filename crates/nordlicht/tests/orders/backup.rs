//! A cluster that starts from a backup is stopped, and says so. One that merely restarts is not.

use std::ops::Range;
use std::time::Duration;

use nordlicht_api::client::Scope;
use nordlicht_api::reply::{Basis, ReadingPage, WindowPage};
use nordlicht_core::Role;
use nordlicht_wire::Window;

use crate::cluster::{Cluster, Files, eventually, permit};

/// A copy is known by being over 2 s younger than what is in it.
const AGEING: Duration = Duration::from_millis(2100);
/// The record with which a coordinator ends a write in that year.
const WRITTEN_IN_2100: &[u8] =
    b"\x09\x00\x00\x00\x99\x82\x66\x63\x1a\x48\x6c\x18\x09\x80\x80\x8f\xe8\xed\xe4\xa4\x07";

fn assert_starts_stopped(cluster: &mut Cluster) {
    let since = cluster.client();
    cluster.start_all();
    let status =
        cluster.await_status("commands", |status| status.regions.iter().all(|it| it.basis.is_some()));
    assert!(status.emergency_stop && status.restored_to.is_some());
    let newest = status.regions[0].epoch;
    let pages = since.command_pages(Window::of_ms(status.restored_to.unwrap())..Window::NEVER).flatten();
    let commands = pages.flat_map(|page| page.commands).filter(|it| it.region == 0 && it.epoch == newest);
    assert!(commands.into_iter().all(|command| command.basis == Basis::EmergencyStop));
    assert!(cluster.run("status").contains("RESTORED FROM A BACKUP"));
}

#[test]
fn a_restored_cluster_starts_stopped_and_a_restarted_one_does_not() {
    let (_permit, mut cluster) = (permit(), Cluster::with_devices());
    cluster.run("default-limit --w-per-device 3000");
    let coordinators = [0, 1, 2].map(|index| Role::Coordinator.node(index));
    let leader = cluster.leader();
    first_reading(&cluster);
    let everything: Vec<_> = cluster.nodes().into_iter().map(|node| (node, cluster.files(node))).collect();
    let back_up = |line: &str| {
        let output = cluster.command(&format!("backup {line}")).output().unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    let make = format!("--data nodes/coordinator-{}/data backup.log", leader.index);
    assert!(back_up(&make).contains("11 nodes, 4 feeders and 600 devices"));
    assert!(back_up(&make).contains("File exists") && back_up("backup.log").contains("is a sound backup"));
    let documented = Files::from([("raft.log".into(), std::fs::read(cluster.path("backup.log")).unwrap())]);
    let mut damaged = documented["raft.log"].clone();
    damaged[300] ^= 1;
    std::fs::write(cluster.path("backup.log"), damaged).unwrap();
    assert!(back_up("backup.log").contains("it is damaged"));
    let whole = &documented["raft.log"];
    std::fs::write(cluster.path("backup.log"), &whole[..whole.len() - 1]).unwrap();
    assert!(back_up("backup.log").contains("it is cut short"));
    // A coordinator may be in the middle of a write, but a backup that ends so has lost its rest.
    let log = std::fs::read(cluster.dir.data_path(leader).join("raft.log")).unwrap();
    std::fs::create_dir(cluster.path("torn")).unwrap();
    std::fs::write(cluster.path("torn/raft.log"), [&log, &WRITTEN_IN_2100[..20]].concat()).unwrap();
    assert!(back_up("torn/raft.log").contains("is cut short. What is left would restore"));
    assert!(back_up("--data torn mended.log").contains("is a sound backup"));
    assert!(back_up("mended.log").contains("is a sound backup"));
    cluster.run("disarm 1");

    // A power cut, during which one coordinator's folder moves to another disk.
    cluster.kill_all();
    std::thread::sleep(AGEING);
    cluster.put_files(coordinators[0], &cluster.files(coordinators[0]));
    // Another is slow to start, and is waited for.
    let others = cluster.nodes().into_iter().filter(|node| *node != coordinators[2]);
    others.for_each(|node| cluster.start_node(node));
    eventually("the two to wait", || cluster.log(coordinators[0]).contains("not serving yet").then_some(()));
    cluster.start_all();
    assert_eq!(cluster.audit(), ["default limit 3000 W for each device", "disarm region 1"]);

    // Every folder is put back, and nobody tells the coordinators.
    let last_acked = eventually("a reading", || {
        cluster.client().get::<ReadingPage>("/v1/devices/0/readings").ok()?.readings.last().map(|it| it.time)
    });
    cluster.kill_all();
    everything.iter().for_each(|(node, files)| cluster.put_files(*node, files));
    cluster.use_disks(&[Role::Gateway, Role::Aggregator]);
    assert_starts_stopped(&mut cluster);
    let audit = cluster.audit();
    assert!(audit.len() == 2 && audit[1].starts_with("emergency stop (restored from a backup"), "{audit:?}");
    // The copies lack what was acked after them, and no resume changes that.
    let ends = cluster.await_running().restored_to.unwrap();
    let is_stale = |cluster: &Cluster, from| page(cluster, 0, &(from..from + 400)).map(|page| page.stale);
    let status =
        cluster.await_status("the loss", |status| status.one_copy.is_empty() && !status.losses.is_empty());
    assert!(
        status.losses.iter().any(|it| it.possible && it.from < last_acked && last_acked < it.until),
        "{:?}",
        status.losses
    );
    assert!(status.roster_unsure && eventually("a page", || is_stale(&cluster, ends)));
    cluster.run("resume");
    cluster.await_status("the roster to be accepted", |status| !status.roster_unsure);
    assert!(eventually("a page", || is_stale(&cluster, last_acked)));
    let later = status.losses.iter().map(|it| it.until).max().unwrap();
    eventually("a later page to be whole", || is_stale(&cluster, later).filter(|stale| !stale));
    eventually("the notice to end", || (!cluster.run("status").contains("RESTORED")).then_some(()));
    cluster.kill_all();
    cluster.start_all();
    assert_eq!(cluster.audit().len(), audit.len() + 1, "a restart stopped it again");

    // As docs/operate/backup.md says. Devices follow no route with a lower version than they have seen.
    let version = cluster.await_running().map_version;
    cluster.kill_all();
    for node in coordinators {
        let mut files = cluster.files(node);
        files.extend(documented.clone());
        cluster.put_files(node, &files);
    }
    // Their folders are newer than that backup.
    cluster.use_disks(&[Role::Gateway, Role::Aggregator]);
    assert_starts_stopped(&mut cluster);
    assert_eq!(cluster.audit()[0], "default limit 3000 W for each device");
    assert!(cluster.await_running().map_version > version);
}

/// Ends every node, and gives the coordinators new folders with this log. Devices stay on.
fn restore(cluster: &mut Cluster, backup: &Files) {
    cluster.kill_all();
    std::thread::sleep(AGEING);
    (0..3).for_each(|index| cluster.put_files(Role::Coordinator.node(index), backup));
}

fn page(cluster: &Cluster, device: u32, times: &Range<u64>) -> Option<ReadingPage> {
    cluster.client().get(&format!("/v1/devices/{device}/readings?from={}&to={}", times.start, times.end)).ok()
}

#[test]
fn a_move_since_the_backup_holds_and_its_pages_and_windows_are_whole() {
    let (_permit, mut cluster) = (permit(), Cluster::with_devices());
    let backup = cluster.files(cluster.leader()).into_iter().filter(|(name, _)| name == "raft.log").collect();
    cluster.run(cluster.enrol("0,2,,move"));
    let times = eventually("readings on the new feeder", || {
        let page = cluster.client().get::<ReadingPage>("/v1/devices/0/readings").ok()?;
        page.readings.iter().filter(|it| it.feeder == 2).nth(5).map(|it| it.time..it.time + 1)
    });
    let window = Window::of_ms(times.start);
    let enrolled = |cluster: &Cluster| {
        let whole = |feeder| {
            let windows = cluster.client().windows(Scope::Feeders, &[feeder], window..window.plus(1)).ok()?;
            windows.into_iter().find(|it| !it.stale)
        };
        [0, 2].map(|feeder| eventually("a whole window", || whole(feeder)).enrolled)
    };
    let before = enrolled(&cluster);
    restore(&mut cluster, &backup);
    assert_starts_stopped(&mut cluster);
    assert_eq!(enrolled(&cluster), before);
    let found = eventually("a whole page", || page(&cluster, 0, &times).filter(|it| !it.stale));
    assert_eq!(Vec::from_iter(found.readings.iter().map(|it| it.feeder)), [2]);
    assert!(cluster.audit().last().unwrap().contains("1 seat(s) given and 1 ended"));
}

#[test]
fn no_export_passes_for_whole_if_a_restore_has_found_no_roster() {
    let (_permit, mut cluster) = (permit(), Cluster::with_devices());
    let backup = cluster.files(cluster.leader()).into_iter().filter(|(name, _)| name == "raft.log").collect();
    cluster.run(&format!("{} --force", cluster.enrol("1000000,4,2,")));
    let window = eventually("the new region's window", || {
        let regions = cluster.client().regions().ok()?;
        regions.get(2).filter(|it| it.window.enrolled > 0).map(|it| it.window.window())
    });
    restore(&mut cluster, &backup);
    // As the folders of release 0.5.1 are.
    for gateway in cluster.nodes().into_iter().filter(|node| node.role == Role::Gateway) {
        std::fs::remove_file(cluster.dir.data_path(gateway).join("roster")).unwrap();
    }
    assert_starts_stopped(&mut cluster);
    cluster.await_status("the verdict", |status| status.roster_lost);
    cluster.run("resume");
    // Its number goes to a feeder of another region.
    cluster.run(&format!("{} --force", cluster.enrol("1000001,4,0,")));
    eventually("the feeder", || {
        cluster.client().roster_without_seats().ok().filter(|it| it.feeders().len() == 5)
    });
    for what in ["readings", "windows --by region"] {
        let export =
            format!("export {what} --from {} --to {} --out all.csv", window.start_ms(), window.end_ms());
        assert!(cluster.refused(&export).contains("may be left out"));
        cluster.run(&format!("{export} --allow-missing"));
    }
}

/// The coordinators' log may not know of it yet.
fn first_reading(cluster: &Cluster) -> u64 {
    eventually("a reading", || {
        cluster.client().get::<ReadingPage>("/v1/devices/0/readings").ok()?.readings.first().map(|it| it.time)
    })
}

#[test]
fn a_page_that_reaches_beyond_a_tentative_time_is_stale() {
    let (_permit, mut cluster) = (permit(), Cluster::with_devices());
    let saved = first_reading(&cluster);
    cluster.kill_devices();
    cluster.kill_all();
    cluster.start_all();
    eventually("a whole page", || page(&cluster, 0, &(saved..saved + 1)).filter(|page| !page.stale));
    assert!(eventually("a page", || page(&cluster, 0, &(saved..saved + 3_600_000))).stale);
}

#[test]
fn no_export_or_page_of_windows_ends_in_silence_at_the_tentative_time_of_a_restore() {
    let (_permit, mut cluster) = (permit(), Cluster::with_devices());
    first_reading(&cluster);
    let backup = cluster.files(cluster.leader()).into_iter().filter(|(name, _)| name == "raft.log").collect();
    cluster.kill_devices();
    restore(&mut cluster, &backup);
    start_and_expect_no_silent_end(&mut cluster);
}

#[test]
fn a_tentative_time_is_behind_without_any_restore() {
    let (_permit, mut cluster) = (permit(), Cluster::with_devices());
    first_reading(&cluster);
    cluster.kill_devices();
    cluster.kill_all();
    start_and_expect_no_silent_end(&mut cluster);
}

fn start_and_expect_no_silent_end(cluster: &mut Cluster) {
    cluster.start_all();
    let is_behind = |cluster: &Cluster| cluster.client().nodes().ok().map(|nodes| nodes.time_is_behind);
    eventually("a tentative time", || is_behind(cluster).filter(|is_behind| *is_behind));
    let refusal = cluster.refused("export readings --from -1s --out all.csv");
    assert!(refusal.contains("saved readings may be later"), "{refusal}");
    let now = eventually("the time", || cluster.client().nodes().ok()).time / 200 * 200;
    let path = format!("/v1/regions/windows?from={}&to={}", now + 600_000, now + 601_000);
    assert!(!eventually("a page", || cluster.client().get::<WindowPage>(&path).ok()).is_whole());
    cluster.spawn_devices();
    eventually("a sure time", || is_behind(cluster).filter(|is_behind| !is_behind));
}

#[test]
fn a_rollback_of_all_but_the_gateways_and_aggregators_stops_the_fleet() {
    let (_permit, mut cluster) = (permit(), Cluster::with_devices());
    let (kept, rolled): (Vec<_>, Vec<_>) =
        cluster.nodes().into_iter().partition(|node| matches!(node.role, Role::Gateway | Role::Aggregator));
    let snapshots = Vec::from_iter(rolled.into_iter().map(|node| (node, cluster.files(node))));
    cluster.run("emergency-stop");
    let version = cluster.await_status("the stop", |status| status.emergency_stop).map_version;
    let saved = |node| cluster.files(node).get("map-version")?.first_chunk().copied().map(u64::from_le_bytes);
    eventually("the others to save it", || {
        kept.iter().all(|node| saved(*node) >= Some(version)).then_some(())
    });
    cluster.kill_all();
    for (node, files) in snapshots {
        for (name, mut bytes) in files {
            // A snapshot of a disk keeps the ctime. Here a last record is made to fit that instead.
            if name == "raft.log" {
                bytes.extend(WRITTEN_IN_2100);
            }
            std::fs::write(cluster.dir.data_path(node).join(name), bytes).unwrap();
        }
    }
    cluster.start_all();
    cluster.await_status("the stop", |status| status.emergency_stop && status.restored_to.is_some());
}
