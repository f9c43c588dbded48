//! From a packed block back to readings.

use bytes::Bytes;
use multiversion::multiversion;
use nordlicht_core::Totals;
use nordlicht_wire::{FeederId, Seat, SeatId, Window};

use super::series::{Coder, Content, PLACES, Series};
use super::{LARGE, WindowTotals, is_packed};
use crate::block::fingerprint::Hasher;
use crate::block::group::{Lanes, Work, perform};
use crate::block::varint::Input;
use crate::block::{CHECKSUM, decode, plane};
use crate::{Block, Damage, Row, Span};

/// The start of a packed block whose checksum is good.
pub struct Head<'a> {
    pub feeder: FeederId,
    pub span: Span,
    totals: Option<&'a [u8]>,
    rest: Input<'a>,
}

impl<'a> Head<'a> {
    pub fn read(bytes: &'a [u8]) -> Result<Self, Damage> {
        if !is_packed(bytes) {
            return Err(Damage::NotABlock);
        }
        let mut rest = Input(&bytes[CHECKSUM.start..]);
        if rest.array()? != crc32c::crc32c(rest.0).to_le_bytes() {
            return Err(Damage::Checksum);
        }
        let (feeder, span) = (rest.varint()?, Span(rest.varint()?));
        let mut totals = || rest.varint().and_then(|len| rest.take(len));
        let totals = bytes.starts_with(&LARGE).then(&mut totals).transpose()?;
        Ok(Self { feeder, span, totals, rest })
    }

    /// None if the block is too small to have them.
    pub fn totals(&self) -> Result<Option<Vec<(Window, Totals)>>, Damage> {
        let Some(bytes) = self.totals else { return Ok(None) };
        let totals: WindowTotals = postcard::from_bytes(bytes).map_err(|_| Damage::Malformed)?;
        let dated = |(position, totals): (u8, _)| (self.span.windows().start.plus(position.into()), totals);
        Ok(Some(totals.into_iter().map(dated).collect()))
    }
}

/// Keeps its buffers between blocks.
#[derive(Default)]
pub struct Unpacker {
    coder: Box<Coder>,
    series: Box<Series>,
    content: Box<Content>,
}

impl Unpacker {
    /// Appends the rows of the `chosen` seats, in the order of (seat, window, slot), and returns the feeder.
    pub fn rows(
        &mut self,
        bytes: &[u8],
        chosen: impl Fn(SeatId) -> bool,
        out: &mut Vec<Row>,
    ) -> Result<FeederId, Damage> {
        self.visit(bytes, chosen, |span, seat, unpacked| {
            let Self { coder, series, content } = unpacked;
            for ((place, timing), values) in series.times(coder, content.columns()[2]).zip(content.values()) {
                decode::check_timing(seat, place, timing)?;
                out.push(decode::row(span, place, seat, timing, values));
            }
            Ok(())
        })
    }

    /// Of a block of either kind.
    pub fn fingerprint(&mut self, bytes: &[u8]) -> Result<u64, Damage> {
        if !is_packed(bytes) {
            return Ok(Block::parse(Bytes::copy_from_slice(bytes))?
                .fingerprints()?
                .into_iter()
                .fold(0, u64::wrapping_add));
        }
        let mut sum = 0u64;
        self.visit(
            bytes,
            |_| true,
            |span, seat, unpacked| {
                sum =
                    sum.wrapping_add(fingerprint_of(unpacked, (Hasher::new(seat.feeder, span), seat.index)));
                Ok(())
            },
        )?;
        Ok(sum)
    }

    fn visit(
        &mut self,
        bytes: &[u8],
        chosen: impl Fn(SeatId) -> bool,
        mut visit: impl FnMut(Span, Seat, &mut Self) -> Result<(), Damage>,
    ) -> Result<FeederId, Damage> {
        let Head { feeder, span, totals, rest: mut input } = Head::read(bytes)?;
        let (mut planes, mut place, mut mhz) = (Vec::new(), 0u16, 0u16);
        for _ in 0..input.varint::<u16>()? {
            let gap = input.varint()?;
            (place, mhz) = (place.saturating_add(gap), mhz.wrapping_add(input.signed()? as u16));
            let is_in_span = span.windows().contains(&span.windows().start.plus((place / 8).into()));
            if gap == 0 && !planes.is_empty() || usize::from(place) >= PLACES || !is_in_span {
                return Err(Damage::Malformed);
            }
            planes.push((place, mhz));
        }
        self.coder.start(&planes);
        let mut next_word = 0u32;
        while !input.0.is_empty() {
            let word = next_word.checked_add(input.varint()?).filter(|word| *word < plane::SEATS / 64);
            let word = word.ok_or(Damage::Malformed)?;
            next_word = word + 1;
            let seats = u64::from_le_bytes(input.array()?);
            if totals.is_some() {
                let length = u32::from_le_bytes(input.array()?);
                self.coder.forget_planes();
                if !plane::seats_of(word as usize, seats).any(&chosen) {
                    input.take(length as usize)?;
                    continue;
                }
            }
            for index in plane::seats_of(word as usize, seats) {
                perform(ReadSeries(self, &mut input))?;
                if chosen(index) {
                    visit(span, Seat { feeder, index }, self)?;
                }
            }
        }
        Ok(feeder)
    }
}

#[multiversion(targets = "simd")]
fn fingerprint_of(unpacked: &mut Unpacker, of: (Hasher, SeatId)) -> u64 {
    unpacked.coder.fingerprint(of, &unpacked.series, &unpacked.content)
}

struct ReadSeries<'a, 'b>(&'a mut Unpacker, &'a mut Input<'b>);

impl Work for ReadSeries<'_, '_> {
    type Outcome = Result<(), Damage>;

    #[inline(always)]
    fn with(self, lanes: impl Lanes) -> Self::Outcome {
        let Unpacker { coder, series, content } = self.0;
        coder.read(lanes, self.1, series, content)
    }
}
