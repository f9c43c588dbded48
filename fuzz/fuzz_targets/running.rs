//! A damaged log, with its running index and its replacements edited under valid checksums: it opens and takes a commit.

#![no_main]

use std::sync::Arc;

use nordlicht_core::disk::MemoryDisk;
use nordlicht_fuzz::{Edits, block_of, checked, edited, sealed_block};
use nordlicht_store::{Encoder, Row, Span, Store};
use nordlicht_wire::Window;

const COMMITS: u8 = 3;

/// A record is a length in 4 bytes, and an index with its checksum.
fn edited_records(mut file: &[u8], edits: &[Edits]) -> Vec<u8> {
    let (mut records, mut edits) = (Vec::new(), edits.iter());
    while let Some((len, rest)) = file.split_first_chunk() {
        let index;
        (index, file) = rest.split_at(u32::from_le_bytes(*len) as usize);
        let index = checked(&edited(&index[..index.len() - 4], edits.next().unwrap_or(&Vec::new())));
        records.extend([&(index.len() as u32).to_le_bytes()[..], &index].concat());
    }
    records
}

libfuzzer_sys::fuzz_target!(|input: (Edits, [Edits; COMMITS as usize], Vec<(u8, &[u8])>)| {
    let (damage, running, replacements) = input;
    let disk = MemoryDisk::new();
    let mut store = Store::open(Arc::new(disk.clone())).unwrap();
    for window in 0..COMMITS {
        store.append(block_of(&[window; 13]).0);
        store.commit().unwrap();
    }
    drop(store);

    let mut files = disk.snapshot();
    let segment = files.0.get_mut("readings-0000000001.seg").unwrap();
    *segment = edited(segment, &damage);
    let index = files.0.get_mut("readings.running").unwrap();
    *index = edited_records(index, &running);
    let piece = |(form, bytes): (u8, &[u8])| match form % 3 {
        0 => bytes.to_vec(),
        1 => sealed_block(bytes),
        _ => block_of(bytes).0.bytes().to_vec(),
    };
    files.0.insert("readings.replacements".into(), replacements.into_iter().flat_map(piece).collect());
    disk.restore(&files);

    let mut store = Store::open(Arc::new(disk.clone())).unwrap();
    let new = Encoder::default().encode(2, &[Row { window: Window(60), ..Row::default() }]);
    store.append(new.clone());
    store.commit().unwrap();
    store.maintain(Window(100)).unwrap();
    disk.power_cut();

    let reader = Store::open(Arc::new(disk)).unwrap().reader();
    let found = reader.scan(&[], Window(0)..Window::NEVER, 0, usize::MAX).unwrap().blocks;
    assert!(found.iter().any(|it| (it.feeder(), it.span(), it.readings()) == (2, new.span(), 1)));
    let summarized: u64 =
        reader.summarize(&[], Span(0)..Span(u64::MAX)).unwrap().iter().map(|one| one.readings).sum();
    assert_eq!(summarized, found.iter().map(|block| u64::from(block.readings())).sum());
});
