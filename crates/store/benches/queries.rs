//! The cost of queries on the indexes of a busy gateway: 340 feeders, 400 ms blocks, an hour of history.
//! The disk is in memory and blocks hold one reading, so this leaves out reading the data.

use std::sync::Arc;
use std::time::Instant;

use nordlicht_core::disk::MemoryDisk;
use nordlicht_store::{Encoder, Row, Span, Store};
use nordlicht_wire::{HORIZON_WINDOWS, Window};

const FEEDERS: u16 = 340;
const END: Window = Window(18_000);

fn time(what: &str, mut query: impl FnMut() -> usize) {
    let mut once = || {
        let start = Instant::now();
        (query(), start.elapsed())
    };
    let (results, first) = once();
    let again = (0..5).map(|_| once().1).min().unwrap_or_default();
    println!("{what}: {results} results in {first:.1?}, then in {again:.1?}");
}

fn main() {
    let disk = Arc::new(MemoryDisk::new());
    let open = || Store::open(disk.clone()).unwrap();
    let (mut store, mut encoder) = (open(), Encoder::default());
    for window in (0..END.0).step_by(2).map(Window) {
        for feeder in 0..FEEDERS {
            store.append(encoder.encode(feeder, &[Row { window, ..Row::default() }]));
        }
        // A straggler from anywhere in the horizon.
        let late = window.minus(window.0 * 7919 % HORIZON_WINDOWS);
        store.append(encoder.encode(0, &[Row { window: late, seat: 1 + window.0 as u32, ..Row::default() }]));
        store.commit().unwrap();
    }
    store.maintain(END).unwrap();

    let (reader, end) = (store.reader(), Span::of(END));
    let summarize = |spans| reader.summarize(&[], spans).unwrap().len();
    time("Summaries of the last span", || summarize(Span(end.0 - 1)..end));
    time("Summaries of the horizon", || summarize(Span::of(END.minus(HORIZON_WINDOWS))..end));
    time("Summaries of the hour", || summarize(Span(0)..end));
    time("One feeder's blocks of an old span", || {
        reader.scan(&[7], Span(100).windows(), 0, usize::MAX).unwrap().blocks.len()
    });
}
