//! Run it with `.ci/with-archive cargo test --test sealed -- --ignored`.

use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use nordlicht_api::reply::{ReadingPage, Status};
use nordlicht_runtime::ArchiveConfig;

use crate::*;

/// A way to the store that takes connections only while the flag is set, and the archive's URL by it.
fn gate() -> (Arc<AtomicBool>, String) {
    let url = std::env::var("NORDLICHT_ARCHIVE_URL").unwrap();
    let store = url.split('/').nth(2).unwrap().to_owned();
    let (listener, is_open) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(AtomicBool::new(false)));
    let (url, flag) = (url.replace(&store, &listener.local_addr().unwrap().to_string()), is_open.clone());
    std::thread::spawn(move || {
        for client in listener.incoming().flatten().filter(|_| flag.load(Relaxed)) {
            let server = TcpStream::connect(&store).unwrap();
            for ends in [[&client, &server], [&server, &client]] {
                let [mut from, mut to] = ends.map(|end| end.try_clone().unwrap());
                std::thread::spawn(move || {
                    std::io::copy(&mut from, &mut to).and(to.shutdown(Shutdown::Both))
                });
            }
        }
    });
    (is_open, url)
}

fn gauge(status: &Status, name: &str) -> f64 {
    status.nodes.iter().filter_map(|node| node.gauges.get(name).copied()).fold(0.0, f64::max)
}

/// The power of device 0, as the old logs have it.
fn first_page(cluster: &Cluster) -> Vec<(u64, i32)> {
    let page: ReadingPage =
        eventually("a device's page", || cluster.client().get("/v1/devices/0/readings?from=0").ok());
    page.readings.iter().take(200).map(|reading| (reading.time, reading.power_w)).collect()
}

fn is_followed(status: &Status) -> bool {
    status.regions.iter().all(|region| region.window.following.is_some_and(|share| share > 0.5))
}

#[test]
#[ignore = "needs an object store"]
fn readings_move_to_the_archive_once_it_answers_and_outlive_every_disk() {
    let _permit = cluster::permit();
    let (is_open, url) = gate();
    let mut cluster = with_old_data(&ClusterSpec { archive: Some(ArchiveConfig::at(url)), ..spec() });
    // A backup from before any file was sealed.
    cluster
        .nodes()
        .into_iter()
        .filter(|node| node.role != Role::Gateway)
        .for_each(|node| cluster.start_node(node));
    let backup = cluster.files(cluster.leader()).remove("raft.log").unwrap();
    cluster.start_all();
    cluster.spawn_devices();
    await_sealing(&cluster);
    cluster.await_status("the archive to be behind", |status| gauge(status, "archive_awaited_bytes") > 0.0);
    assert!(!gateway_files(&cluster, ".sealed").is_empty());
    assert_exports_all(&cluster, "");
    let page = first_page(&cluster);
    assert!(page.len() > 100);

    is_open.store(true, Relaxed);
    cluster.run(cluster.enrol("9000,0,,"));
    eventually("the files to leave the gateways", || {
        gateway_files(&cluster, ".sealed").is_empty().then_some(())
    });
    let status =
        cluster.await_status("two copies", |status| status.one_copy.is_empty() && is_followed(status));
    assert!(status.losses.is_empty() && gauge(&status, "archive_awaited_bytes") == 0.0);
    assert_exports_all(&cluster, "");
    assert_eq!(first_page(&cluster), page);

    // The manifest follows within seconds, so a copy of admin/ alone soon finds the archive complete.
    let spare = tempfile::TempDir::new().unwrap();
    fs::create_dir(spare.path().join("admin")).unwrap();
    for name in ["cluster.toml", "admin/keys.toml"] {
        fs::copy(cluster.path(name), spare.path().join(name)).unwrap();
    }
    let mut trial = cluster.command("rebuild --dir");
    trial.arg(spare.path());
    eventually("a manifest", || trial.output().unwrap().status.success().then_some(()));

    cluster.kill_all();
    let (secrets, url) = (cluster.dir.archive_secrets().unwrap(), cluster.dir.spec.archive.as_ref().unwrap());
    let store = nordlicht_archive::of_cluster(url, &secrets).unwrap().0;
    let (name, size) = store.objects("readings-").unwrap().remove(0);
    let bytes = store.get(&name, 0..size).unwrap();
    store.delete(&name).unwrap();
    let lacking = trial.output().unwrap();
    assert!(lacking.status.code() == Some(1) && String::from_utf8_lossy(&lacking.stdout).contains(&name));
    store.put(&name, size, &|_| Ok(vec![0; bytes.len()].into())).unwrap();
    let rotten = trial.output().unwrap();
    let said = String::from_utf8_lossy(&rotten.stdout);
    assert!(rotten.status.code() == Some(1) && said.contains(&format!("{name} is damaged")), "{said}");
    store.put(&name, size, &|_| Ok(bytes.clone())).unwrap();

    for node in cluster.nodes().into_iter().filter(|node| node.role == Role::Coordinator) {
        fs::write(cluster.dir.data_path(node).join("raft.log"), &backup).unwrap();
    }
    is_open.store(false, Relaxed);
    cluster.start_all();
    cluster.await_status("the coordinators to pass over the archived time", |status| {
        status.emergency_stop && status.one_copy.is_empty()
    });
    let lacking: ReadingPage =
        eventually("a device's page", || cluster.client().get("/v1/devices/0/readings?from=0").ok());
    assert!(lacking.stale);
    is_open.store(true, Relaxed);
    cluster.await_status("both aggregators to have the archive's files again", |status| {
        let sizes = status.nodes.iter().filter_map(|node| node.gauges.get("archive_bytes"));
        sizes.filter(|bytes| **bytes > 0.0).count() == 2 && status.one_copy.is_empty()
    });
    assert_exports_all(&cluster, "");
    assert!(cluster.refused("rebuild").contains("raft.log exists"));

    cluster.kill_all();
    cluster.nodes().into_iter().for_each(|node| cluster.put_files(node, &BTreeMap::new()));
    assert!(cluster.run("rebuild").contains("readings in"));
    cluster.start_all();
    let status =
        cluster.await_status("the stop", |status| status.emergency_stop && !status.losses.is_empty());
    assert!(status.losses[0].from > page[page.len() - 1].0);
    assert_exports_all(&cluster, " --allow-missing");
    assert_eq!(first_page(&cluster), page);
    assert!(cluster.run(cluster.enrol("9000,0,,")).contains("1 unchanged"));
    cluster.run("resume");
    cluster.await_status("the devices that ran on to obey", |status| {
        status.one_copy.is_empty() && is_followed(status)
    });
}
