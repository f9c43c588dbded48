//! Searches for many feeders at once.

#[allow(dead_code)]
mod common;

use common::{ALL_WINDOWS, Id, block, contents, ids, open, scan};
use nordlicht_core::disk::MemoryDisk;
use nordlicht_store::{Block, Sought, Store};
use nordlicht_wire::{FeederId, Window};

const FEEDERS: FeederId = 200;

/// A block of two windows for each feeder.
fn commit_at(first: u64, seats: u32) -> impl Iterator<Item = Block> {
    (0..FEEDERS).map(move |feeder| {
        let all = (first..first + 2).flat_map(|at| (0..seats).map(move |seat| (Window(at), seat)));
        block(&Vec::from_iter(all.map(|(window, seat)| Id { feeder, window, slot: 0, seat })))
    })
}

/// Three spans in six segments.
fn log(disk: &MemoryDisk) -> Store {
    let mut store = open(disk).with_segment_bytes(1);
    for first in [0, 48, 50, 98, 100, 148] {
        commit_at(first, 2).for_each(|block| store.append(block));
        store.commit().unwrap();
    }
    store
}

#[test]
fn uniting_goes_through_a_segment_once_however_many_feeders_it_is_for() {
    let disk = MemoryDisk::new();
    let mut store = log(&disk);
    let (before, opens) = (contents(&store).len(), disk.opens());
    store.unite(&Vec::from_iter(commit_at(48, 3).chain(commit_at(100, 3)))).unwrap();
    assert_eq!(disk.opens() - opens, 2);
    store.commit().unwrap();
    assert_eq!(contents(&store).len(), before + 4 * usize::from(FEEDERS));
}

#[test]
fn a_search_finds_the_blocks_that_touch_its_windows_unless_they_are_trimmed() {
    let mut store = log(&MemoryDisk::new());
    let wanted =
        [(0, 1..2), (1, 2..48), (2, 47..49), (3, 49..50), (3, 50..100), (199, 149..150), (200, 0..50)];
    let mut sought = Sought::default();
    wanted.iter().for_each(|(feeder, at)| sought.add(*feeder, Window(at.start)..Window(at.end)));
    for (trimmed, count) in [(0, 6), (50, 3)] {
        store.trim(Window(trimmed)).unwrap();
        let mut found = Vec::new();
        store.reader().find(&sought, |block| found.push(block)).unwrap();
        let mut all = scan(&store.reader(), &[], ALL_WINDOWS, 1 << 20);
        all.retain(|it| {
            let touches = |at: &std::ops::Range<u64>| it.planes().any(|plane| at.contains(&plane.window.0));
            wanted.iter().any(|(feeder, at)| *feeder == it.feeder() && touches(at))
        });
        assert_eq!((found.len(), ids(&found)), (count, ids(&all)));
    }
}
