//! The size and cost of blocks and of sealed files, on traffic of several shapes.

use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use nordlicht_core::catalogue::FileId;
use nordlicht_core::disk::MemoryDisk;
use nordlicht_store::{Block, Check, Encoder, Row, Sealed, Span, Store, count};
use nordlicht_wire::{Class, Interval, Seat, State, Values, Window, phase_ms};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const FEEDER: u16 = 700;
const BLOCK_MS: u64 = 400;

struct Shape {
    name: &'static str,
    seats: u32,
    interval: Interval,
    /// The share of readings that arrive at all.
    share: f64,
    block_ms: u64,
    /// Frequency steps each second, batteries follow it, and one meter in 50 is stuck.
    stormy: bool,
    /// The share of meters that report in steps of 10 mHz, and the most that any is off.
    coarse: f64,
    bias_mhz: f64,
}

const CALM: Shape = Shape {
    name: "1,700 seats",
    seats: 1700,
    interval: Interval::Ms200,
    share: 1.0,
    block_ms: BLOCK_MS,
    stormy: false,
    coarse: 0.0,
    bias_mhz: 0.0,
};
const SHAPES: [Shape; 11] = [
    CALM,
    Shape { name: "1,700 seats, 10 mHz steps", coarse: 1.0, ..CALM },
    Shape { name: "1,700 seats, mixed meters", coarse: 0.5, bias_mhz: 10.0, ..CALM },
    Shape { name: "1,700 seats, stormy", stormy: true, ..CALM },
    Shape { name: "1,700 seats, 200 ms blocks", block_ms: 200, ..CALM },
    Shape { name: "1,700 seats, 800 ms blocks", block_ms: 800, ..CALM },
    Shape { name: "8,000 seats at 25 ms", seats: 8000, interval: Interval::Ms25, ..CALM },
    Shape { name: "100,000 seats", seats: 100_000, ..CALM },
    Shape { name: "200 seats", seats: 200, ..CALM },
    Shape { name: "20 seats", seats: 20, ..CALM },
    Shape { name: "stragglers", share: 0.0005, block_ms: 10_000, ..CALM },
];

fn noise(rng: &mut StdRng, sigma: f64) -> f64 {
    let radius = (-2.0 * (1.0 - rng.random::<f64>()).ln()).sqrt();
    sigma * radius * (std::f64::consts::TAU * rng.random::<f64>()).cos()
}

/// The rows of consecutive blocks, each in the order of arrival.
fn traffic(shape: &Shape) -> Vec<Vec<Row>> {
    let mut rng = StdRng::seed_from_u64(1);
    let windows = (2_000_000 / u64::from(shape.seats) / u64::from(8 / shape.interval.eighths()))
        .min(5000)
        .next_multiple_of(50);
    let mut arrivals = Vec::new();
    for seat in 0..shape.seats {
        let (class, mut charge) = (Class::ALL[rng.random_range(0..4)], rng.random_range(0..16));
        let (mut power, delay_ms) = (rng.random_range(-11_000.0..11_000.0), rng.random_range(4..40));
        let stuck = shape.stormy && rng.random_ratio(1, 50);
        let step_mhz = if rng.random_bool(shape.coarse) { 10.0 } else { 1.0 };
        let bias_mhz = shape.bias_mhz * rng.random_range(-1.0..1.0);
        for window in (0..windows).map(|window| Window(9_000_000_000 + window)) {
            for slot in 0..8 / shape.interval.eighths() {
                let offset_ms =
                    shape.interval.offset_ms(phase_ms(Seat { feeder: FEEDER, index: seat }), slot);
                let time_ms = window.start_ms() + u64::from(offset_ms);
                let low = shape.stormy && (time_ms + 70) / 1000 % 2 == 0;
                let following = low && class == Class::Battery;
                power += noise(&mut rng, 10.0);
                if rng.random_ratio(1, 2000) {
                    (power, charge) = (rng.random_range(-11_000.0..11_000.0), rng.random_range(0..16));
                }
                let frequency = if low { 49_750.0 } else { 50_000.0 } + bias_mhz + noise(&mut rng, 5.0);
                let frequency = (frequency / step_mhz).round() * step_mhz;
                let values = Values {
                    power_w: (power + noise(&mut rng, 20.0)) as i32 - 3000 * i32::from(following),
                    frequency_mhz: if stuck { 49_000 } else { frequency as u16 },
                    state: State::new(class, following, charge),
                    is_carried: false,
                };
                if rng.random_bool(shape.share) {
                    arrivals.push((
                        time_ms + delay_ms,
                        Row { window, seat, offset_ms, interval: shape.interval, values },
                    ));
                }
            }
        }
    }
    let block_of = |(at, row): &(u64, Row)| (Span::of(row.window), (at + 90) / shape.block_ms);
    arrivals.sort_by_key(|arrival| (block_of(arrival), arrival.0));
    let blocks = arrivals.chunk_by(|a, b| block_of(a) == block_of(b));
    blocks.map(|block| block.iter().map(|arrival| arrival.1).collect()).collect()
}

/// The best of nine passes, in nanoseconds a row.
fn time(rows: usize, mut pass: impl FnMut()) -> f64 {
    let timed = |_| {
        let start = Instant::now();
        pass();
        start.elapsed().as_nanos() as f64 / rows as f64
    };
    (0..9).map(timed).fold(f64::INFINITY, f64::min)
}

fn stored_bytes(blocks: &[Block]) -> u64 {
    let disk = MemoryDisk::new();
    let open = || Store::open(Arc::new(disk.clone())).unwrap();
    let mut store = open();
    blocks.iter().for_each(|block| store.append(block.clone()));
    store.commit().unwrap();
    // The restart closes the segment, so that its index is counted too.
    open().maintain(Window(0)).unwrap();
    disk.files().iter().map(|file| file.1).sum()
}

/// Uniting a log with blocks that it has, with the same readings cut differently, and with half as many again.
fn uniting(traffic: &[Vec<Row>]) -> [f64; 3] {
    let (all, mut encoder) = (traffic.concat(), Encoder::default());
    let mut encode = |rows: &[Row]| encoder.encode(FEEDER, rows);
    let blocks = Vec::from_iter(traffic.iter().map(|rows| encode(rows)));
    let spans = all.chunk_by(|a, b| Span::of(a.window) == Span::of(b.window));
    let recut = Vec::from_iter(spans.flat_map(|rows| rows.chunks(traffic[1].len() + 7)).map(&mut encode));
    let thinned =
        traffic.iter().map(|rows| Vec::from_iter(rows.iter().copied().filter(|it| it.seat % 3 > 0)));
    let thinned = Vec::from_iter(thinned.map(|rows| encode(&rows)));
    [(&blocks, &blocks), (&blocks, &recut), (&thinned, &recut)].map(|(held, offered)| {
        time(all.len(), || {
            let mut store = Store::open(Arc::new(MemoryDisk::new())).unwrap();
            held.iter().for_each(|block| store.append(block.clone()));
            store.commit().unwrap();
            offered.chunks(4).for_each(|page| drop(store.unite(page).unwrap()));
        })
    })
}

fn main() {
    println!(
        "| Traffic | Bytes a reading | Encode, ns | Check, ns | Decode, ns | Sealed bytes | Seal, ns | Verify, ns | Count, ns | Unite, ns |"
    );
    println!("|---|---|---|---|---|---|---|---|---|---|");
    let chosen = std::env::args().skip(1).find(|word| !word.starts_with("--"));
    for shape in SHAPES.iter().filter(|shape| chosen.as_ref().is_none_or(|name| name == shape.name)) {
        let (traffic, mut encoder, mut decoded) = (traffic(shape), Encoder::default(), Vec::new());
        let rows = traffic.iter().map(Vec::len).sum();
        let blocks: Vec<_> = traffic.iter().map(|rows| encoder.encode(FEEDER, rows)).collect();
        let encode =
            time(rows, || traffic.iter().for_each(|rows| drop(black_box(encoder.encode(FEEDER, rows)))));
        let check = time(rows, || {
            blocks.iter().for_each(|block| drop(black_box(Block::parse(block.bytes().clone()))))
        });
        let decode = time(rows, || {
            for block in &blocks {
                decoded.clear();
                block.rows(black_box(&mut decoded)).unwrap();
            }
        });
        let bytes = stored_bytes(&blocks) as f64 / rows as f64;
        print!("| {} | {bytes:.2} | {encode:.1} | {check:.1} | {decode:.1} ", shape.name);

        let (sealed, id) =
            (Sealed::new(Arc::new(MemoryDisk::new())), FileId::new(Window(0)..Window(10_000_000_000), 1, 0));
        let seal = time(rows, || {
            let mut writer = sealed.create(id, &[FEEDER]).unwrap();
            writer.push(blocks.clone()).unwrap();
            writer.finish().unwrap();
        });
        let verify = time(rows, || _ = sealed.verify(id, Check::Readings).unwrap());
        let packed = sealed.scan_files(&[id], &[FEEDER], id.windows(), 0, usize::MAX).unwrap().blocks;
        let count = time(rows, || drop(black_box(count(packed.clone()).unwrap())));
        let (bytes, unite) = (sealed.bytes() as f64 / rows as f64, uniting(&traffic));
        println!("| {bytes:.2} | {seal:.1} | {verify:.1} | {count:.1} | {unite:.1?} |");
    }
}
