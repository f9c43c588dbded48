//! A log knows which log it is and which segments it must have, and takes no passing error for a loss.

mod common;

use std::sync::Arc;
use std::time::Duration;

use common::{Id, block, contents, open};
use nordlicht_core::Mono;
use nordlicht_core::catalogue::{LogMark, RUNS_KEPT};
use nordlicht_core::disk::{BAD_SECTOR_AFTER, Disk, MemoryDisk, WatchedDisk};
use nordlicht_store::{Block, Store, locate_blocks};
use nordlicht_wire::Window;

fn readings(window: u64) -> Block {
    block(&Vec::from_iter((0..40).map(|seat| Id { feeder: 1, window: Window(window), slot: 0, seat })))
}

fn segment(id: u32) -> String {
    format!("readings-{id:010}.seg")
}

fn index(disk: &MemoryDisk, id: u32) -> String {
    let mut names = disk.list().unwrap().into_iter();
    names.find(|it| it.starts_with(&format!("readings-{id:010}-")) && it.ends_with(".idx")).unwrap()
}

/// One run, with a segment for each window.
fn run(disk: &MemoryDisk, random: u64, windows: impl IntoIterator<Item = u64>) -> LogMark {
    let mut store = open(disk).with_random(random).with_segment_bytes(1);
    for window in windows {
        store.append(readings(window));
        store.commit().unwrap();
    }
    store.mark()
}

fn has(disk: &MemoryDisk, mark: LogMark) -> bool {
    mark.is_within(&open(disk).runs())
}

#[test]
fn a_longer_log_does_not_pass_for_another() {
    let (mounted, hidden) = (MemoryDisk::new(), MemoryDisk::new());
    let on_hidden = run(&hidden, 1, [0]);
    let first = run(&mounted, 2, 0..3);
    for random in 3..2 * RUNS_KEPT as u64 {
        let mark = run(&mounted, random << 20, [random]);
        assert!(has(&mounted, mark) && has(&mounted, first) && !has(&mounted, on_hidden));
    }
    assert!(has(&hidden, on_hidden) && !has(&hidden, first));
    assert_eq!(mounted.list().unwrap().iter().filter(|it| it.ends_with(".run")).count(), RUNS_KEPT);
}

#[test]
fn an_old_copy_that_has_grown_does_not_pass_for_the_original() {
    let disk = MemoryDisk::new();
    let (shared, old) = (run(&disk, 1, 0..2), disk.snapshot());
    let original = run(&disk, 2 << 32, 2..4);
    disk.restore(&old);
    assert!(run(&disk, 3 << 32, 4..9).position > original.position);
    assert!(has(&disk, shared) && !has(&disk, original));
}

/// It is found at each start until the lineage shows it, and then no more.
#[test]
fn any_segment_that_is_missing_or_cut_short_is_a_loss() {
    let harms: [fn(&MemoryDisk, u32); 5] = [
        |disk, id| disk.remove(&segment(id)).unwrap(),
        |disk, id| [index(disk, id), segment(id)].iter().for_each(|it| disk.remove(it).unwrap()),
        |disk, id| disk.tear(&segment(id), u32::MAX.into()),
        |disk, id| (disk.tear(&segment(id), 5), disk.remove(&index(disk, id)).unwrap()).1,
        |disk, id| (disk.tear(&segment(id), u32::MAX.into()), disk.flip_bit(&index(disk, id), 9)).1,
    ];
    let disk = MemoryDisk::new();
    run(&disk, 1, [0]);
    // More than a start reads.
    let (mark, whole) = (run(&disk, 2 << 32, 1..300), disk.snapshot());
    for (number, harm) in harms.into_iter().enumerate() {
        for id in [1, 2, 298] {
            disk.restore(&whole);
            harm(&disk, id);
            assert!(open(&disk).reader().lost() > 0, "harm {number} to segment {id}");
            let mut store = open(&disk);
            assert!(store.reader().lost() > 0);
            (0..3).for_each(|_| store.maintain(Window(0)).unwrap());
            disk.power_cut();
            let store = open(&disk);
            assert_eq!(
                (store.damaged(), contents(&store).len()),
                (0, 299 * 40),
                "harm {number} to segment {id}"
            );
            assert!(!has(&disk, mark));
        }
    }
}

#[test]
fn trimming_leaves_no_gap_and_hides_none() {
    let disk = MemoryDisk::new();
    let mark = run(&disk, 1, [0, 900, 50, 950]);
    open(&disk).trim(Window(500)).unwrap();
    assert!(open(&disk).damaged() == 0 && has(&disk, mark));
    [index(&disk, 2), segment(2)].iter().for_each(|it| disk.remove(it).unwrap());
    assert_eq!(open(&disk).reader().lost(), 1);
}

#[test]
fn one_segment_of_the_future_does_not_keep_all_others() {
    let disk = MemoryDisk::new();
    run(&disk, 1, [1 << 30].into_iter().chain(0..200));
    let mut store = open(&disk);
    (0..30).for_each(|_| store.trim(Window(500)).unwrap());
    assert!(disk.list().unwrap().iter().filter(|it| it.ends_with(".seg")).count() < 70);
    assert_eq!(open(&disk).damaged(), 0);
    disk.remove(&segment(1)).unwrap();
    assert_eq!(open(&disk).reader().lost(), 1);
}

fn one_segment(disk: &MemoryDisk) -> LogMark {
    let mut store = open(disk);
    (0..200).for_each(|window| store.append(readings(window)));
    store.commit().unwrap();
    store.mark()
}

#[test]
fn zeros_in_what_was_saved_shorten_the_log() {
    let disk = MemoryDisk::new();
    let mark = one_segment(&disk);
    // The running index was not synced, so nothing shows that the commit had ended.
    disk.power_cut();
    disk.open(&segment(1)).unwrap().write_all_at(&[0; 512], 5120).unwrap();
    let mut store = open(&disk);
    assert!(store.was_torn() && !mark.is_within(&store.runs()));
    store.forget_tear();
    store.maintain(Window(0)).unwrap();
    assert!(!open(&disk).was_torn() && !has(&disk, mark));
}

#[test]
fn a_tear_is_told_at_each_start_until_it_has_been_heard() {
    let disk = MemoryDisk::new();
    one_segment(&disk);
    disk.tear(&segment(1), 5);
    for start in 0..3 {
        run(&disk, start, [300 + start]);
        disk.power_cut();
        assert!(open(&disk).was_torn());
    }
    let mut store = open(&disk);
    store.forget_tear();
    store.maintain(Window(0)).unwrap();
    disk.power_cut();
    assert!(!open(&disk).was_torn());
}

#[test]
fn a_full_disk_leaves_no_torn_end() {
    let disk = MemoryDisk::new();
    let mut store = open(&disk);
    store.append(readings(0));
    store.commit().unwrap();
    disk.set_full(true);
    store.append(readings(1));
    assert!(store.commit().is_err());
    assert!(!open(&disk).was_torn());
}

#[test]
fn a_log_that_never_had_a_reading_forgets_how_far_it_was_trimmed() {
    for (windows, oldest) in [(0..0, 0), (0..1, 500)] {
        let disk = MemoryDisk::new();
        run(&disk, 1, windows);
        open(&disk).trim(Window(500)).unwrap();
        open(&disk).maintain(Window(0)).unwrap();
        assert_eq!(open(&disk).oldest(), Window(oldest));
    }
}

/// As 0.2 writes it for a segment of later blocks, which it takes for damage.
#[test]
fn an_index_of_an_earlier_release_hides_no_sound_block() {
    let disk = MemoryDisk::new();
    run(&disk, 1, 0..300);
    for (id, is_renamed) in [(1, true), (2, false)] {
        let mut name = index(&disk, id);
        disk.remove(&name).unwrap();
        if is_renamed {
            name = format!("readings-{id:010}-0-0-{}.idx", readings(0).bytes().len());
        }
        let body = [0xD7, b'N', b'I', 1, id as u8];
        let bytes = [&body[..], &crc32c::crc32c(&body).to_le_bytes()].concat();
        disk.create(&name).unwrap().write_all_at(&bytes, 0).unwrap();
    }
    for _ in 0..2 {
        let mut store = open(&disk);
        assert_eq!((contents(&store).len(), store.damaged()), (300 * 40, 0));
        store.maintain(Window(0)).unwrap();
    }
}

/// Tries each second, as a gateway does. Returns the log and how long that took.
fn open_within(disk: &Arc<WatchedDisk>, seconds: std::ops::Range<u64>) -> Option<(Store, Duration)> {
    seconds.into_iter().find_map(|second| {
        disk.look(Mono(second * 1_000_000)).ok();
        Some((Store::open(disk.clone()).ok()?, Duration::from_secs(second)))
    })
}

#[test]
fn an_outage_of_any_length_costs_no_block() {
    let disk = MemoryDisk::new();
    run(&disk, 1, 0..3);
    let (whole, watched) = (disk.snapshot(), Arc::new(WatchedDisk::new(Arc::new(disk.clone()))));
    disk.set_failing_reads(true);
    assert!(open_within(&watched, 0..100).is_none());
    disk.set_failing_reads(false);
    let (mut store, _) = open_within(&watched, 100..101).unwrap();
    assert_eq!(disk.snapshot(), whole);

    disk.set_failing_reads(true);
    for second in 101..200 {
        assert!(watched.look(Mono(second * 1_000_000)).is_err());
        assert!(store.reader().scan(&[], common::ALL_WINDOWS, 0, 1 << 20).is_err());
        store.maintain(Window(0)).unwrap();
    }
    disk.set_failing_reads(false);
    assert_eq!((contents(&store).len(), store.damaged()), (3 * 40, 0));
}

#[test]
fn a_bad_sector_costs_its_own_blocks_in_the_end_and_is_not_overwritten() {
    let disk = MemoryDisk::new();
    one_segment(&disk);
    let (whole, places) = (disk.snapshot(), locate_blocks(&disk).unwrap());
    let spared =
        places.iter().filter(|it| it.offset + u64::from(it.len) <= 4096 || it.offset >= 8192).count();
    disk.spoil_bytes(&segment(1), 5000..5001);
    let (store, took) = open_within(&Arc::new(WatchedDisk::new(Arc::new(disk.clone()))), 0..100).unwrap();
    assert!(took >= BAD_SECTOR_AFTER);
    assert_eq!((contents(&store).len(), disk.snapshot()), (spared * 40, whole));
}

#[test]
fn many_bad_sectors_are_proven_together() {
    let disk = MemoryDisk::new();
    run(&disk, 1, 0..12);
    (1..=10).for_each(|id| disk.spoil_bytes(&segment(id), 0..1));
    let (store, took) = open_within(&Arc::new(WatchedDisk::new(Arc::new(disk))), 0..1000).unwrap();
    assert_eq!((contents(&store).len(), took < 2 * BAD_SECTOR_AFTER), (2 * 40, true));
}

#[test]
fn the_proof_of_a_bad_sector_lasts_while_reads_go_on_failing_there() {
    let disk = MemoryDisk::new();
    run(&disk, 1, 0..3);
    disk.spoil_bytes(&segment(1), 0..1);
    let watched = Arc::new(WatchedDisk::new(Arc::new(disk)));
    let (_, took) = open_within(&watched, 0..100).unwrap();
    assert!((took.as_secs() + 1..200).all(|second| open_within(&watched, second..second + 1).is_some()));
}

#[test]
fn a_log_to_which_release_0_5_has_brought_another_vouches_for_both_until_it_loses_readings() {
    let own = MemoryDisk::new();
    let (of, at) = (run(&MemoryDisk::new(), 2, [1, 2]), run(&own, 1, [0, 1, 2]));
    assert!(!has(&own, of));
    own.create(&format!("readings-{:x}-{:x}-{:x}-{:x}.heir", of.run, of.position, at.run, at.position))
        .unwrap();
    assert!(has(&own, of) && has(&own, at));
    own.remove(&segment(3)).unwrap();
    assert!(!has(&own, of));
}

#[test]
fn a_segment_that_is_kept_among_trimmed_or_lost_ones_is_missed() {
    for lost_before in [None, Some(3), Some(150)] {
        for kept in [1, 102] {
            let disk = MemoryDisk::new();
            run(&disk, 1, [1 << 30].into_iter().chain(0..100).chain([1 << 31]).chain(100..200).chain([900]));
            let remove = |id| [index(&disk, id), segment(id)].iter().for_each(|it| disk.remove(it).unwrap());
            lost_before.into_iter().for_each(remove);
            let mut store = open(&disk);
            (0..3).for_each(|_| store.maintain(Window(0)).unwrap());
            (0..30).for_each(|_| store.trim(Window(500)).unwrap());
            assert_eq!(disk.list().unwrap().iter().filter(|it| it.ends_with(".seg")).count(), 3);
            assert_eq!(open(&disk).damaged(), 0);
            remove(kept);
            assert_eq!(open(&disk).reader().lost(), 1, "segment {kept} after {lost_before:?}");
        }
    }
}

#[test]
fn trimming_around_a_kept_segment_needs_no_space_and_a_power_cut_makes_it_no_loss() {
    let disk = MemoryDisk::new();
    let mark = run(&disk, 1, [900, 0, 600, 1, 2, 950, 3]);
    open(&disk).maintain(Window(0)).unwrap();
    let before = disk.snapshot();
    for changes in 0..60 {
        disk.restore(&before);
        let mut store = open(&disk);
        disk.set_full(true);
        disk.stop_after(Some(changes));
        let outcome = store.trim(Window(500)).and_then(|()| store.trim(Window(700)));
        assert!(outcome.is_ok() || changes < 59);
        disk.power_cut();
        let mut store = open(&disk);
        assert!(store.damaged() == 0 && has(&disk, mark), "after {changes} changes");
        store.trim(Window(1000)).unwrap();
        disk.set_full(false);
        let files = Vec::from_iter(disk.files().into_iter().filter(|it| !it.0.contains(".run")));
        assert_eq!(files, [("readings-0000000007-1000.trimmed".into(), 0)], "after {changes} changes");
    }
}

#[test]
fn a_log_tells_where_its_lost_blocks_were_only_if_an_index_knew_them_all() {
    let disk = MemoryDisk::new();
    run(&disk, 1, 0..5);
    assert_eq!(open(&disk).reader().holes(0), []);
    disk.flip_bit(&segment(3), 200);
    let holes = open(&disk).reader().holes(0).remove(0);
    assert_eq!((holes.of(1), holes.of(0)), (Window(2)..Window(3), Window(0)..Window(0)));
    disk.remove(&index(&disk, 2)).unwrap();
    [200, 300].into_iter().for_each(|bit| disk.flip_bit(&segment(2), bit));
    assert_eq!(open(&disk).reader().holes(0), []);
}

#[test]
fn the_end_of_a_log_tells_of_a_backlog_that_was_still_going_on() {
    for (windows, from) in [([900, 100, 910, 911], 910), ([900, 910, 100, 911], 100)] {
        let disk = MemoryDisk::new();
        let mut store = open(&disk);
        assert_eq!(store.reader().open_from().unwrap(), None);
        windows.into_iter().for_each(|window| store.append(readings(window)));
        store.commit().unwrap();
        assert_eq!(open(&disk).reader().open_from().unwrap(), Some(Window(from)));
    }
}

const RUNNING: &str = "readings.running";

/// An open segment of 100 commits, after a power cut. Returns its end, and the offset of each window's block.
fn open_segment(disk: &MemoryDisk, first: u64) -> (LogMark, Vec<u64>) {
    let mut store = open(disk);
    for window in first..first + 100 {
        store.append(readings(window));
        store.commit().unwrap();
    }
    store.maintain(Window(0)).unwrap();
    disk.power_cut();
    (store.mark(), locate_blocks(disk).unwrap().iter().map(|it| it.offset).collect())
}

fn holes(store: &Store) -> Vec<std::ops::Range<u64>> {
    store.reader().holes(0).iter().map(|it| it.of(1)).map(|it| it.start.0..it.end.0).collect()
}

#[test]
fn damage_in_the_open_segment_costs_only_its_own_blocks() {
    let disk = MemoryDisk::new();
    let ((mark, offsets), whole) = (open_segment(&disk, 0), disk.snapshot());
    // Any bit of a block, its header's too.
    for bit in (8 * offsets[20]..8 * offsets[21]).step_by(5) {
        disk.restore(&whole);
        [bit, 8 * offsets[70]].into_iter().for_each(|bit| disk.flip_bit(&segment(1), bit));
        // The records of other blocks.
        [3, 2000].into_iter().for_each(|bit| disk.flip_bit(RUNNING, bit));
        let store = open(&disk);
        assert_eq!(holes(&store), [20..21, 70..71]);
        assert!(mark.is_within(&store.runs()) && !store.was_torn() && store.reader().lost() == 2);
    }
    disk.restore(&whole);
    disk.open(&segment(1)).unwrap().write_all_at(&[0; 1024], 5120).unwrap();
    let [first, last] = [5120, 6143].map(|at| offsets.partition_point(|it| *it <= at) as u64 - 1);
    let store = open(&disk);
    assert!(holes(&store).into_iter().eq(Some(first..last + 1)) && mark.is_within(&store.runs()));
}

#[test]
fn damage_is_not_placed_by_a_running_index_that_lacks_it_or_is_of_another_log() {
    let (disk, other) = (MemoryDisk::new(), MemoryDisk::new());
    let ((_, offsets), mut left) = (open_segment(&disk, 0), disk.snapshot());
    open_segment(&other, 100);
    let own = left.0[RUNNING].clone();
    for running in [own[..own.len() / 2].to_vec(), other.snapshot().0[RUNNING].clone()] {
        left.0.insert(RUNNING.into(), running);
        disk.restore(&left);
        let bytes = [20, 70].into_iter().flat_map(|block| [12, 20].map(|at| offsets[block] + at));
        bytes.for_each(|byte| disk.flip_bit(&segment(1), 8 * byte));
        let store = open(&disk);
        assert!(store.reader().lost() == 2 && holes(&store).is_empty());
    }
}

#[test]
fn one_bad_byte_is_placed_without_any_index() {
    let disk = MemoryDisk::new();
    let (_, offsets) = open_segment(&disk, 0);
    disk.remove(RUNNING).and(disk.sync_folder()).unwrap();
    let (without, mut foreign, other) = (disk.snapshot(), disk.snapshot(), MemoryDisk::new());
    open_segment(&other, 100);
    foreign.0.insert(RUNNING.into(), other.snapshot().0[RUNNING].clone());
    for (whole, byte) in (offsets[20]..offsets[21]).flat_map(|it| [(&without, it), (&foreign, it)]) {
        disk.restore(whole);
        [0, 1 + byte % 7].into_iter().for_each(|bit| disk.flip_bit(&segment(1), 8 * byte + bit));
        assert!(holes(&open(&disk)).into_iter().eq(Some(20..21)), "byte {}", byte - offsets[20]);
    }
}

#[test]
fn a_segment_that_has_lost_whole_commits_is_torn_if_the_running_index_has_them() {
    let disk = MemoryDisk::new();
    let (_, offsets) = open_segment(&disk, 0);
    assert!(!open(&disk).was_torn());
    disk.open(&segment(1)).unwrap().set_size(offsets[98]).unwrap();
    let store = open(&disk);
    assert!(store.was_torn() && store.reader().lost() == 0);
}
