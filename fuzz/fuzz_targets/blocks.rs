//! Any bytes as a block, with and without a good checksum: what is accepted is consistent.

#![no_main]

use nordlicht_store::{Block, Encoder, Union};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let _ = Block::parse(bytes.to_vec().into());
    let packed = [b"\xD7NP\x02", &crc32c::crc32c(bytes).to_le_bytes(), bytes].concat();
    if let Ok(block) = Block::parse(packed.into()) {
        block.rows(&mut Vec::new()).unwrap();
    }
    let Ok(block) = Block::parse(nordlicht_fuzz::sealed_block(bytes).into()) else { return };
    assert_eq!(block.planes().flat_map(|plane| plane.seats()).count(), block.readings() as usize);
    let _ = (block.windows(), block.fingerprint());

    let mut rows = Vec::new();
    if block.rows(&mut rows).is_ok() {
        // The fuzzer's planes have made-up fingerprints, and may repeat each other.
        let block = Encoder::default().encode(block.feeder(), &rows);
        rows.sort();
        rows.dedup();
        let (half, mut union) = (rows.len() / 2, Union::default());
        union.add(&Encoder::default().encode(block.feeder(), &rows[..half]));
        let mut rest = Vec::new();
        union.add_new(&block).unwrap().inspect(|new| new.rows(&mut rest).unwrap());
        rest.sort();
        assert_eq!(rest, rows[half..]);
    }
});
