//! Candidate column encodings from libraries: pco, or zstd over the values' bytes in four planes.

use super::Damage;
use super::varint::{self, Input};

pub fn write(values: &[i32], out: &mut Vec<u8>) {
    let bytes = if values.iter().all(|&value| value == 0) { Vec::new() } else { compress(values) };
    varint::put(out, bytes.len() as u64);
    out.extend_from_slice(&bytes);
}

pub fn read(input: &mut Input, count: usize, values: &mut Vec<i32>) -> Result<(), Damage> {
    let len = input.varint()?;
    let found = if len == 0 { Some(vec![0; count]) } else { decompress(input.take(len)?, count) };
    *values = found.filter(|values| values.len() == count).ok_or(Damage::Malformed)?;
    Ok(())
}

#[cfg(feature = "pco")]
fn compress(values: &[i32]) -> Vec<u8> {
    let config = pco::ChunkConfig::default()
        .with_compression_level(4)
        .with_mode_spec(pco::ModeSpec::Classic)
        .with_delta_spec(pco::DeltaSpec::NoOp);
    pco::standalone::simple_compress(values, &config).expect("integers always compress")
}

#[cfg(feature = "pco")]
fn decompress(bytes: &[u8], _: usize) -> Option<Vec<i32>> {
    pco::standalone::simple_decompress(bytes).ok()
}

#[cfg(not(feature = "pco"))]
fn compress(values: &[i32]) -> Vec<u8> {
    let mut planes = Vec::with_capacity(4 * values.len());
    for byte in 0..4 {
        planes.extend(values.iter().map(|value| ((value << 1 ^ value >> 31) >> (8 * byte)) as u8));
    }
    zstd::bulk::compress(&planes, 1).expect("bytes always compress")
}

#[cfg(not(feature = "pco"))]
fn decompress(bytes: &[u8], count: usize) -> Option<Vec<i32>> {
    let planes = zstd::bulk::decompress(bytes, 4 * count).ok().filter(|planes| planes.len() == 4 * count)?;
    let code = |index| u32::from_le_bytes([0, 1, 2, 3].map(|byte| planes[byte * count + index]));
    Some((0..count).map(code).map(|code| (code >> 1).cast_signed() ^ -(code & 1).cast_signed()).collect())
}
