//! Any bytes as a segment and its index: the log opens, agrees with itself, and takes new blocks.

#![no_main]

use std::sync::Arc;

use nordlicht_core::disk::{MemoryDisk, Snapshot};
use nordlicht_fuzz::{block_of, sealed_block};
use nordlicht_store::{Encoder, Row, Span, Store};
use nordlicht_wire::Window;

libfuzzer_sys::fuzz_target!(|input: (Vec<(u8, &[u8])>, Option<&[u8]>)| {
    let (pieces, index) = input;
    let (mut segment, mut good) = (Vec::new(), Vec::new());
    for (form, bytes) in pieces {
        match form % 3 {
            0 => segment.extend(bytes),
            1 => segment.extend(sealed_block(bytes)),
            _ => {
                let (block, _) = block_of(bytes);
                segment.extend(block.bytes());
                good.extend(Some(block).filter(|block| block.readings() > 0));
            }
        }
    }
    let mut files = Snapshot([("readings-0000000001.seg".into(), segment)].into());
    if let Some(index) = index {
        let body = [b"\xD7NI\x01\x01", index].concat();
        let sealed = [&body[..], &crc32c::crc32c(&body).to_le_bytes()].concat();
        files.0.insert("readings-0000000001-0-1-9.idx".into(), sealed);
    }
    let disk = MemoryDisk::new();
    disk.restore(&files);

    let mut store = Store::open(Arc::new(disk.clone())).unwrap();
    let new = Encoder::default().encode(2, &[Row::default()]);
    store.append(new.clone());
    store.commit().unwrap();
    store.maintain(Window(100)).unwrap();
    disk.power_cut();

    let reader = Store::open(Arc::new(disk)).unwrap().reader();
    let found = reader.scan(&[], Window(0)..Window::NEVER, 0, usize::MAX).unwrap().blocks;
    assert!(found.contains(&new));
    assert!(index.is_some() || good.iter().all(|block| found.contains(block)), "an intact block is lost");
    let summarized: u64 =
        reader.summarize(&[], Span(0)..Span(u64::MAX)).unwrap().iter().map(|one| one.readings).sum();
    assert_eq!(summarized, found.iter().map(|block| u64::from(block.readings())).sum());
});
