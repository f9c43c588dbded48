//! A cluster that starts from a backup is stopped, and says so. One that merely restarts is not.

use std::time::Duration;

use nordlicht_api::reply::{Basis, ReadingPage};
use nordlicht_core::Role;
use nordlicht_wire::Window;

use crate::cluster::{Cluster, Files, eventually, permit};

/// A copy is known by being over 2 s younger than what is in it.
const AGEING: Duration = Duration::from_millis(2100);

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
    let everything: Vec<_> = cluster.nodes().into_iter().map(|node| (node, cluster.files(node))).collect();
    let documented: Files =
        cluster.files(leader).into_iter().filter(|(name, _)| name == "raft.log").collect();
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

    // Every folder is put back, and nobody tells the product.
    cluster.kill_all();
    everything.iter().for_each(|(node, files)| cluster.put_files(*node, files));
    assert_starts_stopped(&mut cluster);
    let audit = cluster.audit();
    assert!(audit.len() == 2 && audit[1].starts_with("emergency stop (restored from a backup"), "{audit:?}");
    // Until then, a device may have been moved in the time that is undone.
    let ends = cluster.await_running().restored_to.unwrap();
    let path = format!("/v1/devices/0/readings?from={ends}&to={}", ends + 400);
    let is_stale = |cluster: &Cluster| cluster.client().get::<ReadingPage>(&path).ok().map(|page| page.stale);
    cluster.await_status("two copies", |status| status.one_copy.is_empty());
    assert!(eventually("a page", || is_stale(&cluster)));
    cluster.run("resume");
    eventually("the page to be whole", || is_stale(&cluster).filter(|stale| !stale));
    eventually("the notice to end", || (!cluster.run("status").contains("RESTORED")).then_some(()));
    cluster.kill_all();
    cluster.start_all();
    assert_eq!(cluster.audit().len(), audit.len() + 1, "a restart stopped it again");

    // As docs/backup.md says. Devices follow no route with a lower version than they have seen.
    let version = cluster.await_running().map_version;
    cluster.kill_all();
    for node in coordinators {
        let mut files = cluster.files(node);
        files.extend(documented.clone());
        cluster.put_files(node, &files);
    }
    assert_starts_stopped(&mut cluster);
    assert_eq!(cluster.audit()[0], "default limit 3000 W for each device");
    assert!(cluster.await_running().map_version > version);
}
