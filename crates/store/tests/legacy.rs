//! A log that 0.4 has written: fifteen readings in two segments, and one that took the place of another.

#[allow(dead_code)]
mod common;

use common::{ALL_WINDOWS, open, scan, summarized};
use nordlicht_core::disk::{Disk, MemoryDisk};
use nordlicht_store::{Encoder, Row, Span, Store};
use nordlicht_wire::{Values, Window};

const FIRST_SEGMENT: &str = "readings-0000000001.seg";

fn old_disk() -> MemoryDisk {
    let disk = MemoryDisk::new();
    for entry in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/log-0.4.0")).unwrap().flatten()
    {
        let file = disk.create(entry.file_name().to_str().unwrap()).unwrap();
        file.write_all_at(&std::fs::read(entry.path()).unwrap(), 0).unwrap();
        file.sync().unwrap();
    }
    disk.sync_folder().unwrap();
    disk
}

fn row(window: u64, seat: u32, power_w: i32) -> Row {
    Row { window: Window(window), seat, values: Values { power_w, ..Values::default() }, ..Row::default() }
}

fn written() -> Vec<Row> {
    (10..15).flat_map(|window| [row(window, 0, 1), row(window, 1, 2), row(window, 900, 3)]).collect()
}

fn rows(log: &Store) -> Vec<Row> {
    let mut rows = Vec::new();
    scan(&log.reader(), &[], ALL_WINDOWS, 1 << 20).iter().for_each(|block| block.rows(&mut rows).unwrap());
    rows.sort();
    rows
}

#[test]
fn it_compares_as_equal_to_a_new_log_with_the_same_readings() {
    let (disk, mut new) = (old_disk(), open(&MemoryDisk::new()));
    new.append(Encoder::default().encode(3, &written()));
    new.commit().unwrap();
    // The second time, its indexes have been written anew.
    for _ in 0..2 {
        let mut old = open(&disk);
        let [own, others] = [&old, &new].map(|log| summarized(&log.reader(), Span(0)..Span(1)));
        assert_eq!((rows(&old), own, old.damaged()), (written(), others, 0));
        old.maintain(Window(0)).unwrap();
    }
}

#[test]
fn a_reading_that_replaced_another_joins_it() {
    let (disk, mut both) = (old_disk(), [written(), vec![row(12, 1, 77)]].concat());
    both.sort();
    for _ in 0..2 {
        let mut log = open(&disk);
        log.unite(&Vec::from(log.kept_beside())).unwrap();
        log.commit().unwrap();
        assert_eq!(rows(&log), both);
    }
    open(&disk).trim(Window(50)).unwrap();
    assert!(open(&disk).kept_beside().is_empty());
}

#[test]
fn damage_costs_one_block_and_is_counted() {
    let disk = old_disk();
    disk.flip_bit(FIRST_SEGMENT, 8 * 30);
    let log = open(&disk);
    assert_eq!((&rows(&log)[..], log.reader().lost()), (&written()[3..], 1));
}
