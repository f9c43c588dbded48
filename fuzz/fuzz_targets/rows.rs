//! Any rows come back from a block unchanged.

#![no_main]

use nordlicht_store::Block;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let (block, rows) = nordlicht_fuzz::block_of(bytes);
    let mut decoded = Vec::new();
    Block::parse(block.bytes().clone()).unwrap().rows(&mut decoded).unwrap();
    decoded.sort();
    assert_eq!(decoded, rows);
});
