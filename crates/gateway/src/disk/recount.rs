//! Totals from the disk, for windows that left the ledgers before an aggregator had them for good.

use std::collections::BTreeMap;
use std::io;

use nordlicht_core::message::history::Recounted;
use nordlicht_core::message::windows::FeederWindow;
use nordlicht_store::{Block, Span};
use nordlicht_wire::FeederId;

use crate::disk::Stored;
use crate::feeder::Ledger;

const PAGE_BYTES: usize = 8 << 20;

pub fn recount(stored: &Stored, span: Span, feeders: &[FeederId]) -> io::Result<Recounted> {
    let (mut ledgers, mut cursor) = (BTreeMap::<FeederId, Ledger>::new(), Some(0));
    let before = stored.sealed.overlapping(&span.windows())?;
    while let Some(at) = cursor {
        let page = stored.sealed.scan(&stored.log, feeders, span.windows(), at, PAGE_BYTES)?;
        for bytes in page.blocks {
            let block = Block::parse(bytes)?;
            ledgers.entry(block.feeder()).or_default().merge(&block);
        }
        cursor = page.next;
    }
    let windows = ledgers.iter().flat_map(|(&feeder, ledger)| {
        let entries = ledger.since(span.windows().start);
        entries.map(move |(window, entry)| FeederWindow { feeder, window, totals: entry.totals() })
    });
    let fingerprint = |ledger: &Ledger| {
        let marks = ledger.since(span.windows().start).map(|(window, _)| ledger.mark(window));
        marks.fold(0u64, |all, mark| all.wrapping_add(mark.fingerprint.wrapping_mul(2 * mark.window.0 + 1)))
    };
    let mut files = stored.sealed.overlapping(&span.windows())?;
    files.retain(|id| before.contains(id));
    Ok(Recounted {
        span: span.0,
        feeders: feeders.to_vec(),
        windows: windows.collect(),
        fingerprints: ledgers.iter().map(|(feeder, ledger)| (*feeder, fingerprint(ledger))).collect(),
        damaged: stored.damaged(),
        files,
        log_from: stored.log.trimmed(),
    })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use nordlicht_core::disk::MemoryDisk;
    use nordlicht_store::Sealed;
    use nordlicht_store::{Encoder, Row, Store};
    use nordlicht_wire::{Interval, Values};

    use super::*;

    #[test]
    fn it_counts_each_device_once_across_blocks() {
        let mut store = Store::open(Arc::new(MemoryDisk::new())).unwrap();
        let (before, after) = (Span(180_000_000), Span(180_000_360));
        for (span, seat, offset_ms) in [(before, 1, 0), (after, 1, 0), (after, 1, 100), (after, 2, 0)] {
            let window = span.windows().start;
            let row = Row { window, seat, offset_ms, interval: Interval::Ms100, ..Row::default() };
            store.append(Encoder::default().encode(7, &[row]));
        }
        store.commit().unwrap();
        let stored = Stored { log: store.reader(), sealed: Sealed::new(Arc::new(MemoryDisk::new())) };
        let counted = recount(&stored, after, &[]).unwrap();
        let [FeederWindow { feeder: 7, window, totals }] = counted.windows[..] else { panic!("{counted:?}") };
        assert_eq!((window, totals.readings, totals.devices), (after.windows().start, 3, 2));
    }

    #[test]
    #[ignore = "known issue"]
    fn known_final_median_differs() {
        let span = Span(180_000_000);
        let row = |(seat, frequency_mhz)| Row {
            window: span.windows().start,
            seat,
            values: Values { frequency_mhz, ..Values::default() },
            ..Row::default()
        };
        let rows = Vec::from_iter((0..).zip([49_920, 49_960, 50_000, 50_040, 50_080]).map(row));
        let [in_commits, in_one] = [3, 5].map(|count| {
            let mut store = Store::open(Arc::new(MemoryDisk::new())).unwrap();
            rows.chunks(count).for_each(|rows| store.append(Encoder::default().encode(7, rows)));
            store.commit().unwrap();
            let stored = Stored { log: store.reader(), sealed: Sealed::new(Arc::new(MemoryDisk::new())) };
            recount(&stored, span, &[]).unwrap().windows[0].totals.breakdown.spread.median_mhz()
        });
        assert!(in_commits == in_one, "known issue: the same readings give {in_commits:?} and {in_one:?}");
    }

    #[test]
    fn equal_totals_of_other_devices_have_another_fingerprint() {
        let span = Span(180_000_000);
        let [first, reordered, other] = [[1, 2], [2, 1], [1, 3]].map(|seats| {
            let mut store = Store::open(Arc::new(MemoryDisk::new())).unwrap();
            for seat in seats {
                let row = Row { window: span.windows().start, seat, ..Row::default() };
                store.append(Encoder::default().encode(7, &[row]));
            }
            store.commit().unwrap();
            let stored = Stored { log: store.reader(), sealed: Sealed::new(Arc::new(MemoryDisk::new())) };
            recount(&stored, span, &[]).unwrap().fingerprints
        });
        assert!(first == reordered && first != other);
    }
}
