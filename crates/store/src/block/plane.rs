//! Readings of one slot of one window, one for each of some seats, and their totals.

use nordlicht_core::Totals;
use nordlicht_core::frequency::Spread;
use nordlicht_core::totals::Breakdown;
use nordlicht_wire::{SeatId, Window};

use super::Damage;
use super::varint::{self, Input};
use crate::Span;

/// The wire has 24 bits for a seat.
pub const SEATS: u32 = 1 << 24;

/// What a block says about one slot of one window, without any value being decoded.
#[derive(Clone, Copy, Debug)]
pub struct Plane<'a> {
    pub window: Window,
    pub slot: u8,
    /// `devices` equals `readings`.
    pub totals: Totals,
    pub fingerprint: u64,
    seats: Words<'a>,
}

impl<'a> Plane<'a> {
    /// The seat bitmap's words that are not zero, rising: bit `b` of word `w` is seat `64 * w + b`.
    pub fn words(&self) -> impl Iterator<Item = (usize, u64)> + use<'a> {
        self.seats
    }

    /// Rising, which is the order of the plane's rows.
    pub fn seats(&self) -> impl Iterator<Item = SeatId> + use<'a> {
        self.seats.flat_map(|(word, bits)| seats_of(word, bits))
    }

    /// 8 times its window's position in the span, plus its slot.
    pub(super) fn place(&self) -> u16 {
        (self.window.0 % Span::WINDOWS) as u16 * 8 + u16::from(self.slot)
    }

    pub(super) fn read(input: &mut Input<'a>, span: Span) -> Result<Self, Damage> {
        let place: u16 = input.varint()?;
        let readings = input.varint()?;
        let (watt_eighths, frequency_sum_mhz) = (input.signed()?, input.varint()?);
        let [eighths, without_frequency] = Totals::split_eighths(input.varint()?);
        let breakdown = read_breakdown(input, readings)?;
        let fingerprint = u64::from_le_bytes(input.array()?);
        let form: u32 = input.varint()?;
        let seats = if form & 1 == 0 {
            let word = input.varint::<u32>()? as usize;
            Words::Bitmap { word, bytes: input.take((form >> 1) as usize)? }
        } else {
            Words::Gaps { next: 0, gaps: Input(input.take((form >> 1) as usize)?) }
        };
        Ok(Self {
            window: span.windows().start.plus(u64::from(place / 8)),
            slot: (place % 8) as u8,
            totals: Totals {
                readings,
                devices: readings,
                conflicts: 0,
                eighths,
                watt_eighths,
                frequency_sum_mhz,
                without_frequency,
                breakdown,
            },
            fingerprint,
            seats,
        })
    }

    /// Checks that the seats match the count, and that so many readings can have the totals. Returns the last word of seats.
    pub(super) fn check(&self) -> Result<(usize, u64), Damage> {
        let (count, last) =
            self.seats.fold((0, (0, 0)), |(count, _), word| (count + u64::from(word.1.count_ones()), word));
        let is_sound = count == u64::from(self.totals.readings)
            && count > 0
            && u64::from(self.totals.eighths) <= count * 8
            && last.0 < SEATS as usize / 64
            && self.totals.watt_eighths.unsigned_abs() <= count << 34
            && self.totals.without_frequency <= self.totals.readings
            && self.totals.frequency_sum_mhz <= u64::from(self.totals.with_frequency()) << 16
            && self.totals.breakdown.watt_eighths.iter().all(|sum| sum.unsigned_abs() <= count << 34)
            && self.totals.breakdown.mode_eighths.iter().copied().map(u64::from).sum::<u64>() <= count * 8;
        is_sound.then_some(last).ok_or(Damage::Malformed)
    }
}

pub fn read_breakdown(input: &mut Input<'_>, readings: u32) -> Result<Breakdown, Damage> {
    let watt_eighths = [input.signed()?, input.signed()?, input.signed()?];
    let mode_eighths = [input.varint()?, input.varint()?, input.varint()?];
    let mhz = [0, u16::from_le_bytes(input.array()?), 0];
    let mut spread = Spread { counts: [0, readings, 0], mhz, ..Spread::default() };
    let mut ahead = *input;
    if let Some(carried @ 1..) = ahead.varint::<u32>()?.checked_sub(readings) {
        spread.counts[1] = readings.checked_sub(carried).ok_or(Damage::Malformed)?;
        (spread.omits_carried, *input) = (true, ahead);
    }
    for side in [0, 2] {
        spread.counts[side] = input.varint()?;
        spread.counts[1] = spread.counts[1].checked_sub(spread.counts[side]).ok_or(Damage::Malformed)?;
        if spread.counts[side] > 0 {
            spread.mhz[side] = u16::from_le_bytes(input.array()?);
        }
    }
    Ok(Breakdown { watt_eighths, mode_eighths, spread })
}

fn write_breakdown(
    Breakdown { watt_eighths, mode_eighths, spread }: &Breakdown,
    readings: u32,
    out: &mut Vec<u8>,
) {
    watt_eighths.iter().for_each(|sum| varint::put_signed(out, *sum));
    mode_eighths.iter().for_each(|sum| varint::put(out, (*sum).into()));
    out.extend(spread.mhz[1].to_le_bytes());
    // No group is that large.
    if spread.omits_carried {
        varint::put(out, 2 * u64::from(readings) - spread.readings());
    }
    for side in [0, 2] {
        varint::put(out, spread.counts[side].into());
        if spread.counts[side] > 0 {
            out.extend(spread.mhz[side].to_le_bytes());
        }
    }
}

/// Writes a plane whose seats are `words`. `place` is 8 times the window's position in its span, plus the slot.
pub fn write(place: usize, totals: &Totals, fingerprint: u64, words: &[(usize, u64)], out: &mut Vec<u8>) {
    varint::put(out, place as u64);
    varint::put(out, totals.readings.into());
    varint::put_signed(out, totals.watt_eighths);
    varint::put(out, totals.frequency_sum_mhz);
    varint::put(out, totals.wide_eighths());
    write_breakdown(&totals.breakdown, totals.readings, out);
    out.extend_from_slice(&fingerprint.to_le_bytes());

    let (first, (last, last_bits)) = (words[0].0, words[words.len() - 1]);
    let bitmap_len = (last + 1 - first) * 8 - last_bits.leading_zeros() as usize / 8;
    if bitmap_len <= totals.readings as usize {
        varint::put(out, (bitmap_len as u64) << 1);
        varint::put(out, first as u64);
        let start = out.len();
        for &(word, bits) in words {
            out.resize(start + (word - first) * 8, 0);
            out.extend_from_slice(&bits.to_le_bytes());
        }
        out.truncate(start + bitmap_len);
    } else {
        let (start, mut next) = (out.len(), 0);
        for seat in words.iter().flat_map(|&(word, bits)| seats_of(word, bits)) {
            varint::put(out, u64::from(seat - next));
            next = seat + 1;
        }
        // The length goes in front, but is known only now.
        let gaps_len = out.len() - start;
        varint::put(out, (gaps_len as u64) << 1 | 1);
        out[start..].rotate_left(gaps_len);
    }
}

#[inline]
pub fn seats_of(word: usize, mut bits: u64) -> impl Iterator<Item = SeatId> {
    std::iter::from_fn(move || {
        (bits != 0).then(|| {
            let seat = word as SeatId * 64 + bits.trailing_zeros();
            bits &= bits - 1;
            seat
        })
    })
}

/// The two stored forms of a set of seats, as an iterator over its words.
#[derive(Clone, Copy, Debug)]
enum Words<'a> {
    Bitmap { word: usize, bytes: &'a [u8] },
    Gaps { next: u64, gaps: Input<'a> },
}

impl Iterator for Words<'_> {
    type Item = (usize, u64);

    #[inline]
    fn next(&mut self) -> Option<(usize, u64)> {
        match self {
            Self::Bitmap { word, bytes } => loop {
                let bits = match bytes.first_chunk() {
                    Some(whole) => u64::from_le_bytes(*whole),
                    None if bytes.is_empty() => return None,
                    None => bytes.iter().rev().fold(0, |bits, &byte| bits << 8 | u64::from(byte)),
                };
                *bytes = &bytes[bytes.len().min(8)..];
                *word += 1;
                if bits != 0 {
                    return Some((*word - 1, bits));
                }
            },
            Self::Gaps { next, gaps } => {
                let mut found = None;
                let mut ahead = *gaps;
                while let Ok(gap) = ahead.varint::<u32>() {
                    let seat = *next + u64::from(gap);
                    let (word, bits) = found.get_or_insert(((seat / 64) as usize, 0));
                    if *word != (seat / 64) as usize {
                        break;
                    }
                    *bits |= 1 << (seat % 64);
                    (*next, *gaps) = (seat + 1, ahead);
                }
                found
            }
        }
    }
}
