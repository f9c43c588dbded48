//! Trimming, damage, and what a log costs as it grows.

mod common;

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use common::{Id, block, contents, ids, open, scan};
use nordlicht_core::disk::{Disk, DiskFile, MemoryDisk, Snapshot, Space};
use nordlicht_store::{Span, Store, locate_blocks};
use nordlicht_wire::Window;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

const HOUR: u64 = 18_000;

fn readings(window: u64, seats: u32) -> Vec<Id> {
    (0..seats).map(|seat| Id { feeder: 1, window: Window(window), slot: 0, seat }).collect()
}

/// Commits once a span, up to window `end`, and keeps an hour.
fn run(store: &mut Store, end: u64, seats: u32) -> BTreeSet<Id> {
    let mut all = BTreeSet::new();
    for window in (0..end).step_by(50) {
        store.append(block(&readings(window, seats)));
        store.commit().unwrap();
        store.trim(Window(window).minus(HOUR)).unwrap();
        store.maintain(Window(window)).unwrap();
        all.extend(readings(window, seats));
    }
    all
}

fn assert_whole_since_oldest(store: &Store, written: &BTreeSet<Id>) {
    let kept = |id: &&Id| id.window >= store.oldest();
    assert!(contents(store).iter().filter(kept).eq(written.iter().filter(kept)));
}

fn size(disk: &MemoryDisk) -> u64 {
    disk.files().iter().map(|file| file.1).sum()
}

#[test]
fn a_log_that_is_trimmed_stays_small() {
    let disk = MemoryDisk::new();
    let written = run(&mut open(&disk), 3 * HOUR, 3);
    assert!(disk.files().len() < 70);
    disk.power_cut();
    let store = open(&disk);
    assert_eq!(store.reader().spans(), Some(Span::of(Window(2 * HOUR - 50))..Span::of(Window(3 * HOUR))));
    assert_whole_since_oldest(&store, &written);
}

#[test]
fn a_crash_inside_a_deletion_leaves_oldest_true_and_no_litter() {
    let disk = MemoryDisk::new();
    let written = run(&mut open(&disk), HOUR + HOUR / 4, 3);
    let before = disk.snapshot();
    for changes in 0..40 {
        disk.restore(&before);
        let mut store = open(&disk);
        disk.stop_after(Some(changes));
        let _ = store.trim(Window(HOUR));
        disk.power_cut();

        let mut store = open(&disk);
        assert_whole_since_oldest(&store, &written);
        (0..4).for_each(|_| store.trim(Window(9 * HOUR)).unwrap());
        disk.power_cut();
        disk.remove("readings.running").unwrap();
        // The mark, and the one run.
        assert_eq!((disk.files().len(), size(&disk)), (2, 0));
    }
}

#[test]
fn a_log_that_the_last_release_cut_short_keeps_its_position_and_all_that_is_left() {
    let left = block(&readings(7, 3));
    let files = [
        ("readings-0000000004.seg".into(), left.bytes().to_vec()),
        ("readings-0000000005-900.deleted".into(), Vec::new()),
    ];
    let disk = MemoryDisk::new();
    disk.restore(&Snapshot(files.into()));
    for _ in 0..2 {
        let mut store = open(&disk);
        assert_eq!((store.position(), contents(&store)), ((6 << 32) - 1, ids([&left])));
        store.maintain(Window(0)).unwrap();
        disk.power_cut();
    }
}

#[test]
fn the_position_falls_only_when_the_end_is_lost() {
    let disk = MemoryDisk::new();
    assert_eq!(open(&disk).position(), 0);
    let mut position = 0;
    // The second segment is the older one, so trimming deletes it first.
    for window in [2 * HOUR, 0] {
        let mut store = open(&disk);
        assert_eq!(store.position(), position);
        store.append(block(&readings(window, 3)));
        store.commit().unwrap();
        assert!(store.position() > position);
        position = store.position();
    }
    let whole = disk.snapshot();
    disk.tear("readings-0000000002.seg", 1);
    assert!(open(&disk).position() < position);

    disk.restore(&whole);
    for now in [2 * HOUR, 9 * HOUR] {
        open(&disk).trim(Window(now - HOUR)).unwrap();
        disk.power_cut();
        assert!(open(&disk).position() >= position);
    }
    assert_eq!(open(&disk).bytes(), 0);
}

#[test]
fn a_commit_syncs_once() {
    let disk = MemoryDisk::new();
    let mut store = open(&disk);
    run(&mut store, 1, 3);
    let before = disk.syncs();
    (1..9).for_each(|window| store.append(block(&readings(window, 3))));
    store.commit().unwrap();
    store.commit().unwrap();
    assert_eq!(disk.syncs(), before + 1);
}

#[test]
fn what_a_dead_process_left_unsynced_is_durable_once_the_log_is_open() {
    for its_sync_failed in [false, true] {
        let disk = MemoryDisk::new();
        let file = disk.create("readings-0000000001.seg").unwrap();
        file.write_all_at(block(&readings(7, 3)).bytes(), 0).unwrap();
        if its_sync_failed {
            disk.set_failing_syncs(true);
            assert!(file.sync().is_err());
            assert!(Store::open(Arc::new(disk.clone())).is_err());
            disk.set_failing_syncs(false);
        }
        open(&disk);
        disk.power_cut();
        assert_eq!(contents(&open(&disk)).len(), 3);
    }
}

#[test]
fn a_damaged_block_leaves_the_index_for_good() {
    let disk = MemoryDisk::new();
    let mut store = open(&disk);
    let written = run(&mut store, HOUR, 3);
    let place = &locate_blocks(&disk).unwrap()[30];
    disk.flip_bit(&place.file, place.offset * 8 + 200);
    scan(&store.reader(), &[], Span(30).windows(), 1 << 20);
    store.maintain(Window(HOUR)).unwrap();
    assert_eq!(store.damaged(), 1);
    assert_eq!(store.reader().summarize(&[1], Span(29)..Span(32)).unwrap().len(), 2);

    disk.power_cut();
    let store = open(&disk);
    assert_eq!((store.damaged(), contents(&store).len()), (0, written.len() - 3));
}

/// Counts the files that are opened for reading.
struct Counted(MemoryDisk, AtomicU64);

impl Disk for Counted {
    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }
    fn create(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.0.create(name)
    }
    fn open(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.1.fetch_add(1, Relaxed);
        self.0.open(name)
    }
    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }
    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }
    fn sync_folder(&self) -> io::Result<()> {
        self.0.sync_folder()
    }
    fn space(&self) -> io::Result<Space> {
        self.0.space()
    }
}

/// A segment for each span from 10,000 on. Each also holds a copied block from 10,000 spans earlier.
fn long_history(segments: u64) -> (Store, Arc<Counted>) {
    let disk = MemoryDisk::new();
    let mut store = open(&disk).with_segment_bytes(4096);
    for span in 0..segments {
        store.append(block(&readings(50 * span, 3)));
        store.append(block(&readings(50 * (span + 10_000), 1500)));
        store.commit().unwrap();
    }
    store.maintain(Window(0)).unwrap();
    let counted = Arc::new(Counted(disk, AtomicU64::new(0)));
    (Store::open(counted.clone()).unwrap(), counted)
}

#[test]
fn as_history_grows_a_restart_only_looks_for_each_segment_and_a_query_opens_no_more_files() {
    let [(_, short), (store, long)] = [300, 900].map(long_history);
    assert!(long.0.files().len() >= 1800);
    assert_eq!(long.1.load(Relaxed), short.1.load(Relaxed) + 600);

    let query = |span| ids(&scan(&store.reader(), &[1], Span(span).windows(), 1 << 20)).len();
    assert_eq!(query(899), 3);
    query(9000);
    let before = long.1.load(Relaxed);
    assert_eq!((query(500), query(10_100)), (3, 1500));
    assert!(long.1.load(Relaxed) - before <= 4);
}

#[test]
fn a_repair_is_not_counted_beside_old_damage_after_a_crash() {
    let (mut store, disk) = long_history(300);
    disk.0.flip_bit("readings-0000000001.seg", 200);
    store.unite(&[block(&readings(0, 3))]).unwrap();
    store.commit().unwrap();
    disk.0.power_cut();
    let summaries = common::summarized(&open(&disk.0).reader(), Span(0)..Span(1));
    assert_eq!(summaries, common::summaries(&readings(0, 3)));
}

#[test]
fn readers_see_whole_commits_while_segments_come_and_go() {
    let mut store = open(&MemoryDisk::new()).with_segment_bytes(4096);
    let reader = store.reader();
    let store = std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            run(&mut store, 2 * HOUR, 300);
            store
        });
        while !writer.is_finished() {
            assert_eq!(ids(&scan(&reader, &[], common::ALL_WINDOWS, 5000)).len() % 300, 0);
        }
        writer.join().unwrap()
    });
    assert_eq!(store.damaged(), 0);
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn garbage_around_blocks_and_in_the_index_costs_no_block(
        [before, between, after, index] in prop::array::uniform4(prop::collection::vec(any::<u8>(), 0..300)),
        cut in 0..50usize,
    ) {
        let [first, second] = [1, 2].map(|window| block(&readings(window, 40)));
        let segment = [&before, &second.bytes()[..cut], first.bytes(), &between, second.bytes(), &after].concat();
        let files = [("readings-0000000001.seg".into(), segment), ("readings-0000000001-0-1-9.idx".into(), index)];
        let disk = MemoryDisk::new();
        disk.restore(&Snapshot(files.into()));
        prop_assert_eq!(contents(&open(&disk)), ids([&first, &second]));
    }
}

#[test]
fn opening_tells_rot_from_what_a_power_cut_leaves() {
    let disk = MemoryDisk::new();
    let mut store = open(&disk);
    for window in (0..200).map(Window) {
        store.append(block(&Vec::from_iter((0..40).map(|seat| Id { feeder: 0, window, slot: 0, seat }))));
    }
    store.commit().unwrap();
    let found = |harm: fn(&mut Vec<u8>)| {
        let (mut snapshot, harmed) = (disk.snapshot(), MemoryDisk::new());
        snapshot.0.values_mut().filter(|bytes| !bytes.is_empty()).for_each(harm);
        harmed.restore(&snapshot);
        let reader = open(&harmed).reader();
        (reader.damaged(), reader.lost())
    };
    assert_eq!(found(|bytes| bytes[5000] ^= 1), (1, 1));
    assert_eq!(found(|bytes| bytes[5120..5632].fill(0)), (1, 0));
    assert_eq!(found(|bytes| bytes.truncate(bytes.len() - 1)), (1, 0));
}
