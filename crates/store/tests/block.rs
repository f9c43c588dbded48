//! Blocks give back exactly what went in, and no bytes make them panic.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use nordlicht_core::Totals;
use nordlicht_core::catalogue::FileId;
use nordlicht_core::disk::MemoryDisk;
use nordlicht_core::frequency::Spread;
use nordlicht_core::totals::Counter;
use nordlicht_store::{Block, Check, Damage, Decoder, Encoder, Row, Sealed, Span, Store};
use nordlicht_wire::{Interval, Seat, State, Values, Window, phase_ms};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

const FEEDER: u16 = 517;
const SPAN: Span = Span(179_900_000);

/// Distinct rows in any order, from dense and tame to scattered and extreme.
fn any_rows() -> impl Strategy<Value = Vec<Row>> {
    let seats = prop::sample::select(vec![1u32, 70, 900, 100_000, 1 << 24]);
    let power = prop::sample::select(vec![1, 11_000, i32::MAX]);
    (seats, 1..=50u64, power, 0..4u8, any::<bool>()).prop_flat_map(
        |(seats, windows, power, fastest, tame)| {
            let values = (-power - 1..=power, any::<u16>(), any::<u8>());
            let row = (0..windows.pow(2).div_ceil(50), 0..seats, 0..200u8, 0..=fastest, values, 0..40)
                .prop_map(move |(window, seat, offset_ms, interval, (power_w, frequency, state), luck)| {
                    let (interval, tame) = (Interval::from_bits(interval), tame && luck > 0);
                    let scheduled = interval
                        .offset_ms(phase_ms(Seat { feeder: FEEDER, index: seat }), interval.slot(offset_ms));
                    Row {
                        window: SPAN.windows().start.plus(window),
                        seat,
                        offset_ms: if tame { scheduled } else { offset_ms },
                        interval,
                        values: Values {
                            power_w,
                            frequency_mhz: if luck % 7 == 2 && !tame {
                                Values::NO_FREQUENCY
                            } else if tame {
                                49_990 + frequency % 20
                            } else {
                                frequency
                            },
                            state: State(if tame { seat as u8 } else { state }),
                            is_carried: luck % 8 == 1 && !tame,
                        },
                    }
                });
            prop::collection::vec(row, 0..1200).prop_map(|rows| sorted(&rows)).prop_shuffle()
        },
    )
}

fn sorted(rows: &[Row]) -> Vec<Row> {
    let rows: BTreeMap<_, _> = rows.iter().map(|row| ((row.window, row.slot(), row.seat), *row)).collect();
    rows.into_values().collect()
}

/// Gives bytes the length and checksum of a good block, so that the checks behind those are reached.
fn resealed(mut bytes: Vec<u8>) -> Bytes {
    let len = bytes.len() as u32;
    bytes[8..12].copy_from_slice(&len.to_le_bytes());
    let checksum = crc32c::crc32c(&bytes[8..]);
    bytes[4..8].copy_from_slice(&checksum.to_le_bytes());
    bytes.into()
}

/// Seals blocks of these rows, and reads the packed block back.
fn packed<'a>(blocks: impl IntoIterator<Item = &'a [Row]>) -> Bytes {
    let (disk, id) = (Arc::new(MemoryDisk::new()), FileId::new(SPAN.windows(), 1, 0));
    let (sealed, mut log) = (Sealed::new(disk.clone()), Store::open(disk).unwrap());
    let mut writer = sealed.create(id, &[FEEDER]).unwrap();
    writer.push(blocks.into_iter().map(|rows| Encoder::default().encode(FEEDER, rows)).collect()).unwrap();
    assert_eq!(writer.finish().unwrap(), sealed.verify(id, Check::Readings).ok());
    log.trim(id.until).unwrap();
    sealed.scan(&log.reader(), &[], id.windows(), 0, 1).unwrap().blocks.remove(0)
}

/// Gives some seats each of the forms that a series can take.
fn with_habits(mut rows: Vec<Row>) -> Vec<Row> {
    for Row { seat, window, values, .. } in &mut rows {
        match *seat % 5 {
            0 => values.frequency_mhz -= values.frequency_mhz % 10,
            1 => values.frequency_mhz = 45_001,
            2 => values.power_w = (window.0 % 50) as i32 * 40_000_000 + values.power_w % 3,
            _ => {}
        }
    }
    rows.push(Row { window: SPAN.windows().start, ..Row::default() });
    sorted(&rows)
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn rows_and_planes_survive_encoding(earlier in any_rows(), rows in any_rows()) {
        let mut encoder = Encoder::default();
        encoder.encode(1, &earlier);
        let encoded = encoder.encode(FEEDER, &rows);
        let block = Block::parse(encoded.bytes().clone())?;
        prop_assert_eq!(&block, &encoded);

        let (expected, mut decoded) = (sorted(&rows), Vec::new());
        block.rows(&mut decoded)?;
        prop_assert_eq!(&decoded, &expected);
        prop_assert_eq!((block.feeder(), block.readings() as usize), (FEEDER, rows.len()));

        let groups: Vec<_> = expected.chunk_by(|a, b| (a.window, a.slot()) == (b.window, b.slot())).collect();
        prop_assert_eq!(block.planes().count(), groups.len());
        for (plane, rows) in block.planes().zip(groups) {
            let (mut totals, mut sum, mut words) = (Totals::default(), 0u64, BTreeMap::new());
            for row in rows {
                totals += Counter::one(row.interval, &row.values);
                sum = sum.wrapping_add(encoder.encode(FEEDER, &[*row]).fingerprint());
                *words.entry(row.seat as usize / 64).or_default() |= 1u64 << (row.seat % 64);
            }
            let mhz: Vec<_> = rows.iter().filter(|row| !row.values.is_carried).map(|row| row.values.frequency_mhz).collect();
            totals.breakdown.spread = Spread::of_new(&mhz, totals.readings);
            prop_assert_eq!((plane.window, plane.slot), (rows[0].window, rows[0].slot()));
            prop_assert_eq!((plane.totals, plane.fingerprint), (totals, sum));
            prop_assert!(plane.words().eq(words));
        }
    }

    #[test]
    fn a_used_decoder_gives_each_plane_its_own_rows(earlier in any_rows(), rows in any_rows()) {
        let (mut decoder, mut planes) = (Decoder::default(), Vec::new());
        decoder.each_plane(&Encoder::default().encode(1, &earlier), |_, _| {})?;
        decoder.each_plane(&Encoder::default().encode(FEEDER, &rows), |window, cells| {
            planes.push((window, Vec::from_iter(cells.iter().map(|cell| cell.row()))));
        })?;
        let rows = sorted(&rows);
        let expected = rows.chunk_by(|a, b| (a.window, a.slot()) == (b.window, b.slot()));
        prop_assert_eq!(planes, Vec::from_iter(expected.map(|rows| (rows[0].window, rows.to_vec()))));
    }

    #[test]
    fn packing_keeps_every_row_however_they_were_cut_or_repeated(rows in any_rows(), size in 1..400usize) {
        let rows = with_habits(rows);
        let whole = packed([&rows[..]]);
        prop_assert_eq!(Block::parse(whole.clone())?, Encoder::default().encode(FEEDER, &rows));
        prop_assert_eq!(&packed(rows.chunks(size).rev()), &whole);
        prop_assert_eq!(&packed(rows.chunks(size).chain(rows.chunks(size + 7))), &whole);
        let seat = rows[rows.len() / 2].seat;
        let of_seat: Vec<_> = rows.iter().copied().filter(|row| row.seat == seat).collect();
        prop_assert_eq!(Block::rows_of_seat(whole, seat)?, of_seat);
    }

    #[test]
    fn garbage_in_a_packed_block_is_refused_or_makes_a_sound_block(
        rows in any_rows(),
        edits in prop::collection::vec((any::<prop::sample::Index>(), any::<u8>()), 50),
    ) {
        let good = packed([&with_habits(rows[..rows.len().min(100)].to_vec())[..]]);
        for (at, byte) in edits.into_iter().filter(|_| good[2] == b'P') {
            let mut bytes = good.to_vec();
            let at = 8 + at.index(bytes.len() - 8);
            bytes[at] = byte;
            prop_assert!(bytes == good || Block::parse(bytes.clone().into()).is_err());
            let checksum = crc32c::crc32c(&bytes[8..]);
            bytes[4..8].copy_from_slice(&checksum.to_le_bytes());
            let Ok(block) = Block::parse(bytes.into()) else { continue };
            Block::parse(block.bytes().clone())?.rows(&mut Vec::new())?;
        }
    }

    #[test]
    fn a_repeated_row_is_kept_once(rows in any_rows()) {
        let mut encoder = Encoder::default();
        prop_assert_eq!(encoder.encode(FEEDER, &rows.repeat(2)), encoder.encode(FEEDER, &rows));
    }

    #[test]
    fn any_flipped_bit_or_cut_is_noticed(rows in any_rows(), at in any::<prop::sample::Index>(), bit in 0..8u8) {
        let mut bytes = Encoder::default().encode(FEEDER, &rows).bytes().to_vec();
        let at = at.index(bytes.len());
        prop_assert!(Block::parse(Bytes::copy_from_slice(&bytes[..at])).is_err());
        bytes[at] ^= 1u8 << bit;
        prop_assert!(Block::parse(bytes.into()).is_err());
    }

    #[test]
    fn garbage_behind_a_good_checksum_is_refused_or_consistent(
        rows in any_rows(),
        edits in prop::collection::vec((any::<prop::sample::Index>(), any::<u8>()), 100),
    ) {
        let good = Encoder::default().encode(FEEDER, &rows[..rows.len().min(150)]);
        for (at, byte) in edits {
            let mut bytes = good.bytes().to_vec();
            let at = Block::PREFIX + at.index(bytes.len() - Block::PREFIX);
            bytes[at] = byte;
            let Ok(block) = Block::parse(resealed(bytes)) else { continue };
            prop_assert_eq!(block.planes().flat_map(|plane| plane.seats()).count(), block.readings() as usize);
            let mut rows = Vec::new();
            let count = block.rows(&mut rows).map_or(0, |()| block.readings());
            prop_assert_eq!(rows.len(), count as usize);
            prop_assert!(rows.is_sorted_by_key(|row| (row.window, row.slot())));
        }
    }
}

#[test]
fn a_later_format_is_named() {
    let mut bytes = Encoder::default().encode(FEEDER, &[Row::default()]).bytes().to_vec();
    bytes[3] = 5;
    assert_eq!(Block::parse(bytes.into()), Err(Damage::Version(5)));
}

#[test]
fn fingerprints_tell_swapped_readings_apart() {
    let sum = |readings: [(u64, u8, u32); 2]| {
        let row = |(window, slot, seat): (u64, u8, u32)| Row {
            window: Window(window),
            seat,
            offset_ms: 100 * slot,
            interval: Interval::Ms100,
            ..Row::default()
        };
        Encoder::default().encode(FEEDER, &readings.map(row)).fingerprint()
    };
    assert_ne!(sum([(1, 0, 5), (2, 0, 6)]), sum([(1, 0, 6), (2, 0, 5)]));
    assert_ne!(sum([(1, 0, 5), (1, 0, 8)]), sum([(1, 0, 6), (1, 0, 7)]));
    assert_ne!(sum([(1, 0, 5), (1, 1, 6)]), sum([(1, 1, 5), (1, 0, 6)]));
}

#[test]
fn fingerprints_tell_readings_apart_whose_differences_cancel_in_the_sums() {
    let row = |seat, power_w| Row { seat, values: Values { power_w, ..Values::default() }, ..Row::default() };
    let of =
        |(first, second)| Encoder::default().encode(FEEDER, &[row(0, first), row(1, second)]).fingerprint();
    let all = std::collections::BTreeSet::from_iter((0..100_000).map(|shift| of((shift, -shift))));
    assert_eq!(all.len(), 100_000);
}
