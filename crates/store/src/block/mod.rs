//! A block: some readings of one feeder and one span, in columns, with a checksum.

mod cell;
mod column;
mod correct;
mod decode;
mod encode;
mod fingerprint;
mod grid;
mod group;
mod history;
pub(crate) mod packed;
pub(crate) mod plane;
pub(crate) mod varint;

use std::ops::Range;

use bytes::Bytes;
pub use cell::Cell;
pub use decode::Decoder;
pub use encode::Encoder;
use nordlicht_wire::{FeederId, SeatId, Window};
use packed::Unpacker;
pub use plane::{Plane, seats_of};
use varint::Input;

use crate::{Row, Span, legacy};

/// Starts every block, so that the next one can be found after damage.
const MAGIC: [u8; 3] = [0xD7, b'N', b'B'];
const VERSION: u8 = 4;
pub(crate) const CHECKSUM: Range<usize> = 4..8;
const LENGTH: Range<usize> = 8..12;

/// Why bytes are not a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Damage {
    #[error("not a block of readings")]
    NotABlock,
    #[error("a block of format {0}, and this release reads formats 1 to {VERSION}")]
    Version(u8),
    #[error("a block's length is not the one in its header")]
    Length,
    #[error("a block fails its checksum")]
    Checksum,
    #[error("a block's contents contradict each other")]
    Malformed,
}

/// Bytes whose checksum and planes are known to be good. Cloning shares them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block {
    bytes: Bytes,
    feeder: FeederId,
    span: Span,
    readings: u32,
    outline: Outline,
    /// Where the planes are. The columns follow them.
    planes: Range<usize>,
}

/// What is often asked of a block's planes, so that they need not be read again.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Outline {
    windows: Range<Window>,
    fingerprint: u64,
    seats: u32,
}

impl Outline {
    /// Takes the block's next plane, and the last word of its seats.
    fn add(&mut self, window: Window, fingerprint: u64, (word, bits): (usize, u64)) {
        self.windows = if self.windows.is_empty() { window } else { self.windows.start }..window.plus(1);
        self.fingerprint = self.fingerprint.wrapping_add(fingerprint);
        self.seats = self.seats.max(64 * (word as u32 + 1) - bits.leading_zeros());
    }
}

impl From<Block> for Bytes {
    fn from(block: Block) -> Self {
        block.bytes
    }
}

impl Block {
    /// How many bytes [`Block::stated_len`] needs.
    pub const PREFIX: usize = LENGTH.end;

    /// The length of the block that `bytes` start with, not yet checked. It separates blocks laid end to end.
    pub fn stated_len(bytes: &[u8]) -> Result<usize, Damage> {
        let mut input = Input(bytes.get(..Self::PREFIX).ok_or(Damage::NotABlock)?);
        if input.array()? != MAGIC {
            return Err(Damage::NotABlock);
        }
        match (input.byte()?, input.array::<4>()?, u32::from_le_bytes(input.array()?) as usize) {
            (version, ..) if version != VERSION && !legacy::block::VERSIONS.contains(&version) => {
                Err(Damage::Version(version))
            }
            (.., len) if len > Self::PREFIX => Ok(len),
            _ => Err(Damage::Length),
        }
    }

    /// If `bytes` start as a block of a later format does, that format and the block's length, not yet checked.
    pub(crate) fn later_format(bytes: &[u8]) -> Option<(u8, u64)> {
        let prefix = bytes.get(..Self::PREFIX).filter(|it| it.starts_with(&MAGIC))?;
        let (version, len) = (prefix[MAGIC.len()], u32::from_le_bytes(prefix[LENGTH].try_into().ok()?));
        (version > VERSION).then_some((version, len.into()))
    }

    /// The checksum doesn't cover the format.
    pub(crate) fn passes_checksum(bytes: &[u8]) -> bool {
        bytes.len() > Self::PREFIX && bytes[CHECKSUM] == crc32c::crc32c(&bytes[CHECKSUM.end..]).to_le_bytes()
    }

    /// The rows of one seat in a block as it is stored, oldest first.
    pub fn rows_of_seat(bytes: Bytes, seat: SeatId) -> Result<Vec<Row>, Damage> {
        let mut rows = Vec::new();
        Self::rows_of(bytes, |other| other == seat, &mut rows).map(|_| rows)
    }

    /// Replaces `rows` with those of the `chosen` seats in a block as it is stored, and returns its feeder. Each seat's
    /// are oldest first. It is quicker than [`Block::parse`].
    pub fn rows_of(
        bytes: Bytes,
        chosen: impl Fn(SeatId) -> bool,
        rows: &mut Vec<Row>,
    ) -> Result<FeederId, Damage> {
        rows.clear();
        if packed::is_packed(&bytes) {
            return Unpacker::default().rows(&bytes, chosen, rows);
        }
        let block = Self::parse(bytes)?;
        block.chosen_rows(chosen, rows)?;
        Ok(block.feeder)
    }

    /// A packed block, as sealed files have them, or one of an earlier release becomes an ordinary one with the same
    /// readings. Its [`Block::bytes`] are then not those that were stored.
    pub fn parse(bytes: Bytes) -> Result<Self, Damage> {
        if packed::is_packed(&bytes) {
            let mut rows = Vec::with_capacity(bytes.len());
            let feeder = Unpacker::default().rows(&bytes, |_| true, &mut rows)?;
            return Ok(Encoder::default().encode(feeder, &rows));
        }
        if Self::stated_len(&bytes)? != bytes.len() {
            return Err(Damage::Length);
        }
        if !Self::passes_checksum(&bytes) {
            return Err(Damage::Checksum);
        }
        match bytes[MAGIC.len()] {
            VERSION => Self::read(bytes),
            version => legacy::block::convert(version, &bytes),
        }
    }

    /// Checks what follows the prefix, up to the columns.
    pub(crate) fn read(bytes: Bytes) -> Result<Self, Damage> {
        let mut input = Input(&bytes[Self::PREFIX..]);
        let (feeder, span) = (input.varint()?, Span(input.varint()?));
        let count: u32 = input.varint()?;
        let start = bytes.len() - input.0.len();
        let (mut readings, mut previous, mut outline) = (0u32, None, Outline::default());
        for _ in 0..count {
            let plane = Plane::read(&mut input, span)?;
            let place = Some((plane.window, plane.slot));
            if place < previous || !span.windows().contains(&plane.window) {
                return Err(Damage::Malformed);
            }
            outline.add(plane.window, plane.fingerprint, plane.check()?);
            readings = readings.checked_add(plane.totals.readings).ok_or(Damage::Malformed)?;
            previous = place;
        }
        let planes = start..bytes.len() - input.0.len();
        Ok(Self { bytes, feeder, span, readings, outline, planes })
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn feeder(&self) -> FeederId {
        self.feeder
    }

    pub fn span(&self) -> Span {
        self.span
    }

    pub fn readings(&self) -> u32 {
        self.readings
    }

    /// In the order of (window, slot). A seat's second reading for a slot is in a second plane of that slot.
    pub fn planes(&self) -> impl Iterator<Item = Plane<'_>> + Clone {
        let mut input = Input(&self.bytes[self.planes.clone()]);
        std::iter::from_fn(move || Plane::read(&mut input, self.span).ok())
    }

    /// From its first window to its last.
    pub fn windows(&self) -> Range<Window> {
        self.outline.windows.clone()
    }

    /// Its last seat, plus one.
    pub fn seats(&self) -> u32 {
        self.outline.seats
    }

    /// It covers all that its readings say, and adds over disjoint sets.
    pub fn fingerprint(&self) -> u64 {
        self.outline.fingerprint
    }
}

/// A block's values, each column in the order of its planes and their seats.
#[derive(Default)]
struct Columns {
    /// From the lowest bit: the interval, the bits in which the offset differs from the scheduled one, and whether it is carried.
    timing: Vec<i32>,
    frequency: Vec<i32>,
    /// For each seat's first reading.
    power: Vec<i32>,
    state: Vec<i32>,
    /// For its later ones.
    power_change: Vec<i32>,
    state_change: Vec<i32>,
}
