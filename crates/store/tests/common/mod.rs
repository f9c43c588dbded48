//! Readings whose values follow from their identity, and checked ways to read a log back.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use nordlicht_core::disk::MemoryDisk;
use nordlicht_store::{Block, Encoder, Reader, Row, Span, Store, Summary};
use nordlicht_wire::{FeederId, Interval, SeatId, State, Values, Window};

pub const ALL_WINDOWS: std::ops::Range<Window> = Window(0)..Window::NEVER;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Id {
    pub feeder: FeederId,
    pub window: Window,
    pub slot: u8,
    pub seat: SeatId,
}

impl Id {
    fn row(self) -> Row {
        let Self { window, slot, seat, .. } = self;
        let noise =
            (window.0 << 27 | u64::from(slot) << 24 | u64::from(seat)).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        let noise = (noise ^ noise >> 32).rotate_left(self.feeder.into());
        let values = Values::new((noise as i16).into(), 50_000, State(seat as u8));
        Row { window, seat, offset_ms: slot * 100 + 7, interval: Interval::Ms100, values }
    }
}

pub fn open(disk: &MemoryDisk) -> Store {
    Store::open(Arc::new(disk.clone())).unwrap()
}

/// `ids` share a feeder and a span.
pub fn block(ids: &[Id]) -> Block {
    let rows: Vec<_> = ids.iter().map(|id| id.row()).collect();
    Encoder::default().encode(ids.first().map_or(0, |id| id.feeder), &rows)
}

/// The readings in `blocks`, none of which may be repeated or altered.
pub fn ids<'a>(blocks: impl IntoIterator<Item = &'a Block>) -> BTreeSet<Id> {
    let mut ids = BTreeSet::new();
    for block in blocks {
        let mut rows = Vec::new();
        block.rows(&mut rows).unwrap();
        for row in rows {
            let id = Id { feeder: block.feeder(), window: row.window, slot: row.slot(), seat: row.seat };
            assert_eq!(row, id.row());
            assert!(ids.insert(id), "{id:?} is stored twice");
        }
    }
    ids
}

pub fn scan(
    reader: &Reader,
    feeders: &[FeederId],
    windows: std::ops::Range<Window>,
    max_bytes: usize,
) -> Vec<Block> {
    let (mut blocks, mut cursor) = (Vec::new(), Some(0));
    while let Some(from) = cursor {
        let page = reader.scan(feeders, windows.clone(), from, max_bytes).unwrap();
        let bytes: usize = page.blocks.iter().map(|block| block.bytes().len()).sum();
        assert!(bytes <= max_bytes || page.blocks.len() == 1);
        blocks.extend(page.blocks);
        cursor = page.next;
    }
    blocks
}

pub fn summaries<'a>(ids: impl IntoIterator<Item = &'a Id>) -> Vec<Summary> {
    let mut all = BTreeMap::new();
    for &id @ Id { feeder, window, .. } in ids {
        let span = Span::of(window);
        let summary = all.entry((feeder, span)).or_insert(Summary { feeder, span, ..Summary::default() });
        summary.readings += 1;
        summary.fingerprint = summary.fingerprint.wrapping_add(block(&[id]).fingerprint());
    }
    all.into_values().collect()
}

pub fn summarized(reader: &Reader, spans: std::ops::Range<Span>) -> Vec<Summary> {
    reader.summarize(&[], spans).unwrap()
}

/// Everything in the log, which its summaries must agree with.
pub fn contents(store: &Store) -> BTreeSet<Id> {
    let found = ids(&scan(&store.reader(), &[], ALL_WINDOWS, 1 << 20));
    assert_eq!(summarized(&store.reader(), Span(0)..Span(u64::MAX)), summaries(&found));
    found
}
