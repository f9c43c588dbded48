//! A segment's index: one entry for each intact block, in the segment's order. It can always be rebuilt.

use std::ops::Range;

use nordlicht_wire::{FeederId, Window};

use super::SegmentId;
use crate::block::varint::{self, Input};
use crate::{Block, Damage, Span, legacy};

pub const MAGIC: [u8; 3] = [0xD7, b'N', b'I'];
pub const VERSION: u8 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub span: Span,
    /// 0 from an index of an earlier release.
    pub fingerprint: u64,
    pub offset: u32,
    pub len: u32,
    pub readings: u32,
    pub feeder: FeederId,
    /// Where in the span its windows start and end.
    windows: [u8; 2],
}

impl Entry {
    /// Of a block that takes `len` bytes of its segment.
    pub fn new(block: &Block, offset: u32, len: usize) -> Self {
        let (windows, first) = (block.windows(), block.span().windows().start);
        Self {
            span: block.span(),
            fingerprint: block.fingerprint(),
            offset,
            len: len as u32,
            readings: block.readings(),
            feeder: block.feeder(),
            windows: [windows.start, windows.end].map(|window| window.minus(first.0).0 as u8),
        }
    }

    pub fn is_of(&self, block: &Block) -> bool {
        *self == Self::new(block, self.offset, self.len as usize)
    }

    /// Whether it is the entry of the block that was `found` in the segment, as far as it can tell.
    pub fn lists(&self, found: &Self) -> bool {
        self == found || *self == Self { fingerprint: 0, ..*found }
    }

    pub fn windows(&self) -> Range<Window> {
        let [start, end] = self.windows.map(|window| self.span.windows().start.plus(window.into()));
        start..end
    }

    pub fn end(&self) -> u64 {
        u64::from(self.offset) + u64::from(self.len)
    }
}

pub fn encode(id: SegmentId, entries: &[Entry]) -> Vec<u8> {
    let mut out = MAGIC.to_vec();
    out.push(VERSION);
    varint::put(&mut out, id.into());
    let (mut end, mut span) = (0, 0);
    for entry in entries {
        varint::put(&mut out, u64::from(entry.offset) - end);
        varint::put(&mut out, entry.len.into());
        varint::put_signed(&mut out, entry.span.0.wrapping_sub(span).cast_signed());
        varint::put(&mut out, entry.feeder.into());
        varint::put(&mut out, entry.readings.into());
        out.extend_from_slice(&entry.windows);
        out.extend_from_slice(&entry.fingerprint.to_le_bytes());
        (end, span) = (entry.end(), entry.span.0);
    }
    out.extend_from_slice(&crc32c::crc32c(&out).to_le_bytes());
    out
}

/// Also returns its version.
pub fn decode(id: SegmentId, bytes: &[u8]) -> Result<(Vec<Entry>, u8), Damage> {
    let (body, checksum) = bytes.split_last_chunk().ok_or(Damage::Length)?;
    if crc32c::crc32c(body) != u32::from_le_bytes(*checksum) {
        return Err(Damage::Checksum);
    }
    let mut input = Input(body);
    let (magic, [version]) = (input.array()?, input.array()?);
    let old_tail = legacy::index::entry_tail(version);
    if magic != MAGIC || version != VERSION && old_tail.is_none() || input.varint::<SegmentId>()? != id {
        return Err(Damage::Malformed);
    }
    let mut entries = Vec::new();
    let (mut end, mut span) = (0, 0u64);
    while !input.0.is_empty() {
        let offset = u32::try_from(end + u64::from(input.varint::<u32>()?)).map_err(|_| Damage::Malformed)?;
        let len = input.varint()?;
        span = span.wrapping_add_signed(input.signed()?);
        let (feeder, readings, windows) = (input.varint()?, input.varint()?, input.array()?);
        let fingerprint = u64::from_le_bytes(input.array()?);
        let fingerprint = old_tail.map_or(Ok(fingerprint), |tail| input.take(tail).and(Ok(0)))?;
        let entry = Entry { span: Span(span), fingerprint, offset, len, readings, feeder, windows };
        end = entry.end();
        entries.push(entry);
    }
    entries.shrink_to_fit();
    Ok((entries, version))
}
