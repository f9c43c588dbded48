//! The file that holds one chunk.
//!
//! A fixed header (magic, version, key, summary, the body's CRC-32C, its own CRC-32C), then the rows in
//! postcard, then the `logged` bits. Each cell is stored as its difference from the row before, which makes
//! its varints short.

use std::sync::Arc;

use nordlicht_core::Totals;
use nordlicht_core::frequency::Spread;
use nordlicht_core::message::history::ChunkSummary;
use nordlicht_core::totals::Breakdown;

use super::legacy;
use crate::window::balance::{Balance, Evidence};
use crate::window::chunk::{Chunk, ChunkKey, Grade, Logged, Row, Series};
use crate::window::places::Places;

const MAGIC: &[u8; 6] = b"NLHIST";
const VERSION: u8 = 7;
pub const HEADER: usize = 48;
/// Bits above those of the low median.
const OLD_SPREAD: i64 = 1 << 16;
const OMITS_CARRIED: i64 = 1 << 17;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    #[error("it is torn or corrupt")]
    Damaged,
    /// Such a file is left alone: a newer release may be able to read it.
    #[error("it has format version {0}, and this release reads versions 1 to {VERSION}")]
    Version(u8),
}

/// Readings, devices, power and frequency, each less what the row before and the readings predict.
pub(super) type Sums = (i32, i32, i64, i64);
/// With the differences of the cell's [`words`]. The last nine seldom change, and are left out if none has.
type Difference = (Sums, ([i64; 5], Option<[i64; 9]>));
type StoredRow = (Grade, Vec<Difference>, Vec<Logged>, Option<(Balance, Evidence)>, Places);

/// The rest of a cell. Counts that go with the number of readings are given less that.
fn words(cell: Totals) -> [i64; 14] {
    let (Breakdown { watt_eighths: [heat_pump, charger, solar], mode_eighths, spread }, all) =
        (cell.breakdown, i64::from(cell.readings));
    let [following, fault, overruling] = mode_eighths.map(i64::from);
    let ([below, near, above], [low, median, high]) =
        (spread.counts.map(i64::from), spread.mhz.map(i64::from));
    let (following, near) = (following - 8 * all, near - all);
    let eighths = cell.wide_eighths().cast_signed().wrapping_sub(8 * all);
    let low = if spread.omits_carried { low | OMITS_CARRIED } else { low };
    let (low, conflicts) = (if spread.is_old { low | OLD_SPREAD } else { low }, cell.conflicts.into());
    [
        heat_pump, charger, solar, following, median, fault, overruling, below, near, above, low, high,
        conflicts, eighths,
    ]
}

/// The sum of frequencies that `readings` would have at the mean of `before`.
fn predicted_frequency(before: Totals, readings: u32) -> u64 {
    let mean = before.frequency_sum_mhz.checked_div(before.readings.into()).unwrap_or(50_000);
    mean.wrapping_mul(readings.into())
}

pub(super) fn difference(before: Totals, cell: Totals) -> Difference {
    let readings = cell.readings.wrapping_sub(before.readings);
    let sums = (
        readings.cast_signed(),
        cell.devices.wrapping_sub(before.devices).wrapping_sub(readings).cast_signed(),
        cell.watt_eighths.wrapping_sub(before.watt_eighths),
        cell.frequency_sum_mhz.wrapping_sub(predicted_frequency(before, cell.readings)).cast_signed(),
    );
    let (before, cell) = (words(before), words(cell));
    let at = |index: usize| cell[index].wrapping_sub(before[index]);
    let seldom = Some(std::array::from_fn(|index| at(5 + index))).filter(|rest| *rest != [0; 9]);
    (sums, (std::array::from_fn(at), seldom))
}

#[inline(always)]
pub(super) fn restore(
    before: Totals,
    ((more, devices, power, frequency), (often, seldom)): Difference,
) -> Totals {
    let readings = before.readings.wrapping_add_signed(more);
    let (mut words, all) = (words(before), i64::from(readings));
    let differences = often.into_iter().chain(seldom.unwrap_or_default());
    words.iter_mut().zip(differences).for_each(|(word, difference)| *word = word.wrapping_add(difference));
    let [heat_pump, charger, solar, following, median, fault, overruling, rest @ ..] = words;
    let [below, near, above, low, high, conflicts, eighths] = rest;
    let [eighths, without_frequency] = Totals::split_eighths(eighths.wrapping_add(8 * all).cast_unsigned());
    Totals {
        readings,
        devices: before.devices.wrapping_add_signed(devices.wrapping_add(more)),
        conflicts: conflicts as u32,
        eighths,
        without_frequency,
        watt_eighths: before.watt_eighths.wrapping_add(power),
        frequency_sum_mhz: predicted_frequency(before, readings).wrapping_add_signed(frequency),
        breakdown: Breakdown {
            watt_eighths: [heat_pump, charger, solar],
            mode_eighths: [following.wrapping_add(8 * all), fault, overruling].map(|eighths| eighths as u32),
            spread: Spread {
                counts: [below, near.wrapping_add(all), above].map(|count| count as u32),
                mhz: [low, median, high].map(|mhz| mhz as u16),
                is_old: low & OLD_SPREAD != 0,
                omits_carried: low & OMITS_CARRIED != 0,
            },
        },
    }
}

/// Reads what postcard has written. A region's week has five million cells, and serde took half of its time.
#[inline(always)]
fn take_difference(bytes: &mut &[u8]) -> Option<Difference> {
    #[inline(always)]
    fn numbers<const N: usize>(bytes: &mut &[u8]) -> Option<[i64; N]> {
        let mut all = [0; N];
        for number in &mut all {
            let mut zigzag = 0_u64;
            for shift in (0..64).step_by(7) {
                let byte = *bytes.split_off_first()?;
                zigzag |= u64::from(byte & 0x7f) << shift;
                if byte < 0x80 {
                    break;
                }
            }
            *number = (zigzag >> 1).cast_signed() ^ -(zigzag & 1).cast_signed();
        }
        Some(all)
    }
    let [readings, devices, power, frequency, often @ ..] = numbers::<9>(bytes)?;
    let seldom = if *bytes.split_off_first()? == 0 { None } else { Some(numbers(bytes)?) };
    Some(((readings as i32, devices as i32, power, frequency), (often, seldom)))
}

/// One feeder's cells of consecutive windows, as memory holds them.
pub fn encode_column(cells: impl Iterator<Item = Totals>) -> Vec<u8> {
    let (mut bytes, mut before) = (Vec::with_capacity(1024), Totals::default());
    for cell in cells {
        let stored = difference(before, cell);
        (bytes, before) = (postcard::to_extend(&stored, bytes).expect("a cell always encodes"), cell);
    }
    bytes
}

pub fn decode_column(mut bytes: &[u8]) -> impl Iterator<Item = Totals> {
    let mut before = Totals::default();
    std::iter::from_fn(move || {
        before = restore(before, take_difference(&mut bytes)?);
        Some(before)
    })
}

pub fn encode(chunk: &Chunk) -> Vec<u8> {
    let mut bytes = vec![0; HEADER];
    let mut before = &Row::default();
    for (grade, row) in &chunk.rows {
        let cells = row.cells.iter().enumerate().map(|(place, cell)| difference(before.cell(place), *cell));
        let balance = row.balance.map(|it| (it, it.evidence));
        let stored: StoredRow = (*grade, cells.collect(), row.commands.clone(), balance, row.sound.clone());
        (bytes, before) = (postcard::to_extend(&stored, bytes).expect("a row always encodes"), row);
    }
    bytes.extend(chunk.logged.to_le_bytes());
    let (header, body) = bytes.split_at_mut(HEADER);
    let ChunkSummary { readings, commands, grades } = chunk.summary();
    let mut fields = [MAGIC.as_slice(), &[VERSION, chunk.key.series().index() as u8]].concat();
    fields.extend([chunk.key.number, readings, commands, grades].iter().flat_map(|n| n.to_le_bytes()));
    fields.extend(crc32c::crc32c(body).to_le_bytes());
    fields.extend(crc32c::crc32c(&fields).to_le_bytes());
    header.copy_from_slice(&fields);
    bytes
}

pub fn decode_header(header: &[u8; HEADER]) -> Result<(ChunkKey, ChunkSummary), FormatError> {
    let (fields, checksum) = header.split_at(HEADER - 4);
    if !fields.starts_with(MAGIC) || crc32c::crc32c(fields).to_le_bytes() != checksum {
        return Err(FormatError::Damaged);
    }
    if !(1..=VERSION).contains(&fields[6]) {
        return Err(FormatError::Version(fields[6]));
    }
    let series = *Series::ALL.get(usize::from(fields[7])).ok_or(FormatError::Damaged)?;
    let [number, readings, commands, grades] =
        [1, 2, 3, 4].map(|n| u64::from_le_bytes(fields.as_chunks().0[n]));
    Ok((series.numbered(number), ChunkSummary { readings, commands, grades }))
}

pub fn decode(bytes: &[u8]) -> Result<Chunk, FormatError> {
    let (header, body) = bytes.split_first_chunk().ok_or(FormatError::Damaged)?;
    let (key, _) = decode_header(header)?;
    if crc32c::crc32c(body).to_le_bytes() != header[HEADER - 8..HEADER - 4] {
        return Err(FormatError::Damaged);
    }
    match header[6] {
        VERSION => decode_body(key, body),
        older => legacy::chunks::decode(older, key, body),
    }
    .ok_or(FormatError::Damaged)
}

fn decode_body(key: ChunkKey, mut body: &[u8]) -> Option<Chunk> {
    let (mut chunk, mut before) = (Chunk::empty(key), Arc::<Row>::default());
    for place in &mut chunk.rows {
        let ((grade, count), mut rest): ((Grade, usize), _) = postcard::take_from_bytes(body).ok()?;
        let mut cells = Vec::with_capacity(count.min(rest.len()));
        for place in 0..count {
            cells.push(restore(before.cell(place), take_difference(&mut rest)?));
        }
        let ((commands, balance, sound), rest): ((_, Option<(Balance, _)>, _), _) =
            postcard::take_from_bytes(rest).ok()?;
        let balance = balance.map(|(balance, evidence)| Balance { evidence, ..balance });
        before = Arc::new(Row { cells, commands, balance, sound });
        (*place, body) = ((grade, before.clone()), rest);
    }
    chunk.logged = u64::from_le_bytes(body.try_into().ok()?);
    Some(chunk)
}

#[cfg(test)]
mod tests {
    use nordlicht_api::reply::Step;
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn chunks() -> impl Strategy<Value = Chunk> {
        let breakdown = any::<([i64; 3], [u32; 3], [u32; 3], [u16; 3], bool, bool)>().prop_map(
            |(watt_eighths, mode_eighths, counts, mhz, is_old, omits_carried)| Breakdown {
                watt_eighths,
                mode_eighths,
                spread: Spread { counts, mhz, is_old, omits_carried },
            },
        );
        let cell = (
            any::<(u32, u32, u32, u32, i64, u64, u32)>(),
            prop_oneof![Just(Breakdown::default()), breakdown],
        )
            .prop_map(
                |(
                    (
                        readings,
                        devices,
                        conflicts,
                        eighths,
                        watt_eighths,
                        frequency_sum_mhz,
                        without_frequency,
                    ),
                    breakdown,
                )| Totals {
                    readings,
                    devices,
                    conflicts,
                    eighths,
                    watt_eighths,
                    frequency_sum_mhz,
                    without_frequency,
                    breakdown,
                },
            );
        let row = vec(cell, 0..4).prop_map(|cells| {
            let evidence = Evidence { commands: 11, guessed: 1 };
            let balance =
                cells.first().map(|_| Balance { windows: 1, eighths: 9, evidence, ..Balance::default() });
            let sound = (0..cells.len()).map(|place| 5 * place).collect();
            (Grade::Stale, Arc::new(Row { cells, commands: Vec::new(), balance, sound }))
        });
        (any::<u64>(), vec(row, 50)).prop_map(|(number, rows)| Chunk {
            key: ChunkKey::new(Step::Window, number),
            rows,
            logged: number >> 14,
        })
    }

    proptest! {
        #[test]
        fn any_chunk_comes_back_exactly(chunk in chunks()) {
            prop_assert_eq!(decode(&encode(&chunk)), Ok(chunk));
        }

        #[test]
        fn a_flipped_bit_or_a_torn_end_is_noticed(chunk in chunks(), place: prop::sample::Index, bit in 0..8u8) {
            let mut bytes = encode(&chunk);
            let place = place.index(bytes.len());
            prop_assert_eq!(decode(&bytes[..place]), Err(FormatError::Damaged));
            bytes[place] ^= 1u8 << bit;
            prop_assert_eq!(decode(&bytes), Err(FormatError::Damaged));
        }

        #[test]
        fn garbage_is_refused(bytes in vec(any::<u8>(), 0..200)) {
            prop_assert!(decode(&bytes).is_err());
        }
    }
}
