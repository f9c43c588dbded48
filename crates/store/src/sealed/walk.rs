//! Finding a sealed file's blocks without its index. Each begins with a magic number and its own checksum.

use std::io;

use bytes::Bytes;

use super::index::Entry;
use crate::Block;
use crate::block::CHECKSUM;
use crate::block::packed::is_packed;
use crate::log::Source;

const CHUNK: u64 = 1 << 20;
/// A packed block's magic number and checksum.
const HEAD: usize = CHECKSUM.end;
/// A block's own bytes may look like the start of so many others.
const FALSE_STARTS: usize = 2;

/// Passes on every sound block, in the file's order.
pub(super) fn walk(source: &Source, mut found: impl FnMut(Entry, Bytes) -> io::Result<()>) -> io::Result<()> {
    let mut starts = Vec::new();
    for offset in (0..source.size).step_by(CHUNK as usize) {
        let bytes = source.read(offset, CHUNK + Block::PREFIX as u64)?;
        let is_start = |rest: &[u8]| is_packed(rest) || Block::stated_len(rest).is_ok();
        let places = (0..bytes.len().min(CHUNK as usize)).filter(|at| is_start(&bytes[*at..]));
        starts.extend(places.map(|at| offset + at as u64));
    }
    starts.push(source.size);
    let mut done = 0;
    for (number, &offset) in starts.iter().enumerate() {
        let ends = &starts[number + 1..starts.len().min(number + 2 + FALSE_STARTS)];
        let (Some(next), Some(last), true) = (ends.first(), ends.last(), offset >= done) else { continue };
        let bytes = source.read(offset, last - offset)?;
        let parse = |len: usize| Some((len, Block::parse(bytes.slice(..len.min(bytes.len()))).ok()?));
        let Some((len, block)) = parse((next - offset) as usize).or_else(|| lengths(&bytes).find_map(parse))
        else {
            continue;
        };
        let (key, bytes) = ((block.span(), block.feeder()), bytes.slice(..len.min(bytes.len())));
        let (len, checksum) = (bytes.len() as u32, crc32c::crc32c(&bytes));
        let entry = Entry { key, offset, len, readings: block.readings(), checksum };
        done = entry.end();
        found(entry, bytes)?;
    }
    Ok(())
}

/// How long the block may be that `bytes` start with. A packed one doesn't say, so it ends wherever its checksum fits.
fn lengths(bytes: &[u8]) -> impl Iterator<Item = usize> {
    let body = bytes.get(HEAD..).filter(|_| is_packed(bytes)).unwrap_or_default();
    let sums = body.iter().scan(0, |sum, byte| {
        *sum = crc32c::crc32c_append(*sum, &[*byte]);
        Some(sum.to_le_bytes())
    });
    let fitting = (HEAD + 1..).zip(sums).filter(|(_, sum)| *sum == bytes[CHECKSUM]);
    Block::stated_len(bytes).into_iter().chain(fitting.map(|(len, _)| len))
}
