//! What several targets share: getting the fuzzer's bytes past a checksum.

use nordlicht_store::{Block, Encoder, Row};
use nordlicht_wire::{Interval, State, Values, Window};

/// A block's prefix, with the right length and checksum, and then `body`, whose length chooses the version.
pub fn sealed_block(body: &[u8]) -> Vec<u8> {
    let checked = [&((Block::PREFIX + body.len()) as u32).to_le_bytes(), body].concat();
    [&b"\xD7NB"[..], &[1 << (body.len() % 3)][..], &crc32c::crc32c(&checked).to_le_bytes(), &checked[..]]
        .concat()
}

/// A good block of whatever rows `bytes` spell, and those rows, sorted.
pub fn block_of(bytes: &[u8]) -> (Block, Vec<Row>) {
    let row = |&[window, offset, interval, s0, s1, s2, p0, p1, p2, p3, f0, f1, state]: &[u8; 13]| Row {
        window: Window(u64::from(window % 50)),
        seat: u32::from_le_bytes([s0, s1, s2, 0]) >> (interval >> 3),
        offset_ms: offset % 200,
        interval: Interval::from_bits(interval),
        values: Values {
            power_w: i32::from_le_bytes([p0, p1, p2, p3]),
            frequency_mhz: u16::from_le_bytes([f0, f1]),
            state: State(state), is_carried: false },
    };
    let mut rows: Vec<Row> = bytes.as_chunks().0.iter().map(row).collect();
    rows.sort();
    rows.dedup();
    (Encoder::default().encode(1, &rows), rows)
}

/// At a place, so many bytes give way to others. Edits of a real file reach what random bytes never would.
pub type Edits<'a> = Vec<(u16, u8, &'a [u8])>;

pub fn edited(original: &[u8], edits: &Edits) -> Vec<u8> {
    let mut bytes = original.to_vec();
    for &(at, removed, new) in edits {
        let start = usize::from(at) % (bytes.len() + 1);
        bytes.splice(start..bytes.len().min(start + usize::from(removed)), new.iter().copied());
    }
    bytes
}

/// With its CRC-32C after it.
pub fn checked(bytes: &[u8]) -> Vec<u8> {
    [bytes, &crc32c::crc32c(bytes).to_le_bytes()].concat()
}
