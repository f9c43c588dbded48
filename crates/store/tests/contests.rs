//! Two gateways that have saved different readings for one slot.

#[allow(dead_code)]
mod common;

use std::sync::Arc;

use common::open;
use nordlicht_core::catalogue::FileId;
use nordlicht_core::disk::MemoryDisk;
use nordlicht_store::{Block, Contested, Encoder, Row, Sealed, Span, Store};
use nordlicht_wire::{State, Window};

const FEEDER: u16 = 3;

fn rows() -> Vec<Row> {
    let seats = |window| (0..4).map(move |seat| Row { window: Window(window), seat, ..Row::default() });
    (10..20).flat_map(seats).collect()
}

/// One reading differs, and in nothing that the totals show.
fn with_a_rival() -> Vec<Row> {
    let mut rows = rows();
    rows[4 * 5 + 2].values.state = State(1);
    rows
}

fn named() -> Contested {
    Contested([(FEEDER, Window(15)..Window(16))].into())
}

fn blocks(rows: &[Row], size: usize) -> Vec<Block> {
    rows.chunks(size).map(|rows| Encoder::default().encode(FEEDER, rows)).collect()
}

fn log_of(disk: &MemoryDisk, blocks: Vec<Block>) -> Store {
    let mut log = open(disk);
    blocks.into_iter().for_each(|block| log.append(block));
    log.commit().unwrap();
    log
}

#[test]
fn uniting_names_the_slots_that_have_another_reading_however_the_blocks_are_cut() {
    for size in [1, 7, 8, 40] {
        let mut log = log_of(&MemoryDisk::new(), blocks(&rows()[..30], 8));
        assert_eq!(log.unite(&blocks(&rows(), size)).unwrap().windows, Contested::default());
        assert_eq!(log.unite(&blocks(&with_a_rival(), size)).unwrap().windows, named());

        let both = [blocks(&rows(), 8), blocks(&with_a_rival(), size)].concat();
        assert_eq!(open(&MemoryDisk::new()).unite(&both).unwrap().windows, named());
    }
}

#[test]
fn summaries_tell_such_logs_apart_also_from_their_saved_indexes() {
    let [one, same, other] = [rows(), rows(), with_a_rival()].map(|rows| {
        let disk = MemoryDisk::new();
        log_of(&disk, blocks(&rows, 8));
        open(&disk).maintain(Window(0)).unwrap();
        assert!(disk.files().iter().any(|(name, _)| name.ends_with(".idx")));
        open(&disk).reader().summarize(&[], Span(0)..Span(1)).unwrap()
    });
    assert!(one == same && one != other);
}

#[test]
fn a_supplement_names_the_readings_that_it_leaves_out_for_others() {
    let fast = Row {
        window: Window(15),
        interval: nordlicht_wire::Interval::Ms100,
        offset_ms: 100,
        ..Row::default()
    };
    for (late, expected) in [(rows(), Contested::default()), (with_a_rival(), named()), (vec![fast], named())]
    {
        let (disk, id) = (MemoryDisk::new(), FileId::new(Span(0).windows(), 1, 0));
        let (log, sealed) = (log_of(&disk, blocks(&late, 7)), Sealed::new(Arc::new(disk)));
        let mut first = sealed.create(id, &[FEEDER]).unwrap();
        first.push(blocks(&rows(), 8)).unwrap();
        first.finish().unwrap();

        let supplement = sealed.seal(&log.reader(), FileId { tag: 9, ..id }, &[FEEDER]).unwrap();
        let mut supplement = supplement.without(vec![sealed.file(id).unwrap()]);
        while supplement.step().unwrap() {}
        assert_eq!(supplement.contested, expected);
    }
}

/// Beyond the horizon no ledger sees the block.
#[test]
fn uniting_names_a_window_in_which_a_seat_has_two_intervals() {
    let slow = Row { window: Window(15), ..Row::default() };
    let fast = Row { interval: nordlicht_wire::Interval::Ms100, offset_ms: 100, ..slow };
    for (kept, offered) in [(slow, fast), (fast, slow)] {
        let unite = |offered| {
            log_of(&MemoryDisk::new(), blocks(&[kept], 1)).unite(&blocks(&[offered], 1)).unwrap().windows
        };
        assert_eq!(unite(offered), named());
        assert_eq!(unite(Row { seat: 1, ..offered }), Contested::default());
    }
}

#[test]
fn an_overruled_reading_stays_replaced_for_every_reader_until_it_is_trimmed() {
    let read = |log: &Store| {
        let (mut all, mut part) = (Vec::new(), Vec::new());
        for block in log.reader().scan(&[], Window(0)..Window(50), 0, usize::MAX).unwrap().blocks {
            block.rows(&mut part).unwrap();
            all.append(&mut part);
        }
        all
    };
    for is_committed in [true, false] {
        let disk = MemoryDisk::new();
        let mut log = open(&disk);
        blocks(&rows(), 8).into_iter().for_each(|block| log.append(block));
        is_committed.then(|| log.commit().unwrap());
        // A second offer of it is no contest any more.
        let offers = [7, 40].map(|size| log.overrule(&blocks(&with_a_rival(), size)).unwrap().slots.len());
        assert_eq!(offers, [1, 0]);
        log.commit().unwrap();
        disk.power_cut();
        let mut log = open(&disk);
        assert_eq!((read(&log), log.overruled()), (with_a_rival(), named()));
        log.overrule(&blocks(&rows(), 40)).unwrap();
        log.commit().unwrap();
        disk.power_cut();
        assert_eq!(read(&open(&disk)), rows());
        open(&disk).trim(Window(50)).unwrap();
        assert_eq!(open(&disk).overruled(), Contested::default());
    }
}

#[test]
fn overruled_readings_of_trimmed_time_are_not_told_with_later_ones() {
    let mut log = open(&MemoryDisk::new());
    for window in [Window(10), Window(60)] {
        log.append(blocks(&[Row { window, ..Row::default() }], 1).remove(0));
        log.overrule(&blocks(&[Row { window, offset_ms: 1, ..Row::default() }], 1)).unwrap();
    }
    log.commit().unwrap();
    log.trim(Window(50)).unwrap();
    assert_eq!(log.overruled(), Contested([(FEEDER, Window(60)..Window(61))].into()));
}
