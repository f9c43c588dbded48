//! Which folders a node takes, and what it does when its path comes to lead to another.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use nordlicht_core::disk::Disk;
use nordlicht_core::folder::{FolderDuty, FolderSeen, USE_THIS_DISK};
use nordlicht_runtime::{RealDisk, folder_id};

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
fn a_node_that_saves_no_readings_or_history_starts_again_when_its_own_disk_is_mounted() {
    let cluster = Cluster::new();
    let nodes = [CONTROLLER, Role::Relay.node(0), COORDINATOR].map(|id| cluster.start(id));
    for data in nodes.iter().map(|node| cluster.dir.data_path(node.id)) {
        mount(&data, files(&data).keys());
    }
    until(|| nodes.iter().all(|node| node.starts_again()).then_some(()));
}

fn seen(node: &Node) -> FolderSeen {
    let mut shown = FolderSeen::default();
    node.tend_folder(|seen| {
        shown = seen;
        None
    });
    shown
}

#[test]
fn a_gateway_or_aggregator_reports_the_mount_and_moves_only_when_told() {
    let cluster = Cluster::new();
    for id in [GATEWAY, Role::Aggregator.node(0)] {
        let (data, node) = (cluster.dir.data_path(id), cluster.start(id));
        let own = seen(&node).id;
        mount(&data, files(&data).keys());
        let mounted = until(|| seen(&node).mounted);
        let mut report = Report::default();
        node.add_counters(&mut report);
        assert_eq!((report.gauges["disk_displaced"], seen(&node).id, node.stopping()), (1.0, own, false));
        assert_eq!(mounted, folder_id(&data.metadata().unwrap()));
        node.tend_folder(|_| Some(FolderDuty::Move));
        assert!(node.starts_again());
    }
}

#[test]
fn the_operators_file_is_seen_while_the_node_runs_and_deleted_only_when_told() {
    let cluster = Cluster::new();
    let (choice, node) = (cluster.dir.data_path(GATEWAY).join(USE_THIS_DISK), cluster.start(GATEWAY));
    assert!(!seen(&node).is_chosen);
    fs::write(&choice, "").unwrap();
    until(|| seen(&node).is_chosen.then_some(()));
    assert!(choice.exists());
    node.tend_folder(|_| Some(FolderDuty::DropChoice));
    until(|| (!choice.exists()).then_some(()));
}

#[test]
fn a_gateway_refuses_to_leave_behind_the_readings_that_release_0_5_saved_beside_its_mount_point() {
    let cluster = Cluster::new();
    let config = cluster.config(GATEWAY);
    let beside = config.data.with_extension("unmounted");
    for (folder, is_refused) in [("brought", false), ("data", true)] {
        fs::create_dir_all(beside.join(folder)).unwrap();
        fs::write(beside.join(folder).join("readings-0000000001.seg"), "acked").unwrap();
        let error = Node::start(&config).err().map(|error| error.to_string());
        assert_eq!(error.as_ref().is_some_and(|it| it.contains("run 0.5.1")), is_refused, "{error:?}");
    }
}

#[test]
fn a_gateway_waits_for_the_disk_that_release_0_5_has_noted() {
    let cluster = Cluster::new();
    let config = cluster.config(GATEWAY);
    let note = config.data.with_extension("unmounted").join("mount-point");
    [note.parent().unwrap(), &config.data].map(fs::create_dir_all).into_iter().for_each(Result::unwrap);
    fs::write(&note, "0").unwrap();
    std::thread::scope(|scope| {
        let start = scope.spawn(|| Node::start(&config).is_ok());
        std::thread::sleep(std::time::Duration::from_secs(1));
        let has_waited = !start.is_finished();
        fs::write(config.data.join("use-this-disk"), "").unwrap();
        assert!(has_waited && start.join().unwrap() && !note.exists());
    });
}
