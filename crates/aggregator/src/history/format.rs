//! The file that holds one chunk.
//!
//! A fixed header (magic, version, key, summary, the body's CRC-32C, its own CRC-32C), then the rows in
//! postcard, then the `logged` bits. Each cell is stored as its difference from the row before, which makes
//! its varints short. Version 1 has all regions in one file, no breakdowns, no balances, and a shorter form of commands.
//! Version 2 lacks each row's sound feeders, and version 3 the evidence of its balance. Up to version 4,
//! every spread is [old](Spread::is_old). Later ones say so with a bit above those of the low median.
//! Version 6 ends with each row's unproven feeders. A chunk without any is still written as version 5.
//! Version 7 then has the reserve of each command, if any has one.

use std::sync::Arc;

use nordlicht_api::reply::Basis;
use nordlicht_core::Totals;
use nordlicht_core::frequency::Spread;
use nordlicht_core::message::history::ChunkSummary;
use nordlicht_core::totals::Breakdown;
use nordlicht_wire::{FeederId, Fence, RegionId};

use crate::balance::Balance;
use crate::chunk::{Chunk, ChunkKey, Grade, Logged, Row, Series};

const MAGIC: &[u8; 6] = b"NLHIST";
const VERSION: u8 = 7;
pub const HEADER: usize = 48;
const OLD_SPREAD: i64 = 1 << 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    #[error("it is torn or corrupt")]
    Damaged,
    /// Such a file is left alone: a newer release may be able to read it.
    #[error("it has format version {0}, and this release reads versions 1 to {VERSION}")]
    Version(u8),
}

/// Readings, devices, power and frequency, each less what the row before and the readings predict.
type Difference = (i32, i32, i64, i64);
/// The differences of a breakdown's [`words`]. The last seven seldom change, and are left out if none has.
type BreakdownDifference = ([i64; 5], Option<[i64; 7]>);
type StoredRow = (Grade, Vec<(Difference, BreakdownDifference)>, Vec<Logged>, Option<Balance>);

type RowV1 = (Grade, Vec<Difference>, Vec<LoggedV1>);
type LoggedV1 = (u64, RegionId, Fence, u16, i16, i16, u8, Basis, u16, (FeederId, FeederId), u32);

fn upgrade(old: LoggedV1) -> Logged {
    let (
        time_ms,
        region,
        fence,
        controller,
        activation,
        boost,
        classes,
        basis,
        frequency_mhz,
        feeders,
        limited,
    ) = old;
    Logged {
        time_ms,
        region,
        fence,
        controller,
        activation,
        boost,
        classes,
        basis,
        frequency_mhz,
        feeders,
        limited_feeders: limited,
        limits: Arc::default(),
        dispatch: 0,
        dispatch_w: 0,
        reserve: None,
    }
}

/// Counts that go with the number of readings are given less that.
fn words(cell: Totals) -> [i64; 12] {
    let (Breakdown { watt_eighths: [heat_pump, charger, solar], mode_eighths, spread }, all) =
        (cell.breakdown, i64::from(cell.readings));
    let [following, fault, overruling] = mode_eighths.map(i64::from);
    let ([below, near, above], [low, median, high]) =
        (spread.counts.map(i64::from), spread.mhz.map(i64::from));
    [
        heat_pump,
        charger,
        solar,
        following - 8 * all,
        median,
        fault,
        overruling,
        below,
        near - all,
        above,
        if spread.is_old { low | OLD_SPREAD } else { low },
        high,
    ]
}

fn breakdown_difference(before: Totals, cell: Totals) -> BreakdownDifference {
    let (before, cell) = (words(before), words(cell));
    let at = |index: usize| cell[index].wrapping_sub(before[index]);
    (std::array::from_fn(at), Some(std::array::from_fn(|index| at(5 + index))).filter(|rest| *rest != [0; 7]))
}

fn restore_breakdown(before: Totals, readings: u32, (first, rest): BreakdownDifference) -> Breakdown {
    let (mut words, all) = (words(before), i64::from(readings));
    let differences = first.into_iter().chain(rest.unwrap_or_default());
    words.iter_mut().zip(differences).for_each(|(word, difference)| *word = word.wrapping_add(difference));
    let [heat_pump, charger, solar, following, median, fault, overruling, below, near, above, low, high] =
        words;
    Breakdown {
        watt_eighths: [heat_pump, charger, solar],
        mode_eighths: [following.wrapping_add(8 * all), fault, overruling].map(|eighths| eighths as u32),
        spread: Spread {
            counts: [below, near.wrapping_add(all), above].map(|count| count as u32),
            mhz: [low, median, high].map(|mhz| mhz as u16),
            is_old: low & OLD_SPREAD != 0,
        },
    }
}

/// The sum of frequencies that `readings` would have at the mean of `before`.
fn predicted_frequency(before: Totals, readings: u32) -> u64 {
    let mean = before.frequency_sum_mhz.checked_div(before.readings.into()).unwrap_or(50_000);
    mean.wrapping_mul(readings.into())
}

fn difference(before: Totals, cell: Totals) -> Difference {
    let readings = cell.readings.wrapping_sub(before.readings);
    (
        readings.cast_signed(),
        cell.devices.wrapping_sub(before.devices).wrapping_sub(readings).cast_signed(),
        cell.watt_eighths.wrapping_sub(before.watt_eighths),
        cell.frequency_sum_mhz.wrapping_sub(predicted_frequency(before, cell.readings)).cast_signed(),
    )
}

fn restore(before: Totals, (more, devices, power, frequency): Difference) -> Totals {
    let readings = before.readings.wrapping_add_signed(more);
    Totals {
        readings,
        devices: before.devices.wrapping_add_signed(devices.wrapping_add(more)),
        conflicts: 0,
        eighths: 0,
        watt_eighths: before.watt_eighths.wrapping_add(power),
        frequency_sum_mhz: predicted_frequency(before, readings).wrapping_add_signed(frequency),
        breakdown: Breakdown::default(),
    }
}

/// One feeder's cells of consecutive windows, as memory holds them.
pub fn encode_column(cells: impl Iterator<Item = Totals>) -> Vec<u8> {
    let (mut bytes, mut before) = (Vec::with_capacity(1024), Totals::default());
    for cell in cells {
        let stored = (difference(before, cell), breakdown_difference(before, cell));
        (bytes, before) = (postcard::to_extend(&stored, bytes).expect("a cell always encodes"), cell);
    }
    bytes
}

pub fn decode_column(mut bytes: &[u8]) -> impl Iterator<Item = Totals> {
    let mut before = Totals::default();
    std::iter::from_fn(move || {
        let (stored, rest) = postcard::take_from_bytes(bytes).ok()?;
        (before, bytes) = (restore_cell(before, stored), rest);
        Some(before)
    })
}

fn restore_cell(before: Totals, (sums, breakdown): (Difference, BreakdownDifference)) -> Totals {
    let cell = restore(before, sums);
    Totals { breakdown: restore_breakdown(before, cell.readings, breakdown), ..cell }
}

/// A row, and the bytes after it.
fn take_row<'a>(version: u8, before: &Row, bytes: &'a [u8]) -> postcard::Result<(Grade, Row, &'a [u8])> {
    if version == 1 {
        let ((grade, cells, commands), rest): (RowV1, _) = postcard::take_from_bytes(bytes)?;
        let cells = cells.into_iter().enumerate().map(|(feeder, cell)| restore(before.cell(feeder), cell));
        let commands = commands.into_iter().map(upgrade).collect();
        return Ok((grade, Row { cells: cells.collect(), commands, ..Row::default() }, rest));
    }
    let ((grade, cells, commands, balance), rest): (StoredRow, _) = postcard::take_from_bytes(bytes)?;
    let cells = cells.into_iter().enumerate().map(|(place, cell)| restore_cell(before.cell(place), cell));
    let (sound, rest) =
        if version > 2 { postcard::take_from_bytes(rest)? } else { (Default::default(), rest) };
    let (evidence, rest) = match balance {
        Some(_) if version > 3 => postcard::take_from_bytes(rest)?,
        _ => (Default::default(), rest),
    };
    let balance = balance.map(|balance| Balance { evidence, ..balance });
    Ok((grade, Row { cells: cells.collect(), commands, balance, sound, ..Row::default() }, rest))
}

pub fn encode(chunk: &Chunk) -> Vec<u8> {
    let mut bytes = vec![0; HEADER];
    let mut before = &Row::default();
    for (grade, row) in &chunk.rows {
        let cells = row.cells.iter().enumerate().map(|(feeder, cell)| {
            (difference(before.cell(feeder), *cell), breakdown_difference(before.cell(feeder), *cell))
        });
        let stored: StoredRow = (*grade, cells.collect(), row.commands.clone(), row.balance);
        bytes = postcard::to_extend(&(stored, &row.sound), bytes).expect("a row always encodes");
        if let Some(balance) = &row.balance {
            bytes = postcard::to_extend(&balance.evidence, bytes).expect("numbers always encode");
        }
        before = row;
    }
    bytes.extend(chunk.logged.to_le_bytes());
    let version = if chunk.rows.iter().all(|(_, row)| row.unproven.is_empty()) { 5 } else { 6 };
    let commands = chunk.rows.iter().flat_map(|(_, row)| &row.commands);
    let version = if commands.clone().any(|it| it.reserve.is_some()) { VERSION } else { version };
    for (_, row) in chunk.rows.iter().filter(|_| version > 5) {
        bytes = postcard::to_extend(&row.unproven, bytes).expect("bytes always encode");
    }
    for command in commands.filter(|_| version > 6) {
        bytes = postcard::to_extend(&command.reserve, bytes).expect("numbers always encode");
    }
    let (header, body) = bytes.split_at_mut(HEADER);
    let ChunkSummary { readings, commands, grades } = chunk.summary();
    let mut fields = [MAGIC.as_slice(), &[version, chunk.key.series().index() as u8]].concat();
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
    let (header, mut body) = bytes.split_first_chunk().ok_or(FormatError::Damaged)?;
    let (key, _) = decode_header(header)?;
    if crc32c::crc32c(body).to_le_bytes() != header[HEADER - 8..HEADER - 4] {
        return Err(FormatError::Damaged);
    }
    let mut chunk = Chunk::empty(key);
    let mut before = Arc::<Row>::default();
    for place in &mut chunk.rows {
        let (grade, row, rest) = take_row(header[6], &before, body).map_err(|_| FormatError::Damaged)?;
        before = Arc::new(row);
        (*place, body) = ((grade, before.clone()), rest);
        if header[6] < 5 {
            let spreads = Arc::make_mut(&mut place.1).cells.iter_mut().map(|cell| &mut cell.breakdown.spread);
            spreads.for_each(|spread| spread.is_old = spread.readings() > 0);
        }
    }
    let (logged, mut body) = body.split_first_chunk().ok_or(FormatError::Damaged)?;
    chunk.logged = u64::from_le_bytes(*logged);
    for (_, row) in chunk.rows.iter_mut().filter(|_| header[6] > 5) {
        (Arc::make_mut(row).unproven, body) =
            postcard::take_from_bytes(body).map_err(|_| FormatError::Damaged)?;
    }
    for (_, row) in chunk.rows.iter_mut().filter(|_| header[6] > 6) {
        for command in &mut Arc::make_mut(row).commands {
            (command.reserve, body) = postcard::take_from_bytes(body).map_err(|_| FormatError::Damaged)?;
        }
    }
    if body.is_empty() { Ok(chunk) } else { Err(FormatError::Damaged) }
}

#[cfg(test)]
mod tests {
    use nordlicht_api::reply::Step;
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn chunks() -> impl Strategy<Value = Chunk> {
        let breakdown = any::<([i64; 3], [u32; 3], [u32; 3], [u16; 3], bool)>().prop_map(
            |(watt_eighths, mode_eighths, counts, mhz, is_old)| Breakdown {
                watt_eighths,
                mode_eighths,
                spread: Spread { counts, mhz, is_old },
            },
        );
        let cell = (any::<(u32, u32, i64, u64)>(), prop_oneof![Just(Breakdown::default()), breakdown])
            .prop_map(|((readings, devices, watt_eighths, frequency_sum_mhz), breakdown)| Totals {
                readings,
                devices,
                conflicts: 0,
                eighths: 0,
                watt_eighths,
                frequency_sum_mhz,
                breakdown,
            });
        let row = vec(cell, 0..4).prop_map(|cells| {
            let evidence = crate::balance::Evidence { commands: 11, guessed: 1 };
            let balance =
                cells.first().map(|_| Balance { windows: 1, eighths: 9, evidence, ..Balance::default() });
            let sound = (0..cells.len()).map(|place| 5 * place).collect();
            let unproven = (0..cells.len()).filter(|place| cells[*place].readings % 128 == 1).collect();
            (Grade::Stale, Arc::new(Row { cells, commands: Vec::new(), balance, sound, unproven }))
        });
        (any::<u64>(), vec(row, 50)).prop_map(|(number, rows)| Chunk {
            key: ChunkKey::new(Step::Window, number),
            rows,
            logged: number >> 14,
        })
    }

    fn cell(counts: [u32; 3], mhz: [u16; 3], devices: u32) -> Totals {
        let breakdown = Breakdown { spread: Spread { counts, mhz, is_old: false }, ..Breakdown::default() };
        Totals { readings: counts.iter().sum(), devices, breakdown, ..Totals::default() }
    }

    fn filled(grade: Grade, cells: &[Totals]) -> Chunk {
        let mut chunk = Chunk::empty(ChunkKey::new(Step::Window, 7));
        chunk.rows.fill((grade, Arc::new(Row { cells: cells.to_vec(), ..Row::default() })));
        chunk
    }

    /// As it is read from a file of that version, and from the file that replaces that.
    fn stored_as(version: u8, chunk: &Chunk) -> Chunk {
        let mut bytes = encode(chunk);
        bytes[6] = version;
        let checksum = crc32c::crc32c(&bytes[..HEADER - 4]);
        bytes[HEADER - 4..HEADER].copy_from_slice(&checksum.to_le_bytes());
        decode(&encode(&decode(&bytes).unwrap())).unwrap()
    }

    fn median(chunk: &Chunk) -> u16 {
        Totals::median_mhz(chunk.rows[49].1.cells.iter()).unwrap()
    }

    #[test]
    fn old_files_keep_their_medians() {
        let medians =
            |cells: &[Totals]| [4, 5].map(|it| median(&stored_as(it, &filled(Grade::Final, cells))));
        let odd = [cell([0, 11, 10], [0, 45_000, 49_901], 21), cell([1, 20, 0], [45_000, 50_200, 0], 21)];
        assert_eq!(medians(&odd), [49_901, 50_200]);
        let fast = [cell([0, 80, 0], [0, 45_000, 0], 10), cell([0, 20, 0], [0, 50_000, 0], 20)];
        assert_eq!(medians(&fast), [45_000, 50_000]);
    }

    #[test]
    fn so_do_longer_windows_that_are_added_up_from_them() {
        let parts = [cell([0, 11, 5], [0, 45_000, 49_901], 16), cell([0, 11, 4], [0, 45_000, 50_300], 15)];
        let medians = [4, 5].map(|version| {
            let stored = stored_as(version, &filled(Grade::Final, &parts));
            let sum = Totals::sum(stored.rows[0].1.cells.iter().copied().chain([Totals::default()]));
            let other = stored_as(version, &filled(Grade::Final, &[cell([0, 29, 0], [0, 50_200, 0], 29)]));
            median(&stored_as(5, &filled(Grade::Final, &[sum, other.rows[0].1.cells[0]])))
        });
        assert_eq!(medians, [49_901, 50_200]);
    }

    #[test]
    fn another_count_of_the_same_readings_moves_no_median_that_may_have_been_final() {
        let medians = [(4, Grade::Open), (5, Grade::Final), (5, Grade::Open)].map(|(version, grade)| {
            let [mut new, old] =
                [50_002, 50_000].map(|mhz| filled(grade, &[cell([0, 9, 0], [0, mhz, 0], 9)]));
            new.merge(&stored_as(version, &old));
            median(&new)
        });
        assert_eq!(medians, [50_000, 50_000, 50_002]);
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
