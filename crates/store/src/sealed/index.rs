//! What follows a sealed file's blocks: their index, and a footer that says how long it is.

use nordlicht_core::catalogue::{FileId, Seal};
use nordlicht_wire::{FeederId, Window};

use crate::block::varint::{self, Input};
use crate::{Damage, Span};

const MAGIC_AND_VERSION: [u8; 4] = [0xD7, b'N', b'S', 2];
pub const FOOTER: usize = 12;

/// The order of a file's blocks. It has at most one for each.
pub type Key = (Span, FeederId);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub key: Key,
    pub offset: u64,
    pub len: u32,
    pub readings: u32,
    pub checksum: u32,
}

impl Entry {
    pub fn end(&self) -> u64 {
        self.offset + u64::from(self.len)
    }
}

pub struct Index {
    pub id: FileId,
    pub fingerprint: u64,
    /// Sorted. The file has all their readings, and some may have none.
    pub feeders: Vec<FeederId>,
    pub entries: Vec<Entry>,
}

impl Index {
    pub fn blocks_end(&self) -> u64 {
        self.entries.last().map_or(0, Entry::end)
    }

    /// The index and the footer.
    pub fn encode(&self) -> Vec<u8> {
        let mut out = self.fingerprint.to_le_bytes().to_vec();
        for field in [self.id.from.0, self.id.until.0, self.id.tag, self.feeders.len() as u64] {
            varint::put(&mut out, field);
        }
        self.feeders.iter().for_each(|&feeder| varint::put(&mut out, feeder.into()));
        let mut previous = Span::of(self.id.from);
        for &Entry { key: (span, feeder), len, readings, checksum, .. } in &self.entries {
            for field in [span.0 - previous.0, feeder.into(), readings.into(), len.into()] {
                varint::put(&mut out, field);
            }
            out.extend_from_slice(&checksum.to_le_bytes());
            previous = span;
        }
        let len = u32::try_from(out.len()).expect("an index is under 4 GiB");
        out.extend([crc32c::crc32c(&out).to_le_bytes(), len.to_le_bytes(), MAGIC_AND_VERSION].as_flattened());
        out
    }

    /// The length of the index and the footer, from a file's last bytes.
    pub fn stated_len(footer: [u8; FOOTER]) -> Result<u64, Damage> {
        let mut input = Input(&footer[4..]);
        let len = u64::from(u32::from_le_bytes(input.array()?)) + FOOTER as u64;
        if input.0 == MAGIC_AND_VERSION { Ok(len) } else { Err(Damage::Malformed) }
    }

    pub fn decode(encoded: &[u8]) -> Result<Self, Damage> {
        let (body, footer) = encoded.split_last_chunk::<FOOTER>().ok_or(Damage::Length)?;
        if footer[..4] != crc32c::crc32c(body).to_le_bytes() {
            return Err(Damage::Checksum);
        }
        let mut input = Input(body);
        let fingerprint = u64::from_le_bytes(input.array()?);
        let id =
            FileId { from: Window(input.varint()?), until: Window(input.varint()?), tag: input.varint()? };
        let feeders = (0..input.varint::<u32>()?).map(|_| input.varint()).collect::<Result<_, _>>()?;
        let (mut index, mut span) =
            (Self { id, fingerprint, feeders, entries: Vec::new() }, Span::of(id.from));
        while !input.0.is_empty() {
            span = Span(span.0.saturating_add(input.varint()?));
            let (key, readings, len) = ((span, input.varint()?), input.varint()?, input.varint()?);
            let checksum = u32::from_le_bytes(input.array()?);
            index.entries.push(Entry { key, offset: index.blocks_end(), len, readings, checksum });
        }
        Ok(index)
    }

    pub fn seal(&self, encoded_len: usize) -> Seal {
        let readings = self.entries.iter().map(|entry| u64::from(entry.readings)).sum();
        Seal { readings, fingerprint: self.fingerprint, bytes: self.blocks_end() + encoded_len as u64 }
    }
}
