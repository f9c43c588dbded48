//! The store against openraft's own suite, and against damage.

use std::sync::Arc;

use nordlicht_core::disk::{Disk, MemoryDisk};
use nordlicht_state::{Command, Format, State};
use nordlicht_wire::Epoch;
use openraft::StorageError;
use openraft::storage::{RaftLogStorage, RaftLogStorageExt, RaftStateMachine};
use openraft::testing::log::{StoreBuilder, Suite};
use proptest::prelude::*;
use tokio::sync::watch;

use super::file::{Contents, Ending};
use super::machine::Machine;
use super::origin::Home;
use super::record::{NAME, Record};
use super::rpc::{Call, Packet};
use super::{Entry, LogId, Options, Provenance, Replica, SnapshotMeta, Store, Types, Vote};

struct Closer(Store);

impl Drop for Closer {
    fn drop(&mut self) {
        self.0.close();
    }
}

struct OnMemoryDisk;

impl StoreBuilder<Types, Store, Machine, Closer> for OnMemoryDisk {
    async fn build(&self) -> Result<(Closer, Store, Machine), StorageError<Types>> {
        let store = Store::open(Arc::new(MemoryDisk::new()), true, &Provenance::default()).unwrap();
        Ok((Closer(store.clone()), store.clone(), Machine::new(store, watch::channel(Arc::default()).0)))
    }
}

#[tokio::test]
async fn the_store_passes_openrafts_suite() {
    Suite::test_all(OnMemoryDisk).await.unwrap();
}

fn entry(term: u64, index: u64) -> Entry {
    let log_id = LogId::new(Vote::new(term, 0).leader_id, index);
    Entry { log_id, payload: openraft::EntryPayload::Normal(Command::Reserve { used: Epoch(index) }) }
}

fn log_of(contents: &Contents) -> Vec<LogId> {
    contents.entries.iter().map(|entry| entry.log_id).collect()
}

#[tokio::test]
async fn what_was_reported_flushed_survives_a_power_cut_even_after_failed_writes() {
    let disk = Arc::new(MemoryDisk::new());
    let mut store = Store::open(disk.clone(), true, &Provenance::default()).unwrap();
    store.blocking_append((0..5).map(|index| entry(1, index))).await.unwrap();
    store.truncate_after(Some(entry(1, 2).log_id)).await.unwrap();
    disk.set_failing_syncs(true);
    let mut writing = store.clone();
    let write = tokio::spawn(async move {
        writing.blocking_append([entry(2, 3)]).await.unwrap();
        writing.save_vote(&Vote::new(2, 1)).await.unwrap();
    });
    tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    assert!(!write.is_finished());
    disk.set_failing_syncs(false);
    write.await.unwrap();
    store.close();
    disk.power_cut();

    let (contents, ending) = Contents::load(&*disk).unwrap();
    assert_eq!((contents.vote, ending), (Some(Vote::new(2, 1)), Ending::Clean));
    assert_eq!(
        log_of(&contents),
        [entry(1, 0), entry(1, 1), entry(1, 2), entry(2, 3)].map(|entry| entry.log_id)
    );
}

#[tokio::test]
async fn a_file_that_was_replaced_by_one_of_the_very_size_to_come_is_written_again() {
    let folder = tempfile::tempdir().unwrap();
    let (path, other) = (folder.path().join(NAME), folder.path().join("other"));
    let disk = Arc::new(nordlicht_runtime::RealDisk::open(folder.path()).unwrap());
    let mut store = Store::open(disk.clone(), true, &Provenance::default()).unwrap();
    let mut sizes = Vec::new();
    for index in 0..4 {
        store.blocking_append([entry(1, index)]).await.unwrap();
        sizes.push(path.metadata().unwrap().len() as usize);
    }
    std::fs::write(&other, vec![0; 2 * sizes[3] - sizes[2]]).unwrap();
    std::fs::rename(other, path).unwrap();
    store.blocking_append([entry(1, 4)]).await.unwrap();
    store.close();
    assert_eq!(Contents::load(&*disk).unwrap().0.entries.len(), 5);
}

#[tokio::test]
async fn entries_that_come_while_a_snapshot_is_written_are_in_the_shorter_file() {
    let disk = Arc::new(MemoryDisk::new());
    let mut store = Store::open(disk.clone(), true, &Provenance::default()).unwrap();
    store.blocking_append((0..5).map(|index| entry(1, index))).await.unwrap();
    let meta = SnapshotMeta { last_log_id: Some(entry(1, 3).log_id), ..SnapshotMeta::default() };
    store.compact(meta, vec![7; 20 << 20].into());
    let mut next = 5;
    while disk.open(NAME).unwrap().size().unwrap() < 20 << 20 {
        store.blocking_append([entry(1, next)]).await.unwrap();
        next += 1;
    }
    store.blocking_append([entry(1, next)]).await.unwrap();
    store.close();
    disk.power_cut();

    let (contents, _) = Contents::load(&*disk).unwrap();
    assert!(contents.snapshot.is_some());
    assert_eq!(log_of(&contents), (4..=next).map(|index| entry(1, index).log_id).collect::<Vec<_>>());
}

#[test]
fn every_cut_and_every_flipped_bit_leaves_an_earlier_state() {
    let mut bytes = Contents { whole: true, ..Contents::default() }.encode();
    (0..6).for_each(|index| Record::Entry(entry(1, index)).write(&mut bytes));
    let full = log_of(&Contents::decode(&bytes).unwrap().0);
    assert_eq!(full.len(), 6);
    for len in 0..bytes.len() {
        let (contents, ending) = Contents::decode(&bytes[..len]).unwrap();
        assert!(full.starts_with(&log_of(&contents)) && ending != Ending::Damaged);
    }
    for bit in 0..bytes.len() * 8 {
        let mut damaged = bytes.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        let (contents, ending) = Contents::decode(&damaged).unwrap();
        assert!(full.starts_with(&log_of(&contents)) && ending == Ending::Damaged && !contents.whole);
    }
}

#[test]
fn a_last_write_of_which_only_the_first_sectors_arrived_is_torn_and_no_damage() {
    let mut bytes = Contents { whole: true, ..Contents::default() }.encode();
    (0..1000).for_each(|index| Record::Entry(entry(1, index)).write(&mut bytes));
    for from in (512..bytes.len()).step_by(512) {
        let mut torn = bytes.clone();
        torn[from..].fill(0);
        let (contents, ending) = Contents::decode(&torn).unwrap();
        assert_eq!((contents.whole, ending), (true, Ending::Torn), "from {from}");
        torn[from - 100] ^= 1;
        assert_eq!(Contents::decode(&torn).unwrap().1, Ending::Damaged);
    }
}

#[test]
fn a_file_of_a_later_release_is_refused() {
    let (mut bytes, later) = (Vec::new(), Format::NEWEST.number() + 1);
    Record::Format(later).write(&mut bytes);
    assert!(
        Contents::decode(&bytes).unwrap_err().to_string().starts_with(&format!("{NAME} has format {later}"))
    );
}

#[tokio::test]
async fn the_file_names_a_later_format_before_its_first_entry_or_snapshot_and_no_sooner() {
    let upgrade = Command::Upgrade(Format::NEWEST);
    for is_snapshot in [false, true] {
        let disk = Arc::new(MemoryDisk::new());
        let mut store = Store::open(disk.clone(), true, &Provenance::default()).unwrap();
        store.blocking_append([entry(1, 0)]).await.unwrap();
        assert_eq!(Contents::load(&*disk).unwrap().0.format, 4);
        let next = Entry { payload: openraft::EntryPayload::Normal(upgrade.clone()), ..entry(1, 1) };
        if is_snapshot {
            let mut state = State::default();
            state.apply(1, &upgrade);
            let meta = SnapshotMeta { last_log_id: Some(next.log_id), ..SnapshotMeta::default() };
            let mut machine = Machine::new(store.clone(), watch::channel(Arc::default()).0);
            machine.install_snapshot(&meta, state.encode(Vec::new()).into()).await.unwrap();
        } else {
            store.blocking_append([next.clone()]).await.unwrap();
        }
        store.close();
        let file = disk.open(NAME).unwrap();
        let mut bytes = vec![0; file.size().unwrap() as usize];
        file.read_exact_at(&mut bytes, 0).unwrap();
        let cuts = (0..=bytes.len()).map(|len| Contents::decode(&bytes[..len]).unwrap().0);
        let formats = cuts.filter(|it| it.last_log_id() == Some(next.log_id)).map(|it| it.format);
        assert_eq!(formats.min(), Some(Format::NEWEST.number()));
    }
}

proptest! {
    #[test]
    fn garbage_decodes_to_nothing_or_to_a_message(bytes in proptest::collection::vec(prop_oneof![0..4_u8, any::<u8>()], 1..200)) {
        prop_assert!(Contents::decode(&bytes).unwrap().0.entries.is_empty());
        if let Ok(packet) = postcard::from_bytes::<Packet>(&bytes) {
            prop_assert!(postcard::to_stdvec(&packet).unwrap().len() <= bytes.len());
        }
    }
}

#[test]
fn a_log_that_cannot_be_opened_stops_the_start_and_is_left_alone() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join(NAME);
    std::os::unix::fs::symlink(&path, &path).unwrap();
    let disk = nordlicht_runtime::RealDisk::open(folder.path()).unwrap();
    assert!(Store::open(Arc::new(disk), false, &Provenance::default()).is_err());
    assert!(path.is_symlink());
}

#[tokio::test]
async fn a_file_that_cannot_be_read_is_left_alone_until_others_stand_in_and_is_then_kept() {
    let disk = Arc::new(MemoryDisk::new());
    let mut bytes = Contents { whole: true, ..Contents::default() }.encode();
    (0..1000).for_each(|index| Record::Entry(entry(1, index)).write(&mut bytes));
    disk.create(NAME).unwrap().write_all_at(&bytes, 0).unwrap();
    let is_sound = |name| {
        let mut read = vec![0; bytes.len()];
        disk.open(name).unwrap().read_exact_at(&mut read, 0).is_ok() && read == bytes
    };
    disk.set_failing_reads(true);
    let store = Store::open(disk.clone(), false, &Provenance::default()).unwrap();
    assert!(!store.has_become_readable());
    store.save_mark(Default::default());
    tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    disk.set_failing_reads(false);
    assert!(store.has_become_readable() && is_sound(NAME));
    store.close();

    disk.spoil_bytes(NAME, 9000..9001);
    let mut store = Store::open(disk.clone(), false, &Provenance::default()).unwrap();
    let (whole, entries) = store.read(|contents| (contents.whole, contents.entries.len()));
    assert!(!whole && (100..1000).contains(&entries));
    store.adopt("");
    store.save_vote(&Vote::new(2, 1)).await.unwrap();
    store.close();
    assert_eq!(disk.open("raft.damaged").unwrap().size().unwrap(), bytes.len() as u64);
}

#[test]
fn a_log_is_a_copy_if_its_file_or_folder_is_not_the_one_that_it_was_written_to() {
    let (home, written_us) = (Home { coordinator: 1, folder: 7 }, 1_800_000_000_000_000);
    let entries = [entry(1, 0)].into();
    let log = Contents { entries, home: Some(home), written_us: Some(written_us), ..Contents::default() };
    let is_anothers = |log: &Contents, home, later_s: u64| {
        let changed_us = Some(written_us + later_s * 1_000_000);
        Provenance { changed_us, home, ..Provenance::default() }.copy(log).map(|copy| copy.is_anothers)
    };
    assert_eq!(is_anothers(&log, home, 1), None);
    assert_eq!(is_anothers(&log, home, 3), Some(false));
    assert_eq!(is_anothers(&log, Home { folder: 8, ..home }, 0), Some(false));
    assert_eq!(is_anothers(&log, Home { coordinator: 2, ..home }, 0), Some(true));

    // Format 1 has only its marks: a time, how far that was ahead of the wall clock, and one more time.
    let mark = postcard::to_stdvec(&(written_us + 60_700_000, 60_000_000_i64, 0_u64)).unwrap();
    let old = Contents { home: None, written_us: None, mark: postcard::from_bytes(&mark).unwrap(), ..log };
    assert_eq!([1, 3].map(|later_s| is_anothers(&old, home, later_s)), [None, Some(false)]);
}

#[test]
fn a_later_ctime_is_no_copy_if_the_mtime_and_the_stamp_fit_the_last_write() {
    let written_us: u64 = 1_800_000_000_000_000;
    let log = Contents { entries: [entry(1, 0)].into(), written_us: Some(written_us), ..Contents::default() };
    let at = |ms: i64| written_us.saturating_add_signed(ms * 1000);
    let is_copy = |modified_ms, stamp_ms: Option<i64>| {
        let (changed_us, modified_us) = (Some(at(3_600_000)), Some(at(modified_ms)));
        let stamp = stamp_ms.map(|ms| super::stamp::Stamp(at(ms)));
        Provenance { changed_us, modified_us, stamp, ..Provenance::default() }.copy(&log).is_some()
    };
    assert!(!is_copy(0, Some(5)), "chown");
    assert!(!is_copy(0, Some(-5000)), "chown after a power cut");
    assert!(is_copy(3_600_000, Some(5)), "cp, or touch");
    assert!(is_copy(0, Some(500)), "cp -p of a log that lacks the last write");
    assert!(is_copy(0, None) && is_copy(0, Some(-3_600_000)), "an earlier release has written it");
}

/// Whether a real log passes for a copy after a shell command. The folder `old` has a faithful copy from before the last write.
fn is_copy_after(command: &str) -> bool {
    let home = tempfile::tempdir().unwrap();
    let (data, pause) =
        (home.path().join("data"), |ms| std::thread::sleep(std::time::Duration::from_millis(ms)));
    let run = |command| {
        let status = std::process::Command::new("sh").args(["-c", command]).current_dir(&home).status();
        assert!(status.unwrap().success(), "{command}");
    };
    let disk: Arc<dyn Disk> = Arc::new(nordlicht_runtime::RealDisk::open(&data).unwrap());
    let provenance = || Provenance::of(&data, disk.clone(), String::new(), 0).unwrap();
    let stamp = || provenance().stamp.map_or(0, |stamp| stamp.0);
    let store = Store::open(disk.clone(), true, &provenance()).unwrap();
    store.record(Record::Entry(entry(1, 0)));
    for then in ["cp -a data old", "true"] {
        let last = stamp();
        while stamp() == last {
            pause(500);
            store.save_mark(Default::default());
            pause(300);
        }
        run(then);
    }
    store.close();
    pause(2100);
    run(command);
    provenance().copy(&Contents::load(&*disk).unwrap().0).is_some()
}

#[test]
fn no_change_of_metadata_passes_for_a_copy_and_no_copy_for_a_change_of_metadata() {
    let ways = [
        ("chown -R $(id -u) data && chmod -R g+rw data", false),
        ("cp -al data links && mv data/raft.log . && mv raft.log data", false),
        ("touch data/raft.log", true),
        ("cp old/raft.log data", true),
        ("cp -p old/raft.log data", true),
        ("mv old/raft.log data", true),
        ("cp -a old/. data", true),
        ("rm data/* && cp -a old/. data", true),
        ("rm data/* && mv old/* data", true),
    ];
    let asking = ways.map(|(command, _)| std::thread::spawn(move || (command, is_copy_after(command))));
    assert_eq!(asking.map(|thread| thread.join().unwrap()), ways);
}

#[test]
fn a_snapshot_counts_as_committed_before_raft_has_loaded_it() {
    let mut own = Contents::default();
    let meta = SnapshotMeta { last_log_id: Some(entry(2, 4).log_id), ..SnapshotMeta::default() };
    own.take(Record::Snapshot(meta, Default::default()));
    assert!(own.contradicts(own.known_committed().unwrap(), entry(3, 2).log_id));
}

#[test]
fn an_entry_of_an_earlier_term_contradicts_a_log_as_one_of_a_later_does() {
    let entries = [entry(2, 5), entry(7, 6), entry(7, 7), entry(8, 8)].into();
    let own = Contents { purged: Some(entry(2, 4).log_id), entries, ..Contents::default() };
    let contradicts = |(term, index)| own.contradicts(entry(7, 7).log_id, entry(term, index).log_id);
    assert!([(3, 2), (1, 4), (2, 6), (9, 7), (2, 8), (6, 90)].into_iter().all(contradicts));
    assert!(![(1, 2), (2, 4), (7, 6), (7, 8), (9, 8)].into_iter().any(contradicts));
}

#[test]
fn a_starting_coordinator_asks_a_slow_one_only_one_question_at_a_time() {
    let (posted, packets) = std::sync::mpsc::channel();
    let _replica = Replica::start(Options {
        me: 0,
        boot: 0,
        coordinators: [0, 1].map(|index| (index, ([127, 0, 0, 1], index).into())).into(),
        form: true,
        disk: Arc::new(MemoryDisk::new()),
        provenance: Provenance::default(),
        post: Box::new(move |_, bytes| _ = posted.send(bytes)),
        wake: Box::new(|| {}),
    })
    .unwrap();
    let ids =
        Vec::from_iter(packets.iter().take(20).map(|bytes| match postcard::from_bytes(&bytes).unwrap() {
            Packet::Call(id, _, Call::LogStatus) => id,
            _ => panic!("it has heard nobody, so it can only ask"),
        }));
    assert!(ids.is_sorted() && ids[0] < ids[19], "{ids:?}");
}
