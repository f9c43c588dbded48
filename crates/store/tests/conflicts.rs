//! Two gateways that have saved different readings for one slot. Whatever unites them keeps both.

#[allow(dead_code)]
mod common;

use std::collections::BTreeSet;
use std::sync::Arc;

use common::{ALL_WINDOWS, open};
use nordlicht_core::Totals;
use nordlicht_core::catalogue::FileId;
use nordlicht_core::disk::MemoryDisk;
use nordlicht_core::frequency::Spread;
use nordlicht_core::totals::Breakdown;
use nordlicht_store::{Block, Check, Encoder, RawPage, Row, Sealed, Span, Store, Union, count};
use nordlicht_wire::{Interval, State, Values, Window};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use rand::prelude::{Rng, SeedableRng, SliceRandom, StdRng};

const FEEDER: u16 = 3;

fn blocks(rows: &[Row], size: usize) -> Vec<Block> {
    rows.chunks(size).map(|rows| Encoder::default().encode(FEEDER, rows)).collect()
}

/// Sorted, and with any that is there twice.
fn rows_of(blocks: impl IntoIterator<Item = Block>) -> Vec<Row> {
    let mut rows = Vec::new();
    blocks.into_iter().for_each(|block| block.rows(&mut rows).unwrap());
    rows.sort();
    rows
}

fn distinct(rows: &[Row]) -> Vec<Row> {
    Vec::from_iter(BTreeSet::from_iter(rows.iter().copied()))
}

fn log_of(disk: &MemoryDisk, blocks: &[Block]) -> Store {
    let mut log = open(disk);
    log.unite(blocks).unwrap();
    log.commit().unwrap();
    log
}

/// So few are possible that many share a slot, and many are the same. Some differ in nothing that the totals show.
fn crowded_rows() -> impl Strategy<Value = Vec<Row>> {
    let row = (0..5u64, 0..4u32, prop::sample::select(vec![0, 1, 100]), 0..2u8, 0..2i32, 0..2u8).prop_map(
        |(window, seat, offset_ms, interval, power_w, state)| Row {
            window: Window(window),
            seat: 50 * seat,
            offset_ms,
            interval: Interval::from_bits(interval),
            values: Values::new(power_w, 50_000 + seat as u16, State(8 * state)),
        },
    );
    prop::collection::vec(row, 1..120)
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn a_union_has_each_reading_once_however_they_are_cut(rows in crowded_rows(), sizes in [1..40usize, 1..40]) {
        let mut union = Union::default();
        let all = sizes.map(|size| blocks(&rows, size)).concat();
        prop_assert_eq!(rows_of(all.iter().flat_map(|it| union.add_new(it).unwrap())), distinct(&rows));
    }

    #[test]
    fn a_log_tells_what_it_gains_and_then_equals_one_that_got_the_readings_in_another_order(
        first in crowded_rows(), second in crowded_rows(), size in 1..40usize,
    ) {
        let (disk, both) = (MemoryDisk::new(), [&second[..], &first].concat());
        let mut log = log_of(&disk, &blocks(&first, 7));
        let gains = log.unite(&blocks(&second, size)).unwrap();
        let gained = BTreeSet::from_iter(second.iter().filter(|it| !first.contains(it)).map(|it| it.window));
        prop_assert_eq!(&BTreeSet::from_iter(gains.iter().flat_map(|it| it.windows.clone())), &gained);
        let of_gained = |mut rows: Vec<Row>| Vec::from_iter(rows.extract_if(.., |it| gained.contains(&it.window)));
        prop_assert_eq!(of_gained(rows_of(gains.into_iter().flat_map(|it| it.blocks))), of_gained(distinct(&both)));
        log.commit().unwrap();
        disk.power_cut();

        let log = open(&disk);
        prop_assert_eq!(rows_of(common::scan(&log.reader(), &[], ALL_WINDOWS, 1 << 20)), distinct(&both));
        let [own, same, fewer] = [log, log_of(&MemoryDisk::new(), &blocks(&both, 30)), log_of(&MemoryDisk::new(), &blocks(&first, 30))]
            .map(|log| log.reader().summarize(&[], Span(0)..Span(1)).unwrap());
        prop_assert!(own == same && (own == fewer) == gained.is_empty());
    }

    #[test]
    fn a_file_and_its_supplement_have_each_reading_once(early in crowded_rows(), late in crowded_rows()) {
        let (disk, id) = (MemoryDisk::new(), FileId::new(Span(0).windows(), 1, 0));
        let (mut log, sealed) = (log_of(&disk, &blocks(&late, 7)), Sealed::new(Arc::new(disk)));
        let [seal, again] = [200, 3].map(|size| {
            let mut file = sealed.create(id, &[FEEDER]).unwrap();
            file.push(blocks(&early, size)).unwrap();
            file.finish().unwrap()
        });
        prop_assert_eq!((seal, seal), (again, sealed.verify(id, Check::Readings).ok()));
        let supplement = sealed.seal(&log.reader(), FileId { tag: 9, ..id }, &[FEEDER]).unwrap();
        supplement.without(vec![sealed.file(id).unwrap()]).finish().unwrap();
        log.trim(id.until).unwrap();

        let stored = sealed.scan(&log.reader(), &[], ALL_WINDOWS, 0, usize::MAX).unwrap().blocks;
        let both = distinct(&[early, late].concat());
        prop_assert_eq!(&rows_of(stored.iter().map(|it| Block::parse(it.clone()).unwrap())), &both);
        let of_seat = Vec::from_iter(stored.into_iter().flat_map(|it| Block::rows_of_seat(it, 50).unwrap()));
        prop_assert_eq!(distinct(&of_seat), Vec::from_iter(both.into_iter().filter(|it| it.seat == 50)));
    }

    #[test]
    fn totals_depend_only_on_the_set(rows in crowded_rows(), size in 1..40usize) {
        prop_assert_eq!(count(blocks(&rows, size))?, count(blocks(&distinct(&rows), 200))?);
    }
}

#[test]
fn a_window_counts_a_device_once_and_says_that_its_readings_conflict() {
    let first = Row { values: Values { power_w: 10, ..Values::default() }, ..Row::default() };
    let fast = Row { interval: Interval::Ms100, ..first };
    let cases = [
        ([first, first], (2, 0, 160)),
        ([first, Row { values: Values { power_w: 30, ..first.values }, ..first }], (3, 1, 400)),
        ([first, Row { offset_ms: 1, ..first }], (3, 1, 240)),
        ([first, Row { offset_ms: 100, ..fast }], (3, 1, 200)),
        ([fast, Row { offset_ms: 100, ..fast }], (3, 0, 160)),
    ];
    for (rows, expected) in cases {
        let totals = count(blocks(&[rows[0], rows[1], Row { seat: 1, ..first }], 1)).unwrap()[0].totals;
        assert_eq!((totals.readings, totals.conflicts, totals.watt_eighths), expected, "{rows:?}");
        assert_eq!(totals.devices, 2);
    }
}

/// 1,000 seats, of which some are silent, some report twice in a window, some change their interval, and some lie.
fn large_feeder(seed: u64) -> Vec<Row> {
    let (mut rng, mut rows) = (StdRng::seed_from_u64(seed), Vec::new());
    for (window, seat) in (0..6).flat_map(|window| (0..1000).map(move |seat| (Window(window * 9), seat))) {
        let habits: [&[(u8, u8)]; 5] = [&[], &[(3, 0)], &[(3, 0)], &[(3, 1), (103, 1)], &[(3, 0), (103, 1)]];
        let habit = if seed.is_multiple_of(2) { rng.random_range(0..3) } else { rng.random_range(0..5) };
        rows.extend(habits[habit].iter().map(|&(offset_ms, interval)| {
            let frequency_mhz = rng.random_range(if seat % 5 == 0 { 49_000..51_000 } else { 49_990..50_010 });
            let values = Values::new(rng.random_range(-9000..9000), frequency_mhz, State(rng.random()));
            let values = Values { is_carried: seat % 7 == 0 && window.0 > 0, ..values };
            Row { window, seat, offset_ms, interval: Interval::from_bits(interval), values }
        }));
    }
    rows.shuffle(&mut rng);
    rows
}

fn sealed_page(blocks: Vec<Block>) -> RawPage {
    let (sealed, id) = (Sealed::new(Arc::new(MemoryDisk::new())), FileId::new(Span(0).windows(), 1, 0));
    let mut writer = sealed.create(id, &[FEEDER]).unwrap();
    writer.push(blocks).and_then(|_| writer.finish()).unwrap();
    sealed.verify(id, Check::Readings).unwrap();
    sealed.scan_files(&[id], &[FEEDER], id.windows(), 0, usize::MAX).unwrap()
}

#[test]
fn a_page_of_one_seat_has_just_its_readings() {
    // Neighbours that lack the same window share a bitmap, also across the runs that a reader skips.
    let mut alike = Vec::from_iter((0..6000).map(|n| Row {
        window: Window(n / 1000),
        seat: n as u32 % 1000,
        ..Row::default()
    }));
    alike.retain(|row| row.window != Window(2) || !(60..70).contains(&row.seat));
    for (rows, seat) in
        [large_feeder(1), alike].iter().flat_map(|rows| [0, 63, 64, 999, 5000].map(|seat| (rows, seat)))
    {
        let page = sealed_page(blocks(rows, 700)).of_seat(seat);
        let own = Vec::from_iter(distinct(rows).into_iter().filter(|row| row.seat == seat));
        assert_eq!(rows_of(page.blocks.into_iter().map(|bytes| Block::parse(bytes).unwrap())), own);
    }
}

#[test]
fn the_totals_that_a_sealed_block_states_are_those_of_its_readings() {
    let packed = |blocks| sealed_page(blocks).blocks.remove(0);
    for rows in (0..6).map(large_feeder) {
        let (early, late) = rows.split_at(rows.len() - 10);
        let bytes = packed(blocks(early, 700));
        assert_eq!(bytes[3], 3, "it has no totals");
        assert_eq!(bytes, packed([blocks(early, 2_000), blocks(&early[..50], 7)].concat()));
        assert_eq!(count([bytes.clone()]), count(blocks(early, 900)));
        assert_eq!(count([bytes, packed(blocks(late, 10))]), count(blocks(&rows, 900)));
    }
}

#[test]
fn readings_without_a_frequency_are_sealed_as_they_are_and_counted_apart() {
    for (one_in, seats) in [(1, 1000), (3, 1000), (3, 10)] {
        let mut rows = distinct(&large_feeder(1));
        rows.retain(|row| row.seat < seats);
        let lacking = rows.iter_mut().filter(|row| row.seat % one_in == 0);
        let lacking = lacking.map(|row| row.values.frequency_mhz = Values::NO_FREQUENCY).count() as u32;
        let sum_mhz = rows.iter().filter_map(|row| row.values.frequency()).map(u64::from).sum();
        let page = sealed_page(blocks(&rows, 700));
        let sum = Totals::sum(count(page.blocks.clone()).unwrap().iter().map(|it| it.totals));
        assert_eq!((sum.without_frequency, sum.frequency_sum_mhz), (lacking, sum_mhz));
        let unpacked = page.blocks.into_iter().map(|bytes| Block::parse(bytes).unwrap());
        assert_eq!(rows_of(unpacked), distinct(&rows));
    }
}

#[test]
fn carried_readings_count_in_all_totals_but_the_median() {
    let row = |(window, seat)| {
        let [new, old] = [49_800, 50_000].map(|mhz| Values::new(100, mhz, State(0)));
        let values = if (window, seat) == (0, 0) { new } else { old.carried() };
        Row { window: Window(window), seat, values, ..Row::default() }
    };
    let rows = Vec::from_iter((0..4).flat_map(|window| (0..600).map(move |seat| row((window, seat)))));
    for all in [count(blocks(&rows, 700)), count(sealed_page(blocks(&rows, 700)).blocks)].map(Result::unwrap)
    {
        let sum = Totals::sum(all.iter().map(|it| it.totals));
        let shown = [all[0].totals, all[1].totals, sum]
            .map(|it| (it.devices, it.has_breakdown(), it.breakdown.spread.median_mhz()));
        assert_eq!(shown, [(600, true, Some(49_800)), (600, true, None), (2400, true, Some(49_800))]);
    }
}

/// They are stored as postcard, so a change of `Totals` is a change of the format.
#[test]
fn stored_totals_keep_their_form() {
    let totals: Totals = postcard::from_bytes(&Vec::from_iter(1..=18)).unwrap();
    let spread = Spread { counts: [13, 14, 15], mhz: [16, 17, 18], ..Spread::default() };
    let breakdown = Breakdown { watt_eighths: [-4, 4, -5], mode_eighths: [10, 11, 12], spread };
    let (readings, devices, conflicts, eighths, watt_eighths, frequency_sum_mhz) = (1, 2, 3, 4, -3, 6);
    assert_eq!(
        totals,
        Totals {
            readings,
            devices,
            conflicts,
            eighths,
            watt_eighths,
            frequency_sum_mhz,
            breakdown,
            ..Totals::default()
        }
    );
}
