use std::collections::BTreeMap;
use std::io::{self, ErrorKind};

use nordlicht_core::disk::{Disk, DiskFile, MemoryDisk};
use nordlicht_runtime::RealDisk;
use proptest::prelude::*;
use proptest::test_runner::{Config, RngSeed, TestRunner};

use crate::*;

#[derive(Clone, Debug)]
enum Step {
    Create(String),
    Rename(String, String),
    Remove(String),
    SyncFolder,
    /// These act on a file that is held open, whatever has become of its name.
    Write(usize, u64, Vec<u8>),
    Resize(usize, u64),
    Read(usize, u64, usize),
    Sync(usize),
    Close(usize),
}

fn step() -> impl Strategy<Value = Step> {
    let (name, file) = ("[abc]", 0..4usize);
    prop_oneof![
        3 => name.prop_map(Step::Create),
        1 => (name, name).prop_map(|(from, to)| Step::Rename(from, to)),
        1 => name.prop_map(Step::Remove),
        1 => Just(Step::SyncFolder),
        6 => (file.clone(), 0..24u64, prop::collection::vec(1..=255u8, 1..12)).prop_map(|(f, at, bytes)| Step::Write(f, at, bytes)),
        2 => (file.clone(), 0..32u64).prop_map(|(f, size)| Step::Resize(f, size)),
        4 => (file.clone(), 0..24u64, 1..12usize).prop_map(|(f, at, len)| Step::Read(f, at, len)),
        2 => file.clone().prop_map(Step::Sync),
        1 => file.prop_map(Step::Close),
    ]
}

fn take(step: &Step, disk: &dyn Disk, open: &mut Vec<Box<dyn DiskFile>>) -> io::Result<Vec<u8>> {
    let mut read = Vec::new();
    let file = |index: &usize| open.get(index % open.len().max(1)).ok_or(ErrorKind::NotFound);
    match step {
        Step::Create(name) => open.push(disk.create(name)?),
        Step::Rename(from, to) => disk.rename(from, to)?,
        Step::Remove(name) => disk.remove(name)?,
        Step::SyncFolder => disk.sync_folder()?,
        Step::Write(index, offset, bytes) => file(index)?.write_all_at(bytes, *offset)?,
        Step::Resize(index, size) => file(index)?.set_size(*size)?,
        Step::Read(index, offset, len) => {
            read.resize(*len, 0xff);
            file(index)?.read_exact_at(&mut read, *offset)?;
        }
        Step::Sync(index) => file(index)?.sync()?,
        Step::Close(index) => open.truncate(*index),
    }
    Ok(read)
}

fn contents(disk: &dyn Disk) -> BTreeMap<String, Vec<u8>> {
    let read = |name: String| {
        let file = disk.open(&name).unwrap();
        let mut bytes = vec![0xff; file.size().unwrap() as usize];
        file.read_exact_at(&mut bytes, 0).unwrap();
        (name, bytes)
    };
    disk.list().unwrap().into_iter().map(read).collect()
}

/// The drill's disk saves nothing when it is dropped, so that is as SIGKILL.
#[test]
fn the_drill_disk_agrees_with_the_model_before_and_after_a_power_cut() {
    let (cluster, model) = (Cluster::new(), MemoryDisk::new());
    let config =
        Config { cases: 60, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() };
    let run = |steps: Vec<Step>| {
        model.power_cut();
        let disk = cluster.start(GATEWAY).disk();
        prop_assert_eq!(contents(&*disk), contents(&model));
        let (mut ours, mut theirs) = (Vec::new(), Vec::new());
        for step in &steps {
            let outcomes = [take(step, &*disk, &mut ours), take(step, &model, &mut theirs)];
            let [got, wanted] = outcomes.map(|outcome| outcome.map_err(|error| error.kind()));
            prop_assert_eq!(got, wanted, "{:?}", step);
        }
        prop_assert_eq!(contents(&*disk), contents(&model));
        Ok(())
    };
    TestRunner::new(config).run(&prop::collection::vec(step(), 0..60), run).unwrap();
}

#[test]
fn a_full_disk_refuses_growth_and_a_slow_one_saves_nothing_early() {
    let cluster = Cluster::new();
    let node = cluster.start(GATEWAY);
    let (disk, saved) = (node.disk(), || std::fs::read(cluster.dir.data_path(GATEWAY).join("log")).unwrap());
    let file = disk.create("log").unwrap();
    disk.sync_folder().unwrap();
    file.write_all_at(b"abc", 0).unwrap();

    cluster.order(&node, Faults { disk_full: true, ..Faults::default() });
    for outcome in [file.write_all_at(b"d", 3), file.set_size(9), disk.create("new").map(drop)] {
        assert_eq!(outcome.unwrap_err().kind(), ErrorKind::StorageFull);
    }
    cluster.order(&node, Faults { fsync_delay_ms: 600_000, ..Faults::default() });
    let sync = std::thread::spawn(move || file.sync());
    std::thread::sleep(Duration::from_millis(20));
    assert!(saved().is_empty() && !sync.is_finished());
    cluster.order(&node, Faults::default());
    sync.join().unwrap().unwrap();
    assert_eq!(saved(), b"abc");
    let witnessed = std::fs::read_to_string(cluster.dir.drill_control(GATEWAY).witness_path()).unwrap();
    let line: serde_json::Value = serde_json::from_str(witnessed.lines().last().unwrap()).unwrap();
    assert!(line["file"] == "log" && line["from"] == 0 && line["to"] == 3, "{line}");
}

#[test]
fn a_folder_has_one_user_at_a_time() {
    let folder = TempDir::new().unwrap();
    let path = folder.path().join("new/data");
    let first = RealDisk::open(&path).unwrap();
    assert!(RealDisk::open(&path).err().unwrap().to_string().contains("another process"));
    drop(first);
    RealDisk::open(&path).unwrap();
}

#[test]
fn no_other_user_can_read_a_file_whatever_its_folder_allows() {
    use std::os::unix::fs::MetadataExt;

    let folder = tempfile::tempdir().unwrap();
    RealDisk::open(folder.path()).unwrap().create("readings").unwrap();
    assert_eq!(folder.path().join("readings").metadata().unwrap().mode() & 0o077, 0);
}
