//! Which folders a node takes, and what it does when its path comes to lead to another.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use nordlicht_core::disk::Disk;
use nordlicht_runtime::RealDisk;

use crate::*;

const OTHERS: [NodeId; 4] = [GATEWAY, CONTROLLER, Role::Aggregator.node(0), Role::Relay.node(0)];

fn files(folder: &Path) -> BTreeMap<String, Vec<u8>> {
    let entries = fs::read_dir(folder).unwrap().map(Result::unwrap);
    entries.map(|it| (it.file_name().into_string().unwrap(), fs::read(it.path()).unwrap())).collect()
}

/// To a process that holds the folder, this is a mount over it. Returns where the hidden folder is.
fn mount(path: &Path, names: impl IntoIterator<Item = impl AsRef<Path>>) -> PathBuf {
    let (hidden, disk) = (path.with_extension("hidden"), path.with_extension("disk"));
    fs::create_dir(&disk).unwrap();
    names.into_iter().for_each(|name| fs::write(disk.join(name), "acked").unwrap());
    fs::rename(path, &hidden).unwrap();
    fs::rename(disk, path).unwrap();
    hidden
}

#[test]
fn every_role_refuses_a_later_format_and_changes_nothing() {
    let cluster = Cluster::new();
    for config in OTHERS.into_iter().chain([COORDINATOR]).map(|id| cluster.config(id)) {
        for name in ["owner.format-6", "owner.format-10", ".unsynced-1"] {
            fs::write(config.data.join(name), "").unwrap();
        }
        let before = files(&config.data);
        let error = Node::start(&config).err().unwrap().to_string();
        assert!(error.contains("stored format 10"), "{error}");
        assert_eq!(files(&config.data), before);
    }
}

#[test]
fn a_folder_names_its_format_as_earlier_releases_refuse_it() {
    let cluster = Cluster::new();
    for id in OTHERS {
        let (data, _node) = (cluster.dir.data_path(id), cluster.start(id));
        // Up to 0.5.0, any second name with this beginning is a stranger's.
        assert_eq!(files(&data).keys().filter(|name| name.starts_with("owner.")).count(), 2);
        assert!(data.join("owner.format-6").exists());
    }
}

#[test]
fn nothing_touches_a_disk_that_is_mounted_late() {
    let folder = TempDir::new().unwrap();
    let path = folder.path().join("data");
    let (disk, names) = (RealDisk::open(&path).unwrap(), ["opened", "removed", "renamed"]);
    names.iter().for_each(|name| drop(disk.create(name).unwrap()));
    let hidden = mount(&path, names.into_iter().chain(["created", "replaced", "unlisted"]));
    let before = files(&path);

    disk.create("created").unwrap().write_all_at(b"new", 0).unwrap();
    disk.open("opened").unwrap().set_size(1).unwrap();
    disk.rename("renamed", "replaced").unwrap();
    disk.remove("removed").unwrap();

    assert_eq!(files(&path), before);
    assert_eq!(disk.list().unwrap(), ["created", "opened", "replaced"]);
    assert_eq!(files(&hidden)["created"], b"new");
}

#[test]
fn a_node_starts_again_when_its_own_disk_is_mounted() {
    let cluster = Cluster::new();
    let nodes = Vec::from_iter(OTHERS.into_iter().chain([COORDINATOR]).map(|id| cluster.start(id)));
    for data in nodes.iter().map(|node| cluster.dir.data_path(node.id)) {
        mount(&data, files(&data).keys());
    }
    until(|| nodes.iter().all(|node| node.starts_again()).then_some(()));
}

#[test]
fn a_gateway_stays_with_its_readings_and_reports_the_mount() {
    let cluster = Cluster::new();
    let (data, node) = (cluster.dir.data_path(GATEWAY), cluster.start(GATEWAY));
    node.disk().create("readings-0000000001.seg").unwrap();
    node.disk().sync_folder().unwrap();
    mount(&data, files(&data).keys());
    until(|| {
        let mut report = Report::default();
        node.add_counters(&mut report);
        (report.gauges.get("disk_displaced") == Some(&1.0)).then_some(())
    });
    assert!(!node.stopping());
}
