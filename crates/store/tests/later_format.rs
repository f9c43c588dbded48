//! A log that a later release has written.

#[allow(dead_code)]
mod common;

use std::sync::Arc;

use common::{Id, block, contents, open};
use nordlicht_core::disk::{Disk, MemoryDisk};
use nordlicht_store::{Damage, Store, locate_blocks};
use nordlicht_wire::Window;

/// Runs of these many blocks, of which the last `later` name format 9.
fn log(runs: &[u32], later: usize) -> MemoryDisk {
    let disk = MemoryDisk::new();
    for (window, blocks) in (0..).map(Window).zip(runs) {
        let mut store = open(&disk);
        (0..*blocks).for_each(|seat| store.append(block(&[Id { feeder: 1, window, slot: 0, seat }])));
        store.commit().unwrap();
    }
    for place in locate_blocks(&disk).unwrap().iter().rev().take(later) {
        disk.open(&place.file).unwrap().write_all_at(&[9], place.offset + 3).unwrap();
    }
    disk
}

#[test]
fn it_is_refused_and_not_changed() {
    for (runs, later) in [(&[3][..], 3), (&[3, 2], 2), (&[3, 1, 1], 2)] {
        let disk = log(runs, later);
        let before = (disk.files(), disk.syncs());
        let error = Store::open(Arc::new(disk.clone())).err().unwrap();
        assert_eq!(error.downcast::<Damage>().unwrap(), Damage::Version(9));
        assert_eq!((disk.files(), disk.syncs()), before);
    }
}

#[test]
fn one_block_with_a_damaged_format_costs_only_itself() {
    assert_eq!(contents(&open(&log(&[3, 1], 1))).len(), 3);
}
